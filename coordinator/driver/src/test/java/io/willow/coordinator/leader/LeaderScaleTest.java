package io.willow.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.StateBuilder;
import io.willow.coordinator.state.WorkCounters;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WorkerInfo;
import io.willow.sql.session.CacheOwner;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How the periodic work of the event loop grows with jobs and files. */
class LeaderScaleTest {
  @Test
  void firstExpiryCheckIsLinear() {
    WorkCounters.assertLinearGrowth(
        20,
        viewCount -> {
          List<String> tables =
              IntStream.range(0, viewCount)
                  .mapToObj(index -> CacheOwner.RUN.deriveTableName("key" + index))
                  .toList();
          StateBuilder builder = new StateBuilder();
          builder.submitRun(
              Stream.concat(
                      tables.stream().map(table -> StateBuilder.createJob(table)),
                      tables.stream().map(table -> StateBuilder.createJob(null, table)))
                  .toList());
          AtomicLong readCount = new AtomicLong();
          for (int jobId = 1; jobId <= viewCount; jobId++) {
            builder.commitJob(jobId, StateBuilder.CREATE, 0);
            builder.countInputReads(viewCount + jobId, readCount);
          }
          readCount.set(0);

          new CacheExpiry(builder.getState()).listDueDrops(0);
          return readCount.get();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void fullReplicationIsProvedWithoutAScan(int workerCount) {
    assertThat(provesThreeCopies(createReplicatedState(workerCount))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "While a drained worker is listed as a holder, every census reads all files",
      withExceptions = AssertionError.class)
  void fullReplicationIsProvedWithoutAScanAfterADrain() {
    StateBuilder builder = createReplicatedState(4);
    builder.applyCommand(new Command.SetDraining("w1", true));

    assertThat(provesThreeCopies(builder)).isTrue();
  }

  /** Returns a state in which every worker has a copy of every file. */
  private static StateBuilder createReplicatedState(int workerCount) {
    StateBuilder builder = new StateBuilder();
    List<BlockId> blockIds = builder.commitChange("t", StateBuilder.CREATE, 10);
    for (int index = 1; index <= workerCount; index++) {
      WorkerAddress address = new WorkerAddress("w" + index, "host" + index, 1);
      builder.applyCommand(
          new Command.RegisterWorker(new WorkerInfo(address, 1, 1, "", 1, 1, 1, 1, 1, 1)));
      builder.applyCommand(new Command.UpdateReplicas("w" + index, blockIds, List.of()));
    }
    return builder;
  }

  private static boolean provesThreeCopies(StateBuilder builder) {
    try (ThreadEventLoop loop = new ThreadEventLoop(Throwable::printStackTrace)) {
      ClusterState state = builder.getState();
      WorkerRegistry workers =
          new WorkerRegistry(loop, new SplittableRandom(1), state.getMembers(), null);
      return new DomainCounter(state, workers.getPlacementPolicy(), _ -> true)
          .provesAllFilesHave(3);
    }
  }
}
