package io.willow.format.parquet;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.format.SparkTypeNames;
import io.willow.format.parquet.ColumnNode.Group;
import io.willow.format.parquet.ColumnNode.Leaf;
import io.willow.plan.file.ReadSettings.RebaseMode;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.parquet.format.KeyValue;
import org.jspecify.annotations.Nullable;

/**
 * The key-value metadata by which Spark states a Parquet file's calendar, and the types that
 * Parquet has no annotation for.
 */
public record SparkMetadata(Map<String, String> properties) {

  static final String KEY_PREFIX = "org.apache.spark.";

  private static final String VERSION = KEY_PREFIX + "version";
  private static final String SCHEMA = KEY_PREFIX + "sql.parquet.row.metadata";
  private static final String CHAR_TYPE_KEY = "__CHAR_VARCHAR_TYPE_STRING";

  private static final JsonFactory JSON = new JsonFactory();

  /**
   * Returns the entries with which Spark reads the values of {@code schema} as they are written.
   */
  public static List<KeyValue> createEntries(Schema schema) {
    DataType row = DataType.struct(schema.fields());
    List<KeyValue> entries = new ArrayList<>();
    if (row.containsType(DataType::isDatetime)) {
      // Without a version from 3.1 on, the reader's settings would decide the calendar.
      entries.add(new KeyValue(VERSION).setValue("4.1.2"));
    }
    if (row.containsType(DataType::isInterval)) {
      StringWriter text = new StringWriter();
      try (JsonGenerator json = JSON.createGenerator(text)) {
        writeType(row, json);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      entries.add(new KeyValue(SCHEMA).setValue(text.toString()));
    }
    return entries;
  }

  private static void writeType(DataType type, JsonGenerator json) throws IOException {
    if (!type.isNested()) {
      json.writeString(
          switch (type.kind()) {
            case TINYINT -> "byte";
            case SMALLINT -> "short";
            case BIGINT -> "long";
            case VARCHAR -> "string";
            default -> type.toString().toLowerCase(Locale.ROOT);
          });
      return;
    }
    json.writeStartObject();
    json.writeStringField("type", type.kind().name().toLowerCase(Locale.ROOT));
    if (type.kind() == TypeKind.STRUCT) {
      json.writeArrayFieldStart("fields");
      for (Field field : type.children()) {
        json.writeStartObject();
        json.writeStringField("name", field.name());
        json.writeFieldName("type");
        writeType(field.type(), json);
        json.writeBooleanField("nullable", true);
        json.writeObjectFieldStart("metadata");
        json.writeEndObject();
        json.writeEndObject();
      }
      json.writeEndArray();
    } else {
      for (Field child : type.children()) {
        json.writeFieldName(child.name() + "Type");
        writeType(child.type(), json);
      }
      json.writeBooleanField(
          type.kind() == TypeKind.MAP ? "valueContainsNull" : "containsNull", true);
    }
    json.writeEndObject();
  }

  /** Gives {@code columns} their calendars and their interval and VARIANT types. */
  List<ColumnNode> annotateColumns(List<ColumnNode> columns) {
    return properties.isEmpty() ? columns : annotateChildren(columns, List.of(), readTypes());
  }

  private List<ColumnNode> annotateChildren(
      List<ColumnNode> nodes, List<Integer> parentPath, Map<List<Integer>, DataType> types) {
    List<ColumnNode> annotated = new ArrayList<>();
    for (ColumnNode node : nodes) {
      List<Integer> path = new ArrayList<>(parentPath);
      path.add(annotated.size());
      DataType stated = types.get(path);
      annotated.add(
          switch (node) {
            case Leaf leaf -> {
              boolean isInterval =
                  stated != null
                      && stated.isInterval()
                      && leaf.type().isInteger()
                      && stated.physicalType() == leaf.type().physicalType();
              yield leaf.withSemantics(
                  isInterval || (stated != null && !stated.isInterval())
                      ? requireNonNull(stated)
                      : leaf.type(),
                  getCalendar(leaf));
            }
            case Group group when stated != null && !stated.isInterval() -> group.withType(stated);
            case Group group -> group.withChildren(annotateChildren(group.children(), path, types));
          });
    }
    return annotated;
  }

  private StoredCalendar getCalendar(Leaf leaf) {
    String version = properties.get(VERSION);
    if (version == null) {
      return leaf.calendar();
    }
    boolean isInt96 = leaf.representation() == ColumnNode.Representation.INT96;
    boolean isLegacy =
        version.compareTo(isInt96 ? "3.1.0" : "3.0.0") < 0
            || properties.containsKey(KEY_PREFIX + (isInt96 ? "legacyINT96" : "legacyDateTime"));
    return isLegacy
        ? new StoredCalendar(RebaseMode.LEGACY, properties.get(KEY_PREFIX + "timeZone"))
        : StoredCalendar.PROLEPTIC;
  }

  /** Returns the interval and unsupported types by the child indexes that lead to them. */
  private Map<List<Integer>, DataType> readTypes() {
    Map<List<Integer>, DataType> types = new HashMap<>();
    try (JsonParser parser = JSON.createParser(properties.getOrDefault(SCHEMA, ""))) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        String key = String.valueOf(parser.currentName());
        if (token == JsonToken.START_OBJECT && key.equals("metadata")) {
          List<Integer> path = getPath(parser.getParsingContext().getParent());
          while (parser.nextToken() == JsonToken.FIELD_NAME) {
            if (parser.currentName().equals("__COLLATIONS")) {
              types.put(path, DataType.unreadable("STRING with a collation"));
            }
            parser.nextToken();
            parser.skipChildren();
          }
        } else if (token == JsonToken.VALUE_STRING
            && (key.equals("type") || key.endsWith("Type"))
            && findType(parser.getText()) instanceof DataType type) {
          types.put(getPath(parser.getParsingContext()), type);
        }
      }
    } catch (IOException malformed) {
      // Spark also falls back to the Parquet schema.
      return Map.of();
    }
    return types;
  }

  /** Returns the CHAR types, such as {@code char(3)}, of the top-level columns by name. */
  public Map<String, String> readStringTypes() {
    String schema = properties.getOrDefault(SCHEMA, "");
    if (!schema.contains(CHAR_TYPE_KEY)) {
      return Map.of();
    }
    Map<String, String> types = new HashMap<>();
    try (JsonParser parser = JSON.createParser(schema)) {
      String column = "";
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        // The schema, its array of fields and a field enclose a column's name.
        int depth = parser.getParsingContext().getNestingDepth();
        if (token == JsonToken.VALUE_STRING && depth == 3 && parser.currentName().equals("name")) {
          column = parser.getText();
        } else if (token == JsonToken.VALUE_STRING
            && depth == 4
            && CHAR_TYPE_KEY.equals(parser.currentName())
            && parser.getText().matches("char\\(\\d{1,6}\\)")) {
          types.put(column, parser.getText());
        }
      }
    } catch (IOException malformed) {
      return Map.of();
    }
    return types;
  }

  private static @Nullable DataType findType(String name) {
    return name.equals("variant")
        ? DataType.unreadable("VARIANT")
        : SparkTypeNames.findIntervalType(name);
  }

  private static List<Integer> getPath(JsonStreamContext innermost) {
    List<Integer> path = new ArrayList<>();
    for (JsonStreamContext context = innermost; !context.inRoot(); context = context.getParent()) {
      if (context.inArray()) {
        path.addFirst(context.getCurrentIndex());
      } else if (context.getCurrentName().matches("(element|key|value)Type")) {
        path.addFirst(context.getCurrentName().equals("valueType") ? 1 : 0);
      }
    }
    return path;
  }
}
