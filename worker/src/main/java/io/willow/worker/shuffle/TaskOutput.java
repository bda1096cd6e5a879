package io.willow.worker.shuffle;

import java.util.List;

/** The shuffle data or query result of one finished attempt. */
public final class TaskOutput {
  private final List<Run> runs;
  private final int partitionCount;

  TaskOutput(List<Run> runs, int partitionCount) {
    this.runs = runs;
    this.partitionCount = partitionCount;
  }

  List<Run> runs() {
    return runs;
  }

  int partitionCount() {
    return partitionCount;
  }

  long[] readPartitionBytes(PagePinner pinner) {
    long[] partitionBytes = new long[partitionCount];
    for (Run run : runs) {
      int[] ends = run.readEndOffsets(0, partitionCount, pinner);
      for (int partition = 0; partition < partitionCount; partition++) {
        partitionBytes[partition] += ends[partition] - (partition == 0 ? 0 : ends[partition - 1]);
      }
    }
    return partitionBytes;
  }

  /** Frees the pages. Called once, by the output's owner. */
  public void free() {
    runs.forEach(Run::free);
  }
}
