package io.willow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.JobState;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.RowScope;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A log must make the same jobs wait and be skipped as on a replica of feature level 8. */
class LockReplayTest {
  /** What {@link #computeReplayHash} returns with the classes of release 353a5cc7. */
  private static final long RELEASED_HASH = -902_572_690_184_165_964L;

  @Test
  void randomLogsHaveTheEffectThatTheyHadInTheRelease() {
    assertThat(computeReplayHash(_ -> {})).isEqualTo(RELEASED_HASH);
  }

  @Test
  void restoredLocksHaveTheSameEffect() {
    assertThat(computeReplayHash(state -> state.restoreSnapshot(state.createSnapshot())))
        .isEqualTo(RELEASED_HASH);
    assertThat(computeReplayHash(state -> state.prepareRestore(new SnapshotCompactor())))
        .isEqualTo(RELEASED_HASH);
  }

  /** Hashes each job's state, error and blocker after every command. */
  static long computeReplayHash(Consumer<ClusterState> beforeEntry) {
    long hash = 0;
    for (int seed = 0; seed < 40; seed++) {
      RandomLocks locks = new RandomLocks(new Random(seed));
      ClusterState state = new ClusterState(new StateListener() {});
      JobTable jobs = state.getJobs();
      for (int sequence = 1; sequence <= 50; sequence++) {
        beforeEntry.accept(state);
        state.applyEntry(new LogEntry(1, sequence, 0, createCommands(jobs, locks, seed % 2 == 0)));
        for (Job job : jobs.getJobs()) {
          hash = 31 * hash + job.getState().name().hashCode();
          if (job.outcome() != null) {
            hash += String.valueOf(job.outcome().error()).hashCode();
          } else if (jobs.findBlocker(job) instanceof Job blocker) {
            hash += blocker.id();
          }
        }
      }
    }
    return hash;
  }

  private static List<Command> createCommands(JobTable jobs, RandomLocks locks, boolean hasFiles) {
    Random random = locks.random();
    List<Job> unfinished = jobs.listUnfinishedJobs();
    if (unfinished.size() < 30 || random.nextInt(8) == 0) {
      return List.of(
          new Command.SubmitRun(
              RunSpec.createDefault("run-" + jobs.getNextJobId()),
              IntStream.rangeClosed(0, random.nextInt(40))
                  .mapToObj(_ -> createJob(locks, hasFiles))
                  .toList()));
    }
    if (random.nextBoolean()) {
      return List.of(
          new Command.CancelJob(unfinished.get(random.nextInt(unfinished.size())).id(), "cancel"));
    }
    long jobId = unfinished.getLast().id();
    JobState outcome = random.nextBoolean() ? JobState.COMMITTED : JobState.FAILED;
    return List.of(
        new Command.AssignDriver(jobId, 1, 1),
        new Command.EndJob(
            jobId,
            1,
            new JobOutcome(outcome, null, null, JobOutcome.Counters.ZERO),
            new CatalogChange.None(),
            List.of()));
  }

  private static JobSpec createJob(RandomLocks locks, boolean hasFiles) {
    Random random = locks.random();
    String input = locks.selectOne("t", "u", "source", "source", "source");
    List<LocationLock> locations =
        Stream.of(false, true)
            .filter(_ -> hasFiles && random.nextInt(3) == 0)
            .map(locks::createLocation)
            .toList();
    return new JobSpec(
        "job",
        new JobSpec.Sql(""),
        locks.selectOne("t", "u", "report_" + random.nextInt(1_000)),
        List.of(input),
        0,
        new JobSpec.Locks(
            Map.of(input, locks.createScope()),
            random.nextInt(10) == 0 ? RowScope.ALL : locks.createScope(),
            random.nextInt(40) == 0 ? "u" : null,
            locations,
            random.nextBoolean()));
  }
}
