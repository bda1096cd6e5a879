package io.willow.plan.file;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The names of the options in a table's OPTIONS and TBLPROPERTIES. */
public final class TableOptions {
  /** Marks the files that a query reads by their path. Unlike a table's, that path must exist. */
  public static final String REQUIRES_PATH = "willow.requires-path";

  /** Limits a read to the files that its path had earlier. See {@code FileConnector}. */
  public static final String LISTING = "willow.listing";

  /** Gives a text column without values the type BINARY, which inference never yields otherwise. */
  public static final String MARKS_UNKNOWN_TYPES = "willow.marks-unknown-types";

  /**
   * The zone of the timestamps in Hive's delimited text. The default is the session's, in which
   * existing files were written, although Hive's serializer uses that of its JVM.
   */
  public static final String HIVE_TEXT_ZONE = "serialization.timezone";

  /** Marks a Hive table of Parquet files, whose timestamps Hive before 3.1 reads only as INT96. */
  public static final String HIVE_PARQUET = "parquet.hive-serde";

  /** Matches ORC columns by position. As a session's setting, it is the default of each table. */
  public static final String ORC_POSITIONAL = "orc.force.positional.evolution";

  private static final Map<String, String> ALIASES =
      Map.of(
          "codec", "compression",
          "delimiter", "sep",
          "charset", "encoding",
          "serialization.encoding", "encoding",
          "line.delim", "linesep",
          "colelction.delim", "collection.delim",
          "spark.sql.parquet.binaryasstring", "binaryasstring",
          "spark.sql.orc.mergeschema", "mergeschema",
          "spark.sql.parquet.mergeschema", "mergeschema");

  private TableOptions() {}

  /** Returns the same text for all spellings and aliases of an option. */
  public static String getCanonicalName(String name) {
    String lowerName = name.toLowerCase(Locale.ROOT);
    return ALIASES.getOrDefault(lowerName, lowerName);
  }

  /**
   * Returns whether {@code columns} have a TIMESTAMP, which Hive's serializers store their own way.
   */
  public static boolean hasTimestamp(List<Field> columns) {
    return columns.stream()
        .anyMatch(
            column ->
                column.type().equals(DataType.TIMESTAMP) || hasTimestamp(column.type().children()));
  }
}
