package io.willow.connect.service;

import io.willow.api.RunIds;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.connect.arrow.RowSet;
import io.willow.connect.plan.ConnectFormat;
import io.willow.connect.plan.PlanIndex;
import io.willow.connect.plan.SessionLog;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.CachedViews;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/**
 * Runs the jobs of one request, in the session as the request has found it.
 *
 * @param requestId the idempotency key of those jobs
 * @param startMillis the value of {@code now()} in all of them; null if each has its own
 */
record SessionQueries(
    ConnectBackend backend,
    SessionLog log,
    String requestId,
    SessionCaches caches,
    @Nullable Long startMillis) {
  /** Bounds the rows that the coordinator keeps for show(), tail() and the catalog. */
  private static final long MAX_COLLECTED_BYTES = 64 << 20;

  static SessionQueries create(
      ConnectSession session, ConnectBackend backend, ClientCall call, String requestId) {
    return new SessionQueries(
        backend,
        session.readLog(call),
        requestId,
        new SessionCaches(session, call.createInnerCall(), requestId),
        /* startMillis= */ null);
  }

  static Plan toPlan(Relation relation) {
    return Plan.newBuilder().setRoot(relation).build();
  }

  static Relation createTableRead(String name) {
    Relation.Builder read = Relation.newBuilder();
    read.getReadBuilder().getNamedTableBuilder().setUnparsedIdentifier(name);
    return read.build();
  }

  static Relation createSql(String text) {
    Relation.Builder sql = Relation.newBuilder();
    sql.getSqlBuilder().setQuery(text);
    return sql.build();
  }

  Schema describeQuery(Relation query) {
    return backend.describeQuery(createPayload(toPlan(query), /* isExplained= */ false));
  }

  boolean hasTable(String name) {
    try {
      describeQuery(createTableRead(name));
      return true;
    } catch (RuntimeException e) {
      if (RpcException.findErrorCode(e) != ErrorCode.TABLE_NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  ConnectBackend.Result executeQuery(Relation query) {
    Plan plan = toPlan(query);
    return backend.executeQuery(
        requestId, storeCaches(plan).createPayload(plan, /* isExplained= */ false));
  }

  RowSet collectRows(Relation query) {
    return collectLastRows(query, Integer.MAX_VALUE);
  }

  RowSet collectLastRows(Relation query, int maxRowCount) {
    return readLastRows(executeQuery(query), maxRowCount);
  }

  RowSet explainQuery(Relation query) {
    return readLastRows(
        backend.executeQuery(requestId, createPayload(toPlan(query), /* isExplained= */ true)),
        Integer.MAX_VALUE);
  }

  private static RowSet readLastRows(ConnectBackend.Result result, int maxRowCount) {
    try (result) {
      JsonRows reader = new JsonRows(result);
      Deque<List<?>> rows = new ArrayDeque<>();
      while (reader.readRow() instanceof List<?> row) {
        rows.add(row);
        if (rows.size() > maxRowCount) {
          rows.removeFirst();
        } else if (reader.getSizeBytes() > MAX_COLLECTED_BYTES) {
          throw new WillowException(
              ErrorCode.LIMIT_EXCEEDED,
              "The rows exceed "
                  + (MAX_COLLECTED_BYTES >> 20)
                  + " MB. Ask for fewer, or use collect()");
        }
      }
      return new RowSet(result.schema(), List.copyOf(rows));
    } catch (IOException e) {
      throw new UncheckedIOException("The result of a query was lost: " + e.getMessage(), e);
    }
  }

  void executeWrite(Plan write) {
    executeWrite(requestId, write);
  }

  /**
   * Runs a write whose operation has further results. A reattachment elsewhere does not find it, so
   * the client repeats its request, which then joins the job.
   */
  void executeInnerWrite(Plan write) {
    executeWrite(RunIds.deriveWriteId(requestId, 1), write);
  }

  private void executeWrite(String runId, Plan write) {
    SessionQueries prepared = storeCaches(write);
    // This precedes the job, which commits even if this coordinator dies.
    new FrameRecorder(caches.session(), caches.call())
        .removeCachedListings(prepared, () -> prepared.listWrittenLocations(write));
    caches.followWrite(runId, prepared, write);
  }

  List<String> listWrittenLocations(Plan write) {
    return backend.listWrittenLocations(createPayload(write, /* isExplained= */ false));
  }

  /** Stores the stale caches that {@code plan} reads, and returns the session with their rows. */
  SessionQueries storeCaches(Plan plan) {
    return withLog(caches.storeCaches(log, plan, this));
  }

  SessionQueries withLog(SessionLog newLog) {
    return new SessionQueries(backend, newLog, requestId, caches, startMillis);
  }

  /** Returns queries whose jobs all have the current time. */
  SessionQueries withSharedStartTime() {
    return new SessionQueries(backend, log, requestId, caches, backend.getLogTimeMillis());
  }

  /** Runs the job of {@code write} in {@code jobLog}, and leaves the session's caches unchanged. */
  void submitWrite(String runId, SessionLog jobLog, Plan write) {
    backend.executeWrite(runId, withLog(jobLog).createPayload(write, /* isExplained= */ false));
  }

  private ConnectBackend.Payload createPayload(Plan plan, boolean isExplained) {
    String operation =
        (plan.hasCommand()
                ? plan.getCommand().getCommandTypeCase()
                : plan.getRoot().getRelTypeCase())
            .toString();
    // A job waits for the writer of each cache that it names, and fails with that writer.
    CachedViews usableViews =
        new CachedViews(
            Lists.filter(
                log.getCachedViews().entries(), entry -> entry.isStored() || entry.isTarget()));
    return new ConnectBackend.Payload(
        ConnectFormat.encodePayload(log.withCachedViews(usableViews), plan, isExplained),
        log.getCachedViews().findTarget() != null
            ? "Cache"
            : PlanIndex.isSql(plan.getRoot())
                ? PlanIndex.getSql(plan.getRoot()).getQuery()
                : "DataFrame " + operation.toLowerCase(Locale.ROOT),
        startMillis);
  }
}
