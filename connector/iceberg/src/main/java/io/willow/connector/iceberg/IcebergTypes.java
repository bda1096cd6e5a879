package io.willow.connector.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.format.ColumnStatistics;
import io.willow.format.HivePartitions;
import io.willow.plan.file.FieldMapping;
import io.willow.plan.file.ScanSplit;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.DateTimeUtil;
import org.jspecify.annotations.Nullable;

/** Converts types and values between Willow and Iceberg. */
final class IcebergTypes {
  private IcebergTypes() {}

  static Schema toSchema(List<Types.NestedField> columns) {
    return new Schema(
        columns.stream().map(column -> new Field(column.name(), toDataType(column))).toList());
  }

  private static DataType toDataType(Types.NestedField field) {
    // Files from before the column would be read as NULL.
    return field.initialDefault() != null
        ? DataType.unreadable(field.type() + " with an initial default")
        : toDataType(field.type());
  }

  static DataType toDataType(Type type) {
    DataType converted =
        switch (type.typeId()) {
          case BOOLEAN -> DataType.BOOLEAN;
          case INTEGER -> DataType.INTEGER;
          case LONG -> DataType.BIGINT;
          case FLOAT -> DataType.FLOAT;
          case DOUBLE -> DataType.DOUBLE;
          case DECIMAL ->
              DataType.decimal(
                  ((Types.DecimalType) type).precision(), ((Types.DecimalType) type).scale());
          case DATE -> DataType.DATE;
          case TIMESTAMP ->
              ((Types.TimestampType) type).shouldAdjustToUTC()
                  ? DataType.TIMESTAMP
                  : DataType.TIMESTAMP_NTZ;
          case STRING -> DataType.VARCHAR;
          case BINARY, FIXED, UUID -> DataType.BINARY;
          case LIST -> DataType.array(toDataType(type.asListType().elementType()));
          case MAP ->
              DataType.map(
                  toDataType(type.asMapType().keyType()), toDataType(type.asMapType().valueType()));
          case STRUCT -> DataType.struct(toSchema(type.asStructType().fields()).fields());
          default -> DataType.unreadable(type.toString().toUpperCase(Locale.ROOT));
        };
    return converted.children().stream()
        .map(Field::type)
        .filter(child -> converted.isNested() && child.kind() == TypeKind.UNREADABLE)
        .findFirst()
        .orElse(converted);
  }

  /** The library assigns the final field ids. */
  static org.apache.iceberg.Schema toIcebergSchema(Schema schema) {
    return new org.apache.iceberg.Schema(
        toIcebergType(DataType.struct(schema.fields())).asStructType().fields());
  }

  static Type toIcebergType(DataType type) {
    return toIcebergType(type, new AtomicInteger()::incrementAndGet);
  }

  private static Type toIcebergType(DataType type, IntSupplier ids) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case TINYINT, SMALLINT, INTEGER -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case DATE -> Types.DateType.get();
      case TIMESTAMP -> Types.TimestampType.withZone();
      case TIMESTAMP_NTZ -> Types.TimestampType.withoutZone();
      case VARCHAR -> Types.StringType.get();
      case BINARY -> Types.BinaryType.get();
      case ARRAY ->
          Types.ListType.ofOptional(ids.getAsInt(), toIcebergType(type.elementType(), ids));
      case MAP ->
          Types.MapType.ofOptional(
              ids.getAsInt(),
              ids.getAsInt(),
              toIcebergType(type.keyType(), ids),
              toIcebergType(type.valueType(), ids));
      case STRUCT ->
          Types.StructType.of(
              type.children().stream()
                  .map(
                      field ->
                          Types.NestedField.optional(
                              ids.getAsInt(), field.name(), toIcebergType(field.type(), ids)))
                  .toList());
      default ->
          throw new WillowException(
              ErrorCode.UNSUPPORTED, "An Iceberg table cannot have the type " + type);
    };
  }

  private static List<Types.NestedField> listChildren(Types.NestedField field) {
    return field.type().isNestedType() ? field.type().asNestedType().fields() : List.of();
  }

  /** {@code names} is the table's mapping for files without field ids, if it has one. */
  static List<FieldMapping> createReadMappings(
      List<Types.NestedField> fields, @Nullable NameMapping names) {
    return fields.stream()
        .map(
            field ->
                new FieldMapping(
                    field.fieldId(),
                    names != null && names.find(field.fieldId()) instanceof MappedField mapped
                        ? List.copyOf(mapped.names())
                        : List.of(),
                    false,
                    createReadMappings(listChildren(field), names)))
        .toList();
  }

  static List<FieldMapping> createWriteMappings(List<Types.NestedField> fields, boolean isMap) {
    List<FieldMapping> mappings = new ArrayList<>();
    for (Types.NestedField field : fields) {
      if (field.type().isPrimitiveType() ? !isWritable(field) : field.type().isVariantType()) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "Cannot write Iceberg column " + field.name() + " of type " + field.type());
      }
      // A map key is never NULL, so checking it would only cost time.
      boolean isRequired = field.isRequired() && !(isMap && mappings.isEmpty());
      mappings.add(
          new FieldMapping(
              field.fieldId(),
              List.of(field.name()),
              isRequired,
              createWriteMappings(listChildren(field), field.type().isMapType())));
    }
    return mappings;
  }

  private static boolean isWritable(Types.NestedField field) {
    DataType type = toDataType(field);
    return type.kind() != TypeKind.UNREADABLE && toIcebergType(type).equals(field.type());
  }

  /** Converts a bound, as in {@link ColumnStatistics}, to the library's internal form. */
  static Object toInternalValue(Type type, Object bound) {
    return switch (type.typeId()) {
      case BOOLEAN -> ((Number) bound).longValue() != 0;
      case INTEGER, DATE -> Math.toIntExact(((Number) bound).longValue());
      case FLOAT -> ((Number) bound).floatValue();
      case DECIMAL -> new BigDecimal(bound.toString()).setScale(((Types.DecimalType) type).scale());
      case STRING -> new String((byte[]) bound, UTF_8);
      case BINARY -> ByteBuffer.wrap((byte[]) bound);
      default -> bound;
    };
  }

  /** Converts the text of a partition value to the library's internal form. */
  static @Nullable Object parseValue(String name, Type type, String text) {
    Object value = HivePartitions.parseValue(new Field(name, toDataType(type)), text);
    return value == null
        ? null
        : toInternalValue(type, requireNonNull(ColumnStatistics.toBound(value)));
  }

  /** Returns a SQL constant that casts to the value. */
  static String formatConstant(Type type, Object value) {
    if (value instanceof ByteBuffer bytes) {
      return "X'" + HexFormat.of().formatHex(ByteBuffers.toByteArray(bytes)) + "'";
    }
    String text =
        requireNonNullElse(formatValue(type, value), value.toString())
            + (type.equals(Types.TimestampType.withZone()) ? "Z" : "");
    return "'" + text.replace("\\", "\\\\").replace("'", "\\'") + "'";
  }

  /** Returns null if the value has no text that identifies it. */
  static @Nullable String formatValue(Type type, @Nullable Object value) {
    if (value == null) {
      return ScanSplit.NULL_PARTITION_VALUE;
    }
    return switch (type.typeId()) {
      case BOOLEAN, INTEGER, LONG, FLOAT, DOUBLE, DECIMAL -> HivePartitions.formatValue(value);
      case DATE -> LocalDate.ofEpochDay((Integer) value).toString();
      case TIMESTAMP -> HivePartitions.formatValue(DateTimeUtil.timestampFromMicros((Long) value));
      case STRING ->
          value.toString().equals(ScanSplit.NULL_PARTITION_VALUE) ? null : value.toString();
      case BINARY, FIXED -> value instanceof ByteBuffer ? formatConstant(type, value) : null;
      default -> null;
    };
  }
}
