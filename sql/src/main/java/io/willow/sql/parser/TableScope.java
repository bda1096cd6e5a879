package io.willow.sql.parser;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Resolves table names. The catalog is flat: {@code logs.events} is one name with a dot. The
 * default catalog and the default database are left out of names.
 *
 * @param database the qualifier of names that have none, or empty
 */
public record TableScope(String database, Map<String, ParsedQuery> temporaryViews) {
  private static final String PATH_PREFIX = "parquet.";

  /** Returns the lower-case name of a temporary view or catalog entry, or that of a path. */
  public String resolveName(List<String> parts) {
    String pathName = PATH_PREFIX + parts.getLast();
    if (String.join(".", parts).equalsIgnoreCase(pathName) && findPath(pathName).isPresent()) {
      return pathName;
    }
    if (parts.size() > 1) {
      return qualifyName(resolveDatabase(parts.subList(0, parts.size() - 1)), parts.getLast());
    }
    String name = joinName(parts);
    return name.contains(".") || temporaryViews.containsKey(name)
        ? name
        : qualifyName(database, name);
  }

  private static String qualifyName(String database, String name) {
    return joinName(database.isEmpty() ? List.of(name) : List.of(database, name));
  }

  /** Returns the qualifier of the names in a database, which is empty for the default one. */
  static String resolveDatabase(List<String> parts) {
    return joinName(parts).replaceFirst("^spark_catalog(\\.|$)", "").replaceFirst("^default$", "");
  }

  public static String quoteName(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  public static String joinName(List<String> parts) {
    return String.join(".", parts).toLowerCase(Locale.ROOT);
  }

  /** Returns the location in a name that a query wrote as {@code parquet.`location`}. */
  public static Optional<String> findPath(String name) {
    return name.startsWith(PATH_PREFIX) && name.contains("/")
        ? Optional.of(name.substring(PATH_PREFIX.length()))
        : Optional.empty();
  }
}
