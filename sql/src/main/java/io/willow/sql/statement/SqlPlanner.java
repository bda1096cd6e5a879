package io.willow.sql.statement;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.node.JobPlan;
import io.willow.spi.TableChange;
import io.willow.spi.TableSpec;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlannedStatement.IfExists;
import io.willow.sql.PlanningContext;
import io.willow.sql.StatementSummary;
import io.willow.sql.TargetFiles;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.TimestampParameters;
import io.willow.sql.parser.MultiInserts;
import io.willow.sql.parser.ParsedQuery;
import io.willow.sql.parser.ParsedStatement;
import io.willow.sql.parser.RowScopes;
import io.willow.sql.parser.SessionSettings;
import io.willow.sql.parser.Statement;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.parser.TableScope;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Plans SQL statements. A plan depends only on the text and the {@link PlanningContext}. */
public final class SqlPlanner {
  private SqlPlanner() {}

  /** Parses a statement without the catalog. Throws {@link WillowException} if it is invalid. */
  public static StatementSummary summarizeStatement(String sql, Map<String, String> parameters) {
    return limitRecursion(
        () -> {
          ParsedStatement parsed = StatementParser.parseStatement(sql, parameters);
          Statement statement = parsed.statement();

          return new StatementSummary(
              statement.target(),
              Lists.union(statement.listInputs(), listNamesOfLaterBranches(sql, parameters)),
              statement instanceof Statement.Drop,
              statement instanceof Statement.CreateView,
              statement instanceof Statement.ChangeTable(_, TableChange.Rename(String name))
                  ? name
                  : null,
              RowScopes.findReadScopes(statement),
              RowScopes.findWriteScope(statement),
              keepsRows(statement),
              statement instanceof Statement.Insert insert && insert.overwrite()
                  ? new StatementSummary.Overwrite(
                      insert.partitionConstants().size(),
                      !insert.partitionConstants().keySet().containsAll(insert.partitionColumns()),
                      parsed
                          .session()
                          .getSettings()
                          .findValue(SessionSettings.OVERWRITE_MODE)
                          .orElse(null))
                  : null,
              findTargetFiles(statement),
              statement.query() instanceof ParsedQuery query
                  ? query.findImpliedTables()
                  : Map.of());
        });
  }

  /**
   * The job that checks the later branches of a multi-insert needs their tables in its snapshot.
   */
  private static List<String> listNamesOfLaterBranches(String sql, Map<String, String> parameters) {
    return MultiInserts.listLaterBranches(sql).stream()
        .map(branch -> StatementParser.parseStatement(branch.get(), parameters).statement())
        .flatMap(
            branch ->
                Stream.concat(branch.listInputs().stream(), Stream.ofNullable(branch.target())))
        .distinct()
        .toList();
  }

  private static boolean keepsRows(Statement statement) {
    return switch (statement) {
      case Statement.Insert insert -> !insert.overwrite();
      case Statement.DeletePartitions delete -> !delete.partitions().contains(Map.of());
      default -> findTargetFiles(statement).keepsLocations();
    };
  }

  private static TargetFiles findTargetFiles(Statement statement) {
    return switch (statement) {
      case Statement.CreateTable create -> declareFiles(create.spec(), create.ifExists());
      case Statement.CreateTableLike create -> declareFiles(create.spec(), create.ifExists());
      case Statement.WriteDirectory write -> new TargetFiles(List.of(write.target()), false, true);
      case Statement.Insert _ -> TargetFiles.OF_INSERT;
      case Statement.AddPartitions add ->
          new TargetFiles(List.copyOf(add.locations().values()), true, false);
      case Statement.ChangeTable(_, TableChange.SetLocation(String location)) ->
          new TargetFiles(List.of(location), true, false);
      case Statement.CreateView view ->
          new TargetFiles(List.of(), view.ifExists() == IfExists.KEEP, false);
      case Statement.Drop _ -> TargetFiles.NONE;
      default -> new TargetFiles(List.of(), true, false);
    };
  }

  /** The files of an Iceberg table cannot be read by path. */
  private static TargetFiles declareFiles(TableSpec spec, IfExists ifExists) {
    return new TargetFiles(
        spec.location() instanceof String location && !spec.format().equals("iceberg")
            ? List.of(location)
            : List.of(),
        ifExists == IfExists.KEEP,
        spec.hasQuery());
  }

  /** Throws {@link WillowException} if the statement is invalid. */
  public static PlannedStatement planStatement(String sql, PlanningContext context) {
    return limitRecursion(
        () -> {
          ParsedStatement parsed = StatementParser.parseStatement(sql, context.getParameters());
          Supplier<PlannedStatement> planner =
              () ->
                  new StatementPlanner(context, parsed.session()).planStatement(parsed.statement());
          return parsed
              .session()
              .getSettings()
              .createDialect(context.getStartTime())
              .runInScope(() -> TimestampParameters.planWithInferredTypes(sql, planner));
        });
  }

  /** Returns the session time zone of a statement that {@link #planStatement} accepts. */
  public static String findTimeZone(String sql, Map<String, String> parameters) {
    return StatementParser.parseStatement(sql, parameters)
        .session()
        .getSettings()
        .createDialect(Instant.EPOCH)
        .timeZone();
  }

  /** Plans the rewriting of some files of {@code target}, which make up the table {@code files}. */
  public static JobPlan planCompaction(
      String target, String files, String order, PlanningContext context) {
    ParsedStatement parsed =
        StatementParser.parseStatement(
            "TABLE " + TableScope.quoteName(files) + (order.isEmpty() ? "" : " ORDER BY " + order),
            Map.of());
    return new StatementPlanner(context, parsed.session())
        .planCopy(target, requireNonNull(parsed.statement().query()));
  }

  /** The generated parser recurses on prefix operators and CASE, and has no depth limit. */
  private static <T> T limitRecursion(Supplier<T> action) {
    try {
      return action.get();
    } catch (StackOverflowError overflow) {
      throw new WillowException(ErrorCode.LIMIT_EXCEEDED, "The statement is nested too deeply");
    }
  }
}
