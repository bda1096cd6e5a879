package io.willow.coordinator.runtime;

/** Runs an action once after the events that are already queued, however often it is requested. */
public final class CoalescedAction {
  private final EventLoop loop;
  private final Runnable action;
  private boolean isScheduled;

  public CoalescedAction(EventLoop loop, Runnable action) {
    this.loop = loop;
    this.action = action;
  }

  public void request() {
    if (!isScheduled) {
      isScheduled = true;
      loop.execute(
          () -> {
            isScheduled = false;
            action.run();
          });
    }
  }
}
