package io.willow.sql.optimizer;

import static java.util.Objects.requireNonNull;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Filter;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.optimizer.SubplanFusion.Fused;
import io.willow.sql.optimizer.SubplanFusion.Source;
import io.willow.sql.optimizer.SubplanFusion.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes the aggregations that differ only in filters and measures, such as one report for two
 * periods, in one pass. Each becomes a selection from one {@link SubplanFusion fused} aggregation,
 * whose copies share their stages.
 */
final class AggregateMerger {
  /** The fused scans may read this fraction of the values that the separate ones would. */
  private static final double MAX_SCANNED_FRACTION = 0.8;

  /** Every member combines the partial results of all, which must be cheap beside a scan. */
  private static final double MIN_SCANNED_ROWS_PER_GROUP = 8;

  /** Fusing a subset takes cubic time. */
  private static final int MAX_SEARCHED_MEMBER_COUNT = 16;

  /** An operator without the filters and projections below it. */
  private record Shape(Object operator, List<Integer> inputIds) {}

  private static final int UNSUPPORTED = -1;

  private final ColumnAllocator allocator;
  private final Estimator estimator;

  /** An operator gets a greater id than its inputs. */
  private final Map<Shape, Integer> shapeIds = new HashMap<>();

  private final NavigableMap<Integer, List<Aggregate>> aggregatesByShape = new TreeMap<>();
  private final IdentityHashMap<Relation, Integer> shapeIdsByNode = new IdentityHashMap<>();
  private final Set<Relation> replacedNodes = Collections.newSetFromMap(new IdentityHashMap<>());
  private final IdentityHashMap<Relation, Relation> replacements = new IdentityHashMap<>();
  private final IdentityHashMap<Relation, Double> separateCosts = new IdentityHashMap<>();

  private final IdentityHashMap<Relation, Set<ColumnReference>> readColumns =
      new IdentityHashMap<>();

  private AggregateMerger(ColumnAllocator allocator, Estimator estimator) {
    this.allocator = allocator;
    this.estimator = estimator;
  }

  /** Requires that predicates have been pushed to the scans. */
  static Relation mergeAggregates(
      Relation root, Set<ColumnReference> outputs, ColumnAllocator allocator, Estimator estimator) {
    AggregateMerger merger = new AggregateMerger(allocator, estimator);
    Relation normalized = merger.normalizeRelation(root);
    merger.collectReadColumns(normalized, outputs);
    merger.aggregatesByShape.descendingMap().values().forEach(merger::mergeShape);
    return merger.replacements.isEmpty() ? root : merger.replaceAggregates(normalized);
  }

  /** Makes equal shapes of trees that differ only in the sides of inner joins, and indexes them. */
  private Relation normalizeRelation(Relation original) {
    Relation relation = original.mapInputs(this::normalizeRelation);
    if (relation instanceof Relation.Expand expand && expand.projections().size() == 1) {
      Map<ColumnReference, Expression> values = new LinkedHashMap<>();
      for (int index = 0; index < expand.columns().size(); index++) {
        values.put(expand.columns().get(index), expand.projections().getFirst().get(index));
      }
      relation = Project.create(expand.input(), List.of(), values);
    } else if (relation instanceof Join join
        && join.type() == JoinType.INNER
        && getShapeId(join.left()) < getShapeId(join.right())) {
      relation =
          new Join(
              JoinType.INNER, /* left= */ join.right(), /* right= */ join.left(), join.conjuncts());
    }
    shapeIdsByNode.put(relation, indexShape(relation));
    return relation;
  }

  private void collectReadColumns(Relation relation, Set<ColumnReference> required) {
    Relation pruned = relation;
    if (relation instanceof Aggregate aggregate) {
      Aggregate retained = aggregate.retainMeasures(required::contains);
      readColumns.put(aggregate, Set.copyOf(retained.columns()));
      pruned = retained;
    }
    Set<ColumnReference> read = pruned.findInputColumns(required);
    relation.inputs().forEach(input -> collectReadColumns(input, read));
  }

  private int getShapeId(Relation relation) {
    return shapeIdsByNode.getOrDefault(relation, UNSUPPORTED);
  }

  private int indexShape(Relation relation) {
    List<Integer> inputIds = Lists.map(relation.inputs(), this::getShapeId);
    if (relation instanceof Filter || relation instanceof Project) {
      return inputIds.getFirst();
    }
    Object operator =
        switch (relation) {
          case Relation.Scan scan -> List.of(scan.name(), scan.table().schema());
          case Join join -> join.type();
          case Relation.Union _ -> Relation.Union.class;
          case Aggregate aggregate when acceptsFilters(aggregate) ->
              Lists.map(aggregate.keys(), Expression::type);
          default -> null;
        };
    if (operator == null || inputIds.contains(UNSUPPORTED)) {
      return UNSUPPORTED;
    }
    int id = shapeIds.computeIfAbsent(new Shape(operator, inputIds), _ -> shapeIds.size());
    if (relation instanceof Aggregate aggregate) {
      aggregatesByShape.computeIfAbsent(id, _ -> new ArrayList<>()).add(aggregate);
    }
    return id;
  }

  private static boolean acceptsFilters(Aggregate aggregate) {
    return aggregate.measures().values().stream()
        .noneMatch(measure -> measure.function().isCollection() || measure.distinct());
  }

  private void mergeShape(List<Aggregate> aggregates) {
    List<Aggregate> members = Lists.filter(aggregates, member -> !replacedNodes.contains(member));
    if (members.size() < 2 || tryMerge(members) || members.size() > MAX_SEARCHED_MEMBER_COUNT) {
      return;
    }
    List<List<Aggregate>> groups = new ArrayList<>();
    for (Aggregate member : members) {
      groups.stream()
          .filter(group -> tryFuse(Lists.concat(group, List.of(member))) != null)
          .findFirst()
          .ifPresentOrElse(
              group -> group.add(member), () -> groups.add(new ArrayList<>(List.of(member))));
    }
    for (List<Aggregate> group : Lists.filter(groups, group -> group.size() > 1)) {
      var _ = tryMerge(group);
    }
  }

  private boolean tryMerge(List<Aggregate> members) {
    if (!(tryFuse(members) instanceof Fused fused)) {
      return false;
    }
    if (areExactCopies(members)) {
      return true;
    }
    for (int index = 0; index < members.size(); index++) {
      View view = fused.views().get(index);
      replacements.put(
          members.get(index),
          RedundancyRemover.appendNulls(
              Project.create(
                  Filter.create(fused.relation(), view.conditions()), List.of(), view.values()),
              Lists.filter(
                  members.get(index).columns(), column -> !view.values().containsKey(column))));
      markReplaced(members.get(index));
    }
    return true;
  }

  /** These share their stages already, whichever measures each reads. */
  private boolean areExactCopies(List<Aggregate> members) {
    return new SubplanFusion(allocator, estimator)
                .tryFuse(
                    Lists.map(members, member -> new Source(member, Set.copyOf(member.columns()))))
            instanceof Fused fused
        && fused.views().stream()
                .map(view -> List.of(view.conditions(), List.copyOf(view.values().values())))
                .distinct()
                .count()
            == 1;
  }

  private void markReplaced(Relation relation) {
    replacedNodes.add(relation);
    relation.inputs().forEach(this::markReplaced);
  }

  /** Returns null unless the fusion is possible and cheaper. */
  private @Nullable Fused tryFuse(List<Aggregate> members) {
    SubplanFusion fusion = new SubplanFusion(allocator, estimator);
    return fusion.tryFuse(Lists.map(members, this::createSource)) instanceof Fused fused
            && (members.getFirst().keys().isEmpty()
                || MIN_SCANNED_ROWS_PER_GROUP * estimator.estimateRows(fused.relation())
                    <= estimator.estimateScannedRows(fused.relation()))
            && fusion.estimateScannedValues()
                <= MAX_SCANNED_FRACTION
                    * members.stream().mapToDouble(this::estimateScannedValues).sum()
        ? fused
        : null;
  }

  private double estimateScannedValues(Aggregate member) {
    return separateCosts.computeIfAbsent(
        member,
        _ -> {
          SubplanFusion fusion = new SubplanFusion(allocator, estimator);
          var _ = fusion.tryFuse(List.of(createSource(member)));
          return fusion.estimateScannedValues();
        });
  }

  private Source createSource(Aggregate aggregate) {
    return new Source(aggregate, requireNonNull(readColumns.get(aggregate)));
  }

  private Relation replaceAggregates(Relation relation) {
    return replacements.get(relation) instanceof Relation merged
        ? merged
        : relation.mapInputs(this::replaceAggregates);
  }
}
