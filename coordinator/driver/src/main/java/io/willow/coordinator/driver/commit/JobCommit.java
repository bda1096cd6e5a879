package io.willow.coordinator.driver.commit;

import static java.util.Objects.requireNonNull;

import io.willow.api.JobState;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.coordinator.driver.preparation.Committer;
import io.willow.coordinator.driver.preparation.PreparationAttempts;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.driver.preparation.UnplannedQueries;
import io.willow.coordinator.driver.stage.StageGraph;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.CatalogChange;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobOutcome;
import io.willow.coordinator.state.Manifest;
import io.willow.coordinator.state.TableVersion;
import io.willow.rpc.control.WrittenBlock;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends one job: commits its output in the cluster or outside it, or logs why it has none. */
public final class JobCommit {
  private static final Logger LOG = LoggerFactory.getLogger(JobCommit.class);

  /** Keeps each entry small enough to be measured on the event loop. */
  private static final int MAX_LISTING_PART_LENGTH = 128 << 10;

  /** The listings of about 3 million files, which are on the heap of every coordinator. */
  private static final long MAX_TOTAL_LISTING_LENGTH = 32 << 20;

  private final ClusterState state;
  private final Proposer proposer;
  private final ExternalCommit externalCommit;
  private final Job job;
  private final Supplier<JobOutcome.Counters> counters;
  private final long epoch;
  private boolean isClosed;

  public JobCommit(
      ClusterState state,
      Proposer proposer,
      ExternalCommit externalCommit,
      Job job,
      Supplier<JobOutcome.Counters> counters) {
    this.state = state;
    this.proposer = proposer;
    this.externalCommit = externalCommit;
    this.job = job;
    this.counters = counters;
    epoch = requireNonNull(job.execution()).epoch();
  }

  /**
   * Runs {@code onUncommitted} unless an earlier driver's commit has taken effect. A query first
   * waits for the commits that exclude it.
   */
  public void settleEarlierCommit(Runnable onUncommitted) {
    externalCommit.settleAttempts(
        this::proposeCommitted,
        () -> externalCommit.awaitExcludingWriters(onUncommitted, this::failJob),
        this::failJob);
  }

  public @Nullable String getWaitReason() {
    return externalCommit.getWaitReason();
  }

  /** The entry precedes those that fix the job's layouts, and so its first task. */
  public void logExternalUse(ExternalUse use) {
    if (!use.equals(ExternalUse.NONE)) {
      proposeExternalUse(use, () -> {});
    }
  }

  /**
   * Omits large listings that exceed the cluster's limit. A later driver then lists again, and any
   * difference changes the plan's fingerprint, which discards all of the earlier driver's work.
   */
  private void proposeExternalUse(ExternalUse use, Runnable onApplied) {
    String listings = use.getListings();
    boolean isLarge = listings.length() > MAX_LISTING_PART_LENGTH;
    if (isLarge && listings.length() + sumOtherListingLengths() <= MAX_TOTAL_LISTING_LENGTH) {
      for (int start = 0; start < listings.length(); start += MAX_LISTING_PART_LENGTH) {
        int end = Math.min(listings.length(), start + MAX_LISTING_PART_LENGTH);
        proposer.propose(
            new Command.StageListings(job.id(), epoch, listings.substring(start, end)));
      }
    }
    proposer.propose(
        new Command.SetExternalUse(job.id(), epoch, isLarge ? use.withListings("") : use),
        onApplied);
  }

  private long sumOtherListingLengths() {
    return state.getJobs().listRunningJobs().stream()
        .filter(other -> other.id() != job.id())
        .mapToLong(other -> requireNonNull(other.execution()).externalUse().getListings().length())
        .sum();
  }

  public boolean mayDelayWriters() {
    return UnplannedQueries.mayDelayWriters(state.getJobs(), job);
  }

  /** Runs {@code onLogged} unless a writer has ended the query; see {@link UnplannedQueries}. */
  public void logPlannedQuery(ExternalUse use, Runnable onLogged) {
    proposeExternalUse(
        use.markPlannedQuery(),
        () -> {
          if (state.getJobs().isCurrentDriver(job.id(), epoch)) {
            onLogged.run();
          }
        });
  }

  public void commitJob(PreparedJob prepared, StageGraph graph) {
    proposer.propose(new Command.SaveProfiles(graph.collectProfiles(job.spec().getProfileKey())));
    List<WrittenBlock> blocks =
        graph.getFinalOutputs().stream().flatMap(output -> output.blocks().stream()).toList();
    if (prepared.committer() instanceof Committer committer) {
      externalCommit.commitFiles(committer, blocks, this::proposeCommitted, this::failJob);
    } else {
      if (prepared.change() instanceof CatalogChange.OverwriteWrittenPartitions
          && state.getCatalog().findTable(requireNonNull(job.spec().target()))
              instanceof TableVersion table) {
        table.checkDynamicOverwrite(blocks.stream().map(WrittenBlock::partitionValues));
      }
      logFiles(prepared.change(), blocks);
    }
  }

  public void refuseJob(String reason) {
    proposeEnd(
        new JobOutcome(JobState.REFUSED, ErrorCode.LIMIT_EXCEEDED, reason, counters.get()),
        new CatalogChange.None(),
        List.of());
  }

  /** Logs one manifest at a time. The entry with the last one is the commit. */
  private void logFiles(CatalogChange change, List<WrittenBlock> blocks) {
    if (blocks.size() <= Manifest.MAX_FILE_COUNT) {
      proposeEnd(new JobOutcome(JobState.COMMITTED, null, null, counters.get()), change, blocks);
      return;
    }
    proposer.propose(
        new Command.StageFiles(job.id(), epoch, blocks.subList(0, Manifest.MAX_FILE_COUNT)),
        () -> {
          if (!isClosed) {
            try {
              logFiles(change, blocks.subList(Manifest.MAX_FILE_COUNT, blocks.size()));
            } catch (WillowException e) {
              failJob(e);
            }
          }
        });
  }

  /** Ends a job that leaves the catalog as it is. */
  public void proposeCommitted() {
    proposeEnd(
        new JobOutcome(JobState.COMMITTED, null, null, counters.get()),
        new CatalogChange.None(),
        List.of());
  }

  public void failJob(Throwable failure) {
    JobOutcome outcome;
    if (failure instanceof WillowException error) {
      outcome = new JobOutcome(JobState.FAILED, error.code(), error.getMessage(), counters.get());
    } else if (failure instanceof UncheckedIOException) {
      outcome =
          new JobOutcome(
              JobState.FAILED,
              null,
              PreparationAttempts.describeReadFailure(failure),
              counters.get());
    } else {
      LOG.error("Job {} failed", job.id(), failure);
      outcome = new JobOutcome(JobState.FAILED, null, "Internal error: " + failure, counters.get());
    }
    proposeEnd(outcome, new CatalogChange.None(), List.of());
  }

  private void proposeEnd(JobOutcome outcome, CatalogChange change, List<WrittenBlock> blocks) {
    JobOutcome reported =
        outcome.state() != JobState.COMMITTED && externalCommit.hasPendingAttempt()
            ? new JobOutcome(
                JobState.FAILED,
                ErrorCode.COMMIT_OUTCOME_UNKNOWN,
                outcome.error()
                    + ". The outcome of the commit is unknown, so its files are kept. Check the table before repeating the statement",
                outcome.counters())
            : outcome;
    proposer.propose(new Command.EndJob(job.id(), epoch, reported, change, blocks));
  }

  /** Stops proposing. {@code committer} deletes its files if the job has ended without a commit. */
  public void close(@Nullable Committer committer) {
    isClosed = true;
    if (committer != null
        && state.getJobs().findJob(job.id()) instanceof Job current
        && current.outcome() instanceof JobOutcome outcome
        && outcome.isUncommitted()) {
      committer.deleteWrittenFiles();
    }
  }
}
