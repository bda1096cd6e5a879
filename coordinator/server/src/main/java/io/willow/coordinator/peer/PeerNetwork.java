package io.willow.coordinator.peer;

import io.willow.coordinator.raft.PeerTransport;
import io.willow.coordinator.raft.RaftRequest;
import io.willow.rpc.CoordinatorAddress;
import io.willow.rpc.CoordinatorMember.Phase;
import io.willow.rpc.KnownCoordinators;
import io.willow.rpc.codec.FeatureLevelException;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.RpcServer;
import io.willow.rpc.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Request and reply between coordinators, over pooled authenticated connections. Thread-safe. */
public final class PeerNetwork implements PeerTransport {
  private static final RecordCodec<PeerRequest> REQUEST_CODEC = RecordCodec.of(PeerRequest.class);
  private static final RecordCodec<PeerReply> REPLY_CODEC = RecordCodec.of(PeerReply.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final long BROADCAST_TIMEOUT_MILLIS = 500;
  private static final int MAX_IDLE_CONNECTIONS = 4;

  /** Well below the time after which the server closes an idle connection. */
  private static final long MAX_IDLE_NANOS = Transport.DEFAULT_TIMEOUT.toNanos() / 2;

  /** Serves requests from other coordinators. */
  public interface Handler {
    PeerReply handleRequest(PeerRequest request) throws IOException;
  }

  private record IdleConnection(Connection connection, long sinceNanos) {}

  private record Peer(CoordinatorAddress address, BlockingQueue<IdleConnection> idleConnections) {}

  private final Transport transport;
  private final String nodeId;
  private final KnownCoordinators coordinators;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();

  public PeerNetwork(Transport transport, String nodeId, KnownCoordinators coordinators) {
    this.transport = transport;
    this.nodeId = nodeId;
    this.coordinators = coordinators;
    coordinators.addSubscriber(
        known -> known.members().forEach(member -> addPeer(member.address())));
  }

  @Override
  public void addPeer(String address) {
    try {
      addPeer(CoordinatorAddress.parse(address));
    } catch (IllegalArgumentException damaged) {
      // Ratis stores its configuration without a checksum. The replicated state has the address
      // too.
    }
  }

  private void addPeer(CoordinatorAddress address) {
    peers.computeIfAbsent(
        address.id(), _ -> new Peer(address, new LinkedBlockingQueue<>(MAX_IDLE_CONNECTIONS)));
  }

  public RpcServer listen(String host, int port, Handler handler) throws IOException {
    return transport.listen(
        host,
        port,
        connection -> {
          while (connection.isOpen()) {
            PeerRequest request = connection.readMessage(REQUEST_CODEC);
            PeerReply reply;
            try {
              reply = handler.handleRequest(request);
            } catch (IOException | RuntimeException e) {
              reply = new PeerReply.Failure(e.toString());
            }
            connection.writeMessage(REPLY_CODEC, reply);
          }
        });
  }

  @Override
  public byte[] call(String peerId, RaftRequest request) throws IOException {
    if (!(peers.get(peerId) instanceof Peer peer)) {
      throw new IOException("The address of " + peerId + " is not known yet");
    }
    try {
      return ((PeerReply.Raft) sendRequest(peer, new PeerRequest.Raft(request))).payload();
    } catch (FeatureLevelException e) {
      throw new IOException(peerId + " runs an earlier release: " + e.getMessage(), e);
    }
  }

  /** Returns the replies of the other coordinators that answer promptly and successfully. */
  public <T extends PeerReply> List<T> broadcastRequest(PeerRequest request, Class<T> replyType) {
    List<CompletableFuture<PeerReply>> replies = new ArrayList<>();
    for (Peer peer : peers.values()) {
      String peerId = peer.address().id();
      if (peerId.equals(nodeId) || coordinators.get().hasPhase(peerId, Phase.REMOVED)) {
        continue;
      }
      replies.add(
          CompletableFuture.supplyAsync(
                  () -> {
                    try {
                      return sendRequest(peer, request);
                    } catch (IOException e) {
                      return new PeerReply.Failure(e.toString());
                    }
                  },
                  Thread::startVirtualThread)
              .completeOnTimeout(
                  new PeerReply.Failure("timeout"),
                  BROADCAST_TIMEOUT_MILLIS,
                  TimeUnit.MILLISECONDS));
    }
    return replies.stream()
        .map(CompletableFuture::join)
        .filter(replyType::isInstance)
        .map(replyType::cast)
        .toList();
  }

  private PeerReply sendRequest(Peer peer, PeerRequest request) throws IOException {
    Connection connection = acquireConnection(peer);
    boolean isPooled = false;
    try {
      connection.writeMessage(REQUEST_CODEC, request);
      PeerReply reply = connection.readMessage(REPLY_CODEC);
      isPooled = peer.idleConnections().offer(new IdleConnection(connection, System.nanoTime()));
      if (reply instanceof PeerReply.Failure failure) {
        throw new IOException(peer.address().id() + " answered: " + failure.message());
      }
      return reply;
    } catch (FeatureLevelException e) {
      throw new IOException(peer.address().id() + " runs an earlier release: " + e.getMessage(), e);
    } finally {
      if (!isPooled) {
        connection.close();
      }
    }
  }

  private Connection acquireConnection(Peer peer) throws IOException {
    for (IdleConnection idle; (idle = peer.idleConnections().poll()) != null; ) {
      if (System.nanoTime() - idle.sinceNanos() < MAX_IDLE_NANOS) {
        return idle.connection();
      }
      idle.connection().close();
    }
    return transport.connect(
        peer.address().host(),
        peer.address().raftPort(),
        connection -> connection.setTimeout(CALL_TIMEOUT));
  }
}
