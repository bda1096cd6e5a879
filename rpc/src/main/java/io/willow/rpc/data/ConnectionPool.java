package io.willow.rpc.data;

import static java.util.Objects.requireNonNull;

import io.willow.rpc.WorkerAddress;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A node's outgoing data connections. Each is leased for one request. The number of idle ones is
 * bounded, so connections grow with the running tasks and not with the cluster. Thread-safe.
 */
public final class ConnectionPool {
  /** Several for each worker of the same group and for each replica partner. */
  private static final int MIN_IDLE_LIMIT = 128;

  /** An idle connection takes some KB of heap at both ends, so large workers keep thousands. */
  private static final int LARGE_IDLE_LIMIT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 18, MIN_IDLE_LIMIT, 4096);

  /** Servers close a connection that is idle for this long. A TLS handshake costs 4 to 16 ms. */
  public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

  private static final long MAX_IDLE_NANOS = IDLE_TIMEOUT.toNanos() * 3 / 4;

  private static final long ABORT_DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Larger windows of a hundred fetches overflow a link's queue. See journal/shuffle-network.md.
   */
  private static final int SOCKET_BUFFER_BYTES = 256 << 10;

  private static final int SMALL_SOCKET_BUFFER_BYTES = 128 << 10;

  private record IdleConnection(WorkerAddress worker, Connection connection, long sinceNanos) {}

  private final Transport transport;
  private final boolean usesSmallBuffers;
  private final Set<Lease> leases = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> leaseCounts = new ConcurrentHashMap<>();
  private final Map<String, Long> lastAbortNanos = new ConcurrentHashMap<>();

  // Guarded by this. Both have the same connections, with the longest idle one first.
  private final SequencedSet<IdleConnection> idleConnections = new LinkedHashSet<>();
  private final Map<WorkerAddress, ArrayDeque<IdleConnection>> idleByWorker = new HashMap<>();

  /** {@code usesSmallBuffers} halves the socket buffers, and fixes them within the host too. */
  public ConnectionPool(Transport transport, boolean usesSmallBuffers) {
    this.transport = transport;
    this.usesSmallBuffers = usesSmallBuffers;
  }

  /** Applies the worker's socket buffer budget to a data connection of either direction. */
  public void limitSocketBuffers(Connection connection) throws IOException {
    if (usesSmallBuffers) {
      connection.setSocketBufferBytes(SMALL_SOCKET_BUFFER_BYTES);
    } else if (!connection.isWithinHost()) {
      connection.setSocketBufferBytes(SOCKET_BUFFER_BYTES);
    }
  }

  /** Returns a lease that is not connected yet. Never blocks. */
  public Lease newLease(WorkerAddress worker) {
    Lease lease = new Lease(worker);
    leases.add(lease);
    leaseCounts.merge(worker.id(), 1, Integer::sum);
    Long abortNanos = lastAbortNanos.get(worker.id());
    if (abortNanos != null && System.nanoTime() - abortNanos < ABORT_DURATION_NANOS) {
      lease.close();
    }
    return lease;
  }

  Iterable<Lease> getLeases() {
    return leases;
  }

  public int getLeaseCount(String workerId) {
    return leaseCounts.getOrDefault(workerId, 0);
  }

  /** Fails the transfers with {@code workerId} that are in progress or start in the next 2 s. */
  public void abortTransfers(String workerId) {
    lastAbortNanos.put(workerId, System.nanoTime());
    for (Lease lease : leases) {
      if (lease.worker.id().equals(workerId)) {
        lease.close();
      }
    }
  }

  public synchronized boolean hasIdleConnection(WorkerAddress worker) {
    return idleByWorker.containsKey(worker);
  }

  private synchronized @Nullable Connection takeIdleConnection(WorkerAddress worker) {
    while (!idleConnections.isEmpty()
        && System.nanoTime() - idleConnections.getFirst().sinceNanos > MAX_IDLE_NANOS) {
      removeIdleConnection(idleConnections.getFirst()).close();
    }
    while (idleByWorker.get(worker) instanceof ArrayDeque<IdleConnection> candidates) {
      Connection connection = removeIdleConnection(candidates.getLast());
      if (connection.isReusable()) {
        return connection;
      }
      connection.close();
    }
    return null;
  }

  private synchronized Connection removeIdleConnection(IdleConnection idle) {
    idleConnections.remove(idle);
    ArrayDeque<IdleConnection> ofWorker = requireNonNull(idleByWorker.get(idle.worker));
    ofWorker.removeLastOccurrence(idle);
    if (ofWorker.isEmpty()) {
      idleByWorker.remove(idle.worker);
    }
    return idle.connection;
  }

  private synchronized void addIdleConnection(WorkerAddress worker, Connection connection) {
    IdleConnection idle = new IdleConnection(worker, connection, System.nanoTime());
    idleConnections.addLast(idle);
    idleByWorker.computeIfAbsent(worker, _ -> new ArrayDeque<>()).addLast(idle);
    if (idleConnections.size() > (usesSmallBuffers ? MIN_IDLE_LIMIT : LARGE_IDLE_LIMIT)) {
      removeIdleConnection(idleConnections.getFirst()).close();
    }
  }

  /**
   * The use of one connection at a time to one worker. Any thread may close it to abort that use.
   */
  public final class Lease implements AutoCloseable {
    private final WorkerAddress worker;
    private final AtomicReference<@Nullable Connection> current = new AtomicReference<>();
    private volatile boolean isClosed;

    private Lease(WorkerAddress worker) {
      this.worker = worker;
    }

    WorkerAddress getWorker() {
      return worker;
    }

    @Nullable Connection getConnection() {
      return current.get();
    }

    /** Sends {@code request}. A repeated call replaces the failed connection by a new one. */
    public Connection sendRequest(DataRequest request) throws IOException {
      checkNotClosed();
      Connection connection = closeCurrent() ? null : takeIdleConnection(worker);
      if (connection == null) {
        connection = transport.connect(worker.host(), worker.port(), this::setCurrent);
        limitSocketBuffers(connection);
      } else {
        setCurrent(connection);
      }
      connection.writeMessage(DataRequest.CODEC, request);
      return connection;
    }

    private void setCurrent(Connection connection) {
      current.set(connection);
      if (isClosed) {
        closeCurrent();
      }
    }

    private boolean closeCurrent() {
      Connection connection = current.getAndSet(null);
      if (connection != null) {
        connection.close();
      }
      return connection != null;
    }

    private void checkNotClosed() throws IOException {
      if (isClosed) {
        throw new IOException("The transfer with " + worker + " was aborted");
      }
    }

    /** Returns the connection to the pool. The whole response must have been read. */
    public void recycle() {
      Connection connection = current.getAndSet(null);
      if (connection != null) {
        addIdleConnection(worker, connection);
      }
    }

    @Override
    public void close() {
      isClosed = true;
      if (leases.remove(this)) {
        leaseCounts.computeIfPresent(worker.id(), (_, count) -> count == 1 ? null : count - 1);
      }
      closeCurrent();
    }
  }
}
