package io.willow.coordinator.history;

import io.willow.api.JobDetail;
import io.willow.api.MemorySample;
import io.willow.coordinator.history.JobHistory.EncodedJob;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds and writes records in batches on a thread of its own. No method blocks. */
public final class HistoryWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryWriter.class);

  /** Each commit rewrites the changed pages of the tree, so fewer commits write less. */
  private static final long COMMIT_INTERVAL_MILLIS = 200;

  /** A busy cluster's batches share a commit. The peers get their jobs without this delay. */
  private static final int MAX_BATCHES_PER_COMMIT = 5;

  private static final int MIN_BUSY_BATCH_JOBS = 4;

  /** Several seconds of the highest commit rate. Beyond it the disk is stuck, and records drop. */
  private static final int MAX_QUEUED_RECORDS = 16_384;

  private static final int MAX_MESSAGE_BYTES = 2 << 20;

  private final HistoryStore store;
  private final Consumer<List<EncodedJob>> replicator;
  private final BlockingQueue<Runnable> writes = new LinkedBlockingQueue<>(MAX_QUEUED_RECORDS);
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("history").daemon().factory());

  // Confined to the executor's thread.
  private final List<EncodedJob> unsentJobs = new ArrayList<>();
  private long unsentBytes;
  private int batchJobCount;
  private boolean hasNewRun;
  private int uncommittedBatchCount;

  /** {@code replicator} sends jobs to the other coordinators, and may block briefly. */
  public HistoryWriter(HistoryStore store, Consumer<List<EncodedJob>> replicator) {
    this.store = store;
    this.replicator = replicator;
    var _ =
        executor.scheduleWithFixedDelay(
            this::writeBatch,
            COMMIT_INTERVAL_MILLIS,
            COMMIT_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** A replay of the log reports a run again, and then with less of its workers' usage. */
  public void addRunIfAbsent(Supplier<RunRecord> record) {
    queueWrite(
        () -> {
          RunHistory runs = new RunHistory(store);
          RunRecord run = record.get();
          if (!runs.hasRun(run)) {
            runs.saveRun(run);
            hasNewRun = true;
          }
        });
  }

  public void addJob(JobDetail detail) {
    queueWrite(
        () -> {
          EncodedJob job = EncodedJob.of(detail);
          new JobHistory(store).saveJob(job);
          batchJobCount++;
          unsentJobs.add(job);
          unsentBytes += job.detail().length;
          if (unsentBytes > MAX_MESSAGE_BYTES) {
            sendJobs();
          }
        });
  }

  public void addJobsOfPeer(List<EncodedJob> jobs) {
    queueWrite(
        () -> {
          jobs.forEach(new JobHistory(store)::saveJob);
          batchJobCount += jobs.size();
        });
  }

  public void addSamples(String workerId, List<MemorySample> samples) {
    queueWrite(() -> new TimelineHistory(store).saveSamples(workerId, samples));
  }

  private void queueWrite(Runnable write) {
    writes.offer(write);
  }

  private void writeBatch() {
    try {
      batchJobCount = 0;
      hasNewRun = false;
      for (int count = writes.size(); count > 0; count--) {
        writes.remove().run();
      }
      if (hasNewRun
          || batchJobCount < MIN_BUSY_BATCH_JOBS
          || ++uncommittedBatchCount == MAX_BATCHES_PER_COMMIT) {
        uncommittedBatchCount = 0;
        store.commitChanges();
      }
      sendJobs();
    } catch (RuntimeException e) {
      LOG.error("Cannot write the history", e);
    }
  }

  private void sendJobs() {
    if (!unsentJobs.isEmpty()) {
      replicator.accept(List.copyOf(unsentJobs));
      unsentJobs.clear();
      unsentBytes = 0;
    }
  }

  @Override
  public void close() {
    executor.close();
    if (uncommittedBatchCount > 0) {
      store.commitChanges();
    }
    store.close();
  }
}
