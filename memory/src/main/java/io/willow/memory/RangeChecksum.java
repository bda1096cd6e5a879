package io.willow.memory;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Computes the CRC32C of off-heap ranges. Nearby ranges need no allocation. Not thread-safe. */
public final class RangeChecksum {
  private static final long VIEW_ALIGNMENT = 1 << 29;

  private final CRC32C checksum = new CRC32C();
  private ByteBuffer view = ByteBuffer.allocate(0);
  private long viewAddress = -1;

  public int computeChecksum(long address, int bytes) {
    if ((address & -VIEW_ALIGNMENT) != viewAddress) {
      viewAddress = address & -VIEW_ALIGNMENT;
      view = NativeMemory.asByteBuffer(viewAddress, (int) VIEW_ALIGNMENT + Page.MAX_BYTES);
    }
    int offset = (int) (address - viewAddress);
    checksum.reset();
    checksum.update(view.limit(offset + bytes).position(offset));
    return (int) checksum.getValue();
  }
}
