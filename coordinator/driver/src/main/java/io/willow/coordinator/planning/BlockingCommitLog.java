package io.willow.coordinator.planning;

import io.willow.coordinator.catalog.JobContexts;
import io.willow.coordinator.driver.preparation.DriverLog;
import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.spi.CommitLog;
import io.willow.spi.TableRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lets a connector's thread wait for the event loop. */
record BlockingCommitLog(DriverLog log, Function<String, Set<String>> directoryFinder)
    implements CommitLog {
  private static final long MAX_PLANNING_WAIT_MILLIS = 5_000;
  private static final long MIN_EXCLUSION_MILLIS = 2000;

  @Override
  public void beginAttempt(String connector, Map<String, String> intent) {
    ThreadEventLoop.joinUnwrapped(log.beginAttempt(connector, intent));
  }

  @Override
  public Map<String, String> readIntent() {
    return ThreadEventLoop.joinUnwrapped(log.readIntent());
  }

  @Override
  public @Nullable TableRecord readRecord() {
    return ThreadEventLoop.joinUnwrapped(log.readRecord()).orElse(null);
  }

  @Override
  public boolean trySwapRecord(@Nullable TableRecord expected, @Nullable TableRecord replacement) {
    return ThreadEventLoop.joinUnwrapped(log.trySwapRecord(expected, replacement));
  }

  @Override
  public void clearAttempt() {
    ThreadEventLoop.joinUnwrapped(log.clearAttempt());
  }

  @Override
  public void awaitReaders() {
    ThreadEventLoop.joinUnwrapped(log.awaitReaders());
  }

  @Override
  public void excludeReaders() {
    // A reader's client may itself be waiting for a later query, so each exclusion has a timeout.
    // Its growth keeps overlapping queries from starving the writer.
    for (long timeoutMillis = MIN_EXCLUSION_MILLIS; ; timeoutMillis *= 2) {
      awaitReaders();
      if (ThreadEventLoop.joinUnwrapped(log.tryExcludeReaders(timeoutMillis))) {
        return;
      }
    }
  }

  @Override
  public void delayQueries() {
    var _ = ThreadEventLoop.joinUnwrapped(log.delayQueries(MAX_PLANNING_WAIT_MILLIS));
  }

  @Override
  public boolean mayWaitForReaders(boolean removesFiles) {
    return removesFiles && ThreadEventLoop.joinUnwrapped(log.hasReaders());
  }

  @Override
  public Set<String> selectSettledJobs(Set<String> jobIds) {
    Set<String> settled = new HashSet<>(jobIds);
    ThreadEventLoop.joinUnwrapped(log.listCommittingJobs())
        .forEach(
            job -> settled.remove(JobContexts.createContext(job, /* isRestored= */ false).id()));
    return settled;
  }

  @Override
  public Set<String> listExternalDirectories(String location) {
    return directoryFinder.apply(location);
  }

  @Override
  public List<TableRecord> listOtherRecords() {
    return ThreadEventLoop.joinUnwrapped(log.listOtherRecords());
  }

  @Override
  public Backups describeBackups() {
    return ThreadEventLoop.joinUnwrapped(log.describeBackups());
  }

  @Override
  public List<TableRecord> listPinnedRecords() {
    return ThreadEventLoop.joinUnwrapped(log.listPinnedRecords());
  }

  @Override
  public boolean mayShareRecord() {
    return ThreadEventLoop.joinUnwrapped(log.hasUnconfirmedRestore());
  }

  @Override
  public boolean isCancelled() {
    return ThreadEventLoop.joinUnwrapped(log.isCancelled());
  }
}
