package io.willow.sql.session;

import io.willow.columnar.Schema;
import io.willow.spi.TableSpec;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Resolves table names. The catalog is flat: {@code logs.events} is one name with a dot. The
 * default catalog and the default database are left out of names.
 *
 * @param database the qualifier of names that have none, or empty
 * @param usedNames the operands of the USE statements so far
 */
public record TableScope(
    String database, Map<String, ParsedQuery> temporaryViews, Set<String> usedNames) {
  private static final String DEFAULT_CATALOG = "spark_catalog";
  private static final String DEFAULT_DATABASE = "default";
  private static final Pattern METADATA_TABLE =
      Pattern.compile(
          "(?i)snapshots|history|refs|metadata_log_entries|manifests|partitions|(data_|delete_)?files|(branch|tag)_.+");

  public TableScope withViews(Map<String, ParsedQuery> views) {
    return new TableScope(database, views, usedNames);
  }

  /** Returns the lower-case name of a catalog entry, or the name of a path. */
  public String resolveName(List<String> parts) {
    if (findFiles(parts) != null) {
      return formatPathName(parts.getLast());
    }

    List<String> qualifier = parts.subList(0, parts.size() - 1);
    String prefix =
        !qualifier.isEmpty()
            ? resolveInCatalog(qualifier)
            : parts.getLast().contains(".") ? "" : database;
    return joinName(prefix.isEmpty() ? List.of(parts.getLast()) : List.of(prefix, parts.getLast()));
  }

  /** Returns parts that resolve to {@code name} in any scope. */
  public static List<String> createAbsoluteParts(String name) {
    return List.of(DEFAULT_CATALOG, DEFAULT_DATABASE, name);
  }

  public boolean isTemporaryView(List<String> parts) {
    return temporaryViews.containsKey(joinName(parts));
  }

  /**
   * Returns the table in {@code table.snapshots}, {@code table.tag_x} and the like, or null for any
   * other name.
   */
  public @Nullable String findOwningTable(List<String> parts) {
    return parts.size() > 1 && METADATA_TABLE.matcher(parts.getLast()).matches()
        ? resolveName(parts.subList(0, parts.size() - 1))
        : null;
  }

  /** Returns the files that {@code format.`location`} names, or null for any other name. */
  public static @Nullable TableSpec findFiles(List<String> parts) {
    return parts.size() == 2
            && parts
                .getFirst()
                .matches("(?i)parquet|csv|json|text|orc|avro|delta|hudi|xml|binaryfile")
            && parts.getLast().contains("/")
        ? new TableSpec(
            Schema.of(),
            List.of(),
            joinName(parts.subList(0, 1)),
            removeFileScheme(parts.getLast()),
            Map.of(),
            false)
        : null;
  }

  /** Returns the name by which the jobs that write and read a directory are ordered. */
  public static String formatPathName(String location) {
    return removeFileScheme(location).replaceFirst("(?<=.)/$", "");
  }

  public static String removeFileScheme(String location) {
    return location.replaceFirst("^file:(//)?(?=/)", "");
  }

  /** Returns the qualifier of the names in a database, which is empty for the default one. */
  public static String resolveDatabase(List<String> parts) {
    String name = joinName(parts).replaceFirst("^" + DEFAULT_CATALOG + "(\\.|$)", "");
    return name.equals(DEFAULT_DATABASE) ? "" : name;
  }

  /** Like {@link #resolveDatabase}, but a name without a catalog is in the current one. */
  public String resolveInCatalog(List<String> parts) {
    String name = joinName(parts);
    return hasOtherCatalog() && !name.contains(".") && !name.equals(DEFAULT_CATALOG)
        ? getCatalog() + "." + name
        : resolveDatabase(parts);
  }

  /** Returns whether the current catalog is not the default one. */
  public boolean hasOtherCatalog() {
    return database.contains(".");
  }

  public String getCatalog() {
    return hasOtherCatalog() ? database.substring(0, database.indexOf('.')) : DEFAULT_CATALOG;
  }

  /** Returns the qualifier of a resolved name. */
  public static String getDatabase(String name) {
    return name.substring(0, Math.max(0, name.lastIndexOf('.')));
  }

  /** Returns {@code database}, or the name of the default one if it is empty. */
  public static String formatDatabase(String database) {
    return database.isEmpty() ? DEFAULT_DATABASE : database;
  }

  /** Returns whether a resolved name has a catalog of its own. */
  public static boolean hasCatalog(String name) {
    return getDatabase(name).contains(".");
  }

  /** Adds the default catalog and database to a resolved name that lacks them. */
  public static String formatFullName(String name) {
    return hasCatalog(name)
        ? name
        : DEFAULT_CATALOG + "." + (name.contains(".") ? "" : DEFAULT_DATABASE + ".") + name;
  }

  public static String quoteName(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  public static String joinName(List<String> parts) {
    return String.join(".", parts).toLowerCase(Locale.ROOT);
  }
}
