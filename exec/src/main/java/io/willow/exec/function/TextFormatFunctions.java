package io.willow.exec.function;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.NestedEncoding;
import io.willow.plan.NumberPattern;
import org.jspecify.annotations.Nullable;

/** Number patterns, the fields of CSV records, and UTF-8 validation. */
final class TextFormatFunctions {
  private static final char QUOTE = '"';
  private static final char ESCAPE = '\\';

  private TextFormatFunctions() {}

  static @Nullable RowFunction create(BoundCall bound) {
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
      case SPLIT_CSV -> TextFormatFunctions::splitRecord;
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

  private static void splitRecord(Invocation call) {
    String record = call.getString(0);
    String separator = call.getString(1);
    ValueBuffer field = call.getBuffer().next();
    for (int start = 0; start <= record.length(); ) {
      StringBuilder unquoted = new StringBuilder();
      int quoteEnd = readQuoted(record, start, unquoted);
      int end = record.indexOf(separator, quoteEnd);
      end = end < 0 ? record.length() : end;
      // Text after the closing quote makes the quotes ordinary characters.
      field
          .getWriter()
          .writeUtf8(quoteEnd == end ? unquoted.toString() : record.substring(start, end));
      field.getWriter().finish(field.getSlot());
      NestedEncoding.writeElement(DataType.VARCHAR, field.getSlot(), call.getWriter());
      start = end + separator.length();
    }
    call.setWritten();
  }

  /**
   * Returns the offset after the quoted text at {@code start}, or {@code start} if there is none.
   */
  private static int readQuoted(String record, int start, StringBuilder unquoted) {
    if (start == record.length() || record.charAt(start) != QUOTE) {
      return start;
    }
    int offset = start + 1;
    while (offset < record.length()) {
      char character = record.charAt(offset++);
      if (character == QUOTE) {
        break;
      }
      boolean escapes =
          character == ESCAPE
              && offset < record.length()
              && (record.charAt(offset) == QUOTE || record.charAt(offset) == ESCAPE);
      unquoted.append(escapes ? record.charAt(offset++) : character);
    }
    return offset;
  }
}
