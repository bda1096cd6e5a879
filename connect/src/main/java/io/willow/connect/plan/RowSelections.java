package io.willow.connect.plan;

import static io.willow.connect.plan.Syntax.NO_SPAN;
import static io.willow.connect.plan.Syntax.createCall;
import static io.willow.connect.plan.Syntax.createDouble;
import static io.willow.connect.plan.Syntax.createLong;
import static io.willow.connect.plan.Syntax.createOperation;

import io.willow.connect.plan.Frame.Column;
import io.willow.plan.expression.Expression.Literal;
import io.willow.sql.binder.AggregationBinder;
import io.willow.sql.binder.BoundQuery;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode.GroupBy;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode.BoundRelation;
import io.willow.sql.syntax.SortItem;
import io.willow.sql.syntax.WindowDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.spark.connect.proto.Deduplicate;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Filter;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.Sample;
import org.apache.spark.connect.proto.Sort;
import org.apache.spark.connect.proto.StatSampleBy;
import org.apache.spark.connect.proto.SubqueryExpression;
import org.jspecify.annotations.Nullable;

/** Translates the operations that filter or order rows and keep their columns. */
record RowSelections(RelationTranslator relations, FrameBinder binder) {
  Frame translateFilter(Filter filter) {
    if (filter.getInput().hasAggregate() && hasAggregate(filter.getCondition())) {
      return extendAggregate(filter.getInput(), filter.getCondition(), List.of());
    }
    return relations.bindWithDroppedColumns(
        filter.getInput(),
        input ->
            binder.filter(
                input,
                binder
                    .createTranslator(input.restoreDroppedColumns())
                    .translateValue(filter.getCondition())));
  }

  /** A sort within partitions is a total one, since no operation can observe a partition. */
  Frame translateSort(Sort sort) {
    if (sort.getInput().hasAggregate()
        && sort.getOrderList().stream().anyMatch(order -> hasAggregate(order.getChild()))) {
      return extendAggregate(sort.getInput(), null, sort.getOrderList());
    }
    return relations.bindWithDroppedColumns(sort.getInput(), input -> sortFrame(input, sort));
  }

  private Frame sortFrame(Frame input, Sort sort) {
    ExpressionTranslator expressions = binder.createTranslator(input.restoreDroppedColumns());
    List<SortItem> order = new ArrayList<>();
    for (SortItem item : Lists.map(sort.getOrderList(), expressions::translateSortItem)) {
      if (AggregationBinder.hasAggregate(item.key())) {
        throw PlanErrors.createInvalid(
            "Only a sort that directly follows agg() can have an aggregate function");
      }
      order.add(
          new SortItem(resolvePosition(item.key(), input), item.descending(), item.nullsFirst()));
    }
    return binder.sort(input, order);
  }

  private boolean hasAggregate(Expression expression) {
    return Messages.listMessages(expression).stream()
            .noneMatch(SubqueryExpression.class::isInstance)
        && AggregationBinder.hasAggregate(
            new ExpressionTranslator(binder.index(), null).translateValue(expression));
  }

  /** As in Spark, the operation that follows an aggregation can add aggregate functions to it. */
  private Frame extendAggregate(
      Relation input, @Nullable Expression condition, List<Expression.SortOrder> order) {
    Frame result =
        new Aggregations(relations, binder)
            .translateAggregate(
                binder.index().getFirstOccurrence(input).getAggregate(), condition, order);
    return input.getCommon().hasPlanId()
        ? result.withPlanId(input.getCommon().getPlanId())
        : result;
  }

  private static ExpressionNode resolvePosition(ExpressionNode key, Frame input) {
    if (!(key instanceof Constant(_, Literal(Integer position, _)))) {
      return key;
    }
    List<Column> outputs = input.listOutputs();
    if (position < 1 || position > outputs.size()) {
      throw PlanErrors.createInvalid(
          "The sort position %d is not among %d columns".formatted(position, outputs.size()));
    }
    return outputs.get(position - 1).toNode();
  }

  Frame translateLimit(Relation limit) {
    Frame input = relations.translateRelation(limit.getLimit().getInput());
    return binder.limit(
        Annotation.WRITTEN_LIMIT.findValue(limit) == null ? input : binder.requireOrder(input),
        createLong(limit.getLimit().getLimit()),
        null);
  }

  Frame translateDeduplicate(Deduplicate operation) {
    if (operation.getWithinWatermark()) {
      throw PlanErrors.createStreamingError();
    }
    Frame input = relations.translateRelation(operation.getInput());
    List<Column> outputs = input.listOutputs();
    List<Column> keys = operation.getAllColumnsAsKeys() ? outputs : new ArrayList<>();
    for (String name : operation.getColumnNamesList()) {
      // As in Spark, a name means all columns that have it.
      List<Column> named = Lists.filter(outputs, column -> column.hasName(name));
      keys = Lists.concat(keys, named.isEmpty() ? List.of(input.getColumn(name)) : named);
    }
    if (keys.isEmpty()) {
      return binder.limit(input, createLong(1), null);
    }
    if (keys.containsAll(outputs)) {
      Select distinct =
          new Select(
              NO_SPAN,
              true,
              Lists.map(outputs, Column::toNode),
              input.toNode(),
              null,
              GroupBy.NONE,
              null,
              Map.of(),
              null);
      return FrameBinder.inheritLineage(
          binder.bindRelation(distinct, input), new ArrayList<>(outputs));
    }
    // A window that is ordered only by its partition keys follows the order of its input.
    List<ExpressionNode> values = Lists.map(keys, Column::toNode);
    ExpressionNode order = values.getFirst();
    // Spark in practice keeps a row of a union's first input, which upserts rely on.
    if (binder.binder().orderByUnionInput(input.toNode()) instanceof BoundRelation numbered) {
      BoundQuery rows = (BoundQuery) numbered.binding();
      order = new ExpressionNode.BoundColumn(NO_SPAN, "$input", rows.order().getFirst().column());
      input = input.withRows(new BoundQuery(rows.relation(), rows.columns(), List.of()));
    }
    ExpressionNode rowNumber =
        new ExpressionNode.Over(
            NO_SPAN,
            createCall("row_number"),
            new WindowDefinition.Specification(
                null, values, List.of(SortItem.createAscending(order)), null));
    Frame numbered = binder.project(input, List.of(Syntax.createAlias(rowNumber, "$number")));
    Frame first =
        binder.filter(
            numbered,
            createOperation(Operator.EQUAL, numbered.columns.getFirst().toNode(), createLong(1)));
    return input.withRows(first.binding);
  }

  /** The ranges of one seed do not overlap, which randomSplit relies on. */
  Frame translateSample(Sample sample) {
    if (sample.getWithReplacement()) {
      throw PlanErrors.createUnsupported("A sample with replacement");
    }
    if (sample.getLowerBound() < 0
        || sample.getUpperBound() > 1 + 1e-6
        || sample.getLowerBound() > sample.getUpperBound()) {
      throw PlanErrors.createInvalid(
          "The fraction of a sample must be from 0 to 1, got " + sample.getUpperBound());
    }
    Frame input = relations.translateRelation(sample.getInput());
    Frame random = binder.project(input, List.of(createCall("rand", createLong(sample.getSeed()))));
    ExpressionNode value = random.columns.getFirst().toNode();
    ExpressionNode isInRange =
        createOperation(
            Operator.AND,
            createOperation(
                Operator.GREATER_THAN_OR_EQUAL, value, createDouble(sample.getLowerBound())),
            createOperation(Operator.LESS_THAN, value, createDouble(sample.getUpperBound())));
    return input.withRows(binder.filter(random, isInRange).binding);
  }

  Frame translateStratifiedSample(StatSampleBy sample) {
    Frame input = relations.translateRelation(sample.getInput());
    ExpressionNode stratum = binder.createTranslator(input).translateValue(sample.getCol());
    ExpressionNode fraction = createDouble(0);
    if (sample.getFractionsCount() > 0) {
      fraction =
          new ExpressionNode.Case(
              NO_SPAN,
              null,
              Lists.map(
                  sample.getFractionsList(),
                  entry ->
                      createOperation(
                          Operator.IS_NOT_DISTINCT_FROM,
                          stratum,
                          Literals.translateLiteral(entry.getStratum(), binder.index().settings))),
              Lists.map(sample.getFractionsList(), entry -> createDouble(entry.getFraction())),
              fraction);
    }
    return binder.filter(
        input,
        createOperation(
            Operator.LESS_THAN, createCall("rand", createLong(sample.getSeed())), fraction));
  }
}
