package io.willow.connect.service;

import io.willow.connect.plan.SessionReplay;
import io.willow.connect.plan.Sources;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.TableScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What {@code DESCRIBE EXTENDED} and {@code SHOW TBLPROPERTIES} report about a table.
 *
 * @param partitionColumns empty if the table has a partition transform
 * @param location null for a table in Willow's own storage, whose {@code format} is nominal
 * @param properties ignores the case of its keys
 */
record TableDescription(
    List<String> partitionColumns,
    boolean isPartitioned,
    String format,
    @Nullable String location,
    Map<String, String> properties) {
  static TableDescription describeTable(SessionQueries queries, String name) {
    String table = quoteName(name);
    List<List<?>> rows =
        queries.collectRows(SessionQueries.createSql("DESCRIBE EXTENDED " + table)).rows();
    Map<String, String> details = toMap(listSection(rows, "# Detailed Table Information"));
    List<String> partitionColumns = listPartitionColumns(rows);
    return new TableDescription(
        partitionColumns,
        !partitionColumns.isEmpty() || !listSection(rows, "# Partitioning").isEmpty(),
        details.getOrDefault("Provider", ""),
        details.get("Location"),
        Sources.copyOptions(
            toMap(
                queries
                    .collectRows(SessionQueries.createSql("SHOW TBLPROPERTIES " + table))
                    .rows())));
  }

  static String quoteName(String name) {
    return String.join(".", Lists.map(SessionReplay.splitName(name), TableScope::quoteName));
  }

  /** {@code rows} are those of DESCRIBE. */
  static List<String> listPartitionColumns(List<List<?>> rows) {
    return Lists.map(listSection(rows, "# col_name"), row -> String.valueOf(row.getFirst()));
  }

  private static List<List<?>> listSection(List<List<?>> rows, String heading) {
    return rows.stream()
        .dropWhile(row -> !heading.equals(row.getFirst()))
        .skip(1)
        .takeWhile(row -> !String.valueOf(row.getFirst()).isEmpty())
        .toList();
  }

  private static Map<String, String> toMap(List<List<?>> rows) {
    Map<String, String> values = new HashMap<>();
    rows.forEach(row -> values.put(String.valueOf(row.getFirst()), String.valueOf(row.get(1))));
    return values;
  }
}
