package io.willow.worker.task;

import io.willow.format.buffer.PagedBytes;
import io.willow.memory.MemoryManager;
import io.willow.memory.PageLostException;
import io.willow.memory.Reservation;
import io.willow.memory.SpillDiskFullException;
import io.willow.memory.TaskContext;
import io.willow.plan.Stage;
import io.willow.rpc.codec.RecordCodec;
import java.io.IOException;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the plans of any number of stages within a heap budget. Encoded plans beyond it go to
 * unpinned pages, and a decoded plan lives only while a running task refers to it. Thread-safe.
 */
final class PlanStore {
  private static final RecordCodec<Stage> STAGE_CODEC = RecordCodec.of(Stage.class);
  private static final int PAGE_BYTES = 32 << 10;

  // Guarded by this, which may be held during disk I/O.
  private final Reservation reservation;
  private long availableHeapBytes;

  PlanStore(MemoryManager memory, long heapBudgetBytes) {
    reservation = memory.newReservation("stage plans", PAGE_BYTES);
    availableHeapBytes = heapBudgetBytes;
  }

  StoredPlan createEmptyPlan() {
    return new StoredPlan();
  }

  /** One stage's plan. */
  final class StoredPlan implements AutoCloseable {
    private final PagedBytes pagedBytes = new PagedBytes(reservation, PAGE_BYTES);
    private byte @Nullable [] heapBytes;
    private @Nullable RuntimeException failure = new IllegalStateException("The plan is empty");
    private volatile WeakReference<@Nullable Stage> decodedStage = new WeakReference<>(null);

    /**
     * Stores the content unless it is present. May wait for the spill disk. If that is full or
     * loses a page, every load throws until the next call.
     */
    void storeContent(byte[] encodedStage) {
      synchronized (PlanStore.this) {
        if (failure == null) {
          return;
        }
        failure = null;
        if (encodedStage.length <= availableHeapBytes) {
          availableHeapBytes -= encodedStage.length;
          heapBytes = encodedStage;
          return;
        }
        try {
          pagedBytes.append(encodedStage);
        } catch (SpillDiskFullException e) {
          discardContent(e);
        }
      }
    }

    /** Like {@link #loadStage()}, but gives up the task's core if it has to wait. */
    Stage loadStage(TaskContext task) throws IOException {
      Stage stage = decodedStage.get();
      return stage != null ? stage : task.callBlocking(this::loadStage);
    }

    Stage loadStage() {
      synchronized (PlanStore.this) {
        if (failure != null) {
          throw failure;
        }
        Stage stage = decodedStage.get();
        if (stage == null) {
          stage = STAGE_CODEC.decode(readContent());
          decodedStage = new WeakReference<>(stage);
        }
        return stage;
      }
    }

    private byte[] readContent() {
      try {
        return heapBytes != null ? heapBytes : pagedBytes.toByteArray();
      } catch (PageLostException e) {
        discardContent(e);
        throw e;
      }
    }

    private void discardContent(RuntimeException cause) {
      synchronized (PlanStore.this) {
        failure = cause;
        availableHeapBytes += heapBytes == null ? 0 : heapBytes.length;
        heapBytes = null;
        pagedBytes.close();
      }
    }

    @Override
    public void close() {
      discardContent(new IllegalStateException("The stage was released"));
    }
  }
}
