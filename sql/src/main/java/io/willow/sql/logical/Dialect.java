package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.columnar.ZoneConverter;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.expression.EvaluationMode.ErrorMode;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.function.Supplier;

/**
 * The session settings that decide the types and values of expressions. {@link Expressions} builds
 * calls in the current dialect, and records in each call what it needs of it, so the optimizer
 * works in the default one.
 *
 * @param timestampType the type that the name TIMESTAMP stands for
 * @param allowsPrecisionLoss whether a decimal result of over 38 digits gives up fractional digits
 * @param usesLegacyText see {@link EvaluationMode#usesLegacyText}; also, legacy patterns do not
 *     apply to the cast of a date
 * @param startTime the value of {@code now()}
 */
public record Dialect(
    boolean isAnsi,
    String timeZone,
    DataType timestampType,
    boolean usesLegacyPatterns,
    boolean allowsPrecisionLoss,
    boolean usesLegacyText,
    Instant startTime,
    ReadSettings readSettings) {
  private static final Dialect DEFAULT =
      new Dialect(
          true,
          EvaluationMode.UTC,
          DataType.TIMESTAMP,
          false,
          true,
          false,
          Instant.EPOCH,
          ReadSettings.DEFAULT);
  private static final ScopedValue<Dialect> CURRENT = ScopedValue.newInstance();

  public static Dialect getCurrent() {
    return CURRENT.orElse(DEFAULT);
  }

  /** Runs {@code action} with this as the current dialect. */
  public <T> T runInScope(Supplier<T> action) {
    return ScopedValue.where(CURRENT, this).call(action::get);
  }

  public Dialect withAnsi(boolean isEnabled) {
    return new Dialect(
        isEnabled,
        timeZone,
        timestampType,
        usesLegacyPatterns,
        allowsPrecisionLoss,
        usesLegacyText,
        startTime,
        readSettings);
  }

  public Dialect withTimeZone(String name) {
    return new Dialect(
        isAnsi,
        checkTimeZone(name),
        timestampType,
        usesLegacyPatterns,
        allowsPrecisionLoss,
        usesLegacyText,
        startTime,
        readSettings);
  }

  /** Returns {@code name} if it is a time zone. */
  public static String checkTimeZone(String name) {
    try {
      ZoneConverter.parseZone(name);
      return name;
    } catch (DateTimeException e) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "'"
              + name
              + "' is not a time zone; expected a region such as Europe/Paris or an offset such as +01:00");
    }
  }

  /** Returns the default dialect, but with the settings of this one's scans. */
  public Dialect retainReadSettings() {
    return new Dialect(
        true, EvaluationMode.UTC, DataType.TIMESTAMP, false, true, false, startTime, readSettings);
  }

  public LocalDateTime getLocalStartTime() {
    return LocalDateTime.ofInstant(startTime, ZoneConverter.parseZone(timeZone));
  }

  /** Gives {@code call} those settings that its result depends on. */
  public Call configureCall(Call call) {
    ScalarFunction function = call.function();
    boolean takesPattern =
        switch (function) {
          case DATE_FORMAT, FROM_UNIXTIME, TO_DATE, TO_TIMESTAMP -> true;
          default -> false;
        };
    boolean isZoned =
        !timeZone.equals(EvaluationMode.UTC)
            && (takesPattern || dependsOnZone(call))
            && !ZoneConverter.parseZone(timeZone).normalized().equals(ZoneOffset.UTC);
    boolean isCast = function == ScalarFunction.CAST || function == ScalarFunction.TRY_CAST;
    boolean parsesTimestamps =
        (isCast || function == ScalarFunction.FROM_JSON)
            && containsKind(call.arguments().getFirst().type(), TypeKind.VARCHAR)
            && containsKind(call.type(), TypeKind.TIMESTAMP);
    boolean formatsDates =
        isCast
            && !usesLegacyText
            && containsKind(call.arguments().getFirst().type(), TypeKind.DATE)
            && containsKind(call.type(), TypeKind.VARCHAR);
    if (function == ScalarFunction.ELEMENT_AT && !isAnsi) {
      return new Call(ScalarFunction.TRY_ELEMENT_AT, call.arguments(), call.type());
    }
    if (function == ScalarFunction.SUBSCRIPT
        && !isAnsi
        && call.arguments().getFirst().type().kind() == TypeKind.ARRAY) {
      return new Call(ScalarFunction.GET, call.arguments(), call.type());
    }
    return new EvaluationMode(
            !isAnsi && dependsOnAnsi(call) ? ErrorMode.LEGACY : ErrorMode.ANSI,
            isZoned ? timeZone : EvaluationMode.UTC,
            parsesTimestamps ? (int) getLocalStartTime().toLocalDate().toEpochDay() : 0,
            usesLegacyPatterns
                && (takesPattern
                    || formatsDates
                    || function == ScalarFunction.FROM_JSON
                    || function == ScalarFunction.TO_JSON),
            usesLegacyText
                && (function == ScalarFunction.FROM_JSON
                    || function == ScalarFunction.GET_JSON_OBJECT))
        .configureCall(call);
  }

  private static boolean dependsOnZone(Call call) {
    boolean hasInstant =
        containsKind(call.type(), TypeKind.TIMESTAMP)
            || call.arguments().stream()
                .anyMatch(argument -> containsKind(argument.type(), TypeKind.TIMESTAMP));
    return hasInstant
        && switch (call.function()) {
          case CAST, TRY_CAST ->
              !call.type().isNumeric() && !call.arguments().getFirst().type().isNumeric();
          case HOUR,
              MINUTE,
              SECOND,
              DATE_TRUNC,
              TIMESTAMP_ADD,
              TIMESTAMP_DIFF,
              MONTHS_BETWEEN,
              TIMESTAMP_SEQUENCE,
              FROM_JSON,
              TO_JSON,
              JSON_ROW ->
              true;
          default -> false;
        };
  }

  private static boolean dependsOnAnsi(Call call) {
    DataType type = call.type();
    return switch (call.function()) {
      case CAST -> !isWidening(call.arguments().getFirst().type(), type);
      case DIVIDE, MODULO -> type.isNumeric();
      case ADD, SUBTRACT, MULTIPLY, NEGATE, ABS, ROUND, BROUND ->
          type.isInteger() || type.isDecimal();
      case MAKE_DATE,
          MAKE_TIMESTAMP,
          NEXT_DAY,
          TO_DATE,
          TO_TIMESTAMP,
          TO_TIMESTAMP_NTZ,
          PARSE_URL,
          CONV ->
          true;
      default -> false;
    };
  }

  /** Returns whether a cast has the same results in both ANSI modes. */
  private static boolean isWidening(DataType source, DataType target) {
    if (target.kind() == TypeKind.VARCHAR) {
      return !source.containsType(DataType::isDecimal);
    }
    return (source.isDatetime() && target.isDatetime())
        || source.isInterval()
        || target.isInterval()
        || (source.kind() == TypeKind.VARCHAR
            ? target.kind() == TypeKind.BINARY
            : source.isNumeric()
                && TypeCoercion.findCommonType(source, target).filter(target::equals).isPresent());
  }

  private static boolean containsKind(DataType type, TypeKind kind) {
    return type.containsType(part -> part.kind() == kind);
  }
}
