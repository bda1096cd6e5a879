package io.willow.connector.hive;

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
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The metastore's exclusive lock of a table, as Iceberg's own catalog takes it for a commit. */
record TableLock(Metastore metastore, TableKey key, String agent) implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TableLock.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  static TableLock acquireLock(Metastore metastore, TableKey key, JobContext job) {
    TableLock lock = new TableLock(metastore, key, "Willow-" + job.id());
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

  private void awaitLock() {
    LockComponent component =
        new LockComponent(LockType.EXCLUSIVE, LockLevel.TABLE, key.database());
    component.setTablename(key.table());
    component.setOperationType(DataOperationType.NO_TXN);
    LockRequest request =
        new LockRequest(List.of(component), metastore.client().getUser(), "willow");
    request.setAgentInfo(agent);
    AtomicReference<LockResponse> reply = new AtomicReference<>();
    metastore.client().runUpdate(key, thrift -> reply.set(thrift.lock(request)));
    LockResponse response = requireNonNull(reply.get());
    long lockId = response.getLockid();
    // A repetition of the request waits behind the original.
    if (response.getState() != LockState.ACQUIRED) {
      listLockIds().stream().filter(id -> id != lockId).forEach(this::releaseLock);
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

  private List<Long> listLockIds() {
    ShowLocksRequest request = new ShowLocksRequest();
    request.setDbname(key.database());
    request.setTablename(key.table());
    return metastore.client().runQuery(key, thrift -> thrift.showLocks(request).getLocks()).stream()
        .filter(lock -> agent.equals(lock.getAgentInfo()))
        .map(ShowLocksResponseElement::getLockid)
        .toList();
  }

  private void releaseLock(long id) {
    metastore.applyUpdate(
        key, thrift -> thrift.unlock(new UnlockRequest(id)), () -> !listLockIds().contains(id));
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
