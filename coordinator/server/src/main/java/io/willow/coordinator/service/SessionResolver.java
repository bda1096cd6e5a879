package io.willow.coordinator.service;

import io.willow.api.JobState;
import io.willow.api.QueryRequest;
import io.willow.api.RunIds;
import io.willow.api.SessionState;
import io.willow.columnar.WillowException;
import io.willow.coordinator.leader.CacheExpiry;
import io.willow.coordinator.planning.SplitRun;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.JobTable;
import io.willow.coordinator.state.TextHash;
import io.willow.coordinator.submission.QuerySubmitter;
import io.willow.sql.parser.ParsedStatement;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.script.CacheScope;
import io.willow.sql.script.CacheTracker;
import io.willow.sql.script.Script;
import io.willow.sql.script.SessionText;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.CachedViews;
import io.willow.sql.statement.SqlPlanner;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the session that a script leaves, and frees the rows of the views that it no longer
 * caches. The client keeps the session, and starts its next script with it.
 */
record SessionResolver(
    EventLoopClient access, ClusterState state, Proposer proposer, QuerySubmitter submitter) {
  private static final String FINAL_QUERY = "SELECT 'end of script'";

  Script splitScript(QueryRequest request) {
    return splitScript(request, "");
  }

  private Script splitScript(QueryRequest request, String suffix) {
    CacheScope scope =
        new CacheScope(
            CacheOwner.SESSION, request.id() + '\0' + request.sql(), submitter::findNameKind);
    return SplitRun.splitScript(request.sql() + suffix, request.parameters(), scope);
  }

  static String deriveCacheId(QueryRequest request, Script.Job job) {
    return RunIds.deriveCacheId(request.id(), TextHash.computeHash(job.formatCacheKey()));
  }

  /** A job's text starts with the session, so that of an appended query is the final session. */
  SessionState resolveSession(QueryRequest request, ViewPins pins) {
    Script script = splitScript(request, "\n;" + FINAL_QUERY);
    Script.Job last = script.jobs().getLast();
    if (!last.statement().equals(FINAL_QUERY)) {
      return new SessionState(null, true, null);
    }
    pins.pinViews(last);
    String statements = pins.addPins(last, last.getPrefix());
    return new SessionState(
        SessionText.compactStatements(statements, request.parameters(), findFinalViews(script)),
        script.jobs().size() > 1
            || script.cacheTables().size() > script.finalViews().entries().size(),
        script.initialViews().entries().isEmpty()
            ? null
            : findCommittedViews(request, script).formatStatement());
  }

  /** The next reader stores a view whose CACHE TABLE has not run under the request's id. */
  private CachedViews findFinalViews(Script script) {
    List<String> initialTables = script.initialViews().listTables();
    if (initialTables.containsAll(script.finalViews().listTables())) {
      return script.finalViews();
    }
    return access.readLatest(
        () ->
            script
                .finalViews()
                .mapEntries(
                    entry ->
                        initialTables.contains(entry.table())
                                || state.getCatalog().findTable(entry.table()) != null
                            ? entry
                            : entry.markUnstored()));
  }

  /**
   * Returns the session's earlier cached views with the changes of the script's committed jobs. Its
   * session statements, such as UNCACHE, have no effect after a failure.
   */
  private CachedViews findCommittedViews(QueryRequest request, Script script) {
    CachedViews views = script.initialViews();
    int writeCount = 0;
    List<String> committedTargets = List.of();
    int nextStatementIndex = 0;
    for (int index = 0; index < script.jobs().size(); index++) {
      Script.Job job = script.jobs().get(index);
      if (job.getCachedViews().findTarget() instanceof CachedViews.Entry stored) {
        if (listCommittedTargets(List.of(deriveCacheId(request, job))).isEmpty()) {
          break;
        }
        views =
            views.mapEntries(
                entry ->
                    entry.table().equals(stored.table()) && !stored.isCheckOnly()
                        ? followStorage(entry, stored)
                        : entry);
        continue;
      }
      if (!(tryParseJob(job, request) instanceof ParsedStatement parsed)) {
        break;
      }
      if (!(parsed.statement().target() instanceof String target)) {
        continue;
      }
      // The clauses of a multi-insert take their write numbers in the order of execution.
      if (index >= nextStatementIndex) {
        nextStatementIndex = index + job.getBranchCount();
        committedTargets =
            listCommittedTargets(
                IntStream.range(writeCount, writeCount + job.getBranchCount())
                    .mapToObj(number -> RunIds.deriveWriteId(request.id(), number))
                    .toList());
        writeCount += job.getBranchCount();
      }
      if (committedTargets.isEmpty()) {
        break;
      }
      if (committedTargets.contains(target)) {
        parsed.session().setCachedViews(views);
        new CacheTracker(parsed.session(), CacheScope.DEFAULT).followJob(parsed.statement());
        views = parsed.session().getCachedViews();
      }
    }
    return views;
  }

  /** Rows that were stored for a temporary view that the script had replaced are not the view's. */
  private static CachedViews.Entry followStorage(
      CachedViews.Entry entry, CachedViews.Entry stored) {
    return stored.changes().stream()
            .anyMatch(
                change ->
                    change.kind().reachesSubqueries() && CachedViews.isTemporaryName(change.name()))
        ? entry.markUnstored()
        : entry.markStored();
  }

  private List<String> listCommittedTargets(List<String> runIds) {
    JobTable jobs = state.getJobs();
    return access.readLatest(
        () ->
            runIds.stream()
                .flatMap(runId -> Stream.ofNullable(jobs.findRun(runId)))
                .map(run -> jobs.getJob(run.firstJobId()))
                .filter(job -> job.getState() == JobState.COMMITTED)
                .flatMap(job -> job.spec().listTargets().stream())
                .toList());
  }

  private static @Nullable ParsedStatement tryParseJob(Script.Job job, QueryRequest request) {
    try {
      return SqlPlanner.limitRecursion(
          () -> StatementParser.parseStatement(job.sql(), request.parameters()));
    } catch (WillowException invalid) {
      return null;
    }
  }

  void freeTablesAfterSuccess(Identity user, QueryRequest request, Script script) {
    boolean endsSession = Boolean.parseBoolean(request.parameters().get(QueryRequest.ENDS_SESSION));
    freeTables(user, script, endsSession ? CachedViews.EMPTY : script.finalViews());
  }

  /** A script that fails leaves its session as it was. */
  void freeTablesAfterFailure(Identity user, Script script) {
    freeTables(user, script, script.initialViews());
  }

  private void freeTables(Identity user, Script script, CachedViews keptViews) {
    List<String> keptTables = keptViews.listTables();
    for (String table : script.cacheTables()) {
      if (!keptTables.contains(table)) {
        access.executeOnLoop(() -> proposer.propose(CacheExpiry.createDrop(table, user)));
      }
    }
  }
}
