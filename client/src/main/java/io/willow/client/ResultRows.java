package io.willow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.willow.api.QueryResult;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** A cursor over a streamed result. Numbers keep their exact text. */
public final class ResultRows {
  /** Map keys become JSON names, so both may be as long as any SQL value. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private final JsonParser parser;
  private final int columnCount;

  public ResultRows(QueryResult result) {
    columnCount = result.columns().size();
    try {
      // Strings may hold invalid UTF-8, which this reader replaces with U+FFFD.
      parser = FACTORY.createParser(new InputStreamReader(result.rows(), UTF_8));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Returns the next row, or null at the end. Each element is a scalar's text, a nested value's
   * JSON, or null for NULL.
   */
  public @Nullable String @Nullable [] readRow() throws IOException {
    if (!startRow()) {
      return null;
    }
    @Nullable String[] row = new String[columnCount];
    for (int index = 0; index < columnCount; index++) {
      row[index] = readValue();
    }
    return row;
  }

  /** Returns false at the end. Otherwise the caller must consume one value per column. */
  public boolean startRow() throws IOException {
    JsonToken token = parser.nextToken();
    return (token == JsonToken.END_ARRAY ? parser.nextToken() : token) != null;
  }

  /** Writes the next value of the started row to {@code output}. */
  public void copyValue(JsonGenerator output) throws IOException {
    parser.nextToken();
    copyCurrentValue(output);
  }

  private @Nullable String readValue() throws IOException {
    if (parser.nextToken().isScalarValue()) {
      return parser.getValueAsString();
    }
    StringWriter text = new StringWriter();
    try (JsonGenerator output = FACTORY.createGenerator(text)) {
      copyCurrentValue(output);
    }
    return text.toString();
  }

  /** Jackson's own copy would parse each number and print it differently. */
  private void copyCurrentValue(JsonGenerator output) throws IOException {
    JsonToken token = parser.currentToken();
    if (token.isNumeric()) {
      output.writeNumber(
          parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
      return;
    }
    output.copyCurrentEvent(parser);
    if (token.isStructStart()) {
      while (!parser.nextToken().isStructEnd()) {
        copyCurrentValue(output);
      }
      output.copyCurrentEvent(parser);
    }
  }
}
