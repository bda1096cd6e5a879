package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Literal;
import io.willow.sql.PlanningContext;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.SortKey;
import io.willow.sql.logical.TimestampParameters;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.InlineTable;
import io.willow.sql.syntax.QueryNode.OrderedQuery;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.QueryNode.SetOperation;
import io.willow.sql.syntax.QueryNode.With;
import io.willow.sql.syntax.SortItem;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Resolves the names and types of a query, and builds its logical plan. */
public final class QueryBinder {
  private QueryBinder() {}

  public static BoundQuery bindQuery(
      ParsedQuery query, PlanningContext context, ColumnAllocator allocator) {
    return bindQuery(query.getRoot(), createEnvironment(query, context, allocator));
  }

  static Environment createEnvironment(
      ParsedQuery source, PlanningContext context, ColumnAllocator allocator) {
    return new Environment(
        context,
        allocator,
        source,
        Map.of(),
        null,
        List.of(),
        source.getSettings().cachedViews(),
        false);
  }

  /** Binds an expression that reads no column. */
  public static Expression bindConstant(
      ExpressionNode node, ParsedQuery source, PlanningContext context) {
    return bindConstant(node, createEnvironment(source, context, new ColumnAllocator()));
  }

  static Expression bindConstant(ExpressionNode node, Environment environment) {
    Expression value =
        new ExpressionBinder(FromBinder.bindFrom(null, environment), environment)
            .bindExpression(node);
    if (!findColumns(value).isEmpty()) {
      throw Errors.createInvalid("Expected a constant, not a subquery or a random value");
    }
    return value;
  }

  public static long bindLong(ExpressionNode node, ParsedQuery source, PlanningContext context) {
    return FunctionCalls.requireConstantLong(bindConstant(node, source, context));
  }

  public static Instant bindInstant(
      ExpressionNode node, ParsedQuery source, PlanningContext context) {
    return bindInstant(node, createEnvironment(source, context, new ColumnAllocator()));
  }

  static Instant bindInstant(ExpressionNode node, Environment environment) {
    Expression value = bindConstant(node, environment);
    if (value.type().isInteger()
        && value instanceof Literal(Number seconds, _)
        && Math.abs(seconds.doubleValue()) < 1e12) {
      return Instant.ofEpochSecond(seconds.longValue());
    }
    if (!(FunctionCalls.createCheckedCast(value, DataType.TIMESTAMP)
        instanceof Literal(LocalDateTime time, _))) {
      throw Errors.createInvalid("Expected a constant timestamp such as '2026-03-01 10:00:00'");
    }
    return time.toInstant(ZoneOffset.UTC);
  }

  static BoundQuery bindQuery(QueryNode node, Environment environment) {
    BoundQuery query = bindOrderedQuery(node, List.of(), environment);
    TimestampParameters.recordFlow(flow -> flow.addRelation(query.relation()));
    return query;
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
                      applyLimit(bindInput(orderBy, environment), orderBy, environment),
                      order,
                      environment);
              case SetOperation operation ->
                  applyOrder(
                      SetOperations.bindSetOperation(operation, environment), order, environment);
              case QueryNode.DeferredQuery deferred ->
                  applyOrder(
                      new DeferredQueries(environment).bindQuery(deferred), order, environment);
              case InlineTable table ->
                  applyOrder(SetOperations.bindValues(table, environment), order, environment);
            });
  }

  private static BoundQuery bindInput(OrderedQuery clause, Environment environment) {
    BoundQuery input = bindOrderedQuery(clause.input(), clause.order(), environment);
    return clause.isRepartitioned()
        ? new BoundQuery(
            RowOrders.markRepartitioned(input.relation(), environment.allocator()),
            input.columns(),
            input.order())
        : input;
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
      return new BoundQuery(
          RowOrders.markSorted(query.relation(), query.order(), environment.allocator()),
          query.columns(),
          query.order());
    }
    RowOrders.Ordered input =
        query.order().isEmpty()
                && RowOrders.readsOnlyLiterals(
                    environment
                        .allocator()
                        .getSharedDefinitions()
                        .hideExponentialCopies(query.relation()))
            ? new RowOrders(environment.allocator(), List.of())
                .deriveOrder(
                    query.relation(), findColumns(query.columns().stream().map(NamedColumn::value)))
            : new RowOrders.Ordered(query.relation(), query.order(), false);
    return new BoundQuery(
        Relation.Limit.create(
            input.relation(),
            input.keys(),
            readCount(clause.limit(), Relation.Limit.UNLIMITED, environment),
            readCount(clause.offset(), 0, environment),
            environment.allocator()),
        query.columns(),
        input.keys());
  }

  private static long readCount(
      @Nullable ExpressionNode node, long defaultCount, Environment environment) {
    if (node == null) {
      return defaultCount;
    }
    long count = FunctionCalls.requireConstantLong(bindConstant(node, environment));
    if (count < 0) {
      throw Errors.createInvalid("LIMIT and OFFSET must not be negative, got " + count);
    }
    return Math.min(count, Relation.Limit.UNLIMITED);
  }
}
