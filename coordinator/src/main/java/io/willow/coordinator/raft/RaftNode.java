package io.willow.coordinator.raft;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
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
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of the coordinators' Raft group: an embedded Ratis server over opaque entries. */
public final class RaftNode implements AutoCloseable {
  /** The largest entry that {@link #append} accepts. */
  public static final int MAX_ENTRY_BYTES = 7 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);
  private static final RaftGroupId GROUP_ID =
      RaftGroupId.valueOf(UUID.nameUUIDFromBytes("willow".getBytes(StandardCharsets.UTF_8)));
  private static final int PEER_TIMEOUT_MILLIS = 2_000;
  private static final int RECOVERY_RETRY_MILLIS = 50;
  private static final int SNAPSHOT_TIMEOUT_MILLIS = 60_000;

  /** Clients try the first member first. If it leads, their requests need no forwarding. */
  private static final Duration FIRST_MEMBER_HEAD_START = Duration.ofMillis(1_500);

  /**
   * The settings of one member.
   *
   * @param memberIds the ids of all coordinators, including {@code nodeId}
   * @param snapshotInterval the most log entries between snapshots
   */
  public record Options(
      String nodeId,
      List<String> memberIds,
      Path directory,
      int snapshotInterval,
      StartMode startMode) {}

  /** What the operator knows about the member's directory. */
  public enum StartMode {
    /** The member has never run, so a missing directory is no loss. */
    BOOTSTRAP,
    /** The directory may be missing, corrupt or out of date. */
    REJOIN,
    /**
     * An intact directory is current, so the member counts towards the majority that it waits for.
     * If a majority has lost its logs, the member accepts the longest log of all members.
     */
    FORCE_REJOIN
  }

  private final Options options;
  private final PeerTransport transport;
  private final RaftDirectory directory;
  private final RejoinGuard guard;
  private final StorageSync sync;
  private final RatisRpc rpc;
  private final RaftServer server;
  private final Object appendLock = new Object();
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong nextCallId = new AtomicLong();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private volatile RaftServer.@Nullable Division division;
  private volatile long rejoinedAtNanos = System.nanoTime();
  private volatile @Nullable String rejoinWaitReason = "Loading its log";

  public RaftNode(Options options, PeerTransport transport, LogConsumer consumer)
      throws IOException {
    this.options = options;
    this.transport = transport;
    directory = new RaftDirectory(options);
    guard =
        new RejoinGuard(options.memberIds().size(), options.startMode() == StartMode.FORCE_REJOIN);
    sync = new StorageSync(options.directory(), GROUP_ID);
    rpc = new RatisRpc(this::callPeer, guard);
    Parameters parameters = new Parameters();
    parameters.put(RatisRpcType.FACTORY_PARAMETER, rpc, RatisRpc.class);
    List<RaftPeer> peers =
        options.memberIds().stream().map(id -> RaftPeer.newBuilder().setId(id).build()).toList();
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(options.nodeId()))
            .setGroup(RaftGroup.valueOf(GROUP_ID, peers))
            .setStateMachine(
                new RatisStateMachine(
                    consumer, sync, rpc::publishCommitIndex, this::requestSnapshot))
            .setProperties(RatisSettings.createProperties(options))
            .setParameters(parameters)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
  }

  /** Loads the local snapshot and log, and starts recovery in the background. */
  public void start() throws IOException {
    directory.prepareFiles();
    server.start();
    division = server.getDivision(GROUP_ID);
    executor.execute(this::recover);
  }

  private void recover() {
    try {
      for (int round = 1; !tryRejoin(); round++) {
        if (round % 200 == 0) {
          LOG.warn("{}", rejoinWaitReason);
        }
        Thread.sleep(RECOVERY_RETRY_MILLIS);
      }
      while (directory.isLost()) {
        Thread.sleep(RECOVERY_RETRY_MILLIS);
        TermIndex applied =
            server.getDivision(GROUP_ID).getStateMachine().getLastAppliedTermIndex();
        if (guard.isCaughtUp(applied)) {
          directory.markRecovered();
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot record that the log of {} has been recovered", options.nodeId(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean tryRejoin() throws InterruptedException {
    RaftRequest request = new RaftRequest(RaftRequest.Kind.GET_STATUS, new byte[0]);
    List<String> peerIds =
        options.memberIds().stream().filter(id -> !id.equals(options.nodeId())).toList();
    List<Future<PeerStatus>> calls =
        executor.invokeAll(
            peerIds.stream()
                .<Callable<PeerStatus>>map(
                    id -> () -> PeerStatus.decode(transport.call(id, request)))
                .toList());
    Map<String, PeerStatus> reports = new TreeMap<>();
    for (int index = 0; index < calls.size(); index++) {
      if (calls.get(index).state() == Future.State.SUCCESS) {
        reports.put(peerIds.get(index), calls.get(index).resultNow());
      }
    }
    rejoinedAtNanos = System.nanoTime();
    if (guard.tryRecover(List.copyOf(reports.values()), directory.isLost())) {
      LOG.info("Joined the Raft group after comparing with {}", reports);
      rejoinWaitReason = null;
      return true;
    }
    StringJoiner reason =
        new StringJoiner(
            ", ", "Cannot verify its log: ", ". See 'A coordinator waits' in docs/operations.md");
    if (directory.isLost()) {
      reason.add(options.nodeId() + " has lost its log");
    }
    for (String peerId : peerIds) {
      PeerStatus report = reports.get(peerId);
      if (report == null || report.hasLostLog()) {
        reason.add(peerId + (report == null ? " does not answer" : " has lost its log"));
      }
    }
    rejoinWaitReason = reason.toString();
    return false;
  }

  /** A candidate's vote for itself must be durable before it counts the votes of others. */
  private byte[] callPeer(String peerId, RaftRequest request) throws IOException {
    if (request.kind() == RaftRequest.Kind.REQUEST_VOTE) {
      if (!options.nodeId().equals(options.memberIds().getFirst())
          && System.nanoTime() - rejoinedAtNanos < FIRST_MEMBER_HEAD_START.toNanos()) {
        throw new IOException(options.nodeId() + " leaves the first election to the first member");
      }
      sync.syncLogDirectory();
    }
    return transport.call(peerId, request);
  }

  /** Returns why this node takes no part in Raft yet, or null if it does. */
  public @Nullable String getRejoinWaitReason() {
    return rejoinWaitReason;
  }

  /** Serves a request that a peer sent through its {@link PeerTransport}. */
  public byte[] handleRequest(RaftRequest request) throws IOException {
    byte[] payload = request.payload();
    return switch (request.kind()) {
      case REQUEST_VOTE -> {
        RequestVoteRequestProto vote = RequestVoteRequestProto.parseFrom(payload);
        guard.checkVote(
            vote.getCandidateTerm(),
            TermIndex.valueOf(vote.getCandidateLastEntry()),
            vote.getPreVote());
        byte[] reply = server.requestVote(vote).toByteArray();
        sync.syncLogDirectory();
        yield reply;
      }
      case APPEND_ENTRIES -> {
        AppendEntriesRequestProto append = AppendEntriesRequestProto.parseFrom(payload);
        guard.checkLeader(append.getLeaderTerm());
        yield appendEntries(append);
      }
      case INSTALL_SNAPSHOT -> {
        InstallSnapshotRequestProto install = InstallSnapshotRequestProto.parseFrom(payload);
        guard.checkLeader(install.getLeaderTerm());
        // Ratis would drop the second request to reload, and never apply an entry again.
        if (server.getDivision(GROUP_ID).getStateMachine().getLifeCycleState()
            != LifeCycle.State.RUNNING) {
          throw new IOException(options.nodeId() + " is still loading the previous snapshot");
        }
        yield server.installSnapshot(install).toByteArray();
      }
      case START_ELECTION ->
          server
              .startLeaderElection(StartLeaderElectionRequestProto.parseFrom(payload))
              .toByteArray();
      case GET_STATUS -> getStatus().encode();
      case FORWARD_ENTRY -> {
        submitEntry(payload);
        yield new byte[0];
      }
    };
  }

  private byte[] appendEntries(AppendEntriesRequestProto request) throws IOException {
    if (request.getEntriesCount() == 0) {
      return server.appendEntries(request).toByteArray();
    }
    // Ratis acknowledges a request with the first index of a pending one without appending it,
    // even if a new leader sent other entries.
    synchronized (appendLock) {
      return server.appendEntries(request).toByteArray();
    }
  }

  private PeerStatus getStatus() throws IOException {
    RaftServer.Division current = division;
    if (current == null) {
      throw new IOException("The Raft log of " + options.nodeId() + " is not loaded yet");
    }
    boolean hasLostLog = directory.isLost();
    TermIndex lastEntry = current.getRaftLog().getLastEntryTermIndex();
    if (lastEntry == null) {
      SnapshotInfo snapshot = current.getStateMachine().getLatestSnapshot();
      lastEntry = snapshot == null ? PeerStatus.EMPTY_LOG : snapshot.getTermIndex();
    }
    DivisionInfo info = current.getInfo();
    return new PeerStatus(
        info.getCurrentTerm(), lastEntry, info.isLeader(), info.getLeaderId() != null, hasLostLog);
  }

  /**
   * Tries once, without blocking, to encode an entry and append it through the current leader. The
   * caller learns of success from {@link LogConsumer#applyEntry} and retries otherwise.
   */
  public void append(Supplier<byte[]> encoder) {
    String leaderId = getLeaderId();
    if (leaderId == null || isJvmShuttingDown()) {
      return;
    }
    executor.execute(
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

  private void requestSnapshot() {
    executor.execute(
        () -> {
          try {
            server.snapshotManagement(
                SnapshotManagementRequest.newCreate(
                    clientId,
                    server.getId(),
                    GROUP_ID,
                    nextCallId.incrementAndGet(),
                    SNAPSHOT_TIMEOUT_MILLIS,
                    /* creationGap= */ 1));
          } catch (IOException e) {
            LOG.warn("Cannot take a snapshot", e);
          }
        });
  }

  public @Nullable String getLeaderId() {
    RaftServer.Division current = division;
    RaftPeerId leaderId = current == null ? null : current.getInfo().getLeaderId();
    return leaderId == null ? null : leaderId.toString();
  }

  /** On the leader, returns whether {@code memberId} is this node or a responsive follower. */
  public boolean isResponsive(String memberId) {
    return memberId.equals(options.nodeId()) || rpc.hasReplied(memberId, PEER_TIMEOUT_MILLIS);
  }

  /** Returns true once Ratis has stopped itself, for example after a log write error. */
  public boolean hasStopped() {
    RaftServer.Division current = division;
    return current != null && !current.getInfo().isAlive();
  }

  @Override
  public void close() throws IOException {
    executor.shutdownNow();
    server.close();
  }
}
