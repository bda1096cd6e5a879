package io.willow.scheduler.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;

/** A virtual clock. Events of equal time run in the order in which they were scheduled. */
final class EventQueue {
  private record Event(long timeNanos, long sequence, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long sequence;

  long getNanos() {
    return nowNanos;
  }

  void scheduleEvent(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, sequence++, action));
  }

  void runEvents() {
    while (!events.isEmpty()) {
      Event event = events.remove();
      nowNanos = event.timeNanos;
      event.action.run();
    }
  }
}
