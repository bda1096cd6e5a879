package io.willow.connect.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Message;
import io.willow.connect.plan.ConnectFormat;
import io.willow.connect.plan.PlanErrors;
import io.willow.connect.plan.SessionLog;
import io.willow.connect.plan.SessionRecords;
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
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.ExecutePlanResponse.ObservedMetrics;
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

  private static final String NOT_APPLIED = "-";

  record CacheChange(CachedViews before, CachedViews after) {}

  /**
   * @param log null if nothing is to be saved
   * @param outcome what each copy of the call gets
   */
  record Update(@Nullable SessionLog log, String outcome) {}

  private record Snapshot(SessionLog log, long version, boolean isStored) {}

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

  SessionLog readLog(ClientCall call) {
    while (true) {
      Snapshot snapshot = readSnapshot(call);
      if (snapshot.isStored || trySaveLog(call.createInnerCall(), snapshot, snapshot.log, "")) {
        return snapshot.log;
      }
    }
  }

  private Snapshot readSnapshot(ClientCall call) {
    ConnectBackend.StoredSession stored = backend.readSession(id);
    if (stored.state() instanceof String state) {
      return new Snapshot(decodeState(state), stored.version(), true);
    }
    if (!call.observedId().isEmpty()) {
      throw RpcException.createWithCondition(
          "INVALID_HANDLE.SESSION_CHANGED",
          "Session "
              + id
              + " has been closed or has expired, with its settings and temporary views. Create a new session");
    }
    return new Snapshot(
        SessionLog.create(UUID.randomUUID().getLeastSignificantBits()), stored.version(), false);
  }

  private static SessionLog decodeState(String state) {
    return SessionLog.decode(Base64.getDecoder().decode(state.substring(STATE_PREFIX.length())));
  }

  /**
   * Replicates the result of {@code update} and returns its outcome, unless a copy of {@code call}
   * has already done so. {@code update} runs again if another coordinator saves the session first.
   */
  synchronized String updateLog(ClientCall call, Function<SessionLog, Update> update) {
    while (true) {
      Snapshot snapshot = readSnapshot(call);
      if (findOutcome(snapshot.log, call) instanceof String outcome) {
        return outcome;
      }
      Update result = update.apply(snapshot.log);
      // A client that leaves after this check saves a newer version with its next change.
      call.checkConnected();
      if (result.log == null || trySaveLog(call, snapshot, result.log, result.outcome)) {
        return result.outcome;
      }
    }
  }

  /** Returns null unless a copy of {@code call} has changed the session. */
  static @Nullable String findOutcome(SessionLog log, ClientCall call) {
    return SessionRecords.OUTCOMES.readRecords(log).get(call.id());
  }

  private boolean trySaveLog(ClientCall call, Snapshot base, SessionLog log, String outcome) {
    SequencedMap<String, String> outcomes = SessionRecords.OUTCOMES.readRecords(log);
    outcomes.putLast(call.id(), outcome);
    byte[] state =
        ConnectFormat.checkSize(
            SessionRecords.OUTCOMES.writeRecords(log, outcomes).encode(),
            "The session with its temporary views");
    return backend.trySaveSession(
        id, base.version, STATE_PREFIX + Base64.getEncoder().encodeToString(state));
  }

  SessionReplay replayLog(SessionLog log) {
    return new SessionReplay(log.listChanges(), backend.getDefaultSettings());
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
  boolean tryAddEntries(ClientCall call, List<? extends Message> entries) {
    return !addEntries(call, entries).equals(NOT_APPLIED);
  }

  /** Applies a statement. Returns the quoted name of a view whose rows it must store at once. */
  @Nullable String addStatement(ClientCall call, List<? extends Message> entries) {
    String outcome = addEntries(call, entries);
    return outcome.isEmpty() || outcome.equals(NOT_APPLIED) ? null : outcome;
  }

  private String addEntries(ClientCall call, List<? extends Message> entries) {
    AtomicReference<CacheChange> change = new AtomicReference<>();
    String outcome =
        updateLog(
            call,
            formerLog -> {
              change.set(null);
              SessionLog log = formerLog;
              SessionReplay replay = replayLog(log);
              for (Message entry : entries) {
                if (entry instanceof Plan plan) {
                  replay.checkViewIsNew(plan);
                }
                if (!replay.tryApplyEntry(entry)) {
                  return new Update(formerLog, NOT_APPLIED);
                }
                log = log.addEntry(entry);
              }
              createCacheTracker(replay).assignTable();
              CachedViews views = replay.getSession().getCachedViews();
              change.set(new CacheChange(formerLog.getCachedViews(), views));
              return new Update(
                  log.withCachedViews(views), requireNonNullElse(replay.takeEagerView(), ""));
            });
    Optional.ofNullable(change.get()).ifPresent(this::freeCacheTables);
    return outcome;
  }

  CacheTracker createCacheTracker(SessionReplay replay) {
    return new CacheTracker(
        replay.getSession(),
        new CacheScope(CacheOwner.SESSION, UUID.randomUUID().toString(), backend::findNameKind));
  }

  /** Replicates the effect of {@code action} on the cached views, and frees no rows. */
  CacheChange changeCaches(ClientCall call, Consumer<SessionReplay> action) {
    return changeCaches(call, action, /* writeId= */ null);
  }

  /** With {@code writeId}, {@link #revertUnsubmittedWrite} can undo the change. */
  CacheChange changeCaches(
      ClientCall call, Consumer<SessionReplay> action, @Nullable String writeId) {
    AtomicReference<CacheChange> change = new AtomicReference<>();
    updateLog(
        call.createRepeatableCall(),
        log -> {
          SessionReplay replay = replayLog(log);
          action.accept(replay);
          createCacheTracker(replay).assignTable();
          CachedViews views = replay.getSession().getCachedViews();
          change.set(new CacheChange(log.getCachedViews(), views));
          if (views.equals(log.getCachedViews())) {
            return new Update(null, "");
          }
          SessionLog changed = log.withCachedViews(views);
          if (writeId != null) {
            SequencedMap<String, String> effects = SessionRecords.WRITE_EFFECTS.readRecords(log);
            effects.putLast(writeId, formatEffect(views) + log.getCachedViews().formatValue());
            changed = SessionRecords.WRITE_EFFECTS.writeRecords(changed, effects);
          }
          return new Update(changed, "");
        });
    return requireNonNull(change.get());
  }

  /** Has no effect if a concurrent request has changed the caches or may rely on {@code change}. */
  void revertCacheChange(ClientCall call, CacheChange change) {
    updateLog(
        call.createRepeatableCall(),
        log ->
            new Update(
                log.getCachedViews().equals(change.after)
                        && operations.values().stream().filter(Operation::isRunning).count() <= 1
                    ? log.withCachedViews(change.before)
                    : null,
                ""));
  }

  private static String formatEffect(CachedViews after) {
    return UUID.nameUUIDFromBytes(after.formatValue().getBytes(UTF_8)) + " ";
  }

  /**
   * A coordinator may have died between a write's effect on the caches and its submission. The
   * repeated write must read the rows that its first copy would have read.
   */
  void revertUnsubmittedWrite(ClientCall call, SessionLog log, String writeId) {
    String after = formatEffect(log.getCachedViews());
    if (SessionRecords.WRITE_EFFECTS.readRecords(log).get(writeId) instanceof String effect
        && effect.startsWith(after)
        && !backend.isWriteSubmitted(writeId)) {
      revertCacheChange(
          call,
          new CacheChange(
              CachedViews.parseValue(effect.substring(after.length())), log.getCachedViews()));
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

  void cacheFrame(ClientCall call, Relation frame, StorageLevel level) {
    CacheChange change =
        changeCaches(
            call,
            replay -> {
              String name = replay.formatCacheName(frame, backend::findViewText);
              replay.getSession().cacheView(name, /* isLazy= */ true);
              storageLevels.put(name, level);
            });
    for (CachedViews.Entry cache : change.after.entries()) {
      if (change.before.findEntry(cache.view()) == null) {
        new FrameRecorder(this, call).recordCachedPaths(readLog(call), frame, cache.view());
      }
    }
  }

  /** With {@code cascades}, the caches that read a table or stored view {@code frame} end too. */
  void uncacheFrame(ClientCall call, Relation frame, boolean cascades) {
    SessionLog log = readLog(call);
    if (findStorageLevel(log, frame) != null) {
      // The cache may have had newer files than the DataFrame's first action.
      new FrameRecorder(this, call).removeListings(log, frame);
    }
    freeCacheTables(
        changeCaches(
            call,
            replay -> {
              String name = replay.formatCacheName(frame);
              Session state = replay.getSession();
              if (cascades || CachedViews.isTemporaryName(name)) {
                state.uncacheView(name);
              } else {
                state.setCachedViews(state.getCachedViews().removeView(name));
              }
              storageLevels.remove(name);
            }));
  }

  void clearCaches(ClientCall call) {
    storageLevels.clear();
    freeCacheTables(
        changeCaches(call, replay -> replay.getSession().setCachedViews(CachedViews.EMPTY)));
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
    while (true) {
      ConnectBackend.StoredSession stored = backend.readSession(id);
      if (!(stored.state() instanceof String state)) {
        return;
      }
      if (backend.trySaveSession(id, stored.version(), "")) {
        freeCacheTables(new CacheChange(decodeState(state).getCachedViews(), CachedViews.EMPTY));
        return;
      }
    }
  }

  /** A repeated request joins the operation that its first copy has started. */
  Operation startOperation(ExecutePlanRequest request, BooleanSupplier isConnected) {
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
              new Operation(
                  operationId,
                  this,
                  backend,
                  request.getTagsList(),
                  isReattachable,
                  /* isQuery= */ request.getPlan().hasRoot());
          ClientCall call =
              new ClientCall(
                  request.getClientObservedServerSideSessionId(), operationId, isConnected);
          return operation.start(
              () ->
                  new PlanExecutor(this, backend, operation, call, request.getPlan())
                      .executePlan());
        });
  }

  /**
   * Another coordinator, or an earlier process, may have started the operation. If it is a logged
   * write, this waits for its job. The client sends anything else again, which {@link #updateLog}
   * applies once.
   */
  Operation reattachOperation(String operationId) {
    if (operations.get(checkUuid(operationId)) instanceof Operation operation) {
      return operation;
    }
    if (!backend.isWriteSubmitted(Operation.formatRequestId(operationId))) {
      throw RpcException.createWithCondition(
          "INVALID_HANDLE.OPERATION_NOT_FOUND",
          "Operation " + operationId + " is not running here");
    }
    return resumeWrite(operationId, readWriteRecords());
  }

  /** Adds the unfinished writes that {@link #recordWrite} has saved in any process. */
  void resumeWrites() {
    WriteRecords writes = readWriteRecords();
    for (String operationId : writes.listOperationIds()) {
      String requestId = Operation.formatRequestId(operationId);
      if (!operations.containsKey(operationId)
          && !backend.isWriteFinished(requestId)
          && backend.isWriteSubmitted(requestId)) {
        resumeWrite(operationId, writes);
      }
    }
  }

  private Operation resumeWrite(String operationId, WriteRecords writes) {
    Operation resumed =
        new Operation(
            operationId,
            this,
            backend,
            writes.getTags(operationId),
            /* isReattachable= */ true,
            /* isQuery= */ false);
    return operations.computeIfAbsent(
        operationId,
        _ ->
            resumed.start(
                () -> {
                  backend.awaitWrite(resumed.requestId);
                  resumed.addResponse(
                      PlanExecutor.createEmptyCommandResult()
                          .addAllObservedMetrics(writes.getMetrics(operationId)));
                }));
  }

  private WriteRecords readWriteRecords() {
    return new WriteRecords(
        backend.readSession(id).state() instanceof String state
            ? decodeState(state)
            : new SessionLog(List.of()));
  }

  /**
   * Call before the write of {@code operation} is submitted. Returns the metrics to send, which are
   * those of an earlier copy of the request if that has submitted the write.
   */
  List<ObservedMetrics> recordWrite(
      ClientCall call, Operation operation, List<ObservedMetrics> metrics) {
    // A save replicates the whole session under its lock.
    if (operation.tags.isEmpty() && metrics.isEmpty()) {
      return metrics;
    }
    AtomicReference<SessionLog> saved = new AtomicReference<>();
    updateLog(
        call.createInnerCall(),
        log -> {
          saved.set(new WriteRecords(log).addWrite(operation, metrics, backend));
          return new Update(saved.get(), "");
        });
    return new WriteRecords(requireNonNull(saved.get())).getMetrics(operation.id);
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
