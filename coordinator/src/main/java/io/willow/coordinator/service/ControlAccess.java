package io.willow.coordinator.service;

import io.willow.api.ApiException;
import io.willow.columnar.WillowException;
import io.willow.coordinator.ControlPlane;
import io.willow.coordinator.runtime.CoalescedAction;
import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.coordinator.state.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives request threads blocking access to the {@link ControlPlane} on its event loop. */
public final class ControlAccess {
  /** Longer than an election, so that a failover normally only delays a request. */
  private static final long COMMIT_TIMEOUT_MILLIS = 6_000;

  private final ThreadEventLoop loop;
  private final ControlPlane controlPlane;
  private final CoalescedAction evaluation;

  /** Each returns true once its waiter is done. Confined to the loop. */
  private final List<BooleanSupplier> waiters = new ArrayList<>();

  private long leaderSeenAtMillis;

  public ControlAccess(ThreadEventLoop loop, ControlPlane controlPlane) {
    this.loop = loop;
    this.controlPlane = controlPlane;
    evaluation = new CoalescedAction(loop, () -> waiters.removeIf(BooleanSupplier::getAsBoolean));
    leaderSeenAtMillis = loop.getElapsedMillis() - COMMIT_TIMEOUT_MILLIS;
  }

  /** Re-evaluates the awaited conditions. Called on the loop, at least once per tick. */
  public void onProgress() {
    if (controlPlane.findLeaderId() != null) {
      leaderSeenAtMillis = loop.getElapsedMillis();
    }
    if (!waiters.isEmpty()) {
      evaluation.request();
    }
  }

  /** Runs {@code query} on the loop against the local state, which may lag behind the log. */
  public <T extends @Nullable Object> T call(Function<ControlPlane, T> query) {
    return loop.call(() -> query.apply(controlPlane));
  }

  void execute(Consumer<ControlPlane> action) {
    loop.execute(() -> action.accept(controlPlane));
  }

  /** Runs {@code query} against a state that includes every change acknowledged so far. */
  <T> T readLatest(Function<ControlPlane, T> query) {
    commit(new Command.Barrier());
    return call(query);
  }

  /** Returns once {@code command} is durable on a majority and applied locally. */
  void commit(Command command) {
    AtomicBoolean isApplied =
        call(
            control -> {
              checkAvailable();
              AtomicBoolean flag = new AtomicBoolean();
              try {
                control.getContext().proposer().propose(command, () -> flag.set(true));
              } catch (WillowException e) {
                throw new ApiException(
                    ApiException.Kind.TOO_LARGE, String.valueOf(e.getMessage()), e);
              }
              return flag;
            });
    if (!waitUntil(_ -> isApplied.get(), COMMIT_TIMEOUT_MILLIS)) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE,
          "A majority of coordinators did not confirm the request within "
              + COMMIT_TIMEOUT_MILLIS
              + " ms");
    }
  }

  /** Returns whether {@code condition} held within the timeout. */
  boolean waitUntil(Predicate<ControlPlane> condition, long timeoutMillis) {
    long startMillis = loop.getElapsedMillis();
    return waitForValue(
        control -> {
          boolean holds = condition.test(control);
          return holds || loop.getElapsedMillis() - startMillis >= timeoutMillis
              ? Optional.of(holds)
              : Optional.empty();
        });
  }

  /** Waits until {@code query} returns a value or throws, or this coordinator loses its quorum. */
  <T> T waitForValue(Function<ControlPlane, Optional<T>> query) {
    CompletableFuture<T> result = new CompletableFuture<>();
    BooleanSupplier waiter =
        () -> {
          try {
            checkAvailable();
            query.apply(controlPlane).ifPresent(result::complete);
          } catch (RuntimeException e) {
            result.completeExceptionally(e);
          }
          return result.isDone();
        };
    loop.execute(
        () -> {
          if (!waiter.getAsBoolean()) {
            waiters.add(waiter);
          }
        });
    try {
      result.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      result.completeExceptionally(
          new ApiException(ApiException.Kind.UNAVAILABLE, "The request was aborted", e));
    } catch (ExecutionException _) {
      // Rethrown below.
    }
    return ThreadEventLoop.joinUnwrapped(result);
  }

  private void checkAvailable() {
    if (loop.getElapsedMillis() - leaderSeenAtMillis >= COMMIT_TIMEOUT_MILLIS / 2
        && controlPlane.findLeaderId() == null) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE,
          "This coordinator has no leader or has not caught up with the log");
    }
  }
}
