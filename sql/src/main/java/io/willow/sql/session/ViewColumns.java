package io.willow.sql.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.willow.sql.logical.Lists;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the stars of temporary views as they were when a script changes their tables. Each job
 * binds those views anew, so the later jobs get a SET statement that describes the change.
 */
public final class ViewColumns {
  private static final String ADDITION_PREFIX = "willow.addedColumns.";
  private static final String REPLACEMENT_PREFIX = "willow.formerSchema.";
  private static final String PIN_PREFIX = "willow.viewColumns.";

  /** Names the view whose query gives its own column names, for {@link #formatPin}. */
  static final String PROBED_VIEW = "willow.probedView";

  private static final Pattern REPLACEMENT_STATEMENT =
      Pattern.compile(
          "SET (?:"
              + Pattern.quote(REPLACEMENT_PREFIX)
              + "|"
              + Pattern.quote(PIN_PREFIX)
              + ")[^;\\s]*+;");

  public sealed interface Change {
    String table();
  }

  public record Addition(String table, Pattern columnNames) implements Change {}

  /** Any other change. Its job logs the table's former schema under {@code schemaKey}. */
  public record Replacement(String table, String schemaKey) implements Change {}

  private ViewColumns() {}

  /** Returns the statement for the later jobs, with its semicolon. */
  public static String formatAddition(String table, List<String> columns) {
    String names = columns.stream().map(Pattern::quote).collect(joining("|"));
    return "SET " + ADDITION_PREFIX + encodeText(table) + "=" + encodeText(names) + ";";
  }

  public static String formatSetting(Replacement replacement) {
    return "SET "
        + REPLACEMENT_PREFIX
        + encodeText(replacement.table)
        + "="
        + replacement.schemaKey
        + ";";
  }

  /**
   * Returns the statement that fixes the names of the query's columns in the view with {@code key},
   * whoever changes its tables.
   */
  public static String formatPin(String key, List<String> names) {
    return names.stream()
        .map(ViewColumns::encodeText)
        .collect(joining(",", "SET " + PIN_PREFIX + key + "=", ";"));
  }

  /** Returns the statement after which the view with {@code key} has its query's column names. */
  public static String formatProbeSetting(String key) {
    return "SET " + PROBED_VIEW + "=" + key + ";";
  }

  /** Returns a query without rows, whose columns have the names for {@link #formatPin}. */
  public static String formatProbe(String view, String key) {
    return formatProbeSetting(key)
        + CachedViews.EMPTY.formatStatement()
        + "TABLE %s LIMIT 0".formatted(TableScope.quoteName(view));
  }

  /** Returns the key of the view that the setting {@code name} pins, or null. */
  static @Nullable String findPinnedKey(String name) {
    return name.startsWith(PIN_PREFIX) ? name.substring(PIN_PREFIX.length()) : null;
  }

  static List<String> parsePin(String value) {
    return Lists.map(List.of(value.split(",", -1)), name -> URLDecoder.decode(name, UTF_8));
  }

  public static String removeReplacements(String sql) {
    return REPLACEMENT_STATEMENT.matcher(sql).replaceAll("");
  }

  public static boolean containsSetting(String text) {
    return text.contains(ADDITION_PREFIX)
        || text.contains(REPLACEMENT_PREFIX)
        || text.contains(PIN_PREFIX);
  }

  public static String encodeText(String text) {
    return URLEncoder.encode(text, UTF_8).replace("-", "%2D");
  }

  /** Returns the change that the setting {@code name} describes, or null for any other setting. */
  public static @Nullable Change parseSetting(String name, String value) {
    if (name.startsWith(REPLACEMENT_PREFIX)) {
      return new Replacement(
          URLDecoder.decode(name.substring(REPLACEMENT_PREFIX.length()), UTF_8), value);
    }
    if (!name.startsWith(ADDITION_PREFIX)) {
      return null;
    }
    return new Addition(
        URLDecoder.decode(name.substring(ADDITION_PREFIX.length()), UTF_8),
        Pattern.compile(
            URLDecoder.decode(value, UTF_8), Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE));
  }
}
