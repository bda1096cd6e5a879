package io.willow.coordinator.state;

import io.willow.rpc.BlockDigests;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Walks over the manifests by job id, in short steps, between which the catalog may change. */
public final class ManifestCursor {
  private static final int FILES_PER_STEP = 16_384;

  /** The ranges of {@link BlockDigests} to visit, or null for all. */
  private final @Nullable BitSet ranges;

  private BlockCatalog.Key last = new BlockCatalog.Key(0, -1);

  public ManifestCursor() {
    this(null);
  }

  public ManifestCursor(@Nullable BitSet ranges) {
    this.ranges = ranges;
  }

  private @Nullable Manifest findNext(BlockCatalog blocks) {
    while (true) {
      Manifest next = blocks.findNextManifest(last);
      if (next == null || ranges == null) {
        return next;
      }
      int range = (int) (next.getJobId() / BlockDigests.JOBS_PER_RANGE);
      int selected = ranges.nextSetBit(range);
      if (selected == range || selected < 0) {
        return selected < 0 ? null : next;
      }
      last = new BlockCatalog.Key((long) selected * BlockDigests.JOBS_PER_RANGE, -1);
    }
  }

  /** Visits the next manifests. Returns false once it has visited the last one. */
  public boolean visitNext(BlockCatalog blocks, Consumer<Manifest> visitor) {
    for (int cost = 0; cost < FILES_PER_STEP; ) {
      Manifest next = findNext(blocks);
      if (next == null) {
        return false;
      }
      visitor.accept(next);
      cost += next.getCost();
      last = next.getKey();
    }
    return true;
  }
}
