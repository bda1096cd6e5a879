package io.willow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.util.AutoCloseableLock;
import org.apache.ratis.util.AwaitToRun;
import org.junit.jupiter.api.Test;

class LogCloseWatchdogTest {
  @Test
  void endsAJoinOfAThreadThatWaitsForTheJoinersLock() throws InterruptedException {
    ReentrantLock lock = new ReentrantLock();
    CountDownLatch evictionStarted = new CountDownLatch(1);
    AwaitToRun eviction =
        new AwaitToRun(
                "eviction",
                () -> {
                  evictionStarted.countDown();
                  AutoCloseableLock.acquire(lock).close();
                })
            .start();
    Runnable closeLog =
        () -> {
          try (AutoCloseableLock _ = AutoCloseableLock.acquire(lock)) {
            // A signal is lost if the eviction thread does not wait yet.
            do {
              eviction.signal();
            } while (!evictionStarted.await(10, TimeUnit.MILLISECONDS));
            eviction.close();
          } catch (InterruptedException e) {
            throw new AssertionError(e);
          }
        };

    try (LogCloseWatchdog _ = new LogCloseWatchdog(() -> true)) {
      assertThat(Thread.ofPlatform().daemon().start(closeLog).join(Duration.ofMinutes(2))).isTrue();
    }
  }
}
