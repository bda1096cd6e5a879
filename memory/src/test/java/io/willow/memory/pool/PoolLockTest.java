package io.willow.memory.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PoolLockTest {
  private final PoolLock lock = new PoolLock();
  private int callCount;

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void outermostReleaseWakesAllBlockedThreads() throws InterruptedException {
    List<Thread> threads = new ArrayList<>();
    lock.run(
        () -> {
          for (int index = 0; index < 8; index++) {
            threads.add(Thread.ofPlatform().start(() -> lock.run(() -> callCount++)));
          }
          while (!threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING)) {
            LockSupport.parkNanos(1_000_000);
          }
          lock.run(() -> callCount++);
          assertThat(callCount).isEqualTo(1);
        });

    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(callCount).isEqualTo(9);
  }
}
