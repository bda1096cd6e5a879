package io.willow.connect.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import io.willow.connect.plan.ConnectFormat;
import io.willow.connect.plan.PlanErrors;
import io.willow.connect.plan.SessionLog;
import io.willow.connect.plan.SessionReplay;
import io.willow.sql.logical.Lists;
import io.willow.sql.script.CacheScope;
import io.willow.sql.script.CacheTracker;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.Session;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.StorageLevel;
import org.jspecify.annotations.Nullable;

/**
 * A client's session on this coordinator. Its settings and views are replicated, so it continues on
 * any coordinator; only its running queries are local.
 */
final class ConnectSession {
  private static final String STATE_PREFIX = ConnectFormat.NAME + ConnectFormat.VERSION + ":";
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);
  private static final int MAX_OPERATIONS = 1_000;

  /** Spark's default. No level changes how Willow stores the rows. */
  static final StorageLevel DEFAULT_STORAGE_LEVEL =
      StorageLevel.newBuilder()
          .setUseDisk(true)
          .setUseMemory(true)
          .setDeserialized(true)
          .setReplication(1)
          .build();

  record CacheChange(CachedViews before, CachedViews after) {}

  final String id;

  /** Held while a job stores a cache, so that a write's later effect on that cache is not lost. */
  final Object cacheStorageLock = new Object();

  /** Equal on all coordinators, since the client closes its session if this changes. */
  final String serverSideId;

  /** What cache() has been called on, by its name in {@link CachedViews}. Not replicated. */
  final Map<String, StorageLevel> storageLevels = new ConcurrentHashMap<>();

  private final ConnectBackend backend;
  private final Map<String, Operation> operations = new ConcurrentHashMap<>();
  private volatile long usedAtNanos;

  ConnectSession(String id, ConnectBackend backend) {
    this.id = id;
    this.backend = backend;
    serverSideId = UUID.nameUUIDFromBytes(id.getBytes(UTF_8)).toString();
  }

  static String checkUuid(String id) {
    if (!id.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")) {
      throw PlanErrors.createInvalid("The id of a session or operation must be a UUID");
    }
    return id;
  }

  ConnectSession markUsed() {
    usedAtNanos = System.nanoTime();
    return this;
  }

  /** {@code observedId} is empty until the client has had a response in this session. */
  synchronized SessionLog readLog(String observedId) {
    if (backend.readSession(id) instanceof String state) {
      return SessionLog.decode(Base64.getDecoder().decode(state.substring(STATE_PREFIX.length())));
    }
    if (!observedId.isEmpty()) {
      throw RpcException.createWithCondition(
          "INVALID_HANDLE.SESSION_CHANGED",
          "Session "
              + id
              + " has been closed or has expired, with its settings and temporary views. Create a new session");
    }
    SessionLog log = SessionLog.create(UUID.randomUUID().getLeastSignificantBits());
    saveLog(log);
    return log;
  }

  SessionReplay replayLog(SessionLog log) {
    return new SessionReplay(log.entries(), backend.getDefaultSettings());
  }

  /** Returns the session without the views of DataFrames, which are costly to rebuild. */
  Session replaySettings(SessionLog log) {
    return replayLog(
            new SessionLog(
                Lists.filter(
                    log.entries(),
                    entry ->
                        !(entry instanceof Plan plan
                            && plan.getCommand().hasCreateDataframeView()))))
        .getSession();
  }

  /** Saves all {@code entries}, or none if one is invalid or does not change the session. */
  synchronized boolean tryAddEntries(String observedId, List<? extends Message> entries) {
    SessionLog log = readLog(observedId);
    CachedViews formerViews = log.getCachedViews();
    SessionReplay replay = replayLog(log);
    for (Message entry : entries) {
      if (entry instanceof Plan plan) {
        replay.checkViewIsNew(plan);
      }
      if (!replay.tryApplyEntry(entry)) {
        return false;
      }
      log = log.addEntry(entry);
    }
    createCacheTracker(replay).assignTable();
    CachedViews views = replay.getSession().getCachedViews();
    saveLog(log.withCachedViews(views));
    freeCacheTables(new CacheChange(formerViews, views));
    return true;
  }

  CacheTracker createCacheTracker(SessionReplay replay) {
    return new CacheTracker(
        replay.getSession(),
        new CacheScope(CacheOwner.SESSION, UUID.randomUUID().toString(), backend::findNameKind));
  }

  /** Replicates the effect of {@code action} on the cached views, and frees no rows. */
  synchronized CacheChange changeCaches(String observedId, Consumer<SessionReplay> action) {
    SessionLog log = readLog(observedId);
    SessionReplay replay = replayLog(log);
    action.accept(replay);
    createCacheTracker(replay).assignTable();
    CacheChange change =
        new CacheChange(log.getCachedViews(), replay.getSession().getCachedViews());
    if (!change.after.equals(change.before)) {
      saveLog(log.withCachedViews(change.after));
    }
    return change;
  }

  /** Has no effect if a concurrent request has changed the caches or may rely on {@code change}. */
  synchronized void revertCacheChange(String observedId, CacheChange change) {
    SessionLog log = readLog(observedId);
    if (log.getCachedViews().equals(change.after)
        && operations.values().stream().filter(Operation::isRunning).count() <= 1) {
      saveLog(log.withCachedViews(change.before));
    }
  }

  void freeCacheTables(CacheChange change) {
    for (CachedViews.Entry entry : change.before.entries()) {
      if (change.after.findEntry(entry.view()) == null) {
        storageLevels.remove(entry.view());
        backend.dropHiddenTable(entry.table());
      }
    }
  }

  void cacheFrame(String observedId, Relation frame, StorageLevel level) {
    changeCaches(
        observedId,
        replay -> {
          String name = replay.formatCacheName(frame);
          replay.getSession().cacheView(name, /* isLazy= */ true);
          storageLevels.put(name, level);
        });
  }

  void uncacheFrame(String observedId, Relation frame) {
    freeCacheTables(
        changeCaches(
            observedId,
            replay -> {
              String name = replay.formatCacheName(frame);
              replay.getSession().uncacheView(name);
              storageLevels.remove(name);
            }));
  }

  void clearCaches(String observedId) {
    storageLevels.clear();
    freeCacheTables(
        changeCaches(observedId, replay -> replay.getSession().setCachedViews(CachedViews.EMPTY)));
  }

  /** Returns null unless {@code frame} is cached. */
  @Nullable StorageLevel findStorageLevel(SessionLog log, Relation frame) {
    SessionReplay replay = replayLog(log);
    String name = replay.formatCacheName(frame);
    if (replay.getSession().isViewCached(name)) {
      return storageLevels.getOrDefault(name, DEFAULT_STORAGE_LEVEL);
    }
    return CachedViews.isTemporaryName(name) ? null : storageLevels.get(name);
  }

  /** Deletes the replicated session, and frees the rows of its caches. */
  synchronized void deleteLog() {
    CachedViews views =
        backend.readSession(id) == null ? CachedViews.EMPTY : readLog("").getCachedViews();
    backend.saveSession(id, "");
    freeCacheTables(new CacheChange(views, CachedViews.EMPTY));
  }

  private void saveLog(SessionLog log) {
    backend.saveSession(
        id,
        STATE_PREFIX
            + Base64.getEncoder()
                .encodeToString(
                    ConnectFormat.checkSize(log.encode(), "The session with its temporary views")));
  }

  /** A repeated request joins the operation that its first copy has started. */
  Operation startOperation(ExecutePlanRequest request) {
    if (operations.size() >= MAX_OPERATIONS) {
      throw PlanErrors.createInvalid(
          "The session has " + MAX_OPERATIONS + " unreleased operations, which is the limit");
    }
    boolean isReattachable =
        request.getRequestOptionsList().stream()
            .anyMatch(option -> option.getReattachOptions().getReattachable());
    return operations.computeIfAbsent(
        request.hasOperationId()
            ? checkUuid(request.getOperationId())
            : UUID.randomUUID().toString(),
        operationId -> {
          Operation operation =
              new Operation(operationId, this, backend, request.getTagsList(), isReattachable);
          return operation.start(
              () ->
                  new PlanExecutor(
                          this, backend, operation, request.getClientObservedServerSideSessionId())
                      .executePlan(request.getPlan()));
        });
  }

  /**
   * Another coordinator, or an earlier process, may have started the operation. If it is a logged
   * write, this waits for its job. Anything else has had no effect, so the client sends it again.
   */
  Operation reattachOperation(String operationId) {
    if (operations.get(checkUuid(operationId)) instanceof Operation operation) {
      return operation;
    }
    Operation resumed =
        new Operation(operationId, this, backend, List.of(), /* isReattachable= */ true);
    if (!backend.isWriteSubmitted(resumed.requestId)) {
      throw RpcException.createWithCondition(
          "INVALID_HANDLE.OPERATION_NOT_FOUND",
          "Operation " + operationId + " is not running here");
    }
    return operations.computeIfAbsent(
        operationId,
        _ ->
            resumed.start(
                () -> {
                  backend.awaitWrite(resumed.requestId);
                  resumed.addResponse(PlanExecutor.createEmptyCommandResult());
                }));
  }

  Optional<Operation> findOperation(String operationId) {
    return Optional.ofNullable(operations.get(operationId));
  }

  List<Operation> listOperations() {
    return List.copyOf(operations.values());
  }

  /** As in Spark, releasing an unfinished operation cancels it. */
  void releaseOperation(String operationId) {
    if (operations.remove(operationId) instanceof Operation operation) {
      operation.tryCancel();
      operation.abandon();
    }
  }

  void removeOperation(Operation operation) {
    operations.remove(operation.id, operation);
  }

  /** Forgets the operations whose client is gone. Returns whether the session is unused. */
  boolean expireOperations() {
    for (Operation operation : Lists.filter(listOperations(), Operation::isAbandoned)) {
      removeOperation(operation);
      operation.abandon();
    }
    return operations.isEmpty() && System.nanoTime() - usedAtNanos > IDLE_TIMEOUT.toNanos();
  }
}
