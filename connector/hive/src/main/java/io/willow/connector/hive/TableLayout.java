package io.willow.connector.hive;

import static java.util.Objects.requireNonNullElse;

import io.trino.hive.thrift.metastore.FieldSchema;
import io.trino.hive.thrift.metastore.Partition;
import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.spi.PartitionField;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a metastore's entry says about a table of plain files, for Hive or as a Spark data source.
 */
record TableLayout(
    Table table, TableColumns columns, StorageFormat format, String uri, boolean isDataSource) {
  static final String PROVIDER = "spark.sql.sources.provider";
  static final String PARTITION_PROVIDER = "spark.sql.partitionProvider";
  static final String OVERWRITE_MODE = "partitionOverwriteMode";
  static final String COMMENT = "willow.comment";

  /** The parameters that are not the user's properties. */
  static final Pattern INTERNAL_PARAMETER =
      Pattern.compile(
          "spark\\.sql\\..*|willow\\.(?!pending-).*|EXTERNAL|TRANSLATED_TO_EXTERNAL|comment|transient_lastDdlTime|last_modified_(by|time)|"
              + TableStatistics.HIVE_PARAMETERS);

  /** Throws unless Willow reads the table's rows exactly. */
  static TableLayout readLayout(Table table) {
    String subject = "Table " + TableKey.fromTable(table);
    Map<String, String> parameters = table.getParameters();
    if (isTransactional(table)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, subject + " is transactional (Hive ACID), which is not supported");
    }
    if (parameters.get("storage_handler") instanceof String handler) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, subject + " is STORED BY " + handler + ", which is not supported");
    }
    String provider = parameters.getOrDefault(PROVIDER, "hive");
    boolean isDataSource = !provider.equalsIgnoreCase("hive");
    StorageFormat format =
        isDataSource
            ? StorageFormat.readDataSourceFormat(subject, provider, table.getSd())
            : StorageFormat.readHiveFormat(subject, table);
    TableColumns columns = TableColumns.readColumns(table, isDataSource);
    if (columns.getDataColumns().isEmpty()
        || (isDataSource && !TableColumns.hasSparkSchema(table))
        || !(findUri(table) instanceof String uri)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          subject + " has no columns or no location in the metastore. Create it again with both");
    }
    return new TableLayout(
        table,
        columns,
        isDataSource ? format : format.withTimestampOptions(columns.schema()),
        uri,
        isDataSource);
  }

  static boolean isTransactional(Table table) {
    return Boolean.parseBoolean(table.getParameters().get("transactional"));
  }

  /**
   * Returns the location of the files. That of a data source is an option, since Hive's may be a
   * placeholder.
   */
  static @Nullable String findUri(Table table) {
    String uri =
        table.getParameters().containsKey(PROVIDER) && findPathOption(table) instanceof String key
            ? table.getSd().getSerdeInfo().getParameters().get(key)
            : table.getSd().getLocation();
    return uri == null ? null : Metastore.toUri(uri);
  }

  static @Nullable String findPathOption(Table table) {
    return requireNonNullElse(
            table.getSd().getSerdeInfo().getParameters(), Map.<String, String>of())
        .keySet()
        .stream()
        .filter("path"::equalsIgnoreCase)
        .findFirst()
        .orElse(null);
  }

  TableKey getKey() {
    return TableKey.fromTable(table);
  }

  /** False also for a data source of Spark 2.0 or earlier, whose directories are its partitions. */
  boolean hasRegisteredPartitions() {
    return !columns.partitionColumns().isEmpty()
        && (!isDataSource || "catalog".equals(table.getParameters().get(PARTITION_PROVIDER)));
  }

  /** Spark reads all partitions of a data source alike. */
  StorageFormat readFormat(Partition partition) {
    if (isDataSource) {
      return format;
    }
    String subject = "Partition " + partition.getValues() + " of table " + getKey();
    if (StorageFormat.hasOnlyStrings(partition.getSd())
        && !columns.getDataColumns().stream()
            .allMatch(column -> column.type().equals(DataType.VARCHAR))) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          subject + " has OpenCSVSerde, which reads only strings, but the table has other types");
    }
    return StorageFormat.readHiveFormat(subject, table, partition)
        .withTimestampOptions(columns.schema());
  }

  TableSpec createSpec(String location, StorageFormat filesFormat) {
    Map<String, String> properties = new TreeMap<>(filesFormat.options());
    properties.putAll(columns.rules());
    return new TableSpec(
        columns.schema(),
        columns.partitionColumns().stream().map(PartitionField::ofColumn).toList(),
        filesFormat.name(),
        location,
        properties,
        /* hasQuery= */ false,
        /* isHiveTable= */ !isDataSource,
        /* isBucketed= */ false,
        /* isExternal= */ false);
  }

  /**
   * Returns {@code spec} with the partition columns as in the directories {@code locations}.
   * Otherwise they are as Spark would write them: in lower case if it writes through Hive.
   */
  TableSpec spellDirectories(TableSpec spec, List<String> locations) {
    Predicate<String> isUsed =
        name -> locations.stream().anyMatch(location -> location.contains("/" + name + "="));
    boolean prefersLowerCase = !isDataSource && !format.name().matches("parquet|orc");
    List<Field> fields = new ArrayList<>(columns.getDataColumns());
    List<PartitionField> partitionFields = new ArrayList<>();
    for (Field column : columns.getPartitionFields()) {
      String lowerName = column.name().toLowerCase(Locale.ROOT);
      String name =
          isUsed.test(lowerName) || (prefersLowerCase && !isUsed.test(column.name()))
              ? lowerName
              : column.name();
      fields.add(new Field(name, column.type()));
      partitionFields.add(PartitionField.ofColumn(name));
    }
    return new TableSpec(
        new Schema(fields),
        partitionFields,
        spec.format(),
        spec.location(),
        spec.properties(),
        spec.hasQuery(),
        spec.isHiveTable(),
        spec.isBucketed(),
        spec.isExternal());
  }

  /** Returns the properties that the planner applies and DESCRIBE shows. */
  Map<String, String> listProperties() {
    Map<String, String> properties = new TreeMap<>(table.getParameters());
    properties
        .keySet()
        .removeIf(
            key ->
                INTERNAL_PARAMETER.matcher(key).matches() || key.equalsIgnoreCase(OVERWRITE_MODE));
    properties.putAll(format.options());
    properties.put(TableSpec.OPTION_KEYS, String.join("\n", format.options().keySet()));
    properties.putAll(columns.rules());
    Optional.ofNullable(table.getParameters().get("comment"))
        .ifPresent(comment -> properties.put(COMMENT, comment));
    if (!isDataSource && !columns.partitionColumns().isEmpty()) {
      // Spark's Hive tables keep the partitions that receive no rows, whatever the session's mode.
      properties.put(OVERWRITE_MODE, "dynamic");
    }
    properties.put(TableRecord.LOCATION, uri);
    properties.put("provider", format.name());
    return properties;
  }

  boolean hasAvroSchema() {
    return format.options().keySet().stream().anyMatch(key -> key.startsWith("avro.schema."));
  }

  private Partition createPartition() {
    Partition partition = new Partition();
    partition.setSd(table.getSd());
    return partition;
  }

  /** Throws if other engines would misread the files that Willow writes. */
  void checkWritable() {
    String problem = null;
    if (table.getSd().getNumBuckets() > 0
        || table.getParameters().containsKey("spark.sql.sources.schema.numBuckets")) {
      problem = "it is bucketed, and Willow writes no buckets";
    } else if (hasAvroSchema()) {
      problem = "it has an Avro schema of its own";
    } else if (hasRegisteredPartitions()
        && !readFormat(createPartition()).omitTuningOptions().equals(format.omitTuningOptions())) {
      problem =
          "a property overrides one of its SERDEPROPERTIES, which a new partition would be read with";
    } else if (columns.schema().types().stream()
        .anyMatch(type -> type.kind() == TypeKind.UNREADABLE)) {
      problem = "the type of a column is not supported";
    } else if (findNestedStringLength() instanceof FieldSchema column) {
      problem =
          "column %s of type %s has CHAR or VARCHAR inside a nested type, which is not supported"
              .formatted(column.getName(), column.getType());
    }
    if (problem != null) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "Cannot write to table " + getKey() + ": " + problem);
    }
  }

  /**
   * Returns a column with a nested CHAR or VARCHAR, or null. A write would not enforce its length,
   * and Hive's Avro reader fails at a file that does not state the length.
   */
  private @Nullable FieldSchema findNestedStringLength() {
    return table.getSd().getCols().stream()
        .filter(column -> column.getType().matches("(?is).*<.*char\\s*\\(.*"))
        .findFirst()
        .orElse(null);
  }
}
