package io.willow.connector.hive;

import static java.util.Objects.requireNonNullElse;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import io.trino.hive.thrift.metastore.FieldSchema;
import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.plan.file.NestedChars;
import io.willow.spi.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a table or view. Spark keeps their exact names and types in table parameters,
 * beside the lower-case columns that Hive sees.
 *
 * @param schema with the partition columns last
 * @param rules the lengths, defaults and comments, by {@link TableSpec#formatColumnProperty}
 */
record TableColumns(Schema schema, List<String> partitionColumns, Map<String, String> rules) {
  private static final String SCHEMA = "spark.sql.sources.schema";
  private static final String STRING_TYPE_KEY = "__CHAR_VARCHAR_TYPE_STRING";

  /** The length of a parameter's value in the databases of older metastores. */
  private static final int MAX_PART_LENGTH = 4000;

  /** Willow's rules by the keys of a column's metadata in Spark. */
  private static final Map<String, String> RULES =
      Map.of(
          "comment",
          "comment",
          STRING_TYPE_KEY,
          "type",
          "CURRENT_DEFAULT",
          "default",
          "EXISTS_DEFAULT",
          TableSpec.INITIAL_DEFAULT);

  /** As in Spark, the columns that Hive sees prevail unless the table {@code isDataSource}. */
  static TableColumns readColumns(Table table, boolean isDataSource) {
    TableColumns hive = readHiveColumns(table);
    try {
      return readSparkColumns(table) instanceof TableColumns spark
              && (isDataSource || spark.formatSignature().equals(hive.formatSignature()))
          ? spark
          : hive;
    } catch (JsonParseException | IllegalStateException e) {
      throw new WillowException(
          ErrorCode.CORRUPT_FILE,
          "The parameter %s of table %s is not a schema: %s"
              .formatted(SCHEMA, TableKey.fromTable(table), e.getMessage()),
          e);
    }
  }

  static boolean hasSparkSchema(Table table) {
    return table.getParameters().containsKey(SCHEMA)
        || table.getParameters().containsKey(SCHEMA + ".numParts");
  }

  private String formatSignature() {
    return schema.fields().stream()
        .map(
            column ->
                column.name()
                    + " "
                    + HiveTypes.formatHiveType(column.type()).replace("timestamp_ntz", "timestamp"))
        .toList()
        .toString()
        .toLowerCase(Locale.ROOT);
  }

  private static TableColumns readHiveColumns(Table table) {
    List<Field> fields = new ArrayList<>();
    Map<String, String> rules = new TreeMap<>();
    List<FieldSchema> keys = requireNonNullElse(table.getPartitionKeys(), List.of());
    boolean hasOnlyStrings = StorageFormat.hasOnlyStrings(table.getSd());
    Stream<FieldSchema> dataColumns =
        table.getSd().getCols().stream()
            .map(
                column ->
                    hasOnlyStrings
                        ? new FieldSchema(column.getName(), "string", column.getComment())
                        : column);
    for (FieldSchema column : Stream.concat(dataColumns, keys.stream()).toList()) {
      fields.add(new Field(column.getName(), HiveTypes.parseHiveType(column.getType())));
      if (HiveTypes.STRING_WITH_LENGTH.matcher(column.getType()).matches()) {
        rules.put(TableSpec.formatColumnProperty(column.getName(), "type"), column.getType());
      }
      addNestedChars(column.getName(), column.getType(), rules);
      if (column.isSetComment()) {
        rules.put(TableSpec.formatColumnProperty(column.getName(), "comment"), column.getComment());
      }
    }
    return new TableColumns(
        new Schema(fields), keys.stream().map(FieldSchema::getName).toList(), rules);
  }

  private static void addNestedChars(String column, String hiveType, Map<String, String> rules) {
    String text = HiveTypes.findNestedChars(hiveType).formatLengths();
    if (!text.isEmpty()) {
      rules.put(TableSpec.formatColumnProperty(column, NestedChars.PROPERTY), text);
    }
  }

  private static @Nullable TableColumns readSparkColumns(Table table) {
    if (!hasSparkSchema(table)) {
      return null;
    }
    Map<String, String> parameters = table.getParameters();
    String json =
        parameters.getOrDefault(
            SCHEMA, String.join("", readList(parameters, SCHEMA + ".numParts", SCHEMA + ".part.")));
    List<Field> fields = new ArrayList<>();
    Map<String, String> rules = new TreeMap<>();
    for (JsonElement element :
        JsonParser.parseString(json).getAsJsonObject().getAsJsonArray("fields")) {
      Field column = HiveTypes.parseJsonField(element.getAsJsonObject());
      fields.add(column);
      if (element.getAsJsonObject().get("metadata") instanceof JsonObject metadata) {
        RULES.forEach(
            (key, rule) -> {
              if (metadata.get(key) instanceof JsonPrimitive value
                  && (!rule.equals("type")
                      || HiveTypes.STRING_WITH_LENGTH.matcher(value.getAsString()).matches())) {
                rules.put(TableSpec.formatColumnProperty(column.name(), rule), value.getAsString());
              }
            });
        if (metadata.get(STRING_TYPE_KEY) instanceof JsonPrimitive type) {
          addNestedChars(column.name(), type.getAsString(), rules);
        }
        if (metadata.has("CURRENT_DEFAULT")) {
          rules.putIfAbsent(
              TableSpec.formatColumnProperty(column.name(), TableSpec.INITIAL_DEFAULT), "NULL");
        }
        addInitialValue(column, rules);
      }
    }
    Schema declared = new Schema(fields);
    List<Field> partitionFields = new ArrayList<>();
    for (String name : readList(parameters, SCHEMA + ".numPartCols", SCHEMA + ".partCol.")) {
      if (declared.indexOf(name) < 0) {
        throw new IllegalStateException("it lacks the partition column " + name);
      }
      partitionFields.add(declared.field(declared.indexOf(name)));
    }
    fields.removeAll(partitionFields);
    fields.addAll(partitionFields);
    return new TableColumns(
        new Schema(fields), partitionFields.stream().map(Field::name).toList(), rules);
  }

  /**
   * Spark stores the value in files that lack a column as a literal. Reading such a file is refused
   * for other forms.
   */
  private static void addInitialValue(Field column, Map<String, String> rules) {
    String literal = TableSpec.getInitialDefault(rules, column.name());
    if (literal.matches("CAST\\(NULL AS .*\\)")) {
      rules.put(TableSpec.formatColumnProperty(column.name(), TableSpec.INITIAL_DEFAULT), "NULL");
    }
    Matcher matcher =
        Pattern.compile(
                switch (column.type().kind()) {
                  case VARCHAR -> "'([^'\\\\]+)'";
                  case TINYINT, SMALLINT, INTEGER, BIGINT ->
                      "(?:CAST\\()?(-?\\d{1,18})[YSL]?(?: AS [A-Z]*INT\\))?";
                  case DOUBLE -> "(-?\\d+\\.\\d+)D";
                  case BOOLEAN -> "(true|false)";
                  case DATE -> "DATE '(\\d{4}-\\d\\d-\\d\\d)'";
                  default -> "(?!)";
                })
            .matcher(literal);
    if (matcher.matches()) {
      rules.put(
          TableSpec.formatColumnProperty(column.name(), TableSpec.INITIAL_VALUE), matcher.group(1));
    }
  }

  static List<String> readList(Map<String, String> parameters, String countKey, String itemPrefix) {
    return IntStream.range(
            0, (int) Math.min(parameters.size(), Metastore.parseCount(parameters.get(countKey))))
        .mapToObj(index -> parameters.getOrDefault(itemPrefix + index, ""))
        .toList();
  }

  static void writeList(Table table, String countKey, String itemPrefix, List<String> items) {
    if (!items.isEmpty()) {
      table.putToParameters(countKey, Integer.toString(items.size()));
    }
    for (int index = 0; index < items.size(); index++) {
      table.putToParameters(itemPrefix + index, items.get(index));
    }
  }

  /**
   * Returns the columns of a table whose Avro schema gives {@code stated}. Hive asks the serializer
   * for them, so the stored ones may be outdated.
   */
  Schema followAvroSchema(Schema stated) {
    return new Schema(followFields(schema.fields(), stated.fields()));
  }

  private static List<Field> followFields(List<Field> storedFields, List<Field> stated) {
    Schema stored = new Schema(storedFields);
    List<Field> fields = new ArrayList<>();
    for (Field field : stated) {
      int index = stored.indexOf(field.name());
      fields.add(
          index < 0
              ? new Field(field.name().toLowerCase(Locale.ROOT), field.type())
              : new Field(
                  stored.field(index).name(),
                  followType(stored.field(index).type(), field.type())));
    }
    return fields;
  }

  /** Hive lacks the struct of a union, and takes microseconds for plain integers. */
  private static DataType followType(DataType stored, DataType stated) {
    if (stored.kind() == TypeKind.UNREADABLE || (stored.isInteger() && stated.isTimestamp())) {
      return stored;
    }
    return stated.isNested() && stated.kind() == stored.kind()
        ? new DataType(stated.kind(), 0, 0, followFields(stored.children(), stated.children()))
        : stated;
  }

  List<Field> getDataColumns() {
    return schema.fields().subList(0, schema.size() - partitionColumns.size());
  }

  List<Field> getPartitionFields() {
    return schema.fields().subList(schema.size() - partitionColumns.size(), schema.size());
  }

  List<FieldSchema> toHiveColumns(List<Field> columns) {
    List<FieldSchema> converted = new ArrayList<>();
    for (Field column : columns) {
      String type =
          rules.getOrDefault(
              TableSpec.formatColumnProperty(column.name(), "type"),
              HiveTypes.formatHiveType(column.type()));
      converted.add(
          new FieldSchema(
              column.name().toLowerCase(Locale.ROOT),
              type.replace("timestamp_ntz", "timestamp"),
              rules.get(TableSpec.formatColumnProperty(column.name(), "comment"))));
    }
    return converted;
  }

  /** Replaces Spark's schema in the parameters of {@code table}. */
  void writeSparkSchema(Table table) {
    JsonArray fields = new JsonArray();
    for (Field column : schema.fields()) {
      JsonObject metadata = new JsonObject();
      new TreeMap<>(RULES)
          .forEach(
              (key, rule) ->
                  Optional.ofNullable(
                          rules.get(TableSpec.formatColumnProperty(column.name(), rule)))
                      .ifPresent(value -> metadata.addProperty(key, value)));
      fields.add(HiveTypes.formatJsonField(column, metadata));
    }
    String json = "{\"type\":\"struct\",\"fields\":" + fields + "}";
    table
        .getParameters()
        .keySet()
        .removeIf(key -> key.matches(Pattern.quote(SCHEMA) + "(\\.numParts|\\.part\\.\\d+)?"));
    if (json.length() <= MAX_PART_LENGTH) {
      table.putToParameters(SCHEMA, json);
    } else {
      // Half as many code points, so that no part ends within a surrogate pair.
      writeList(
          table,
          SCHEMA + ".numParts",
          SCHEMA + ".part.",
          Pattern.compile("(?s).{1," + MAX_PART_LENGTH / 2 + "}")
              .matcher(json)
              .results()
              .map(java.util.regex.MatchResult::group)
              .toList());
    }
    writeList(table, SCHEMA + ".numPartCols", SCHEMA + ".partCol.", partitionColumns);
  }
}
