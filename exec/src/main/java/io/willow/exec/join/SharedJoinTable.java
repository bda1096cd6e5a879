package io.willow.exec.join;

import static java.util.Objects.requireNonNull;

import io.willow.exec.Operator;
import io.willow.exec.StageResources;
import io.willow.memory.MemoryManager;
import io.willow.memory.PageLostException;
import io.willow.memory.Reservation;
import io.willow.memory.TaskContext;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The table of a broadcast join, shared by the tasks of one stage on one worker.
 *
 * <p>The first task builds it, on a reservation that belongs to no task. A task reads it only while
 * attached. A revocation asks every attached task to detach at its next safe point, and the last
 * one unpins the table. A later task pins it again if the memory is granted. No method waits while
 * it holds the monitor, because a task that blocks on a monitor keeps its core.
 */
public final class SharedJoinTable implements StageResources.Resource {
  /** Bounds the wait for another task's load, since that task's input may stall. */
  private static final long LOAD_TIMEOUT_SECONDS = 10;

  private enum State {
    /** Not built, or unpinned. */
    UNLOADED,
    /** One task is building or pinning the table. */
    LOADING,
    LOADED,
    /** Pinned until the attached tasks have detached. */
    REVOKED
  }

  private final Reservation reservation;
  private final Set<Reservation> attachedTasks = new HashSet<>();
  private volatile State state = State.UNLOADED;
  private volatile boolean isLoadRevoked;
  private @Nullable Reservation buildingTask;
  private CompletableFuture<Boolean> loadEnded = CompletableFuture.completedFuture(true);

  /** Assigned by the loading task, and published by the following write of {@code state}. */
  private @Nullable JoinTable table;

  public SharedJoinTable(MemoryManager memory) {
    reservation = memory.newReservation("broadcast join table", 0);
    reservation.setRevocable(_ -> revoke());
  }

  /** Waits until no task is loading the table. A safe point. */
  void awaitLoad(TaskContext task) {
    CompletableFuture<Boolean> ended;
    synchronized (this) {
      ended = loadEnded.copy();
    }
    task.await(ended.completeOnTimeout(false, LOAD_TIMEOUT_SECONDS, TimeUnit.SECONDS));
  }

  /**
   * Attaches a task, loading the table if necessary. Returns null if the table is unavailable.
   *
   * @param build the build input, or null if the task cannot run it now
   */
  @Nullable JoinTable tryAttach(JoinContext join, @Nullable Operator build) {
    Reservation task = join.memory().table();
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    synchronized (this) {
      if (state == State.LOADED) {
        attachedTasks.add(task);
        return table;
      }
      if (state != State.UNLOADED || (table == null && build == null)) {
        return null;
      }
      state = State.LOADING;
      isLoadRevoked = false;
      loadEnded = ended;
    }
    boolean isLoaded = false;
    try {
      isLoaded =
          table == null ? tryBuild(join, requireNonNull(build)) : tryReload(table, join.getTask());
    } finally {
      synchronized (this) {
        state = State.UNLOADED;
        if (isLoaded) {
          state = isLoadRevoked ? State.REVOKED : State.LOADED;
          attachedTasks.add(task);
          if (isLoadRevoked) {
            task.requestRevocation();
          }
        }
        reservation.releaseUnused();
      }
      ended.complete(isLoaded);
    }
    return isLoaded ? table : null;
  }

  /** Reading the pages back can take 100 ms, so each has a safe point. */
  private boolean tryReload(JoinTable unpinned, TaskContext task) {
    try {
      return unpinned.tryPin(
          () -> {
            task.runWithoutPausing(task::safePoint);
            return isLoadRevoked;
          });
    } catch (PageLostException e) {
      // The next task builds the table again, instead of failing on the same page.
      unpinned.close();
      table = null;
      throw e;
    }
  }

  private boolean tryBuild(JoinContext join, Operator build) {
    JoinTable built = new JoinTable(join.schema(), reservation, join.getTask().pageBytes());
    if (!join.schema().emitsUnmatchedProbeRows()) {
      built.enableColumnBitmaps();
    }
    try (Reservation builder = join.getTask().newReservation("broadcast join builder", 0)) {
      setBuildingTask(builder);
      join.getTask().runWithoutPausing(() -> fillTable(built, join, build, builder));
      table = built;
      return true;
    } catch (BuildRefusedException e) {
      return false;
    } finally {
      setBuildingTask(null);
      if (table == null) {
        built.close();
      }
    }
  }

  private void fillTable(JoinTable built, JoinContext join, Operator build, Reservation builder) {
    // The input may stall, so a revocation frees the rows without waiting for the next batch.
    builder.setRevocable(
        _ -> {
          if (isLoadRevoked) {
            built.close();
            reservation.releaseUnused();
          }
        });
    build.produce(
        batch -> {
          if (isLoadRevoked || built.tryAppend(batch, join.getScratch()) < batch.rowCount()) {
            throw new BuildRefusedException();
          }
        });
    builder.setRevocable(null);
    if (isLoadRevoked
        || !built.tryBuildIndex(join.memory(), /* isCompact= */ false, () -> isLoadRevoked)) {
      throw new BuildRefusedException();
    }
  }

  private synchronized void setBuildingTask(@Nullable Reservation builder) {
    buildingTask = builder;
  }

  synchronized void detach(JoinContext join) {
    attachedTasks.remove(join.memory().table());
    unpinIfUnused();
  }

  boolean isRevoked() {
    return state == State.REVOKED;
  }

  private synchronized void revoke() {
    isLoadRevoked = true;
    if (buildingTask != null) {
      buildingTask.requestRevocation();
    }
    if (state == State.LOADED) {
      state = State.REVOKED;
      attachedTasks.forEach(Reservation::requestRevocation);
      unpinIfUnused();
    }
  }

  private void unpinIfUnused() {
    if (state == State.REVOKED && attachedTasks.isEmpty()) {
      requireNonNull(table).unpin();
      state = State.UNLOADED;
    }
  }

  @Override
  public synchronized void close() {
    state = State.UNLOADED;
    if (table != null) {
      table.close();
      table = null;
    }
    reservation.close();
  }

  /** Stops the build input. */
  private static final class BuildRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BuildRefusedException() {
      super(null, null, false, false);
    }
  }
}
