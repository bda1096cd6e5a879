package io.willow.runner;

import io.willow.runner.SqlType.Kind;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Period;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.hadoop.hive.common.type.HiveBaseChar;
import org.apache.hadoop.hive.common.type.HiveDecimal;
import org.apache.hadoop.hive.common.type.HiveIntervalDayTime;
import org.apache.hadoop.hive.common.type.HiveIntervalYearMonth;
import org.apache.hadoop.hive.serde2.objectinspector.ListObjectInspector;
import org.apache.hadoop.hive.serde2.objectinspector.MapObjectInspector;
import org.apache.hadoop.hive.serde2.objectinspector.ObjectInspector;
import org.apache.hadoop.hive.serde2.objectinspector.ObjectInspectorUtils;
import org.apache.hadoop.hive.serde2.objectinspector.PrimitiveObjectInspector;
import org.apache.hadoop.hive.serde2.objectinspector.StructField;
import org.apache.hadoop.hive.serde2.objectinspector.StructObjectInspector;
import org.apache.hadoop.hive.serde2.typeinfo.TypeInfo;
import org.apache.hadoop.hive.serde2.typeinfo.TypeInfoFactory;
import org.apache.hadoop.hive.serde2.typeinfo.TypeInfoUtils;
import org.jspecify.annotations.Nullable;

/** Converts types and values to and from Hive's, with the object inspectors that Spark uses. */
final class HiveValues {
  private HiveValues() {}

  static TypeInfo toTypeInfo(SqlType type) {
    List<TypeInfo> children = type.children().stream().map(HiveValues::toTypeInfo).toList();
    return switch (type.kind()) {
      case INTEGER -> TypeInfoFactory.intTypeInfo;
      case VARCHAR -> TypeInfoFactory.stringTypeInfo;
      // As in Spark, every decimal argument is a DECIMAL(38,18).
      case DECIMAL -> TypeInfoFactory.decimalTypeInfo;
      case ARRAY -> TypeInfoFactory.getListTypeInfo(children.getFirst());
      case MAP -> TypeInfoFactory.getMapTypeInfo(children.getFirst(), children.getLast());
      case STRUCT -> TypeInfoFactory.getStructTypeInfo(type.names(), children);
      case TIMESTAMP_NTZ ->
          throw new UnusableFunctionException(
              "Hive has no TIMESTAMP_NTZ; cast the argument to TIMESTAMP");
      default -> TypeInfoFactory.getPrimitiveTypeInfo(type.kind().name().toLowerCase(Locale.ROOT));
    };
  }

  static ObjectInspector createInspector(SqlType type) {
    return TypeInfoUtils.getStandardJavaObjectInspectorFromTypeInfo(toTypeInfo(type));
  }

  /** A constant argument is a {@code Writable}, and any other a Java object. */
  static ObjectInspector createInspector(Evaluator.Argument argument) {
    ObjectInspector inspector = createInspector(argument.type());
    return argument.isConstant()
        ? ObjectInspectorUtils.getConstantObjectInspector(
            inspector, toHiveValue(argument.type(), argument.value()))
        : inspector;
  }

  /** Returns {@code value} as the inspector of {@code type} expects it. */
  static @Nullable Object toHiveValue(SqlType type, @Nullable Object value) {
    return value == null
        ? null
        : switch (type.kind()) {
          case DECIMAL -> HiveDecimal.create((BigDecimal) value);
          case INTERVAL_YEAR_MONTH ->
              new HiveIntervalYearMonth((int) ((Period) value).toTotalMonths());
          case INTERVAL_DAY_TIME ->
              new HiveIntervalDayTime(BigDecimal.valueOf(JavaValues.toBits(type, value), 6));
          case ARRAY, STRUCT, MAP -> Containers.mapElements(type, value, HiveValues::toHiveValue);
          default -> value;
        };
  }

  static SqlType toSqlType(ObjectInspector inspector) {
    return switch (inspector) {
      case PrimitiveObjectInspector primitive ->
          switch (primitive.getPrimitiveCategory()) {
            case BYTE -> SqlType.of(Kind.TINYINT);
            case SHORT -> SqlType.of(Kind.SMALLINT);
            case INT -> SqlType.of(Kind.INTEGER);
            case LONG -> SqlType.of(Kind.BIGINT);
            case STRING, CHAR, VARCHAR -> SqlType.of(Kind.VARCHAR);
            case DECIMAL -> SqlType.createDecimal(primitive.precision(), primitive.scale());
            case UNKNOWN -> throw createTypeRefusal(inspector);
            default -> SqlType.of(Kind.valueOf(primitive.getPrimitiveCategory().name()));
          };
      case ListObjectInspector list ->
          SqlType.createArray(toSqlType(list.getListElementObjectInspector()));
      case MapObjectInspector map ->
          SqlType.createMap(
              toSqlType(map.getMapKeyObjectInspector()),
              toSqlType(map.getMapValueObjectInspector()));
      case StructObjectInspector struct when !struct.getAllStructFieldRefs().isEmpty() ->
          new SqlType(
              Kind.STRUCT,
              0,
              0,
              struct.getAllStructFieldRefs().stream().map(StructField::getFieldName).toList(),
              struct.getAllStructFieldRefs().stream()
                  .map(field -> toSqlType(field.getFieldObjectInspector()))
                  .toList());
      default -> throw createTypeRefusal(inspector);
    };
  }

  private static UnusableFunctionException createTypeRefusal(ObjectInspector inspector) {
    return new UnusableFunctionException(
        "The result type " + inspector.getTypeName() + " is not supported");
  }

  /** Returns a copy of {@code value}, which the function may reuse. */
  static @Nullable Object fromHiveValue(ObjectInspector inspector, @Nullable Object value) {
    if (value == null) {
      return null;
    }
    return switch (inspector.getCategory()) {
      case PRIMITIVE -> fromPrimitive((PrimitiveObjectInspector) inspector, value);
      case LIST -> {
        ListObjectInspector list = (ListObjectInspector) inspector;
        List<@Nullable Object> elements = new ArrayList<>();
        for (Object element : list.getList(value)) {
          elements.add(fromHiveValue(list.getListElementObjectInspector(), element));
        }
        yield elements;
      }
      case MAP -> {
        MapObjectInspector map = (MapObjectInspector) inspector;
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        for (Map.Entry<?, ?> entry : map.getMap(value).entrySet()) {
          entries.put(
              fromHiveValue(map.getMapKeyObjectInspector(), entry.getKey()),
              fromHiveValue(map.getMapValueObjectInspector(), entry.getValue()));
        }
        yield entries;
      }
      default -> {
        StructObjectInspector struct = (StructObjectInspector) inspector;
        List<@Nullable Object> fields = new ArrayList<>();
        for (StructField field : struct.getAllStructFieldRefs()) {
          fields.add(
              fromHiveValue(
                  field.getFieldObjectInspector(), struct.getStructFieldData(value, field)));
        }
        yield fields;
      }
    };
  }

  @SuppressWarnings("JavaUtilDate") // Hive 2 has the mutable classes of JDBC.
  private static @Nullable Object fromPrimitive(PrimitiveObjectInspector inspector, Object value) {
    if (inspector.getPrimitiveCategory() == PrimitiveObjectInspector.PrimitiveCategory.VOID) {
      return null;
    }
    return switch (inspector.getPrimitiveJavaObject(value)) {
      case null -> null;
      case String text -> text;
      case Number number -> number;
      case HiveDecimal decimal -> decimal.bigDecimalValue();
      case HiveBaseChar text -> text.getValue();
      case byte[] bytes -> bytes.clone();
      case java.util.Date time -> time.clone();
      case HiveIntervalYearMonth interval -> Period.ofMonths(interval.getTotalMonths());
      case HiveIntervalDayTime interval ->
          Duration.ofSeconds(interval.getTotalSeconds(), interval.getNanos());
      case Object other -> other;
    };
  }
}
