package io.willow.coordinator.state;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Manifests that wait for a visit, which may be all of the catalog. It keeps only the first ones on
 * the heap. Of the others it remembers the jobs, and later returns every manifest of those.
 */
public final class ManifestQueue {
  private final BlockCatalog blocks;
  private final long maxCost;
  private final SequencedSet<Manifest> loaded = new LinkedHashSet<>();
  private final BitSet jobIds = new BitSet();
  private long loadedCost;

  /** Jobs take turns, so a manifest that is added again and again cannot starve another. */
  private int nextJobId;

  /** {@code maxCost} bounds the {@link Manifest#getCost} of the added manifests that are kept. */
  public ManifestQueue(BlockCatalog blocks, long maxCost) {
    this.blocks = blocks;
    this.maxCost = maxCost;
  }

  public boolean isEmpty() {
    return loaded.isEmpty() && jobIds.isEmpty();
  }

  public void addManifest(Manifest manifest) {
    if (jobIds.isEmpty() && loadedCost < maxCost) {
      keepManifest(manifest);
    } else if (!loaded.contains(manifest)) {
      jobIds.set(Math.toIntExact(manifest.getJobId()));
    }
  }

  private void keepManifest(Manifest manifest) {
    if (loaded.add(manifest)) {
      loadedCost += manifest.getCost();
    }
  }

  /** Removes and returns the next manifest, or returns null if none is left. */
  public @Nullable Manifest pollManifest() {
    while (loaded.isEmpty() && !jobIds.isEmpty()) {
      int followingId = jobIds.nextSetBit(nextJobId);
      int jobId = followingId < 0 ? jobIds.nextSetBit(0) : followingId;
      jobIds.clear(jobId);
      nextJobId = jobId + 1;
      blocks.listJobManifests(jobId).forEach(this::keepManifest);
    }
    if (loaded.isEmpty()) {
      return null;
    }
    Manifest manifest = loaded.removeFirst();
    loadedCost -= manifest.getCost();
    return manifest;
  }
}
