package io.willow.memory.arbiter;

import static io.willow.memory.arbiter.ArbiterSettings.GRANT_TIMEOUT_NANOS;

import io.willow.memory.MemoryPolicy;
import java.util.NavigableSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses who gives up memory when a request does not fit.
 *
 * <p>A task that grows alone can only shrink accounts much larger than itself; otherwise it spills
 * its own data and its neighbors are undisturbed (F1). When several tasks are short at once, the
 * elastic policy pauses younger tasks so that the oldest finish with useful grants (F2).
 */
final class PressurePolicy {
  /** A victim holds at least this multiple of the requester's size, so the two never alternate. */
  static final int SHRINK_HYSTERESIS = 2;

  /** A victim releases at least this fraction of its grant, so that it is disturbed rarely. */
  private static final int MIN_SHRINK_DIVISOR = 8;

  private final ArbiterSettings settings;
  private final NavigableSet<Account> accounts;
  private final LongSupplier clock;

  private @Nullable Account lastRequester;
  private long lastShortageEndNanos;
  private long pressureEndNanos;
  private long sharedPressureEndNanos;

  PressurePolicy(ArbiterSettings settings, NavigableSet<Account> accounts, LongSupplier clock) {
    this.settings = settings;
    this.accounts = accounts;
    this.clock = clock;
  }

  /** Returns whether a request recently did not fit. */
  boolean isUnderPressure() {
    return clock.getAsLong() < pressureEndNanos;
  }

  /**
   * Selects victims for a request of {@code bytes} that lacks {@code deficitBytes}.
   *
   * @param elasticBytes the budget above all minimums
   * @return whether revocations in progress cover the deficit, so that the requester should wait
   */
  boolean relieveShortage(
      Account requester, long bytes, long deficitBytes, long elasticBytes, int targetConcurrency) {
    long nowNanos = clock.getAsLong();
    pressureEndNanos = nowNanos + ArbiterSettings.PRESSURE_WINDOW_NANOS;
    long weightedRequestBytes = (long) ((requester.revocableBytes + bytes) / requester.weight);
    // A shortage that one much larger task causes is not shared pressure, and pauses nobody.
    if (nowNanos >= sharedPressureEndNanos
        && shrinkLargestAccounts(deficitBytes, weightedRequestBytes)) {
      return true;
    }
    boolean sharedPressure = recordShortage(requester);
    Account firstPausable =
        settings.policy() == MemoryPolicy.ELASTIC && sharedPressure
            ? findFirstPausableTask(targetConcurrency)
            : null;
    if (firstPausable != null) {
      if (requester.compareTo(firstPausable) >= 0) {
        if (canPause(requester)) {
          requestPause(requester);
          return false;
        }
      } else if (weightedRequestBytes <= elasticBytes / targetConcurrency) {
        pauseLargestTasks(firstPausable, deficitBytes);
      }
    }
    return shrinkLargestAccounts(deficitBytes, weightedRequestBytes);
  }

  /**
   * Revokes {@code deficitBytes} from the largest accounts, leaving each at least {@code
   * floorBytes} per unit of weight. Returns whether the deficit is covered.
   */
  boolean shrinkLargestAccounts(long deficitBytes, long floorBytes) {
    long missingBytes = deficitBytes - sumExpectedBytes();
    while (missingBytes > 0) {
      Account victim = null;
      long largestBytes = SHRINK_HYSTERESIS * floorBytes;
      for (Account account : accounts) {
        long weightedBytes = (long) Math.ceil(account.revocableBytes / account.weight);
        if (weightedBytes > largestBytes && !account.isVictim() && !account.paused) {
          victim = account;
          largestBytes = weightedBytes;
        }
      }
      if (victim == null) {
        return false;
      }
      long heldBytes = victim.revocableBytes;
      long shrinkBytes =
          Math.min(
              Math.max(missingBytes, heldBytes / MIN_SHRINK_DIVISOR),
              heldBytes - (long) (floorBytes * victim.weight));
      requestRevocation(victim, heldBytes - shrinkBytes);
      missingBytes -= shrinkBytes;
    }
    return true;
  }

  /** Returns whether different accounts were short within the pressure window. */
  private boolean recordShortage(Account requester) {
    long nowNanos = clock.getAsLong();
    long endNanos = nowNanos + ArbiterSettings.PRESSURE_WINDOW_NANOS;
    if (nowNanos < lastShortageEndNanos && !requester.equals(lastRequester)) {
      sharedPressureEndNanos = endNanos;
    }
    lastRequester = requester;
    lastShortageEndNanos = endNanos;
    return nowNanos < sharedPressureEndNanos;
  }

  /** Returns the oldest task beyond the target concurrency. Shared accounts sort before tasks. */
  private @Nullable Account findFirstPausableTask(int targetConcurrency) {
    int taskCount = 0;
    for (Account account : accounts) {
      if (account instanceof ScheduledTask && ++taskCount > targetConcurrency) {
        return account;
      }
    }
    return null;
  }

  /** A pause has a fixed cost beside its bytes, so the largest task frees the most per cost. */
  private void pauseLargestTasks(Account firstPausable, long deficitBytes) {
    long missingBytes = deficitBytes - sumExpectedBytes();
    while (missingBytes > 0) {
      Account victim = null;
      long largestBytes = 1;
      for (Account account : accounts.tailSet(firstPausable, true)) {
        if (account.revocableBytes >= largestBytes && canPause(account)) {
          victim = account;
          largestBytes = account.revocableBytes;
        }
      }
      if (victim == null) {
        return;
      }
      requestPause(victim);
      missingBytes -= largestBytes;
    }
  }

  private boolean canPause(Account account) {
    return !account.isVictim()
        && !account.paused
        && account.pauseRequestCount < settings.damping().maxPauseCount()
        && clock.getAsLong() >= account.protectedUntilNanos;
  }

  /** Sums the revocations in progress. A victim that has deferred for long is not counted on. */
  private long sumExpectedBytes() {
    long nowNanos = clock.getAsLong();
    long expectedBytes = 0;
    for (Account account : accounts) {
      if (nowNanos - account.revocationStartNanos < GRANT_TIMEOUT_NANOS) {
        expectedBytes += account.getRevocationBytes();
      }
    }
    return expectedBytes;
  }

  private void requestPause(Account victim) {
    victim.pauseRequested = true;
    victim.pauseRequestCount++;
    requestRevocation(victim, 0);
  }

  private void requestRevocation(Account victim, long limitBytes) {
    victim.revocationStartNanos = clock.getAsLong();
    victim.revocationLimitBytes = limitBytes;
    victim.listener.run();
  }
}
