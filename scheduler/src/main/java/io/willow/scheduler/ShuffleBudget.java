package io.willow.scheduler;

/**
 * Decides whether a job starts now or waits for others to consume their shuffle output. Output that
 * exceeds the pools is written and read back, so a job that does not fit starts only if the disks
 * can do that while its cores compute. Waiting idles cores, so it is bounded by that disk time.
 *
 * @param diskBytesPerSecond the spill bandwidth of all workers, or 0 if none has spilled yet
 */
public record ShuffleBudget(ClusterCapacity capacity, long diskBytesPerSecond) {
  /** The rest of the pools is for the state of running tasks. */
  private static final double OUTPUT_POOL_FRACTION = 0.6;

  /** A pass also reads its input again, and ends with a barrier. */
  private static final double PASS_OVERHEAD_FACTOR = 1.3;

  /** Jobs below this fraction of the budget never wait. They fill the cores that others leave. */
  private static final int SMALL_JOB_DIVISOR = 16;

  /**
   * What a job will hold.
   *
   * @param peakBytes the most shuffle output that it is predicted to hold from now on
   * @param cpuNanos its remaining CPU time
   */
  public record Claim(long peakBytes, long cpuNanos) {}

  public long getBudgetBytes() {
    return (long) (capacity.poolBytes() * OUTPUT_POOL_FRACTION);
  }

  public boolean isSmall(Claim job) {
    return job.peakBytes <= getBudgetBytes() / SMALL_JOB_DIVISOR;
  }

  /**
   * Returns whether {@code job} starts now.
   *
   * @param heldBytes the sum of the peaks of the jobs that have started
   * @param idleCoreNanos how much core time has been lost while jobs waited
   */
  public boolean admitsJob(Claim job, long heldBytes, long idleCoreNanos) {
    long budgetBytes = getBudgetBytes();
    // What either side exceeds the budget by is spilled whenever the job starts.
    long extraSpillBytes =
        Math.min(heldBytes, budgetBytes) + Math.min(job.peakBytes, budgetBytes) - budgetBytes;
    if (diskBytesPerSecond == 0 || extraSpillBytes <= budgetBytes / SMALL_JOB_DIVISOR) {
      return true;
    }
    double diskNanos = 2e9 * extraSpillBytes / diskBytesPerSecond;
    return diskNanos * capacity.coreCount() < job.cpuNanos / 4.0 + idleCoreNanos;
  }

  /**
   * Returns how often a stage should run, each time for a part of its partitions, so that repeating
   * {@code cpuNanos} and spilling what is left of {@code outputBytes} take the least time together.
   */
  public int choosePassCount(long outputBytes, long cpuNanos) {
    double passNanos = PASS_OVERHEAD_FACTOR * cpuNanos / capacity.coreCount();
    int passCount = 1;
    while (diskBytesPerSecond > 0
        && 2e9
                * Math.min(getBudgetBytes(), outputBytes - passCount * getBudgetBytes())
                / diskBytesPerSecond
            > passNanos) {
      passCount++;
    }
    return passCount;
  }
}
