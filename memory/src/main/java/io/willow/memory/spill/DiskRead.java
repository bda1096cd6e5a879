package io.willow.memory.spill;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to fill the page at {@link #address()} from one disk. */
public sealed interface DiskRead {
  interface Callback {
    /** Receives the outcome, also after {@link #abandonRead}. */
    void finishRead(@Nullable Throwable failure);

    /** Fails a read that has not finished. Until it does, it can still write to its address. */
    void abandonRead(Throwable failure);
  }

  int diskIndex();

  List<Extent> extents();

  long address();

  Callback callback();

  /** Restores {@code usedBytes} bytes from {@code copy}, and verifies its checksum. */
  record WholePage(DiskCopy copy, long address, int usedBytes, Callback callback)
      implements DiskRead {
    @Override
    public int diskIndex() {
      return copy.diskIndex();
    }

    @Override
    public List<Extent> extents() {
      return List.of(new Extent(copy.offset(), copy.getExtentBytes()));
    }

    boolean isCompressed() {
      return copy.storedBytes() < usedBytes;
    }
  }

  /** Concatenates {@code extents}, without verification. */
  record Gather(int diskIndex, List<Extent> extents, long address, Callback callback)
      implements DiskRead {}
}
