package io.willow.connect.service;

import io.willow.api.RunIds;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.connect.plan.SessionLog;
import io.willow.connect.plan.SessionReplay;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.Session;
import io.willow.sql.syntax.Statement;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.spark.connect.proto.Plan;

/** Keeps the caches of a session up to date around the jobs of one request. */
record SessionCaches(ConnectSession session, ClientCall call, String requestId) {
  /**
   * Stores the rows of each stale cache that {@code plan} reads. Returns {@code log} with the
   * caches that the job of {@code plan} is to use.
   */
  SessionLog storeCaches(SessionLog log, Plan plan, SessionQueries queries) {
    if (log.getCachedViews().entries().isEmpty()) {
      return log;
    }
    SessionLog latest = readLatestCaches(log);
    if (listStaleViews(latest, plan).isEmpty()) {
      return latest;
    }
    // A driver of the previous release would run the plan itself. There, a cache is only a hint.
    if (!queries.backend().storesCaches()) {
      checkDeterministic(latest, plan);
      return latest;
    }
    synchronized (session.cacheStorageLock) {
      latest = readLatestCaches(log);
      for (String view : listStaleViews(latest, plan)) {
        CachedViews views = latest.getCachedViews();
        if (views.findEntry(view) instanceof CachedViews.Entry entry) {
          // An earlier job of this request may have stored rows from before the pending changes.
          queries.submitWrite(
              RunIds.deriveCacheId(requestId, UUID.randomUUID().getLeastSignificantBits()),
              new FrameRecorder(session, call)
                  .omitChangedListings(latest, plan, entry, queries.backend())
                  .withCachedViews(views.replaceEntry(entry.markTarget())),
              plan);
          session.freeCacheTables(
              session.changeCaches(
                  call,
                  replay ->
                      mapEntries(
                          replay.getSession(),
                          other ->
                              other.table().equals(entry.table()) ? other.markStored() : other)));
          latest = latest.withCachedViews(views.replaceEntry(entry.markStored()));
        }
      }
      return latest;
    }
  }

  private static void mapEntries(Session state, UnaryOperator<CachedViews.Entry> mapper) {
    state.setCachedViews(state.getCachedViews().mapEntries(mapper));
  }

  /** Without stored rows, each reader of a cache evaluates its functions again. */
  private static void checkDeterministic(SessionLog log, Plan plan) {
    if (log.callsNondeterministicFunction(plan)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Until the upgrade is complete, a cache stores no rows, so it cannot keep the results of a nondeterministic function. Use localCheckpoint() instead");
    }
  }

  private SessionLog readLatestCaches(SessionLog log) {
    return log.withCachedViews(session.readLog(call).getCachedViews());
  }

  private List<String> listStaleViews(SessionLog log, Plan plan) {
    SessionReplay replay = session.replayLog(log);
    Statement statement = replay.translatePlan(plan);
    return session.createCacheTracker(replay).listStaleViews(List.of(statement));
  }

  /**
   * Runs the job of {@code write}. Its effect on the caches is replicated first, because the job
   * commits even if this coordinator dies.
   */
  void followWrite(String runId, SessionQueries queries, Plan write) {
    SessionLog log = queries.log();
    if (log.getCachedViews().entries().isEmpty()) {
      queries.submitWrite(runId, log, write);
      return;
    }
    Statement statement = session.replayLog(log).translatePlan(write);
    List<String> locations = queries.listWrittenLocations(write);
    Consumer<SessionReplay> effect =
        replay -> session.createCacheTracker(replay).followJob(statement, locations);
    FrameRecorder recorder = new FrameRecorder(session, call);
    // The first copy of a repeated request may have written the files of this listing.
    String listing = recorder.findListingOfIgnoredPath(queries, write);
    boolean maySkipWrite = listing != null && !queries.backend().isWriteSubmitted(runId);
    ConnectSession.CacheChange change = session.changeCaches(call, effect, runId);
    // As in Spark, a write that has changed nothing keeps the caches.
    try {
      queries.submitWrite(runId, log, write);
    } catch (RuntimeException failure) {
      if (RpcException.isStatementError(failure) || queries.backend().isWriteUncommitted(runId)) {
        session.revertCacheChange(call, change);
      }
      throw failure;
    }
    if (maySkipWrite
        && Objects.equals(listing, recorder.findListingOfIgnoredPath(queries, write))) {
      session.revertCacheChange(call, change);
      return;
    }
    // Another thread may have stored rows from before the commit.
    synchronized (session.cacheStorageLock) {
      session.freeCacheTables(session.changeCaches(call, effect));
    }
    session.freeCacheTables(change);
  }
}
