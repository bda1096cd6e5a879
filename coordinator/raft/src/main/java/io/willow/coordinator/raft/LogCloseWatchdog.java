package io.willow.coordinator.raft;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.ratis.util.AwaitToRun;

/**
 * Breaks a deadlock of Ratis 3.3.1. {@code SegmentedRaftLog.close} holds the log's write lock while
 * it joins the cache eviction thread, which may be waiting for that lock. Only an interrupt ends
 * the join. Since an interrupt also closes file channels, only a thread that stays there gets one.
 */
final class LogCloseWatchdog implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private final Thread thread;

  /** The stacks are examined only while {@code isLogClosing} is true. */
  LogCloseWatchdog(BooleanSupplier isLogClosing) {
    thread = Thread.ofVirtual().name("log-close-watchdog").start(() -> watchThreads(isLogClosing));
  }

  private static void watchThreads(BooleanSupplier isLogClosing) {
    Set<Thread> previousThreads = Set.of();
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        Set<Thread> threads = isLogClosing.getAsBoolean() ? listJoiningThreads() : Set.of();
        threads.stream().filter(previousThreads::contains).forEach(Thread::interrupt);
        previousThreads = threads;
      }
    } catch (InterruptedException _) {
      // The watchdog is closed.
    }
  }

  private static Set<Thread> listJoiningThreads() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(entry -> Arrays.stream(entry.getValue()).anyMatch(LogCloseWatchdog::isJoinFrame))
        .map(Map.Entry::getKey)
        .collect(toSet());
  }

  private static boolean isJoinFrame(StackTraceElement frame) {
    return frame.getClassName().equals(AwaitToRun.class.getName())
        && frame.getMethodName().equals("close");
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
