package io.willow.exec.function.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.Utf8;
import io.willow.memory.NativeMemory;
import java.util.List;

/**
 * Finds the usual result of a JSON path in place: a string without escapes, an integer or a
 * boolean, in a strictly valid document. Creating a Jackson parser costs more than scanning a
 * typical event, so Jackson gets only the other cases.
 */
final class JsonScanner {
  private static final int MAX_DEPTH = 32;

  /** Below Jackson's limits on the length of a name, a number or a string. */
  private static final int MAX_DOCUMENT_BYTES = 32 << 10;

  private static final int MAX_DIGITS = 100;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final int OFF_PATH = -1;
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);
  private static final byte[] NULL = "null".getBytes(UTF_8);

  private final byte[][] names;
  private long position;
  private long end;
  private boolean hasEscape;
  private long matchStart;
  private long matchEnd;

  JsonScanner(List<String> fieldNames) {
    names = fieldNames.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  /** Sets the result from argument 0, or returns false if that needs the full parser. */
  boolean tryExtract(Invocation call) {
    long data = call.getData(0);
    position = data;
    end = data + call.getLength(0);
    matchStart = 0;
    if (call.getLength(0) > MAX_DOCUMENT_BYTES || peekToken() != '{' || !scanValue(0, 0)) {
      return false;
    }
    if (matchStart == 0) {
      call.setNull();
    } else {
      call.setSlice(0, (int) (matchStart - data), (int) (matchEnd - data));
    }
    return true;
  }

  /** {@code step} is the number of path names that lead to this value, or {@link #OFF_PATH}. */
  private boolean scanValue(int step, int depth) {
    int token = peekToken();
    long start = position;
    boolean isMatch = step == names.length;
    boolean isSupported =
        switch (token) {
          case '"' -> scanString() && !(isMatch && hasEscape);
          case '{' -> !isMatch && depth < MAX_DEPTH && scanObject(step, depth);
          case '[' -> !isMatch && depth < MAX_DEPTH && scanArray(depth);
          case 't' -> acceptWord(TRUE);
          case 'f' -> acceptWord(FALSE);
          case 'n' -> acceptWord(NULL);
          default -> scanNumber(isMatch);
        };
    if (isMatch && token != 'n') {
      int quoteBytes = token == '"' ? 1 : 0;
      matchStart = start + quoteBytes;
      matchEnd = position - quoteBytes;
    }
    return isSupported;
  }

  private boolean scanObject(int step, int depth) {
    position++;
    if (acceptToken('}')) {
      return true;
    }
    do {
      boolean isName = peekToken() == '"';
      long name = position + 1;
      if (!isName || !scanString() || hasEscape) {
        return false;
      }
      boolean isOnPath =
          step != OFF_PATH
              && matchStart == 0
              && position - 1 - name == names[step].length
              && Utf8.matchesAt(name, names[step]);
      if (!acceptToken(':') || !scanValue(isOnPath ? step + 1 : OFF_PATH, depth + 1)) {
        return false;
      }
    } while (acceptToken(','));
    return acceptToken('}');
  }

  private boolean scanArray(int depth) {
    position++;
    if (acceptToken(']')) {
      return true;
    }
    do {
      if (!scanValue(OFF_PATH, depth + 1)) {
        return false;
      }
    } while (acceptToken(','));
    return acceptToken(']');
  }

  private boolean scanString() {
    hasEscape = false;
    for (position = findQuoteOrBackslash(position + 1);
        position < end;
        position = findQuoteOrBackslash(position + 1)) {
      if (NativeMemory.getByte(position++) == '"') {
        return true;
      }
      hasEscape = true;
      if ("\"\\/bfnrt".indexOf(peekByte()) < 0) {
        return false;
      }
    }
    return false;
  }

  private long findQuoteOrBackslash(long start) {
    long address = start;
    for (; address + Long.BYTES <= end; address += Long.BYTES) {
      long word = NativeMemory.getLong(address);
      long quotes = word ^ ('"' * LOW_BITS);
      long backslashes = word ^ ('\\' * LOW_BITS);
      long zeroBytes =
          (((quotes - LOW_BITS) & ~quotes) | ((backslashes - LOW_BITS) & ~backslashes)) & HIGH_BITS;
      if (zeroBytes != 0) {
        return address + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
      }
    }
    while (address < end
        && NativeMemory.getByte(address) != '"'
        && NativeMemory.getByte(address) != '\\') {
      address++;
    }
    return address;
  }

  /** Spark reformats a matched number unless it is an integer other than -0. */
  private boolean scanNumber(boolean isMatch) {
    boolean isNegative = acceptByte('-');
    if (acceptByte('0') ? isMatch && isNegative : !scanDigits()) {
      return false;
    }
    if (acceptByte('.') && (isMatch || !scanDigits())) {
      return false;
    }
    if (acceptByte('e') || acceptByte('E')) {
      position += peekByte() == '+' || peekByte() == '-' ? 1 : 0;
      return !isMatch && scanDigits();
    }
    return true;
  }

  private boolean scanDigits() {
    long start = position;
    while (peekByte() >= '0' && peekByte() <= '9') {
      position++;
    }
    return position > start && position - start <= MAX_DIGITS;
  }

  private boolean acceptWord(byte[] word) {
    position += word.length;
    return position <= end && Utf8.matchesAt(position - word.length, word);
  }

  private boolean acceptToken(char token) {
    return peekToken() == token && acceptByte(token);
  }

  private boolean acceptByte(char expected) {
    boolean matches = peekByte() == expected;
    position += matches ? 1 : 0;
    return matches;
  }

  /** Skips whitespace. */
  private int peekToken() {
    int next = peekByte();
    while (next == ' ' || next == '\n' || next == '\r' || next == '\t') {
      position++;
      next = peekByte();
    }
    return next;
  }

  private int peekByte() {
    return position < end ? NativeMemory.getByte(position) : 0;
  }
}
