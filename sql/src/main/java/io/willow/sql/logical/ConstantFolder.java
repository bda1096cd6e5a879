package io.willow.sql.logical;

import static java.util.stream.Collectors.joining;

import io.willow.columnar.DataType;
import io.willow.columnar.Values;
import io.willow.columnar.ZoneConverter;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the usual bounds of a filter, such as {@code :run_date - INTERVAL 1 DAY}, to comparisons
 * of a column with a literal, which partition and row group pruning need. It folds only exact
 * cases; workers evaluate the rest and report the errors.
 */
public final class ConstantFolder {
  private static final Pattern ISO_TIMESTAMP =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d([ T]\\d\\d:\\d\\d:\\d\\d(\\.\\d{1,6})?)?");

  private static final Pattern SHORT_DATE = Pattern.compile("\\d{4}-\\d\\d?-\\d\\d?");
  private static final DateTimeFormatter SHORT_DATE_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-M-d").withResolverStyle(ResolverStyle.STRICT);

  private ConstantFolder() {}

  /** Folds an expression in which columns were replaced by literals. */
  public static Expression foldTree(Expression expression) {
    return expression instanceof Call call
        ? foldCall(
            new Call(
                call.function(),
                Lists.map(call.arguments(), ConstantFolder::foldTree),
                call.type()))
        : expression;
  }

  static Expression foldCall(Call call) {
    if (call.function() == ScalarFunction.CONFIGURED) {
      return foldConfigured(EvaluationMode.decodeCall(call)) instanceof Literal literal
          ? literal
          : call;
    }
    if (call.function() == ScalarFunction.CAST
        && (call.type().isInterval() || call.arguments().getFirst().type().isInterval())) {
      return call;
    }
    if (Expressions.COMPARISONS.contains(call.function()) || call.function() == ScalarFunction.IN) {
      return removeWideningCast(call);
    }
    List<Object> values = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      if (!(argument instanceof Literal literal)) {
        return call;
      }
      if (literal.value() == null) {
        return call.function() == ScalarFunction.CAST ? new Literal(null, call.type()) : call;
      }
      values.add(literal.value());
    }
    try {
      Object value =
          call.type().equals(DataType.VARCHAR)
              ? evaluateStringCall(call.function(), values)
              : convertExactly(evaluateCall(call, values), call.type());
      return value == null ? call : new Literal(value, call.type());
    } catch (ArithmeticException | DateTimeException inexact) {
      return call;
    }
  }

  /**
   * The error modes agree on exact results. In a time zone, the call is folded over local times.
   */
  private static @Nullable Expression foldConfigured(EvaluationMode.ConfiguredCall configured) {
    Call call = configured.call();
    if (!call.arguments().stream().allMatch(Literal.class::isInstance)) {
      return null;
    }
    if (configured.mode().usesLegacyPatterns()
        && call.arguments().getFirst() instanceof Literal(Temporal time, _)
        && LocalDate.from(time) instanceof LocalDate date
        && (date.getYear() < 1 || date.getYear() == 1582 || date.getYear() > 9999)) {
      // Only in these years can the legacy text of a date differ from the ISO text.
      return null;
    }
    if (configured.mode().timeZone().equals(EvaluationMode.UTC)) {
      return foldCall(call);
    }
    ZoneConverter zone = new ZoneConverter(configured.mode().timeZone());
    List<Expression> localArguments =
        Lists.map(call.arguments(), argument -> shiftInstant(argument, zone::toLocal));
    Expression local = foldCall(new Call(call.function(), localArguments, call.type()));
    if (call.function() == ScalarFunction.TIMESTAMP_ADD) {
      // Across a transition, the result depends on the unit.
      boolean keepsOffset =
          local instanceof Literal(LocalDateTime sum, _)
              && call.arguments().getLast() instanceof Literal(LocalDateTime start, _)
              && zone.getZone()
                  .getRules()
                  .getValidOffsets(sum)
                  .equals(
                      List.of(
                          zone.getZone().getRules().getOffset(start.toInstant(ZoneOffset.UTC))));
      return keepsOffset ? shiftInstant(local, zone::toUtc) : null;
    }
    return shiftInstant(local, zone::toUtc);
  }

  private static Expression shiftInstant(Expression value, LongUnaryOperator shift) {
    return value instanceof Literal(LocalDateTime time, DataType type)
            && type.equals(DataType.TIMESTAMP)
        ? new Literal(Values.toLocalDateTime(shift.applyAsLong(Values.toEpochMicros(time))), type)
        : value;
  }

  private static @Nullable String evaluateStringCall(ScalarFunction function, List<Object> values) {
    return switch (function) {
      case CAST ->
          switch (values.getFirst()) {
            case Integer _, Long _ -> values.getFirst().toString();
            default -> DateFolder.formatAsIso(values.getFirst());
          };
      case LOWER -> ((String) values.getFirst()).toLowerCase(Locale.ROOT);
      case UPPER -> ((String) values.getFirst()).toUpperCase(Locale.ROOT);
      case CONCAT -> values.stream().map(String.class::cast).collect(joining());
      case REPLACE ->
          values.size() == 3 && values.getLast().equals("")
              ? ((String) values.getFirst()).replace((String) values.get(1), "")
              : null;
      case SUBSTRING ->
          values.size() == 3
                  && values.get(1) instanceof Integer start
                  && start >= 1
                  && values.get(2) instanceof Integer length
                  && length >= 0
              ? ((String) values.getFirst())
                  .codePoints()
                  .skip(start - 1L)
                  .limit(length)
                  .mapToObj(Character::toString)
                  .collect(joining())
              : null;
      case DATE_FORMAT ->
          DateFolder.formatWithPattern(
              (LocalDateTime) values.getFirst(), (String) values.getLast());
      default -> null;
    };
  }

  private static @Nullable Object evaluateCall(Call call, List<Object> values) {
    ScalarFunction function = call.function();
    return switch (function) {
      case CAST ->
          call.type().equals(DataType.DATE)
                  && normalizeValue(values.getFirst()) instanceof LocalDateTime time
              ? time.toLocalDate()
              : values.getFirst();
      case REINTERPRET ->
          values.getFirst() instanceof BigDecimal decimal
              ? new BigDecimal(decimal.unscaledValue())
              : values.getFirst() instanceof Number number
                  ? BigDecimal.valueOf(number.longValue(), call.type().scale())
                  : null;
      case NEGATE ->
          normalizeValue(values.getFirst()) instanceof BigDecimal value ? value.negate() : null;
      case ADD, SUBTRACT, MULTIPLY, DIVIDE ->
          normalizeValue(values.getFirst()) instanceof BigDecimal left
                  && normalizeValue(values.getLast()) instanceof BigDecimal right
              ? switch (function) {
                case ADD -> left.add(right);
                case SUBTRACT -> left.subtract(right);
                case MULTIPLY -> left.multiply(right);
                default -> left.divide(right);
              }
              : null;
      default -> DateFolder.evaluateCall(function, values);
    };
  }

  private static @Nullable Object normalizeValue(@Nullable Object value) {
    return switch (value) {
      case Integer number -> BigDecimal.valueOf(number);
      case Long number -> BigDecimal.valueOf(number);
      case LocalDate date -> date.atStartOfDay();
      case String text when ISO_TIMESTAMP.matcher(text).matches() ->
          LocalDateTime.parse(text.contains(":") ? text.replace(' ', 'T') : text + "T00:00");
      case String text when SHORT_DATE.matcher(text).matches() ->
          LocalDate.parse(text, SHORT_DATE_FORMAT).atStartOfDay();
      case String text when text.matches("[+-]?\\d{1,18}") -> new BigDecimal(text);
      case null, default -> value;
    };
  }

  private static @Nullable Object convertExactly(@Nullable Object value, DataType type) {
    return switch (normalizeValue(value)) {
      case BigDecimal number ->
          switch (type.kind()) {
            case TINYINT -> (int) number.byteValueExact();
            case SMALLINT -> (int) number.shortValueExact();
            case INTEGER, INTERVAL_YEAR_MONTH -> number.intValueExact();
            case BIGINT, INTERVAL_DAY_TIME -> number.longValueExact();
            case DOUBLE ->
                number.precision() <= 15 && !(value instanceof String)
                    ? number.doubleValue()
                    : null;
            case DECIMAL ->
                number.setScale(type.scale()).precision() <= type.precision()
                    ? number.setScale(type.scale())
                    : null;
            default -> null;
          };
      case LocalDateTime time when time.getYear() >= 1 && time.getYear() <= 9999 ->
          switch (type.kind()) {
            case TIMESTAMP, TIMESTAMP_NTZ -> time;
            case DATE -> time.toLocalTime().equals(LocalTime.MIDNIGHT) ? time.toLocalDate() : null;
            default -> null;
          };
      case null, default -> null;
    };
  }

  /** Compares a BIGINT column itself instead of its cast to INT, such as a rank, with a literal. */
  public static Expression removeNarrowingCast(Expression predicate) {
    return predicate instanceof Call comparison
            && Expressions.COMPARISONS.contains(comparison.function())
            && comparison.arguments().getFirst() instanceof Call cast
            && cast.function() == ScalarFunction.CAST
            && cast.type().equals(DataType.INTEGER)
            && cast.arguments().getFirst() instanceof ColumnReference column
            && column.type().equals(DataType.BIGINT)
            && comparison.arguments().getLast() instanceof Literal(Integer bound, _)
        ? new Call(
            comparison.function(), List.of(column, Expressions.createLong(bound)), DataType.BOOLEAN)
        : predicate;
  }

  /** Compares in the narrower type if each literal has an exact value in it. */
  private static Expression removeWideningCast(Call comparison) {
    if (!(comparison.arguments().getFirst() instanceof Call first)) {
      return comparison;
    }
    EvaluationMode mode = EvaluationMode.decodeCall(first).mode();
    Call cast = EvaluationMode.decodeCall(first).call();
    if (cast.function() != ScalarFunction.CAST) {
      return comparison;
    }
    Expression operand = cast.arguments().getFirst();
    DataType type = operand.type();
    // In a time zone, two instants can have one local time.
    if (type.isTimestamp() && !mode.equals(EvaluationMode.DEFAULT)) {
      return comparison;
    }
    BiFunction<Expression, DataType, Expression> convert =
        (value, target) ->
            foldCall(mode.configureCall(new Call(ScalarFunction.CAST, List.of(value), target)));
    if (!(type.isInteger()
            && cast.type().isInteger()
            && type.kind().compareTo(cast.type().kind()) < 0)
        && !(type.isDatetime() && cast.type().isTimestamp())) {
      return comparison;
    }
    List<Expression> bounds =
        comparison.arguments().stream().skip(1).map(bound -> convert.apply(bound, type)).toList();
    boolean isExact =
        Lists.map(bounds, bound -> convert.apply(bound, cast.type()))
            .equals(comparison.arguments().subList(1, comparison.arguments().size()));
    return isExact && bounds.stream().allMatch(Literal.class::isInstance)
        ? new Call(comparison.function(), Lists.concat(List.of(operand), bounds), DataType.BOOLEAN)
        : comparison;
  }
}
