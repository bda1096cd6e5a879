package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.plan.EvaluationMode;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.Expression.Literal;
import io.willow.plan.ScalarFunction;
import java.time.LocalDateTime;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Binds a {@code java.sql.Timestamp} parameter, which is an instant for a TIMESTAMP, and the
 * caller's local time for a TIMESTAMP_NTZ or a DATE. The driver cannot know which type it meets, so
 * it sends the local time with its offset. That stays an unfolded cast until its first use.
 */
public final class TimestampParameters {
  private static final Pattern DRIVER_FORMAT =
      Pattern.compile("(\\d{4}-\\d\\d-\\d\\d) (\\d\\d:\\d\\d:\\d\\d\\.\\d{6}) (UT[-+][\\d:]+)");
  private static final Pattern DRIVER_ZONE = Pattern.compile("UT[-+]");

  private TimestampParameters() {}

  /**
   * {@code instant} is the result of a cast of {@code source}, and is returned unless that is a
   * parameter.
   */
  public static Expression bindLiteral(Expression source, Expression instant) {
    if (!(source instanceof Literal(String text, _))
        || !instant.type().equals(DataType.TIMESTAMP)) {
      return instant;
    }
    Matcher matcher = DRIVER_FORMAT.matcher(text);
    if (!matcher.matches()) {
      return instant;
    }
    Expression local =
        new Literal(
            LocalDateTime.parse(matcher.group(1) + "T" + matcher.group(2)), DataType.TIMESTAMP_NTZ);
    Call parameter =
        new EvaluationMode(EvaluationMode.ErrorMode.ANSI, matcher.group(3), 0, false)
            .configureCall(new Call(ScalarFunction.CAST, List.of(local), DataType.TIMESTAMP));
    Expression folded = ConstantFolder.foldCall(parameter);
    return local.equals(Expressions.createCast(folded, DataType.TIMESTAMP_NTZ))
        ? folded
        : parameter;
  }

  /** Gives each parameter among {@code operands} the meaning that the others call for. */
  static List<? extends Expression> resolveOperands(List<? extends Expression> operands) {
    for (Expression operand : operands) {
      if (findLocalTime(operand) != null) {
        DataType type =
            operands.stream().map(Expression::type).anyMatch(TimestampParameters::isLocal)
                ? DataType.TIMESTAMP_NTZ
                : DataType.TIMESTAMP;
        return operands.stream().map(value -> resolveValue(value, type)).toList();
      }
    }
    return operands;
  }

  /** Returns {@code value}, or for a parameter the constant to convert to {@code type}. */
  public static Expression resolveValue(Expression value, DataType type) {
    Expression local = findLocalTime(value);
    return local == null ? value : isLocal(type) ? local : ConstantFolder.foldCall((Call) value);
  }

  public static boolean isLocal(DataType type) {
    return type.equals(DataType.TIMESTAMP_NTZ) || type.equals(DataType.DATE);
  }

  private static @Nullable Expression findLocalTime(Expression value) {
    if (!(value instanceof Call call)
        || call.function() != ScalarFunction.CONFIGURED
        || !(call.arguments().getFirst() instanceof Literal local)
        || !local.type().equals(DataType.TIMESTAMP_NTZ)) {
      return null;
    }
    EvaluationMode.ConfiguredCall cast = EvaluationMode.decodeCall(call);
    return cast.call().function() == ScalarFunction.CAST
            && DRIVER_ZONE.matcher(cast.mode().timeZone()).lookingAt()
        ? local
        : null;
  }
}
