package io.willow.exec.function.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.OffHeapInput;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a JSON string in chunks. Jackson decodes it whole, into several times its size in heap.
 */
final class JsonStrings {
  private static final int UNICODE_ESCAPE_DIGITS = 4;

  /** The characters of an off-heap document, with a second cursor for its large strings. */
  static final class DocumentSource extends InputStreamReader {
    private final long data;
    private final int length;
    private @Nullable Reader cursor;
    private long cursorOffset;

    /** As in Spark, the decoder replaces malformed bytes, which a byte parser would reject. */
    DocumentSource(long data, int length) {
      super(new OffHeapInput(data, length), UTF_8);
      this.data = data;
      this.length = length;
    }

    private char readCharacter(long offset) throws IOException {
      if (cursor == null || offset < cursorOffset) {
        cursor = new BufferedReader(new DocumentSource(data, length));
        cursorOffset = 0;
      }
      cursorOffset += cursor.skip(offset - cursorOffset) + 1;
      int character = cursor.read();
      if (character < 0) {
        throw new EOFException("A string has no closing quote");
      }
      return (char) character;
    }
  }

  private JsonStrings() {}

  /** Returns whether the current token is a string that may be large. */
  static boolean isChunked(JsonParser parser) {
    return parser.hasToken(JsonToken.VALUE_STRING)
        && parser.getInputSource() instanceof DocumentSource source
        && source.length > Invocation.MAX_SMALL_VALUE_BYTES;
  }

  /** Passes the text of the current token to {@code consumer}, in chunks of whole characters. */
  static void readText(JsonParser parser, Consumer<String> consumer) throws IOException {
    if (!isChunked(parser)) {
      consumer.accept(parser.getText());
      return;
    }
    DocumentSource source = (DocumentSource) parser.getInputSource();
    long offset = parser.currentTokenLocation().getCharOffset();
    char quote = source.readCharacter(offset++);
    StringBuilder chunk = new StringBuilder();
    String highSurrogate = "";
    for (char character; (character = source.readCharacter(offset++)) != quote; ) {
      chunk.append(character);
      if (character == '\\') {
        char escape = source.readCharacter(offset++);
        chunk.append(escape);
        for (int index = 0; escape == 'u' && index < UNICODE_ESCAPE_DIGITS; index++) {
          chunk.append(source.readCharacter(offset++));
        }
      }
      if (chunk.length() >= Invocation.MAX_SMALL_VALUE_BYTES) {
        String text = highSurrogate + decodeChunk(chunk, quote);
        int end =
            text.length() - (Character.isHighSurrogate(text.charAt(text.length() - 1)) ? 1 : 0);
        consumer.accept(text.substring(0, end));
        highSurrogate = text.substring(end);
        chunk.setLength(0);
      }
    }
    consumer.accept(highSurrogate + decodeChunk(chunk, quote));
  }

  private static String decodeChunk(CharSequence chunk, char quote) throws IOException {
    try (JsonParser parser = JsonFunctions.FACTORY.createParser(quote + chunk.toString() + quote)) {
      return parser.nextTextValue();
    }
  }
}
