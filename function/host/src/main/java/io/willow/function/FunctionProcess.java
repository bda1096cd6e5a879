package io.willow.function;

import io.willow.function.ChildPool.PooledChild;
import io.willow.function.ChildProcess.ChildException;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import io.willow.plan.function.UserCode;
import io.willow.plan.function.UserFunction;
import io.willow.plan.sizing.FunctionMinimums.ProcessKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The child process in which one task runs the functions of one {@link ProcessKey}, and its memory.
 * A replacement may be larger than the task's minimum; that part is revocable. Used by the task's
 * thread only.
 */
final class FunctionProcess {
  static final long START_TIMEOUT_SECONDS = 120;
  static final long PAGE_BYTES = 256 << 20;

  /** The child works on its task's core. Only one that takes longer may be asleep. */
  private static final long MAX_CORE_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long SAFE_POINT_INTERVAL_MILLIS = 5;

  private final ChildPool pool;
  private final ProcessKey key;
  private final long jobId;
  private final TaskContext task;
  private final Reservation reservation;
  private final LongConsumer setupListener;

  /** The function ids that the child has. */
  private final BitSet definedIds = new BitSet();

  /** The function ids that this run has called. */
  private final BitSet startedIds = new BitSet();

  private @Nullable PooledChild child;
  private int functionCount;
  private long requiredBytes;

  /** Whether the child has done earlier work, whose leak or thread may be what ends it. */
  private boolean isUsed;

  /** Set while replacements must not come from the pool. */
  private boolean needsNewChild;

  FunctionProcess(
      ChildPool pool,
      ProcessKey key,
      long jobId,
      long minimumBytes,
      TaskContext task,
      LongConsumer setupListener) {
    this.pool = pool;
    this.key = key;
    this.jobId = jobId;
    this.task = task;
    this.setupListener = setupListener;
    requiredBytes = minimumBytes;
    reservation = task.newReservation("function process", minimumBytes);
    reservation.setRevocable(
        _ -> {
          if (child != null && child.getMemoryBytes() > minimumBytes) {
            discardChild();
          }
        });
  }

  int allocateFunctionId() {
    return functionCount++;
  }

  /** What to do after {@link #tryCall} has returned null. */
  interface Recovery {
    /** Returns false if the call has only one row. */
    boolean tryReduceRows();
  }

  /** One function of the task. */
  record Definition(int id, UserFunction function, Supplier<byte[]> encoder) {}

  /**
   * Runs {@code action} on an I/O thread with a child that has {@code definition}. Returns null if
   * the call must be repeated, because the child was replaced.
   */
  <T> @Nullable T tryCall(
      Definition definition, Function<ChildProcess, T> action, Recovery recovery) {
    long startNanos = System.nanoTime();
    PooledChild current = child != null ? child : acquireChild();
    boolean wasUsed = isUsed;
    boolean isDefined = definedIds.get(definition.id);
    try {
      T result = awaitChild(current, () -> callChild(current, definition, isDefined, action));
      if (!startedIds.get(definition.id)) {
        // Only the first start is repeated by a continuation; replacements grow with the rows.
        startedIds.set(definition.id);
        setupListener.accept(System.nanoTime() - startNanos);
      }
      isUsed = true;
      needsNewChild = false;
      definedIds.set(definition.id, child != null);
      return result;
    } catch (ChildException e) {
      boolean isRevoked = child == null;
      long memoryBytes = current.getMemoryBytes();
      discardChild();
      needsNewChild = true;
      if (e.reason != ChildException.Reason.OUT_OF_MEMORY
          && e.reason != ChildException.Reason.CRASH) {
        throw e.toUserError(definition.function.name());
      }
      String message = String.valueOf(e.toUserError(definition.function.name()).getMessage());
      if (isRevoked) {
        // Growing again could be revoked again, without end.
        if (requiredBytes > reservation.minimumBytes()) {
          throw new FunctionMemoryException(key, requiredBytes / 2, message);
        }
      } else if (!wasUsed) {
        if (e.reason == ChildException.Reason.CRASH) {
          throw e.toUserError(definition.function.name());
        }
        if (reservation.tryEnsureAvailable(2 * memoryBytes)) {
          requiredBytes = 2 * memoryBytes;
        } else if (!recovery.tryReduceRows()) {
          throw new FunctionMemoryException(key, memoryBytes, message);
        }
      }
      return null;
    } catch (RuntimeException e) {
      discardChild();
      throw e;
    }
  }

  private <T> T callChild(
      PooledChild current,
      Definition definition,
      boolean isDefined,
      Function<ChildProcess, T> action) {
    boolean needsPandas =
        definition.function.code() instanceof UserCode.Python python
            && python.evalType() == UserCode.Python.SCALAR_PANDAS;
    ChildProcess process = Objects.requireNonNull(current.process);
    if (!current.isPrepared || (needsPandas && !current.hasPandas)) {
      process.prepare(needsPandas, START_TIMEOUT_SECONDS);
      current.isPrepared = true;
      current.hasPandas |= needsPandas;
    }
    if (!isDefined) {
      var _ = process.call(createRequest(Protocol.DEFINE, definition), definition.encoder.get());
    }
    return action.apply(process);
  }

  private static ChildProcess.Request createRequest(int kind, Definition definition) {
    return new ChildProcess.Request(
        kind, definition.id, 0, 0, definition.function.settings().timeoutSeconds());
  }

  /** Ends the use of a function, which frees its instance. */
  void closeFunction(Definition definition) {
    if (definedIds.get(definition.id)) {
      var _ =
          tryCall(
              definition,
              process -> process.call(createRequest(Protocol.CLOSE, definition), new byte[0]),
              () -> true);
      definedIds.clear(definition.id);
    }
  }

  /** Every moment of the wait is a safe point. If one throws, {@code call} has ended. */
  private <T> T awaitChild(PooledChild current, Supplier<T> call) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(call, ChildProcess.IO_THREADS);
    CompletableFuture<Boolean> end = result.handle((_, _) -> true);
    try {
      long startNanos = System.nanoTime();
      while (!isDoneSoon(end)) {
        if (System.nanoTime() - startNanos < MAX_CORE_HOLD_NANOS) {
          task.safePoint();
        } else {
          var _ = task.await(end);
        }
      }
    } catch (RuntimeException e) {
      // The I/O thread must not write to scratch that the unwinding task frees.
      current.kill();
      var _ = task.awaitUninterruptibly(end);
      throw e;
    }
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static boolean isDoneSoon(CompletableFuture<Boolean> end) {
    try {
      return end.get(SAFE_POINT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      return false;
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException("The wait for a child process has failed", e);
    }
  }

  private PooledChild acquireChild() {
    child = needsNewChild ? null : pool.takeChild(key, jobId, requiredBytes, reservation);
    isUsed = child != null;
    if (child != null) {
      return child;
    }
    if (!reservation.tryEnsureAvailable(requiredBytes)) {
      requiredBytes = reservation.minimumBytes();
    }
    PooledChild created = new PooledChild(key, jobId);
    try {
      for (long bytes = requiredBytes; bytes > 0; bytes -= PAGE_BYTES) {
        created.pages.add(reservation.allocateExternal(Math.min(bytes, PAGE_BYTES), created::kill));
      }
      created.process =
          task.callBlocking(() -> pool.getLauncher().startChild(key, created.getMemoryBytes()));
      child = created;
      return created;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      if (child == null) {
        created.free(reservation);
      }
    }
  }

  /** Also for a child whose reply is of no use. */
  void discardChild() {
    if (child != null) {
      child.free(reservation);
      child = null;
      definedIds.clear();
    }
  }

  void close() {
    // A task that stops early leaves instances behind, which the next one's ids replace.
    if (child != null) {
      pool.returnChild(child, reservation);
    }
    reservation.close();
  }
}
