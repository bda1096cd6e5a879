package io.willow.sql.physical;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createConjunction;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinInequality;
import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import io.willow.sql.BroadcastPolicy;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.optimizer.Estimator;
import io.willow.sql.optimizer.JoinInput;
import io.willow.sql.optimizer.KeyFilterPolicy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the build side of a join, and whether to broadcast it or to partition both inputs. */
final class JoinPlanner {
  /** NULL keys match nothing and would all go to one partition. */
  private static final double MIN_FILTERED_NULL_FRACTION = 0.002;

  private static final double MAX_OVERLAPPED_ROWS = 1_000_000;
  private static final double MIN_OVERLAP_RATIO = 10;

  private final FragmentPlanner planner;
  private final StageBuilder stages;
  private final Estimator estimator;
  private final BroadcastPolicy broadcastPolicy;
  private final boolean distrustsEstimates;
  private final Join join;
  private final Set<ColumnReference> required;
  private final List<Equality> equalities = new ArrayList<>();
  private final List<Expression> residuals = new ArrayList<>();
  private final Input left;
  private final Input right;

  /** {@code nullFilters} are optional: the join would discard the rows that they reject. */
  private record Input(
      JoinInput source,
      Fragment fragment,
      List<ColumnReference> keys,
      List<Expression> nullFilters,
      double estimatedBytes,
      double unreducedBytes) {
    List<Integer> findHashKeyIndexes() {
      return fragment.distribution().findHashKeyIndexes(keys);
    }

    Input withFragment(Fragment replacement) {
      return new Input(source, replacement, keys, nullFilters, estimatedBytes, unreducedBytes);
    }
  }

  JoinPlanner(FragmentPlanner planner, Join join, Set<ColumnReference> required) {
    this.planner = planner;
    this.stages = planner.stages();
    this.estimator = planner.estimator();
    this.broadcastPolicy = estimator.getBroadcastPolicy();
    this.distrustsEstimates = planner.distrustsEstimates();
    this.join = join;
    this.required = Set.copyOf(Lists.filter(join.columns(), required::contains));
    for (Expression conjunct : join.conjuncts()) {
      Equality.match(conjunct, join.left().columns())
          .ifPresentOrElse(equalities::add, () -> residuals.add(conjunct));
    }
    this.left = planInput(new JoinInput(join, true), Lists.map(equalities, Equality::left));
    this.right = planInput(new JoinInput(join, false), Lists.map(equalities, Equality::right));
  }

  private Input planInput(JoinInput input, List<Expression> keyExpressions) {
    Relation relation = input.getRelation();
    Map<ColumnReference, Expression> computedKeys = new LinkedHashMap<>();
    List<ColumnReference> keys =
        Lists.map(keyExpressions, key -> planner.allocator().assignColumn(key, computedKeys));
    Fragment fragment =
        planner.planRelation(
            Project.appendColumns(relation, computedKeys),
            FragmentPlanner.addColumns(required, Stream.concat(keys.stream(), residuals.stream())),
            keys);
    List<Expression> nullFilters =
        IntStream.range(0, keys.size())
            .filter(
                index ->
                    input.discardsUnmatchedRows()
                        && !equalities.get(index).nullSafe()
                        && estimator
                                .estimateProfile(relation, keyExpressions.get(index))
                                .nullFraction()
                            >= MIN_FILTERED_NULL_FRACTION)
            .mapToObj(index -> createCall(ScalarFunction.IS_NOT_NULL, keys.get(index)))
            .toList();
    double bytes = estimator.estimateBytes(relation, fragment.columns());
    return new Input(
        input,
        fragment,
        keys,
        nullFilters,
        bytes,
        bytes
            * estimator.estimateUnreducedRows(
                relation,
                distrustsEstimates ? Estimator.Trust.METADATA : Estimator.Trust.SCAN_FILTERS)
            / estimator.estimateRows(relation));
  }

  Fragment planJoin() {
    boolean swaps =
        join.type() != JoinType.MARK
            && left.estimatedBytes < right.estimatedBytes
            && (join.type() == JoinType.INNER || !equalities.isEmpty());
    return swaps
        ? distributeInputs(join.type().swapInputs(), reduceDuplicates(right), left)
        : distributeInputs(join.type(), left, reduceDuplicates(right));
  }

  /**
   * Duplicates on the right of a semi, anti or mark join have no effect, and hot keys have many.
   */
  private Input reduceDuplicates(Input input) {
    Fragment fragment = input.fragment;
    if (!Set.of(JoinType.PROBE_SEMI, JoinType.PROBE_ANTI, JoinType.MARK).contains(join.type())
        || fragment.distribution().colocates(input.keys)) {
      return input;
    }
    // Grouping turns -0.0 into 0.0, which a residual condition can tell apart.
    if (Expressions.findColumns(residuals.stream()).stream()
        .filter(fragment.columns()::contains)
        .anyMatch(column -> column.type().containsType(DataType::isFloatingPoint))) {
      return input;
    }
    return input.withFragment(fragment.addPartialDistinct());
  }

  private Fragment distributeInputs(JoinType type, Input probe, Input build) {
    List<Integer> probeHashKeys = probe.findHashKeyIndexes();
    List<Integer> buildHashKeys = build.findHashKeyIndexes();
    boolean bothSingle =
        probe.fragment.distribution().isSingle() && build.fragment.distribution().isSingle();
    if (bothSingle || (!probeHashKeys.isEmpty() && probeHashKeys.equals(buildHashKeys))) {
      return createJoin(type, probe, build);
    }
    double avoidedShuffleBytes = probeHashKeys.isEmpty() ? probe.estimatedBytes : 0;
    if (type.allowsBroadcast()
        && (equalities.isEmpty()
            || (broadcastPolicy.shouldBroadcast(build.estimatedBytes, avoidedShuffleBytes)
                && broadcastPolicy.isRiskBounded(
                    build.unreducedBytes, distrustsEstimates ? 0 : probe.estimatedBytes)))) {
      return createBroadcastJoin(type, probe, build);
    }
    List<Integer> keyIndexes =
        !probeHashKeys.isEmpty()
            ? probeHashKeys
            : !buildHashKeys.isEmpty()
                ? buildHashKeys
                : IntStream.range(0, equalities.size()).boxed().toList();
    double keyCount =
        estimator.estimateDistinctCount(
            build.source.getRelation(),
            Lists.map(equalities, build.source.isLeft() ? Equality::left : Equality::right));
    if (!probeHashKeys.isEmpty() || !shouldFilterByKeys(probe, build, keyCount)) {
      return createJoin(type, partitionInput(probe, keyIndexes), partitionInput(build, keyIndexes));
    }
    // Both the filter and the join read the build input, so it is computed once, before a shuffle.
    Input storedBuild = shuffleInput(build, keyIndexes);
    Fragment filteredProbe =
        KeyFilterPlanner.addFilter(
            planner,
            probe.fragment,
            probe.keys,
            storedBuild.fragment.selectColumns(build.keys),
            keyCount,
            estimator.estimateScannedRows(build.source.getRelation()));
    return createJoin(
        type, shuffleInput(probe.withFragment(filteredProbe), keyIndexes), storedBuild);
  }

  /** Returns whether to drop the probe rows that the join would reject before they are shuffled. */
  private boolean shouldFilterByKeys(Input probe, Input build, double keyCount) {
    double scannedRows = estimator.estimateScannedRows(probe.source.getRelation());
    // A small probe input is shuffled while the build input still runs, unless it waits for a
    // filter.
    return scannedRows
            >= Math.min(
                MAX_OVERLAPPED_ROWS,
                estimator.estimateScannedRows(build.source.getRelation()) / MIN_OVERLAP_RATIO)
        && probe.source.discardsUnmatchedRows()
        && !equalities.isEmpty()
        && equalities.stream().noneMatch(Equality::nullSafe)
        && KeyFilterPolicy.isWorthwhile(
            estimator.estimateRows(probe.source.getRelation()),
            keyCount,
            estimator.estimateMatchedFraction(probe.source));
  }

  private Fragment createBroadcastJoin(JoinType type, Input probe, Input build) {
    return createJoin(
        type,
        probe,
        build.withFragment(
            build.fragment.withNode(stages.broadcastRows(build.fragment.node()), List.of())));
  }

  private Input partitionInput(Input input, List<Integer> keyIndexes) {
    return !keyIndexes.isEmpty() && input.findHashKeyIndexes().equals(keyIndexes)
        ? input
        : shuffleInput(input, keyIndexes);
  }

  private Input shuffleInput(Input input, List<Integer> keyIndexes) {
    return input.withFragment(
        stages.partitionRows(
            input.fragment.addFilter(input.nullFilters), Lists.map(keyIndexes, input.keys::get)));
  }

  private Fragment createJoin(JoinType type, Input probe, Input build) {
    List<ColumnReference> layout =
        Lists.concat(
            Lists.concat(probe.fragment.columns(), build.fragment.columns()),
            Stream.ofNullable(join.mark()).toList());
    List<ColumnReference> outputs = Lists.filter(layout, required::contains);
    PlanNode.Join node =
        new PlanNode.Join(
            type,
            probe.fragment.node(),
            build.fragment.node(),
            probe.fragment.getIndexes(probe.keys),
            build.fragment.getIndexes(build.keys),
            Lists.map(equalities, Equality::nullSafe),
            residuals.isEmpty()
                ? null
                : createConjunction(Expressions.resolveIndexes(residuals, layout)),
            Lists.map(outputs, layout::indexOf));
    // A column that an outer join fills with NULLs no longer determines a row's partition.
    Distribution probeDistribution = probe.fragment.distribution();
    return new Fragment(
        JoinInequality.orderResidual(node),
        outputs,
        switch (type) {
          case INNER ->
              probeDistribution.renameColumns(
                  Lists.concat(probe.fragment.columns(), build.keys),
                  Lists.concat(probe.fragment.columns(), probe.keys));
          case FULL_OUTER -> new Distribution(probeDistribution.kind(), List.of());
          case BUILD_OUTER, BUILD_SEMI, BUILD_ANTI -> build.fragment.distribution();
          default -> probeDistribution;
        });
  }
}
