package io.willow.connect.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.willow.api.ApiException;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.connect.plan.Checkpoint;
import io.willow.connect.plan.SessionLog;
import io.willow.sql.script.CacheScope;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.CachedViews;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.apache.spark.connect.proto.ConfigRequest;
import org.apache.spark.connect.proto.ExecutePlanResponse.ObservedMetrics;
import org.apache.spark.connect.proto.KeyValue;
import org.apache.spark.connect.proto.Relation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One session on two coordinators, of which the first is paused while the client goes on. */
class ConnectSessionTest {
  private ConnectBackend.StoredSession stored = new ConnectBackend.StoredSession(null, 0);
  private boolean storesCaches;
  private boolean holdsLockInJob;
  private boolean isWriteSubmitted;
  private final String sessionId = UUID.randomUUID().toString();
  private final ConnectSession paused = new ConnectSession(sessionId, createBackend());
  private final ConnectSession current = new ConnectSession(sessionId, createBackend());

  private ConnectBackend createBackend() {
    return (ConnectBackend)
        Proxy.newProxyInstance(
            ConnectBackend.class.getClassLoader(),
            new Class<?>[] {ConnectBackend.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getDefaultSettings" -> Map.of();
                  case "readSession" -> stored;
                  case "storesCaches" -> storesCaches;
                  case "isWriteSubmitted" -> isWriteSubmitted;
                  case "isWriteFinished" -> false;
                  case "awaitWrite" -> null;
                  case "executeQuery" -> createUnavailableResult();
                  case "findViewText" -> null;
                  case "executeWrite" -> {
                    holdsLockInJob = Thread.holdsLock(current.cacheStorageLock);
                    yield null;
                  }
                  case "findNameKind" -> CacheScope.NameKind.TABLE;
                  case "trySaveSession" -> trySave((long) arguments[1], (String) arguments[2]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private static ConnectBackend.Result createUnavailableResult() {
    return new ConnectBackend.Result(
        Schema.of(),
        new InputStream() {
          @Override
          public int read() throws IOException {
            throw new IOException(
                new ApiException(ApiException.Kind.UNAVAILABLE, "The coordinator was unreachable"));
          }

          @Override
          public int read(byte[] target, int offset, int length) throws IOException {
            return read();
          }
        });
  }

  private boolean trySave(long version, String state) {
    boolean isCurrent = version == stored.version();
    if (isCurrent) {
      stored = new ConnectBackend.StoredSession(state, version + 1);
    }
    return isCurrent;
  }

  private static void setValue(ConnectSession session, ClientCall call, String key, String value) {
    session.tryAddEntries(call, List.of(KeyValue.newBuilder().setKey(key).setValue(value).build()));
  }

  private static ClientCall createCall() {
    return ClientCall.create("", () -> true);
  }

  private Map<String, String> readSettings() {
    Map<String, String> values =
        new HashMap<>(
            current.replaySettings(current.readLog(createCall())).resolveSettings().values());
    // Each session has this setting from its start.
    values.remove("willow.function.sessionId");
    return values;
  }

  /** Runs {@code action} between a call's read and its save. The call then loses its client. */
  private static BooleanSupplier pauseOnce(Runnable action, boolean staysConnected) {
    AtomicBoolean hasPaused = new AtomicBoolean();
    return () -> {
      if (hasPaused.getAndSet(true)) {
        return staysConnected;
      }
      action.run();
      return true;
    };
  }

  /** Returns the id of the write's operation. */
  private String recordWrite(List<String> tags, List<ObservedMetrics> metrics) {
    Operation operation =
        new Operation(
            UUID.randomUUID().toString(),
            paused,
            createBackend(),
            tags,
            /* isReattachable= */ true,
            /* isQuery= */ false);
    assertThat(paused.recordWrite(createCall(), operation, metrics)).isEqualTo(metrics);
    return operation.id;
  }

  private static List<ObservedMetrics> createMetrics(int nameLength) {
    return List.of(ObservedMetrics.newBuilder().setName("m".repeat(nameLength)).build());
  }

  /** Each save increments the stored version. */
  @Test
  void onlyAWriteWithTagsOrMetricsSavesTheSession() {
    recordWrite(List.of(), List.of());
    assertThat(stored.version()).isZero();

    recordWrite(List.of("tag"), List.of());
    assertThat(stored.version()).isEqualTo(1);

    recordWrite(List.of(), createMetrics(1));
    assertThat(stored.version()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "A session does not record a write without tags or metrics",
      withExceptions = AssertionError.class)
  void anotherCoordinatorFindsAWriteWithoutTagsToInterrupt() {
    String operationId = recordWrite(List.of(), List.of());
    isWriteSubmitted = true;

    current.resumeWrites();

    assertThat(current.findOperation(operationId)).isPresent();
  }

  @Test
  @ExpectedToFail(
      value = "The limit of 64 KB also evicts the metrics of unfinished writes",
      withExceptions = AssertionError.class)
  void unfinishedWritesKeepLargeMetrics() {
    List<ObservedMetrics> metrics = createMetrics(30_000);
    String operationId = recordWrite(List.of(), metrics);
    recordWrite(List.of(), metrics);

    assertThat(new WriteRecords(current.readLog(createCall())).getMetrics(operationId)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "The records of writes count towards the size limit of their session",
      withExceptions = WillowException.class)
  void fullSessionAcceptsWritesWithTags() {
    setValue(current, createCall(), "padding", "x".repeat((8 << 20) - 2_048));

    for (int index = 0; index < 2; index++) {
      recordWrite(List.of("t".repeat(1_024)), List.of());
    }

    assertThat(new WriteRecords(current.readLog(createCall())).listOperationIds()).hasSize(2);
  }

  @Test
  void queryWhoseResultBecomesUnavailableIsRetried() {
    SessionQueries queries =
        SessionQueries.create(current, createBackend(), createCall(), "request");
    Relation query = SessionQueries.createSql("SELECT 1");

    assertThat(
            List.of(
                catchThrowable(() -> new JsonRows(queries.executeQuery(query)).readRow()),
                catchThrowable(() -> queries.collectRows(query))))
        .map(RpcException::fromFailure)
        .allMatch(RpcException::isUnavailable);
  }

  @Test
  void delayedCopyOfAnOperationHasNoEffect() {
    ClientCall operation = createCall();
    setValue(current, operation, "mode", "static");
    setValue(current, createCall(), "mode", "dynamic");

    setValue(paused, operation, "mode", "static");

    assertThat(readSettings()).containsExactly(Map.entry("mode", "dynamic"));
  }

  @Test
  void callWithoutAnIdHasNoEffectAfterItsClientHasGoneOn() {
    ClientCall delayed =
        ClientCall.create(
            "", pauseOnce(() -> setValue(current, createCall(), "mode", "dynamic"), false));

    assertThatThrownBy(() -> setValue(paused, delayed, "mode", "static"))
        .hasMessageContaining("closed its connection");

    assertThat(readSettings()).containsExactly(Map.entry("mode", "dynamic"));
  }

  @Test
  @ExpectedToFail("The protocol gives conf.set no id, so only a closed connection stops its copy")
  void delayedSettingOnAnOpenConnectionHasNoEffect() {
    setValue(current, createCall(), "mode", "static");
    setValue(current, createCall(), "mode", "dynamic");

    setValue(paused, createCall(), "mode", "static");

    assertThat(readSettings()).containsEntry("mode", "dynamic");
  }

  @Test
  void callsThatAlternateBetweenCoordinatorsAreNotRefused() {
    for (ConnectSession session : List.of(current, paused, current)) {
      String value = UUID.randomUUID().toString();
      ConfigRequest.Builder request = ConfigRequest.newBuilder();
      request
          .getOperationBuilder()
          .getSetBuilder()
          .addPairsBuilder()
          .setKey("mode")
          .setValue(value);

      new SettingCalls(session).applyOperation(request.build(), () -> true);

      assertThat(readSettings()).containsEntry("mode", value);
    }
  }

  /** A thread's first call may lack the observed id, although another thread's has had it. */
  @Test
  void firstCallOfAnotherThreadKeepsTheSeed() {
    current.readLog(createCall());
    ClientCall laterCall = ClientCall.create(current.serverSideId, () -> true);
    current.readLog(laterCall);
    SessionLog log = current.readLog(laterCall);

    assertThat(current.readLog(createCall()).entries()).containsExactlyElementsOf(log.entries());
  }

  /** The backend throws if a job is submitted, which the previous release would run as the plan. */
  @Test
  void cacheIsNotStoredDuringAnUpgrade() {
    Relation frame = SessionQueries.createSql("SELECT 1");
    current.cacheFrame(createCall(), frame, ConnectSession.DEFAULT_STORAGE_LEVEL);

    SessionQueries queries =
        SessionQueries.create(current, createBackend(), createCall(), "request")
            .storeCaches(SessionQueries.toPlan(frame));

    assertThat(queries.log().getCachedViews().entries())
        .singleElement()
        .matches(entry -> !entry.isStored());
  }

  @Test
  void repeatedWriteFindsTheCachesThatItsFirstCopyFound() {
    Relation frame = SessionQueries.createSql("SELECT * FROM target");
    paused.cacheFrame(createCall(), frame, ConnectSession.DEFAULT_STORAGE_LEVEL);
    ConnectSession.CacheChange change =
        paused.changeCaches(
            createCall(),
            replay -> replay.getSession().addCacheChange(CachedViews.ChangeKind.WRITE, "target"),
            "write");

    current.revertUnsubmittedWrite(createCall(), current.readLog(createCall()), "write");

    assertThat(current.readLog(createCall()).getCachedViews())
        .isEqualTo(change.before())
        .isNotEqualTo(change.after());
  }

  @Test
  @ExpectedToFail(
      value = "One lock orders all jobs that store a session's caches",
      withExceptions = AssertionError.class)
  void jobThatStoresACacheBlocksNoOtherThread() {
    storesCaches = true;
    Relation frame = SessionQueries.createSql("SELECT * FROM source");
    current.cacheFrame(createCall(), frame, ConnectSession.DEFAULT_STORAGE_LEVEL);

    SessionQueries.create(current, createBackend(), createCall(), "request")
        .storeCaches(SessionQueries.toPlan(frame));

    assertThat(holdsLockInJob).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "A session knows a cache only by a digest, so each has every write",
      withExceptions = AssertionError.class)
  void cachesRecordNoWriteToAnUnrelatedTable() {
    current.cacheFrame(
        createCall(),
        SessionQueries.createSql("SELECT * FROM source"),
        ConnectSession.DEFAULT_STORAGE_LEVEL);

    ConnectSession.CacheChange change =
        current.changeCaches(
            createCall(),
            replay -> replay.getSession().addCacheChange(CachedViews.ChangeKind.WRITE, "other"));

    assertThat(change.after()).isEqualTo(change.before());
  }

  @Test
  void checkpointOfThePreviousReleaseStaysReadable() {
    Checkpoint checkpoint = new Checkpoint(CacheOwner.SESSION.deriveTableName("a"), List.of("id"));

    assertThat(Checkpoint.parseId(checkpoint.formatId())).isEqualTo(checkpoint);
  }

  @Test
  void concurrentChangesOnTwoCoordinatorsBothApply() {
    ClientCall call =
        ClientCall.create("", pauseOnce(() -> setValue(current, createCall(), "b", "2"), true));

    setValue(paused, call, "a", "1");

    assertThat(readSettings()).isEqualTo(Map.of("a", "1", "b", "2"));
  }
}
