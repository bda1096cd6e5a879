package io.willow.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.format.InputCursor;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.Reservation;
import io.willow.rpc.control.WorkerCommand;
import io.willow.worker.shuffle.ShuffleStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskServiceTest {
  private final CountDownLatch diskReached = new CountDownLatch(1);
  private final CountDownLatch diskReleased = new CountDownLatch(1);

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Returns a manager whose shared reservations wait for {@code diskReleased} to allocate. */
  private MemoryManager stallAllocations(MemoryManager memory) {
    return createProxy(
        MemoryManager.class,
        (_, method, arguments) -> {
          Object result = method.invoke(memory, arguments);
          return result instanceof Reservation reservation ? stallAllocations(reservation) : result;
        });
  }

  private Reservation stallAllocations(Reservation reservation) {
    return createProxy(
        Reservation.class,
        (_, method, arguments) -> {
          if (method.getName().equals("allocate")) {
            diskReached.countDown();
            diskReleased.await();
          }
          return method.invoke(reservation, arguments);
        });
  }

  @Test
  void heartbeatDoesNotWaitForACommandThatWaitsForTheDisk(@TempDir Path directory)
      throws Exception {
    try (MemoryManager memory =
        MemoryManager.create(MemoryConfig.builder(128 << 20, directory).cores(1).build())) {
      TaskService service =
          new TaskService(
              new TaskEnvironment(
                  stallAllocations(memory),
                  new ShuffleStore("worker", memory, 1, 1024, false),
                  null,
                  null,
                  null,
                  InputCursor.Policy.NEVER),
              new CrashRecorder(directory, 1));
      byte[] planAboveHeapBudget = new byte[(int) (Runtime.getRuntime().maxMemory() / 32 + 1)];
      CompletableFuture<Void> command =
          CompletableFuture.runAsync(
              () ->
                  service.handleCommand(
                      new WorkerCommand.DefineStage(
                          7, 1, 0, planAboveHeapBudget, 1, false, false, new byte[0], 1),
                      null));
      diskReached.await();
      try {
        assertThat(CompletableFuture.supplyAsync(service::hasRunningAttempts))
            .succeedsWithin(Duration.ofMinutes(1));
      } finally {
        diskReleased.countDown();
        command.join();
      }
    }
  }
}
