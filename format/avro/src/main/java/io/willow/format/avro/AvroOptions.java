package io.willow.format.avro;

import io.willow.format.FileOptions;
import java.util.Optional;

/** The names of the options of an Avro table. */
final class AvroOptions {
  static final String SPARK_SCHEMA = "avroschema";
  static final String SPARK_SCHEMA_URL = "avroschemaurl";
  static final String HIVE_SCHEMA = "avro.schema.literal";
  static final String HIVE_SCHEMA_URL = "avro.schema.url";

  /** Marks a table that other engines read with Hive's AvroSerDe. */
  static final String HIVE_SERDE = "avro.hive-serde";

  /** With {@link #HIVE_SERDE}: the columns are spelled as a metastore gives them to the reader. */
  static final String EXACT_NAMES = "avro.exact-names";

  /** Set by the coordinator: the schema of whichever option gives one. */
  static final String RESOLVED_SCHEMA = "avro.resolved-schema";

  /** Set by the coordinator: the zone of its host, in which Hive's calendar applies. */
  static final String TIME_ZONE = "avro.timezone";

  static final String RECORD_NAME = "recordname";
  static final String RECORD_NAMESPACE = "recordnamespace";

  private AvroOptions() {}

  /** Hive's value {@code none} unsets an option. */
  static Optional<String> findValue(FileOptions options, String name) {
    return options.get(name).filter(value -> !value.equals("none"));
  }
}
