package io.willow.connector.hive;

import static java.util.Objects.requireNonNull;

import io.trino.hive.thrift.metastore.FieldSchema;
import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.format.FileOptions;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.JobContext;
import io.willow.spi.PartitionField;
import io.willow.spi.TableSpec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.thrift.TDeserializer;
import org.apache.thrift.TException;
import org.apache.thrift.TSerializer;

/**
 * Builds the metastore's entry of a new table as Spark does, so that Spark reads the table alike.
 */
final class TableEntries {
  /** A property of a resolved {@link TableSpec} whose statement has STORED AS or ROW FORMAT. */
  static final String HIVE_TABLE = "willow.hive-table";

  /** A property of a resolved {@link TableSpec} whose location the catalog has chosen. */
  static final String MANAGED = "willow.managed";

  private static final Pattern UNSUPPORTED_PROPERTY =
      Pattern.compile(
          "(?i)transactional|storage_handler|table_type|external|spark\\.sql\\.(sources|statistics|partitionProvider).*|inputformat|outputformat|serde|[a-z]+delim");

  private TableEntries() {}

  /** Returns an entry without storage. */
  static Table createEntry(TableKey key, String type, String owner, JobContext job) {
    if (!key.table().matches("\\w{1,128}")) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The name of a table in a Hive Metastore must have 1 to 128 letters, digits or underscores, but is "
              + key.table());
    }
    Table table = new Table();
    table.setDbName(key.database());
    table.setTableName(key.table());
    table.setOwner(owner);
    table.setTableType(type);
    table.setPartitionKeys(List.of());
    table.putToParameters(Metastore.JOB_PARAMETER, job.id());
    table.putToParameters(ExternalCatalog.CREATOR_PROPERTY, job.id());
    if (type.equals("EXTERNAL_TABLE")) {
      table.putToParameters("EXTERNAL", "TRUE");
    }
    return table;
  }

  /** Returns whether {@code key} says how files are read or written. */
  static boolean isFileOption(String key) {
    return key.equalsIgnoreCase(TableLayout.OVERWRITE_MODE) || FileOptions.isSparkOption(key);
  }

  static Table createTable(TableKey key, TableSpec spec, String owner, JobContext job) {
    FileOptions.checkFormatSettings(spec.properties());
    Map<String, String> properties = new TreeMap<>(spec.properties());
    boolean isHiveTable = properties.remove(HIVE_TABLE) != null;
    Table table =
        createEntry(
            key,
            properties.remove(MANAGED) == null ? "EXTERNAL_TABLE" : "MANAGED_TABLE",
            owner,
            job);
    // A copied parameter must not make the table own the files at its LOCATION.
    properties.remove(FileOwnership.TRANSLATED);
    Map<String, String> rules = new TreeMap<>();
    Map<String, String> options = new TreeMap<>();
    properties.forEach(
        (name, value) -> {
          if (UNSUPPORTED_PROPERTY.matcher(name).matches() && !value.equalsIgnoreCase("false")) {
            throw new WillowException(
                ErrorCode.UNSUPPORTED,
                "The property %s is not supported for a new table in a Hive Metastore"
                    .formatted(name));
          } else if (name.startsWith(TableSpec.COLUMN_PROPERTY_PREFIX)) {
            rules.put(name, value);
          } else if (name.equals(TableLayout.COMMENT)) {
            table.putToParameters("comment", value);
          } else if (isHiveTable
              ? isFileOption(name) && !name.matches("(skip|orc|parquet|avro)\\..*")
              : isFileOption(name) || name.matches("(orc|parquet|avro)\\..*")) {
            options.put(name, value);
          } else if (!name.equals(ExternalCatalog.CREATOR_PROPERTY)) {
            table.putToParameters(name, value);
          }
        });
    for (Field column : spec.schema().fields()) {
      if (rules.get(TableSpec.formatColumnProperty(column.name(), "default"))
          instanceof String value) {
        rules.putIfAbsent(
            TableSpec.formatColumnProperty(column.name(), TableSpec.INITIAL_DEFAULT), value);
      }
    }
    TableColumns columns =
        new TableColumns(
            spec.schema(), PartitionField.listIdentityColumns(spec.partitionFields()), rules);
    checkColumns(spec, columns, isHiveTable);
    columns.writeSparkSchema(table);
    table.setPartitionKeys(columns.toHiveColumns(columns.getPartitionFields()));
    String uri = Metastore.toUri(requireNonNull(spec.location()));
    options.putIfAbsent("serialization.format", options.getOrDefault("field.delim", "1"));
    Optional<StorageFormat.HiveClasses> classes = StorageFormat.findClasses(spec.format());
    if (isHiveTable) {
      options
          .keySet()
          .removeIf(
              name -> name.equals(TableLayout.OVERWRITE_MODE) || name.equals("case.insensitive"));
      Stream.of(StorageFormat.OLD_COLLECTION_DELIMITER, StorageFormat.COLLECTION_DELIMITER)
          .filter(options::containsKey)
          .findFirst()
          .map(options::get)
          .ifPresent(
              delimiter -> {
                options.put(StorageFormat.OLD_COLLECTION_DELIMITER, delimiter);
                options.put(StorageFormat.COLLECTION_DELIMITER, delimiter);
              });
      if (classes.isEmpty()) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "A Hive table of the format " + spec.format() + " is not supported");
      }
    } else {
      options.put("path", uri);
      table.putToParameters(TableLayout.PROVIDER, spec.format());
      if (!columns.partitionColumns().isEmpty()) {
        table.putToParameters(TableLayout.PARTITION_PROVIDER, "catalog");
      }
      classes =
          classes.filter(
              _ ->
                  spec.format().matches("parquet|orc")
                      && spec.schema().fields().stream().allMatch(HiveTypes::isHiveCompatible));
    }
    table.setSd(
        classes.isPresent()
            ? classes
                .get()
                .createDescriptor(columns.toHiveColumns(columns.getDataColumns()), uri, options)
            : StorageFormat.PLACEHOLDER.createDescriptor(
                List.of(new FieldSchema("col", "array<string>", "from deserializer")),
                uri,
                options));
    return table;
  }

  /** The metastore would refuse these only after the files are committed. */
  private static void checkColumns(TableSpec spec, TableColumns columns, boolean isHiveTable) {
    if (columns.partitionColumns().size() < spec.partitionFields().size()) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "Partition transforms need a table USING iceberg");
    }
    for (Field column : isHiveTable ? spec.schema().fields() : columns.getPartitionFields()) {
      if (!HiveTypes.isHiveCompatible(column)) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "A Hive Metastore does not accept the name or type of column "
                + column
                + ". Give it an alias of letters, digits and underscores, or another type");
      }
    }
  }

  /** The text is stored in the log. */
  static String encodeTable(Table table) {
    try {
      return Base64.getEncoder().encodeToString(new TSerializer().serialize(table));
    } catch (TException e) {
      throw new IllegalArgumentException(e);
    }
  }

  static Table decodeTable(String text) {
    try {
      Table table = new Table();
      new TDeserializer().deserialize(table, Base64.getDecoder().decode(text));
      return table;
    } catch (TException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
