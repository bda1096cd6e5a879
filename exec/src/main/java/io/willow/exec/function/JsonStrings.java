package io.willow.exec.function;

import static io.willow.memory.NativeMemory.getByte;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.willow.memory.NativeMemory;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Decodes a JSON string in chunks. Jackson decodes it whole, into several times its size in heap.
 */
final class JsonStrings {
  private static final int UNICODE_ESCAPE_BYTES = 6;

  private JsonStrings() {}

  /** Returns whether the current token is a string that may be large. */
  static boolean isChunked(JsonParser parser) {
    return parser.hasToken(JsonToken.VALUE_STRING)
        && parser.getInputSource() instanceof OffHeapInput input
        && input.endAddress() - input.startAddress() > Invocation.MAX_SMALL_VALUE_BYTES;
  }

  /** Passes the text of the current token to {@code consumer}, in chunks of whole characters. */
  static void readText(JsonParser parser, Consumer<String> consumer) throws IOException {
    if (!isChunked(parser)) {
      consumer.accept(parser.getText());
      return;
    }
    OffHeapInput input = (OffHeapInput) parser.getInputSource();
    long start = input.startAddress() + parser.currentTokenLocation().getByteOffset() + 1;
    byte quote = getByte(start - 1);
    for (long position = start; position < input.endAddress(); ) {
      byte character = getByte(position);
      if (character == quote) {
        consumer.accept(decodeChunk(start, position, quote));
        return;
      }
      if (position - start >= Invocation.MAX_SMALL_VALUE_BYTES && startsCharacter(position)) {
        consumer.accept(decodeChunk(start, position, quote));
        start = position;
      }
      position += character != '\\' ? 1 : getByte(position + 1) == 'u' ? UNICODE_ESCAPE_BYTES : 2;
    }
    throw new IOException("A string has no closing quote");
  }

  private static boolean startsCharacter(long position) {
    boolean isLowSurrogateEscape =
        getByte(position) == '\\'
            && getByte(position + 1) == 'u'
            && Character.digit(getByte(position + 2), 16) == 0xD
            && Character.digit(getByte(position + 3), 16) >= 0xC;
    return !isLowSurrogateEscape && !Utf8.isContinuation(position);
  }

  private static String decodeChunk(long start, long end, byte quote) throws IOException {
    byte[] literal = NativeMemory.toByteArray(start - 1, (int) (end - start) + 2);
    literal[0] = quote;
    literal[literal.length - 1] = quote;
    try (JsonParser parser = JsonFunctions.UTF8_FACTORY.createParser(literal)) {
      return parser.nextTextValue();
    }
  }
}
