package io.willow.coordinator.runtime;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs actions in order, between the loop's other events, which a burst therefore hardly delays.
 */
public final class BackgroundQueue {
  /** A round runs this fraction of the backlog, so that a saturated loop cannot starve it. */
  private static final int BACKLOG_DIVISOR = 128;

  private final Queue<Runnable> actions = new ArrayDeque<>();
  private final CoalescedAction round;

  public BackgroundQueue(EventLoop loop) {
    round = new CoalescedAction(loop, this::runRound);
  }

  public void addAction(Runnable action) {
    actions.add(action);
    round.request();
  }

  private void runRound() {
    for (int count = Math.ceilDiv(actions.size(), BACKLOG_DIVISOR); count > 0; count--) {
      actions.remove().run();
    }
    if (!actions.isEmpty()) {
      round.request();
    }
  }
}
