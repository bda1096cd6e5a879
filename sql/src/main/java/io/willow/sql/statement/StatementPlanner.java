package io.willow.sql.statement;

import static java.util.Objects.requireNonNull;

import io.willow.plan.node.JobPlan;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlanningContext;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.Session;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.Statement;
import java.util.List;

/** Validates a statement against the catalog and plans it. */
public record StatementPlanner(PlanningContext context, ParsedQuery session) {
  static StatementPlanner create(Statement statement, Session session, PlanningContext context) {
    ParsedQuery noRows = session.wrapQuery(new QueryNode.InlineTable(new Span(0, 0), List.of()));
    return new StatementPlanner(
        context, statement.isMultiInsertClause() ? noRows.toMultiJob() : noRows);
  }

  public PlannedStatement planStatement(Statement statement) {
    CreatePlanner creations = new CreatePlanner(context, session);
    InsertPlanner insertions = new InsertPlanner(context, session);
    PartitionPlanner partitions = new PartitionPlanner(context, session);
    AlterPlanner changes = new AlterPlanner(context, session);
    InspectionPlanner inspections = new InspectionPlanner(context, session);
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
          new RowChangePlanner(context, session, change).planChange();
      case Statement.ChangeTable change -> changes.planChange(change.target(), change.change());
      case Statement.DropColumns drop -> changes.planDropColumns(drop);
      case Statement.CallProcedure call -> changes.planCall(call);
      case Statement.Drop drop -> new PlannedStatement.Drop(drop.view(), drop.ifExists());
      case Statement.InspectCatalog listing -> planQuery(inspections.createQuery(listing));
      case Statement.InspectTable description -> planQuery(inspections.createQuery(description));
    };
  }

  /** Writes the rows of {@code query}, which come from the table {@code target}, back unchanged. */
  public JobPlan planCopy(String target, ParsedQuery query) {
    JobPlanner planner = new JobPlanner(context);
    return planner.planRewrite(planner.bindQuery(query), context.getMetadata(target));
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
