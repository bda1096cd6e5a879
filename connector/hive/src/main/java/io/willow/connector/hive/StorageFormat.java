package io.willow.connector.hive;

import static java.util.Objects.requireNonNullElse;

import io.trino.hive.thrift.metastore.FieldSchema;
import io.trino.hive.thrift.metastore.Partition;
import io.trino.hive.thrift.metastore.SerDeInfo;
import io.trino.hive.thrift.metastore.StorageDescriptor;
import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.format.FileOptions;
import io.willow.plan.file.FormatSettings;
import io.willow.plan.file.TableOptions;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How the files of a table or partition are read.
 *
 * @param name as in {@link TableSpec#format}
 */
record StorageFormat(String name, Map<String, String> options) {
  static final String COLLECTION_DELIMITER = "collection.delim";

  /** Hive 2, and so Spark, reads only this spelling, and Hive 3 only the other. */
  static final String OLD_COLLECTION_DELIMITER = "colelction.delim";

  private static final String IO = "org.apache.hadoop.hive.ql.io.";
  private static final String SERDE = "org.apache.hadoop.hive.serde2.";
  private static final String TEXT_INPUT = "org.apache.hadoop.mapred.TextInputFormat";
  private static final String TEXT_OUTPUT = IO + "HiveIgnoreKeyTextOutputFormat";
  private static final String LAZY_SERDE = SERDE + "lazy.LazySimpleSerDe";
  private static final String OPEN_CSV_SERDE = SERDE + "OpenCSVSerde";

  /** The classes of a format in Hive. */
  record HiveClasses(String format, String serde, String input, String output) {
    StorageDescriptor createDescriptor(
        List<FieldSchema> columns, @Nullable String location, Map<String, String> options) {
      StorageDescriptor descriptor = new StorageDescriptor();
      descriptor.setCols(columns);
      descriptor.setLocation(location);
      descriptor.setInputFormat(input);
      descriptor.setOutputFormat(output);
      descriptor.setNumBuckets(-1);
      descriptor.setSerdeInfo(new SerDeInfo(null, serde, options));
      descriptor.setBucketCols(List.of());
      descriptor.setSortCols(List.of());
      descriptor.setParameters(Map.of());
      return descriptor;
    }
  }

  /** What Spark stores for a view, and for a table that Hive cannot read. */
  static final HiveClasses PLACEHOLDER =
      new HiveClasses(
          "",
          LAZY_SERDE,
          "org.apache.hadoop.mapred.SequenceFileInputFormat",
          IO + "HiveSequenceFileOutputFormat");

  static final HiveClasses ICEBERG =
      new HiveClasses(
          "iceberg",
          LAZY_SERDE,
          "org.apache.hadoop.mapred.FileInputFormat",
          "org.apache.hadoop.mapred.FileOutputFormat");

  private static final List<HiveClasses> CLASSES =
      List.of(
          new HiveClasses(
              "parquet",
              IO + "parquet.serde.ParquetHiveSerDe",
              IO + "parquet.MapredParquetInputFormat",
              IO + "parquet.MapredParquetOutputFormat"),
          new HiveClasses(
              "parquet",
              "parquet.hive.serde.ParquetHiveSerDe",
              "parquet.hive.DeprecatedParquetInputFormat",
              ""),
          new HiveClasses(
              "orc", IO + "orc.OrcSerde", IO + "orc.OrcInputFormat", IO + "orc.OrcOutputFormat"),
          new HiveClasses(
              "avro",
              SERDE + "avro.AvroSerDe",
              IO + "avro.AvroContainerInputFormat",
              IO + "avro.AvroContainerOutputFormat"),
          new HiveClasses("textfile", LAZY_SERDE, TEXT_INPUT, TEXT_OUTPUT),
          new HiveClasses("opencsv", OPEN_CSV_SERDE, TEXT_INPUT, TEXT_OUTPUT),
          new HiveClasses(
              "json", "org.apache.hive.hcatalog.data.JsonSerDe", TEXT_INPUT, TEXT_OUTPUT),
          new HiveClasses("json", SERDE + "JsonSerDe", TEXT_INPUT, TEXT_OUTPUT));

  static Optional<HiveClasses> findClasses(String format) {
    return CLASSES.stream().filter(classes -> classes.format.equals(format)).findFirst();
  }

  /** Returns whether the serializer reports each column as a string, whatever its declared type. */
  static boolean hasOnlyStrings(StorageDescriptor storage) {
    return storage.isSetSerdeInfo()
        && OPEN_CSV_SERDE.equals(storage.getSerdeInfo().getSerializationLib());
  }

  /** As in Hive, a table's parameters prevail over its serializer's. */
  static StorageFormat readHiveFormat(Object subject, Table table) {
    return readHiveFormat(
        subject, table.getSd(), mergeOptions(table.getSd(), table.getParameters()));
  }

  /** As in Spark, a partition's options prevail over its table's, except for the Avro schema. */
  static StorageFormat readHiveFormat(Object subject, Table table, Partition partition) {
    Map<String, String> own =
        new TreeMap<>(requireNonNullElse(partition.getParameters(), Map.of()));
    own.keySet().removeIf(key -> !FileOptions.isSparkOption(key));
    Map<String, String> options = mergeOptions(table.getSd(), table.getParameters());
    mergeOptions(partition.getSd(), own)
        .forEach(
            (key, value) ->
                options.merge(
                    key,
                    value,
                    (inherited, _) -> key.startsWith("avro.schema.") ? inherited : value));
    return readHiveFormat(subject, partition.getSd(), options);
  }

  private static Map<String, String> mergeOptions(
      StorageDescriptor storage, Map<String, String> parameters) {
    Map<String, String> options =
        new TreeMap<>(requireNonNullElse(storage.getSerdeInfo().getParameters(), Map.of()));
    options.putAll(parameters);
    options.keySet().removeIf(key -> !isSerializerOption(key));
    if (options.remove(OLD_COLLECTION_DELIMITER) instanceof String delimiter) {
      options.put(COLLECTION_DELIMITER, delimiter);
    }
    return options;
  }

  private static StorageFormat readHiveFormat(
      Object subject, StorageDescriptor storage, Map<String, String> options) {
    String serde = storage.getSerdeInfo().getSerializationLib();
    String format =
        CLASSES.stream()
            .filter(
                classes ->
                    classes.serde.equals(serde) && classes.input.equals(storage.getInputFormat()))
            .map(HiveClasses::format)
            .findFirst()
            .orElseThrow(
                () ->
                    new WillowException(
                        ErrorCode.UNSUPPORTED,
                        "%s has the serializer %s and the input format %s, which are not supported"
                            .formatted(subject, serde, storage.getInputFormat())));
    if (storage.isStoredAsSubDirectories()) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, subject + " is STORED AS DIRECTORIES, which is not supported");
    }
    // It is only the default of the field delimiter, and its own default is 1.
    options.computeIfPresent(
        "serialization.format",
        (_, value) -> options.containsKey("field.delim") || value.equals("1") ? null : value);
    if (format.equals("json")) {
      options.put("case.insensitive", "true");
    } else if (format.equals("avro")) {
      options.put("avro.hive-serde", "true");
      // Spark passes its own spelling to the serializer, which matches names with case.
      options.put("avro.exact-names", "true");
    }
    return new StorageFormat(format, options);
  }

  /** Hive ignores Spark's options, such as {@code header}, which have no dot, and another case. */
  static boolean isSerializerOption(String key) {
    return (key.contains(".")
            && !key.matches("(spark|willow)\\..*")
            && (key.equals(key.toLowerCase(Locale.ROOT)) || !FileOptions.isSparkOption(key))
            && !key.equals(FileOwnership.PURGE))
        || key.matches("(separator|quote|escape)Char");
  }

  static StorageFormat readDataSourceFormat(
      Object subject, String provider, StorageDescriptor storage) {
    String format =
        provider
            .toLowerCase(Locale.ROOT)
            .replaceFirst(
                "^(com\\.databricks\\.spark|org\\.apache\\.spark\\.sql(\\.execution\\.datasources|\\.hive)?)\\.(\\w+)(\\.\\w+)?$",
                "$3");
    if (!format.matches("parquet|orc|avro|csv|json|text")) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "%s is USING %s, which is not supported".formatted(subject, provider));
    }
    Map<String, String> options =
        new TreeMap<>(requireNonNullElse(storage.getSerdeInfo().getParameters(), Map.of()));
    options.keySet().removeIf(key -> key.matches("(?i)path|serialization\\.format"));
    return new StorageFormat(format, options);
  }

  /** Adds the options with which Hive's serializer stores the timestamps among {@code columns}. */
  StorageFormat withTimestampOptions(Schema columns) {
    if (!name.equals("parquet") || !TableOptions.hasTimestamp(columns.fields())) {
      return this;
    }
    Map<String, String> extended = new TreeMap<>(options);
    extended.putIfAbsent(TableOptions.HIVE_PARQUET, "true");
    return new StorageFormat(name, extended);
  }

  /** Omits the options that only choose the layout or compression of written files. */
  StorageFormat omitTuningOptions() {
    Map<String, String> kept = new TreeMap<>(options);
    kept.keySet().removeIf(FormatSettings::isWithoutEffect);
    return new StorageFormat(name, kept);
  }
}
