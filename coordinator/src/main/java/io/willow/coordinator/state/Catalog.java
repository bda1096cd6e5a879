package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.willow.rpc.BlockId;
import io.willow.rpc.control.WrittenBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Table versions and the locations of their blocks.
 *
 * <p>A version is retained while it is current or in the snapshot of a running job, and a block
 * while a retained version lists it. That gives snapshot reads and the rule for deleting files.
 */
public final class Catalog {
  record Snapshot(
      List<TableVersion> versions,
      Map<Long, Integer> referenceCounts,
      Map<String, Long> currentVersionIds,
      Map<BlockId, List<String>> replicas) {}

  private static final class BlockEntry {
    List<String> workerIds = List.of();
    int referenceCount;
  }

  private final StateListener listener;
  private final Map<String, Long> currentVersionIds = new TreeMap<>();
  private final Map<Long, TableVersion> versions = new LinkedHashMap<>();
  private final Map<Long, Integer> referenceCounts = new LinkedHashMap<>();
  private final Map<BlockId, BlockEntry> blocks = new LinkedHashMap<>();
  private final Map<String, Set<BlockId>> blocksByWorker = new HashMap<>();

  Catalog(StateListener listener) {
    this.listener = listener;
  }

  public @Nullable TableVersion findTable(String name) {
    Long versionId = currentVersionIds.get(name);
    return versionId == null ? null : getVersion(versionId);
  }

  public List<TableVersion> listTables() {
    return currentVersionIds.values().stream().map(this::getVersion).toList();
  }

  public TableVersion getVersion(long versionId) {
    return requireNonNull(versions.get(versionId));
  }

  public boolean isReferenced(BlockId blockId) {
    return blocks.containsKey(blockId);
  }

  /** Returns the workers with a synced copy; empty for an unreferenced block. */
  public List<String> getReplicas(BlockId blockId) {
    BlockEntry entry = blocks.get(blockId);
    return entry == null ? List.of() : entry.workerIds;
  }

  public Set<BlockId> getBlockIds() {
    return Collections.unmodifiableSet(blocks.keySet());
  }

  public Set<BlockId> getBlocksOnWorker(String workerId) {
    return Collections.unmodifiableSet(blocksByWorker.getOrDefault(workerId, Set.of()));
  }

  /** Returns the names that the view {@code name} reads directly; empty for any other name. */
  public List<String> getViewInputs(String name) {
    TableVersion table = findTable(name);
    return table != null && table.definition() instanceof TableDefinition.View view
        ? view.referencedTables()
        : List.of();
  }

  Set<String> expandViews(Collection<String> names) {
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

  /** Retains the current version of each of {@code names} that exists. */
  Map<String, Long> retainVersions(Collection<String> names) {
    Map<String, Long> snapshot = new TreeMap<>();
    for (String name : expandViews(names)) {
      Long versionId = currentVersionIds.get(name);
      if (versionId != null) {
        referenceCounts.merge(versionId, 1, Integer::sum);
        snapshot.put(name, versionId);
      }
    }
    return snapshot;
  }

  void releaseVersion(long versionId) {
    if (referenceCounts.merge(versionId, -1, Integer::sum) > 0) {
      return;
    }
    referenceCounts.remove(versionId);
    for (TableVersion.Block block : requireNonNull(versions.remove(versionId)).blocks()) {
      BlockEntry entry = requireNonNull(blocks.get(block.id()));
      if (--entry.referenceCount == 0) {
        List<String> workerIds = entry.workerIds;
        setReplicas(block.id(), List.of());
        blocks.remove(block.id());
        listener.onBlockUnreferenced(block.id(), workerIds);
      }
    }
  }

  /** Applies a commit. The job is the only writer of {@code name} since it read the table. */
  void applyChange(long jobId, String name, CatalogChange change, List<WrittenBlock> written) {
    switch (change) {
      case CatalogChange.None _ -> {}
      case CatalogChange.Drop _ -> releaseIfPresent(currentVersionIds.remove(name));
      case CatalogChange.Put put -> putVersion(jobId, name, put.definition(), List.of(), written);
      case CatalogChange.Append _ -> replaceBlocks(jobId, name, _ -> false, written);
      case CatalogChange.Overwrite overwrite ->
          replaceBlocks(
              jobId,
              name,
              values -> values.entrySet().containsAll(overwrite.partitionValues().entrySet()),
              written);
      case CatalogChange.OverwriteWrittenPartitions _ -> {
        Set<Map<String, String>> partitions =
            written.stream().map(WrittenBlock::partitionValues).collect(Collectors.toSet());
        replaceBlocks(jobId, name, partitions::contains, written);
      }
    }
  }

  private void replaceBlocks(
      long jobId,
      String name,
      Predicate<Map<String, String>> isReplaced,
      List<WrittenBlock> written) {
    TableVersion table = requireNonNull(findTable(name));
    List<TableVersion.Block> kept =
        table.blocks().stream().filter(block -> !isReplaced.test(block.partitionValues())).toList();
    putVersion(jobId, name, table.definition(), kept, written);
  }

  private void putVersion(
      long jobId,
      String name,
      TableDefinition definition,
      List<TableVersion.Block> kept,
      List<WrittenBlock> written) {
    List<TableVersion.Block> content = new ArrayList<>(kept);
    for (WrittenBlock block : written) {
      content.add(
          new TableVersion.Block(
              block.blockId(), block.sizeBytes(), block.rowCount(), block.partitionValues()));
    }
    addVersion(new TableVersion(jobId, name, definition, List.copyOf(content)));
    referenceCounts.put(jobId, 1);
    for (WrittenBlock block : written) {
      setReplicas(block.blockId(), block.workerIds());
      listener.onReplicasChanged(block.blockId());
    }
    releaseIfPresent(currentVersionIds.put(name, jobId));
  }

  private void releaseIfPresent(@Nullable Long versionId) {
    if (versionId != null) {
      releaseVersion(versionId);
    }
  }

  private void addVersion(TableVersion version) {
    versions.put(version.id(), version);
    for (TableVersion.Block block : version.blocks()) {
      blocks.computeIfAbsent(block.id(), _ -> new BlockEntry()).referenceCount++;
    }
  }

  void updateReplica(BlockId blockId, String workerId, boolean isPresent) {
    List<String> workerIds = new ArrayList<>(getReplicas(blockId));
    if (!isReferenced(blockId) || workerIds.remove(workerId) == isPresent) {
      return;
    }
    if (isPresent) {
      workerIds.add(workerId);
    }
    setReplicas(blockId, workerIds);
    listener.onReplicasChanged(blockId);
  }

  private void setReplicas(BlockId blockId, List<String> workerIds) {
    BlockEntry entry = requireNonNull(blocks.get(blockId));
    for (String workerId : entry.workerIds) {
      requireNonNull(blocksByWorker.get(workerId)).remove(blockId);
    }
    entry.workerIds = workerIds.stream().map(String::intern).toList();
    for (String workerId : workerIds) {
      blocksByWorker.computeIfAbsent(workerId, _ -> new LinkedHashSet<>()).add(blockId);
    }
  }

  Snapshot createSnapshot() {
    Map<BlockId, List<String>> replicas = new LinkedHashMap<>();
    blocks.forEach((blockId, entry) -> replicas.put(blockId, entry.workerIds));
    return new Snapshot(
        List.copyOf(versions.values()),
        new LinkedHashMap<>(referenceCounts),
        new TreeMap<>(currentVersionIds),
        replicas);
  }

  void restoreSnapshot(Snapshot snapshot) {
    currentVersionIds.clear();
    versions.clear();
    referenceCounts.clear();
    blocks.clear();
    blocksByWorker.clear();
    currentVersionIds.putAll(snapshot.currentVersionIds());
    referenceCounts.putAll(snapshot.referenceCounts());
    snapshot.versions().forEach(this::addVersion);
    snapshot.replicas().forEach(this::setReplicas);
  }
}
