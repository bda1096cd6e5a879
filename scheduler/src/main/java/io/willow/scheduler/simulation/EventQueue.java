package io.willow.scheduler.simulation;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;

/** One worker's virtual clock. Events without a delay run first, in the order of scheduling. */
final class EventQueue {
  static final long NO_EVENT = Long.MAX_VALUE;

  private record Event(long timeNanos, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return Long.compare(timeNanos, other.timeNanos);
    }
  }

  private final Queue<Event> delayedEvents = new PriorityQueue<>();
  private final Queue<Runnable> immediateActions = new ArrayDeque<>();
  private long nowNanos;
  private long nextEventNanos = NO_EVENT;

  long getNanos() {
    return nowNanos;
  }

  /** Valid between calls of {@link #runUntil}. */
  long getNextEventNanos() {
    return nextEventNanos;
  }

  void scheduleEvent(long delayNanos, Runnable action) {
    nextEventNanos = Math.min(nextEventNanos, nowNanos + delayNanos);
    if (delayNanos == 0) {
      immediateActions.add(action);
    } else {
      delayedEvents.add(new Event(nowNanos + delayNanos, action));
    }
  }

  void runUntil(long endNanos) {
    while (nextEventNanos <= endNanos) {
      nowNanos = nextEventNanos;
      if (immediateActions.isEmpty()) {
        delayedEvents.remove().action.run();
      }
      while (!immediateActions.isEmpty()) {
        immediateActions.remove().run();
      }
      nextEventNanos = delayedEvents.isEmpty() ? NO_EVENT : delayedEvents.element().timeNanos;
    }
    nowNanos = endNanos;
  }
}
