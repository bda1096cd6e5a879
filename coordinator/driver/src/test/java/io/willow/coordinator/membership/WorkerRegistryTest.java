package io.willow.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.coordinator.state.StateBuilder;
import io.willow.memory.TaskDemand;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerInfo;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WorkerRegistryTest implements WorkerRegistry.Listener, WorkerChannel {
  @AutoClose private final ThreadEventLoop loop = new ThreadEventLoop(Throwable::printStackTrace);
  private final WorkerRegistry workers =
      new WorkerRegistry(
          loop, new SplittableRandom(1), new StateBuilder().getState().getMembers(), this);

  @Test
  void coresBeyondTheProcessorsOfTheirHostAreNeverIdle() {
    List<WorkerSession> sessions = IntStream.range(0, 40).mapToObj(this::openSession).toList();
    assertThat(workers.countIdleProcessors()).isEqualTo(40);

    sessions.forEach(worker -> workers.recordHostProcessors(worker, 4));
    assertThat(workers.countIdleProcessors()).isEqualTo(8);

    sessions.subList(0, 5).forEach(this::addTask);
    assertThat(workers.countIdleProcessors()).isEqualTo(3);

    sessions.subList(5, 20).forEach(this::addTask);
    assertThat(workers.countIdleProcessors()).isZero();
  }

  @Test
  void processorsBeyondTheCoresOfTheirWorkersAreNeverIdle() {
    workers.recordHostProcessors(openSession(0), 48);
    assertThat(workers.countIdleProcessors()).isEqualTo(1);
  }

  /** Opens a worker of one core, on one of two hosts. */
  private WorkerSession openSession(int index) {
    WorkerAddress address = new WorkerAddress("worker-" + index, "host-" + index % 2, index);
    return workers.openSession(new WorkerInfo(address, 1, 1, "", 1, 4, 1, 1, 1, 1), this);
  }

  private void addTask(WorkerSession worker) {
    workers.getPlacement().addTask(worker.getSlots(), new TaskDemand(1, 0));
  }

  @Override
  public void onWorkerAvailable(WorkerSession worker) {}

  @Override
  public void onWorkerUnavailable(WorkerSession worker) {}

  @Override
  public void onWorkerSlow(WorkerSession worker) {}

  @Override
  public void send(WorkerCommand command) {}

  @Override
  public void close() {}
}
