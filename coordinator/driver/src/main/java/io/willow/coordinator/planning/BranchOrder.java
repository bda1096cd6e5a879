package io.willow.coordinator.planning;

import io.willow.coordinator.dependency.AccessSet;
import io.willow.coordinator.dependency.AccessSet.Conflict;
import io.willow.coordinator.state.JobSpec;
import io.willow.sql.script.BranchMarkers;
import io.willow.sql.script.MultiInserts;
import io.willow.sql.script.Script;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * Runs the branches of a multi-insert so that none reads what an earlier one writes. Locks can
 * overlap without a common row, so where they allow no such order, the first job makes an exact
 * {@link BranchCheck}.
 *
 * @param indexes the written index of each branch, in the order of execution
 * @param checkPosition the position in {@code indexes} of the job that checks the later ones, or -1
 */
public record BranchOrder(List<Integer> indexes, int checkPosition) {
  /**
   * @param branches in written order, with the locks of their views and locations
   * @param fixedIndexes the branches that come first, because they have run or must fail
   */
  public static BranchOrder orderBranches(List<JobSpec> branches, List<Integer> fixedIndexes) {
    List<BitSet> predecessors = new ArrayList<>();
    for (int index = 0; index < branches.size(); index++) {
      predecessors.add(findPredecessors(branches, index));
    }
    List<Integer> indexes = new ArrayList<>(fixedIndexes);
    BitSet remaining = new BitSet();
    remaining.set(0, branches.size());
    fixedIndexes.forEach(remaining::clear);
    boolean hasCycle = false;
    while (!remaining.isEmpty()) {
      predecessors.forEach(set -> set.and(remaining));
      int next =
          remaining.stream()
              .filter(index -> predecessors.get(index).isEmpty())
              .findFirst()
              .orElseGet(() -> findStartOfCycle(predecessors, remaining.nextSetBit(0)));
      hasCycle |= !predecessors.get(next).isEmpty();
      indexes.add(next);
      remaining.clear(next);
    }
    return new BranchOrder(indexes, hasCycle ? fixedIndexes.size() : -1);
  }

  /** Returns the readers of a branch's rows, and their writers that are written before it. */
  private static BitSet findPredecessors(List<JobSpec> branches, int index) {
    AccessSet branch = branches.get(index).getAccessSet();
    BitSet predecessors = new BitSet();
    for (int otherIndex = 0; otherIndex < branches.size(); otherIndex++) {
      AccessSet other = branches.get(otherIndex).getAccessSet();
      boolean isEarlierWriter =
          otherIndex < index && other.conflictsWith(branch, Conflict.WRITES_ROWS);
      predecessors.set(
          otherIndex,
          isEarlierWriter
              || (otherIndex != index
                  && other.conflictsWith(branch, Conflict.READS_ROWS, Conflict.LISTS_FILES)));
    }
    return predecessors;
  }

  /** The result has no predecessor with a lower index, so the writers keep their order. */
  private static int findStartOfCycle(List<BitSet> predecessors, int start) {
    List<Integer> path = new ArrayList<>();
    int index = start;
    while (!path.contains(index)) {
      path.add(index);
      index = predecessors.get(index).nextSetBit(0);
    }
    return Collections.min(path.subList(path.indexOf(index), path.size()));
  }

  /** Returns the text of the job at {@code position}, given {@code jobs} in written order. */
  public String formatJob(List<Script.Job> jobs, int position) {
    List<Integer> checkedIndexes =
        position == checkPosition ? indexes.subList(position + 1, indexes.size()) : List.of();
    return BranchMarkers.markBranch(
        jobs.get(indexes.get(position)).sql(),
        position,
        checkedIndexes.stream()
            .map(index -> MultiInserts.extractClause(jobs.get(index).statement()))
            .toList());
  }
}
