package io.willow.scheduler;

/**
 * Predicts a task's demand from finished tasks of its stage, or else from the stage's last run.
 * Predictions affect speed, never safety: a worker's arbiter decides every grant.
 *
 * @param usesStagePeak for the {@code peak} baseline: every task gets its stage's largest peak
 * @param errorFactor 1 in production. Benchmarks set 0 to place by task count alone, or another
 *     value to make every prediction wrong by that factor; see journal/packing.md
 */
public record DemandPredictor(boolean usesStagePeak, double errorFactor) {
  public static final DemandPredictor DEFAULT = new DemandPredictor(false, 1);

  public TaskDemand predictDemand(StageProfile current, StageProfile history, long inputBytes) {
    TaskDemand demand = (current.taskCount() > 0 ? current : history).predictDemand(inputBytes);
    long peakBytes =
        usesStagePeak
            ? Math.max(current.maxPeakBytes(), history.maxPeakBytes())
            : demand.peakBytes();
    return new TaskDemand(
        Math.max(1, (long) (demand.cpuNanos() * errorFactor)), (long) (peakBytes * errorFactor));
  }

  /**
   * Returns the input that {@code coreCount} cores process while a stage's longest task runs. It
   * adds to a job's critical path, so that a job with a hot key starts early.
   */
  public long predictStragglerBytes(StageProfile history, int coreCount) {
    return (long)
        (history.maxCpuNanos() * errorFactor * coreCount / StageProfile.DEFAULT_NANOS_PER_BYTE);
  }
}
