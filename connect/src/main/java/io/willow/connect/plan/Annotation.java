package io.willow.connect.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/**
 * What Spark fixes when a DataFrame is created, and a client's plan lacks. The session records it
 * at the DataFrame's first use. A stored plan has it in the relation's unused {@code source_info},
 * which neither an earlier release nor the name of a cache takes into account.
 */
@SuppressWarnings("deprecation") // No client sets source_info.
public enum Annotation {
  /** The files of each path of a reader, separated by commas. */
  LISTINGS,

  /** The paths of a reader inside a cache, one in each line. No stored plan has them. */
  CACHED_PATHS,

  /** The seed of a result of spark.sql. The client keeps it, so the session has no record. */
  RANDOM_SEED,

  /** Marks a limit whose rows have been written, so that a query must return the same ones. */
  WRITTEN_LIMIT,

  /** Marks a DataFrame that has been cached, so that random values stay after unpersist(). */
  WAS_CACHED,

  /** The values of a pivot that lists none. The stored plan has them in the pivot itself. */
  PIVOT_VALUES,

  /** The names of a temporary view's columns at its creation, each followed by a NUL character. */
  VIEW_COLUMNS;

  /** Stands for a path that has too many files. */
  public static final String NO_LISTING = "*";

  /** Returns the key of this annotation of {@code relation} in the session's records. */
  public String formatKey(Relation relation) {
    // A client process that resumes a session starts its plan ids again.
    Read.DataSource source = relation.getRead().getDataSource();
    return "%s/%d/%x"
        .formatted(
            name(),
            relation.getCommon().getPlanId(),
            List.of(
                    relation.getLimit().getLimit(),
                    List.copyOf(source.getPathsList()),
                    source.getOptionsOrDefault("path", ""),
                    this == PIVOT_VALUES ? relation.getSerializedSize() : 0)
                .hashCode());
  }

  /** Adds the {@code records} of a session to the relations in {@code root}. */
  static <T extends Message> T annotateRelations(T root, Map<String, String> records) {
    return records.isEmpty()
        ? root
        : Messages.replaceRelations(
            root,
            relation -> !listRecorded(relation, records).isEmpty(),
            relation -> {
              Relation annotated = relation;
              for (Annotation annotation : listRecorded(relation, records)) {
                annotated =
                    annotation.addValue(
                        annotated, records.getOrDefault(annotation.formatKey(relation), ""));
              }
              return annotated;
            });
  }

  private static List<Annotation> listRecorded(Relation relation, Map<String, String> records) {
    return Stream.of(LISTINGS, WRITTEN_LIMIT, WAS_CACHED)
        .filter(_ -> relation.getCommon().hasPlanId())
        .filter(annotation -> records.containsKey(annotation.formatKey(relation)))
        .toList();
  }

  public Relation addValue(Relation relation, String value) {
    Relation.Builder annotated = relation.toBuilder();
    annotated
        .getCommonBuilder()
        .setSourceInfo(
            relation.getCommon().getSourceInfo()
                + "\n"
                + getPrefix()
                + URLEncoder.encode(value, UTF_8));
    return annotated.build();
  }

  @Nullable String findValue(Relation relation) {
    return relation
        .getCommon()
        .getSourceInfo()
        .lines()
        .filter(line -> line.startsWith(getPrefix()))
        .findFirst()
        .map(line -> URLDecoder.decode(line.substring(getPrefix().length()), UTF_8))
        .orElse(null);
  }

  /** Returns a value of {@link #VIEW_COLUMNS}. */
  public static String joinNames(List<String> names) {
    return String.join("\0", names) + "\0".repeat(Math.min(1, names.size()));
  }

  static List<String> splitNames(String value) {
    List<String> parts = List.of(value.split("\0", -1));
    return parts.subList(0, parts.size() - 1);
  }

  private String getPrefix() {
    return "willow." + name() + "=";
  }
}
