package io.willow.connect.service;

import io.willow.api.RunIds;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.connect.plan.SessionReplay;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.Session;
import io.willow.sql.syntax.QueryNode;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;

/**
 * The metrics of observe() and its action are separate jobs. So observed rows that come from a
 * nondeterministic function are stored first, in a cache that only this request knows.
 */
record ObservedRows(ConnectSession session, Plan plan) {
  /** Returns {@code queries} with those caches, which the caller frees after the action. */
  SessionQueries storeRows(SessionQueries queries) {
    List<Relation> inputs =
        PlanResolver.listObservations(plan).stream()
            .map(observed -> observed.getCollectMetrics().getInput())
            .filter(
                input -> queries.log().callsNondeterministicFunction(SessionQueries.toPlan(input)))
            // An input precedes those that contain it.
            .sorted(Comparator.comparingInt(Relation::getSerializedSize))
            .toList();
    if (inputs.isEmpty() || !queries.backend().storesCaches()) {
      return queries;
    }
    SessionQueries stored = queries;
    for (Relation input : inputs) {
      stored = storeInput(stored.storeCaches(SessionQueries.toPlan(input)), input);
    }
    return stored;
  }

  private SessionQueries storeInput(SessionQueries queries, Relation input) {
    SessionReplay replay = session.replayLog(queries.log());
    String name = replay.formatCacheName(input);
    Session state = replay.getSession();
    if (!CachedViews.isTemporaryName(name) || state.isViewCached(name)) {
      return queries;
    }
    checkTargetIsNoInput(queries, input);
    state.cacheView(name, /* isLazy= */ true);
    session.createCacheTracker(replay).assignTable();
    CachedViews views = state.getCachedViews();
    CachedViews.Entry entry = views.entries().getLast();
    queries.submitWrite(
        RunIds.deriveCacheId(queries.requestId(), UUID.randomUUID().getLeastSignificantBits()),
        queries.log().withCachedViews(views.replaceEntry(entry.markTarget())),
        SessionQueries.toPlan(input));
    return queries.addRequestCache(entry.markStored());
  }

  /** Another job could commit between the read and the write, whose change would then be lost. */
  private void checkTargetIsNoInput(SessionQueries queries, Relation input) {
    if (!plan.hasCommand() || plan.getCommand().hasCheckpointCommand()) {
      return;
    }
    ConnectBackend backend = queries.backend();
    Set<String> names = listInputNames(queries, input);
    List<String> written = queries.listWrittenLocations(plan);
    if (names.contains(session.replayLog(queries.log()).translatePlan(plan).target())
        || backend.listLocations(List.copyOf(names)).stream()
            .anyMatch(location -> backend.hasOverlap(location, written))) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "observe() is above a nondeterministic function in a write to one of its own inputs, so its metrics would describe other rows. Call localCheckpoint() before observe()");
    }
  }

  private Set<String> listInputNames(SessionQueries queries, Relation input) {
    SessionReplay replay = session.replayLog(queries.log());
    QueryNode query =
        Objects.requireNonNull(replay.translatePlan(SessionQueries.toPlan(input)).query());
    Set<String> names = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>(replay.getSession().wrapQuery(query).listTableNames());
    while (pending.poll() instanceof String name) {
      if (names.add(name)
          && queries.backend().findNameKind(name).viewInputs() instanceof List<String> inputs) {
        pending.addAll(inputs);
      }
    }
    return names;
  }
}
