package io.willow.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.willow.coordinator.raft.RaftNode.Options;
import io.willow.coordinator.raft.RaftNode.StartMode;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One embedded Ratis server, from the opening of its files until it is closed or fails. */
final class RatisMember implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RatisMember.class);
  static final RaftGroupId GROUP_ID =
      RaftGroupId.valueOf(UUID.nameUUIDFromBytes("willow".getBytes(StandardCharsets.UTF_8)));
  private static final int PEER_TIMEOUT_MILLIS = 2_000;
  private static final int WITNESS_TIMEOUT_MILLIS = 1_000;
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MIRROR_RETRY_INTERVAL = Duration.ofSeconds(2);
  private static final int RECOVERY_RETRY_MILLIS = 50;
  private static final int SNAPSHOT_TIMEOUT_MILLIS = 60_000;

  /** Clients try the first member first. If it leads, their requests need no forwarding. */
  private static final Duration FIRST_MEMBER_HEAD_START = Duration.ofMillis(1_500);

  /** A node that knows no leader this long after it has rejoined asks for new reports. */
  private static final Duration FIRST_ELECTION_TIMEOUT = Duration.ofSeconds(4);

  private final Options options;
  private final RollbackDetector rollbackDetector;
  private final PeerTransport transport;
  private final LogConsumer consumer;
  private final AtomicLong consumedIndex;
  private final RaftDirectory directory;
  private final AttachmentStore attachments;
  private final AttachmentTransfer attachmentTransfer;
  private final RejoinGuard guard;
  private final PeerIncarnations peerIncarnations;
  private final long incarnation = new SecureRandom().nextLong(1, 1_000_000_000_000_000_000L);

  /** What the previous incarnation left in the directory at a clean shutdown. */
  private volatile @Nullable ShutdownMarker shutdownMarker;

  /** Whether the witness of {@link #shutdownMarker} saw no start between it and this one. */
  private volatile boolean isWitnessed;

  /** The peers that have recorded this incarnation. */
  private final Set<String> informedPeerIds = ConcurrentHashMap.newKeySet();

  private volatile @Nullable String lastContactId;

  /** The greatest last entry in the latest survey that every voter answered, if there was one. */
  private volatile @Nullable TermIndex greatestEntryOfAllVoters;

  /** Once set, no peer learns anything more of this member's log or vote. */
  private volatile boolean isFenced;

  private volatile boolean isCaughtUp;
  private final StorageSync sync;
  private final RatisRpc rpc;
  private final RatisStateMachine stateMachine;
  private final LogCloseWatchdog closeWatchdog;
  private final RaftServer server;
  private final Object appendLock = new Object();

  /** Guarded by {@link #appendLock}. */
  private final ElectionGate electionGate;

  /** The members that a leader has named. They may all have been added while this node was down. */
  private final Set<String> announcedIds = ConcurrentHashMap.newKeySet();

  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final VoterChanger voterChanger =
      new VoterChanger(this::executeUnlessClosed, this::acceptsEntries, this::hasVoters);
  private volatile RaftServer.@Nullable Division division;
  private volatile long rejoinedAtNanos = System.nanoTime();
  private volatile @Nullable String rejoinWaitReason = "Loading its log";
  private volatile boolean isLogStalled;
  private volatile boolean isCandidacyDeferred;

  /** A leader has handed over to this member, so the first election is past. */
  private volatile boolean isSuccessor;

  /** Null while a leader was known at the last check. */
  private volatile @Nullable Long leaderLostAtNanos = System.nanoTime();

  private final WriteProgress logProgress = new WriteProgress();
  private final WriteProgress voteProgress = new WriteProgress();

  // Confined to the supervisor's thread.
  private long nextMirrorAttemptNanos = System.nanoTime();
  private long formerMembersCalledAtNanos = System.nanoTime();

  /** Confined to the thread that applies entries. */
  private boolean hasReachedNewTerm;

  private final AtomicLong lastProgressTerm = new AtomicLong();
  private volatile @Nullable ElectionBackoff electionBackoff;

  /** {@code consumedIndex} is the last index that {@code consumer} has from any member. */
  RatisMember(
      Options options,
      RollbackDetector rollbackDetector,
      PeerTransport transport,
      LogConsumer consumer,
      AttachmentStore attachments,
      AtomicLong consumedIndex,
      PeerIncarnations peerIncarnations)
      throws IOException {
    this.options = options;
    this.rollbackDetector = rollbackDetector;
    this.transport = transport;
    this.consumer = consumer;
    this.attachments = attachments;
    this.consumedIndex = consumedIndex;
    this.peerIncarnations = peerIncarnations;

    directory = new RaftDirectory(options, consumer::isSnapshotIntact);
    attachmentTransfer = new AttachmentTransfer(attachments, this::callFollower);
    guard = new RejoinGuard(options.startMode() == StartMode.FORCE_REJOIN);
    sync = new StorageSync(options.directory(), GROUP_ID);
    rpc = new RatisRpc(this::callPeer, guard, transport::addPeer);
    stateMachine =
        new RatisStateMachine(
            consumer,
            attachments,
            consumedIndex,
            new AppliedIndexFile(options.directory()),
            this::findReplicatedIndex,
            sync,
            directory.getMirror(),
            this::onEntryCommitted,
            this::requestSnapshot);
    Parameters parameters = new Parameters();
    parameters.put(RatisRpcType.FACTORY_PARAMETER, rpc, RatisRpc.class);
    // Without peers, Ratis neither votes nor stands for election until a leader has added it.
    List<RaftPeer> peers =
        options.memberIds().contains(options.nodeId())
            ? options.memberIds().stream()
                .map(id -> RaftPeer.newBuilder().setId(id).build())
                .toList()
            : List.of();
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(options.nodeId()))
            .setGroup(RaftGroup.valueOf(GROUP_ID, peers))
            .setStateMachine(stateMachine)
            .setProperties(RatisSettings.createProperties(options))
            .setParameters(parameters)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    electionGate = new ElectionGate(server);
    // Ratis closes the log by itself after a failed write.
    closeWatchdog =
        new LogCloseWatchdog(() -> executor.isShutdown() || stateMachine.getLogFailure() != null);
  }

  void start() throws IOException {
    directory.prepareFiles();
    shutdownMarker = ShutdownMarker.readFile(options.directory());
    server.start();
    RaftServer.Division started = server.getDivision(GROUP_ID);
    lastProgressTerm.set(started.getInfo().getCurrentTerm());
    electionBackoff = new ElectionBackoff(started);
    if (options.isOnlyMember() && directory.isCopy()) {
      rollbackDetector.delayAppends();
    }
    division = started;
    executor.execute(this::recover);
  }

  private void onEntryCommitted(long term) {
    rpc.publishCommitIndex();
    lastProgressTerm.accumulateAndGet(term, Math::max);
    if (!hasReachedNewTerm && term > directory.getInitialLogTerm()) {
      hasReachedNewTerm = true;
      if (isClusterRestored()) {
        consumer.onBackupApplied(() -> executeUnlessClosed(directory::markOriginal));
      }
    }
  }

  /** A single member elects itself without waiting for its guard. */
  private boolean isClusterRestored() {
    return options.isOnlyMember() ? directory.isCopy() : guard.isClusterRestored();
  }

  private void recover() {
    try {
      for (int round = 1; !tryRejoin(); round++) {
        if (round % 200 == 0) {
          LOG.warn("{}", rejoinWaitReason);
        }
        Thread.sleep(RECOVERY_RETRY_MILLIS);
      }
      ShutdownMarker.deleteFile(options.directory());
      executeUnlessClosed(this::announceIncarnation);
      RaftServer.Division current = server.getDivision(GROUP_ID);
      while (current.getInfo().getLeaderId() == null
          || !guard.isCaughtUp(stateMachine.getLastAppliedTermIndex())) {
        Thread.sleep(RECOVERY_RETRY_MILLIS);
        refreshReports();
      }
      rejoinWaitReason = null;
      if (!isClusterRestored()) {
        directory.markOriginal();
      }
      if (directory.wasDamaged()) {
        directory.markRecovered();
      }
      isCaughtUp = true;
    } catch (IOException e) {
      LOG.warn("Cannot complete the recovery of the log of {}", options.nodeId(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * A forced start, or one among more voters, can miss the witness of an earlier marker. Until that
   * peer has recorded this incarnation, it would confirm an older copy of the directory.
   */
  private void announceIncarnation() {
    try {
      while (true) {
        for (String peerId : getVoters().getAllIds()) {
          if (!peerId.equals(options.nodeId()) && !informedPeerIds.contains(peerId)) {
            var _ = acceptsEntries(peerId);
          }
        }
        Thread.sleep(ANNOUNCEMENT_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Lets the {@link RollbackDetector} of a removed member see this leader. That member's host may
   * have returned to the time when it was the only voter.
   */
  void callFormerMembers(List<String> formerIds) {
    if (options.nodeId().equals(getLeaderId())
        && System.nanoTime() - formerMembersCalledAtNanos >= ANNOUNCEMENT_INTERVAL.toNanos()) {
      formerMembersCalledAtNanos = System.nanoTime();
      for (String id : formerIds) {
        executeUnlessClosed(
            () -> {
              try {
                announceVoter(id);
              } catch (IOException notRunning) {
                LOG.trace("{} does not answer", id, notRunning);
              }
            });
      }
    }
  }

  private boolean tryRejoin() throws InterruptedException, IOException {
    StatusSurvey survey = collectReports();
    rejoinedAtNanos = System.nanoTime();
    if (guard.tryRecover(survey.listVoterReports())) {
      LOG.info("Joined the Raft group after comparing with {}", survey.reports());
      rejoinWaitReason = null;
      return true;
    }
    rejoinWaitReason = survey.describeMissingReports();
    return false;
  }

  /** No candidate may be left that has the entry that was reported when this node rejoined. */
  private void refreshReports() throws InterruptedException, IOException {
    PeerStatus own = getStatus();
    if (own.knowsLeader()
        || guard.isCaughtUp(own.lastEntry())
        || System.nanoTime() - rejoinedAtNanos < FIRST_ELECTION_TIMEOUT.toNanos()) {
      rejoinWaitReason = null;
      return;
    }
    StatusSurvey survey = collectReports();
    rejoinWaitReason =
        guard.tryLowerLastEntry(survey.listVoterReports()) ? null : survey.describeMissingReports();
  }

  /** Asks the known voters, and then those that a more recent log names. */
  private StatusSurvey collectReports() throws InterruptedException, IOException {
    Voters ownVoters = getVoters();
    Voters voters = ownVoters;
    TermIndex latestEntry = getStatus().lastEntry();
    Map<String, PeerStatus> reports = new TreeMap<>();
    Map<String, String> failures = new TreeMap<>();
    Set<String> askedIds = new HashSet<>(Set.of(options.nodeId()));
    while (true) {
      List<String> ids =
          Stream.of(options.memberIds(), voters.getAllIds(), announcedIds)
              .flatMap(Collection::stream)
              .filter(askedIds::add)
              .toList();
      if (ids.isEmpty()) {
        break;
      }
      List<Future<StatusExchange.Reply>> calls =
          executor.invokeAll(
              ids.stream()
                  .<Callable<StatusExchange.Reply>>map(id -> () -> requestStatus(id))
                  .toList());
      for (int index = 0; index < calls.size(); index++) {
        Future<StatusExchange.Reply> call = calls.get(index);
        String peerId = ids.get(index);
        if (call.state() == Future.State.SUCCESS) {
          StatusExchange.Reply reply = call.resultNow();
          PeerStatus report = reply.status().restrictTo(stateMachine.getHistory());
          reports.put(peerId, report);
          if (report.lastEntry().compareTo(latestEntry) > 0) {
            latestEntry = report.lastEntry();
            voters = reply.voters();
          }
        } else if (call.state() == Future.State.FAILED
            && call.exceptionNow() instanceof ProtocolException mismatch) {
          failures.put(peerId, mismatch.getMessage());
        }
      }
    }
    // With other voters, a later incarnation may have taken part without the witness's reply.
    if (isWitnessed
        && reports.containsKey(requireNonNull(shutdownMarker).witnessId())
        && voters.equals(ownVoters)) {
      guard.markDiskCurrent();
    }
    // The most recent log may be an old one that does not name all of ownVoters.
    if (Stream.of(ownVoters, voters)
        .flatMap(set -> set.getAllIds().stream())
        .allMatch(id -> id.equals(options.nodeId()) || reports.containsKey(id))) {
      greatestEntryOfAllVoters = latestEntry;
    }
    return new StatusSurvey(options.nodeId(), getStatus(), voters, reports, failures);
  }

  private void announceVoter(String peerId) throws IOException {
    transport.call(
        peerId, new RaftRequest(RaftRequest.Kind.ANNOUNCE_VOTER, options.nodeId().getBytes(UTF_8)));
  }

  private StatusExchange.Reply requestStatus(String peerId) throws IOException {
    RaftRequest request =
        new RaftRequest(
            RaftRequest.Kind.GET_STATUS,
            new StatusExchange.Request(incarnation, options.nodeId()).encode());
    boolean wasVoter = getVoters().getAllIds().contains(options.nodeId());
    StatusExchange.Reply reply = StatusExchange.Reply.decode(transport.call(peerId, request));
    if (wasVoter && reply.voters().getAllIds().equals(Set.of(peerId))) {
      announceVoter(peerId);
    }
    peerIncarnations.recordReply(peerId, reply.incarnation());
    if (new ShutdownMarker(reply.callerPredecessor(), peerId).equals(shutdownMarker)) {
      isWitnessed = true;
    }
    informedPeerIds.add(peerId);
    lastContactId = peerId;
    return reply;
  }

  private boolean acceptsEntries(String peerId) {
    try {
      return requestStatus(peerId).status().hasRejoined();
    } catch (IOException notRunning) {
      return false;
    }
  }

  private boolean hasVoters(String peerId, Voters expected) {
    try {
      return requestStatus(peerId).voters().equals(expected);
    } catch (IOException notRunning) {
      return false;
    }
  }

  /** Returns the voters of the last configuration in the log, even if it is not committed. */
  private Voters getVoters() {
    return division instanceof RaftServer.Division current
            && !current.getRaftConf().getCurrentPeers().isEmpty()
        ? Voters.of(current.getRaftConf())
        : new Voters(Set.copyOf(options.memberIds()), Set.of());
  }

  /** Returns the verified content of the attachment {@code id} from any voter, or null. */
  byte @Nullable [] fetchAttachment(String id) {
    for (String peerId : getVoters().getAllIds()) {
      try {
        if (!peerId.equals(options.nodeId())) {
          return attachmentTransfer.fetchFile(peerId, id);
        }
      } catch (IOException e) {
        LOG.warn("Cannot get the attachment {} from {}: {}", id, peerId, e.toString());
      }
    }
    return null;
  }

  @Nullable Set<String> findVoterIds() {
    return division instanceof RaftServer.Division current
        ? voterChanger.findVoterIds(current)
        : null;
  }

  void changeVoters(Set<String> currentIds, Map<String, String> addressesById) {
    voterChanger.changeVoters(server, currentIds, addressesById);
  }

  private byte[] callFollower(String peerId, RaftRequest request) throws IOException {
    byte[] reply = transport.call(peerId, request);
    rpc.recordReply(peerId);
    return reply;
  }

  /** A candidate's vote for itself must be durable before it counts the votes of others. */
  private byte[] callPeer(String peerId, RaftRequest request) throws IOException {
    checkNotFenced();
    if (isLogStalled) {
      // Ratis commits nothing beyond the leader's own log. Without heartbeats, another member
      // leads.
      throw new IOException("The log of " + options.nodeId() + " is stalled");
    }
    if (request.kind() == RaftRequest.Kind.REQUEST_VOTE) {
      if (!isSuccessor
          && !options.nodeId().equals(options.memberIds().getFirst())
          && System.nanoTime() - rejoinedAtNanos < FIRST_MEMBER_HEAD_START.toNanos()) {
        throw new IOException(options.nodeId() + " leaves the first election to the first member");
      }
      if (isCandidacyDeferred
          && !(leaderLostAtNanos instanceof Long lostAtNanos
              && System.nanoTime() - lostAtNanos >= RaftNode.CANDIDACY_DELAY.toNanos())) {
        throw new IOException(options.nodeId() + " leaves this election to the other members");
      }
      sync.syncLogDirectory();
    }
    if (request.kind() == RaftRequest.Kind.INSTALL_SNAPSHOT) {
      InstallSnapshotRequestProto.SnapshotChunkProto chunk =
          InstallSnapshotRequestProto.parseFrom(request.payload()).getSnapshotChunk();
      if (chunk.getDone()) {
        attachmentTransfer.sendFiles(
            peerId, stateMachine.listAttachmentIds(TermIndex.valueOf(chunk.getTermIndex())));
      }
      SnapshotTransfer transfer =
          new SnapshotTransfer(stateMachine.getHistory(), request.payload());
      return transport.call(peerId, new RaftRequest(request.kind(), transfer.encode()));
    }
    byte[] reply = transport.call(peerId, request);
    lastContactId = peerId;
    return reply;
  }

  private void checkNotFenced() throws IOException {
    if (isFenced) {
      throw new IOException(options.nodeId() + " is shutting down");
    }
  }

  @Nullable String getRejoinWaitReason() {
    return isLogStalled ? "Cannot write its log: the disk does not respond" : rejoinWaitReason;
  }

  byte[] handleRequest(RaftRequest request) throws IOException {
    checkNotFenced();
    byte[] reply = executeRequest(request);
    checkNotFenced();
    return reply;
  }

  private byte[] executeRequest(RaftRequest request) throws IOException {
    byte[] payload = request.payload();
    return switch (request.kind()) {
      case REQUEST_VOTE -> {
        RequestVoteRequestProto vote = RequestVoteRequestProto.parseFrom(payload);
        checkCallingVoter(
            vote.getServerRequest().getRequestorId().toStringUtf8(), /* isLeader= */ false);
        guard.checkVote(
            vote.getCandidateTerm(),
            TermIndex.valueOf(vote.getCandidateLastEntry()),
            vote.getPreVote());
        byte[] reply = requestVote(vote).toByteArray();
        sync.syncLogDirectory();
        yield reply;
      }
      case APPEND_ENTRIES -> {
        AppendEntriesRequestProto append = AppendEntriesRequestProto.parseFrom(payload);
        checkCallingVoter(
            append.getServerRequest().getRequestorId().toStringUtf8(), /* isLeader= */ true);
        recordAnnouncedPeers(append.getCommitInfosList().stream().map(CommitInfoProto::getServer));
        guard.checkLeader(append.getLeaderTerm());
        yield append.getEntriesCount() == 0
            ? server.appendEntries(append).toByteArray()
            : extendLog(append.getEntriesList(), () -> server.appendEntries(append).toByteArray());
      }
      case INSTALL_SNAPSHOT -> {
        SnapshotTransfer transfer = SnapshotTransfer.decode(payload);
        InstallSnapshotRequestProto install =
            InstallSnapshotRequestProto.parseFrom(transfer.request());
        checkCallingVoter(
            install.getServerRequest().getRequestorId().toStringUtf8(), /* isLeader= */ true);
        LogEntryProto configuration = install.getLastRaftConfigurationLogEntryProto();
        recordAnnouncedPeers(configuration.getConfigurationEntry().getPeersList().stream());
        guard.checkLeader(install.getLeaderTerm());
        // Ratis would drop the second request to reload, and never apply an entry again.
        if (server.getDivision(GROUP_ID).getStateMachine().getLifeCycleState()
            != LifeCycle.State.RUNNING) {
          throw new IOException(options.nodeId() + " is still loading the previous snapshot");
        }
        stateMachine.setLeaderHistory(transfer.leaderHistory());
        yield extendLog(
            List.of(configuration), () -> server.installSnapshot(install).toByteArray());
      }
      case START_ELECTION -> {
        isSuccessor = true;
        yield server
            .startLeaderElection(StartLeaderElectionRequestProto.parseFrom(payload))
            .toByteArray();
      }
      case GET_STATUS -> {
        StatusExchange.Request caller = StatusExchange.Request.decode(payload);
        long previous = peerIncarnations.recordRequest(caller.nodeId(), caller.incarnation());
        // The voters are read last, so that they are at least as recent as the reported log.
        PeerStatus status = getStatus();
        yield new StatusExchange.Reply(incarnation, previous, getVoters(), status).encode();
      }
      case ANNOUNCE_VOTER -> {
        checkCallingVoter(new String(payload, UTF_8), /* isLeader= */ false);
        yield new byte[0];
      }
      case RESERVE_ATTACHMENTS -> attachmentTransfer.handleReservation(payload);
      case GET_ATTACHMENT -> attachmentTransfer.readPart(payload);
      case PUT_ATTACHMENT -> {
        attachmentTransfer.handlePart(payload);
        yield new byte[0];
      }
      case FORWARD_ENTRY -> {
        submitEntry(payload);
        yield new byte[0];
      }
    };
  }

  /**
   * A Ratis candidate that knows of a commit discards a vote whose reply names an empty log, but
   * counts one whose reply names no log. The reply omits it if no voter has a more recent log than
   * the candidate, since waiting could then recover no entry.
   */
  private RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    RequestVoteReplyProto reply = server.requestVote(request);
    return greatestEntryOfAllVoters instanceof TermIndex greatestEntry
            && TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(greatestEntry) >= 0
        ? reply.toBuilder().clearLastEntry().build()
        : reply;
  }

  /** Until the log is loaded, the voters are unknown and the guard refuses the request. */
  private void checkCallingVoter(String callerId, boolean isLeader) throws IOException {
    if (division != null) {
      rollbackDetector.checkCaller(callerId, isLeader, getVoters());
      lastContactId = callerId;
    }
  }

  /** They only extend the survey, whose most recent log decides who votes. */
  private void recordAnnouncedPeers(Stream<RaftPeerProto> peers) {
    if (!guard.hasRecovered()) {
      peers.forEach(
          peer -> {
            transport.addPeer(peer.getAddress());
            announcedIds.add(peer.getId().toStringUtf8());
          });
    }
  }

  /** Runs a leader's {@code request}, which adds {@code entries} or their configuration. */
  private byte[] extendLog(
      List<LogEntryProto> entries, CheckedSupplier<byte[], IOException> request)
      throws IOException {
    // Ratis acknowledges a request with the first index of a pending one without appending it,
    // even if a new leader sent other entries.
    synchronized (appendLock) {
      if (!isCaughtUp && !guard.isCaughtUp(getStatus().lastEntry())) {
        // Ratis returns to an earlier configuration when entries follow a snapshot's later one.
        electionGate.pauseIfOnlyVoter(directory.listInitialConfigurations());
        electionGate.pauseIfOnlyVoter(entries);
      }
      try {
        return request.get();
      } finally {
        if (electionGate.isPaused() && guard.isCaughtUp(getStatus().lastEntry())) {
          electionGate.resumeElections();
        }
      }
    }
  }

  /** Returns the least commit index of all members, which the leader sends with its entries. */
  private long findReplicatedIndex() {
    Collection<CommitInfoProto> commits =
        division instanceof RaftServer.Division current ? current.getCommitInfos() : List.of();
    return commits.size() < getVoters().ids().size()
        ? RaftLog.INVALID_LOG_INDEX
        : commits.stream().mapToLong(CommitInfoProto::getCommitIndex).min().orElseThrow();
  }

  private PeerStatus getStatus() throws IOException {
    RaftServer.Division current = division;
    if (current == null) {
      throw new IOException("The Raft log of " + options.nodeId() + " is not loaded yet");
    }
    boolean hasLostLog = directory.isLost();
    boolean hasLostVote = directory.isVoteLost();
    TermIndex lastEntry = current.getRaftLog().getLastEntryTermIndex();
    if (lastEntry == null) {
      SnapshotInfo snapshot = current.getStateMachine().getLatestSnapshot();
      lastEntry = snapshot == null ? PeerStatus.EMPTY_LOG : snapshot.getTermIndex();
    }
    DivisionInfo info = current.getInfo();
    return new PeerStatus(
        info.getCurrentTerm(),
        lastEntry,
        info.isLeader(),
        info.getLeaderId() != null,
        hasLostLog,
        hasLostVote,
        guard.hasRecovered(),
        directory.isCopy(),
        stateMachine.getHistory());
  }

  void append(Supplier<byte[]> encoder) {
    String leaderId = getLeaderId();
    if (leaderId == null || !rollbackDetector.mayAppend() || isJvmShuttingDown()) {
      return;
    }
    executeUnlessClosed(
        () -> {
          try {
            byte[] entry = encoder.get();
            if (leaderId.equals(options.nodeId())) {
              submitEntry(entry);
            } else {
              transport.call(leaderId, new RaftRequest(RaftRequest.Kind.FORWARD_ENTRY, entry));
            }
          } catch (IOException e) {
            LOG.debug("Cannot append through leader {}", leaderId, e);
          }
        });
  }

  /**
   * Libraries' shutdown hooks stop their thread pools, and the errors that follow must not be
   * logged as the outcomes of jobs. A hook of our own could run after theirs.
   */
  private static boolean isJvmShuttingDown() {
    try {
      Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
      return false;
    } catch (IllegalStateException _) {
      return true;
    }
  }

  private void submitEntry(byte[] entry) throws IOException {
    var _ =
        server.submitClientRequestAsync(
            RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(GROUP_ID)
                .setCallId(nextCallId.incrementAndGet())
                .setMessage(Message.valueOf(ByteString.copyFrom(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build());
  }

  void deferCandidacy(boolean isDeferred) {
    isCandidacyDeferred = isDeferred;
  }

  void transferLeadership(String successorId) {
    executeUnlessClosed(
        () -> {
          try {
            server.transferLeadership(
                new TransferLeadershipRequest(
                    clientId,
                    server.getId(),
                    GROUP_ID,
                    nextCallId.incrementAndGet(),
                    RaftPeerId.valueOf(successorId),
                    PEER_TIMEOUT_MILLIS));
          } catch (IOException e) {
            LOG.warn("Cannot transfer the leadership to {}", successorId, e);
          }
        });
  }

  boolean isClosed() {
    return executor.isShutdown();
  }

  private void executeUnlessClosed(Runnable action) {
    try {
      executor.execute(action);
    } catch (RejectedExecutionException e) {
      LOG.debug("The Raft server of {} is closed", options.nodeId(), e);
    }
  }

  private void requestSnapshot() {
    executeUnlessClosed(
        () ->
            SnapshotRequests.sendRequest(
                () ->
                    server.snapshotManagement(
                        SnapshotManagementRequest.newCreate(
                            clientId,
                            server.getId(),
                            GROUP_ID,
                            nextCallId.incrementAndGet(),
                            SNAPSHOT_TIMEOUT_MILLIS,
                            /* creationGap= */ 1))));
  }

  @Nullable String getLeaderId() {
    RaftServer.Division current = division;
    RaftPeerId leaderId = current == null ? null : current.getInfo().getLeaderId();
    return leaderId == null ? null : leaderId.toString();
  }

  boolean isResponsive(String memberId) {
    return memberId.equals(options.nodeId()) || rpc.hasReplied(memberId, PEER_TIMEOUT_MILLIS);
  }

  /** Returns why this server will never write again, or null. */
  @Nullable String findFailure() {
    if (rollbackDetector.findReason() instanceof String reason) {
      return reason;
    }
    if (stateMachine.getLogFailure() instanceof Throwable failure) {
      return failure.toString();
    }
    // After a failed write of its vote, Ratis remains a candidate that never asks for votes. A
    // candidate writes outside the server's lock, so only time tells that from a pending write.
    if (voteProgress.isStalled()) {
      return "the term and vote were not stored";
    }
    // A state that has entries of one log could not continue with another.
    if (consumedIndex.get() == RaftLog.INVALID_LOG_INDEX && directory.isReplaced()) {
      return options.directory() + " was replaced";
    }
    RaftServer.Division current = division;
    return current == null || current.getInfo().isAlive() ? null : "the Raft server has stopped";
  }

  /** Call every {@link RaftNode#CHECK_INTERVAL}, on the thread that calls {@link #findFailure}. */
  void checkWriteProgress() throws IOException {
    RaftServer.Division current = requireNonNull(division);
    try {
      requireNonNull(electionBackoff)
          .updateTimeouts(current.getInfo().getCurrentTerm() - lastProgressTerm.get());
      RaftLog log = current.getRaftLog();
      voteProgress.recordCheck(log.loadMetadata().getTerm(), current.getInfo().getCurrentTerm());
      logProgress.recordCheck(log.getFlushIndex(), log.getNextIndex() - 1);
    } catch (IllegalStateException closed) {
      return; // Ratis has stopped itself, which findFailure reports.
    }
    isLogStalled = logProgress.isStalled();
    if (getLeaderId() != null) {
      leaderLostAtNanos = null;
    } else if (leaderLostAtNanos == null) {
      leaderLostAtNanos = System.nanoTime();
    }
  }

  /**
   * Keeps a second copy of the log and the attachments exactly while this member is the only voter.
   * Call on the thread that closes a failed member.
   */
  void maintainMirrors() throws IOException {
    RaftServer.Division current = requireNonNull(division);
    LogMirror mirror = directory.getMirror();
    if (getVoters().getAllIds().size() > 1) {
      attachments.setMirrored(false);
      if (mirror.isActive()) {
        mirror.deleteMirror();
      }
    } else if (current.getInfo().isLeader()) {
      attachments.setMirrored(true);
      if (!mirror.isActive() && System.nanoTime() - nextMirrorAttemptNanos >= 0) {
        long startNanos = System.nanoTime();
        mirror.rebuildFrom(current);
        // No entry is applied during an attempt, so failing ones get a tenth of the time at most.
        nextMirrorAttemptNanos =
            startNanos
                + Math.max(MIRROR_RETRY_INTERVAL.toNanos(), 10 * (System.nanoTime() - startNanos));
      }
    }
  }

  boolean isCaughtUp() {
    return isCaughtUp;
  }

  /** Closes the server, and lets the next start prove that the directory is current. */
  void closeCleanly() throws IOException {
    try {
      Voters voters = getVoters();
      if (division != null
          && !voters.isJoint()
          && voters.ids().size() == RejoinGuard.WITNESSED_CLUSTER_SIZE) {
        writeShutdownMarker();
      }
    } finally {
      close();
    }
  }

  /**
   * The marker precedes Ratis's close, which can outlast the process. Behind the fence, the
   * directory already has all that this member has acknowledged.
   */
  private void writeShutdownMarker() throws IOException {
    String witnessId = findFailure() == null ? findWitness() : null;
    isFenced = true;
    // A start that has not rejoined leaves the directory as the previous incarnation left it.
    boolean isCurrent =
        isCaughtUp || guard.isDiskCurrent() || (isWitnessed && !guard.hasRecovered());
    if (witnessId != null && isCurrent && waitForFlush()) {
      new ShutdownMarker(incarnation, witnessId).writeFile(options.directory());
    } else {
      LOG.info(
          "The next start of {} may need both peers (witness: {}, log verified: {}, failure: {})",
          options.nodeId(),
          witnessId,
          isCurrent,
          findFailure());
    }
  }

  /** A leader still commits the entries that a follower has stored once it has flushed them. */
  private boolean waitForFlush() {
    RaftLog log = requireNonNull(division).getRaftLog();
    long deadlineNanos = System.nanoTime() + FLUSH_TIMEOUT.toNanos();
    while (findFailure() == null && System.nanoTime() - deadlineNanos < 0) {
      if (!requireNonNull(division).getInfo().isLeader()
          || log.getFlushIndex() >= log.getNextIndex() - 1) {
        return true;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(RECOVERY_RETRY_MILLIS));
    }
    return false;
  }

  /**
   * Returns the first peer that replies, or else the last one that was heard. A wrong choice only
   * delays the next start: a peer confirms nothing that it has not recorded.
   */
  private @Nullable String findWitness() {
    List<Callable<String>> calls =
        getVoters().ids().stream()
            .filter(id -> !id.equals(options.nodeId()))
            .<Callable<String>>map(
                id ->
                    () -> {
                      requestStatus(id);
                      return id;
                    })
            .toList();
    try {
      return executor.invokeAny(calls, WITNESS_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException | RejectedExecutionException e) {
      LOG.debug("No peer replies at the shutdown of {}", options.nodeId(), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return lastContactId;
  }

  @Override
  public void close() throws IOException {
    executor.shutdownNow();
    try (closeWatchdog) {
      server.close();
    }
  }
}
