package io.willow.coordinator.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.willow.filesystem.DirectoryIdentity;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of the coordinators' Raft group, over opaque entries. Ratis never recovers from a
 * failed write, so the node replaces its server once the disk accepts writes again.
 */
public final class RaftNode implements AutoCloseable {
  /** The largest entry that {@link #append} accepts. */
  public static final int MAX_ENTRY_BYTES = 7 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);

  static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /**
   * Several election timeouts. Afterwards the node must stand, since its log may be the longest.
   */
  static final Duration CANDIDACY_DELAY = Duration.ofSeconds(4);

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** Two preallocated segments. */
  private static final int PROBE_BYTES = 2 << 20;

  /** This many failures without progress, on a disk that accepts writes, have another cause. */
  private static final int MAX_UNEXPLAINED_FAILURES = 5;

  /**
   * The settings of one member.
   *
   * @param memberIds the voters as last known outside the log, which takes precedence. A node that
   *     is not among them waits until {@link #changeVoters} adds it
   * @param otherIds the coordinators that are being added or removed, or have been removed
   * @param joiningIds those of {@code otherIds} that are being added
   * @param snapshotInterval the most log entries between snapshots
   */
  public record Options(
      String nodeId,
      List<String> memberIds,
      List<String> otherIds,
      List<String> joiningIds,
      Path directory,
      int snapshotInterval,
      StartMode startMode) {
    /** For a group whose voters have never changed. */
    public Options(
        String nodeId,
        List<String> memberIds,
        Path directory,
        int snapshotInterval,
        StartMode startMode) {
      this(nodeId, memberIds, List.of(), List.of(), directory, snapshotInterval, startMode);
    }

    Options withStartMode(StartMode newStartMode) {
      return new Options(
          nodeId, memberIds, otherIds, joiningIds, directory, snapshotInterval, newStartMode);
    }

    boolean isOnlyMember() {
      return memberIds.equals(List.of(nodeId));
    }
  }

  /** What the operator knows about the member's directory. */
  public enum StartMode {
    /** The member has never run, so a missing directory is no loss. */
    BOOTSTRAP,
    /** The directory may be missing, corrupt or out of date. */
    REJOIN,
    /**
     * Like {@link #REJOIN}, with a directory from a backup, even if it does not look like a copy.
     */
    RESTORED,
    /**
     * An intact directory is current, so the member counts towards the majority that it waits for.
     * If a majority has lost its logs, the member accepts the longest log of all members.
     */
    FORCE_REJOIN
  }

  private final Supplier<Options> currentOptions;
  private final Options options;
  private final RollbackDetector rollbackDetector;
  private final PeerTransport transport;
  private final LogConsumer consumer;
  private final AtomicLong consumedIndex = new AtomicLong(RaftLog.INVALID_LOG_INDEX);
  private final PeerIncarnations peerIncarnations = new PeerIncarnations();
  private final AttachmentStore attachments;
  private final Thread supervisor;
  private final Thread scrubber;
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile RatisMember member;
  private volatile @Nullable String failure;
  private volatile boolean hasStopped;

  public RaftNode(Options options, PeerTransport transport, LogConsumer consumer)
      throws IOException {
    this(() -> options, transport, consumer);
  }

  /** {@code currentOptions} is read again when the log is reopened, since members change. */
  public RaftNode(Supplier<Options> currentOptions, PeerTransport transport, LogConsumer consumer)
      throws IOException {
    this.currentOptions = currentOptions;
    options = currentOptions.get();
    rollbackDetector = new RollbackDetector(currentOptions);
    this.transport = transport;
    this.consumer = consumer;
    attachments = new AttachmentStore(options);
    member =
        new RatisMember(
            options,
            rollbackDetector,
            transport,
            consumer,
            attachments,
            consumedIndex,
            peerIncarnations);
    supervisor =
        Thread.ofPlatform().name("raft-supervisor").daemon().unstarted(this::superviseMember);
    scrubber =
        Thread.ofPlatform()
            .name("attachment-scrubber")
            .daemon()
            .unstarted(new AttachmentScrubber(attachments, closed));
  }

  public AttachmentStore getAttachments() {
    return attachments;
  }

  /** Loads the local snapshot and log, and starts recovery in the background. */
  public synchronized void start() throws IOException {
    if (closed.getCount() == 0) {
      throw new IOException(options.nodeId() + " is closed");
    }
    attachments.setPeerSource(id -> member.fetchAttachment(id));
    member.start();
    supervisor.start();
    scrubber.start();
  }

  private void superviseMember() {
    try {
      int unexplainedCount = 0;
      long failedAtIndex = consumedIndex.get();
      while (unexplainedCount < MAX_UNEXPLAINED_FAILURES) {
        while (failure == null) {
          sleepUnlessClosed(CHECK_INTERVAL);
          failure = member.findFailure();
          member.checkWriteProgress();
          if (failure == null && attachments.findBlockingFailure() instanceof String reason) {
            failure = reason + "; start the coordinator again";
            member.closeCleanly();
            return;
          }
          if (failure == null) {
            member.maintainMirrors();
            member.callFormerMembers(currentOptions.get().otherIds());
          }
        }
        if (rollbackDetector.findReason() != null) {
          stopAfterRollback();
          return;
        }
        LOG.error("{} reopens its log once its disk accepts writes: {}", options.nodeId(), failure);
        consumer.onLeaderChanged();
        member.close();
        boolean hasDiskFailed = waitForWritableDisk();
        if (findMissingAttachment() instanceof Path file) {
          // The state in memory would outlive any snapshot that the leader sends.
          failure = file + " was deleted while it was in use; start the coordinator again";
          return;
        }
        unexplainedCount =
            hasDiskFailed || consumedIndex.get() > failedAtIndex ? 0 : unexplainedCount + 1;
        failedAtIndex = consumedIndex.get();
        reopenMember();
      }
    } catch (IOException e) {
      LOG.error("Cannot reopen the log of {}", options.nodeId(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      // The process halts on a failure, which would interrupt a clean shutdown.
      hasStopped = closed.getCount() > 0;
    }
  }

  private @Nullable Path findMissingAttachment() {
    return attachments.listUsedIds().stream()
        .map(attachments::getPath)
        .filter(Files::notExists)
        .findFirst()
        .orElse(null);
  }

  /** A volume snapshot does not look like a copy, but its next start must wait like one. */
  private void stopAfterRollback() throws IOException {
    consumer.onLeaderChanged();
    member.close();
    new DirectoryIdentity(options.directory()).markCopy();
  }

  /** Returns whether the disk refused a write first. */
  private boolean waitForWritableDisk() throws InterruptedException {
    Path probe = Path.of(options.directory() + "-probe");
    for (boolean hasFailed = false; ; hasFailed = true) {
      sleepUnlessClosed(PROBE_INTERVAL);
      // The probe would pass on the mount point, and no peer could replace the log.
      if (currentOptions.get().isOnlyMember() && Files.notExists(options.directory())) {
        failure = options.directory() + " does not exist; mount its disk";
        continue;
      }
      try (FileChannel channel = FileChannel.open(probe, CREATE, WRITE, DELETE_ON_CLOSE)) {
        Channels.newOutputStream(channel).write(new byte[PROBE_BYTES]);
        channel.force(true);
        return hasFailed;
      } catch (IOException e) {
        failure = e.toString();
      }
    }
  }

  /** An interrupt could reach Ratis while it closes, and leave its files open. */
  private void sleepUnlessClosed(Duration duration) throws InterruptedException {
    if (closed.await(duration.toMillis(), TimeUnit.MILLISECONDS)) {
      throw new InterruptedException(options.nodeId() + " is closed");
    }
  }

  /** The new server rejoins as after a restart, since the failed write may have lost a vote. */
  private void reopenMember() throws IOException {
    Options rejoin = currentOptions.get().withStartMode(StartMode.REJOIN);
    member =
        new RatisMember(
            rejoin,
            rollbackDetector,
            transport,
            consumer,
            attachments,
            consumedIndex,
            peerIncarnations);
    try {
      member.start();
      failure = null;
    } catch (IOException | RuntimeException e) {
      failure = e.toString();
    }
  }

  /** Returns why this node takes no part in Raft, or null if it does. */
  public @Nullable String getRejoinWaitReason() {
    if (rollbackDetector.findReason() instanceof String reason) {
      return reason;
    }
    return failure instanceof String cause
        ? "Cannot write its log: " + cause
        : member.getRejoinWaitReason();
  }

  /** Serves a request that a peer sent through its {@link PeerTransport}. */
  public byte[] handleRequest(RaftRequest request) throws IOException {
    if (failure instanceof String cause) {
      throw new IOException(options.nodeId() + " cannot write its log: " + cause);
    }
    return member.handleRequest(request);
  }

  /**
   * Tries once, without blocking, to encode an entry and append it through the current leader. The
   * caller learns of success from {@link LogConsumer#applyEntry} and retries otherwise.
   */
  public void append(Supplier<byte[]> encoder) {
    member.append(encoder);
  }

  public @Nullable String getLeaderId() {
    return failure == null ? member.getLeaderId() : null;
  }

  /** On the leader, returns whether {@code memberId} is this node or a responsive follower. */
  public boolean isResponsive(String memberId) {
    return member.isResponsive(memberId);
  }

  /** Hands the leadership to {@code successorId}, without blocking. */
  public void transferLeadership(String successorId) {
    member.transferLeadership(successorId);
  }

  /** While set, this node leaves each election to the others for {@link #CANDIDACY_DELAY}. */
  public void deferCandidacy(boolean isDeferred) {
    member.deferCandidacy(isDeferred);
  }

  /** On the leader, returns the committed voters, or null while they are being changed. */
  public @Nullable Set<String> findVoterIds() {
    return failure == null ? member.findVoterIds() : null;
  }

  /**
   * On the leader, tries once and without blocking to replace the voters {@code currentIds}. A new
   * member receives the log without voting until it has caught up.
   *
   * @param addressesById the new voters, which differ by one. An address starts with {@code ID@}
   *     and reaches {@link PeerTransport#addPeer} on every member
   */
  public void changeVoters(Set<String> currentIds, Map<String, String> addressesById) {
    member.changeVoters(currentIds, addressesById);
  }

  /** Returns true once the node has failed in a way that reopening its log does not cure. */
  public boolean hasStopped() {
    return hasStopped;
  }

  /** Returns whether the log has all that the peers reported at the start. */
  boolean isCaughtUp() {
    return member.isCaughtUp();
  }

  /** Returns the current server, which a reopened log replaces. */
  RatisMember getMember() {
    return member;
  }

  /** Waits for a concurrent {@link #start} or close. */
  @Override
  public synchronized void close() throws IOException {
    if (closed.getCount() == 0) {
      return;
    }
    closed.countDown();
    Uninterruptibles.joinUninterruptibly(supervisor);
    member.closeCleanly();
    Uninterruptibles.joinUninterruptibly(scrubber);
  }
}
