package io.willow.worker.task;

import io.willow.format.buffer.PagedBytes;
import io.willow.memory.MemoryManager;
import io.willow.memory.PageLostException;
import io.willow.memory.Reservation;
import io.willow.memory.SpillDiskFullException;
import io.willow.memory.TaskContext;
import io.willow.rpc.codec.RecordCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps any number of plans and split lists within a heap budget. Encoded records beyond it go to
 * unpinned pages, and a decoded record lives only while a running task refers to it. Thread-safe.
 * Every method may wait for the spill disk.
 */
final class RecordStore {
  private static final int PAGE_BYTES = 32 << 10;

  // Guarded by this, which may be held during disk I/O.
  private final Reservation reservation;
  private long availableHeapBytes;

  RecordStore(MemoryManager memory, long heapBudgetBytes) {
    reservation = memory.newReservation("plans and splits", PAGE_BYTES);
    availableHeapBytes = heapBudgetBytes;
  }

  <T> Entry<T> createEntry(RecordCodec<T> codec) {
    return new Entry<>(codec);
  }

  /** One record, which is empty until it is stored. */
  final class Entry<T> implements AutoCloseable {
    private final RecordCodec<T> codec;
    private final PagedBytes pagedBytes = new PagedBytes(reservation, PAGE_BYTES);
    private byte @Nullable [] heapBytes;
    private @Nullable RuntimeException failure;
    private boolean isStored;
    private boolean isClosed;
    private volatile WeakReference<@Nullable T> decoded = new WeakReference<>(null);

    private Entry(RecordCodec<T> codec) {
      this.codec = codec;
    }

    void storeValue(T value) {
      decoded = new WeakReference<>(value);
      storeContent(codec.encode(value));
    }

    /**
     * Stores the content unless it is present. If the spill disk is full or loses a page, every
     * load throws until the next call.
     */
    void storeContent(byte[] content) {
      synchronized (RecordStore.this) {
        if (isStored || isClosed) {
          return;
        }
        isStored = true;
        if (content.length <= availableHeapBytes) {
          availableHeapBytes -= content.length;
          heapBytes = content;
          return;
        }
        try {
          pagedBytes.append(content);
        } catch (SpillDiskFullException | UncheckedIOException e) {
          discardContent(e);
        }
      }
    }

    /** Like {@link #loadValue()}, but gives up the task's core if it has to wait. */
    T loadValue(TaskContext task) throws IOException {
      T value = decoded.get();
      return value != null ? value : task.callBlocking(this::loadValue);
    }

    T loadValue() {
      synchronized (RecordStore.this) {
        if (!isStored) {
          throw failure != null ? failure : new IllegalStateException("The record is not stored");
        }
        T value = decoded.get();
        if (value == null) {
          value = codec.decode(readContent());
          decoded = new WeakReference<>(value);
        }
        return value;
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

    private void discardContent(@Nullable RuntimeException cause) {
      failure = cause;
      isStored = false;
      availableHeapBytes += heapBytes == null ? 0 : heapBytes.length;
      heapBytes = null;
      pagedBytes.close();
    }

    @Override
    public void close() {
      synchronized (RecordStore.this) {
        isClosed = true;
        discardContent(null);
      }
    }
  }
}
