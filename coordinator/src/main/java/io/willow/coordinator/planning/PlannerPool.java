package io.willow.coordinator.planning;

import java.util.Comparator;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Threads that prepare jobs by priority, and then in order of arrival. */
final class PlannerPool implements AutoCloseable {
  /** Preparation also waits for footers, so there are more threads than small hosts have cores. */
  private static final int THREAD_COUNT = 8;

  /** After a failover every running job is planned again, which must not delay a new statement. */
  private record QueuedPreparation(int priority, long sequence, Runnable action)
      implements Runnable {
    static final Comparator<Runnable> ORDER =
        Comparator.comparing(
            QueuedPreparation.class::cast,
            Comparator.comparingInt(QueuedPreparation::priority)
                .reversed()
                .thenComparingLong(QueuedPreparation::sequence));

    @Override
    public void run() {
      action.run();
    }
  }

  private final ThreadPoolExecutor executor;

  /** Requests arrive in the order of admission, which has the small jobs first. */
  private final AtomicLong nextSequence = new AtomicLong();

  PlannerPool(String threadPrefix) {
    executor =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(THREAD_COUNT, QueuedPreparation.ORDER),
            Thread.ofPlatform().name(threadPrefix, 0).daemon().factory());
  }

  void execute(int priority, Runnable action) {
    executor.execute(new QueuedPreparation(priority, nextSequence.getAndIncrement(), action));
  }

  /** Another thread takes the place of the caller while it waits in {@code wait}. */
  <T> T callWithSpareThread(Supplier<T> wait) {
    changeThreadCount(1);
    try {
      return wait.get();
    } finally {
      changeThreadCount(-1);
    }
  }

  private synchronized void changeThreadCount(int change) {
    int threadCount = executor.getCorePoolSize() + change;
    executor.setMaximumPoolSize(Math.max(threadCount, executor.getMaximumPoolSize()));
    executor.setCorePoolSize(threadCount);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
