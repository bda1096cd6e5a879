package io.willow.format.text;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import io.willow.format.MalformedDataException;
import java.io.IOException;
import java.io.StringWriter;

/** A parser for a sequence of JSON objects, or arrays of them, that limits each object's size. */
final class JsonRecords extends JsonParserDelegate {
  private static final int MAX_DEPTH = 30;
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS, JsonReadFeature.ALLOW_TRAILING_COMMA)
          .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxStringLength(TextInput.MAX_RECORD_CHARS)
                  .build())
          .build();

  /** Consumes the object at whose start the parser is. */
  @FunctionalInterface
  interface ObjectConsumer {
    void consumeObject() throws IOException;
  }

  private final TextInput input;
  private long recordStart;

  JsonRecords(TextInput input) throws IOException {
    super(FACTORY.createParser(input));
    this.input = input;
  }

  /** Passes the next record to {@code consumer}. Returns false at the end. */
  boolean readRecord(ObjectConsumer consumer) throws IOException {
    try {
      JsonToken token;
      do {
        recordStart = input.getCharCount();
        token = nextToken();
      } while (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY);
      if (token == null) {
        return false;
      }
      if (token != JsonToken.START_OBJECT) {
        throw new MalformedDataException("line " + getLine() + " is not a JSON object");
      }
      consumer.consumeObject();
      return true;
    } catch (JacksonException e) {
      throw new MalformedDataException(
          "invalid JSON in line " + currentLocation().getLineNr() + ": " + e.getOriginalMessage(),
          e);
    }
  }

  @Override
  public JsonToken nextToken() throws IOException {
    if (input.getCharCount() - recordStart > TextInput.MAX_RECORD_CHARS) {
      throw new MalformedDataException(
          "the record in line %d is longer than %d characters"
              .formatted(getLine(), TextInput.MAX_RECORD_CHARS));
    }
    return super.nextToken();
  }

  int getLine() {
    return currentTokenLocation().getLineNr();
  }

  /** Consumes the current value, and returns a scalar's text or a container's JSON. */
  String readValueText() throws IOException {
    if (currentToken().isScalarValue()) {
      return getText();
    }
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(text)) {
      generator.copyCurrentStructureExact(this);
    }
    return text.toString();
  }
}
