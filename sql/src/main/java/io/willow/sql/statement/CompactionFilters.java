package io.willow.sql.statement;

import io.willow.plan.file.MetadataColumns;
import io.willow.plan.node.JobPlan;
import io.willow.plan.node.PlanNode;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlanningContext;
import io.willow.sql.binder.BoundQuery;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.TimestampParameters;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.MetadataColumn;
import io.willow.sql.syntax.ExpressionNode.Star;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode.AliasedRelation;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.Span;
import java.util.List;
import java.util.Map;

/** Plans the argument {@code where} of {@code rewrite_data_files}. */
final class CompactionFilters {
  private CompactionFilters() {}

  static PlannedStatement.CompactTable.Filter planFilter(
      String table, String condition, ParsedQuery session, PlanningContext context) {
    TableName name = new TableName(session.getRoot().span(), TableScope.createAbsoluteParts(table));
    ExpressionNode predicate = StatementParser.parseExpression(condition);
    Select allRows = Select.createAll(name);
    JobPlanner planner = new JobPlanner(context);
    BoundQuery matchingRows = planner.bindQuery(session.withRoot(allRows.withWhere(predicate)));
    JobPlan plan = planner.planResult(matchingRows);
    // A subquery binds to a join, and so do the table's equality deletes.
    boolean hasResidual =
        countJoins(matchingRows.relation())
                > countJoins(
                    new JobPlanner(context).bindQuery(session.withRoot(allRows)).relation())
            || plan.stages().stream()
                .anyMatch(stage -> !stage.findNodes(PlanNode.Filter.class).isEmpty());
    ParsedQuery fileQuery = session.withRoot(createFileQuery(name, predicate));
    Dialect dialect = Dialect.getCurrent();
    TimestampParameters parameters = TimestampParameters.getCurrent();
    return new PlannedStatement.CompactTable.Filter(
        plan,
        hasResidual,
        () -> dialect.runInScope(() -> parameters.runInScope(() -> planQuery(fileQuery, context))));
  }

  /** The file name is selected below the filter, since it is not available above a join. */
  private static Select createFileQuery(TableName table, ExpressionNode predicate) {
    Span span = table.span();
    List<String> fileName = List.of(MetadataColumns.FILE_NAME.name());
    Select rows =
        Select.create(
            span,
            List.of(
                new Star(span, List.of(), List.of()),
                new Alias(span, new MetadataColumn(span, MetadataColumns.FILE_NAME), fileName)),
            table);
    return new Select(
        span,
        /* distinct= */ true,
        List.of(new ColumnName(span, fileName)),
        new AliasedRelation(span, rows, table.parts().getLast(), List.of()),
        predicate,
        QueryNode.GroupBy.NONE,
        null,
        Map.of(),
        null);
  }

  private static JobPlan planQuery(ParsedQuery query, PlanningContext context) {
    JobPlanner planner = new JobPlanner(context);
    return planner.planResult(planner.bindQuery(query));
  }

  private static int countJoins(Relation relation) {
    return (relation instanceof Relation.Join ? 1 : 0)
        + relation.inputs().stream().mapToInt(CompactionFilters::countJoins).sum();
  }
}
