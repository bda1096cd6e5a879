package io.willow.coordinator;

import io.willow.coordinator.membership.WorkerChannel;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.filesystem.FileStores;
import io.willow.rpc.control.CatalogHistory;
import io.willow.rpc.control.DiskMark;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a connected worker gets a session. Garbage collection deletes the blocks that the
 * catalog does not name, so only a catalog whose history wrote a worker's blocks may use it.
 */
final class WorkerAdmission {
  /** The connection of a silent candidate may have outlived its process. */
  private static final long MAX_SILENCE_MILLIS = 2_000;

  private static final class Candidate {
    final WorkerEvent.Register register;
    final Runnable onAccepted;
    long lastEventMillis;
    boolean isBarrierProposed;

    /** Whether the local state has every entry that was committed before the registration. */
    boolean isStateCurrent;

    boolean isListing;

    /** Whether its disks have blocks of another history, in which job ids mean other jobs. */
    boolean hasUnknownHistory;

    /** Final for the process, or a copy would take over at the original's next restart. */
    @Nullable String conflict;

    Candidate(WorkerEvent.Register register, Runnable onAccepted) {
      this.register = register;
      this.onAccepted = onAccepted;
      conflict = register.conflict();
    }
  }

  private final EventLoop loop;
  private final BooleanSupplier isCaughtUp;
  private final ClusterState state;
  private final Proposer proposer;
  private final WorkerRegistry workers;
  private final List<String> allowedPaths;
  private final BooleanSupplier isLeader;
  private final Map<WorkerChannel, Candidate> candidates = new LinkedHashMap<>();

  WorkerAdmission(
      EventLoop loop,
      ClusterState state,
      Proposer proposer,
      WorkerRegistry workers,
      List<String> allowedPaths,
      BooleanSupplier isCaughtUp,
      BooleanSupplier isLeader) {
    this.loop = loop;
    this.isCaughtUp = isCaughtUp;
    this.allowedPaths = allowedPaths;
    this.state = state;
    this.proposer = proposer;
    this.workers = workers;
    this.isLeader = isLeader;
  }

  void addCandidate(WorkerChannel channel, WorkerEvent.Register register, Runnable onAccepted) {
    Candidate candidate = new Candidate(register, onAccepted);
    candidate.lastEventMillis = loop.getElapsedMillis();
    candidates.put(channel, candidate);
    reviewCandidate(channel, candidate);
  }

  void onHeartbeat(WorkerChannel channel) {
    if (candidates.get(channel) instanceof Candidate candidate) {
      candidate.lastEventMillis = loop.getElapsedMillis();
    }
  }

  void removeCandidate(WorkerChannel channel) {
    candidates.remove(channel);
    workers.removeRefusal(channel);
  }

  void reviewCandidates() {
    if (!candidates.isEmpty()) {
      new LinkedHashMap<>(candidates).forEach(this::reviewCandidate);
    }
  }

  /** An acceptance is final even on a replica that lags. A refusal is so only after a barrier. */
  private void reviewCandidate(WorkerChannel channel, Candidate candidate) {
    // Until this process has applied an entry of its own, its state may be one that a restore has
    // abandoned.
    if (!isCaughtUp.getAsBoolean()
        || loop.getElapsedMillis() - candidate.lastEventMillis > MAX_SILENCE_MILLIS) {
      return;
    }
    String conflict =
        candidate.conflict != null ? candidate.conflict : findConflict(candidate.register);
    if (conflict == null) {
      conflict = findMissingPaths(candidate.register);
    }
    CatalogHistory history = state.getHistory();
    List<String> unknownDirectories =
        candidate.register.diskMarks().stream()
            .filter(mark -> !history.coversDisk(mark))
            .map(DiskMark::directory)
            .toList();
    candidate.hasUnknownHistory = !unknownDirectories.isEmpty();
    boolean needsAdoption = candidate.register.isRestored() || candidate.register.hasCopiedDisk();
    if (conflict == null && !candidate.hasUnknownHistory && !needsAdoption) {
      removeCandidate(channel);
      channel.send(new WorkerCommand.SetHistory(history));
      candidate.onAccepted.run();
    } else if (!candidate.isStateCurrent) {
      if (!candidate.isBarrierProposed) {
        candidate.isBarrierProposed = true;
        proposer.propose(
            new Command.Barrier(),
            () -> {
              candidate.isStateCurrent = true;
              if (candidate.equals(candidates.get(channel))) {
                reviewCandidate(channel, candidate);
              }
            });
      }
    } else if (conflict != null
        || (candidate.hasUnknownHistory && !candidate.register.isRestored())) {
      if (conflict != null && candidate.conflict == null) {
        candidate.conflict = conflict;
        channel.send(new WorkerCommand.RecordConflict(conflict));
      }
      workers.addRefusal(
          channel,
          new WorkerRegistry.Refusal(
              candidate.register.worker(),
              conflict != null ? conflict : describeUnknownDirectories(unknownDirectories)));
    } else if (isLeader.getAsBoolean() && !candidate.isListing) {
      candidate.isListing = true;
      channel.send(new WorkerCommand.ListBlocks(0));
    }
  }

  private @Nullable String findConflict(WorkerEvent.Register register) {
    WorkerInfo worker = register.worker();
    int level = state.getMembers().getFeatureLevel();
    if (!worker.supportsLevel(level)) {
      return "It supports feature levels %s, but the cluster has activated level %d. Upgrade it"
          .formatted(worker.featureLevels(), level);
    }
    // A copy of a host's directory must not replace its running workers, and have its files
    // deleted.
    if (workers.findAvailable(worker.id()) instanceof WorkerSession running
        && !running.getInfo().dataDirectory().equals(worker.dataDirectory())) {
      return "It runs in %s, but a worker with its id runs in %s"
          .formatted(worker.dataDirectory(), running.getInfo().dataDirectory());
    }
    return null;
  }

  /**
   * A worker without one of the coordinator's paths would fail every job that uses it. Members are
   * exempt, or the paths could not change while the nodes restart one at a time.
   */
  private @Nullable String findMissingPaths(WorkerEvent.Register register) {
    List<String> missingPaths =
        allowedPaths.stream()
            .filter(
                path ->
                    register.allowedPaths().stream().noneMatch(parent -> isWithin(path, parent)))
            .toList();
    return missingPaths.isEmpty() || state.getMembers().findWorker(register.worker().id()) != null
        ? null
        : "A new worker must allow every path that the coordinators allow. Start it with --allow-path "
            + String.join(" --allow-path ", missingPaths);
  }

  private static boolean isWithin(String location, String parent) {
    return normalizeLocation(location).startsWith(normalizeLocation(parent));
  }

  private static Path normalizeLocation(String location) {
    return Path.of(FileStores.isLocation(location) ? FileStores.toLocation(location) : location)
        .normalize();
  }

  private static String describeUnknownDirectories(List<String> directories) {
    return "The table files in "
        + String.join(", ", directories)
        + " are from another cluster, or from a later state than the coordinators have. Mount or"
        + " restore the coordinators' current data. To continue with this catalog instead, run"
        + " 'cluster down' and 'cluster up --restored' on the worker's host, which moves the unknown"
        + " files to blocks-unknown";
  }

  void onBlockList(WorkerChannel channel, WorkerEvent.BlockList page) {
    if (candidates.get(channel) instanceof Candidate candidate && candidate.isListing) {
      channel.send(
          new WorkerCommand.PreserveBlocks(
              page.blockIds().stream()
                  .filter(blockId -> !state.getCatalog().isReferenced(blockId))
                  .filter(
                      blockId ->
                          candidate.hasUnknownHistory
                              || state.getJobs().hasEnded(blockId.getJobId()))
                  .toList()));
      if (page.isLast()) {
        channel.send(new WorkerCommand.AdoptDisks(state.getHistory()));
      }
    }
  }
}
