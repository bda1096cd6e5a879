package io.willow.plan;

import io.willow.plan.expression.Expression;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A planner thread that ends its work at the next use of an {@link Expression} after a
 * cancellation. An interrupt would instead close the channels that the thread shares with other
 * jobs.
 */
public final class CancellableThread extends Thread {
  private BooleanSupplier isCancelled = () -> false;

  public CancellableThread(Runnable action, String name) {
    super(action, name);
    setDaemon(true);
  }

  /** Runs {@code work}, which throws {@link CancellationException} once {@code isCancelled}. */
  public static <T> T callUntilCancelled(BooleanSupplier isCancelled, Supplier<T> work) {
    CancellableThread thread = (CancellableThread) currentThread();
    thread.isCancelled = isCancelled;
    try {
      checkCancellation();
      return work.get();
    } finally {
      thread.isCancelled = () -> false;
    }
  }

  /** Has no effect on other threads. */
  public static void checkCancellation() {
    if (currentThread() instanceof CancellableThread thread
        && thread.isCancelled.getAsBoolean()
        && !isInitializingClass()) {
      throw new CancellationException("The job has ended");
    }
  }

  /** An exception in a static initializer would make its class unusable for every job. */
  private static boolean isInitializingClass() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
  }
}
