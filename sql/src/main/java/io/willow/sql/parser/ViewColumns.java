package io.willow.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser.AddTableColumnsContext;

/**
 * Keeps the columns that a script adds to a table out of the stars of its earlier temporary views.
 * Each job binds those views anew, so the later jobs get a SET statement that names the columns.
 */
final class ViewColumns {
  static final String SETTING_PREFIX = "willow.addedColumns.";

  record Addition(String table, Pattern columnNames) {}

  private ViewColumns() {}

  /** Returns the statement for the later jobs, with its semicolon. */
  static String formatSetting(AddTableColumnsContext tree, ParseContext context, Session session) {
    String table = session.readTarget(tree.identifierReference(), context);
    String names =
        tree.columns.qualifiedColTypeWithPosition().stream()
            .map(column -> Pattern.quote(String.join(".", context.readParts(column.name))))
            .collect(joining("|"));
    return "SET " + SETTING_PREFIX + encodeText(table) + "=" + encodeText(names) + ";";
  }

  private static String encodeText(String text) {
    return URLEncoder.encode(text, UTF_8).replace("-", "%2D");
  }

  /** Returns the addition that the setting {@code name} describes. */
  static Addition parseSetting(String name, String value) {
    return new Addition(
        URLDecoder.decode(name.substring(SETTING_PREFIX.length()), UTF_8),
        Pattern.compile(
            URLDecoder.decode(value, UTF_8), Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE));
  }
}
