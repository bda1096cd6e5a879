package io.willow.connector.hive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.trino.hive.thrift.metastore.CheckLockRequest;
import io.trino.hive.thrift.metastore.DataOperationType;
import io.trino.hive.thrift.metastore.LockComponent;
import io.trino.hive.thrift.metastore.LockLevel;
import io.trino.hive.thrift.metastore.LockRequest;
import io.trino.hive.thrift.metastore.LockResponse;
import io.trino.hive.thrift.metastore.LockState;
import io.trino.hive.thrift.metastore.LockType;
import io.trino.hive.thrift.metastore.ShowLocksRequest;
import io.trino.hive.thrift.metastore.ShowLocksResponseElement;
import io.trino.hive.thrift.metastore.UnlockRequest;
import io.willow.columnar.WillowException;
import io.willow.spi.JobContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The metastore's exclusive lock of a table, as Iceberg's own catalog takes it for a commit.
 *
 * @param host names the version that the holder replaces; see {@link #formatHost}
 */
record TableLock(Metastore metastore, TableKey key, String agent, String host)
    implements AutoCloseable {
  private static final String HOST_PREFIX = "willow-";
  private static final Logger LOG = LoggerFactory.getLogger(TableLock.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  static TableLock acquireLock(
      Metastore metastore, TableKey key, JobContext job, String baseLocation) {
    TableLock lock = new TableLock(metastore, key, "Willow-" + job.id(), formatHost(baseLocation));
    // An earlier attempt of the job may have left one.
    lock.releaseLocks();
    try {
      lock.awaitLock();
      return lock;
    } catch (RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  private static String formatHost(String metadataLocation) {
    return HOST_PREFIX + UUID.nameUUIDFromBytes(metadataLocation.getBytes(UTF_8));
  }

  private void awaitLock() {
    LockComponent component =
        new LockComponent(LockType.EXCLUSIVE, LockLevel.TABLE, key.database());
    component.setTablename(key.table());
    component.setOperationType(DataOperationType.NO_TXN);
    LockRequest request = new LockRequest(List.of(component), metastore.client().getUser(), host);
    request.setAgentInfo(agent);
    AtomicReference<LockResponse> reply = new AtomicReference<>();
    metastore.client().runUpdate(key, thrift -> reply.set(thrift.lock(request)));
    LockResponse response = requireNonNull(reply.get());
    long lockId = response.getLockid();
    if (response.getState() != LockState.ACQUIRED) {
      releaseDelayedLocks(lockId);
    }
    for (Instant deadline = Instant.now().plus(TIMEOUT);
        response.getState() != LockState.ACQUIRED; ) {
      if (response.getState() != LockState.WAITING || Instant.now().isAfter(deadline)) {
        String message = "Another program holds the metastore's lock of table " + key;
        throw new UncheckedIOException(message, new IOException(message));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      response =
          metastore
              .client()
              .runQuery(key, thrift -> thrift.checkLock(new CheckLockRequest(lockId)));
    }
  }

  /**
   * Releases this job's other locks, and those that an ended job's delayed request has taken. A
   * holder commits nothing once another version has followed its base, so it needs no lock then.
   */
  private void releaseDelayedLocks(long ownId) {
    // In this order, no listed lock has a later base than the current version.
    List<ShowLocksResponseElement> locks = listLocks();
    String currentHost = formatHost(IcebergEntry.getMetadataLocation(metastore.findTable(key)));
    locks.stream()
        .filter(
            lock ->
                agent.equals(lock.getAgentInfo())
                    ? lock.getLockid() != ownId
                    : String.valueOf(lock.getHostname()).matches(HOST_PREFIX + "[\\p{XDigit}-]{36}")
                        && !lock.getHostname().equals(currentHost)
                        && lock.getState() == LockState.ACQUIRED)
        .forEach(lock -> releaseLock(lock.getLockid()));
  }

  private List<ShowLocksResponseElement> listLocks() {
    ShowLocksRequest request = new ShowLocksRequest();
    request.setDbname(key.database());
    request.setTablename(key.table());
    return metastore.client().runQuery(key, thrift -> thrift.showLocks(request).getLocks());
  }

  private List<Long> listLockIds() {
    return listLocks().stream()
        .filter(lock -> agent.equals(lock.getAgentInfo()))
        .map(ShowLocksResponseElement::getLockid)
        .toList();
  }

  private void releaseLock(long id) {
    try {
      metastore.client().runUpdate(key, thrift -> thrift.unlock(new UnlockRequest(id)));
    } catch (WillowException | UncheckedIOException e) {
      if (listLocks().stream().anyMatch(lock -> lock.getLockid() == id)) {
        throw e;
      }
    }
  }

  private void releaseLocks() {
    listLockIds().forEach(this::releaseLock);
  }

  /** A failure is retried by the commit's recovery, since the lock would block other engines. */
  @Override
  public void close() {
    try {
      releaseLocks();
    } catch (WillowException e) {
      LOG.warn("Cannot release the lock of table {}", key, e);
    }
  }
}
