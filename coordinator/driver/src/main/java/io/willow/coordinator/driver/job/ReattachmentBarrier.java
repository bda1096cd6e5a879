package io.willow.coordinator.driver.job;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.Job;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a job's new driver from starting tasks until the workers have reported what they hold. */
public final class ReattachmentBarrier {
  private static final Logger LOG = LoggerFactory.getLogger(ReattachmentBarrier.class);
  private static final long TIMEOUT_MILLIS = 2_000;

  /** Fewer workers that miss the timeout are likelier to be frozen than busy. */
  private static final int MIN_LATE_WORKERS = 8;

  private final EventLoop loop;
  private final Job job;
  private final JobExecution execution;
  private final Runnable changeListener;
  private boolean isOpen;

  public ReattachmentBarrier(
      EventLoop loop, Job job, JobExecution execution, Runnable changeListener) {
    this.loop = loop;
    this.job = job;
    this.execution = execution;
    this.changeListener = changeListener;
  }

  /** The job's first driver has nothing to adopt. */
  public void beginAdoption(WorkerRegistry workers) {
    isOpen = getEpoch() == 1;
    if (!isOpen) {
      workers.listAvailable().forEach(execution::onWorkerAvailable);
      scheduleTimeout();
    }
  }

  private long getEpoch() {
    return requireNonNull(job.execution()).epoch();
  }

  /**
   * After a failover each worker answers a thousand drivers, so the wait lasts while answers
   * arrive.
   */
  private void scheduleTimeout() {
    int pendingCount = execution.getAdoptingWorkerCount();
    loop.schedule(
        TIMEOUT_MILLIS,
        () -> {
          int remainingCount = execution.getAdoptingWorkerCount();
          if (!isOpen && remainingCount < pendingCount && remainingCount >= MIN_LATE_WORKERS) {
            scheduleTimeout();
          } else if (!isOpen) {
            open();
            changeListener.run();
          }
        });
  }

  /** Returns whether tasks may start. Once true, it stays true. */
  public boolean tryOpen() {
    if (!isOpen && execution.getAdoptingWorkerCount() == 0) {
      open();
    }
    return isOpen;
  }

  private void open() {
    isOpen = true;
    LOG.info(
        "Adopted job {} in epoch {} with {} finished tasks",
        job.id(),
        getEpoch(),
        execution.getGraph().getStages().stream().mapToInt(StageExecution::getOutputCount).sum());
  }
}
