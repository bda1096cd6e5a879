package io.willow.scheduler.simulation;

import java.util.Collection;

/** Sums the busy time of the workers' resources over the periods in which tasks are queued. */
final class BacklogMeter {
  private final Collection<SimulatedWorker> workers;
  private boolean hasBacklog;
  private long backlogNanos;
  private long coreNanos;
  private long diskNanos;
  private long inputNanos;
  private long networkNanos;

  BacklogMeter(Collection<SimulatedWorker> workers) {
    this.workers = workers;
  }

  /** Subtracts the cumulative counters when a period starts, and adds them when it ends. */
  void setBacklog(boolean hasBacklogNow, long nowNanos) {
    if (hasBacklog == hasBacklogNow) {
      return;
    }
    hasBacklog = hasBacklogNow;
    int sign = hasBacklog ? -1 : 1;
    backlogNanos += sign * nowNanos;
    for (SimulatedWorker worker : workers) {
      coreNanos += sign * worker.getBusyCoreNanos();
      diskNanos += sign * worker.disk.getBusyNanos();
      inputNanos += sign * worker.input.getBusyNanos();
      networkNanos += sign * worker.network.getBusyNanos();
    }
  }

  SimulationResult.Backlog createResult(int coresPerWorker) {
    double workerNanos = Math.max(1, (double) backlogNanos * workers.size());
    return new SimulationResult.Backlog(
        backlogNanos / 1e9,
        coreNanos / workerNanos / coresPerWorker,
        diskNanos / workerNanos,
        inputNanos / workerNanos,
        networkNanos / workerNanos);
  }
}
