package io.willow.exec.function.json;

import com.fasterxml.jackson.core.Base64Variants;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.willow.columnar.ByteWriter;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.NestedEncoding;
import io.willow.columnar.StringView;
import io.willow.columnar.TypeKind;
import io.willow.exec.function.cast.TextScanner;
import io.willow.exec.function.datetime.DatePattern;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Dates;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.Numbers;
import io.willow.exec.function.runtime.OffHeapOutput;
import io.willow.exec.function.runtime.ValueBuffer;
import io.willow.exec.function.runtime.ValueText;
import io.willow.memory.NativeMemory;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts JSON to a nested type, for {@code from_json}. An absent field, or a value that does not
 * fit its type, becomes NULL. As in Spark, so does an array or map with such an element.
 */
final class JsonReader {
  /** The name of a top-level field that receives the text of a document with an error. */
  private static final Field CORRUPT_RECORD = new Field("_corrupt_record", DataType.VARCHAR);

  private static final int MAX_DATE_BYTES = 256;

  private static final Pattern LENIENT_DATE =
      Pattern.compile("(\\d{4})-(\\d{1,2})-(\\d{1,2})(?!\\d)");

  private final boolean usesLegacyPatterns;
  private final boolean usesLegacyText;
  private final TextScanner scanner;
  private final JsonPatterns patterns;

  // The state of the current document.
  private long documentView;
  private boolean hasMismatch;

  JsonReader(BoundCall bound) {
    scanner = new TextScanner(bound.mode(), TextScanner.Syntax.JSON);
    patterns = new JsonPatterns(bound);
    usesLegacyPatterns = bound.mode().usesLegacyPatterns();
    usesLegacyText = bound.mode().usesLegacyText();
  }

  void readDocument(Invocation call, JsonParser parser) throws IOException {
    patterns.loadPatterns(call);
    documentView = call.getAddress(0);
    hasMismatch = false;
    DataType type = call.getResultType();
    if (type.kind() == TypeKind.ARRAY
        && type.elementType().kind() == TypeKind.STRUCT
        && parser.isExpectedStartObjectToken()) {
      appendElement(parser, type.elementType(), call.getBuffer());
      call.setWritten();
    } else if (!tryRead(parser, type, call.getResultAddress(), call.getBuffer())) {
      setMalformedResult(call);
    }
    if (hasMismatch) {
      failIfStrict(call);
    }
  }

  private static void failIfStrict(Invocation call) {
    if (call.getBoolean(5, false)) {
      throw new IllegalArgumentException(
          "The document is malformed or does not fit the schema, and the mode is FAILFAST");
    }
  }

  /** As in Spark, a malformed document gives a struct of NULLs, or NULL for another type. */
  static void setMalformedResult(Invocation call) {
    failIfStrict(call);
    if (call.getResultType().kind() != TypeKind.STRUCT) {
      call.setNull();
      return;
    }
    call.getBuffer().discardUnfinished();
    for (Field field : call.getResultType().children()) {
      if (field.equals(CORRUPT_RECORD)) {
        NestedEncoding.writeElement(DataType.VARCHAR, call.getAddress(0), call.getWriter());
      } else {
        call.getWriter().writeByte(NestedEncoding.NULL);
      }
    }
    call.setWritten();
  }

  /** Stores the parser's current value at {@code target}; returns false for NULL. */
  private boolean tryRead(JsonParser parser, DataType type, long target, ValueBuffer buffer)
      throws IOException {
    if (!accepts(type, parser)) {
      return false;
    }
    if (type.kind() == TypeKind.TIMESTAMP && parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
        return false;
      }
      NativeMemory.putLong(target, TimeUnit.SECONDS.toMicros(parser.getLongValue()));
      return true;
    }
    switch (type.kind()) {
      case ARRAY, MAP -> {
        boolean allFit = true;
        for (int index = 0; !parser.nextToken().isStructEnd(); index++) {
          allFit &= appendElement(parser, NestedEncoding.getElementType(type, index), buffer);
        }
        if (!allFit) {
          buffer.getWriter().truncate(0);
          return false;
        }
      }
      case STRUCT -> appendFields(parser, type, buffer);
      case BINARY -> {
        try {
          new OffHeapOutput(buffer.getWriter())
              .write(Base64Variants.getDefaultVariant().decode(parser.getText()));
        } catch (IllegalArgumentException notBase64) {
          return false;
        }
      }
      case DECIMAL ->
          buffer
              .getWriter()
              .writeUtf8(usesLegacyText ? parser.getText() : parser.getText().replace(",", ""));
      default -> {
        if (parser.currentToken().isStructStart()
            || (type.kind() == TypeKind.VARCHAR && parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT))) {
          JsonPath.copyValue(parser, buffer.getWriter(), /* escapesSurrogates= */ !usesLegacyText);
        } else {
          JsonStrings.readText(parser, buffer.getWriter()::writeUtf8);
        }
      }
    }
    buffer.getWriter().finish(target);
    return type.isNested()
        || type.kind() == TypeKind.VARCHAR
        || type.kind() == TypeKind.BINARY
        || tryParse(type, target);
  }

  /** The legacy parser carries a month or day that is out of range, and ignores trailing text. */
  private static boolean tryParseLenientDate(long address) {
    Matcher fields =
        LENIENT_DATE.matcher(
            ValueText.decode(
                StringView.dataAddress(address),
                Math.min(StringView.length(address), MAX_DATE_BYTES)));
    return fields.lookingAt()
        && Numbers.tryWriteInteger(
            DataType.DATE,
            address,
            LocalDate.of(Integer.parseInt(fields.group(1)), 1, 1)
                .plusMonths(Integer.parseInt(fields.group(2)) - 1L)
                .plusDays(Integer.parseInt(fields.group(3)) - 1L)
                .toEpochDay());
  }

  /** Replaces the string at {@code address} by its value. */
  private boolean tryParse(DataType type, long address) {
    DatePattern pattern = patterns.findPattern(type);
    if (pattern == null) {
      // Spark 1.5 wrote a date as its epoch day.
      return scanner.tryParse(address, type, address)
          || (type.kind() == TypeKind.DATE
              && (scanner.tryParse(address, DataType.INTEGER, address)
                  || (usesLegacyPatterns && tryParseLenientDate(address))));
    }
    try {
      long micros =
          pattern.parseText(
              ValueText.decode(
                  StringView.dataAddress(address),
                  Math.min(StringView.length(address), MAX_DATE_BYTES)));
      return Numbers.tryWriteInteger(
          type, address, type.kind() == TypeKind.DATE ? Dates.toEpochDay(micros) : micros);
    } catch (DateTimeException mismatch) {
      return usesLegacyPatterns
          && !usesLegacyText
          && type.kind() != TypeKind.TIMESTAMP_NTZ
          && scanner.tryParse(address, type, address);
    }
  }

  private boolean accepts(DataType type, JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    return switch (type.kind()) {
      case VARCHAR -> token != JsonToken.VALUE_NULL;
      case ARRAY -> token == JsonToken.START_ARRAY;
      case STRUCT, MAP -> token == JsonToken.START_OBJECT;
      case BOOLEAN -> token.isBoolean();
      case TINYINT, SMALLINT, INTEGER, BIGINT -> token == JsonToken.VALUE_NUMBER_INT;
      case FLOAT, DOUBLE ->
          token.isNumeric()
              || parser
                  .getText()
                  .matches(usesLegacyText ? "NaN|-?Infinity" : "NaN|[-+]?Infinity|[-+]INF");
      case DECIMAL -> token.isNumeric() || token == JsonToken.VALUE_STRING;
      case TIMESTAMP -> token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NUMBER_INT;
      case BINARY, DATE, TIMESTAMP_NTZ, INTERVAL_YEAR_MONTH, INTERVAL_DAY_TIME ->
          token == JsonToken.VALUE_STRING;
      case UNREADABLE -> false;
    };
  }

  /** Returns false if the value does not fit {@code type}. */
  private boolean appendElement(JsonParser parser, DataType type, ValueBuffer parent)
      throws IOException {
    ValueBuffer buffer = parent.next();
    if (tryRead(parser, type, buffer.getSlot(), buffer)) {
      NestedEncoding.writeElement(type, buffer.getSlot(), parent.getWriter());
      return true;
    }
    parent.getWriter().writeByte(NestedEncoding.NULL);
    boolean isNull = parser.skipChildren().hasToken(JsonToken.VALUE_NULL);
    hasMismatch |= !isNull;
    return isNull;
  }

  /** Encodes the fields in document order, then copies them in the order of {@code type}. */
  private void appendFields(JsonParser parser, DataType type, ValueBuffer buffer)
      throws IOException {
    ByteWriter unordered = buffer.next().getWriter();
    int[] starts = new int[type.children().size()];
    int[] lengths = new int[starts.length];
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      int field = 0;
      while (field < starts.length
          && !type.children().get(field).name().equals(parser.currentName())) {
        field++;
      }
      parser.nextToken();
      if (field < starts.length) {
        int start = unordered.length();
        // A repeated key with a mismatching value leaves the earlier value.
        if (appendElement(parser, type.childType(field), buffer.next()) || usesLegacyText) {
          starts[field] = start;
          lengths[field] = unordered.length() - start;
        }
      } else {
        parser.skipChildren();
      }
    }
    for (int field = 0; field < starts.length; field++) {
      if (hasMismatch
          && parser.getParsingContext().inRoot()
          && type.children().get(field).equals(CORRUPT_RECORD)) {
        NestedEncoding.writeElement(DataType.VARCHAR, documentView, buffer.getWriter());
      } else if (lengths[field] == 0) {
        buffer.getWriter().writeByte(NestedEncoding.NULL);
      } else {
        buffer.getWriter().writeBytes(unordered.address() + starts[field], lengths[field]);
      }
    }
    unordered.truncate(0);
  }
}
