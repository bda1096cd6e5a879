package io.willow.bench.pressure;

import io.willow.memory.TaskContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Holds tasks, with their state but without their cores, until all of them have arrived. */
final class StartBarrier {
  private final CountDownLatch missingTasks;
  private final CompletableFuture<Boolean> opened = new CompletableFuture<>();

  StartBarrier(int taskCount) {
    missingTasks = new CountDownLatch(taskCount);
  }

  void awaitOpening(TaskContext task) {
    missingTasks.countDown();
    task.await(opened);
  }

  void awaitTasks() throws InterruptedException {
    if (!missingTasks.await(3, TimeUnit.MINUTES)) {
      throw new IllegalStateException(missingTasks.getCount() + " tasks did not reach the barrier");
    }
  }

  void releaseTasks() {
    opened.complete(true);
  }
}
