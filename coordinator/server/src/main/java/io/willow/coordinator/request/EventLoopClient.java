package io.willow.coordinator.request;

import io.willow.api.ApiException;
import io.willow.columnar.WillowException;
import io.willow.coordinator.runtime.CoalescedAction;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.coordinator.state.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets request threads use the components that are confined to the event loop, and wait for the
 * log.
 */
public final class EventLoopClient {
  /** Longer than an election, so that a failover normally only delays a request. */
  private static final long COMMIT_TIMEOUT_MILLIS = 6_000;

  private static final int TARGET_BATCH_BYTES = 512 << 10;

  /** Bounds the share of the loop that the waiters of {@link #pollUntil} take. */
  private static final int POLLED_WAITERS_PER_MILLISECOND = 32;

  private final ThreadEventLoop loop;
  private final Proposer proposer;
  private final Supplier<@Nullable String> leaderId;
  private final CoalescedAction evaluation;

  /** Each returns true once its waiter is done. Confined to the loop. */
  private final List<BooleanSupplier> waiters = new ArrayList<>();

  private final List<BooleanSupplier> polledWaiters = new ArrayList<>();
  private boolean isPollScheduled;
  private long leaderSeenAtMillis;

  /**
   * {@code leaderId} is null without a leader, and until this process has caught up with the log.
   */
  public EventLoopClient(
      ThreadEventLoop loop, Proposer proposer, Supplier<@Nullable String> leaderId) {
    this.loop = loop;
    this.proposer = proposer;
    this.leaderId = leaderId;
    evaluation = new CoalescedAction(loop, () -> waiters.removeIf(BooleanSupplier::getAsBoolean));
    leaderSeenAtMillis = loop.getElapsedMillis() - COMMIT_TIMEOUT_MILLIS;
  }

  /** Re-evaluates the awaited conditions. Called on the loop, at least once per tick. */
  public void onProgress() {
    if (findLeaderId() != null) {
      leaderSeenAtMillis = loop.getElapsedMillis();
    }
    if (!waiters.isEmpty()) {
      evaluation.request();
    }
    if (!polledWaiters.isEmpty() && !isPollScheduled) {
      isPollScheduled = true;
      loop.schedule(
          polledWaiters.size() / POLLED_WAITERS_PER_MILLISECOND,
          () -> {
            isPollScheduled = false;
            polledWaiters.removeIf(BooleanSupplier::getAsBoolean);
          });
    }
  }

  /** Runs {@code query} on the loop against the local state, which may lag behind the log. */
  public <T extends @Nullable Object> T callOnLoop(Supplier<T> query) {
    return loop.call(query);
  }

  /** Like {@link #callOnLoop} for each of {@code items}. The state may change between two pages. */
  public <T, R> List<R> mapOnLoop(List<T> items, int pageSize, Function<T, R> query) {
    List<R> results = new ArrayList<>(items.size());
    for (int start = 0; start < items.size(); start += pageSize) {
      List<T> page = items.subList(start, Math.min(start + pageSize, items.size()));
      results.addAll(callOnLoop(() -> page.stream().map(query).toList()));
    }
    return results;
  }

  public void executeOnLoop(Runnable action) {
    loop.execute(action);
  }

  /** Call on the loop. */
  public @Nullable String findLeaderId() {
    return leaderId.get();
  }

  /** Runs {@code query} against a state that includes every change acknowledged so far. */
  public <T> T readLatest(Supplier<T> query) {
    commit(new Command.Barrier());
    return callOnLoop(query);
  }

  /** Returns once {@code command} is durable on a majority and applied locally. */
  public void commit(Command command) {
    commit(command, List::of);
  }

  /** As above, followed by small commands that are created on the loop, normally in one entry. */
  public void commit(Command command, Supplier<List<Command>> followingCommands) {
    commitSized(List.of(measureCommand(command)), followingCommands);
  }

  /** Like {@link #commit} for each of {@code commands}, which share entries. */
  public void commitAll(List<? extends Command> commands) {
    for (int index = 0; index < commands.size(); ) {
      List<Proposer.SizedCommand> batch = new ArrayList<>();
      for (long bytes = 0; index < commands.size() && bytes < TARGET_BATCH_BYTES; index++) {
        batch.add(measureCommand(commands.get(index)));
        bytes += batch.getLast().encodedBytes();
      }
      commitSized(batch, List::of);
    }
  }

  private Proposer.SizedCommand measureCommand(Command command) {
    try {
      return proposer.measureCommand(command);
    } catch (WillowException e) {
      throw new ApiException(ApiException.Kind.TOO_LARGE, String.valueOf(e.getMessage()), e);
    }
  }

  private void commitSized(
      List<Proposer.SizedCommand> commands, Supplier<List<Command>> followingCommands) {
    AtomicInteger pendingCount =
        callOnLoop(
            () -> {
              checkAvailable();
              AtomicInteger count = new AtomicInteger(commands.size());
              commands.forEach(sized -> proposer.propose(sized, count::decrementAndGet));
              for (Command following : followingCommands.get()) {
                count.incrementAndGet();
                proposer.propose(following, count::decrementAndGet);
              }
              return count;
            });
    if (!waitUntil(() -> pendingCount.get() == 0, COMMIT_TIMEOUT_MILLIS)) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE,
          "A majority of coordinators did not confirm the request within "
              + COMMIT_TIMEOUT_MILLIS
              + " ms");
    }
  }

  /** Returns whether {@code condition} held within the timeout. */
  public boolean waitUntil(BooleanSupplier condition, long timeoutMillis) {
    return waitUntil(waiters, condition, timeoutMillis);
  }

  /**
   * Like {@link #waitUntil}, for the long polls of thousands of clients. The more of them wait, the
   * less often their conditions are evaluated.
   */
  public boolean pollUntil(BooleanSupplier condition, long timeoutMillis) {
    return waitUntil(polledWaiters, condition, timeoutMillis);
  }

  private boolean waitUntil(
      List<BooleanSupplier> queue, BooleanSupplier condition, long timeoutMillis) {
    long startMillis = loop.getElapsedMillis();
    return waitForValue(
        queue,
        () -> {
          boolean holds = condition.getAsBoolean();
          return holds || loop.getElapsedMillis() - startMillis >= timeoutMillis
              ? Optional.of(holds)
              : Optional.empty();
        });
  }

  /** Waits until {@code query} returns a value or throws, or this coordinator loses its quorum. */
  public <T> T waitForValue(Supplier<Optional<T>> query) {
    return waitForValue(waiters, query);
  }

  private <T> T waitForValue(List<BooleanSupplier> queue, Supplier<Optional<T>> query) {
    CompletableFuture<T> result = new CompletableFuture<>();
    BooleanSupplier waiter =
        () -> {
          try {
            checkAvailable();
            query.get().ifPresent(result::complete);
          } catch (RuntimeException e) {
            result.completeExceptionally(e);
          }
          return result.isDone();
        };
    loop.execute(
        () -> {
          if (!waiter.getAsBoolean()) {
            queue.add(waiter);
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
        && findLeaderId() == null) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE,
          "This coordinator has no leader or has not caught up with the log");
    }
  }
}
