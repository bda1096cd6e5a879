package io.willow.sql.statement;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.node.JobPlan;
import io.willow.plan.node.Stage;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlanningContext;
import io.willow.sql.access.Grant;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.Securables;
import io.willow.sql.session.Session;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.Statement;
import java.util.List;
import java.util.stream.Stream;

/** Validates a statement against the catalog and plans it. */
public record StatementPlanner(PlanningContext context, ParsedQuery session) {
  static StatementPlanner create(Statement statement, Session session, PlanningContext context) {
    ParsedQuery noRows = session.wrapQuery(new QueryNode.InlineTable(new Span(0, 0), List.of()));
    return new StatementPlanner(
        context, statement.isMultiInsertClause() ? noRows.toMultiJob() : noRows);
  }

  public PlannedStatement planStatement(Statement statement) {
    context.checkStatement(statement);
    CreatePlanner creations = new CreatePlanner(context, session);
    InsertPlanner insertions = new InsertPlanner(context, session);
    PartitionPlanner partitions = new PartitionPlanner(context, session);
    AlterPlanner changes = new AlterPlanner(context, session);
    InspectionPlanner inspections = new InspectionPlanner(context, session);
    FunctionPlanner functions = new FunctionPlanner(context, session);
    return switch (statement) {
      case Statement.Select select -> planQuery(session.withRoot(select.query()));
      case Statement.Explain explain -> planExplain(explain);
      case Statement.CreateTable create -> creations.planTable(create);
      case Statement.CreateTableLike like -> creations.planTableLike(like);
      case Statement.StoreCache cache -> creations.planCache(cache);
      case Statement.CreateView view -> creations.planView(view);
      case Statement.WriteDirectory write -> creations.planDirectory(write);
      case Statement.Insert insert -> insertions.planInsert(insert);
      case Statement.DeletePartitions delete -> partitions.planDeletion(delete);
      case Statement.RecoverPartitions recover -> partitions.planRecovery(recover);
      case Statement.AddPartitions add -> partitions.planAddition(add);
      case Statement.ChangeRows change ->
          checkFileQuery(new RowChangePlanner(context, session, change).planChange());
      case Statement.ChangeTable change -> changes.planChange(change.target(), change.change());
      case Statement.DropColumns drop -> changes.planDropColumns(drop);
      case Statement.CallProcedure call -> changes.planCall(call);
      case Statement.Drop drop -> new PlannedStatement.Drop(drop.view(), drop.ifExists());
      case Statement.CreateDatabase create ->
          create.name().isEmpty()
              ? new PlannedStatement.NoEffect()
              : new PlannedStatement.CreateDatabase(create.name(), create.properties());
      case Statement.DropDatabase drop -> planDropDatabase(drop);
      case Statement.CreateFunction create -> functions.planCreate(create);
      case Statement.ShowFunctions show -> planQuery(functions.createQuery(show));
      case Statement.DescribeFunction describe -> planQuery(functions.createQuery(describe));
      case Statement.ChangeAccess change -> new PlannedStatement.ChangeAccess(change.changes());
      case Statement.ShowGrants show ->
          planQuery(
              inspections.createRows(
                  List.of("principal", "privilege", "object_type", "object_name"),
                  Lists.map(context.listGrants(show), StatementPlanner::describeGrant)));
      case Statement.ShowRoles _ ->
          planQuery(
              inspections.createRows(List.of("role"), Lists.map(context.listRoles(), List::of)));
      case Statement.InspectCatalog listing -> planQuery(inspections.createQuery(listing));
      case Statement.InspectTable description -> planQuery(inspections.createQuery(description));
    };
  }

  private static List<String> describeGrant(Grant grant) {
    return List.of(
        grant.principal(),
        grant.privilege().name(),
        Securables.formatKind(grant.securable()),
        Securables.formatName(grant.securable()));
  }

  /** Writes the rows of {@code query}, which come from the table {@code target}, back unchanged. */
  public JobPlan planCopy(String target, ParsedQuery query) {
    JobPlanner planner = new JobPlanner(context);
    return planner.planRewrite(planner.bindQuery(query), context.getMetadata(target));
  }

  /** The query that finds the affected files must agree with the one that rewrites them. */
  private static PlannedStatement checkFileQuery(PlannedStatement change) {
    if (change instanceof PlannedStatement.RewriteFiles rewrite
        && rewrite.fileQuery().stages().stream().anyMatch(Stage::isNondeterministic)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "A user function that is not declared deterministic cannot choose the rows of DELETE, UPDATE or MERGE. Store its results in a table first");
    }
    return change;
  }

  private PlannedStatement planDropDatabase(Statement.DropDatabase drop) {
    List<String> externalNames = context.listExternalTables(drop.name());
    if (drop.cascade() && !externalNames.isEmpty()) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "CASCADE is not supported for database %s of an outside catalog. First drop %s"
              .formatted(drop.name(), externalNames.stream().limit(20).toList()));
    }
    List<String> names =
        Stream.concat(
                Lists.concat(context.listEntries().keySet(), context.listFunctions()).stream()
                    .filter(name -> TableScope.getDatabase(name).equals(drop.name())),
                externalNames.stream())
            .sorted()
            .limit(20)
            .toList();
    if (!drop.cascade() && !names.isEmpty()) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "Database %s is not empty. Add CASCADE, or first drop %s".formatted(drop.name(), names));
    }
    return new PlannedStatement.DropDatabase(drop.name());
  }

  private PlannedStatement.Query planQuery(ParsedQuery query) {
    JobPlanner planner = new JobPlanner(context);
    return new PlannedStatement.Query(planner.planResult(planner.bindQuery(query)));
  }

  /** The whole statement is validated, but the plan is that of its query, so nothing is written. */
  private PlannedStatement planExplain(Statement.Explain explain) {
    Statement explained = explain.explained();
    if (!(planStatement(explained) instanceof PlannedStatement.Query query)) {
      ParsedQuery rows =
          explained instanceof Statement.ChangeRows change
              ? new RowChangePlanner(context, session, change).createRowQuery(change.target())
              : explained instanceof Statement.Insert insert
                  ? new InsertPlanner(context, session).resolveDefaults(insert)
                  : session.withRoot(requireNonNull(explained.query()));
      return new PlannedStatement.Explain(planQuery(rows).plan(), explain.analyze());
    }
    return new PlannedStatement.Explain(query.plan(), explain.analyze());
  }
}
