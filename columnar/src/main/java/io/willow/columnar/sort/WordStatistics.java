package io.willow.columnar.sort;

import io.willow.columnar.row.LongArrays;
import io.willow.memory.Loops;

/**
 * The observed values of one normalized word, and an order-preserving code for them: the distance
 * from the minimum, or only the bits that vary (as in text), whichever is shorter.
 */
final class WordStatistics {
  private long minimum;
  private long maximum;
  private long union;
  private long intersection;

  void reset() {
    minimum = Long.MAX_VALUE;
    maximum = Long.MIN_VALUE;
    union = 0;
    intersection = -1;
  }

  void observe(long words, int count) {
    long newMinimum = minimum;
    long newMaximum = maximum;
    long newUnion = union;
    long newIntersection = intersection;
    for (int index = 0, end = Loops.boundCount(count); index < end; index++) {
      long word = LongArrays.get(words, index);
      newMinimum = Math.min(newMinimum, word);
      newMaximum = Math.max(newMaximum, word);
      newUnion |= word;
      newIntersection &= word;
    }
    minimum = newMinimum;
    maximum = newMaximum;
    union = newUnion;
    intersection = newIntersection;
  }

  /** Returns whether an observed string of {@code term} has bytes after this word. */
  boolean hasContinuation(KeyTerm term) {
    long setBits = term.inversion() == 0 ? union : ~intersection;
    return term.kind() == KeyTerm.Kind.STRING && (setBits & KeyTerm.STRING_CONTINUES) != 0;
  }

  int getCodeBits() {
    return Math.min(getRangeBits(), Long.bitCount(union ^ intersection));
  }

  /** Shifts the leading {@code bits} bits of each word's code into its prefix. */
  void appendCodes(long words, int count, int bits, long prefixes) {
    int droppedBits = getCodeBits() - bits;
    if (getCodeBits() == getRangeBits()) {
      appendDistances(words, count, minimum, droppedBits, bits, prefixes);
    } else {
      appendVaryingBits(words, count, union ^ intersection, droppedBits, bits, prefixes);
    }
  }

  private int getRangeBits() {
    return Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
  }

  private static void appendDistances(
      long words, int count, long minimum, int droppedBits, int bits, long prefixes) {
    for (int index = 0; index < count; index++) {
      long code = (LongArrays.get(words, index) - minimum) >>> droppedBits;
      LongArrays.set(prefixes, index, (LongArrays.get(prefixes, index) << bits) | code);
    }
  }

  private static void appendVaryingBits(
      long words, int count, long mask, int droppedBits, int bits, long prefixes) {
    for (int index = 0; index < count; index++) {
      long unsignedWord = LongArrays.get(words, index) ^ Long.MIN_VALUE;
      long code = Long.compress(unsignedWord, mask) >>> droppedBits;
      LongArrays.set(prefixes, index, (LongArrays.get(prefixes, index) << bits) | code);
    }
  }
}
