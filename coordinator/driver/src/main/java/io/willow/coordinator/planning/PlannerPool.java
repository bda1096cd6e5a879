package io.willow.coordinator.planning;

import io.willow.plan.CancellableThread;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Threads that prepare jobs by priority. Within a priority the queues take turns, each in order of
 * arrival, so that one queue's backlog does not delay another's job.
 */
final class PlannerPool implements AutoCloseable {
  /** Preparation also waits for footers, so there are more threads than small hosts have cores. */
  static final int THREAD_COUNT = 8;

  private static final int MAX_THREAD_COUNT = 256;
  private static final long STALL_INTERVAL_MILLIS = 1000;
  private static final long MAX_STALLED_CPU_NANOS = 10_000_000;

  /** The common pool can be busy parsing a large run. */
  private static final ScheduledExecutorService STALL_TIMER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("planner-monitor").factory());

  /** After a failover every running job is planned again, which must not delay a new statement. */
  private record QueuedPreparation(int priority, long round, long sequence, Runnable action)
      implements Runnable {
    static final Comparator<Runnable> ORDER =
        Comparator.comparing(
            QueuedPreparation.class::cast,
            Comparator.comparingInt(QueuedPreparation::priority)
                .reversed()
                .thenComparingLong(QueuedPreparation::round)
                .thenComparingLong(QueuedPreparation::sequence));

    @Override
    public void run() {
      action.run();
    }
  }

  /** Guarded by the pool. */
  private static final class RunningPreparation {
    final long threadId;
    long cpuNanos = -1;
    boolean isReplaced;

    RunningPreparation(long threadId) {
      this.threadId = threadId;
    }
  }

  private final ThreadPoolExecutor executor;
  private final Set<RunningPreparation> running = new HashSet<>();
  private final ScheduledFuture<?> stallCheck;

  /** Requests arrive in the order of admission, which has the small jobs first. */
  private final AtomicLong nextSequence = new AtomicLong();

  /** The round of each queue's last request, if it is after {@link #startedRound}. */
  private final Map<String, Long> lastRoundsByQueue = new HashMap<>();

  private long startedRound;

  PlannerPool(String threadPrefix) {
    AtomicLong threadIndex = new AtomicLong();
    executor =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(THREAD_COUNT, QueuedPreparation.ORDER),
            action -> new CancellableThread(action, threadPrefix + threadIndex.getAndIncrement()));
    stallCheck =
        STALL_TIMER.scheduleWithFixedDelay(
            this::replaceStalledThreads,
            STALL_INTERVAL_MILLIS,
            STALL_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  void execute(int priority, String queue, Runnable action) {
    long round = takeRound(queue);
    executor.execute(
        new QueuedPreparation(
            priority,
            round,
            nextSequence.getAndIncrement(),
            () -> {
              startRound(round);
              runMonitored(action);
            }));
  }

  private synchronized long takeRound(String queue) {
    return lastRoundsByQueue.compute(
        queue, (_, lastRound) -> (lastRound == null ? startedRound : lastRound) + 1);
  }

  private synchronized void startRound(long round) {
    startedRound = Math.max(startedRound, round);
    lastRoundsByQueue.values().removeIf(lastRound -> lastRound <= startedRound);
  }

  private void runMonitored(Runnable action) {
    RunningPreparation preparation = new RunningPreparation(Thread.currentThread().threadId());
    synchronized (this) {
      running.add(preparation);
    }
    try {
      action.run();
    } finally {
      synchronized (this) {
        running.remove(preparation);
        setReplaced(preparation, false);
      }
    }
  }

  /** A preparation that waits for unresponsive storage must not delay those of other jobs. */
  private synchronized void replaceStalledThreads() {
    for (RunningPreparation preparation : running) {
      long previousNanos = preparation.cpuNanos;
      preparation.cpuNanos =
          ManagementFactory.getThreadMXBean().getThreadCpuTime(preparation.threadId);
      setReplaced(
          preparation,
          previousNanos >= 0
              && preparation.cpuNanos - previousNanos < MAX_STALLED_CPU_NANOS
              && (preparation.isReplaced || executor.getCorePoolSize() < MAX_THREAD_COUNT));
    }
  }

  private void setReplaced(RunningPreparation preparation, boolean isReplaced) {
    if (preparation.isReplaced != isReplaced) {
      preparation.isReplaced = isReplaced;
      changeThreadCount(isReplaced ? 1 : -1);
    }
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
    stallCheck.cancel(/* mayInterruptIfRunning= */ false);
    executor.shutdownNow();
  }
}
