package io.willow.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.QueryNode;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser.AddTableColumnsContext;

/**
 * Keeps the columns that a script adds to a table out of the stars of its earlier temporary views.
 * Each job binds those views anew, so the later jobs get a SET statement that names the columns.
 */
final class ViewColumns {
  static final String SETTING_PREFIX = "willow.addedColumns.";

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

  static void applySetting(String name, String value, Map<String, ParsedQuery> views) {
    String table = URLDecoder.decode(name.substring(SETTING_PREFIX.length()), UTF_8);
    String otherNames = "(?s)(?!(?:" + URLDecoder.decode(value, UTF_8) + ")\\z).*";
    views.replaceAll(
        (_, view) -> {
          QueryNode root = view.getRoot();
          return view.hasStar() && view.listTableNames().contains(table)
              ? view.withRoot(
                  QueryNode.Select.create(
                      root.span(),
                      List.of(
                          new ExpressionNode.Star(root.span(), List.of(), List.of(), otherNames)),
                      root))
              : view;
        });
  }
}
