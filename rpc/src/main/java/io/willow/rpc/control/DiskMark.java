package io.willow.rpc.control;

/**
 * How far the catalog had advanced when a data directory received its blocks.
 *
 * @param epochId the latest epoch at the last write, or {@link #NO_EPOCH}
 * @param maxJobId the highest job id of its blocks, or {@link #NO_JOB} if it has none
 */
public record DiskMark(String directory, long epochId, long maxJobId) {
  /** Stands for the time before the first epoch, in which earlier releases wrote their blocks. */
  public static final long NO_EPOCH = 0;

  public static final long NO_JOB = -1;
}
