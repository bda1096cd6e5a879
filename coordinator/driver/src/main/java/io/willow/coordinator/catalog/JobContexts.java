package io.willow.coordinator.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.spi.JobContext;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.UUID;

/** Derives the identity under which catalogs know a job. */
public final class JobContexts {
  private JobContexts() {}

  public static JobContext createContext(Job job, boolean isRestored) {
    // A job that was queued in a backup starts at another time after each restore.
    long submittedAtMillis =
        job.spec().origin() instanceof JobSpec.Origin origin
            ? origin.submittedAtMillis()
            : job.startedAtMillis();
    String key =
        job.runId()
            + "\0"
            + job.id()
            + "\0"
            + submittedAtMillis
            + "\0"
            + job.spec().describeStatement();
    return new JobContext(
        UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).toString(),
        Instant.ofEpochMilli(submittedAtMillis),
        Instant.ofEpochMilli(job.startedAtMillis()),
        isRestored,
        () -> ZoneOffset.UTC,
        _ -> false,
        () -> false);
  }
}
