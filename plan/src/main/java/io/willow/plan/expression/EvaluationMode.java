package io.willow.plan.expression;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import java.util.ArrayList;
import java.util.List;

/**
 * The session settings under which a kernel runs. An ordinary call has the {@link #DEFAULT} mode,
 * so the optimizer's rules hold for it in every session. A call with another mode is encoded as a
 * call of {@link ScalarFunction#CONFIGURED}, which those rules do not look into.
 *
 * @param timeZone the zone in which a TIMESTAMP has its date, time and text
 * @param currentDay the epoch day of a timestamp string that has only a time
 * @param usesLegacyPatterns whether datetime patterns are those of {@link
 *     java.text.SimpleDateFormat}
 * @param usesLegacyText whether extracted JSON keeps emoji unescaped, and a number that is
 *     formatted as text, such as "1,234.50", reads as NULL
 */
public record EvaluationMode(
    ErrorMode errorMode,
    String timeZone,
    int currentDay,
    boolean usesLegacyPatterns,
    boolean usesLegacyText) {
  public static final String UTC = "UTC";
  public static final EvaluationMode DEFAULT =
      new EvaluationMode(ErrorMode.ANSI, UTC, 0, false, false);

  private static final int ENCODED_ARGUMENT_COUNT = 6;

  /** What an overflow, a division by zero or a malformed value gives. */
  public enum ErrorMode {
    /** An error. */
    ANSI,
    /** NULL, as in the {@code try_} functions. */
    TRY,
    /** As with {@code spark.sql.ansi.enabled=false}: integers wrap around, and the rest is NULL. */
    LEGACY
  }

  /** A call and its mode. */
  public record ConfiguredCall(Call call, EvaluationMode mode) {}

  public EvaluationMode withErrorMode(ErrorMode newMode) {
    return new EvaluationMode(newMode, timeZone, currentDay, usesLegacyPatterns, usesLegacyText);
  }

  /** The arguments of {@code call} must have the types that its kernel takes. */
  public Call configureCall(Call call) {
    if (equals(DEFAULT)) {
      return call;
    }
    List<Expression> arguments = new ArrayList<>(call.arguments());
    for (Object value :
        List.of(
            call.function().name(),
            errorMode.name(),
            timeZone,
            currentDay,
            usesLegacyPatterns,
            usesLegacyText)) {
      arguments.add(new Literal(value.toString(), DataType.VARCHAR));
    }
    return new Call(ScalarFunction.CONFIGURED, arguments, call.type());
  }

  /** The inverse of {@link #configureCall}. */
  public static ConfiguredCall decodeCall(Call call) {
    if (call.function() != ScalarFunction.CONFIGURED) {
      return new ConfiguredCall(call, DEFAULT);
    }
    int argumentCount = call.arguments().size() - ENCODED_ARGUMENT_COUNT;
    List<String> texts =
        call.arguments().stream()
            .skip(argumentCount)
            .map(literal -> String.valueOf(((Literal) literal).value()))
            .toList();
    return new ConfiguredCall(
        new Call(
            ScalarFunction.valueOf(texts.get(0)),
            call.arguments().subList(0, argumentCount),
            call.type()),
        new EvaluationMode(
            ErrorMode.valueOf(texts.get(1)),
            texts.get(2),
            Integer.parseInt(texts.get(3)),
            Boolean.parseBoolean(texts.get(4)),
            Boolean.parseBoolean(texts.get(5))));
  }
}
