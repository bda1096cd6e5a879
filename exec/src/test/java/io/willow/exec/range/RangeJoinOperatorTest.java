package io.willow.exec.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.hash.HashTestRunner;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import io.willow.plan.sizing.MemoryMinimums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares range joins with nested loops, under every kind of memory pressure. */
class RangeJoinOperatorTest {
  private static final List<ScalarFunction> INEQUALITIES =
      List.of(
          ScalarFunction.LESS_THAN,
          ScalarFunction.LESS_THAN_OR_EQUAL,
          ScalarFunction.GREATER_THAN,
          ScalarFunction.GREATER_THAN_OR_EQUAL);
  private static final List<DataType> VALUE_TYPES =
      List.of(DataType.BIGINT, DataType.DOUBLE, DataType.VARCHAR);

  /** A row is a key, a low value and a high value. */
  private static final int WIDTH = 3;

  private record Comparison(ScalarFunction function, int probeColumn, int buildColumn) {
    Expression toExpression(DataType type) {
      return new Call(
          function,
          List.of(
              new ColumnReference(probeColumn, type),
              new ColumnReference(WIDTH + buildColumn, type)),
          DataType.BOOLEAN);
    }

    boolean test(List<?> probe, List<?> build) {
      if (probe.get(probeColumn) == null || build.get(buildColumn) == null) {
        return false;
      }
      int order =
          switch (probe.get(probeColumn)) {
            case Long value -> value.compareTo((Long) build.get(buildColumn));
            case Double value -> value.compareTo((Double) build.get(buildColumn));
            case Object value -> ((String) value).compareTo((String) build.get(buildColumn));
          };
      return switch (function) {
        case LESS_THAN -> order < 0;
        case LESS_THAN_OR_EQUAL -> order <= 0;
        case GREATER_THAN -> order > 0;
        default -> order >= 0;
      };
    }
  }

  static IntStream listSeeds() {
    return HashTestRunner.getSeeds(27);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesNestedLoopsOnRandomInputs(int seed) {
    Random random = HashTestRunner.createRandom(seed);
    JoinType type = JoinType.values()[seed % JoinType.values().length];
    DataType valueType = VALUE_TYPES.get(seed / JoinType.values().length % VALUE_TYPES.size());
    List<DataType> types = List.of(DataType.INTEGER, valueType, valueType);
    boolean isNullSafe = random.nextBoolean();
    List<Comparison> comparisons =
        List.of(
                new Comparison(INEQUALITIES.get(2 + random.nextInt(2)), 1 + random.nextInt(2), 1),
                new Comparison(INEQUALITIES.get(random.nextInt(2)), 1, 1 + random.nextInt(2)))
            .subList(0, type.emitsPairs() || random.nextBoolean() ? 2 : 1);
    List<List<?>> probe = generateRows(500, valueType, random);
    List<List<?>> build = generateRows(900, valueType, random);
    PlanNode.Join node = createJoin(type, types, isNullSafe, comparisons);
    HashTestRunner.assertSameRowsUnderPressure(
        getMinimumBytes(node),
        random,
        context -> createOperator(context, node, probe, build),
        joinByNestedLoops(
            type,
            probe,
            build,
            (left, right) ->
                (isNullSafe || left.getFirst() != null)
                    && Objects.equals(left.getFirst(), right.getFirst())
                    && comparisons.stream().allMatch(comparison -> comparison.test(left, right))));
  }

  /** Nested loops would test 4 * 10^10 pairs. */
  @Test
  void joinsAHotKeyFarLargerThanTheMinimum() {
    int rowCount = 200_000;
    List<List<?>> rows =
        IntStream.range(0, rowCount)
            .<List<?>>mapToObj(row -> List.of(7, (long) row, row + 1L))
            .toList();
    PlanNode.Join node =
        createJoin(
            JoinType.FULL_OUTER,
            List.of(DataType.INTEGER, DataType.BIGINT, DataType.BIGINT),
            false,
            List.of(
                new Comparison(ScalarFunction.GREATER_THAN, 1, 1),
                new Comparison(ScalarFunction.LESS_THAN_OR_EQUAL, 1, 2)));
    assertThat(
            HashTestRunner.run(
                TaskHarness.withBudget(getMinimumBytes(node), 0),
                context -> createOperator(context, node, rows, rows)))
        .hasSize(rowCount + 1)
        .filteredOn(row -> row.get(1) == null || !row.get(1).equals(row.get(5)))
        .hasSize(2);
  }

  private static long getMinimumBytes(PlanNode.Join node) {
    return new MemoryMinimums(HashTestRunner.PAGE_BYTES, HashTestRunner.PAGE_BYTES)
        .getNodeBytes(node, _ -> List.of());
  }

  private static Operator createOperator(
      OperatorContext context,
      PlanNode.Join node,
      List<List<?>> probeRows,
      List<List<?>> buildRows) {
    Operator probe = HashTestRunner.createSource(context, node.probe().types(), probeRows);
    return new RangeJoinOperator(
        context,
        probe,
        HashTestRunner.createSource(context, node.build().types(), buildRows),
        node,
        null,
        _ -> {
          throw new AssertionError("The keys are hot, so the join must sort");
        });
  }

  private static PlanNode.Join createJoin(
      JoinType type, List<DataType> types, boolean isNullSafe, List<Comparison> comparisons) {
    List<Integer> outputs =
        switch (type) {
          case PROBE_SEMI, PROBE_ANTI -> List.of(0, 1, 2);
          case BUILD_SEMI, BUILD_ANTI -> List.of(3, 4, 5);
          case MARK -> List.of(0, 1, 2, 6);
          default -> List.of(0, 1, 2, 3, 4, 5);
        };
    PlanNode leaf = HashTestRunner.createLeaf(types);
    return new PlanNode.Join(
        type,
        leaf,
        leaf,
        List.of(0),
        List.of(0),
        List.of(isNullSafe),
        new Call(
            ScalarFunction.AND,
            comparisons.stream().map(comparison -> comparison.toExpression(types.get(1))).toList(),
            DataType.BOOLEAN),
        outputs);
  }

  private static List<List<?>> generateRows(int count, DataType type, Random random) {
    IntFunction<@Nullable Object> toValue =
        number ->
            random.nextInt(40) == 0
                ? null
                : switch (type.kind()) {
                  case BIGINT ->
                      (Object)
                          (number < 3
                              ? Long.MIN_VALUE
                              : number > 990 ? Long.MAX_VALUE : number - 500L);
                  case DOUBLE -> number > 990 ? Double.NaN : (number - 500) / 8.0;
                  default -> "value " + (1000 + number);
                };
    return IntStream.range(0, count)
        .<List<?>>mapToObj(
            _ -> {
              int low = random.nextInt(1000);
              return Arrays.<@Nullable Object>asList(
                  random.nextInt(9) == 0 ? null : random.nextBoolean() ? 0 : random.nextInt(30),
                  toValue.apply(low),
                  toValue.apply(low + random.nextInt(random.nextInt(20) == 0 ? 500 : 20)));
            })
        .toList();
  }

  private static List<List<?>> joinByNestedLoops(
      JoinType type,
      List<List<?>> probeRows,
      List<List<?>> buildRows,
      BiPredicate<List<?>, List<?>> isMatch) {
    List<List<?>> output = new ArrayList<>();
    List<?> nulls = Collections.nCopies(WIDTH, null);
    for (List<?> probe : probeRows) {
      List<List<?>> matches =
          buildRows.stream().filter(build -> isMatch.test(probe, build)).toList();
      if (type.emitsPairs()) {
        matches.forEach(build -> output.add(concatenate(probe, build)));
      }
      if (type == JoinType.MARK) {
        output.add(concatenate(probe, List.of(!matches.isEmpty())));
      } else if (type == (matches.isEmpty() ? JoinType.PROBE_ANTI : JoinType.PROBE_SEMI)) {
        output.add(probe);
      } else if (matches.isEmpty()
          && (type == JoinType.PROBE_OUTER || type == JoinType.FULL_OUTER)) {
        output.add(concatenate(probe, nulls));
      }
    }
    for (List<?> build : buildRows) {
      if (!type.allowsBroadcast()
          && probeRows.stream().anyMatch(probe -> isMatch.test(probe, build))
              == (type == JoinType.BUILD_SEMI)) {
        output.add(concatenate(type.emitsPairs() ? nulls : List.of(), build));
      }
    }
    return HashTestRunner.sortRows(output);
  }

  private static List<?> concatenate(List<?> left, List<?> right) {
    return Stream.concat(left.stream(), right.stream()).toList();
  }
}
