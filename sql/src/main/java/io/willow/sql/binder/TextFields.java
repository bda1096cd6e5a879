package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createString;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.file.TableOptions;
import io.willow.plan.function.ScalarFunction;
import io.willow.spi.TableSpec;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.SessionSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Converts the columns of a table of text files to the strings that the files hold. */
public final class TextFields {
  private final String format;
  private final Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final SessionSettings settings;

  /** {@code format} is csv, json, text, or textfile for Hive's delimited text. */
  public TextFields(String format, Map<String, String> options, SessionSettings settings) {
    this.format = format;
    this.options.putAll(options);
    this.settings = settings;
  }

  /** Returns a value for each of {@code fields}, or for JSON one value for all. */
  public List<Expression> convertValues(List<Field> fields, List<Expression> values) {
    Dialect dialect = Dialect.getCurrent();
    return dialect
        .withTimeZone(
            format.equals("textfile")
                    && options.get(TableOptions.HIVE_TEXT_ZONE) instanceof String zone
                ? zone
                : options.getOrDefault("timeZone", dialect.timeZone()))
        .runInScope(
            () ->
                switch (format) {
                  case "csv" -> Lists.map(values, value -> CsvCalls.formatValue(value, options));
                  case "json" -> List.of(formatJson(fields, values));
                  case "text" -> requireOneString(fields, values);
                  default ->
                      Lists.map(
                          values,
                          value ->
                              FunctionCalls.createExplicitCast(
                                  value, getTextType(value.type()), /* isTry= */ false));
                });
  }

  private Expression formatJson(List<Field> fields, List<Expression> values) {
    List<Expression> entries = new ArrayList<>();
    for (String name : JsonCalls.OPTIONS) {
      Stream.ofNullable(options.get(name))
          .forEach(value -> entries.addAll(List.of(createString(name), createString(value))));
    }
    // As in Spark, a NULL is written if a reader would take its absence for the column's default.
    String explicitNulls =
        fields.stream()
            .map(field -> TableSpec.hasInitialDefault(options, field.name()) ? "1" : "0")
            .collect(Collectors.joining());
    return JsonCalls.createToJson(
        List.of(
            new Call(ScalarFunction.MAKE_STRUCT, values, DataType.struct(fields)),
            new Call(
                ScalarFunction.MAKE_MAP,
                entries,
                DataType.map(DataType.VARCHAR, DataType.VARCHAR))),
        settings,
        explicitNulls.contains("1") ? List.of(createString(explicitNulls)) : List.of());
  }

  private static List<Expression> requireOneString(List<Field> fields, List<Expression> values) {
    if (fields.size() != 1 || !fields.getFirst().type().equals(DataType.VARCHAR)) {
      throw Errors.createInvalid("The format text needs one STRING column, but got " + fields);
    }
    return values;
  }

  private static DataType getTextType(DataType type) {
    return switch (type.kind()) {
      case BINARY -> type;
      case ARRAY -> DataType.array(getTextType(type.childType(0)));
      case MAP -> DataType.map(getTextType(type.keyType()), getTextType(type.valueType()));
      case STRUCT ->
          DataType.struct(
              Lists.map(
                  type.children(), field -> new Field(field.name(), getTextType(field.type()))));
      default -> DataType.VARCHAR;
    };
  }
}
