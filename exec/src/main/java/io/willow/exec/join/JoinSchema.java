package io.willow.exec.join;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.RowLayout;
import io.willow.exec.hash.KeyMatcher;
import io.willow.memory.Scratch;
import io.willow.plan.expression.Infallibility;
import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The columns and row layouts of one join. If the join tracks the matches of build rows, those rows
 * have an extra BOOLEAN column, so that the flag follows a row wherever it is spilled.
 */
final class JoinSchema {
  private final JoinType type;
  private final List<Boolean> nullSafeKeys;
  private final int[] probeKeys;
  private final int[] buildKeys;
  private final boolean canResidualFail;
  private final RowLayout probeLayout;
  private final RowLayout buildLayout;
  private final RowLayout tableLayout;

  JoinSchema(PlanNode.Join node) {
    this.type = node.joinType();
    this.canResidualFail = node.residual() != null && !Infallibility.isInfallible(node.residual());
    this.nullSafeKeys = node.nullSafeKeys();
    this.probeKeys = node.probeKeys().stream().mapToInt(Integer::intValue).toArray();
    this.buildKeys = node.buildKeys().stream().mapToInt(Integer::intValue).toArray();
    List<DataType> buildTypes = new ArrayList<>(node.build().types());
    if (tracksBuildMatches()) {
      buildTypes.add(DataType.BOOLEAN);
    }
    this.probeLayout = new RowLayout(node.probe().types());
    this.buildLayout = new RowLayout(buildTypes);
    this.tableLayout = TableColumns.createLayout(buildTypes);
  }

  JoinType getType() {
    return type;
  }

  /** Returns the layout of spilled probe rows. */
  RowLayout getProbeLayout() {
    return probeLayout;
  }

  /** Returns the layout of spilled build rows. */
  RowLayout getBuildLayout() {
    return buildLayout;
  }

  /** Returns the layout of build rows in a table. */
  RowLayout getTableLayout() {
    return tableLayout;
  }

  List<Integer> getProbeKeyColumns() {
    return Arrays.stream(probeKeys).boxed().toList();
  }

  int[] getBuildKeyColumns() {
    return buildKeys.clone();
  }

  Batch getProbeKeys(Batch probe) {
    return probe.project(probeKeys);
  }

  Batch getBuildKeys(Batch build) {
    return build.project(buildKeys);
  }

  /** Returns whether key {@code keyIndex} is an integer that is never NULL in a table. */
  boolean isIntegerKey(int keyIndex) {
    return !nullSafeKeys.get(keyIndex)
        && KeyMatcher.isInteger(buildLayout.getPhysicalType(buildKeys[keyIndex]));
  }

  /** Narrows {@code batch}, whose key columns are {@code keys}, to the rows that can match. */
  Batch selectMatchable(Batch batch, Batch keys, Scratch scratch) {
    Batch selected = batch;
    for (int key = 0; key < keys.columnCount(); key++) {
      if (!nullSafeKeys.get(key)) {
        selected = Vectors.selectNonNull(keys.column(key), selected, scratch);
      }
    }
    return selected;
  }

  /** Returns the keys of a result of {@link #selectMatchable}, without their unused bitmaps. */
  Batch getMatchableKeys(Batch matchable) {
    Vector[] keys = new Vector[probeKeys.length];
    for (int key = 0; key < keys.length; key++) {
      Vector column = matchable.column(probeKeys[key]);
      keys[key] = nullSafeKeys.get(key) ? column : column.withoutNulls();
    }
    return matchable.withColumns(keys);
  }

  boolean canResidualFail() {
    return canResidualFail;
  }

  boolean emitsPairs() {
    return switch (type) {
      case INNER, PROBE_OUTER, BUILD_OUTER, FULL_OUTER -> true;
      case PROBE_SEMI, PROBE_ANTI, BUILD_SEMI, BUILD_ANTI, MARK -> false;
    };
  }

  boolean tracksProbeMatches() {
    return type == JoinType.PROBE_SEMI || emitsUnmatchedProbeRows();
  }

  boolean emitsUnmatchedProbeRows() {
    return switch (type) {
      case PROBE_OUTER, FULL_OUTER, PROBE_ANTI, MARK -> true;
      case INNER, BUILD_OUTER, PROBE_SEMI, BUILD_SEMI, BUILD_ANTI -> false;
    };
  }

  boolean tracksBuildMatches() {
    return !type.allowsBroadcast();
  }

  /** Returns the offset of a table row's match flag. Requires {@link #tracksBuildMatches}. */
  int getMatchFlagOffset() {
    return tableLayout.getValueOffset(tableLayout.getColumnCount() - 1);
  }
}
