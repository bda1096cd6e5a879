package io.willow.format.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.WillowException;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.format.FileOptions;
import io.willow.format.MalformedDataException;
import io.willow.format.SparkTypeNames;
import io.willow.format.TypeMerger;
import io.willow.plan.file.NestedChars;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** The Avro schema of a table: the one that its options give, or one for its columns. */
final class TableSchemas {
  private static final Pattern STRING_TYPE = Pattern.compile("(?i)(char|varchar)\\((\\d{1,9})\\)");
  private static final Pattern STRING_ANNOTATION =
      Pattern.compile("(?i)\"logicalType\":\"(var)?char\"");

  private final FileOptions options;
  private final boolean isForHive;
  private final String namespace;
  private int recordCount;

  private TableSchemas(FileOptions options) {
    this.options = options;
    isForHive = options.getFlag(AvroOptions.HIVE_SERDE, false);
    namespace = options.get(AvroOptions.RECORD_NAMESPACE).orElse("");
  }

  static FileOptions resolveOptions(FileOptions options, FileStore store) throws IOException {
    Optional<String> literal =
        AvroOptions.findValue(options, AvroOptions.SPARK_SCHEMA)
            .or(() -> AvroOptions.findValue(options, AvroOptions.HIVE_SCHEMA));
    Optional<String> url =
        AvroOptions.findValue(options, AvroOptions.SPARK_SCHEMA_URL)
            .or(() -> AvroOptions.findValue(options, AvroOptions.HIVE_SCHEMA_URL));
    FileOptions others = options.without(AvroOptions.RESOLVED_SCHEMA);
    if (literal.isEmpty() && url.isEmpty()) {
      return others;
    }
    String text = literal.isPresent() ? literal.get() : readSchemaFile(url.orElseThrow(), store);
    try {
      var _ = AvroSchemas.convertSchema(AvroSchemas.parseRecord(text));
    } catch (MalformedDataException e) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot use the Avro schema of %s: %s"
              .formatted(
                  literal.isPresent() ? "the table's options" : url.orElseThrow(), e.getMessage()),
          e);
    }
    FileOptions resolved = others.withDefaults(Map.of(AvroOptions.RESOLVED_SCHEMA, text));
    if (resolved.getFlag(AvroOptions.HIVE_SERDE, false)) {
      Schema record = AvroSchemas.parseRecord(text);
      List<Field> columns = AvroSchemas.convertSchema(record).children();
      for (Schema.Field field : record.getFields()) {
        resolved =
            resolved.withNestedChars(
                field.name(),
                NestedChars.collectLengths(
                    columns.get(field.pos()).type(),
                    field.schema(),
                    TableSchemas::getChild,
                    TableSchemas::getCharLength));
      }
    }
    return resolved.withStringTypes(findStringTypes(resolved));
  }

  /** Returns the schema of the child at {@code index} of the type of {@code schema}. */
  private static Schema getChild(Schema schema, int index) {
    List<Schema> members = AvroSchemas.listMembers(schema);
    if (members.size() != 1) {
      return index < members.size() ? members.get(index) : schema;
    }
    Schema parent = members.getFirst();
    return switch (parent.getType()) {
      case RECORD -> parent.getFields().get(index).schema();
      case ARRAY -> parent.getElementType();
      case MAP -> index == 0 ? Schema.create(Schema.Type.STRING) : parent.getValueType();
      default -> parent;
    };
  }

  private static int getCharLength(Schema schema) {
    return findStringType(schema) instanceof String type && type.startsWith("char")
        ? Integer.parseInt(type.replaceAll("\\D", ""))
        : 0;
  }

  private static @Nullable String findStringType(Schema schema) {
    List<Schema> members = AvroSchemas.listMembers(schema);
    if (members.size() != 1) {
      return null;
    }
    Schema member = members.getFirst();
    String type = member.getProp("logicalType") + "(" + member.getObjectProp("maxLength") + ")";
    return member.getType() == Schema.Type.STRING && STRING_TYPE.matcher(type).matches()
        ? type.toLowerCase(Locale.ROOT)
        : null;
  }

  /** Returns the CHAR and VARCHAR types of the columns in a Hive table's own schema. */
  private static Map<String, String> findStringTypes(FileOptions options) {
    Map<String, String> types = new HashMap<>();
    if (options.getFlag(AvroOptions.HIVE_SERDE, false)) {
      for (Schema.Field field : findGivenSchema(options).map(Schema::getFields).orElse(List.of())) {
        if (findStringType(field.schema()) instanceof String type) {
          types.put(field.name(), type);
        }
      }
    }
    return types;
  }

  /** A write enforces only the lengths of columns, and Hive's reader truncates a longer value. */
  static void checkStringLengths(FileOptions options) {
    String text = findGivenSchema(options).map(Schema::toString).orElse("");
    if (options.getFlag(AvroOptions.HIVE_SERDE, false)
        && STRING_ANNOTATION.matcher(text).results().count() > findStringTypes(options).size()) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Writing an Avro schema with CHAR or VARCHAR inside a nested type is not supported");
    }
  }

  private static String readSchemaFile(String url, FileStore store) throws IOException {
    if (url.matches("(?i)https?:.*")) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "The Avro schema "
              + url
              + " is not a file; copy it to an allowed path, or set avro.schema.literal");
    }
    FileEntry entry = store.findEntry(store.normalizeLocation(FileStores.toLocation(url)));
    if (entry == null || entry.isDirectory()) {
      throw new WillowException(
          ErrorCode.FILE_NOT_FOUND, "The Avro schema file " + url + " does not exist");
    }
    if (entry.length() > AvroSchemas.MAX_SCHEMA_BYTES) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The Avro schema file %s exceeds the limit of %d bytes"
              .formatted(url, AvroSchemas.MAX_SCHEMA_BYTES));
    }
    return new String(store.readFile(entry.toDataFile()), UTF_8).replaceFirst("^\\x{FEFF}", "");
  }

  static Optional<Schema> findGivenSchema(FileOptions options) {
    return options.get(AvroOptions.RESOLVED_SCHEMA).map(AvroSchemas::parseRecord);
  }

  /** Returns null if {@code options} give no schema. */
  static @Nullable List<Field> findGivenColumns(FileOptions options) {
    return findGivenSchema(options)
        .map(schema -> TypeMerger.resolveUnknown(AvroSchemas.convertSchema(schema)).children())
        .orElse(null);
  }

  /**
   * Returns the given schema with only those of the {@code scanned} fields whose types alone do not
   * determine their values. Every split carries the result.
   */
  static Optional<String> selectResolvedFields(FileOptions options, List<String> scanned) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.addAll(scanned);
    List<Schema.Field> fields = new ArrayList<>();
    for (Schema.Field field : findGivenSchema(options).map(Schema::getFields).orElse(List.of())) {
      if ((names.contains(field.name()) && affectsValues(field))
          || field.aliases().stream().anyMatch(names::contains)) {
        fields.add(AvroSchemas.copyField(field));
      }
    }
    return fields.isEmpty()
        ? Optional.empty()
        : Optional.of(
            Schema.createRecord("scanned_fields", null, "io.willow", false, fields).toString());
  }

  static Stream<String> streamAliases(FileOptions options, String column) {
    return findGivenSchema(options).map(Schema::getFields).orElse(List.of()).stream()
        .filter(field -> field.name().equalsIgnoreCase(column))
        .flatMap(field -> field.aliases().stream());
  }

  private static boolean affectsValues(Schema.Field field) {
    return !field.aliases().isEmpty()
        || hasDefault(field)
        || AvroSchemas.isComplexUnion(field.schema())
        || AvroSchemas.listMembers(field.schema()).stream()
            .anyMatch(
                member ->
                    Set.of(Schema.Type.RECORD, Schema.Type.ARRAY, Schema.Type.MAP, Schema.Type.ENUM)
                            .contains(member.getType())
                        || member.getLogicalType() != null);
  }

  /** Returns whether {@code field} has a default other than null. */
  static boolean hasDefault(Schema.Field field) {
    try {
      return field.hasDefaultValue() && !JsonProperties.NULL_VALUE.equals(field.defaultVal());
    } catch (AvroRuntimeException _) {
      // Decoding reports an invalid default where a file needs it.
      return true;
    }
  }

  /** Returns the schema of written files. */
  static Schema getWriteSchema(FileOptions options, List<Field> columns) {
    try {
      return findGivenSchema(options)
          .orElseGet(() -> new TableSchemas(options).createTableRecord(columns));
    } catch (AvroRuntimeException e) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Format avro allows only letters, digits and _ in distinct names: " + e.getMessage(),
          e);
    }
  }

  /** Hive reads a CHAR or VARCHAR column only from a file that states its length. */
  private Schema createTableRecord(List<Field> columns) {
    Schema record =
        createRecord(options.get(AvroOptions.RECORD_NAME).orElse("topLevelRecord"), columns);
    for (Schema.Field field : record.getFields()) {
      Matcher type =
          STRING_TYPE.matcher(
              options
                  .get(FileOptions.STRING_TYPE_PREFIX + columns.get(field.pos()).name())
                  .orElse(""));
      if (isForHive && type.matches()) {
        Schema string = AvroSchemas.listMembers(field.schema()).getFirst();
        string.addProp("logicalType", type.group(1).toLowerCase(Locale.ROOT));
        string.addProp("maxLength", Integer.valueOf(type.group(2)));
      }
    }
    return record;
  }

  /** Hive's names are in lower case, and its reader matches them with case. */
  private Schema createRecord(String name, List<Field> fields) {
    List<Schema.Field> avroFields = new ArrayList<>();
    for (Field field : fields) {
      avroFields.add(
          new Schema.Field(
              isForHive && !options.getFlag(AvroOptions.EXACT_NAMES, false)
                  ? field.name().toLowerCase(Locale.ROOT)
                  : field.name(),
              createNullable(field.type()),
              null,
              JsonProperties.NULL_VALUE));
    }
    return Schema.createRecord(
        name, null, namespace.isEmpty() ? null : namespace, false, avroFields);
  }

  private Schema createNullable(DataType type) {
    Schema nullSchema = Schema.create(Schema.Type.NULL);
    return type.equals(DataType.VOID)
        ? nullSchema
        : Schema.createUnion(nullSchema, createSchema(type));
  }

  private Schema createSchema(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Schema.create(Schema.Type.BOOLEAN);
      case TINYINT, SMALLINT, INTEGER -> Schema.create(Schema.Type.INT);
      case BIGINT -> Schema.create(Schema.Type.LONG);
      case FLOAT -> Schema.create(Schema.Type.FLOAT);
      case DOUBLE -> Schema.create(Schema.Type.DOUBLE);
      case DECIMAL ->
          LogicalTypes.decimal(type.precision(), type.scale())
              .addToSchema(Schema.create(Schema.Type.BYTES));
      case VARCHAR -> Schema.create(Schema.Type.STRING);
      case BINARY -> Schema.create(Schema.Type.BYTES);
      case DATE -> LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
      // Hive takes every timestamp for milliseconds.
      case TIMESTAMP ->
          (isForHive ? LogicalTypes.timestampMillis() : LogicalTypes.timestampMicros())
              .addToSchema(Schema.create(Schema.Type.LONG));
      case TIMESTAMP_NTZ ->
          LogicalTypes.localTimestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
      case INTERVAL_YEAR_MONTH, INTERVAL_DAY_TIME -> {
        Schema schema =
            Schema.create(
                type.physicalType() == PhysicalType.INT32 ? Schema.Type.INT : Schema.Type.LONG);
        schema.addProp(SparkTypeNames.ATTRIBUTE, SparkTypeNames.formatName(type));
        yield schema;
      }
      case ARRAY -> Schema.createArray(createNullable(type.elementType()));
      case MAP -> {
        if (!type.keyType().equals(DataType.VARCHAR)) {
          throw new WillowException(
              ErrorCode.UNSUPPORTED,
              "Format avro needs STRING keys, so it does not support the type " + type);
        }
        yield Schema.createMap(createNullable(type.valueType()));
      }
      case STRUCT -> createRecord("record_" + recordCount++, type.children());
      case UNREADABLE ->
          throw new WillowException(
              ErrorCode.UNSUPPORTED, "Format avro does not support the type " + type);
    };
  }
}
