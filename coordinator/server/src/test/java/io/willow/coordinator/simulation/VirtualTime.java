package io.willow.coordinator.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** The one event queue of a simulation. Events at the same time run in scheduling order. */
final class VirtualTime {
  private record Event(long timeMillis, long sequence, Runnable action) {}

  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
  private long nowMillis = 1_000_000;
  private long nextSequence;

  long getMillis() {
    return nowMillis;
  }

  void schedule(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, nextSequence++, action));
  }

  void runNextEvent() {
    Event event = events.remove();
    nowMillis = event.timeMillis();
    event.action().run();
  }

  /** Returns whether {@code condition} held before the timeout. */
  boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    for (long deadline = nowMillis + timeoutMillis; nowMillis < deadline; runFor(100)) {
      if (condition.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  void runFor(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    while (!events.isEmpty() && events.element().timeMillis() <= endMillis) {
      runNextEvent();
    }
    nowMillis = endMillis;
  }
}
