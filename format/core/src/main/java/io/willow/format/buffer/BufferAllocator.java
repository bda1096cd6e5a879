package io.willow.format.buffer;

import static java.util.Objects.requireNonNull;

import io.willow.format.MalformedDataException;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Owns the buffers of a set of decoders, and frees them together. */
public final class BufferAllocator implements AutoCloseable {
  /** Decoders may read this far past a buffer. */
  private static final int PADDING_BYTES = 64;

  private final @Nullable Reservation reservation;
  private final boolean takesGrants;
  private final @Nullable Scratch overflow;
  private final @Nullable Arena arena;
  private final List<Buffer> buffers = new ArrayList<>();

  /**
   * Creates an allocator of pool pages.
   *
   * @param overflow supplies the memory when a grant is refused; if null, the refusal is thrown as
   *     {@link GrantDeniedException}
   */
  public BufferAllocator(Reservation reservation, @Nullable Scratch overflow) {
    this(reservation, true, overflow, null);
  }

  private BufferAllocator(
      @Nullable Reservation reservation,
      boolean takesGrants,
      @Nullable Scratch overflow,
      @Nullable Arena arena) {
    this.reservation = reservation;
    this.takesGrants = takesGrants;
    this.overflow = overflow;
    this.arena = arena;
  }

  /** Returns an allocator that has nothing to revoke: it refuses what is not yet reserved. */
  public static BufferAllocator createWithoutGrants(Reservation reservation) {
    return new BufferAllocator(reservation, false, null, null);
  }

  /** Returns an allocator for one thread of a process without a pool. It frees only on close. */
  @SuppressWarnings("MustBeClosedChecker") // The allocator owns the arena.
  public static BufferAllocator createUnpooled() {
    return new BufferAllocator(null, false, null, Arena.ofConfined());
  }

  /** Returns a buffer without memory. */
  public Buffer newBuffer() {
    Buffer buffer = new Buffer(this);
    buffers.add(buffer);
    return buffer;
  }

  /** Returns whether a buffer of {@code bytes} is granted now, or fits in half of the overflow. */
  public boolean canAllocate(long bytes) {
    if (overflow != null && bytes <= overflow.availableBytes() / 2) {
      return true;
    }
    Page page = bytes > Page.MAX_BYTES ? null : tryAllocatePage(bytes);
    if (page != null) {
      getReservation().free(page);
    }
    return page != null;
  }

  @Nullable Page tryAllocatePage(long bytes) {
    if (bytes > Page.MAX_BYTES) {
      throw new MalformedDataException(
          "decoding needs a buffer of " + bytes + " bytes; the limit is " + Page.MAX_BYTES);
    }
    return reservation != null
            && (takesGrants || Page.roundUpSize(bytes) <= reservation.availableBytes())
        ? reservation.tryAllocate(bytes)
        : null;
  }

  long allocateOverflow(long bytes) {
    if (arena != null) {
      return arena.allocate(bytes + PADDING_BYTES, Scratch.ALIGNMENT).address();
    }
    if (overflow == null) {
      throw new GrantDeniedException();
    }
    return overflow.allocate(bytes);
  }

  Reservation getReservation() {
    return requireNonNull(reservation);
  }

  @Override
  public void close() {
    buffers.forEach(Buffer::free);
    buffers.clear();
    if (arena != null) {
      arena.close();
    }
  }
}
