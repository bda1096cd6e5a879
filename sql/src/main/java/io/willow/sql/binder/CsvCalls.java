package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.ParsedQuery;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds {@code from_csv} and {@code to_csv} as an expression per field. */
final class CsvCalls {
  private static final Set<String> OPTIONS =
      Set.of("sep", "delimiter", "nullValue", "dateFormat", "timestampFormat");
  private static final Pattern DEFAULT_OPTION =
      Pattern.compile("(?i)mode=permissive|quote=\"|escape=\\\\|header=false");

  private final Map<String, String> options;
  private final Expression separator;

  private CsvCalls(List<Expression> optionArguments) {
    options = JsonCalls.readOptions(optionArguments, OPTIONS, DEFAULT_OPTION);
    String text = options.getOrDefault("sep", options.getOrDefault("delimiter", ","));
    if (text.isEmpty()) {
      throw Errors.createInvalid("The CSV separator is empty");
    }
    try {
      separator = createString(text.replace("\\u0000", "\0").translateEscapes());
    } catch (IllegalArgumentException e) {
      throw Errors.createInvalid("The CSV separator " + text + " has an invalid escape sequence");
    }
  }

  static Expression createFromCsv(List<Expression> arguments, ParsedQuery source) {
    Errors.checkArgumentCount("from_csv", arguments, 2, 3);
    CsvCalls calls = new CsvCalls(arguments.subList(2, arguments.size()));
    DataType type =
        source
            .getParser()
            .parseSchema(
                FunctionCalls.requireConstantString(arguments.get(1)), source.getSettings());
    if (type.kind() != TypeKind.STRUCT
        || type.children().stream()
            .anyMatch(field -> field.type().isNested() || field.name().equals("_corrupt_record"))) {
      throw Errors.createUnsupported("from_csv with the schema " + type);
    }
    Expression record = FunctionCalls.createImplicitCast(arguments.getFirst(), DataType.VARCHAR);
    Expression texts =
        new Call(
            ScalarFunction.SPLIT_CSV,
            List.of(record, calls.separator),
            DataType.array(DataType.VARCHAR));
    List<Expression> fields =
        IntStream.range(0, type.children().size())
            .mapToObj(
                index ->
                    calls.parseField(
                        createCall(ScalarFunction.GET, texts, createInteger(index)),
                        type.childType(index)))
            .toList();
    return createCall(
        ScalarFunction.NVL2,
        record,
        new Call(ScalarFunction.MAKE_STRUCT, fields, type),
        Expressions.UNTYPED_NULL);
  }

  /**
   * A field that is malformed becomes NULL. Unlike in a cast, integers and booleans have one
   * spelling.
   */
  private Expression parseField(Expression field, DataType type) {
    Expression text =
        createCall(
            ScalarFunction.NULLIF, field, createString(options.getOrDefault("nullValue", "")));

    if (type.isInteger() || type.equals(DataType.BOOLEAN)) {
      text =
          createCall(
              ScalarFunction.REGEXP_SUBSTR,
              text,
              createString(type.isInteger() ? "^[+-]?\\d+\\z" : "(?i)^(?:true|false)\\z"));
    } else if (type.isDecimal()) {
      text =
          createCall(
              ScalarFunction.REGEXP_SUBSTR,
              createCall(ScalarFunction.REPLACE, text, createString(",")),
              createString("^\\S+\\z"));
    } else if (findPattern(type) instanceof String pattern) {
      if (Dialect.getCurrent().usesLegacyPatterns()) {
        return createCall(
            ScalarFunction.COALESCE,
            Expressions.returnNullOnError(
                createLegacyFieldCall(
                    ScalarFunction.valueOf("TO_" + type.kind()), text, pattern, type)),
            FunctionCalls.createExplicitCast(text, type, /* isTry= */ true));
      }
      return Expressions.returnNullOnError(
          createCall(ScalarFunction.valueOf("TO_" + type.kind()), text, createString(pattern)));
    }
    if (type.equals(DataType.TIMESTAMP_NTZ)) {
      // A local time has no zone after it.
      text =
          createCall(ScalarFunction.REGEXP_SUBSTR, text, createString("^[^:]*(:[\\d:.]*\\s*)?\\z"));
    }
    Expression value = FunctionCalls.createExplicitCast(text, type, /* isTry= */ true);
    return type.equals(DataType.DATE) && Dialect.getCurrent().usesLegacyPatterns()
        ? createCall(ScalarFunction.COALESCE, value, parseLenientDate(text))
        : value;
  }

  /** The legacy parser carries a month or day that is out of range, and ignores trailing text. */
  private static Expression parseLenientDate(Expression text) {
    Expression pattern = createString("^(\\d{4})-(\\d{1,2})-(\\d{1,2})(?:\\D|$)");
    IntFunction<Expression> field =
        group ->
            FunctionCalls.createExplicitCast(
                createCall(ScalarFunction.REGEXP_EXTRACT, text, pattern, createInteger(group)),
                DataType.INTEGER,
                /* isTry= */ true);
    Expression one = createInteger(1);
    return createCall(
        ScalarFunction.DATE_ADD,
        createCall(
            ScalarFunction.ADD_MONTHS,
            createCall(ScalarFunction.MAKE_DATE, field.apply(1), one, one),
            Arithmetic.createOperation(ScalarFunction.SUBTRACT, field.apply(2), one)),
        Arithmetic.createOperation(ScalarFunction.SUBTRACT, field.apply(3), one));
  }

  private @Nullable String findPattern(DataType type) {
    return type.equals(DataType.DATE)
        ? options.get("dateFormat")
        : type.equals(DataType.TIMESTAMP) ? options.get("timestampFormat") : null;
  }

  static Expression createToCsv(List<Expression> arguments) {
    Errors.checkArgumentCount("to_csv", arguments, 1, 2);
    CsvCalls calls = new CsvCalls(arguments.subList(1, arguments.size()));
    Expression struct = requireValue(arguments.getFirst());
    NestedValues.requireKind("to_csv", struct, TypeKind.STRUCT);
    // Each field access would repeat the whole constructor, which is quadratic in the field count.
    List<Expression> fields =
        struct instanceof Call call
                && call.function() == ScalarFunction.MAKE_STRUCT
                && !struct.type().equals(DataType.VOID)
            ? call.arguments()
            : NestedValues.listFields(struct);
    Expression record =
        createCall(
            ScalarFunction.CONCAT_WS,
            Lists.concat(List.of(calls.separator), Lists.map(fields, calls::formatField)));
    // Spark's writer gives no line for an empty record, which only one field can produce.
    if (fields.size() == 1 && !Dialect.getCurrent().usesLegacyText()) {
      record = createCall(ScalarFunction.NULLIF, record, createString(""));
    }
    return createCall(ScalarFunction.NVL2, struct, record, Expressions.UNTYPED_NULL);
  }

  private Expression formatField(Expression value) {
    return createCall(
        ScalarFunction.COALESCE,
        createCall(ScalarFunction.QUOTE_CSV, formatValue(value, options), separator),
        createString(options.getOrDefault("nullValue", "")));
  }

  /** Returns the text of a field, without quotes. The keys of {@code options} ignore case. */
  static Expression formatValue(Expression value, Map<String, String> options) {
    DataType type = value.type();
    if ((type.isNested() && !type.equals(DataType.VOID)) || type.equals(DataType.BINARY)) {
      throw Errors.createUnsupported("CSV with a field of type " + type);
    }
    Dialect dialect = Dialect.getCurrent();
    String local = "yyyy-MM-dd'T'HH:mm:ss.SSS";
    return switch (type.kind()) {
      case DATE -> formatTime(value, options.getOrDefault("dateFormat", "yyyy-MM-dd"));
      case TIMESTAMP ->
          formatTime(
              value,
              options.getOrDefault(
                  "timestampFormat", local + (dialect.usesLegacyPatterns() ? "XXX" : "XXXXX")));
      case TIMESTAMP_NTZ ->
          dialect
              .withTimeZone(EvaluationMode.UTC)
              .runInScope(
                  () -> formatTime(value, options.getOrDefault("timestampNTZFormat", local)));
      default -> dialect.withAnsi(false).runInScope(() -> createCast(value, DataType.VARCHAR));
    };
  }

  private static Expression formatTime(Expression value, String pattern) {
    return Dialect.getCurrent().usesLegacyPatterns() && value.type().isTimestamp()
        ? createLegacyFieldCall(
            ScalarFunction.DATE_FORMAT,
            createCast(value, DataType.TIMESTAMP),
            pattern,
            DataType.VARCHAR)
        : createCall(ScalarFunction.DATE_FORMAT, value, createString(pattern));
  }

  /** The third argument selects the legacy rules of CSV and JSON, which keep microseconds. */
  private static Expression createLegacyFieldCall(
      ScalarFunction function, Expression value, String pattern, DataType resultType) {
    return Dialect.getCurrent()
        .configureCall(
            new Call(
                function, List.of(value, createString(pattern), Expressions.TRUE), resultType));
  }
}
