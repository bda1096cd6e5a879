package io.willow.sql.statement;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.node.JobPlan;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlanningContext;
import io.willow.sql.StatementSummary;
import io.willow.sql.analysis.StatementAnalyzer;
import io.willow.sql.logical.TimestampParameters;
import io.willow.sql.parser.ParsedStatement;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.script.MultiInserts;
import io.willow.sql.session.Session;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Plans SQL statements. A plan depends only on the statement, its session and the {@link
 * PlanningContext}.
 */
public final class SqlPlanner {
  /** With this parameter, result rows have their dates, timestamps and intervals as integers. */
  public static final String NUMERIC_TIMES = "willow.result.numericTimes";

  private SqlPlanner() {}

  /** Returns the columns of a query, which is bound but not optimized. */
  public static Schema describeQuery(ParsedStatement parsed, PlanningContext context) {
    if (!(parsed.statement() instanceof Statement.Select select)) {
      throw new WillowException(ErrorCode.INVALID_QUERY, "Only a query has a schema");
    }
    return limitRecursion(
        () ->
            parsed
                .session()
                .getSettings()
                .createDialect(context.getStartTime())
                .runInScope(
                    () ->
                        JobPlanner.getSchema(
                            new JobPlanner(context)
                                .bindQuery(parsed.session().wrapQuery(select.query())))));
  }

  /** Parses a statement without the catalog. Throws {@link WillowException} if it is invalid. */
  public static StatementSummary summarizeStatement(String sql, Map<String, String> parameters) {
    return limitRecursion(
        () -> {
          ParsedStatement parsed = StatementParser.parseStatement(sql, parameters);

          return StatementAnalyzer.summarizeStatement(
              parsed.statement(), parsed.session(), listNamesOfLaterBranches(sql, parameters));
        });
  }

  /** Summarizes a statement that no text stands behind. */
  public static StatementSummary summarizeStatement(ParsedStatement parsed) {
    return limitRecursion(
        () ->
            StatementAnalyzer.summarizeStatement(parsed.statement(), parsed.session(), List.of()));
  }

  /**
   * The job that checks the later branches of a multi-insert needs their tables in its snapshot.
   */
  private static List<String> listNamesOfLaterBranches(String sql, Map<String, String> parameters) {
    return MultiInserts.parseCheckedClauses(sql, parameters).stream()
        .skip(1)
        .flatMap(
            branch ->
                Stream.concat(
                    StatementAnalyzer.listInputs(branch.statement(), branch.session()).stream(),
                    Stream.ofNullable(branch.statement().target())))
        .distinct()
        .toList();
  }

  /** Parses and plans the text of a job. Throws {@link WillowException} if it is invalid. */
  public static PlannedStatement planStatement(String sql, PlanningContext context) {
    ParsedStatement parsed =
        limitRecursion(() -> StatementParser.parseStatement(sql, context.getParameters()));
    return planStatement(parsed.statement(), parsed.session(), context);
  }

  /**
   * The entry point of the planner. Throws {@link WillowException} if the statement is invalid.
   *
   * @param session has begun the statement, with an empty source if no text stands behind it
   */
  public static PlannedStatement planStatement(
      Statement statement, Session session, PlanningContext context) {
    Supplier<PlannedStatement> planner =
        () -> StatementPlanner.create(statement, session, context).planStatement(statement);
    return limitRecursion(
        () ->
            session
                .getSettings()
                .createDialect(context.getStartTime())
                .runInScope(
                    () ->
                        TimestampParameters.planWithInferredTypes(session.streamTexts(), planner)));
  }

  /** Plans the rewriting of some files of {@code target}, which make up the table {@code files}. */
  public static JobPlan planCompaction(
      String target, String files, String order, PlanningContext context) {
    ParsedStatement parsed =
        StatementParser.parseStatement(
            "TABLE " + TableScope.quoteName(files) + (order.isEmpty() ? "" : " ORDER BY " + order),
            Map.of());
    return StatementPlanner.create(parsed.statement(), parsed.session(), context)
        .planCopy(target, parsed.session().wrapQuery(requireNonNull(parsed.statement().query())));
  }

  /** The generated parser recurses on prefix operators and CASE, and has no depth limit. */
  public static <T> T limitRecursion(Supplier<T> action) {
    try {
      return action.get();
    } catch (StackOverflowError overflow) {
      throw new WillowException(ErrorCode.LIMIT_EXCEEDED, "The statement is nested too deeply");
    }
  }
}
