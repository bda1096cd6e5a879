package io.willow.coordinator.state;

import io.willow.rpc.BlockId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state at the start of a backup's attempt, in the form in which the backup stores it. One
 * thread reads it while the {@link BackupTable} retains its versions.
 */
public final class BackupSource {
  /** A part then takes about 1 MB in the log. */
  private static final int FILES_PER_PART = 16_384;

  private static final int PAGES_PER_PART = 64;

  /** Manifests, and their files that a retained version references. */
  public record Batch(BackupPart.Records records, List<BlockId> blockIds) {}

  private final ClusterState.Snapshot snapshot;
  private final Set<Long> heldJobIds;
  private final BlockCatalog blocks;
  private final CatalogStore store;
  private final long fileCount;
  private final Set<Long> stagedManifestIds;
  private BlockCatalog.Key lastKey = new BlockCatalog.Key(0, -1);

  /** Call on the event loop. After a restore, {@code heldJobIds} wait for the operator. */
  public BackupSource(ClusterState state, Set<Long> heldJobIds) {
    this.heldJobIds = heldJobIds;
    snapshot = state.createSnapshot();
    blocks = state.getCatalog().getBlocks();
    store = blocks.getStore();
    fileCount = blocks.countFilesWithCopies(0);
    stagedManifestIds =
        snapshot.catalog().stagedFiles().values().stream()
            .flatMap(List::stream)
            .map(Segment.Snapshot::manifestId)
            .collect(Collectors.toSet());
  }

  public long getFileCount() {
    return fileCount;
  }

  public long getNextJobId() {
    return snapshot.jobs().nextJobId();
  }

  public List<String> getCatalogNames() {
    return snapshot.members().catalogNames();
  }

  /**
   * Returns the next manifests in the order of their jobs, or null after the last. Call on the
   * event loop. An unreferenced file is never referenced again unless it is staged, so the earlier
   * manifests reference exactly the files of the retained versions.
   */
  public @Nullable Batch readNextBatch() {
    List<Manifest.Snapshot> manifests = new ArrayList<>();
    List<BlockId> blockIds = new ArrayList<>();
    int cost = 0;
    while (cost < FILES_PER_PART
        && blocks.findNextManifest(lastKey) instanceof Manifest manifest
        && manifest.getJobId() < getNextJobId()) {
      lastKey = manifest.getKey();
      cost += manifest.getCost();
      if (manifest.id < snapshot.catalog().blocks().nextManifestId()
          && !stagedManifestIds.contains(manifest.id)) {
        manifests.add(manifest.copyWithoutReplicas());
        IntStream.range(0, manifest.getFileCount())
            .filter(manifest::isReferenced)
            .mapToObj(manifest::getBlockId)
            .forEach(blockIds::add);
      }
    }
    return cost == 0 ? null : new Batch(new BackupPart.Records(manifests, List.of()), blockIds);
  }

  /** Returns the pages of all versions, each once. */
  public Stream<BackupPart.Records> streamPages() {
    return snapshot.catalog().versions().stream()
        .flatMap(version -> version.pages().stream())
        .map(SegmentPage::id)
        .distinct()
        .map(id -> new BackupPart.Page(id, store.getPage(id)))
        .gather(Gatherers.windowFixed(PAGES_PER_PART))
        .map(pages -> new BackupPart.Records(List.of(), pages));
  }

  /** Returns the name of a table that has the block in one of its versions. */
  public String findTableName(BlockId blockId) {
    return snapshot.catalog().versions().stream()
        .filter(
            version ->
                new SegmentList(version.pages(), store)
                    .createView().stream()
                        .filter(segment -> segment.getJobId() == blockId.getJobId())
                        .flatMap(Segment::streamBlocks)
                        .anyMatch(block -> block.id().equals(blockId)))
        .map(TableVersion.Snapshot::name)
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns the state without what belongs to this cluster's nodes and clients, and without the
   * records of the catalog's store.
   */
  public ClusterState.Snapshot createSnapshot() {
    Members members = new Members();
    members.activateLevel(snapshot.getFeatureLevel());
    members.setTimeZone(snapshot.members().timeZone());
    return new ClusterState.Snapshot(
        Map.of(),
        members.createSnapshot(),
        createCatalogSnapshot(snapshot.catalog()),
        createJobSnapshot(snapshot.jobs()),
        snapshot.profiles(),
        List.of(),
        snapshot.accessControl(),
        null);
  }

  /** Without its pending commit, no driver of the restored cluster completes or undoes a job. */
  private Catalog.Snapshot createCatalogSnapshot(Catalog.Snapshot catalog) {
    Map<Long, PendingCommit> pendingCommits = new TreeMap<>(catalog.pendingCommits());
    pendingCommits.keySet().retainAll(heldJobIds);
    return new Catalog.Snapshot(
        catalog.versions(),
        catalog.referenceCounts(),
        catalog.currentVersionIds(),
        new BlockCatalog.Snapshot(0, List.of(), List.of(), null),
        Map.of(),
        pendingCommits,
        catalog.databases(),
        null);
  }

  private JobTable.Snapshot createJobSnapshot(JobTable.Snapshot jobs) {
    return new JobTable.Snapshot(
        jobs.nextJobId(),
        jobs.runs(),
        new LazyList<>(
            IntStream.range(0, jobs.jobs().size())
                .<Supplier<Job>>mapToObj(index -> () -> detachJob(jobs.jobs().get(index)))
                .toList()),
        jobs.retention(),
        jobs.queueWeights(),
        jobs.fences(),
        jobs.formerSchemas(),
        List.copyOf(new TreeSet<>(heldJobIds)),
        Map.of(),
        List.of(),
        jobs.queueCaps(),
        List.of());
  }

  /**
   * Removes the job's references to blobs, to tasks and to its output directory, which the restored
   * cluster would delete although the original may have committed it.
   */
  private static Job detachJob(Job job) {
    if (job.spec().statement() instanceof JobSpec.StoredSql) {
      // The restore fails every queued job, and a retry identifies it by its origin.
      return job.withSpec(job.spec().withStatement(new JobSpec.Sql("")));
    }
    if (!(job.execution() instanceof Job.Execution execution)) {
      return job;
    }
    ExternalUse use = execution.externalUse();
    return job.withExecution(
        new Job.Execution(
            execution.epoch(),
            execution.sessionId(),
            execution.snapshot(),
            0,
            Map.of(),
            new ExternalUse(use.tableVersions(), null, use.formerSchemas(), use.accessChanges())));
  }
}
