package io.willow.format.text;

import io.willow.format.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Splits text at LF, CR or CRLF. Unlike {@link java.io.BufferedReader}, it limits a line's size.
 */
final class LineReader {
  private final TextInput input;
  private final String separator;
  private char[] buffer = new char[8 << 10];
  private int start;
  private int end;
  private boolean followsCarriageReturn;
  private long lineNumber;

  LineReader(TextInput input) {
    this(input, "");
  }

  /** Refuses a line break other than {@code separator}, unless that is empty. */
  LineReader(TextInput input, String separator) {
    this.input = input;
    this.separator = separator;
  }

  long getLineNumber() {
    return lineNumber;
  }

  /** Returns null at the end. */
  @Nullable String readLine() {
    if (followsCarriageReturn && (start < end || fillBuffer()) && buffer[start] == '\n') {
      start++;
    } else if (followsCarriageReturn && !separator.isEmpty()) {
      throw createSeparatorError(lineNumber);
    }
    int length = 0;
    do {
      int index = start + length;
      while (index < end && buffer[index] != '\n' && buffer[index] != '\r') {
        index++;
      }
      length = index - start;
    } while (start + length == end && fillBuffer());
    if (start == end) {
      return null;
    }
    String line = new String(buffer, start, length);
    followsCarriageReturn = start + length < end && buffer[start + length] == '\r';
    if (!separator.isEmpty()
        && start + length < end
        && buffer[start + length] != separator.charAt(0)) {
      throw createSeparatorError(lineNumber + 1);
    }
    start = Math.min(end, start + length + 1);
    lineNumber++;
    return line;
  }

  private static MalformedDataException createSeparatorError(long lineNumber) {
    return new MalformedDataException(
        "line %d has a line break other than option lineSep, which is not supported"
            .formatted(lineNumber));
  }

  private boolean fillBuffer() {
    int length = end - start;
    if (length >= TextInput.MAX_RECORD_CHARS) {
      throw new MalformedDataException(
          "line %d is longer than %d characters"
              .formatted(lineNumber + 1, TextInput.MAX_RECORD_CHARS));
    }
    char[] target = length == buffer.length ? new char[2 * length] : buffer;
    System.arraycopy(buffer, start, target, 0, length);
    buffer = target;
    start = 0;
    int count = input.read(buffer, length, buffer.length - length);
    end = length + Math.max(0, count);
    return count >= 0;
  }
}
