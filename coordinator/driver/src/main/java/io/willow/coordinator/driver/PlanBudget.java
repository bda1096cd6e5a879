package io.willow.coordinator.driver;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TableVersion;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Makes jobs with long statements take turns, because a driver keeps its plan until the job ends. A
 * job that exceeds the budget runs alone.
 */
final class PlanBudget {
  static final String WAIT_REASON =
      "The plans of other long statements take an eighth of --coordinator-heap";

  /** Measured with inline VALUES tables, whose plans take 14 bytes for each character. */
  private static final int PLAN_BYTES_PER_CHARACTER = 16;

  /** Shorter statements never wait. */
  private static final int MIN_BUDGETED_CHARACTERS = 16 << 10;

  /** {@code hasStarted} jobs go first, since their output occupies the workers. */
  private record Claim(long jobId, boolean hasStarted, int priority, long sizeBytes) {}

  private final long maxBytes;
  private final Map<Long, Claim> claimsByJobId = new HashMap<>();
  private final NavigableSet<Claim> waitingClaims =
      new TreeSet<>(
          Comparator.comparing(Claim::hasStarted)
              .thenComparingInt(Claim::priority)
              .reversed()
              .thenComparingLong(Claim::jobId));
  private long reservedBytes;

  PlanBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns false if the running {@code job} need not wait for {@link #pollAdmittedJobId}. */
  boolean tryQueueJob(Job job, int priority, Catalog catalog) {
    // A subquery's parent has the reservation, and waits for it. Others may wait for a commit.
    if (job.spec().statement() instanceof JobSpec.Subquery
        || catalog.findPendingCommit(job.id()) != null) {
      return false;
    }
    long characterCount = job.spec().getStoredText().length();
    for (String input : job.spec().inputs()) {
      if (catalog.findTable(input) instanceof TableVersion table
          && table.definition() instanceof TableDefinition.View view) {
        characterCount += view.sql().length();
      }
    }
    if (characterCount < MIN_BUDGETED_CHARACTERS) {
      return false;
    }
    boolean hasStarted = !requireNonNull(job.execution()).layouts().isEmpty();
    Claim claim =
        new Claim(job.id(), hasStarted, priority, characterCount * PLAN_BYTES_PER_CHARACTER);
    claimsByJobId.put(job.id(), claim);
    waitingClaims.add(claim);
    return true;
  }

  /** Reserves the bytes of the first waiting job and returns it, or null if it does not fit. */
  @Nullable Long pollAdmittedJobId() {
    if (waitingClaims.isEmpty()
        || (reservedBytes > 0 && reservedBytes + waitingClaims.first().sizeBytes() > maxBytes)) {
      return null;
    }
    Claim claim = waitingClaims.removeFirst();
    reservedBytes += claim.sizeBytes();
    return claim.jobId();
  }

  /** Returns whether the job was waiting or had a reservation. */
  boolean removeJob(long jobId) {
    Claim claim = claimsByJobId.remove(jobId);
    if (claim != null && !waitingClaims.remove(claim)) {
      reservedBytes -= claim.sizeBytes();
    }
    return claim != null;
  }
}
