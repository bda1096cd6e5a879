package io.willow.sql.parser;

import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.misc.Interval;

/** Spark's lexer knows only upper-case letters. The text of a token keeps its case. */
final class UpperCaseCharStream implements CharStream {
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private final String text;
  private int index;

  UpperCaseCharStream(String text) {
    this.text = text;
  }

  @Override
  public int LA(int distance) {
    int offset = distance > 0 ? index + distance - 1 : index + distance;
    if (offset < 0 || offset >= text.length()) {
      return EOF;
    }
    char character = text.charAt(offset);
    if (character < 0x80) {
      return character >= 'a' && character <= 'z' ? character - 'a' + 'A' : character;
    }
    return character == BYTE_ORDER_MARK ? ' ' : Character.toUpperCase(character);
  }

  @Override
  public String getText(Interval interval) {
    return text.substring(
        Math.min(interval.a, text.length()), Math.min(interval.b + 1, text.length()));
  }

  @Override
  public void consume() {
    index++;
  }

  @Override
  public int mark() {
    return -1;
  }

  @Override
  public void release(int marker) {}

  @Override
  public int index() {
    return index;
  }

  @Override
  public void seek(int newIndex) {
    index = newIndex;
  }

  @Override
  public int size() {
    return text.length();
  }

  @Override
  public String getSourceName() {
    return UNKNOWN_SOURCE_NAME;
  }
}
