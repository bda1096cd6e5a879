package io.willow.coordinator.history;

import io.willow.api.JobDetail;
import io.willow.coordinator.history.HistoryStore.Table;
import java.util.Locale;
import java.util.Optional;

/** The stages of finished jobs. Only a job's driver knows them, so it sends them to its peers. */
public final class JobHistory {
  /** A {@link JobDetail} in its stored form. */
  public record EncodedJob(long jobId, byte[] detail) {
    public static EncodedJob of(JobDetail job) {
      return new EncodedJob(Long.parseLong(job.status().id()), HistoryStore.encodeValue(job));
    }

    public JobDetail decodeDetail() {
      return HistoryStore.decodeValue(detail, JobDetail.class);
    }
  }

  private final HistoryStore store;

  public JobHistory(HistoryStore store) {
    this.store = store;
  }

  public void saveJob(EncodedJob job) {
    store.putValue(Table.JOBS, getKey(job.jobId), job.detail);
  }

  public Optional<JobDetail> findJob(long jobId) {
    return store.findValue(Table.JOBS, getKey(jobId), JobDetail.class);
  }

  private static String getKey(long jobId) {
    return String.format(Locale.ROOT, "%019d", jobId);
  }
}
