package io.willow.exec.function.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.memory.NativeMemory;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;

/**
 * Applies a function of Strings to an argument in chunks, so that the heap never holds it whole.
 */
public final class TextChunks {
  /** A percent-encoded character. Malformed text without a boundary is cut after this distance. */
  private static final int MAX_CHARACTER_BYTES = 12;

  private TextChunks() {}

  public static void writeConverted(Invocation call, int index, UnaryOperator<String> conversion) {
    writeConverted(call, index, address -> !Utf8.isContinuation(address), conversion);
  }

  /** Writes the conversion of each chunk. One may start at each address that {@code isBoundary}. */
  public static void writeConverted(
      Invocation call, int index, LongPredicate isBoundary, UnaryOperator<String> conversion) {
    long limit = call.getData(index) + call.getLength(index);
    for (long start = call.getData(index); start < limit; ) {
      long end = Math.min(limit, start + Invocation.MAX_SMALL_VALUE_BYTES);
      long maxEnd = Math.min(limit, end + MAX_CHARACTER_BYTES);
      while (end < maxEnd && !isBoundary.test(end)) {
        end++;
      }
      String chunk = new String(NativeMemory.toByteArray(start, (int) (end - start)), UTF_8);
      call.getWriter().writeUtf8(conversion.apply(chunk));
      start = end;
    }
  }
}
