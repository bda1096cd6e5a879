package io.willow.sql.statement;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.WillowException;
import io.willow.spi.TableChange;
import io.willow.spi.TableSnapshot;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlannedStatement.PartitionComparison;
import io.willow.sql.PlanningContext;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.Statement;
import io.willow.sql.syntax.Statement.PartitionCondition;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Plans the statements that add and remove a table's partitions. */
record PartitionPlanner(PlanningContext context, ParsedQuery session) {
  PlannedStatement planDeletion(Statement.DeletePartitions delete) {
    TableSnapshot.Metadata table = context.getMetadata(delete.target());
    List<List<PartitionComparison>> partitions =
        Lists.map(
            delete.partitions(),
            conditions ->
                Lists.map(
                    conditions, condition -> bindCondition(delete.target(), table, condition)));
    if (table.directoryFormat() != null && !delete.isTruncate()) {
      return new PlannedStatement.DropPartitions(partitions);
    }
    Map<String, @Nullable String> values = new HashMap<>();
    partitions.getFirst().stream()
        .filter(comparison -> comparison.operator() == Operator.IS_NOT_DISTINCT_FROM)
        .forEach(comparison -> values.put(comparison.column().name(), comparison.value()));
    return partitions.size() == 1 && values.size() == partitions.getFirst().size()
        ? new PlannedStatement.DeletePartitions(values)
        : planRowDeletion(delete, table);
  }

  private static InsertMapping mapConstant(
      String target, TableSnapshot.Metadata table, PartitionCondition condition) {
    return new InsertMapping(target, table, Map.of(condition.column(), condition.value()));
  }

  private static PartitionComparison bindCondition(
      String target, TableSnapshot.Metadata table, PartitionCondition condition) {
    InsertMapping mapping = mapConstant(target, table, condition);
    Field column = table.schema().field(mapping.getPartitionIndex(condition.column()));
    // No partition equals the empty string, but `day > ''` selects all.
    Map<String, @Nullable String> values =
        condition.operator() == Operator.IS_NOT_DISTINCT_FROM
            ? InsertPlanner.formatConstants(mapping, table)
            : mapping.formatConstants();
    return new PartitionComparison(column, condition.operator(), values.get(column.name()));
  }

  private PlannedStatement planRowDeletion(
      Statement.DeletePartitions delete, TableSnapshot.Metadata table) {
    Span span = session.getRoot().span();
    Function<PartitionCondition, ExpressionNode> converter =
        condition ->
            mapConstant(delete.target(), table, condition)
                .createCondition(span, condition.operator());
    List<ExpressionNode> alternatives =
        Lists.map(
            delete.partitions(),
            conditions -> new Operation(span, Operator.AND, Lists.map(conditions, converter)));
    Statement.RowClause clause =
        new Statement.RowClause(
            new Operation(span, Operator.OR, alternatives),
            Statement.RowClause.Action.DELETE,
            List.of());
    return new RowChangePlanner(
            context,
            session,
            new Statement.ChangeRows(
                delete.target(),
                delete.target(),
                List.of(),
                null,
                List.of(clause),
                List.of(),
                List.of(),
                session.getRoot()))
        .planChange();
  }

  PlannedStatement planAddition(Statement.AddPartitions add) {
    TableSnapshot.Metadata table = context.getMetadata(add.target());
    if (table.directoryFormat() == null
        && add.locations().values().stream().allMatch(String::isEmpty)) {
      return new PlannedStatement.NoEffect();
    }
    Map<Map<String, @Nullable String>, String> locations = new LinkedHashMap<>();
    add.locations()
        .forEach(
            (constants, location) -> {
              if (constants.size() != table.partitionFields().size()) {
                throw new WillowException(
                    ErrorCode.INVALID_QUERY,
                    "A partition needs a value for each of " + table.partitionFields());
              }
              locations.put(
                  InsertPlanner.formatConstants(
                      new InsertMapping(add.target(), table, constants), table),
                  location);
            });
    return new PlannedStatement.AddPartitions(locations, add.ifExists());
  }

  PlannedStatement planRecovery(Statement.RecoverPartitions recover) {
    return context.getMetadata(recover.target()).directoryFormat() == null
        ? new PlannedStatement.NoEffect()
        : new PlannedStatement.ChangeTable(new TableChange.RecoverPartitions(recover.isSync()));
  }
}
