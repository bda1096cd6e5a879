package io.willow.coordinator.leader;

import io.willow.coordinator.membership.Location;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.BlockCatalog;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.Manifest;
import io.willow.coordinator.state.Members;
import io.willow.rpc.BlockId;
import io.willow.rpc.control.DiskId;
import io.willow.rpc.control.DiskReport;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the copies of a file on different disks in a one-host cluster, whose workers share all
 * disks. A new replica avoids its source's disk, but that fails while the other disks are out or
 * full, and the loss of a third copy can leave such a pair too. The catalog does not record disks,
 * so after any such event the leader compares the workers' listings, logs the number of colocated
 * files, and has one copy of each moved.
 */
public final class DiskSeparation {
  private static final long MIN_RETRY_MILLIS = 1_000;
  private static final long MAX_RETRY_MILLIS = 60_000;
  private static final long LISTED_FILES_PER_MILLI = 100;
  private static final int MAX_MOVES_PER_CHECK = 10_000;

  /**
   * A disk as one worker lists it. Disks are equal if their {@code diskKey} is.
   *
   * @param isMovable whether the worker has another disk that works and has free space
   */
  private record ListedDisk(WorkerSession worker, DiskId disk, Object diskKey, boolean isMovable) {}

  /** The same copy is chosen in consecutive checks, or both could move to the same disk. */
  private static final Comparator<ListedDisk> MOVE_PREFERENCE =
      Comparator.comparing(ListedDisk::isMovable).thenComparing(listed -> listed.worker().getId());

  /** The copies of one file that were listed so far. Files with equal values share one object. */
  private record Copies(ListedDisk listed, boolean hasSecondWorker, boolean hasSecondDisk) {
    Copies addCopy(ListedDisk other) {
      return new Copies(
          MOVE_PREFERENCE.compare(other, listed) > 0 ? other : listed,
          hasSecondWorker || !other.worker().equals(listed.worker()),
          hasSecondDisk || !other.diskKey().equals(listed.diskKey()));
    }
  }

  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final WorkerRegistry workers;
  private final RandomGenerator random;
  private @Nullable Check check;
  private long lastCheckMillis = -MAX_RETRY_MILLIS;
  private long retryMillis = MIN_RETRY_MILLIS;

  public DiskSeparation(
      EventLoop loop,
      ClusterState state,
      Proposer proposer,
      WorkerRegistry workers,
      RandomGenerator random) {
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    this.workers = workers;
    this.random = random;
  }

  /** Returns the number of files whose copies share a disk, or null while a check is due. */
  public static @Nullable Long countColocatedFiles(ClusterState state, WorkerRegistry workers) {
    Members members = state.getMembers();
    if (!members.isSingleHost()
        || workers.getPlacementPolicy().getMinCopyCount() < 2
        || streamDisks(workers).map(DiskId::path).distinct().count() < 2) {
      return 0L;
    }
    Members.DiskCheck last = members.getDiskCheck();
    return last.fingerprint() == computeFingerprint(state, workers)
        ? last.colocatedFileCount()
        : null;
  }

  /** Returns false if no worker, not even a draining one, can hold a copy on a second disk. */
  public static boolean hasSeveralUsableDisks(WorkerRegistry workers) {
    return workers.listAvailable().stream()
            .flatMap(worker -> worker.getDisks().stream())
            .filter(DiskReport::isUsable)
            .map(disk -> disk.id().path())
            .distinct()
            .count()
        > 1;
  }

  private static Stream<DiskId> streamDisks(WorkerRegistry workers) {
    return workers.getTopology().getRing().stream()
        .flatMap(worker -> worker.getDisks().stream())
        .map(DiskReport::id);
  }

  private static long computeFingerprint(ClusterState state, WorkerRegistry workers) {
    long fingerprint = 0;
    for (WorkerSession worker : workers.getTopology().getRing()) {
      for (DiskReport disk : worker.getDisks()) {
        fingerprint =
            new SplittableRandom(fingerprint + worker.getDiskIncarnation()).nextLong()
                + 2 * disk.colocatedWriteCount()
                + (disk.isUsable() ? 1 : 0);
      }
      // Such a worker writes colocated replicas, and may report them only after their commit.
      if (worker.getDisks().stream()
              .filter(disk -> disk.freeBytes() >= DiskReport.MIN_FREE_BYTES)
              .count()
          < 2) {
        fingerprint =
            new SplittableRandom(fingerprint + state.getCatalog().getBlocks().getNewestManifestId())
                .nextLong();
      }
    }
    return fingerprint;
  }

  public void onTick() {
    long elapsedMillis = loop.getElapsedMillis() - lastCheckMillis;
    if (check != null
        || elapsedMillis < state.getCatalog().getBlocks().getFileCount() / LISTED_FILES_PER_MILLI) {
      return;
    }
    Long count = countColocatedFiles(state, workers);
    if (count == null || (count > 0 && elapsedMillis >= retryMillis)) {
      check = new Check();
      for (WorkerSession worker : check.pendingWorkers) {
        worker.send(new WorkerCommand.ListBlocks(check.requestId));
      }
    }
  }

  public void onWorkerUnavailable() {
    check = null;
  }

  public void onBlockList(WorkerSession worker, WorkerEvent.BlockList page) {
    Check current = check;
    if (current == null || current.requestId != page.requestId()) {
      return;
    }
    if (page.disk() instanceof DiskId disk) {
      current.addBlocks(worker, disk, page.blockIds());
    }
    if (page.isLast()
        && current.pendingWorkers.remove(worker)
        && current.pendingWorkers.isEmpty()) {
      current.startMoves();
      Members.DiskCheck result = new Members.DiskCheck(current.fingerprint, current.colocatedCount);
      lastCheckMillis = loop.getElapsedMillis();
      if (result.equals(state.getMembers().getDiskCheck())) {
        retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
        check = null;
      } else {
        retryMillis = MIN_RETRY_MILLIS;
        proposer.propose(new Command.SaveDiskCheck(result), () -> check = null);
      }
    }
  }

  /** One comparison of the listings of all workers whose copies count. */
  private final class Check {
    final long requestId = random.nextLong();
    final long fingerprint = computeFingerprint(state, workers);
    final List<WorkerSession> pendingWorkers = new ArrayList<>(workers.getTopology().getRing());
    long colocatedCount;
    private int moveCount;

    private final Function<Location, Object> diskClassifier =
        workers.getPlacementPolicy().createDiskClassifier();

    private final Map<Manifest, @Nullable Copies[]> committedFiles = new LinkedHashMap<>();
    private final Map<BlockId, Copies> uncommittedFiles = new LinkedHashMap<>();
    private final Map<Copies, Copies> internedCopies = new HashMap<>();
    private final Map<ListedDisk, List<BlockId>> moves = new LinkedHashMap<>();

    void addBlocks(WorkerSession worker, DiskId disk, List<BlockId> blockIds) {
      boolean isMovable =
          worker.getDisks().stream()
              .anyMatch(
                  other ->
                      other.freeBytes() > DiskReport.MIN_FREE_BYTES
                          && !getDiskKey(worker, other.id()).equals(getDiskKey(worker, disk)));
      ListedDisk listed = new ListedDisk(worker, disk, getDiskKey(worker, disk), isMovable);
      for (BlockId blockId : blockIds) {
        Copies uncommitted = uncommittedFiles.get(blockId);
        if (uncommitted == null
            && state.getCatalog().getBlocks().findEntry(blockId)
                instanceof BlockCatalog.Entry entry) {
          @Nullable Copies[] files =
              committedFiles.computeIfAbsent(
                  entry.manifest(), manifest -> new Copies[manifest.getFileCount()]);
          files[entry.index()] = addCopy(files[entry.index()], listed);
        } else if (uncommitted != null || !state.getJobs().hasEnded(blockId.getJobId())) {
          uncommittedFiles.put(blockId, addCopy(uncommitted, listed));
        }
      }
    }

    private Object getDiskKey(WorkerSession worker, DiskId disk) {
      return diskClassifier.apply(Location.of(worker.getInfo(), disk));
    }

    private Copies addCopy(@Nullable Copies copies, ListedDisk listed) {
      return internedCopies.computeIfAbsent(
          copies == null ? new Copies(listed, false, false) : copies.addCopy(listed),
          Function.identity());
    }

    void startMoves() {
      committedFiles.forEach(
          (manifest, files) -> {
            for (int index = 0; index < files.length; index++) {
              if (files[index] instanceof Copies copies && isColocated(copies)) {
                addMove(manifest.getBlockId(index), copies);
              }
            }
          });
      uncommittedFiles.values().removeIf(copies -> !isColocated(copies));
      uncommittedFiles.forEach(this::addMove);
      moves.forEach(
          (listed, blockIds) ->
              listed.worker().send(new WorkerCommand.MoveBlocks(listed.disk(), blockIds)));
    }

    private static boolean isColocated(Copies copies) {
      return copies.hasSecondWorker() && !copies.hasSecondDisk();
    }

    private void addMove(BlockId blockId, Copies copies) {
      colocatedCount++;
      if (copies.listed().isMovable() && moveCount < MAX_MOVES_PER_CHECK) {
        moveCount++;
        moves.computeIfAbsent(copies.listed(), _ -> new ArrayList<>()).add(blockId);
      }
    }
  }
}
