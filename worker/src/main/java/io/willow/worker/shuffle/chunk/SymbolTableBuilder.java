package io.willow.worker.shuffle.chunk;

import io.willow.memory.Scratch;
import io.willow.worker.shuffle.chunk.SymbolTable.Symbol;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds a {@link SymbolTable} from sample strings. Each generation parses the sample with the last
 * table, and keeps the symbols and concatenations of two that cover the most bytes.
 */
public final class SymbolTableBuilder {
  static final int MAX_SAMPLE_COUNT = 1024;
  public static final int MAX_SAMPLE_BYTES = 16 << 10;
  private static final int MAX_STRING_BYTES = MAX_SAMPLE_BYTES / 32;

  /** Symbols reach their largest length in four generations; the others drop unused ones. */
  private static final int GENERATION_COUNT = 7;

  private static final int MIN_OCCURRENCE_COUNT = 3;
  private static final double MAX_PAIR_TABLE_LOSS = 1.15;

  /** A byte without a symbol takes two, and the sample understates how many bytes are left over. */
  private static final int SINGLE_BYTE_WEIGHT = 4;

  private final long[] addresses = new long[MAX_SAMPLE_COUNT];
  private final int[] lengths = new int[MAX_SAMPLE_COUNT];
  private int sampleCount;
  private int sampleBytes;

  /** Ignores the string if the sample is full. It must stay in place until the table is built. */
  public void addSample(long address, int length) {
    if (length > 0 && sampleCount < MAX_SAMPLE_COUNT && sampleBytes < MAX_SAMPLE_BYTES) {
      addresses[sampleCount] = address;
      lengths[sampleCount] = Math.min(length, MAX_STRING_BYTES);
      sampleBytes += lengths[sampleCount++];
    }
  }

  /** Returns whether the sample is large enough to build or judge a table. */
  public boolean isRepresentative() {
    return sampleCount == MAX_SAMPLE_COUNT || sampleBytes >= MAX_SAMPLE_BYTES / 2;
  }

  double getMeanLength() {
    return (double) sampleBytes / Math.max(1, sampleCount);
  }

  /** Random identifiers, such as hexadecimal ones, gain nothing from symbols above two bytes. */
  SymbolTable buildTable(Scratch scratch) {
    long mark = scratch.mark();
    long buffer = scratch.allocate(2 * MAX_STRING_BYTES);
    SymbolTable pairTable =
        runGeneration(new SymbolTable(List.of()), /* concatenates= */ true, buffer);
    SymbolTable table = pairTable;
    for (int generation = 2; generation <= GENERATION_COUNT; generation++) {
      table = runGeneration(table, /* concatenates= */ generation < GENERATION_COUNT, buffer);
    }
    scratch.release(mark);
    return measureRatio(pairTable, scratch) <= MAX_PAIR_TABLE_LOSS * measureRatio(table, scratch)
        ? pairTable
        : table;
  }

  private SymbolTable runGeneration(SymbolTable table, boolean concatenates, long buffer) {
    Map<Symbol, Integer> counts = new HashMap<>();
    for (int index = 0; index < sampleCount; index++) {
      table.encode(addresses[index], lengths[index], buffer);
      countSymbols(table, buffer, addresses[index], lengths[index], concatenates, counts);
    }
    return new SymbolTable(
        counts.entrySet().stream()
            .filter(
                entry -> entry.getValue() >= MIN_OCCURRENCE_COUNT || entry.getKey().length() == 1)
            .sorted(
                Comparator.comparingInt(entry -> -computeGain(entry.getKey(), entry.getValue())))
            .map(Map.Entry::getKey)
            .toList());
  }

  private static int computeGain(Symbol symbol, int count) {
    return count * (symbol.length() == 1 ? SINGLE_BYTE_WEIGHT : symbol.length());
  }

  private static void countSymbols(
      SymbolTable table,
      long encoded,
      long string,
      int length,
      boolean concatenates,
      Map<Symbol, Integer> counts) {
    int previousLength = 0;
    for (int offset = 0; offset < length; offset += previousLength) {
      int symbolLength = table.getSymbolLength(encoded);
      encoded = SymbolTable.skipCode(encoded);
      counts.merge(Symbol.read(string + offset, symbolLength), 1, Integer::sum);
      if (symbolLength > 1) {
        counts.merge(Symbol.read(string + offset, 1), 1, Integer::sum);
      }
      if (concatenates && previousLength > 0 && previousLength < SymbolTable.MAX_SYMBOL_BYTES) {
        int joinedLength = Math.min(previousLength + symbolLength, SymbolTable.MAX_SYMBOL_BYTES);
        counts.merge(Symbol.read(string + offset - previousLength, joinedLength), 1, Integer::sum);
      }
      previousLength = symbolLength;
    }
  }

  /** Returns the encoded size of the sample divided by its size. */
  double measureRatio(SymbolTable table, Scratch scratch) {
    long mark = scratch.mark();
    long buffer = scratch.allocate(2 * MAX_STRING_BYTES);
    long encodedBytes = 0;
    for (int index = 0; index < sampleCount; index++) {
      encodedBytes += table.encode(addresses[index], lengths[index], buffer) - buffer;
    }
    scratch.release(mark);
    return sampleBytes == 0 ? 1 : (double) encodedBytes / sampleBytes;
  }
}
