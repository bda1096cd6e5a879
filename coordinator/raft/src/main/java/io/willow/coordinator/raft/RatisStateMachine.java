package io.willow.coordinator.raft;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Passes committed entries to a {@link LogConsumer} and stores its checksummed snapshots. */
final class RatisStateMachine extends BaseStateMachine {
  private static final long MIN_LOG_BYTES_PER_SNAPSHOT = 256 << 10;

  /** No entry is applied during {@link #takeSnapshot}, so a longer encoding continues beside it. */
  private static final long MAX_ENCODING_WAIT_MILLIS = 100;

  private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofSeconds(5);

  private record PendingSnapshot(TermIndex position, CompletableFuture<byte[]> content) {}

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final LogConsumer consumer;
  private final AttachmentStore attachments;
  private final AtomicLong consumedIndex;
  private final AppliedIndexFile appliedIndexFile;
  private final LongSupplier replicatedIndex;
  private final StorageSync sync;
  private final LogMirror mirror;
  private final LongConsumer commitListener;
  private final Runnable snapshotRequester;
  private volatile @Nullable PendingSnapshot pendingSnapshot;
  private volatile @Nullable Throwable logFailure;
  private volatile AppliedHistory history = AppliedHistory.EMPTY;
  private volatile AppliedHistory leaderHistory = AppliedHistory.EMPTY;
  private long nextSnapshotAttemptNanos = System.nanoTime();
  private long snapshotBytes;
  private long bytesSinceSnapshot;

  /**
   * {@code consumedIndex} is the last index that {@code consumer} has from any state machine.
   * {@code commitListener} receives the term of each entry before it is applied.
   */
  RatisStateMachine(
      LogConsumer consumer,
      AttachmentStore attachments,
      AtomicLong consumedIndex,
      AppliedIndexFile appliedIndexFile,
      LongSupplier replicatedIndex,
      StorageSync sync,
      LogMirror mirror,
      LongConsumer commitListener,
      Runnable snapshotRequester) {
    this.consumedIndex = consumedIndex;
    this.appliedIndexFile = appliedIndexFile;
    this.replicatedIndex = replicatedIndex;
    this.sync = sync;
    this.mirror = mirror;
    this.consumer = consumer;
    this.attachments = attachments;
    this.commitListener = commitListener;
    this.snapshotRequester = snapshotRequester;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    history = appliedIndexFile.readHistory();
    sync.syncDirectoryTree();
    reinitialize();
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
  }

  /** Ratis calls this before it replaces the snapshot and the log with a received snapshot. */
  @Override
  public void pause() {
    try {
      sync.syncReceivedSnapshots();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  private void loadSnapshot() throws IOException {
    pendingSnapshot = null;
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot == null) {
      return;
    }
    File file = snapshot.getFile().getPath().toFile();
    if (snapshot.hasMd5()) {
      MD5FileUtil.verifySavedMD5(file, MD5FileUtil.computeMd5ForFile(file));
    }
    sync.syncSnapshot(file.toPath());
    AppliedHistory inherited = leaderHistory.truncateAfter(snapshot.getIndex());
    if (inherited.getLastIndex() > history.getLastIndex()) {
      appliedIndexFile.writeHistory(inherited);
      history = inherited;
    }
    if (snapshot.getIndex() > consumedIndex.get()) {
      consumer.restoreSnapshot(SnapshotContent.decode(Files.readAllBytes(file.toPath())).state());
      consumedIndex.set(snapshot.getIndex());
    }
    attachments.onSnapshotLoaded(SnapshotContent.readAttachmentIds(file.toPath()));
    snapshotBytes = file.length();
    setLastAppliedTermIndex(snapshot.getTermIndex());
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    mirror.appendEntries(this::readEntry, entry.getIndex());
    commitListener.accept(entry.getTerm());
    byte[] data = entry.getStateMachineLogEntry().getLogData().toByteArray();
    if (entry.getIndex() > history.getLastIndex()) {
      AppliedHistory extended =
          history
              .withEntry(entry.getTerm(), entry.getIndex(), data)
              .withReplicatedIndex(replicatedIndex.getAsLong());
      appliedIndexFile.writeHistory(extended);
      history = extended;
    }
    if (entry.getIndex() > consumedIndex.get()) {
      consumer.applyEntry(data);
      consumedIndex.set(entry.getIndex());
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    // Ratis counts only entries, but a restart replays bytes, and batched entries are large.
    bytesSinceSnapshot += data.length;
    if (bytesSinceSnapshot > Math.max(MIN_LOG_BYTES_PER_SNAPSHOT, snapshotBytes)) {
      bytesSinceSnapshot = 0;
      snapshotRequester.run();
    }
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  private LogEntryProto readEntry(long index) throws IOException {
    return getServer().join().getDivision(getGroupId()).getRaftLog().get(index);
  }

  /** Ratis awaits this before it acknowledges entries, which may be the first of a new segment. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      sync.syncLogDirectory();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Ratis asks again after every entry, and each attempt captures the whole state. */
  @Override
  public long takeSnapshot() throws IOException {
    if (System.nanoTime() - nextSnapshotAttemptNanos < 0) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    try {
      return storeSnapshot();
    } catch (IOException e) {
      nextSnapshotAttemptNanos = System.nanoTime() + SNAPSHOT_RETRY_DELAY.toNanos();
      throw e;
    }
  }

  private long storeSnapshot() throws IOException {
    if (getLastAppliedTermIndex().getIndex() < consumedIndex.get()) {
      return RaftLog.INVALID_LOG_INDEX; // The consumer is ahead of a reopened log's replay.
    }
    PendingSnapshot pending = pendingSnapshot == null ? startSnapshot() : pendingSnapshot;
    if (!pending.content().isDone()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    pendingSnapshot = null;
    TermIndex position = pending.position();
    File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
    if (pending.content().state() == Future.State.FAILED
        && pending.content().exceptionNow() instanceof UncheckedIOException failure) {
      throw failure.getCause();
    }
    byte[] snapshot = pending.content().join();
    snapshotBytes = snapshot.length;
    bytesSinceSnapshot = 0;
    StorageSync.replaceFile(file.toPath(), snapshot);
    FileInfo info = new FileInfo(file.toPath(), new SnapshotFile(file.toPath()).writeDigest());
    // Ratis purges the log up to the returned index.
    sync.syncSnapshot(file.toPath());
    mirror.addSnapshot(new SnapshotFile(file.toPath()), snapshot);
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(info, position));
    deleteUnusedAttachments(requireNonNull(file.toPath().getParent()));
    return position.getIndex();
  }

  private void deleteUnusedAttachments(Path snapshotDirectory) throws IOException {
    Set<String> usedIds = new HashSet<>();
    for (Path file : RaftDirectory.listFiles(snapshotDirectory, SnapshotFile::isSnapshot)) {
      usedIds.addAll(SnapshotContent.readAttachmentIds(file));
    }
    attachments.deleteUnusedFiles(usedIds);
  }

  List<String> listAttachmentIds(TermIndex position) throws IOException {
    return SnapshotContent.readAttachmentIds(
        storage.getSnapshotFile(position.getTerm(), position.getIndex()).toPath());
  }

  private byte[] encodeSnapshot(SnapshotContent content) {
    attachments.onSnapshotEncoded(content.attachmentIds());
    try {
      attachments.syncFiles(content.attachmentIds());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return content.encode();
  }

  private PendingSnapshot startSnapshot() {
    Supplier<SnapshotContent> captured = consumer.captureSnapshot();
    attachments.onSnapshotCaptured();
    PendingSnapshot pending =
        new PendingSnapshot(
            getLastAppliedTermIndex(),
            CompletableFuture.supplyAsync(
                () -> encodeSnapshot(captured.get()),
                Thread.ofPlatform().name("snapshot-encoder").daemon()::start));
    pendingSnapshot = pending;
    if (!pending
        .content()
        .handle((_, _) -> true)
        .completeOnTimeout(false, MAX_ENCODING_WAIT_MILLIS, TimeUnit.MILLISECONDS)
        .join()) {
      var _ = pending.content().whenComplete((_, _) -> snapshotRequester.run());
    }
    return pending;
  }

  /** Ratis keeps running after this call, but fails every later write. */
  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    if (logFailure == null) {
      logFailure = cause;
    }
  }

  AppliedHistory getHistory() {
    return history;
  }

  /** A received snapshot counts as having applied the entries of the leader that sent it. */
  void setLeaderHistory(AppliedHistory leaderHistory) {
    this.leaderHistory = leaderHistory;
  }

  @Nullable Throwable getLogFailure() {
    return logFailure;
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId memberId, RaftPeerId leaderId) {
    consumer.onLeaderChanged();
  }

  @Override
  public void notifyLeaderReady() {
    consumer.onLeaderChanged();
  }
}
