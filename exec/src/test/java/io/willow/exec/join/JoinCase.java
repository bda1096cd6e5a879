package io.willow.exec.join;

import static io.willow.columnar.DataType.BIGINT;
import static io.willow.columnar.DataType.BOOLEAN;
import static io.willow.columnar.DataType.INTEGER;
import static io.willow.columnar.DataType.VARCHAR;
import static io.willow.exec.hash.HashTestRunner.createLeaf;
import static io.willow.exec.hash.HashTestRunner.createSource;
import static io.willow.exec.hash.HashTestRunner.listColumns;
import static io.willow.exec.hash.HashTestRunner.sortRows;
import static io.willow.exec.sort.SortTestData.generateRows;

import io.willow.columnar.DataType;
import io.willow.columnar.sort.SortColumn;
import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.exec.sort.SortTestData;
import io.willow.plan.expression.Expression;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The inputs of a join and its expected output by nested loops. Both sides have the same types: the
 * keys, then an INTEGER that the residual compares, then any payload.
 */
record JoinCase(
    JoinType type,
    List<DataType> types,
    List<Boolean> nullSafeKeys,
    boolean hasResidual,
    List<List<?>> probeRows,
    List<List<?>> buildRows) {

  /** Returns a join on one BIGINT key, in which each row's key is a function of its index. */
  static JoinCase create(
      JoinType type,
      boolean hasResidual,
      int probeCount,
      IntFunction<Long> probeKey,
      int buildCount,
      IntFunction<Long> buildKey) {
    return new JoinCase(
        type,
        List.of(BIGINT, INTEGER, VARCHAR),
        List.of(false),
        hasResidual,
        generateRows(probeCount, row -> createRow(probeKey.apply(row), row)),
        generateRows(buildCount, row -> createRow(buildKey.apply(row), row)));
  }

  private static List<?> createRow(Long key, int index) {
    return Arrays.asList(key, index, "payload".repeat(8) + index);
  }

  PlanNode.Join createNode() {
    int width = types.size();
    List<Integer> keys = listColumns(0, nullSafeKeys.size());
    Expression residual =
        new Expression.Call(
            ScalarFunction.GREATER_THAN,
            List.of(
                new Expression.ColumnReference(keys.size(), INTEGER),
                new Expression.ColumnReference(width + keys.size(), INTEGER)),
            BOOLEAN);
    List<Integer> outputs =
        switch (type) {
          case PROBE_SEMI, PROBE_ANTI -> listColumns(0, width);
          case BUILD_SEMI, BUILD_ANTI -> listColumns(width, 2 * width);
          case MARK -> Stream.concat(listColumns(0, width).stream(), Stream.of(2 * width)).toList();
          default -> listColumns(0, 2 * width);
        };
    PlanNode leaf = createLeaf(types);
    return new PlanNode.Join(
        type, leaf, leaf, keys, keys, nullSafeKeys, hasResidual ? residual : null, outputs);
  }

  Operator createOperator(OperatorContext context) {
    return new HashJoinOperator(
        context,
        createSource(context, types, probeRows),
        createSource(context, types, buildRows),
        createNode(),
        null);
  }

  List<List<?>> computeExpectedRows() {
    List<List<?>> output = new ArrayList<>();
    List<?> nulls = Collections.nCopies(types.size(), null);
    Comparator<List<?>> keyOrder =
        SortTestData.createKeyComparator(
            listColumns(0, nullSafeKeys.size()).stream().map(SortColumn::ascending).toList());
    Map<List<?>, List<Integer>> buildIndexes = new TreeMap<>(keyOrder);
    for (int index = 0; index < buildRows.size(); index++) {
      buildIndexes.computeIfAbsent(buildRows.get(index), _ -> new ArrayList<>()).add(index);
    }
    boolean[] isBuildMatched = new boolean[buildRows.size()];
    for (List<?> probe : probeRows) {
      List<List<?>> pairs = new ArrayList<>();
      for (int index : buildIndexes.getOrDefault(probe, List.of())) {
        if (isMatch(probe, buildRows.get(index))) {
          isBuildMatched[index] = true;
          pairs.add(concatenate(probe, buildRows.get(index)));
        }
      }
      boolean isMatched = !pairs.isEmpty();
      output.addAll(
          switch (type) {
            case INNER, BUILD_OUTER -> pairs;
            case PROBE_OUTER, FULL_OUTER -> isMatched ? pairs : List.of(concatenate(probe, nulls));
            case PROBE_SEMI, PROBE_ANTI ->
                isMatched == (type == JoinType.PROBE_SEMI) ? List.of(probe) : List.of();
            case MARK -> List.of(concatenate(probe, List.of(isMatched)));
            case BUILD_SEMI, BUILD_ANTI -> List.of();
          });
    }
    for (int index = 0; index < buildRows.size(); index++) {
      if (!type.allowsBroadcast() && isBuildMatched[index] == (type == JoinType.BUILD_SEMI)) {
        boolean isOuter = type == JoinType.BUILD_OUTER || type == JoinType.FULL_OUTER;
        output.add(concatenate(isOuter ? nulls : List.of(), buildRows.get(index)));
      }
    }
    return sortRows(output);
  }

  private boolean isMatch(List<?> probe, List<?> build) {
    int keyCount = nullSafeKeys.size();
    for (int key = 0; key < keyCount; key++) {
      if (probe.get(key) == null && !nullSafeKeys.get(key)) {
        return false;
      }
    }
    return !hasResidual
        || (probe.get(keyCount) instanceof Integer left
            && build.get(keyCount) instanceof Integer right
            && left > right);
  }

  private static List<?> concatenate(List<?> left, List<?> right) {
    List<Object> row = new ArrayList<>(left);
    row.addAll(right);
    return row;
  }
}
