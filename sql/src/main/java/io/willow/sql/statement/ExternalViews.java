package io.willow.sql.statement;

import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.spi.ExternalView;
import io.willow.sql.binder.ViewOutputs;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Converts between the views of other engines' catalogs and the text that Willow stores. */
public final class ExternalViews {
  /** Spark also captures settings of its execution, and defaults that only DDL applies. */
  private static final Pattern VIEW_SETTING =
      Pattern.compile("spark\\.sql\\.(?!defaultCatalog|sources\\.|catalog\\.)[\\w.]+=[\\w./+:-]+");

  private ExternalViews() {}

  /** Returns the text under which Willow's own catalog would store {@code view}. */
  public static String formatText(ExternalView view) {
    String session =
        (view.database().isEmpty() ? "" : "USE " + TableScope.quoteName(view.database()) + "; ")
            + view.settings().entrySet().stream()
                .map(String::valueOf)
                .filter(
                    setting ->
                        VIEW_SETTING.matcher(setting).matches()
                            || setting.startsWith(SessionSettings.DEFAULT_FILE_SYSTEM + "="))
                .map(setting -> "SET " + setting + "; ")
                .collect(Collectors.joining());
    var created =
        (Statement.CreateView)
            StatementParser.parseStatement(session + "CREATE VIEW v AS SELECT 1", Map.of())
                .statement();
    // The line break ends a trailing comment.
    return created.prefix()
        + (view.bindsSchema() ? "SET " + SessionSettings.BINDS_SCHEMA + "=true; " : "")
        + (view.queryColumns().isEmpty() ? "" : ViewOutputs.formatSetting(view.queryColumns()))
        + "SELECT * FROM ("
        + view.query().replaceFirst(";\\s*$", "")
        + "\n) AS v("
        + String.join(", ", Lists.map(view.schema().names(), TableScope::quoteName))
        + ")";
  }

  /** Returns the tables and views that {@code view} names; none if its text is not supported. */
  public static List<String> listInputs(ExternalView view) {
    try {
      return StatementParser.parseView(formatText(view)).listTableNames();
    } catch (WillowException reportedByItsReaders) {
      return List.of();
    }
  }

  static ExternalView describeView(
      String text,
      ParsedQuery query,
      List<String> queryColumns,
      Schema schema,
      Map<String, String> stringTypes) {
    Map<String, String> settings = new TreeMap<>(query.getSettings().values());
    settings.entrySet().removeIf(setting -> !VIEW_SETTING.matcher(setting.toString()).matches());
    settings.putIfAbsent("spark.sql.ansi.enabled", "true");
    settings.putIfAbsent("spark.sql.session.timeZone", query.getSettings().getCurrentTimeZone());
    return new ExternalView(
        text, query.getScope().database(), settings, queryColumns, schema, stringTypes, false);
  }
}
