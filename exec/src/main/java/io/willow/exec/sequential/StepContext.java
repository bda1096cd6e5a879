package io.willow.exec.sequential;

import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A task with another scratch arena. */
record StepContext(TaskContext task, Scratch scratch) implements TaskContext {
  @Override
  public int pageBytes() {
    return task.pageBytes();
  }

  @Override
  public Reservation newReservation(String name, long minimumBytes) {
    return task.newReservation(name, minimumBytes);
  }

  @Override
  public long unassignedMinimumBytes() {
    return task.unassignedMinimumBytes();
  }

  @Override
  public long getFairShareBytes() {
    return task.getFairShareBytes();
  }

  @Override
  public long getReservedBytes() {
    return task.getReservedBytes();
  }

  @Override
  public long estimateGrantableBytes() {
    return task.estimateGrantableBytes() - scratch.capacityBytes();
  }

  @Override
  public void runWithoutPausing(Runnable action) {
    task.runWithoutPausing(action);
  }

  @Override
  public void safePoint() {
    task.safePoint();
  }

  @Override
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    return task.await(future);
  }

  @Override
  public <T extends @Nullable Object> T awaitUninterruptibly(CompletableFuture<T> future) {
    return task.awaitUninterruptibly(future);
  }

  @Override
  public <T extends @Nullable Object> T callBlocking(BlockingCall<T> call) throws IOException {
    return task.callBlocking(call);
  }
}
