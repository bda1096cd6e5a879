package io.willow.exec.hash;

import io.willow.exec.ForwardingTaskContext;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** A task that revokes all its reservations at the safe points that a test chooses by number. */
public final class RevokingTask extends ForwardingTaskContext {
  private final IntPredicate revokesAt;
  private final List<Reservation> reservations = new ArrayList<>();
  private int safePointCount;

  public RevokingTask(TaskContext task, IntPredicate revokesAt) {
    super(task);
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
    super.safePoint();
  }

  @Override
  public Reservation newReservation(String name, long minimumBytes) {
    reservations.add(super.newReservation(name, minimumBytes));
    return reservations.getLast();
  }
}
