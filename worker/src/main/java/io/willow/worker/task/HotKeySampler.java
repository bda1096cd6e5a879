package io.willow.worker.task;

import io.willow.columnar.Batch;
import io.willow.columnar.Hashing;
import io.willow.columnar.StringView;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.rpc.control.HotKey;
import io.willow.worker.shuffle.write.Partitioner;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the most frequent key in a sample of the rows that pass to a partitioner, with the counters
 * of Misra and Gries. The result explains a straggler to an operator, and affects nothing else.
 */
final class HotKeySampler implements Partitioner {
  /** A prime, so that periodic keys are sampled evenly. */
  private static final int SAMPLE_INTERVAL_ROWS = 1_021;

  /** Any key with more than 1/17 of the rows keeps a counter. */
  private static final int COUNTER_COUNT = 16;

  /** Only a key that has repeated this often is formatted, so uniform keys allocate no text. */
  private static final int MIN_SAMPLE_COUNT = 3;

  private static final int MAX_TEXT_LENGTH = 200;

  private final Partitioner partitioner;
  private final int[] keyColumns;
  private final Scratch scratch;
  private final long[] hashes = new long[COUNTER_COUNT];
  private final long[] counts = new long[COUNTER_COUNT];
  private final @Nullable String[] texts = new String[COUNTER_COUNT];
  private int nextIndex;

  HotKeySampler(Partitioner partitioner, int[] keyColumns, Scratch scratch) {
    this.partitioner = partitioner;
    this.keyColumns = keyColumns;
    this.scratch = scratch;
  }

  @Override
  public void assignPartitions(Batch batch, long partitions) {
    partitioner.assignPartitions(batch, partitions);
    for (; nextIndex < batch.rowCount(); nextIndex += SAMPLE_INTERVAL_ROWS) {
      addSample(batch.slice(nextIndex, 1));
    }
    nextIndex -= batch.rowCount();
  }

  private void addSample(Batch row) {
    long mark = scratch.mark();
    long address = scratch.allocate(Long.BYTES);
    Hashing.hashColumns(row, keyColumns, address, scratch);
    long hash = NativeMemory.getLong(address);
    scratch.release(mark);
    int freeCounter = -1;
    for (int counter = 0; counter < COUNTER_COUNT; counter++) {
      if (counts[counter] == 0) {
        freeCounter = counter;
      } else if (hashes[counter] == hash) {
        if (++counts[counter] >= MIN_SAMPLE_COUNT && texts[counter] == null) {
          texts[counter] = formatKey(row);
        }
        return;
      }
    }
    if (freeCounter < 0) {
      Arrays.setAll(counts, counter -> counts[counter] - 1);
    } else {
      hashes[freeCounter] = hash;
      counts[freeCounter] = 1;
      texts[freeCounter] = null;
    }
  }

  private String formatKey(Batch row) {
    String text =
        Arrays.stream(keyColumns)
            .mapToObj(column -> formatValue(row.column(column), row.rowAt(0)))
            .collect(Collectors.joining(", "));
    return text.length() > MAX_TEXT_LENGTH ? text.substring(0, MAX_TEXT_LENGTH) + "..." : text;
  }

  /** A long value is not copied to the heap. */
  private static String formatValue(Vector vector, int row) {
    if (vector.isNull(row)) {
      return "NULL";
    }
    return switch (vector.type().kind()) {
      case VARCHAR ->
          StringView.length(vector.valueAddress(row)) > MAX_TEXT_LENGTH
              ? "a long string"
              : "'" + Values.read(vector, row) + "'";
      case BINARY, UNREADABLE, ARRAY, STRUCT, MAP -> "a value of type " + vector.type().kind();
      default -> String.valueOf(Values.read(vector, row));
    };
  }

  @Nullable HotKey findHotKey() {
    int best = 0;
    for (int counter = 1; counter < COUNTER_COUNT; counter++) {
      best = counts[counter] > counts[best] ? counter : best;
    }
    String text = texts[best];
    return text == null || counts[best] < MIN_SAMPLE_COUNT
        ? null
        : new HotKey(text, counts[best] * SAMPLE_INTERVAL_ROWS);
  }
}
