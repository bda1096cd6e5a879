package io.willow.worker.shuffle;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shuffle data or query result of one finished attempt. */
public final class TaskOutput {
  private final List<Run> runs;
  private final int partitionCount;
  private final long decodedBytes;
  private final @Nullable StageDictionary dictionary;

  /** Takes over one reference to {@code dictionary}. */
  TaskOutput(
      List<Run> runs, int partitionCount, long decodedBytes, @Nullable StageDictionary dictionary) {
    this.decodedBytes = decodedBytes;
    this.dictionary = dictionary;
    this.runs = runs;
    this.partitionCount = partitionCount;
  }

  List<Run> runs() {
    return runs;
  }

  int partitionCount() {
    return partitionCount;
  }

  boolean usesDictionary() {
    return dictionary != null && dictionary.getPage() != null;
  }

  public long getEncodedBytes() {
    return runs.stream().mapToLong(Run::getDataBytes).sum();
  }

  /** Estimates each partition's decoded size, which determines its reader's time and memory. */
  long[] readPartitionBytes(PagePinner pinner) {
    long[] partitionBytes = new long[partitionCount];
    for (Run run : runs) {
      int[] ends = run.readEndOffsets(0, partitionCount, pinner);
      for (int partition = 0; partition < partitionCount; partition++) {
        partitionBytes[partition] += ends[partition] - (partition == 0 ? 0 : ends[partition - 1]);
      }
    }
    double expansion = (double) decodedBytes / Math.max(1, getEncodedBytes());
    Arrays.setAll(
        partitionBytes, partition -> (long) Math.ceil(partitionBytes[partition] * expansion));
    return partitionBytes;
  }

  /** Frees the pages. Called once, by the output's owner. */
  public void free() {
    runs.forEach(Run::free);
    if (dictionary != null) {
      dictionary.release();
    }
  }
}
