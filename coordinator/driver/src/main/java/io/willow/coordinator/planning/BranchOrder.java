package io.willow.coordinator.planning;

import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LocationLock;
import io.willow.sql.script.BranchMarkers;
import io.willow.sql.script.MultiInserts;
import io.willow.sql.script.Script;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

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
    JobSpec branch = branches.get(index);
    BitSet predecessors = new BitSet();
    for (int otherIndex = 0; otherIndex < branches.size(); otherIndex++) {
      JobSpec other = branches.get(otherIndex);
      boolean isEarlierWriter = otherIndex < index && mayWriteSameRows(other, branch);
      predecessors.set(
          otherIndex, isEarlierWriter || (otherIndex != index && mayReadRows(other, branch)));
    }
    return predecessors;
  }

  private static boolean mayReadRows(JobSpec reader, JobSpec writer) {
    return (writer.target() instanceof String target
            && reader.inputs().contains(target)
            && reader.locks().getReadScope(target).mayOverlap(writer.locks().writeScope()))
        || writer.locks().locations().stream()
            .anyMatch(
                write ->
                    write.isWrite()
                        && reader.locks().locations().stream()
                            .anyMatch(
                                read ->
                                    !read.isWrite()
                                        && BranchCheck.mayListFiles(
                                            read, write, writer.locks().writeScope())));
  }

  private static boolean mayWriteSameRows(JobSpec first, JobSpec second) {
    if (Objects.equals(first.target(), second.target())) {
      return first.locks().writeScope().mayOverlap(second.locks().writeScope());
    }
    // An overwrite can delete any subdirectory.
    return listWrittenDirectories(first).stream()
        .anyMatch(
            left ->
                listWrittenDirectories(second).stream()
                    .anyMatch(right -> left.startsWith(right) || right.startsWith(left)));
  }

  private static List<String> listWrittenDirectories(JobSpec job) {
    return job.locks().locations().stream()
        .filter(LocationLock::isWrite)
        .map(lock -> lock.location() + "/")
        .toList();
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
