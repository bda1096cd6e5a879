package io.willow.format.parquet.write;

import static org.apache.parquet.format.FieldRepetitionType.OPTIONAL;
import static org.apache.parquet.format.FieldRepetitionType.REPEATED;
import static org.apache.parquet.format.FieldRepetitionType.REQUIRED;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.format.parquet.SparkMetadata;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MapType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;

/** The Parquet schema of a table: standard three-level lists and maps, and nullable fields. */
final class FileSchema {
  private static final int MAX_DEPTH = 64;

  private final List<SchemaElement> elements = new ArrayList<>();
  private final List<List<String>> leafPaths = new ArrayList<>();
  private final List<String> path = new ArrayList<>();
  private final List<KeyValue> metadata;
  private final boolean usesInt96;

  FileSchema(Schema schema, boolean usesInt96) {
    this.usesInt96 = usesInt96;
    metadata = SparkMetadata.createEntries(schema);
    elements.add(new SchemaElement("schema").setNum_children(schema.size()));
    schema.fields().forEach(field -> addField(field, OPTIONAL));
  }

  List<SchemaElement> getElements() {
    return elements;
  }

  /** Hive takes INT96 for a local time unless the writer's name starts with that of its library. */
  String getWriterName() {
    return (usesInt96 ? "parquet-mr-compatible-" : "") + "willow version 0.1.0";
  }

  List<KeyValue> getMetadata() {
    return metadata;
  }

  /** Returns the path of each leaf, by leaf index. */
  List<List<String>> getLeafPaths() {
    return leafPaths;
  }

  private void addField(Field field, FieldRepetitionType repetition) {
    DataType type = field.type();
    SchemaElement element = openElement(field.name(), repetition);
    boolean isInt96 = usesInt96 && type.equals(DataType.TIMESTAMP);
    if (!isInt96) {
      annotateElement(element, type);
    }
    switch (type.kind()) {
      case STRUCT -> {
        element.setNum_children(type.children().size());
        type.children().forEach(child -> addField(child, OPTIONAL));
      }
      case ARRAY, MAP -> {
        int childCount = type.children().size();
        element.setNum_children(1);
        openElement(childCount == 1 ? "list" : "key_value", REPEATED).setNum_children(childCount);
        if (childCount == 2) {
          addField(type.children().getFirst(), REQUIRED);
        }
        addField(type.children().getLast(), OPTIONAL);
        path.removeLast();
      }
      default -> {
        setStoredType(element, type);
        if (isInt96) {
          element.setType(Type.INT96);
        }
        leafPaths.add(List.copyOf(path));
      }
    }
    path.removeLast();
  }

  private SchemaElement openElement(String name, FieldRepetitionType repetition) {
    path.add(name);
    if (path.size() > MAX_DEPTH) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "Column " + path.getFirst() + " is nested deeper than " + MAX_DEPTH + " levels");
    }
    elements.add(new SchemaElement(name).setRepetition_type(repetition));
    return elements.getLast();
  }

  private static void setStoredType(SchemaElement element, DataType type) {
    switch (type.physicalType()) {
      case BOOLEAN -> element.setType(Type.BOOLEAN);
      case INT32 -> element.setType(Type.INT32);
      case INT64 -> element.setType(Type.INT64);
      case INT128 -> element.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(16);
      case FLOAT -> element.setType(Type.FLOAT);
      case DOUBLE -> element.setType(Type.DOUBLE);
      case VIEW -> element.setType(Type.BYTE_ARRAY);
    }
  }

  private static void annotateElement(SchemaElement element, DataType type) {
    switch (type.kind()) {
      case TINYINT ->
          annotate(element, ConvertedType.INT_8, LogicalType.INTEGER(new IntType((byte) 8, true)));
      case SMALLINT ->
          annotate(
              element, ConvertedType.INT_16, LogicalType.INTEGER(new IntType((byte) 16, true)));
      case DECIMAL ->
          annotate(
              element.setPrecision(type.precision()).setScale(type.scale()),
              ConvertedType.DECIMAL,
              LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
      case VARCHAR -> annotate(element, ConvertedType.UTF8, LogicalType.STRING(new StringType()));
      case DATE -> annotate(element, ConvertedType.DATE, LogicalType.DATE(new DateType()));
      case TIMESTAMP, TIMESTAMP_NTZ ->
          annotate(
              element,
              ConvertedType.TIMESTAMP_MICROS,
              LogicalType.TIMESTAMP(
                  new TimestampType(
                      type.kind() == TypeKind.TIMESTAMP, TimeUnit.MICROS(new MicroSeconds()))));
      case ARRAY -> annotate(element, ConvertedType.LIST, LogicalType.LIST(new ListType()));
      case MAP -> annotate(element, ConvertedType.MAP, LogicalType.MAP(new MapType()));
      case BOOLEAN,
          INTEGER,
          BIGINT,
          FLOAT,
          DOUBLE,
          BINARY,
          STRUCT,
          INTERVAL_YEAR_MONTH,
          INTERVAL_DAY_TIME -> {}
      case UNREADABLE ->
          throw new WillowException(
              ErrorCode.UNSUPPORTED, "The type " + type + " is not supported");
    }
  }

  private static void annotate(SchemaElement element, ConvertedType legacy, LogicalType logical) {
    element.setConverted_type(legacy).setLogicalType(logical);
  }
}
