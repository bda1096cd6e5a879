package io.willow.memory;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The right to keep {@link #reservedBytes()} of pages pinned: a minimum that is never revoked, plus
 * revocable grants. Each operator has its own, so no operator can consume another's minimum.
 *
 * <p>Allocating or pinning within the reservation is never refused; it may wait for the spill disk.
 * No method here is a safe point, so none runs a {@link Revocable}. Sizes are charged as {@link
 * Page#roundUpSize}. Methods that make a page resident may throw {@link SpillDiskFullException} or
 * {@link PageLostException}, and then leave the page unpinned.
 *
 * <p>A task's reservation is used by the task's thread only. One from {@link
 * MemoryManager#newReservation} is thread-safe.
 */
public interface Reservation extends AutoCloseable {
  long minimumBytes();

  /** Returns the minimum plus the grants. */
  long reservedBytes();

  long pinnedBytes();

  /** Returns how many more bytes can be pinned without a grant. */
  long availableBytes();

  /**
   * Grows the reservation by {@code bytes}, or returns false, upon which the caller spills. Never
   * waits for another task to finish; it may lend its core briefly to tasks that are revoking.
   * Grants that are not pinned by the next safe point may be taken back there, if the reservation
   * has a {@link Revocable}.
   */
  boolean tryReserve(long bytes);

  /** Grows the reservation, if necessary, until {@code availableBytes() >= bytes}. */
  boolean tryEnsureAvailable(long bytes);

  /** Shrinks the reservation to the larger of its minimum and its pinned bytes. */
  void releaseUnused();

  /**
   * Returns a new pinned, uninitialized page of at least {@code bytes}.
   *
   * @throws IllegalStateException if the reservation does not cover the page
   */
  Page allocate(long bytes);

  /**
   * Like {@link #allocate}, for memory that something outside the pool uses, such as a child
   * process. The pool returns that much to the kernel, and the page has no address. Unpin it only
   * with {@link #unpinDiscardable}.
   *
   * @param releaser frees that memory before it returns, once the page is freed or discarded. It
   *     runs under the pool's lock, so it must not wait for another thread
   */
  Page allocateExternal(long bytes, Runnable releaser);

  /** Like {@link #allocate}, growing the reservation if necessary. Returns null if refused. */
  @Nullable Page tryAllocate(long bytes);

  /**
   * Pins {@code page} for reading and writing, loading it if it was evicted. Pins are counted, and
   * each is charged to its reservation.
   *
   * @throws IllegalStateException if the reservation does not cover the page, or it was freed
   */
  void pin(Page page);

  /** Like {@link #pin}, but keeps the page's copy on disk, so evicting it again costs no write. */
  void pinReadOnly(Page page);

  /** Like {@link #pin}, growing the reservation if necessary. Returns false if refused. */
  boolean tryPin(Page page);

  /** Like {@link #pinReadOnly}, but returns false if the page is evicted, discarded or freed. */
  boolean pinIfResident(Page page);

  /** Drops one pin. This is how to spill: the pool writes the page out if it needs the memory. */
  void unpin(Page page);

  /**
   * Drops one pin and marks the page as cached data from now on: under pressure the pool frees it
   * before any other page. Pin it again with {@link #pinIfResident}.
   */
  void unpinDiscardable(Page page);

  /** Frees a page that is unpinned, or pinned only by this reservation. Idempotent. */
  void free(Page page);

  /**
   * Does {@link #free} for each of {@code pages}, with far fewer acquisitions of the pool's lock.
   */
  void freeAll(List<Page> pages);

  /** Sets or clears the callback. A reservation that grows above its minimum must have one. */
  void setRevocable(@Nullable Revocable revocable);

  /**
   * Makes the callback run once with {@code Long.MAX_VALUE} at the owner's next safe point, even at
   * the minimum. Thread-safe. The owner of shared memory uses it to make tasks detach.
   */
  void requestRevocation();

  /** Returns the minimum and the grants. Unpin or free all pages first. Idempotent. */
  @Override
  void close();
}
