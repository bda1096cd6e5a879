package io.willow.sql.migration;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.CatalogEntry;
import io.willow.sql.PlanningContext;
import io.willow.sql.binder.ExpressionNames;
import io.willow.sql.binder.QueryBinder;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.ParsedStatement;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.parser.StatementSplitter;
import io.willow.sql.script.BranchMarkers;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.statement.SqlPlanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the current SQL of a view or job of an earlier semantics version, or rejects it with the
 * remedy. It runs whenever such a text is planned, because some rules depend on the column types.
 * The stored text never changes: a job's commit id is derived from it.
 */
public final class SqlMigration {
  private static final String REMEDY_PREFIX = ". An earlier release ";
  private static final String JOB_REMEDY =
      "accepted this job. Check it against the upgrade notes, and submit it again or retry its run";

  /** These had no effect before semantics version 4, so they precede the statement of a job. */
  private static final Pattern FORMER_MAINTENANCE =
      Pattern.compile(
          "(?is)(CREATE\\s+(DATABASE|SCHEMA|NAMESPACE)|(MSCK\\s+)?REPAIR\\s+TABLE|ALTER\\s+(TABLE|VIEW)\\s+(`[^`]*+`|[^\\s`])++\\s+(RECOVER\\s+PARTITIONS|ADD\\s+(IF\\s+NOT\\s+EXISTS\\s+)?PARTITION\\s*\\((?!.*\\)\\s*LOCATION\\b))).*");

  private SqlMigration() {}

  /** Returns whether the stored view {@code sql} must be migrated before it can be parsed. */
  public static boolean needsRewrite(String sql, int semanticsVersion) {
    return Semantics.findForView(sql, semanticsVersion).isAtMost(Semantics.VERSION_2);
  }

  /** The entry migrates the text once, and only if a statement reads the view. */
  public static CatalogEntry.View createViewEntry(
      String name,
      String sql,
      int semanticsVersion,
      List<DataType> columnTypes,
      PlanningContext context) {
    Semantics semantics = Semantics.findForView(sql, semanticsVersion);
    if (!needsRewrite(sql, semanticsVersion)) {
      return new CatalogEntry.View(() -> addNameSetting(sql, semantics), columnTypes);
    }
    String remedy =
        "stored the view "
            + name
            + ". Check its text ('table describe') against the upgrade notes, and run CREATE OR REPLACE VIEW";
    List<String> migrated = new ArrayList<>(1);
    return new CatalogEntry.View(
        () -> {
          if (migrated.isEmpty()) {
            migrated.add(
                addRemedy(
                    remedy, () -> migrateView(addNameSetting(sql, semantics), semantics, context)));
          }
          return migrated.getFirst();
        },
        // The columns of a view of version 0.1 follow the types of its tables.
        semantics == Semantics.VERSION_2 ? columnTypes : List.of());
  }

  /** The text and the readers of a view may refer to the names that its columns had. */
  private static String addNameSetting(String sql, Semantics semantics) {
    return semantics != Semantics.CURRENT && sql.contains("[")
        ? "SET " + ExpressionNames.LEGACY_SUBSCRIPT_NAMES + "=true;" + sql
        : sql;
  }

  private static String migrateView(String sql, Semantics semantics, PlanningContext context) {
    ScriptMigration migration = new ScriptMigration(splitStatements(sql), semantics, Map.of());
    semantics.listSettings().forEach(migration::addSetting);
    migration.rewriteQueries(
        context,
        parsed -> {
          ParsedQuery query =
              parsed.session().wrapQuery(requireNonNull(parsed.statement().query()));
          query
              .getSettings()
              .createDialect(context.getStartTime())
              .runInScope(() -> QueryBinder.bindQuery(query, context, new ColumnAllocator()));
        });
    return migration.formatText();
  }

  /** Returns the settings of a job beneath its run's parameters. */
  public static Map<String, String> listJobDefaults(
      int semanticsVersion, Map<String, String> clusterDefaults) {
    Semantics semantics = Semantics.findForJob(semanticsVersion);
    Map<String, String> defaults =
        new HashMap<>(
            semantics == Semantics.VERSION_1
                ? Map.of(SessionSettings.OVERWRITE_MODE, "dynamic")
                : clusterDefaults);
    defaults.putAll(semantics.listSettings());
    return defaults;
  }

  /** Returns a text with the job's session. Unlike {@link #migrateJob}, it loads no table. */
  public static String migrateJobSyntax(
      String sql, int semanticsVersion, Map<String, String> parameters) {
    Semantics semantics = Semantics.findForJob(semanticsVersion);
    if (semantics == Semantics.CURRENT) {
      return sql;
    }
    List<String> statements = splitStatements(sql);
    List<String> current =
        Lists.map(
            statements,
            text ->
                FORMER_MAINTENANCE.matcher(text.replaceAll("\\s*+\\.\\s*+", ".")).matches()
                    ? "ANALYZE TABLES COMPUTE STATISTICS"
                    : text);
    if (semantics == Semantics.VERSION_3 && current.equals(statements)) {
      return sql;
    }
    return (semantics == Semantics.VERSION_3
            ? String.join(";\n", current)
            : new ScriptMigration(current, semantics, parameters).formatText())
        + extractMarker(sql);
  }

  /**
   * @param target the name that the job has locked
   * @param context has the parameters of the job over {@link #listJobDefaults}
   */
  public static String migrateJob(
      String sql, int semanticsVersion, @Nullable String target, PlanningContext context) {
    Semantics semantics = Semantics.findForJob(semanticsVersion);
    if (semantics == Semantics.CURRENT) {
      return sql;
    }
    return addRemedy(
        JOB_REMEDY,
        () -> {
          // The maintenance statements are those of version 3 in every earlier one.
          String text = migrateJobSyntax(sql, 3, context.getParameters());
          if (semantics != Semantics.VERSION_3) {
            return migrateJobQueries(text, semantics, target, context) + extractMarker(sql);
          }
          if (text.contains(CachedViews.SETTING + "=CACHE|")) {
            new JobRules(
                    StatementParser.parseStatement(
                        CachedViews.removeStatements(text), context.getParameters()),
                    context)
                .rejectCachedClocks();
          }
          return text;
        });
  }

  private static String migrateJobQueries(
      String sql, Semantics semantics, @Nullable String target, PlanningContext context) {
    ScriptMigration migration =
        new ScriptMigration(splitStatements(sql), semantics, context.getParameters());
    ParsedStatement original = migration.parseText();
    QueryEditor.rejectIf(
        !Objects.equals(original.statement().target(), target), "the target name " + target);
    JobRules rules = new JobRules(original, context);
    if (semantics == Semantics.VERSION_1) {
      rules.rejectVersion1Clauses();
    }
    if (rules.needsStaticOverwrite()) {
      migration.addSetting(SessionSettings.OVERWRITE_MODE, "static");
    }
    migration.rewriteQueries(
        context,
        parsed ->
            new JobRules(parsed, context)
                .rejectVersion2Writes(
                    SqlPlanner.planStatement(parsed.statement(), parsed.session(), context)));
    return migration.formatText();
  }

  /** Throws if a job that attaches or imports files would infer other columns than it did. */
  public static void checkFileInference(int semanticsVersion) {
    if (Semantics.findForJob(semanticsVersion) == Semantics.VERSION_1) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "The inference of columns from files has changed" + REMEDY_PREFIX + JOB_REMEDY);
    }
  }

  /** Returns the current texts of the stored views that {@code names} reach. */
  static Stream<String> streamViewTexts(List<String> names, PlanningContext context) {
    Map<String, Boolean> isViewByName = context.listEntries();
    return context.expandViews(names).stream()
        .filter(name -> isViewByName.getOrDefault(name, false))
        .map(name -> ((CatalogEntry.View) context.findEntry(name).orElseThrow()).query().get());
  }

  /** The semicolon makes the splitter blank the comments of a single statement too. */
  private static List<String> splitStatements(String sql) {
    return Lists.map(StatementSplitter.splitStatements(sql + "\n;"), part -> part.text().strip());
  }

  private static String extractMarker(String sql) {
    return sql.substring(BranchMarkers.removeMarker(sql).length());
  }

  private static String addRemedy(String remedy, Supplier<String> migration) {
    try {
      return migration.get();
    } catch (WillowException e) {
      String message = String.valueOf(e.getMessage());
      boolean mayBeChangedRule =
          Set.of(ErrorCode.UNSUPPORTED, ErrorCode.INVALID_QUERY, ErrorCode.SYNTAX_ERROR)
              .contains(e.code());
      throw mayBeChangedRule && !message.contains(REMEDY_PREFIX)
          ? new WillowException(e.code(), message + REMEDY_PREFIX + remedy, e)
          : e;
    }
  }
}
