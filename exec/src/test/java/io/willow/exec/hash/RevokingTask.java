package io.willow.exec.hash;

import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** A task that revokes all its reservations at the safe points that a test chooses by number. */
public final class RevokingTask implements TaskContext {
  private final TaskContext task;
  private final IntPredicate revokesAt;
  private final List<Reservation> reservations = new ArrayList<>();
  private int safePointCount;

  public RevokingTask(TaskContext task, IntPredicate revokesAt) {
    this.task = task;
    this.revokesAt = revokesAt;
  }

  /** Returns the bytes that the task has pinned above its minimums. */
  public long getRevocableBytes() {
    return reservations.stream()
        .mapToLong(each -> Math.max(0, each.pinnedBytes() - each.minimumBytes()))
        .sum();
  }

  int getSafePointCount() {
    return safePointCount;
  }

  public void requestRevocation() {
    reservations.forEach(Reservation::requestRevocation);
  }

  @Override
  public void safePoint() {
    if (revokesAt.test(safePointCount++)) {
      requestRevocation();
    }
    task.safePoint();
  }

  @Override
  public Reservation newReservation(String name, long minimumBytes) {
    reservations.add(task.newReservation(name, minimumBytes));
    return reservations.getLast();
  }

  @Override
  public void runWithoutPausing(Runnable action) {
    task.runWithoutPausing(action);
  }

  @Override
  public int pageBytes() {
    return task.pageBytes();
  }

  @Override
  public Scratch scratch() {
    return task.scratch();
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
    return task.estimateGrantableBytes();
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return task.await(future);
  }

  @Override
  public <T> T awaitUninterruptibly(CompletableFuture<T> future) {
    return task.awaitUninterruptibly(future);
  }

  @Override
  public <T> T callBlocking(BlockingCall<T> call) throws IOException {
    return task.callBlocking(call);
  }
}
