package io.willow.sql.binder;

import io.willow.sql.PlanningContext;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SortKey;
import io.willow.sql.parser.ParsedQuery;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.InlineTable;
import io.willow.sql.syntax.QueryNode.OrderedQuery;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.QueryNode.SetOperation;
import io.willow.sql.syntax.QueryNode.With;
import io.willow.sql.syntax.SortItem;
import java.util.List;
import java.util.Map;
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

  static BoundQuery bindQuery(QueryNode node, Environment environment) {
    return bindOrderedQuery(node, List.of(), environment);
  }

  private static BoundQuery bindOrderedQuery(
      QueryNode node, List<SortItem> order, Environment environment) {
    return environment.locateErrors(
        node,
        () ->
            switch (node) {
              case With with ->
                  bindOrderedQuery(with.body(), order, environment.withCommonTables(with));
              case Select select -> new SelectBinder(select, order, environment).bindSelect();
              case OrderedQuery orderBy ->
                  applyOrder(
                      applyLimit(
                          bindOrderedQuery(orderBy.input(), orderBy.order(), environment),
                          orderBy,
                          environment),
                      order,
                      environment);
              case SetOperation operation ->
                  applyOrder(
                      SetOperations.bindSetOperation(operation, environment), order, environment);
              case InlineTable table ->
                  applyOrder(SetOperations.bindValues(table, environment), order, environment);
            });
  }

  static BoundQuery applyOrder(BoundQuery query, List<SortItem> order, Environment environment) {
    if (order.isEmpty()) {
      return query;
    }
    ExpressionBinder binder = new ExpressionBinder(query, environment);
    List<SortKey> keys = new OrderByBinder(binder, query.columns()).bindItems(order);
    return new BoundQuery(binder.getRelation(), query.columns(), keys);
  }

  private static BoundQuery applyLimit(
      BoundQuery query, OrderedQuery clause, Environment environment) {
    if (clause.limit() == null && clause.offset() == null) {
      return query;
    }
    return new BoundQuery(
        new Relation.Limit(
            query.relation(),
            query.order(),
            readCount(clause.limit(), Relation.Limit.UNLIMITED, environment),
            readCount(clause.offset(), 0, environment)),
        query.columns(),
        query.order());
  }

  private static long readCount(
      @Nullable ExpressionNode node, long defaultCount, Environment environment) {
    if (node == null) {
      return defaultCount;
    }
    ExpressionBinder binder =
        new ExpressionBinder(FromBinder.bindFrom(null, environment), environment);
    long count = FunctionCalls.requireConstantLong(binder.bindExpression(node));
    if (count < 0) {
      throw Errors.createInvalid("LIMIT and OFFSET must not be negative, got " + count);
    }
    return Math.min(count, Relation.Limit.UNLIMITED);
  }
}
