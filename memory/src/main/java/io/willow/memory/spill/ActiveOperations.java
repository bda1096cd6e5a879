package io.willow.memory.spill;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** The reads or writes in progress on one disk, which nothing can interrupt. Thread-safe. */
final class ActiveOperations {
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Set<Operation> operations = ConcurrentHashMap.newKeySet();

  final class Operation {
    private final long startNanos = System.nanoTime();
    private final AtomicBoolean hasOutcome = new AtomicBoolean();
    private final Consumer<IOException> onAbandon;

    private Operation(Consumer<IOException> onAbandon) {
      this.onAbandon = onAbandon;
    }

    /** Returns false if the operation was abandoned. */
    boolean finishOperation() {
      operations.remove(this);
      return !hasOutcome.getAndSet(true);
    }
  }

  Operation startOperation(Consumer<IOException> onAbandon) {
    Operation operation = new Operation(onAbandon);
    operations.add(operation);
    return operation;
  }

  /** Abandons each stalled operation once, and returns whether there is one. */
  boolean abandonStalled(IOException failure) {
    boolean hasStalled = false;
    for (Operation operation : operations) {
      if (System.nanoTime() - operation.startNanos > STALL_NANOS) {
        hasStalled = true;
        if (!operation.hasOutcome.getAndSet(true)) {
          operation.onAbandon.accept(failure);
        }
      }
    }
    return hasStalled;
  }
}
