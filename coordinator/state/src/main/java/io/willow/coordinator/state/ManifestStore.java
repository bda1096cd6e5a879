package io.willow.coordinator.state;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The manifests in a {@link CatalogStore}, by id and by job. A manifest has at most one object at a
 * time, so whoever keeps it sees its changes. Confined to the event loop.
 */
final class ManifestStore {
  static final CatalogStore.Table<Manifest.Stored> MANIFESTS =
      new CatalogStore.Table<>(1, Manifest.Stored.class);
  private static final CatalogStore.Table<JobIndex> JOBS =
      new CatalogStore.Table<>(2, JobIndex.class);

  /** About 15 MB. */
  private static final int MAX_CACHED_FILES = 200_000;

  private static final int MAX_DEFERRED_MANIFESTS = 16;

  /** The ids of a job's manifests, in ascending order. */
  record JobIndex(List<Long> manifestIds) {}

  private static final class Handle extends WeakReference<Manifest> {
    final long manifestId;

    Handle(Manifest manifest, ReferenceQueue<Manifest> queue) {
      super(manifest, queue);
      manifestId = manifest.id;
    }
  }

  private record CachedJob(List<Manifest> manifests, int cost) {}

  private final CatalogStore store;
  private final BitSet jobIds;
  private final Map<Long, Handle> handles = new HashMap<>();
  private final ReferenceQueue<Manifest> collected = new ReferenceQueue<>();
  private final Set<Manifest> changed = new LinkedHashSet<>();

  /**
   * Those whose replicas alone have changed, oldest change first. No other thread reads replicas,
   * and a repair changes one manifest thousands of times.
   */
  private final SequencedSet<Manifest> deferred = new LinkedHashSet<>();

  /** The least recently used comes first. */
  private final SequencedMap<Long, CachedJob> cachedJobs = new LinkedHashMap<>();

  private long cachedCost;

  /** {@code jobIds} are the jobs that have a manifest in {@code store}. */
  ManifestStore(CatalogStore store, BitSet jobIds) {
    this.store = store;
    this.jobIds = jobIds;
  }

  boolean isEmpty() {
    return jobIds.isEmpty();
  }

  long[] copyJobIds() {
    return jobIds.toLongArray();
  }

  /** Returns the first job from {@code jobId} on that has a manifest, or -1. */
  long findNextJobId(long jobId) {
    return jobId > Integer.MAX_VALUE ? -1 : jobIds.nextSetBit((int) jobId);
  }

  Manifest getManifest(long manifestId) {
    Handle handle = handles.get(manifestId);
    Manifest manifest = handle == null ? null : handle.get();
    return manifest != null
        ? manifest
        : registerManifest(new Manifest(store.getRecord(MANIFESTS, manifestId)));
  }

  private Manifest registerManifest(Manifest manifest) {
    for (Reference<?> dead; (dead = collected.poll()) != null; ) {
      handles.remove(((Handle) dead).manifestId, dead);
    }
    handles.put(manifest.id, new Handle(manifest, collected));
    return manifest;
  }

  List<Manifest> listManifests(long jobId) {
    if (jobId < 0 || jobId > Integer.MAX_VALUE || !jobIds.get((int) jobId)) {
      return List.of();
    }
    if (cachedJobs.get(jobId) instanceof CachedJob cached) {
      cachedJobs.putLast(jobId, cached);
      return cached.manifests();
    }
    List<Manifest> manifests = listManifestIds(jobId).stream().map(this::getManifest).toList();
    int cost = manifests.stream().mapToInt(Manifest::getCost).sum();
    cachedJobs.put(jobId, new CachedJob(manifests, cost));
    for (cachedCost += cost; cachedCost > MAX_CACHED_FILES && cachedJobs.size() > 1; ) {
      cachedCost -= cachedJobs.pollFirstEntry().getValue().cost();
    }
    return manifests;
  }

  private List<Long> listManifestIds(long jobId) {
    return jobIds.get(Math.toIntExact(jobId))
        ? store.getRecord(JOBS, jobId).manifestIds()
        : List.of();
  }

  private void setManifestIds(long jobId, List<Long> manifestIds) {
    if (manifestIds.isEmpty()) {
      store.deleteRecord(JOBS, jobId);
    } else {
      store.putRecord(JOBS, jobId, new JobIndex(manifestIds));
    }
    jobIds.set(Math.toIntExact(jobId), !manifestIds.isEmpty());
    if (cachedJobs.remove(jobId) instanceof CachedJob cached) {
      cachedCost -= cached.cost();
    }
  }

  /** {@code manifest} has a higher id than the others of its job. */
  void addManifest(Manifest manifest) {
    setManifestIds(
        manifest.getJobId(),
        Stream.concat(listManifestIds(manifest.getJobId()).stream(), Stream.of(manifest.id))
            .toList());
    markChanged(registerManifest(manifest));
  }

  void removeManifest(Manifest manifest) {
    List<Long> manifestIds = new ArrayList<>(listManifestIds(manifest.getJobId()));
    manifestIds.remove(manifest.id);
    setManifestIds(manifest.getJobId(), manifestIds);
    changed.remove(manifest);
    deferred.remove(manifest);
    handles.remove(manifest.id);
    store.deleteRecord(MANIFESTS, manifest.id);
  }

  void markChanged(Manifest manifest) {
    changed.add(manifest);
  }

  void markReplicasChanged(Manifest manifest) {
    deferred.addLast(manifest);
  }

  /** Call before another thread may read a new manifest. */
  void writeChanges() {
    while (deferred.size() > MAX_DEFERRED_MANIFESTS) {
      changed.add(deferred.removeFirst());
    }
    changed.forEach(manifest -> store.putRecord(MANIFESTS, manifest.id, manifest.getStoredForm()));
    changed.clear();
  }

  /** Call before a snapshot. */
  void writeAllChanges() {
    changed.addAll(deferred);
    deferred.clear();
    writeChanges();
  }
}
