package io.willow.coordinator.backup;

import static java.util.Objects.requireNonNullElse;

import io.willow.coordinator.membership.WorkerSession;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WorkerInfo;
import io.willow.rpc.data.BackupReply;
import io.willow.rpc.data.DataRequest;
import io.willow.rpc.transport.Connection;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has workers copy files to and from a backup, a bounded number on each worker at a time. */
final class WorkerTransfers {
  private static final int MIN_TRANSFERS_PER_WORKER = 4;
  private static final int MAX_TRANSFERS_PER_WORKER = 16;

  /** Results are consumed in order, so this many files per transfer slot hide a slow one. */
  private static final int WINDOW_PER_SLOT = 8;

  private static final int MAX_WINDOW = 16_384;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** What to do for one file. Its methods run on the event loop. */
  interface Transfer {
    /** Returns the workers that can do it now. */
    List<WorkerSession> listCandidates();

    DataRequest createRequest(WorkerSession worker);

    /** Returns why there are no candidates. It runs off the loop. */
    String describeUnavailability();

    /** Returns why a reply needs a repetition, or null. It runs off the loop. */
    default @Nullable String findDeficiency(BackupReply reply) {
      return null;
    }
  }

  /** The connections to one session of a worker. */
  private static final class Link {
    final WorkerAddress address;
    final Semaphore slots;
    final AtomicInteger assignedCount = new AtomicInteger();
    final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();

    // Guarded by this.
    private final Set<Connection> connections = new HashSet<>();
    private boolean isClosed;

    Link(WorkerInfo worker) {
      address = worker.address();
      slots = new Semaphore(countSlots(worker), true);
    }

    synchronized void addConnection(Connection connection) {
      connections.removeIf(other -> !other.isOpen());
      connections.add(connection);
      if (isClosed) {
        connection.close();
      }
    }

    synchronized void close() {
      isClosed = true;
      connections.forEach(Connection::close);
    }
  }

  private record Assignment(Link link, DataRequest request) {}

  private final OperationAttempt attempt;
  private final BackupEnvironment environment;

  /** Confined to the event loop. */
  private final Map<WorkerSession, Link> links = new HashMap<>();

  WorkerTransfers(OperationAttempt attempt) {
    this.attempt = attempt;
    environment = attempt.getEnvironment();
  }

  private static int countSlots(WorkerInfo worker) {
    return Math.clamp(worker.cores() / 2, MIN_TRANSFERS_PER_WORKER, MAX_TRANSFERS_PER_WORKER);
  }

  /** Maps lazily and in order, with enough concurrent calls to keep every worker busy. */
  <T, R> Stream<R> mapConcurrently(Stream<T> items, Function<T, R> mapper) {
    int slotCount =
        attempt.callOnLoop(
            () ->
                environment.state().getMembers().getWorkers().stream()
                    .mapToInt(WorkerTransfers::countSlots)
                    .sum());
    return items.gather(
        Gatherers.mapConcurrent(
            Math.clamp((long) WINDOW_PER_SLOT * slotCount, 1, MAX_WINDOW), mapper));
  }

  /** Repeats {@code transfer}, if possible on other workers, until its result is no failure. */
  BackupReply runTransfer(Transfer transfer) {
    Set<String> failedWorkerIds = new HashSet<>();
    Long firstFailureMillis = null;
    while (true) {
      // After another file's failure, mapConcurrently interrupts this thread and waits for it.
      // Every further request would fail at once, and be repeated until the stall timeout.
      if (Thread.currentThread().isInterrupted()) {
        throw new CancellationException("Another transfer has failed");
      }
      Assignment assignment = attempt.callOnLoop(() -> assignTransfer(transfer, failedWorkerIds));
      String reason;
      if (assignment == null) {
        reason = transfer.describeUnavailability();
      } else {
        String workerId = assignment.link().address.id();
        BackupReply reply = sendRequest(assignment);
        reason =
            reply instanceof BackupReply.Failed failed
                ? workerId + ": " + failed.reason()
                : transfer.findDeficiency(reply);
        if (reason == null) {
          attempt.recordActivity();
          return reply;
        }
        if (reply instanceof BackupReply.Failed failed && failed.isPermanent()) {
          throw new BackupException(reason);
        }
        failedWorkerIds.add(workerId);
      }
      attempt.setWaitReason(reason);
      long nowMillis = environment.loop().getElapsedMillis();
      firstFailureMillis = requireNonNullElse(firstFailureMillis, nowMillis);
      if (nowMillis - firstFailureMillis > environment.stallTimeout().toMillis()) {
        throw new BackupException(attempt.describeStall());
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  private @Nullable Assignment assignTransfer(Transfer transfer, Set<String> failedWorkerIds) {
    List<WorkerSession> candidates = transfer.listCandidates();
    if (candidates.stream().allMatch(worker -> failedWorkerIds.contains(worker.getId()))) {
      failedWorkerIds.clear();
    }
    WorkerSession chosen =
        candidates.stream()
            .filter(worker -> !failedWorkerIds.contains(worker.getId()))
            .min(Comparator.comparingInt(worker -> getLink(worker).assignedCount.get()))
            .orElse(null);
    if (chosen == null) {
      return null;
    }
    getLink(chosen).assignedCount.incrementAndGet();
    return new Assignment(getLink(chosen), transfer.createRequest(chosen));
  }

  private Link getLink(WorkerSession worker) {
    return links.computeIfAbsent(worker, _ -> new Link(worker.getInfo()));
  }

  private BackupReply sendRequest(Assignment assignment) {
    Link link = assignment.link();
    link.slots.acquireUninterruptibly();
    Connection connection = link.idleConnections.poll();
    try {
      attempt.checkNotAborted();
      if (connection == null) {
        connection =
            environment
                .transport()
                .connect(link.address.host(), link.address.port(), link::addConnection);
        // Leaves time for another worker before the operation fails.
        connection.setTimeout(environment.stallTimeout().dividedBy(2));
      }
      connection.writeMessage(DataRequest.CODEC, assignment.request());
      BackupReply reply = connection.readMessage(BackupReply.CODEC);
      while (reply instanceof BackupReply.InProgress) {
        attempt.recordActivity();
        reply = connection.readMessage(BackupReply.CODEC);
      }
      link.idleConnections.add(connection);
      return reply;
    } catch (IOException e) {
      if (connection != null) {
        connection.close();
      }
      return new BackupReply.Failed(e.toString(), /* isPermanent= */ false);
    } finally {
      link.slots.release();
      link.assignedCount.decrementAndGet();
    }
  }

  /** Fails the transfers of the workers that are down or frozen. Call on the loop. */
  void onTick() {
    links
        .entrySet()
        .removeIf(
            entry -> {
              boolean isLost = !entry.getKey().isAvailable();
              if (isLost) {
                entry.getValue().close();
              }
              return isLost;
            });
  }

  /** Call on the loop, after the attempt is aborted. */
  void closeConnections() {
    links.values().forEach(Link::close);
  }
}
