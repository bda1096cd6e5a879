package io.willow.format.buffer;

import io.willow.format.MalformedDataException;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Owns the buffers of a set of decoders, and frees them together. */
public final class BufferAllocator implements AutoCloseable {
  private final Reservation reservation;
  private final @Nullable Scratch overflow;
  private final List<Buffer> buffers = new ArrayList<>();

  /**
   * Creates an allocator of pool pages.
   *
   * @param overflow supplies the memory when a grant is refused; if null, the refusal is thrown as
   *     {@link GrantRefusedException}
   */
  public BufferAllocator(Reservation reservation, @Nullable Scratch overflow) {
    this.reservation = reservation;
    this.overflow = overflow;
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
    Page page = bytes > Page.MAX_BYTES ? null : reservation.tryAllocate(bytes);
    if (page != null) {
      reservation.free(page);
    }
    return page != null;
  }

  @Nullable Page tryAllocatePage(long bytes) {
    if (bytes > Page.MAX_BYTES) {
      throw new MalformedDataException(
          "decoding needs a buffer of " + bytes + " bytes; the limit is " + Page.MAX_BYTES);
    }
    return reservation.tryAllocate(bytes);
  }

  long allocateOverflow(long bytes) {
    if (overflow == null) {
      throw new GrantRefusedException();
    }
    return overflow.allocate(bytes);
  }

  Reservation getReservation() {
    return reservation;
  }

  @Override
  public void close() {
    buffers.forEach(Buffer::free);
    buffers.clear();
  }
}
