package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.api.JobState;
import io.willow.columnar.Since;
import io.willow.rpc.BlockId;
import io.willow.rpc.control.WrittenBlock;
import io.willow.spi.TableRecord;
import io.willow.sql.session.TableScope;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Table versions, and the commits that are in progress.
 *
 * <p>A version is retained while it is current, in its table's history or in the snapshot of a
 * running job, and a block while a retained version lists it. That gives snapshot reads and the
 * rule for deleting files.
 */
public final class Catalog {
  public record Snapshot(
      List<TableVersion.Snapshot> versions,
      Map<Long, Integer> referenceCounts,
      Map<String, Long> currentVersionIds,
      BlockCatalog.Snapshot blocks,
      Map<Long, List<Segment.Snapshot>> stagedFiles,
      Map<Long, PendingCommit> pendingCommits,
      @Since(8) Map<String, Database> databases,
      @Since(8) PageCatalog.@Nullable Snapshot pages) {}

  /** How a name has lost its table. */
  public enum Removal {
    RENAME,
    DROP
  }

  private static final int MAX_REMOVED_NAME_COUNT = 20_000;

  private final StateListener listener;
  private final BlockCatalog blocks;
  private final PageCatalog pages;
  private final NavigableMap<String, Long> currentVersionIds = new TreeMap<>();

  private final Map<String, Database> createdDatabases = new TreeMap<>();
  private final Map<Long, TableVersion> versions = new LinkedHashMap<>();
  private final Map<Long, Integer> referenceCounts = new LinkedHashMap<>();

  /** By version, the earlier versions that it lists, while a job's planner has them. */
  private final Map<Long, WeakReference<List<TableVersion>>> resolvedHistories = new HashMap<>();

  /** By job, the files that its current driver has logged ahead of its commit. */
  private final Map<Long, List<Segment>> stagedFiles = new TreeMap<>();

  private final Map<Long, PendingCommit> pendingCommits = new TreeMap<>();

  /**
   * The reasons of the cancellations that met a pending commit. Only drivers read them, and a
   * snapshot omits them.
   */
  private final Map<Long, String> deferredCancellations = new HashMap<>();

  /**
   * The latest names that were dropped or renamed, and not created again. Only drivers read them,
   * and a snapshot omits them, so a restore infers them from the finished jobs.
   */
  private final SequencedMap<String, Removal> removedNames = new LinkedHashMap<>();

  private TableLocations locations = new TableLocations();
  private DefinitionPool definitions = new DefinitionPool();

  Catalog(StateListener listener, DiskStore.Options storeOptions, ApplySteps steps) {
    this.listener = listener;
    blocks = new BlockCatalog(listener, storeOptions);
    pages = new PageCatalog(blocks, steps);
  }

  public BlockCatalog getBlocks() {
    return blocks;
  }

  TableLocations getLocations() {
    return locations;
  }

  public @Nullable TableVersion findTable(String name) {
    Long versionId = currentVersionIds.get(name);
    return versionId == null ? null : getVersion(versionId);
  }

  public List<TableVersion> listTables() {
    return currentVersionIds.values().stream().map(this::getVersion).toList();
  }

  public List<TableVersion> listTables(String prefix) {
    return currentVersionIds.subMap(prefix, prefix + Character.MAX_VALUE).values().stream()
        .map(this::getVersion)
        .toList();
  }

  /** Returns the created databases and those that tables imply, without the default one. */
  public Map<String, Database> listDatabases() {
    Map<String, Database> databases = new TreeMap<>(createdDatabases);
    currentVersionIds.keySet().stream()
        .map(TableScope::getDatabase)
        .filter(name -> !name.isEmpty())
        .forEach(name -> databases.putIfAbsent(name, Database.IMPLIED));
    return databases;
  }

  public boolean hasDatabase(String name) {
    return createdDatabases.containsKey(name)
        || listTables(name + ".").stream()
            .anyMatch(table -> TableScope.getDatabase(table.name()).equals(name));
  }

  void createDatabase(String name, Database database) {
    createdDatabases.putIfAbsent(name, database);
  }

  void dropDatabase(long jobId, String name, long timeMillis) {
    createdDatabases.remove(name);
    for (TableVersion table : listTables(name + ".")) {
      if (TableScope.getDatabase(table.name()).equals(name)) {
        applyChange(jobId, table.name(), new CatalogChange.Drop(), List.of(), timeMillis);
      }
    }
  }

  public TableVersion getVersion(long versionId) {
    return requireNonNull(versions.get(versionId));
  }

  public @Nullable TableRecord findRecord(String name) {
    TableVersion table = findTable(name);
    return table == null ? null : table.definition().findRecord();
  }

  public boolean isReferenced(BlockId blockId) {
    return blocks.findEntry(blockId) != null;
  }

  /** Returns the workers with a synced copy; empty for an unreferenced block. */
  public List<String> getReplicas(BlockId blockId) {
    BlockCatalog.Entry entry = blocks.findEntry(blockId);
    return entry == null ? List.of() : blocks.listReplicas(entry.manifest(), entry.index());
  }

  /** Returns the names that the view {@code name} reads directly; empty for any other name. */
  public List<String> getViewInputs(String name) {
    TableVersion table = findTable(name);
    return table != null && table.definition() instanceof TableDefinition.View view
        ? view.referencedTables()
        : List.of();
  }

  public Set<String> expandViews(Collection<String> names) {
    return expandViews(names, this::getViewInputs);
  }

  /** Returns {@code names} and every name that they reach through views. */
  public static Set<String> expandViews(
      Collection<String> names, Map<String, List<String>> viewInputs) {
    return expandViews(names, name -> viewInputs.getOrDefault(name, List.of()));
  }

  public static Set<String> expandViews(
      Collection<String> names, Function<String, List<String>> viewInputs) {
    Set<String> expanded = new TreeSet<>();
    Deque<String> pending = new ArrayDeque<>(names);
    while (!pending.isEmpty()) {
      String name = pending.remove();
      if (expanded.add(name)) {
        pending.addAll(viewInputs.apply(name));
      }
    }
    return expanded;
  }

  /** Retains the current version and the history of each of {@code names} that exists. */
  Map<String, Long> retainVersions(Collection<String> names) {
    SortedMap<String, VersionMap.Table<Long>> tables = new TreeMap<>();
    for (String name : expandViews(names)) {
      if (findTable(name) instanceof TableVersion table) {
        tables.put(name, new VersionMap.Table<>(table.id(), table.history(), table.history()));
      }
    }
    Map<String, Long> snapshot = new VersionMap<>(tables);
    snapshot.values().forEach(this::retainVersion);
    return snapshot;
  }

  /**
   * Returns the versions of a running job's {@code snapshot}, and {@code otherTables} without their
   * history. Any thread may read the result.
   */
  public Map<String, TableVersion> resolveSnapshot(
      Map<String, Long> snapshot, List<TableVersion> otherTables) {
    SortedMap<String, VersionMap.Table<TableVersion>> tables = new TreeMap<>();
    otherTables.forEach(
        table -> tables.put(table.name(), new VersionMap.Table<>(table, List.of(), List.of())));
    snapshot.forEach(
        (name, versionId) -> {
          if (!VersionMap.isHistoryKey(name)) {
            TableVersion table = getVersion(versionId);
            tables.put(name, new VersionMap.Table<>(table, table.history(), resolveHistory(table)));
          }
        });
    return new VersionMap<>(tables);
  }

  private List<TableVersion> resolveHistory(TableVersion table) {
    if (table.history().isEmpty()) {
      return List.of();
    }
    WeakReference<List<TableVersion>> cached = resolvedHistories.get(table.id());
    List<TableVersion> history = cached == null ? null : cached.get();
    if (history == null) {
      history = table.history().stream().map(this::getVersion).toList();
      resolvedHistories.put(table.id(), new WeakReference<>(history));
    }
    return history;
  }

  /** Returns the estimated heap of the tables and views, with their retained versions. */
  public long estimateTableBytes() {
    return definitions.getSizeBytes();
  }

  /**
   * Call with each job of a restored snapshot, oldest first. A name that a job has committed to,
   * and that has no table, may have lost it.
   */
  void inferRemoval(Job job) {
    if (job.spec().target() instanceof String name && findTable(name) == null) {
      if (job.getState() == JobState.COMMITTED) {
        addRemoval(name, job.spec().locks().secondTarget() == null ? Removal.DROP : Removal.RENAME);
      } else if (job.getState() == JobState.REFUSED) {
        removedNames.remove(name);
      }
    }
  }

  private void addRemoval(String name, Removal removal) {
    removedNames.putLast(name, removal);
    if (removedNames.size() > MAX_REMOVED_NAME_COUNT) {
      removedNames.pollFirstEntry();
    }
  }

  /** After a restore, returns null for a name that no retained job has as its target. */
  public @Nullable Removal findRecentRemoval(String name) {
    return removedNames.get(name);
  }

  /** Returns the growth of {@link #estimateTableBytes} if {@code name} gets {@code definition}. */
  public long estimateAddedBytes(String name, TableDefinition definition) {
    return definitions.estimateAddedBytes(name, findTable(name), definition);
  }

  /** Retains every version, including those that only running jobs have, and returns their ids. */
  List<Long> retainAllVersions() {
    List<Long> versionIds = List.copyOf(versions.keySet());
    versionIds.forEach(this::retainVersion);
    return versionIds;
  }

  private void retainVersion(long versionId) {
    referenceCounts.merge(versionId, 1, Integer::sum);
  }

  void releaseVersion(long versionId) {
    if (referenceCounts.merge(versionId, -1, Integer::sum) == 0) {
      referenceCounts.remove(versionId);
      resolvedHistories.remove(versionId);
      TableVersion version = requireNonNull(versions.remove(versionId));
      definitions.releaseDefinition(version.definition());
      pages.releasePages(version.files());
    }
  }

  public @Nullable PendingCommit findPendingCommit(long jobId) {
    return pendingCommits.get(jobId);
  }

  private boolean isCommitApplied(long jobId) {
    return findPendingCommit(jobId) instanceof PendingCommit commit && commit.isApplied();
  }

  void setPendingCommit(long jobId, @Nullable PendingCommit commit) {
    if (!isCommitApplied(jobId)) {
      pendingCommits.compute(jobId, (_, _) -> commit);
    }
  }

  void removePendingCommit(long jobId) {
    pendingCommits.remove(jobId);
    deferredCancellations.remove(jobId);
  }

  void recordCancellation(long jobId, String reason) {
    deferredCancellations.compute(
        jobId, (_, _) -> pendingCommits.containsKey(jobId) ? reason : null);
  }

  public @Nullable String findDeferredCancellation(long jobId) {
    return deferredCancellations.get(jobId);
  }

  void swapRecord(String name, Command.SwapRecord swap, long timeMillis) {
    if (!isCommitApplied(swap.jobId()) && Objects.equals(findRecord(name), swap.expected())) {
      CatalogChange change =
          swap.replacement() == null
              ? new CatalogChange.Drop()
              : new CatalogChange.Put(new TableDefinition.External(swap.replacement()));
      applyChange(swap.jobId(), name, change, List.of(), timeMillis);
      pendingCommits.put(swap.jobId(), new PendingCommit("", Map.of(), true));
    }
  }

  void stageFiles(long jobId, List<WrittenBlock> written) {
    stagedFiles.computeIfAbsent(jobId, _ -> new ArrayList<>()).addAll(blocks.addBlocks(written));
  }

  /** Forgets the staged files that no commit has referenced, once their driver is gone. */
  void discardStagedFiles(long jobId) {
    blocks
        .listManifests(requireNonNullElse(stagedFiles.remove(jobId), List.of()))
        .forEach(blocks::removeIfUnreferenced);
  }

  /**
   * Commits the job's staged files and then {@code lastFiles}. Other jobs have changed only other
   * partitions since this one read the table.
   */
  void applyChange(
      long jobId,
      String name,
      CatalogChange change,
      List<WrittenBlock> lastFiles,
      long timeMillis) {
    TableVersion previous = findTable(name);
    VersionBuilder builder = new VersionBuilder(jobId, timeMillis, this::getVersion, pages);
    if (!builder.hasEffect(previous, change)) {
      return;
    }
    currentVersionIds.remove(name);
    if (!(change instanceof CatalogChange.Drop)) {
      stageFiles(jobId, lastFiles);
      List<Segment> written = requireNonNull(stagedFiles.remove(jobId));
      TableVersion version = addVersion(builder.buildVersion(name, previous, change, written));
      definitions.countTable(version, 1);
      // A listener may read the new files before this step ends.
      blocks.writeChanges();
      retainVersion(jobId);
      version.history().forEach(this::retainVersion);
      currentVersionIds.put(version.name(), jobId);
      removedNames.remove(version.name());
      locations.setRecord(version.name(), version.definition().findRecord());
      blocks.listManifests(written).forEach(listener::onFilesCommitted);
    }
    if (!currentVersionIds.containsKey(name)) {
      locations.setRecord(name, null);
      if (previous != null) {
        addRemoval(name, change instanceof CatalogChange.Rename ? Removal.RENAME : Removal.DROP);
      }
    }
    if (previous != null) {
      definitions.countTable(previous, -1);
      previous.history().forEach(this::releaseVersion);
      releaseVersion(previous.id());
    }
  }

  private TableVersion addVersion(TableVersion version) {
    TableVersion shared =
        version.withDefinition(definitions.retainDefinition(version.definition()));
    versions.put(version.id(), shared);
    pages.retainPages(version.files());
    return shared;
  }

  Snapshot createSnapshot() {
    Map<Long, List<Segment.Snapshot>> staged = new TreeMap<>();
    stagedFiles.forEach(
        (jobId, segments) ->
            staged.put(jobId, segments.stream().map(Segment::createSnapshot).toList()));
    return new Snapshot(
        versions.values().stream().map(TableVersion::createSnapshot).toList(),
        new LinkedHashMap<>(referenceCounts),
        new TreeMap<>(currentVersionIds),
        blocks.createSnapshot(),
        staged,
        new TreeMap<>(pendingCommits),
        new TreeMap<>(createdDatabases),
        pages.createSnapshot());
  }

  public void rewriteViews(UnaryOperator<String> rewriter) {
    listTables().forEach(table -> definitions.countTable(table, -1));
    versions.replaceAll(
        (_, version) ->
            version.definition() instanceof TableDefinition.View view
                ? new TableVersion(
                    version.id(),
                    version.name(),
                    new TableDefinition.View(
                        view.schema(),
                        rewriter.apply(view.sql()),
                        view.referencedTables(),
                        view.semanticsVersion(),
                        view.owner()),
                    version.files(),
                    version.committedAtMillis(),
                    version.history(),
                    version.isCompaction())
                : version);
    listTables().forEach(table -> definitions.countTable(table, 1));
  }

  void loadRecords(BackupPart.Records records, ApplySteps steps) {
    steps.deferForEach(records.manifests().iterator(), blocks::loadManifest);
    steps.deferForEach(records.pages().iterator(), pages::loadPage);
  }

  void restoreStore(Snapshot snapshot) {
    blocks.restoreSnapshot(snapshot.blocks());
    pages.restoreSnapshot(requireNonNullElse(snapshot.pages(), PageCatalog.Snapshot.EMPTY));
  }

  /** Follows {@link #restoreStore}, or for a backup all of its {@link #loadRecords}. */
  void restoreTables(Snapshot snapshot) {
    currentVersionIds.clear();
    versions.clear();
    resolvedHistories.clear();
    definitions = new DefinitionPool();
    referenceCounts.clear();
    stagedFiles.clear();
    pendingCommits.clear();
    createdDatabases.clear();
    createdDatabases.putAll(snapshot.databases());
    currentVersionIds.putAll(snapshot.currentVersionIds());
    referenceCounts.putAll(snapshot.referenceCounts());
    pendingCommits.putAll(snapshot.pendingCommits());
    Map<List<Segment.Snapshot>, SegmentPage> migratedPages = new HashMap<>();
    for (TableVersion.Snapshot version : snapshot.versions()) {
      addVersion(
          new TableVersion(
              version.id(),
              version.name(),
              version.definition(),
              restoreFiles(version, migratedPages),
              version.committedAtMillis(),
              version.history(),
              version.isCompaction()));
    }
    snapshot
        .stagedFiles()
        .forEach(
            (jobId, staged) -> stagedFiles.put(jobId, new ArrayList<>(restoreSegments(staged))));
    blocks.writeChanges();
    locations = new TableLocations();
    for (TableVersion table : listTables()) {
      locations.setRecord(table.name(), table.definition().findRecord());
      definitions.countTable(table, 1);
    }
  }

  private List<Segment> restoreSegments(List<Segment.Snapshot> segments) {
    return segments.stream().map(blocks::restoreSegment).toList();
  }

  /** Moves the segments of a snapshot before feature level 8 to pages, which versions share. */
  private SegmentList restoreFiles(
      TableVersion.Snapshot version, Map<List<Segment.Snapshot>, SegmentPage> migratedPages) {
    List<SegmentPage> restored = new ArrayList<>(version.pages());
    version.segments().stream()
        .gather(Gatherers.windowFixed(SegmentPage.MAX_SEGMENT_COUNT))
        .forEach(
            window ->
                restored.add(
                    migratedPages.computeIfAbsent(
                        window, _ -> pages.createPage(restoreSegments(window)))));
    return pages.createList(restored);
  }
}
