package io.willow.format.parquet;

import io.willow.columnar.DataType;
import io.willow.columnar.StringView;
import io.willow.format.MalformedDataException;
import io.willow.format.parquet.ColumnNode.Leaf;
import io.willow.format.parquet.ColumnNode.Representation;
import io.willow.plan.file.FieldMapping;
import java.util.Set;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Maps Parquet's primitive types and their annotations to SQL types. */
final class LeafTypes {
  private static final int MAX_FIXED_LENGTH = 16 << 20;

  private record Mapping(DataType type, Representation representation) {
    Mapping(DataType type) {
      this(type, Representation.NATIVE);
    }
  }

  private LeafTypes() {}

  static Leaf newLeaf(SchemaElement element, int definitionLevel, int repetitionLevel, int index) {
    int storedWidth = getStoredWidth(element);
    Mapping mapping = mapType(element);
    return new Leaf(
        element.getName(),
        mapping.type,
        definitionLevel,
        repetitionLevel,
        index,
        element.getType(),
        storedWidth,
        getLogicalType(element).isSetUNKNOWN()
            ? Representation.ALWAYS_NULL
            : mapping.representation,
        new StoredCalendar(null, null),
        getFieldId(element));
  }

  static int getFieldId(SchemaElement element) {
    return element.isSetField_id() ? element.getField_id() : FieldMapping.NO_ID;
  }

  /** Returns the legacy annotation that is equivalent to the logical type, or else is stored. */
  static @Nullable ConvertedType getAnnotation(SchemaElement element) {
    LogicalType logicalType = getLogicalType(element);
    return switch (logicalType.getSetField()) {
      case STRING, ENUM, JSON -> ConvertedType.UTF8;
      case LIST -> ConvertedType.LIST;
      case MAP -> ConvertedType.MAP;
      case DATE -> ConvertedType.DATE;
      case DECIMAL -> ConvertedType.DECIMAL;
      case TIMESTAMP ->
          logicalType.getTIMESTAMP().getUnit().isSetMILLIS()
              ? ConvertedType.TIMESTAMP_MILLIS
              : ConvertedType.TIMESTAMP_MICROS;
      case TIME ->
          logicalType.getTIME().getUnit().isSetMILLIS()
              ? ConvertedType.TIME_MILLIS
              : ConvertedType.TIME_MICROS;
      case INTEGER -> {
        IntType type = logicalType.getINTEGER();
        if (!Set.of(8, 16, 32, 64).contains((int) type.getBitWidth())) {
          throw newTypeError(element, "an integer width of " + type.getBitWidth() + " bits");
        }
        yield ConvertedType.valueOf((type.isIsSigned() ? "INT_" : "UINT_") + type.getBitWidth());
      }
      case null, default -> element.getConverted_type();
    };
  }

  private static LogicalType getLogicalType(SchemaElement element) {
    return element.isSetLogicalType() ? element.getLogicalType() : new LogicalType();
  }

  private static int getStoredWidth(SchemaElement element) {
    int width =
        switch (element.getType()) {
          case null -> throw newTypeError(element, "no type");
          case BOOLEAN -> 1;
          case INT32, FLOAT -> 4;
          case INT64, DOUBLE -> 8;
          case INT96 -> 12;
          case BYTE_ARRAY -> StringView.BYTES;
          case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
        };
    if (width <= 0 || width > MAX_FIXED_LENGTH) {
      throw newTypeError(element, "a fixed length of " + width + " bytes");
    }
    return width;
  }

  private static Mapping mapType(SchemaElement element) {
    ConvertedType annotation = getAnnotation(element);
    LogicalType logicalType = getLogicalType(element);
    return switch (element.getType()) {
      case BOOLEAN -> new Mapping(DataType.BOOLEAN);
      case FLOAT -> new Mapping(DataType.FLOAT);
      case DOUBLE -> new Mapping(DataType.DOUBLE);
      case INT96 -> new Mapping(DataType.TIMESTAMP, Representation.INT96);
      case INT32 ->
          switch (annotation) {
            case DECIMAL -> mapDecimal(element);
            case DATE -> new Mapping(DataType.DATE);
            case TIME_MILLIS -> new Mapping(DataType.BIGINT, Representation.INT32_MILLISECONDS);
            case INT_8 -> new Mapping(DataType.TINYINT);
            case INT_16, UINT_8 -> new Mapping(DataType.SMALLINT);
            case UINT_32 -> new Mapping(DataType.BIGINT, Representation.UNSIGNED_INT32);
            case null, default -> new Mapping(DataType.INTEGER);
          };
      case INT64 ->
          switch (annotation) {
            case DECIMAL -> mapDecimal(element);
            case UINT_64 -> new Mapping(DataType.decimal(20, 0), Representation.UNSIGNED_INT64);
            case TIME_MICROS ->
                logicalType.isSetTIME() && logicalType.getTIME().getUnit().isSetNANOS()
                    ? new Mapping(DataType.BIGINT, Representation.NANOSECONDS)
                    : new Mapping(DataType.BIGINT);
            case TIMESTAMP_MILLIS ->
                new Mapping(getTimestampType(logicalType), Representation.MILLISECONDS);
            case TIMESTAMP_MICROS ->
                new Mapping(
                    getTimestampType(logicalType),
                    logicalType.isSetTIMESTAMP()
                            && logicalType.getTIMESTAMP().getUnit().isSetNANOS()
                        ? Representation.NANOSECONDS
                        : Representation.NATIVE);
            case null, default -> new Mapping(DataType.BIGINT);
          };
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
          switch (annotation) {
            case DECIMAL -> mapDecimal(element);
            case UTF8, ENUM, JSON -> new Mapping(DataType.VARCHAR);
            case INTERVAL -> new Mapping(DataType.unreadable("PARQUET INTERVAL"));
            case null, default ->
                logicalType.isSetFLOAT16() && getStoredWidth(element) == 2
                    ? new Mapping(DataType.FLOAT, Representation.FLOAT16)
                    : new Mapping(DataType.BINARY);
          };
    };
  }

  private static DataType getTimestampType(LogicalType logicalType) {
    return logicalType.isSetTIMESTAMP() && !logicalType.getTIMESTAMP().isIsAdjustedToUTC()
        ? DataType.TIMESTAMP_NTZ
        : DataType.TIMESTAMP;
  }

  private static Mapping mapDecimal(SchemaElement element) {
    LogicalType logicalType = getLogicalType(element);
    boolean isLogical = logicalType.isSetDECIMAL();
    int precision = isLogical ? logicalType.getDECIMAL().getPrecision() : element.getPrecision();
    int scale = isLogical ? logicalType.getDECIMAL().getScale() : element.getScale();
    boolean isShort = precision <= DataType.MAX_SHORT_DECIMAL_PRECISION;
    if (precision < Math.max(scale, 1)
        || scale < 0
        || precision > DataType.MAX_DECIMAL_PRECISION
        || (element.getType() == Type.INT32 && !isShort)) {
      throw newTypeError(element, "the unsupported type DECIMAL(" + precision + "," + scale + ")");
    }
    Representation representation =
        switch (element.getType()) {
          case INT32 -> Representation.SIGNED_INT32;
          case INT64 -> isShort ? Representation.NATIVE : Representation.SIGNED_INT64;
          default -> Representation.BIG_ENDIAN_DECIMAL;
        };
    return new Mapping(DataType.decimal(precision, scale), representation);
  }

  private static MalformedDataException newTypeError(SchemaElement element, String problem) {
    return new MalformedDataException("column " + element.getName() + " has " + problem);
  }
}
