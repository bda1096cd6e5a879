package io.willow.coordinator.state;

import io.willow.columnar.Since;
import io.willow.rpc.BlockDigests;
import io.willow.rpc.BlockId;
import io.willow.rpc.control.WrittenBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The manifests of all managed tables, and the workers that have a copy of each file. Manifest ids,
 * worker indexes and segment boundaries may differ between replicas that upgraded from different
 * snapshots, so no command refers to them.
 */
public final class BlockCatalog {
  /**
   * @param manifests all of them before feature level 8, and since then none
   * @param stored null before feature level 8
   */
  public record Snapshot(
      long nextManifestId,
      List<String> workerIds,
      List<Manifest.Snapshot> manifests,
      @Since(8) @Nullable Stored stored) {
    public List<DiskStore.File> listStoreFiles() {
      return stored == null ? List.of() : stored.store().files();
    }
  }

  /** The store, and the summaries that a start could only compute by reading all of it. */
  record Stored(
      CatalogStore.Snapshot store,
      Words jobIds,
      List<Words> digests,
      Words fileCountsByCopyCount,
      long fileCount) {}

  record Words(long[] values) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Words words && Arrays.equals(values, words.values);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(values);
    }
  }

  /** Orders the manifests by job. */
  record Key(long jobId, long manifestId) {}

  /** The position of a referenced block. */
  public record Entry(Manifest manifest, int index) {}

  private final StateListener listener;
  private final DiskStore.Options storeOptions;
  private CatalogStore store;
  private ManifestStore manifests;
  private final List<String> workerIds = new ArrayList<>();
  private final Map<String, Integer> workerIndexes = new HashMap<>();

  /** By worker index, of the referenced files with a copy there. */
  private final List<BlockDigests> digests = new ArrayList<>();

  /** Of the referenced files. The last element also counts those with more copies. */
  private long[] fileCountsByCopyCount = new long[4];

  private long nextManifestId;
  private long fileCount;

  public BlockCatalog(StateListener listener, DiskStore.Options storeOptions) {
    this.listener = listener;
    this.storeOptions = storeOptions;
    store = new CatalogStore(storeOptions, CatalogStore.Snapshot.EMPTY);
    manifests = new ManifestStore(store, new BitSet());
  }

  public @Nullable Entry findEntry(BlockId blockId) {
    for (Manifest manifest : manifests.listManifests(blockId.getJobId())) {
      int index = manifest.findFile(blockId);
      if (index >= 0 && manifest.isReferenced(index)) {
        return new Entry(manifest, index);
      }
    }
    return null;
  }

  /** Returns the {@link BlockDigests} of the referenced files that the worker should have. */
  public long[] copyDigests(String workerId) {
    return findWorkerIndex(workerId) instanceof Integer index
        ? digests.get(index).copySums()
        : new long[0];
  }

  /** Returns a value that each commit of files changes, or -1 without files. */
  public long getNewestManifestId() {
    return manifests.isEmpty() ? -1 : nextManifestId - 1;
  }

  List<Manifest> listJobManifests(long jobId) {
    return manifests.listManifests(jobId);
  }

  /** Returns the first manifest after {@code key}, or null. */
  @Nullable Manifest findNextManifest(Key key) {
    for (Manifest manifest : manifests.listManifests(key.jobId())) {
      if (manifest.id > key.manifestId()) {
        return manifest;
      }
    }
    long nextJobId = manifests.findNextJobId(key.jobId() + 1);
    return nextJobId < 0 ? null : manifests.listManifests(nextJobId).getFirst();
  }

  /** Includes the unreferenced files of manifests that are still in use. */
  public long getFileCount() {
    return fileCount;
  }

  /** Returns the number of referenced files with at least {@code copyCount} copies, of 0 to 3. */
  public long countFilesWithCopies(int copyCount) {
    return Arrays.stream(fileCountsByCopyCount).skip(copyCount).sum();
  }

  /** Returns the indexes of the workers that have a copy of a referenced file. */
  public IntStream streamHolderIndexes() {
    return IntStream.range(0, digests.size()).filter(index -> !digests.get(index).isEmpty());
  }

  public String getWorkerId(int workerIndex) {
    return workerIds.get(workerIndex);
  }

  /** Returns null if the worker never had a copy. */
  public @Nullable Integer findWorkerIndex(String workerId) {
    return workerIndexes.get(workerId);
  }

  public List<String> listReplicas(Manifest manifest, int index) {
    return IntStream.range(0, manifest.getReplicaCount(index))
        .mapToObj(slot -> getWorkerId(manifest.getReplica(index, slot)))
        .toList();
  }

  private int registerWorker(String workerId) {
    return workerIndexes.computeIfAbsent(
        workerId,
        _ -> {
          workerIds.add(workerId);
          digests.add(new BlockDigests(0));
          return workerIds.size() - 1;
        });
  }

  /**
   * Packs {@code blocks} into new manifests, and returns their segments, which are not retained
   * yet.
   */
  public List<Segment> addBlocks(List<WrittenBlock> blocks) {
    List<Segment> segments = new ArrayList<>();
    for (List<WrittenBlock> page :
        splitRuns(
            blocks,
            block -> List.of(block.blockId().getJobId(), block.blockId().writer().stageId()))) {
      Manifest manifest = Manifest.create(nextManifestId++, page, this::registerWorker);
      addManifest(manifest);
      int start = 0;
      for (List<WrittenBlock> run : splitRuns(page, WrittenBlock::partitionValues)) {
        segments.add(
            new Segment(manifest, start, start + run.size(), run.getFirst().partitionValues()));
        start += run.size();
      }
    }
    return segments;
  }

  /** Returns the longest runs that have one key and fit in a manifest. */
  private static List<List<WrittenBlock>> splitRuns(
      List<WrittenBlock> blocks, Function<WrittenBlock, Object> keyOf) {
    List<List<WrittenBlock>> runs = new ArrayList<>();
    for (int start = 0, end = 1; start < blocks.size(); end++) {
      if (end == blocks.size()
          || end - start == Manifest.MAX_FILE_COUNT
          || !keyOf.apply(blocks.get(start)).equals(keyOf.apply(blocks.get(end)))) {
        runs.add(blocks.subList(start, end));
        start = end;
      }
    }
    return runs;
  }

  /** Adds a manifest of a backup under its own id. No page references its files yet. */
  void loadManifest(Manifest.Snapshot stored) {
    addManifest(new Manifest(stored));
    nextManifestId = Math.max(nextManifestId, stored.id() + 1);
  }

  private void addManifest(Manifest manifest) {
    manifests.addManifest(manifest);
    fileCount += manifest.getFileCount();
  }

  public void retainSegment(Segment segment) {
    retainFiles(segment.getRange());
  }

  void retainFiles(Segment.Range range) {
    Manifest manifest = manifests.getManifest(range.manifestId());
    updateSummaries(manifest, manifest.retainFiles(range.start(), range.end()), true);
  }

  void releaseFiles(Segment.Range range) {
    Manifest manifest = manifests.getManifest(range.manifestId());
    BitSet released = manifest.releaseFiles(range.start(), range.end());
    updateSummaries(manifest, released, false);
    if (!released.isEmpty()) {
      listener.onFilesUnreferenced(manifest, released);
    }
    removeIfUnreferenced(manifest);
  }

  private void updateSummaries(Manifest manifest, BitSet files, boolean isReferenced) {
    manifests.markChanged(manifest);
    for (int index = files.nextSetBit(0); index >= 0; index = files.nextSetBit(index + 1)) {
      BlockId blockId = manifest.getBlockId(index);
      countFile(manifest.getReplicaCount(index), isReferenced ? 1 : -1);
      for (int slot = manifest.getReplicaCount(index) - 1; slot >= 0; slot--) {
        digests.get(manifest.getReplica(index, slot)).updateBlock(blockId, isReferenced);
      }
    }
  }

  private void countFile(int copyCount, int delta) {
    fileCountsByCopyCount[Math.min(copyCount, fileCountsByCopyCount.length - 1)] += delta;
  }

  /** Returns the manifests of {@code segments}, each once. */
  List<Manifest> listManifests(List<Segment> segments) {
    return segments.stream()
        .map(segment -> segment.getRange().manifestId())
        .distinct()
        .map(manifests::getManifest)
        .toList();
  }

  void removeIfUnreferenced(Manifest manifest) {
    if (!manifest.hasReferencedFile()) {
      fileCount -= manifest.getFileCount();
      manifests.removeManifest(manifest);
    }
  }

  void updateReplica(BlockId blockId, String workerId, boolean isPresent) {
    if (findEntry(blockId) instanceof Entry entry
        && entry.manifest.updateReplica(entry.index, registerWorker(workerId), isPresent)) {
      int copyCount = entry.manifest.getReplicaCount(entry.index);
      countFile(copyCount, 1);
      countFile(isPresent ? copyCount - 1 : copyCount + 1, -1);
      manifests.markReplicasChanged(entry.manifest);
      digests.get(registerWorker(workerId)).updateBlock(blockId, isPresent);
      listener.onReplicaChanged(blockId, workerId, isPresent);
    }
  }

  Segment restoreSegment(Segment.Snapshot segment) {
    return new Segment(
        manifests.getManifest(segment.manifestId()),
        segment.start(),
        segment.end(),
        segment.partitionValues());
  }

  CatalogStore getStore() {
    return store;
  }

  /** Call after each step that changes the catalog. */
  void writeChanges() {
    manifests.writeChanges();
    store.flushIfFull();
  }

  Snapshot createSnapshot() {
    manifests.writeAllChanges();
    return new Snapshot(
        nextManifestId,
        List.copyOf(workerIds),
        List.of(),
        new Stored(
            store.createSnapshot(),
            new Words(manifests.copyJobIds()),
            digests.stream().map(sums -> new Words(sums.copySums())).toList(),
            new Words(fileCountsByCopyCount.clone()),
            fileCount));
  }

  /** Returns a snapshot of format version 7, for the migration of an earlier one. */
  public Snapshot createInlineSnapshot() {
    return new Snapshot(
        nextManifestId,
        List.copyOf(workerIds),
        LongStream.range(0, nextManifestId)
            .mapToObj(id -> manifests.getManifest(id).getStoredForm().files())
            .toList(),
        null);
  }

  /** The files of a snapshot before feature level 8 have no references yet. */
  void restoreSnapshot(Snapshot snapshot) {
    workerIds.clear();
    workerIndexes.clear();
    digests.clear();
    nextManifestId = snapshot.nextManifestId();
    snapshot.workerIds().forEach(this::registerWorker);
    store.close();
    Stored stored = snapshot.stored();
    store =
        new CatalogStore(
            storeOptions, stored == null ? CatalogStore.Snapshot.EMPTY : stored.store());
    if (stored == null) {
      manifests = new ManifestStore(store, new BitSet());
      fileCount = 0;
      Arrays.fill(fileCountsByCopyCount, 0);
      snapshot.manifests().forEach(manifest -> addManifest(new Manifest(manifest)));
    } else {
      manifests = new ManifestStore(store, BitSet.valueOf(stored.jobIds().values()));
      fileCount = stored.fileCount();
      fileCountsByCopyCount = stored.fileCountsByCopyCount().values().clone();
      for (int index = 0; index < digests.size(); index++) {
        digests.set(index, new BlockDigests(stored.digests().get(index).values()));
      }
    }
  }
}
