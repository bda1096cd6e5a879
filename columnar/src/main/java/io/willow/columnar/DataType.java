package io.willow.columnar;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type. Every type is nullable. Compare with {@code equals}: deserialized types are not
 * interned.
 *
 * @param precision the digits of a DECIMAL, the encoded fields of an interval, otherwise 0
 * @param scale the fractional digits of a DECIMAL, otherwise 0
 * @param children the element of an ARRAY, the key and value of a MAP, or the fields of a STRUCT
 */
public record DataType(TypeKind kind, int precision, int scale, List<Field> children) {
  public static final int MAX_DECIMAL_PRECISION = 38;

  /** The largest decimal precision that is stored as {@link PhysicalType#INT64}. */
  public static final int MAX_SHORT_DECIMAL_PRECISION = 18;

  public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
  public static final DataType TINYINT = of(TypeKind.TINYINT);
  public static final DataType SMALLINT = of(TypeKind.SMALLINT);
  public static final DataType INTEGER = of(TypeKind.INTEGER);
  public static final DataType BIGINT = of(TypeKind.BIGINT);
  public static final DataType FLOAT = of(TypeKind.FLOAT);
  public static final DataType DOUBLE = of(TypeKind.DOUBLE);
  public static final DataType VARCHAR = of(TypeKind.VARCHAR);
  public static final DataType BINARY = of(TypeKind.BINARY);
  public static final DataType DATE = of(TypeKind.DATE);
  public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
  public static final DataType TIMESTAMP_NTZ = of(TypeKind.TIMESTAMP_NTZ);

  /** The type of NULL, also inside a value such as {@code array(NULL)}. Every value is NULL. */
  public static final DataType VOID = struct(List.of(new Field("$null", BOOLEAN)));

  public static final DataType INTERVAL_YEAR_MONTH =
      interval(IntervalField.YEAR, IntervalField.MONTH);
  public static final DataType INTERVAL_DAY_TIME =
      interval(IntervalField.DAY, IntervalField.SECOND);

  public DataType {
    children = List.copyOf(children);
    if (kind == TypeKind.DECIMAL
        && (precision < 1 || precision > MAX_DECIMAL_PRECISION || scale < 0 || scale > precision)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "DECIMAL(%d,%d) is not supported: precision must be 1 to %d and scale 0 to precision"
              .formatted(precision, scale, MAX_DECIMAL_PRECISION));
    }
  }

  /** Returns the type of a {@code kind} that has no parameters. */
  public static DataType of(TypeKind kind) {
    return new DataType(kind, 0, 0, List.of());
  }

  public static DataType decimal(int precision, int scale) {
    return new DataType(TypeKind.DECIMAL, precision, scale, List.of());
  }

  public static DataType interval(IntervalField start, IntervalField end) {
    if (start.countsMonths() != end.countsMonths() || start.compareTo(end) > 0) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, "INTERVAL " + start + " TO " + end + " is not a type");
    }
    TypeKind kind =
        start.countsMonths() ? TypeKind.INTERVAL_YEAR_MONTH : TypeKind.INTERVAL_DAY_TIME;
    @SuppressWarnings("EnumOrdinal")
    int fields = 10 * start.ordinal() + end.ordinal();
    return new DataType(kind, fields, 0, List.of());
  }

  /** Returns the type of a file's column whose type {@code name} is not supported. */
  public static DataType unreadable(String name) {
    return new DataType(TypeKind.UNREADABLE, 0, 0, List.of(new Field(name, BINARY)));
  }

  public static DataType array(DataType element) {
    return new DataType(TypeKind.ARRAY, 0, 0, List.of(new Field("element", element)));
  }

  public static DataType map(DataType key, DataType value) {
    return new DataType(
        TypeKind.MAP, 0, 0, List.of(new Field("key", key), new Field("value", value)));
  }

  public static DataType struct(List<Field> fields) {
    return new DataType(TypeKind.STRUCT, 0, 0, fields);
  }

  public PhysicalType physicalType() {
    return switch (kind) {
      case BOOLEAN -> PhysicalType.BOOLEAN;
      case TINYINT, SMALLINT, INTEGER, DATE, INTERVAL_YEAR_MONTH -> PhysicalType.INT32;
      case BIGINT, TIMESTAMP, TIMESTAMP_NTZ, INTERVAL_DAY_TIME -> PhysicalType.INT64;
      case FLOAT -> PhysicalType.FLOAT;
      case DOUBLE -> PhysicalType.DOUBLE;
      case DECIMAL ->
          precision <= MAX_SHORT_DECIMAL_PRECISION ? PhysicalType.INT64 : PhysicalType.INT128;
      case VARCHAR, BINARY, ARRAY, STRUCT, MAP, UNREADABLE -> PhysicalType.VIEW;
    };
  }

  /** Returns whether this is TINYINT, SMALLINT, INTEGER or BIGINT. */
  public boolean isInteger() {
    return switch (kind) {
      case TINYINT, SMALLINT, INTEGER, BIGINT -> true;
      default -> false;
    };
  }

  public boolean isFloatingPoint() {
    return kind == TypeKind.FLOAT || kind == TypeKind.DOUBLE;
  }

  public boolean isDecimal() {
    return kind == TypeKind.DECIMAL;
  }

  public boolean isNumeric() {
    return isInteger() || isFloatingPoint() || isDecimal();
  }

  /** Returns whether this is TIMESTAMP or TIMESTAMP_NTZ. */
  public boolean isTimestamp() {
    return kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMP_NTZ;
  }

  /** Returns whether this is DATE or a timestamp type. */
  public boolean isDatetime() {
    return kind == TypeKind.DATE || isTimestamp();
  }

  public boolean isInterval() {
    return kind == TypeKind.INTERVAL_YEAR_MONTH || kind == TypeKind.INTERVAL_DAY_TIME;
  }

  /** Returns the largest field of an interval type. */
  public IntervalField startField() {
    return IntervalField.values()[precision / 10];
  }

  /** Returns the smallest field of an interval type. */
  public IntervalField endField() {
    return IntervalField.values()[precision % 10];
  }

  /** Returns whether this type or a type nested in it satisfies {@code predicate}. */
  public boolean containsType(Predicate<DataType> predicate) {
    return predicate.test(this)
        || (!children.isEmpty()
            && children.stream().anyMatch(child -> child.type().containsType(predicate)));
  }

  public boolean isNested() {
    return kind == TypeKind.ARRAY || kind == TypeKind.STRUCT || kind == TypeKind.MAP;
  }

  /** Returns the element type of an ARRAY. */
  public DataType elementType() {
    return childType(0);
  }

  /** Returns the key type of a MAP. */
  public DataType keyType() {
    return childType(0);
  }

  /** Returns the value type of a MAP. */
  public DataType valueType() {
    return childType(1);
  }

  public DataType childType(int index) {
    return children.get(index).type();
  }

  /** Types are compared constantly, and the generated method is slow until C2 has compiled it. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof DataType type
            && kind == type.kind
            && precision == type.precision
            && scale == type.scale
            && children.size() == type.children.size()
            && (children.isEmpty() || children.equals(type.children)));
  }

  @Override
  public int hashCode() {
    return ((kind.hashCode() * 31 + precision) * 31 + scale) * 31
        + (children.isEmpty() ? 1 : children.hashCode());
  }

  /** Returns the SQL spelling, such as {@code DECIMAL(12,2)} or {@code ARRAY<VARCHAR>}. */
  @Override
  public String toString() {
    if (equals(VOID)) {
      return "VOID";
    }
    return switch (kind) {
      case DECIMAL -> "DECIMAL(" + precision + "," + scale + ")";
      case ARRAY -> "ARRAY<" + elementType() + ">";
      case MAP -> "MAP<" + keyType() + ", " + valueType() + ">";
      case STRUCT -> children.stream().map(Field::toString).collect(joining(", ", "STRUCT<", ">"));
      case INTERVAL_YEAR_MONTH, INTERVAL_DAY_TIME ->
          "INTERVAL " + startField() + (startField() == endField() ? "" : " TO " + endField());
      case UNREADABLE -> children.getFirst().name();
      default -> kind.name();
    };
  }
}
