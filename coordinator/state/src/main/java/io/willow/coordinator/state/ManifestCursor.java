package io.willow.coordinator.state;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Walks over all manifests in short steps, between which the catalog may change. */
public final class ManifestCursor {
  private static final int FILES_PER_STEP = 16_384;

  /** What visiting a manifest costs, as a number of files. */
  private static final int MANIFEST_COST = 8;

  private @Nullable Manifest last;

  /** Visits the next manifests. Returns false once it has visited the last one. */
  public boolean visitNext(BlockCatalog blocks, Consumer<Manifest> visitor) {
    for (int cost = 0; cost < FILES_PER_STEP; ) {
      Manifest next = blocks.findNextManifest(last);
      if (next == null) {
        return false;
      }
      visitor.accept(next);
      cost += MANIFEST_COST + next.getFileCount();
      last = next;
    }
    return true;
  }
}
