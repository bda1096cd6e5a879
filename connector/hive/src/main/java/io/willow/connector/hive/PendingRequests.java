package io.willow.connector.hive;

import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A table's record of unanswered requests that nothing can invalidate. They could undo a later
 * commit, so Willow refuses the changes that they concern until a user removes the parameter.
 */
final class PendingRequests {
  /** Has {@link #WHOLE_TABLE}, or the name of one partition on each line. */
  static final String PARAMETER = "willow.pending-request";

  /**
   * Has the name and the location of one partition on each line. A delayed removal of its
   * statistics would restore that location, and harms nothing else.
   */
  static final String LOCATIONS_PARAMETER = "willow.pending-locations";

  private static final String LOCATION_SEPARATOR = "\t";
  private static final String WHOLE_TABLE = "table";

  /** The length of a parameter's value in the databases of older metastores. */
  private static final int MAX_LENGTH = 4000;

  private PendingRequests() {}

  /** A delayed alteration replaces the entry, and so removes the record itself. */
  static Table addAlteration(Table table) {
    return replaceSubjects(table, Set.of(WHOLE_TABLE));
  }

  static Table addPartitions(Table table, Collection<String> names) {
    Set<String> subjects = listSubjects(table);
    subjects.addAll(names);
    return replaceSubjects(table, subjects);
  }

  static Table removePartitions(Table table, Collection<String> names) {
    Set<String> subjects = listSubjects(table);
    names.forEach(subjects::remove);
    return replaceSubjects(table, subjects);
  }

  private static Set<String> listSubjects(Table table) {
    return new TreeSet<>(table.getParameters().getOrDefault(PARAMETER, "").lines().toList());
  }

  private static Table replaceSubjects(Table table, Set<String> subjects) {
    String value = String.join("\n", subjects);
    Table changed = table.deepCopy();
    changed.getParameters().remove(PARAMETER);
    if (!value.isEmpty()) {
      changed.putToParameters(PARAMETER, value.length() > MAX_LENGTH ? WHOLE_TABLE : value);
    }
    return changed;
  }

  static String formatLocation(String name, String uri) {
    return name + LOCATION_SEPARATOR + uri;
  }

  /** Puts {@code lines} first, and omits those that exceed the length of a parameter. */
  static Table addLocations(Table table, String lines) {
    StringBuilder value = new StringBuilder();
    Stream.concat(
            lines.lines(), table.getParameters().getOrDefault(LOCATIONS_PARAMETER, "").lines())
        .distinct()
        .takeWhile(line -> value.length() + line.length() < MAX_LENGTH)
        .forEachOrdered(line -> value.append(line).append('\n'));
    Table changed = table.deepCopy();
    changed.putToParameters(LOCATIONS_PARAMETER, value.toString());
    return changed;
  }

  /** {@code uris} has the locations of the partitions that a job adds, by name. */
  static void checkLocations(Metastore metastore, Table table, Map<String, String> uris) {
    for (String line :
        table.getParameters().getOrDefault(LOCATIONS_PARAMETER, "").lines().toList()) {
      String[] parts = line.split(LOCATION_SEPARATOR, 2);
      if (parts.length == 2
          && uris.get(parts[0]) instanceof String uri
          && !metastore.isSameLocation(uri, parts[1])) {
        throw new WillowException(
            ErrorCode.INVALID_QUERY,
            "The metastore may still apply an earlier job's unanswered request, which would move partition %s of table %s back to %s. %s"
                .formatted(
                    parts[0],
                    TableKey.fromTable(table),
                    parts[1],
                    formatAdvice(table, LOCATIONS_PARAMETER)));
      }
    }
  }

  static void checkTable(Table table) {
    checkPartitions(table, List.of());
  }

  /** A request for a partition would also meet a later table of that name. */
  static void checkName(Table table) {
    checkPartitions(table, listSubjects(table));
  }

  static void checkPartitions(Table table, Collection<String> names) {
    for (String subject : listSubjects(table)) {
      if (subject.equals(WHOLE_TABLE) || names.contains(subject)) {
        throw new WillowException(
            ErrorCode.INVALID_QUERY,
            "The metastore may still apply an earlier job's unanswered request for %stable %s, which would undo this change. %s"
                .formatted(
                    subject.equals(WHOLE_TABLE) ? "" : "partition " + subject + " of ",
                    TableKey.fromTable(table),
                    formatAdvice(table)));
      }
    }
  }

  static String formatAdvice(Table table) {
    return formatAdvice(table, PARAMETER);
  }

  private static String formatAdvice(Table table, String parameter) {
    return "Restart the metastore, or wait until it has finished its requests. Then run %s %s UNSET TBLPROPERTIES ('%s')"
        .formatted(
            ViewEntries.isView(table) ? "in Spark ALTER VIEW" : "ALTER TABLE",
            TableKey.fromTable(table),
            parameter);
  }
}
