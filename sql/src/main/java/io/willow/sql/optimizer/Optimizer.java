package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.readsOnly;
import static io.willow.sql.logical.Expressions.splitConjuncts;
import static io.willow.sql.logical.Expressions.substitute;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.ConstantFolder;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Preaggregate;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.SortKey;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Pushes predicates toward the scans while ordering joins, and then reduces the inputs of joins.
 */
public record Optimizer(ColumnAllocator allocator, Estimator estimator) {
  /** Inlining nested projections can grow a predicate exponentially. */
  private static final int MAX_PREDICATE_GROWTH = 200;

  static final int MAX_NODE_COUNT = 10_000;

  /**
   * {@code outputs} are the columns of {@code relation} that the statement returns in {@code
   * order}.
   */
  public Relation optimize(Relation relation, Set<ColumnReference> outputs, List<SortKey> order) {
    checkNodeCount(relation);
    Relation uncollected =
        CollectionRewriter.rewriteCollections(
            RowOrders.applyOrders(relation, allocator), outputs, allocator);
    Set<ColumnReference> required =
        Set.copyOf(Lists.concat(outputs, Lists.map(order, SortKey::column)));
    Relation aligned =
        new WindowAligner(allocator)
            .alignWindows(
                WindowOrderer.orderWindows(
                    FieldPusher.pushFields(uncollected, allocator), order, allocator));
    // Only the following rewrites use statistics, so ties do not depend on them.
    Relation ordered =
        pushPredicates(
            PivotRewriter.removeUnreadPivots(
                TieBreaker.breakTies(aligned, required, allocator), required),
            List.of());
    Relation pruned =
        new RedundancyRemover(estimator)
            .removeOperators(
                AggregateMerger.mergeAggregates(ordered, required, allocator, estimator), required);
    Relation keyed =
        new JoinKeyDeriver(allocator, estimator)
            .deriveKeys(
                new WindowToJoinRewriter(allocator, estimator)
                    .rewriteWindows(
                        PeerGroupRewriter.rewriteWindows(pruned, order, allocator, estimator)));
    Relation aggregated =
        AggregatePusher.pushAggregates(
            DependentKeyRemover.removeKeys(
                ShiftedSumRewriter.rewriteSums(
                    GroupingSetSplitter.splitRollups(keyed, estimator), allocator)),
            allocator,
            estimator);
    Relation narrowed =
        new ProjectionPusher(allocator, estimator)
            .pushProjections(
                GroupingKeyEncoder.encodeKeys(aggregated, required, allocator, estimator));
    return SemiJoinReducer.reduceAllJoins(narrowed, required, estimator);
  }

  static void checkNodeCount(Relation relation) {
    if (countNodes(relation, 0) > MAX_NODE_COUNT) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "With its views and CTEs expanded, the statement has more than "
              + MAX_NODE_COUNT
              + " operators");
    }
  }

  /** Adds the nodes of {@code relation} to {@code count}, and stops early above the limit. */
  static int countNodes(Relation relation, int count) {
    int total = count + 1;
    for (Relation input : relation.inputs()) {
      total = total > MAX_NODE_COUNT ? total : countNodes(input, total);
    }
    return total;
  }

  /** Returns the optimized form of {@code relation} filtered by {@code allPredicates}. */
  Relation pushPredicates(Relation relation, List<Expression> allPredicates) {
    if (allPredicates.stream()
        .anyMatch(predicate -> Predicates.hasConstantValue(predicate, false))) {
      return new Relation.Values(relation.columns(), List.of());
    }
    List<Expression> predicates =
        Lists.filter(allPredicates, predicate -> !Predicates.hasConstantValue(predicate, true));
    return switch (relation) {
      case Filter filter ->
          pushPredicates(
              filter.input(),
              Lists.concat(Predicates.factorConjuncts(filter.conjuncts()), predicates));
      case Project project -> {
        Predicate<Expression> canInline =
            predicate ->
                Expressions.countNodes(substitute(predicate, project.assignments()))
                    <= Expressions.countNodes(predicate) + MAX_PREDICATE_GROWTH;
        List<Expression> inlined =
            predicates.stream()
                .filter(canInline)
                .flatMap(
                    predicate ->
                        splitConjuncts(substitute(predicate, project.assignments())).stream())
                .toList();
        yield Filter.create(
            project.mapInputs(input -> pushPredicates(input, inlined)),
            Lists.filter(predicates, canInline.negate()));
      }
      case Aggregate aggregate -> {
        Predicate<Expression> readsKeys = predicate -> canPush(predicate, aggregate.keys());
        Relation input = pushPredicates(aggregate.input(), Lists.filter(predicates, readsKeys));
        yield Filter.create(
            new AggregateExpander(allocator, estimator, input)
                .expandMeasures(aggregate.mapInputs(_ -> input)),
            Lists.filter(predicates, readsKeys.negate()));
      }
      case Relation.Window window ->
          pushThrough(
              window,
              window.partitionKeys(),
              Lists.map(predicates, ConstantFolder::removeNarrowingCast));
      case Relation.Explode _, Relation.Expand _ ->
          pushThrough(relation, relation.inputs().getFirst().columns(), predicates);
      case Relation.Union union -> pushIntoUnion(union, predicates);
      case Relation.Scan _,
          Relation.Values _,
          Relation.Limit _,
          Relation.KeyFilter _,
          Preaggregate _,
          Relation.Segment _ ->
          pushThrough(relation, List.of(), predicates);
      case Join join -> pushIntoJoin(OuterJoinOptimizer.simplifyType(join, predicates), predicates);
    };
  }

  private static boolean canPush(Expression predicate, List<ColumnReference> columns) {
    return !columns.isEmpty() && readsOnly(predicate, columns);
  }

  /** Pushes the predicates that read only {@code columns}; a constant one only if there are any. */
  private Relation pushThrough(
      Relation relation, List<ColumnReference> columns, List<Expression> predicates) {
    Predicate<Expression> canPush = predicate -> canPush(predicate, columns);
    return Filter.create(
        relation.mapInputs(input -> pushPredicates(input, Lists.filter(predicates, canPush))),
        Lists.filter(predicates, canPush.negate()));
  }

  private Relation pushIntoJoin(Join join, List<Expression> predicates) {
    return switch (join.type()) {
      case INNER -> new JoinOrderer(this).orderJoins(join, predicates);
      case FULL_OUTER -> pushThrough(join, List.of(), predicates);
      default -> new OuterJoinOptimizer(this).optimizeJoin(join, predicates);
    };
  }

  /** Drops the branches that the predicates contradict, such as those with another tag. */
  private Relation pushIntoUnion(Relation.Union union, List<Expression> predicates) {
    List<Relation> branches = Lists.map(union.inputs(), input -> pushPredicates(input, predicates));
    List<Relation> nonEmpty = Lists.filter(branches, branch -> !isEmpty(branch));
    return switch (nonEmpty.size()) {
      case 0 -> new Relation.Values(union.columns(), List.of());
      case 1 -> Project.create(nonEmpty.getFirst(), union.columns(), Map.of());
      default -> new Relation.Union(nonEmpty, union.columns());
    };
  }

  private static boolean isEmpty(Relation relation) {
    return switch (relation) {
      case Relation.Values values -> values.rows().isEmpty();
      case Project _, Filter _ -> isEmpty(relation.inputs().getFirst());
      default -> false;
    };
  }
}
