package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.requireValue;
import static java.util.stream.Collectors.joining;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.SessionSettings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Binds {@code from_json} and {@code to_json}, whose options become constant arguments. */
final class JsonCalls {
  private static final List<String> PATTERN_OPTIONS =
      List.of("dateFormat", "timestampFormat", "timestampNTZFormat");
  private static final List<String> SYNTAX_OPTIONS =
      List.of(
          "allowComments",
          "allowUnquotedFieldNames",
          "allowSingleQuotes",
          "allowNumericLeadingZeros",
          "allowNonNumericNumbers",
          "allowBackslashEscapingAnyCharacter",
          "allowUnquotedControlChars");
  private static final String TIME_ZONE = "timeZone";
  private static final String IGNORE_NULL_FIELDS = "ignoreNullFields";

  static final Set<String> OPTIONS =
      Set.copyOf(
          Lists.concat(
              Lists.concat(PATTERN_OPTIONS, SYNTAX_OPTIONS),
              List.of(TIME_ZONE, IGNORE_NULL_FIELDS, "mode")));

  /** The options that only state what Willow does anyway. */
  private static final Pattern DEFAULT_OPTION =
      Pattern.compile(
          "(?i)(multiLine|primitivesAsString|prefersDecimal|inferTimestamp|dropFieldIfAllNull)=\\w+|locale=en([-_]US)?|pretty=false");

  private JsonCalls() {}

  static Expression createFromJson(List<Expression> arguments, ParsedQuery source) {
    Errors.checkArgumentCount("from_json", arguments, 2, 3);
    Map<String, String> options =
        readOptions(arguments.subList(2, arguments.size()), OPTIONS, DEFAULT_OPTION);
    String mode = options.getOrDefault("mode", "permissive");
    if (!mode.matches("(?i)permissive|failfast")) {
      throw Errors.createInvalid(
          "The mode of from_json must be PERMISSIVE or FAILFAST, got " + mode);
    }
    DataType schema =
        source
            .getParser()
            .parseSchema(
                FunctionCalls.requireConstantString(arguments.get(1)), source.getSettings());
    if (schema.containsType(TypeCoercion.CALENDAR_INTERVAL::equals)) {
      throw Errors.createUnsupported("from_json with an INTERVAL that has no fields");
    }
    String syntax =
        SYNTAX_OPTIONS.stream()
            .filter(options::containsKey)
            .map(name -> name + "=" + options.get(name))
            .collect(joining(","));
    return createJsonCall(
        options,
        ScalarFunction.FROM_JSON,
        Lists.concat(
            Lists.concat(
                List.of(createCast(arguments.getFirst(), DataType.VARCHAR)), listPatterns(options)),
            List.of(
                createString(syntax),
                new Literal(mode.equalsIgnoreCase("failfast"), DataType.BOOLEAN))),
        requireStringKeys(schema));
  }

  static Expression createToJson(List<Expression> arguments, SessionSettings settings) {
    return createToJson(arguments, settings, List.of());
  }

  /**
   * {@code explicitNulls} is empty, or a string with a digit per field of the struct: 1 if its NULL
   * is always written.
   */
  static Expression createToJson(
      List<Expression> arguments, SessionSettings settings, List<Expression> explicitNulls) {
    Errors.checkArgumentCount("to_json", arguments, 1, 2);
    Map<String, String> options =
        readOptions(arguments.subList(1, arguments.size()), OPTIONS, DEFAULT_OPTION);
    Expression omitsNullFields =
        new Literal(
            Boolean.valueOf(
                options.getOrDefault(
                    IGNORE_NULL_FIELDS, Boolean.toString(settings.omitsNullJsonFields()))),
            DataType.BOOLEAN);
    return createJsonCall(
        options,
        ScalarFunction.TO_JSON,
        Lists.concat(
            Lists.concat(List.of(requireValue(arguments.getFirst())), listPatterns(options)),
            Lists.concat(List.of(omitsNullFields), explicitNulls)),
        DataType.VARCHAR);
  }

  private static Expression createJsonCall(
      Map<String, String> options,
      ScalarFunction function,
      List<Expression> arguments,
      DataType type) {
    Dialect dialect = Dialect.getCurrent();
    return dialect
        .withTimeZone(options.getOrDefault(TIME_ZONE, dialect.timeZone()))
        .configureCall(new Call(function, arguments, type));
  }

  private static List<Expression> listPatterns(Map<String, String> options) {
    return Lists.map(PATTERN_OPTIONS, name -> createString(options.getOrDefault(name, "")));
  }

  /**
   * {@code arguments} is empty or holds one map. Other options than {@code names} must be defaults.
   */
  static Map<String, String> readOptions(
      List<Expression> arguments, Set<String> names, Pattern defaults) {
    Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Expression argument : arguments) {
      if (!(argument instanceof Call map && map.function() == ScalarFunction.MAKE_MAP)) {
        throw Errors.createInvalid("Expected options such as map('dateFormat', 'dd.MM.yyyy')");
      }
      List<String> texts = Lists.map(map.arguments(), FunctionCalls::requireConstantString);
      for (int index = 0; index < texts.size(); index += 2) {
        options.put(texts.get(index), texts.get(index + 1));
      }
    }
    options.forEach(
        (name, value) -> {
          if (names.stream().noneMatch(name::equalsIgnoreCase)
              && !defaults.matcher(name + "=" + value).matches()) {
            throw Errors.createUnsupported("The option " + name + "=" + value);
          }
        });
    return options;
  }

  private static DataType requireStringKeys(DataType type) {
    if (type.kind() == TypeKind.MAP && !type.keyType().equals(DataType.VARCHAR)) {
      throw Errors.createInvalid("The keys of a JSON object are strings, not " + type.keyType());
    }
    type.children().forEach(child -> requireStringKeys(child.type()));
    return type;
  }
}
