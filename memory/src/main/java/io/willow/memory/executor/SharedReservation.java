package io.willow.memory.executor;

import io.willow.memory.arbiter.Account;
import io.willow.memory.arbiter.GrantResult;
import io.willow.memory.arbiter.TaskScheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** A reservation with an account of its own, used by any thread. */
final class SharedReservation extends AbstractReservation {
  private final SchedulerLock schedulerLock;
  private final Account account;
  private final Runnable tickerWaker;
  private final RevocationTimer revocationTimer;

  /** Keeps revocation callbacks from overlapping. */
  private final ReentrantLock revocationLock = new ReentrantLock();

  private final AtomicBoolean revocationScheduled = new AtomicBoolean();
  private final AtomicBoolean fullRevocationRequested = new AtomicBoolean();

  // The remaining fields are guarded by the scheduler's lock.
  private @Nullable CompletableFuture<Boolean> pendingDecision;
  private boolean accountClosed;

  /** The account's revocable bytes, without a pending request's grant. */
  private long acquiredBytes;

  SharedReservation(
      String name, long minimumBytes, ExecutorServices services, Runnable tickerWaker) {
    super(name, minimumBytes, services, new AtomicLong());
    this.tickerWaker = tickerWaker;
    schedulerLock = services.schedulerLock();
    account =
        schedulerLock.call(
            scheduler ->
                scheduler.openSharedAccount(name, minimumBytes, this::handleAccountChange));
    revocationTimer = new RevocationTimer(services, account);
  }

  @Override
  boolean acquireGrant(long bytes) {
    CompletableFuture<Boolean> decision =
        schedulerLock.call(scheduler -> requestGrant(scheduler, bytes));
    if (!decision.isDone()) {
      tickerWaker.run();
    }
    return Task.awaitOnCurrentThread(decision);
  }

  private CompletableFuture<Boolean> requestGrant(TaskScheduler scheduler, long bytes) {
    GrantResult result =
        accountClosed ? GrantResult.REFUSED : scheduler.request(account, bytes, bytes);
    if (result == GrantResult.PENDING && account.hasPendingRequest()) {
      pendingDecision = new CompletableFuture<>();
      return pendingDecision;
    }
    return CompletableFuture.completedFuture(collectGrant());
  }

  /** Returns whether the account has grown since the previous call. */
  private boolean collectGrant() {
    boolean granted = account.getRevocableBytes() > acquiredBytes;
    acquiredBytes = account.getRevocableBytes();
    return granted;
  }

  @Override
  void releaseGrant(long bytes) {
    if (account.isVictim()) {
      revocationTimer.recordResponse();
    }
    schedulerLock.run(
        scheduler -> {
          if (!accountClosed) {
            acquiredBytes -= bytes;
            scheduler.release(account, bytes);
          }
        });
  }

  @Override
  void releaseMinimum() {
    schedulerLock.run(
        scheduler -> {
          accountClosed = true;
          scheduler.closeSharedAccount(account);
        });
  }

  @Override
  public void requestRevocation() {
    fullRevocationRequested.set(true);
    scheduleRevocation();
  }

  /** Runs under the scheduler's lock, so callbacks and dependent futures go to other threads. */
  private void handleAccountChange() {
    CompletableFuture<Boolean> decision = pendingDecision;
    if (decision != null && !account.hasPendingRequest()) {
      pendingDecision = null;
      boolean granted = collectGrant();
      Thread.startVirtualThread(() -> decision.complete(granted));
    }
    if (account.isVictim()) {
      scheduleRevocation();
    }
  }

  private void scheduleRevocation() {
    if (isRevocable() && !revocationScheduled.getAndSet(true)) {
      Thread.startVirtualThread(this::runRevocation);
    }
  }

  private void runRevocation() {
    revocationLock.lock();
    try {
      revocationScheduled.set(false);
      if (account.isVictim()) {
        revocationTimer.recordSafePoint();
      }
      long targetBytes =
          fullRevocationRequested.getAndSet(false) ? Long.MAX_VALUE : account.getRevocationBytes();
      if (targetBytes > 0) {
        revoke(targetBytes);
      }
    } finally {
      revocationLock.unlock();
    }
  }
}
