package io.willow.memory.pool;

import io.willow.memory.GatherPage;
import io.willow.memory.Page;
import io.willow.memory.spill.DiskCopy;
import io.willow.memory.spill.DiskRead;
import io.willow.memory.spill.Extent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A page whose content is the concatenation of extents of other pages' disk copies. */
final class PoolGatherPage extends PoolPage implements GatherPage {
  private final PoolLock lock;
  private final List<PoolPage> sources = new ArrayList<>();
  private final List<Extent> extents = new ArrayList<>();
  private int diskIndex;
  private int filledBytes;

  PoolGatherPage(PagePool pool, PoolLock lock, int sizeBytes) {
    super(pool, sizeBytes, new AtomicLong());
    this.lock = lock;
  }

  @Override
  public int tryAddRange(Page source, int offset, int length) {
    return lock.call(() -> tryAddExtent((PoolPage) source, offset, length));
  }

  private int tryAddExtent(PoolPage source, int offset, int length) {
    if (source.frame != null || !source.hasDiskCopy()) {
      return NOT_ADDED;
    }
    DiskCopy copy = source.getDiskCopy();
    Extent extent = Extent.enclose(copy.offset() + offset, length);
    if (copy.storedBytes() < source.usedBytes()
        || filledBytes + extent.bytes() > sizeBytes()
        || (!extents.isEmpty() && copy.diskIndex() != diskIndex)) {
      return NOT_ADDED;
    }
    int rangeOffset = filledBytes + (int) (copy.offset() + offset - extent.offset());
    diskIndex = copy.diskIndex();
    sources.add(source);
    extents.add(extent);
    filledBytes += extent.bytes();
    return rangeOffset;
  }

  @Override
  boolean isOnDisk() {
    return true;
  }

  @Override
  DiskRead createRead(long address, DiskRead.Callback callback) {
    return new DiskRead.Gather(diskIndex, extents, address, callback);
  }

  @Override
  boolean isDiskSpaceReleased() {
    for (PoolPage source : sources) {
      if (source.freed) {
        return true;
      }
    }
    return false;
  }
}
