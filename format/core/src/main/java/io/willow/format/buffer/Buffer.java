package io.willow.format.buffer;

import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.PageCache;
import io.willow.memory.TaskContext;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Contiguous, growable pool memory. Reading up to 64 bytes past its end is safe. */
public final class Buffer {
  private final BufferAllocator allocator;
  private @Nullable Page page;
  private long address;
  private long capacity;
  private boolean isShared;

  Buffer(BufferAllocator allocator) {
    this.allocator = allocator;
  }

  public long getAddress() {
    return address;
  }

  public long getCapacity() {
    return capacity;
  }

  /** Returns the address of at least {@code bytes}. Growing discards the content. */
  public long ensureCapacity(long bytes) {
    if (bytes > capacity || address == 0) {
      long newBytes = Math.max(bytes, capacity + capacity / 4);
      free();
      ensureCapacity(newBytes, 0);
    }
    return address;
  }

  /** Returns the address of at least {@code bytes}, keeping the first {@code retainedBytes}. */
  public long ensureCapacity(long bytes, long retainedBytes) {
    if (bytes > capacity || address == 0) {
      resize(Math.max(bytes, capacity * 2), retainedBytes);
    }
    return address;
  }

  /**
   * Moves the first {@code retainedBytes} to new memory of {@code bytes}, and returns its address.
   */
  public long resize(long bytes, long retainedBytes) {
    Page newPage = allocator.tryAllocatePage(bytes);
    long newAddress = newPage == null ? allocator.allocateOverflow(bytes) : newPage.address();
    NativeMemory.copy(address, newAddress, retainedBytes);
    free();
    page = newPage;
    address = newAddress;
    capacity = newPage == null ? bytes : newPage.sizeBytes();
    return address;
  }

  /** Like {@link #ensureCapacity(long, long)}, but returns false if the memory is refused. */
  public boolean tryEnsureCapacity(long bytes, long retainedBytes) {
    try {
      ensureCapacity(bytes, retainedBytes);
      return true;
    } catch (GrantDeniedException _) {
      return false;
    }
  }

  /**
   * Replaces the content by that of {@link PageCache#tryPin}, or returns false. It is read-only, so
   * the capacity is 0 and the next {@link #ensureCapacity} leaves it.
   */
  public boolean tryShare(TaskContext task, Object key, int bytes, LongConsumer loader) {
    if (isShared) {
      free();
    }
    Page shared = task.getPageCache().tryPin(task, key, bytes, allocator.getReservation(), loader);
    if (shared != null) {
      free();
      page = shared;
      address = shared.address();
      isShared = true;
    }
    return shared != null;
  }

  public void free() {
    if (page != null && isShared) {
      allocator.getReservation().unpinDiscardable(page);
    } else if (page != null) {
      allocator.getReservation().free(page);
    }
    page = null;
    isShared = false;
    address = 0;
    capacity = 0;
  }
}
