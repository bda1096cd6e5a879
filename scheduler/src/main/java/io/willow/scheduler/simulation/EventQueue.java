package io.willow.scheduler.simulation;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;

/** A virtual clock. An event without a delay runs before every delayed one. */
final class EventQueue {
  private record Event(long timeNanos, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return Long.compare(timeNanos, other.timeNanos);
    }
  }

  private final Queue<Event> delayedEvents = new PriorityQueue<>();
  private final Queue<Runnable> immediateActions = new ArrayDeque<>();
  private long nowNanos;

  long getNanos() {
    return nowNanos;
  }

  void scheduleEvent(long delayNanos, Runnable action) {
    if (delayNanos == 0) {
      immediateActions.add(action);
    } else {
      delayedEvents.add(new Event(nowNanos + delayNanos, action));
    }
  }

  void runEvents() {
    while (!immediateActions.isEmpty() || !delayedEvents.isEmpty()) {
      if (immediateActions.isEmpty()) {
        Event event = delayedEvents.remove();
        nowNanos = event.timeNanos;
        event.action.run();
      } else {
        immediateActions.remove().run();
      }
    }
  }
}
