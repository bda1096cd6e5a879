package io.willow.plan.function;

import static io.willow.columnar.DataType.MAX_DECIMAL_PRECISION;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The implicit casts of Spark SQL. {@code isAnsi} is the setting {@code spark.sql.ansi.enabled}.
 */
public final class TypeCoercion {

  /** An interval of months, days and microseconds. It exists only inside expressions. */
  public static final DataType CALENDAR_INTERVAL =
      DataType.struct(
          List.of(
              new Field("$months", DataType.BIGINT),
              new Field("$days", DataType.BIGINT),
              new Field("$microseconds", DataType.BIGINT)));

  static final int NO_IMPLICIT_CAST = -1;

  private static final int WIDENING_COST = 1;
  private static final int CONVERSION_COST = 1000;

  private TypeCoercion() {}

  /** Returns the least common type of two types in ANSI mode, if they have one. */
  public static Optional<DataType> findCommonType(DataType left, DataType right) {
    return findCommonType(left, right, true);
  }

  public static Optional<DataType> findCommonType(DataType left, DataType right, boolean isAnsi) {
    if (left.equals(right) || right.equals(DataType.VOID)) {
      return Optional.of(left);
    }
    if (left.equals(DataType.VOID)) {
      return Optional.of(right);
    }

    if (left.isInterval() && left.kind() == right.kind()) {
      return Optional.of(
          DataType.interval(
              Collections.min(List.of(left.startField(), right.startField())),
              Collections.max(List.of(left.endField(), right.endField()))));
    }
    // TypeKind declares each type before the types that it widens to.
    if (left.kind().compareTo(right.kind()) > 0) {
      return findCommonTypeOfOrdered(right, left, isAnsi);
    }
    return findCommonTypeOfOrdered(left, right, isAnsi);
  }

  private static Optional<DataType> findCommonTypeOfOrdered(
      DataType lower, DataType higher, boolean isAnsi) {
    if (lower.isNumeric() && higher.isNumeric()) {
      boolean keepsFloat = !isAnsi && lower.isInteger() && higher.kind() == TypeKind.FLOAT;
      return Optional.of(keepsFloat ? higher : widenNumbers(lower, higher));
    }
    if (!isAnsi
        && !higher.isNested()
        && (lower.kind() == TypeKind.VARCHAR || higher.kind() == TypeKind.VARCHAR)) {
      return lower.kind() == TypeKind.BOOLEAN || higher.kind() == TypeKind.BINARY
          ? Optional.empty()
          : Optional.of(DataType.VARCHAR);
    }
    if (higher.isNested()) {
      return lower.kind() == higher.kind()
          ? widenChildren(lower, higher, isAnsi)
          : Optional.empty();
    }
    if (higher.kind() == TypeKind.VARCHAR) {
      return Optional.of(
          lower.isInteger() ? DataType.BIGINT : lower.isNumeric() ? DataType.DOUBLE : lower);
    }
    boolean widens =
        lower.kind() == TypeKind.VARCHAR
            ? higher.kind() == TypeKind.BINARY || higher.isDatetime()
            : lower.isDatetime() && higher.isDatetime();
    return widens ? Optional.of(higher) : Optional.empty();
  }

  private static DataType widenNumbers(DataType lower, DataType higher) {
    if (lower.isFloatingPoint() || higher.isFloatingPoint()) {
      return DataType.DOUBLE;
    }
    if (higher.isInteger()) {
      return higher;
    }
    DataType decimal = toDecimalType(lower);
    int integerDigits =
        Math.max(decimal.precision() - decimal.scale(), higher.precision() - higher.scale());
    int scale =
        Math.min(Math.max(decimal.scale(), higher.scale()), MAX_DECIMAL_PRECISION - integerDigits);
    return DataType.decimal(integerDigits + scale, scale);
  }

  private static Optional<DataType> widenChildren(DataType left, DataType right, boolean isAnsi) {
    if (left.children().size() != right.children().size()) {
      return Optional.empty();
    }
    List<Field> children = new ArrayList<>();
    for (Field child : left.children()) {
      Optional<DataType> common =
          findCommonType(child.type(), right.childType(children.size()), isAnsi);
      if (common.isEmpty()) {
        return Optional.empty();
      }
      children.add(new Field(child.name(), common.get()));
    }
    return Optional.of(new DataType(left.kind(), 0, 0, children));
  }

  /**
   * Returns the type in which a file stores {@code type}: VOID becomes INT, or VARCHAR if nested.
   */
  public static DataType toStoredType(DataType type) {
    return type.equals(DataType.VOID) ? DataType.INTEGER : resolveNullTypes(type);
  }

  private static DataType resolveNullTypes(DataType type) {
    if (type.equals(DataType.VOID)) {
      return DataType.VARCHAR;
    }
    return type.isNested()
        ? new DataType(
            type.kind(),
            0,
            0,
            type.children().stream()
                .map(child -> new Field(child.name(), resolveNullTypes(child.type())))
                .toList())
        : type;
  }

  /** Returns the decimal type that holds every value of an integer or decimal type. */
  public static DataType toDecimalType(DataType type) {
    return switch (type.kind()) {
      case TINYINT -> DataType.decimal(3, 0);
      case SMALLINT -> DataType.decimal(5, 0);
      case INTEGER -> DataType.decimal(10, 0);
      case BIGINT -> DataType.decimal(20, 0);
      case DECIMAL -> type;
      default -> throw new IllegalArgumentException(type + " is not an exact numeric type");
    };
  }

  /** Throws unless CAST can convert {@code source} to {@code target}. */
  public static void checkCast(DataType source, DataType target, boolean isAnsi) {
    if (!canCast(source, target, isAnsi)) {
      throw new WillowException(ErrorCode.INVALID_QUERY, "Cannot cast " + source + " to " + target);
    }
  }

  private static boolean canCast(DataType source, DataType target, boolean isAnsi) {

    if (source.equals(target)
        || source.equals(DataType.VOID)
        || target.kind() == TypeKind.VARCHAR) {
      return true;
    }
    if (source.equals(CALENDAR_INTERVAL) || target.equals(CALENDAR_INTERVAL)) {
      return source.kind() == TypeKind.VARCHAR;
    }
    if (source.isNested() || target.isNested()) {
      return source.kind() == target.kind()
          && source.children().size() == target.children().size()
          && IntStream.range(0, source.children().size())
              .allMatch(index -> canCast(source.childType(index), target.childType(index), isAnsi));
    }
    boolean toNumber = target.isNumeric() || target.kind() == TypeKind.BOOLEAN;
    return switch (source.kind()) {
      case VARCHAR -> true;
      case BOOLEAN -> toNumber || (!isAnsi && target.kind() == TypeKind.TIMESTAMP);
      case DATE -> target.isDatetime() || (!isAnsi && toNumber);
      case TIMESTAMP -> target.isDatetime() || (isAnsi ? target.isNumeric() : toNumber);
      case TIMESTAMP_NTZ -> target.isDatetime();
      case INTERVAL_YEAR_MONTH, INTERVAL_DAY_TIME ->
          target.kind() == source.kind() || target.isInteger() || target.isDecimal();
      default ->
          source.isNumeric()
              && (toNumber
                  || target.kind() == TypeKind.TIMESTAMP
                  || (target.isInterval() && !source.isFloatingPoint())
                  || (!isAnsi && source.isInteger() && target.kind() == TypeKind.BINARY));
    };
  }

  /** Ranks the cast of a function argument: 0 if none is needed, or {@link #NO_IMPLICIT_CAST}. */
  static int getImplicitCastCost(DataType source, DataType target) {
    if (source.equals(target)) {
      return 0;
    }
    if (source.isNested() || target.isNested()) {
      return findCommonType(source, target).isPresent() ? WIDENING_COST : NO_IMPLICIT_CAST;
    }
    if (source.kind() == TypeKind.VARCHAR || target.kind() == TypeKind.VARCHAR) {
      return target.kind() == TypeKind.BINARY ? WIDENING_COST : CONVERSION_COST;
    }
    return findCommonType(source, target)
        .map(common -> common.equals(target) ? WIDENING_COST : CONVERSION_COST)
        .orElse(NO_IMPLICIT_CAST);
  }
}
