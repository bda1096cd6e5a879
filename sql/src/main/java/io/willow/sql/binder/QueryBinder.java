package io.willow.sql.binder;

import io.willow.sql.PlanningContext;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SortKey;
import io.willow.sql.parser.ParsedQuery;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlWith;
import org.jspecify.annotations.Nullable;

/** Resolves the names and types of a query, and builds its logical plan. */
public final class QueryBinder {
  private QueryBinder() {}

  public static BoundQuery bindQuery(
      ParsedQuery query, PlanningContext context, ColumnAllocator allocator) {
    return bindQuery(
        query.getRoot(),
        new Environment(context, allocator, query, Map.of(), null, List.of(), false));
  }

  static BoundQuery bindQuery(SqlNode node, Environment environment) {
    return bindOrderedQuery(node, List.of(), environment);
  }

  private static BoundQuery bindOrderedQuery(
      SqlNode node, List<SqlNode> order, Environment environment) {
    return environment.locateErrors(
        node,
        () ->
            switch (node) {
              case SqlWith with ->
                  bindOrderedQuery(with.body, order, environment.withCommonTables(with));
              case SqlSelect select -> new SelectBinder(select, order, environment).bindSelect();
              case SqlOrderBy orderBy ->
                  applyOrder(
                      applyLimit(
                          bindOrderedQuery(orderBy.query, orderBy.orderList, environment),
                          orderBy,
                          environment),
                      order,
                      environment);
              case SqlCall call when call.getOperator() instanceof SqlSetOperator ->
                  applyOrder(SetOperations.bindSetOperation(call, environment), order, environment);
              case SqlCall call when call.getKind() == SqlKind.VALUES ->
                  applyOrder(SetOperations.bindValues(call, environment), order, environment);
              default -> throw Errors.createUnsupported(node);
            });
  }

  static BoundQuery applyOrder(BoundQuery query, List<SqlNode> order, Environment environment) {
    if (order.isEmpty()) {
      return query;
    }
    ExpressionBinder binder = new ExpressionBinder(query, environment);
    List<SortKey> keys = new OrderByBinder(binder, query.columns()).bindItems(order);
    return new BoundQuery(binder.getRelation(), query.columns(), keys);
  }

  private static BoundQuery applyLimit(
      BoundQuery query, SqlOrderBy clause, Environment environment) {
    if (clause.fetch == null && clause.offset == null) {
      return query;
    }
    return new BoundQuery(
        new Relation.Limit(
            query.relation(),
            query.order(),
            readCount(clause.fetch, Relation.Limit.UNLIMITED, environment),
            readCount(clause.offset, 0, environment)),
        query.columns(),
        query.order());
  }

  private static long readCount(
      @Nullable SqlNode node, long defaultCount, Environment environment) {
    return switch (node) {
      case null -> defaultCount;
      case SqlLiteral literal -> literal.longValue(true);
      case SqlDynamicParam parameter -> {
        ExpressionBinder binder =
            new ExpressionBinder(FromBinder.bindFrom(null, environment), environment);
        long count =
            FunctionCalls.requireConstantLong(
                binder.bindSelectItem(
                    environment.source().getRowCountQuery(parameter.getIndex()),
                    new Scope(List.of())));
        if (count < 0) {
          throw Errors.createInvalid("LIMIT and OFFSET must not be negative, got " + count);
        }
        yield Math.min(count, Relation.Limit.UNLIMITED);
      }
      default -> throw Errors.createUnsupported(node);
    };
  }
}
