package io.willow.memory.spill;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/** Repeats an I/O step on at most one thread per buffer, for as long as there is work. */
final class IoThreadGroup {
  private final Executor executor;
  private final LongPredicate step;
  private final ArrayDeque<Long> idleBuffers = new ArrayDeque<>();

  /** One party for each busy buffer, and one for {@link #awaitIdle}. */
  private final Phaser activeThreads = new Phaser(1);

  /** Set when work arrives while every buffer is busy, so that a finishing thread checks again. */
  private boolean signalPending;

  /** {@code step} receives a buffer's address and returns false if it found no work. */
  IoThreadGroup(
      Executor executor,
      int bufferCount,
      int bufferBytes,
      LongUnaryOperator allocator,
      LongPredicate step) {
    this.executor = executor;
    this.step = step;
    for (int index = 0; index < bufferCount; index++) {
      idleBuffers.add(allocator.applyAsLong(bufferBytes));
    }
  }

  /** Guarantees that a step starts after this call. */
  synchronized void signalWork() {
    Long bufferAddress = idleBuffers.poll();
    if (bufferAddress == null) {
      signalPending = true;
    } else {
      activeThreads.register();
      executor.execute(() -> runSteps(bufferAddress));
    }
  }

  private void runSteps(long bufferAddress) {
    boolean active = true;
    while (active) {
      active = step.test(bufferAddress) || !tryReleaseBuffer(bufferAddress);
    }
  }

  private synchronized boolean tryReleaseBuffer(long bufferAddress) {
    if (signalPending) {
      signalPending = false;
      return false;
    }
    idleBuffers.push(bufferAddress);
    activeThreads.arriveAndDeregister();
    return true;
  }

  /** Waits until no thread is running or about to start. Nobody may signal work any more. */
  void awaitIdle() {
    activeThreads.awaitAdvance(activeThreads.arriveAndDeregister());
  }
}
