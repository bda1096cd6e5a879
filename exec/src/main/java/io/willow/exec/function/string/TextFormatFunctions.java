package io.willow.exec.function.string;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.NestedEncoding;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.ParsedArgument;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.exec.function.runtime.TextChunks;
import io.willow.exec.function.runtime.Utf8;
import io.willow.exec.function.runtime.ValueBuffer;
import io.willow.format.text.CsvLineSplitter;
import io.willow.plan.function.NumberPattern;
import org.jspecify.annotations.Nullable;

/** Number patterns, the fields of CSV records, and UTF-8 validation. */
public final class TextFormatFunctions {
  private static final char QUOTE = '"';

  private TextFormatFunctions() {}

  public static @Nullable RowFunction create(BoundCall bound) {
    return switch (bound.function()) {
      case TO_NUMBER -> {
        ParsedArgument<NumberPattern> pattern = new ParsedArgument<>(1, NumberPattern::new);
        RowFunction parser =
            call ->
                Decimals.tryWrite(
                    call.getResultType(),
                    call.getResultAddress(),
                    pattern.get(call).parseNumber(call.getString(0)));
        yield parser.applyErrorMode(bound);
      }
      case NUMBER_TO_CHAR -> {
        ParsedArgument<NumberPattern> pattern = new ParsedArgument<>(1, NumberPattern::new);
        yield call ->
            call.setString(
                pattern.get(call).formatNumber(Decimals.read(call.getType(0), call.getAddress(0))));
      }
      case SPLIT_CSV -> {
        ParsedArgument<CsvLineSplitter> splitter = new ParsedArgument<>(1, CsvLineSplitter::new);
        yield call -> splitRecord(call, splitter.get(call));
      }
      case QUOTE_CSV -> call -> call.setString(quoteField(call.getString(0), call.getString(1)));
      case MAKE_VALID_UTF8 ->
          call -> {
            if (Utf8.isValid(call.getData(0), call.getLength(0))) {
              call.setToArgument(0);
            } else {
              TextChunks.writeConverted(call, 0, text -> text);
              call.setWritten();
            }
          };
      default -> null;
    };
  }

  private static String quoteField(String text, String separator) {
    String field = text.trim();
    if (!field.isEmpty()
        && !text.stripLeading().contains(separator)
        && field
            .chars()
            .noneMatch(character -> character == QUOTE || character == '\n' || character == '\r')) {
      return field;
    }
    return QUOTE + field.replace("\\", "\\\\").replace("\"", "\\\"") + QUOTE;
  }

  private static void splitRecord(Invocation call, CsvLineSplitter splitter) {
    ValueBuffer buffer = call.getBuffer().next();
    for (String field : splitter.splitFields(call.getString(0))) {
      if (field == null) {
        call.getWriter().writeByte(NestedEncoding.NULL);
      } else {
        buffer.getWriter().writeUtf8(field);
        buffer.getWriter().finish(buffer.getSlot());
        NestedEncoding.writeElement(DataType.VARCHAR, buffer.getSlot(), call.getWriter());
      }
    }
    call.setWritten();
  }
}
