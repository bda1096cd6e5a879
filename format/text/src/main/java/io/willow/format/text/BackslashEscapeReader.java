package io.willow.format.text;

import io.willow.format.text.CsvDialect.Quoting;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;

/** Rewrites the backslash escapes inside quoted CSV fields as RFC 4180, which the parser reads. */
final class BackslashEscapeReader extends Reader {
  private final BufferedReader input;
  private final Quoting quoting;
  private boolean isInQuotes;

  BackslashEscapeReader(Reader input, Quoting quoting) {
    this.quoting = quoting;
    this.input = new BufferedReader(input);
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    for (int count = 0; count < length; count++) {
      int character = input.read();
      if (character < 0) {
        return count == 0 ? -1 : count;
      }
      if (isInQuotes && character == '\\') {
        character = readEscape();
      }
      isInQuotes ^= character == '"';
      target[offset + count] = (char) character;
    }
    return length;
  }

  /** Returns what replaces a backslash. Before a quote, that is the first of two quotes. */
  private char readEscape() throws IOException {
    input.mark(1);
    int escaped = input.read();
    if (escaped == '\\' && quoting == Quoting.UNKNOWN_BACKSLASH) {
      throw new AmbiguousDialectException(
          "a doubled backslash may be an escape, or two characters as R's write.table writes them; set option quoting=backslash or quoting=backslash-quotes");
    }
    if (escaped != '\\' || quoting == Quoting.BACKSLASH_QUOTES) {
      input.reset();
    }
    return escaped == '"' ? '"' : '\\';
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
