package io.willow.coordinator.service;

import io.willow.api.ApiException;
import io.willow.api.ColumnInfo;
import io.willow.api.Json;
import io.willow.api.QueryRequest;
import io.willow.api.QueryResult;
import io.willow.api.RunIds;
import io.willow.api.SessionState;
import io.willow.api.StageStatus;
import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.coordinator.driver.DriverManager;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.planning.BranchOrder;
import io.willow.coordinator.request.Caller;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.request.JobErrors;
import io.willow.coordinator.request.RequestFence;
import io.willow.coordinator.runtime.Proposer;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.submission.QuerySubmitter;
import io.willow.coordinator.submission.SubmissionLimits;
import io.willow.rpc.data.DataClient;
import io.willow.sql.StatementSummary;
import io.willow.sql.script.Script;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.statement.SqlPlanner;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs single statements and exports, and streams their results from the workers. */
final class QueryRunner {
  /** A query does not queue behind writers, so an overwrite may delete the files that it reads. */
  private static final int MAX_SELECT_ATTEMPTS = 5;

  private final EventLoopClient access;
  private final ClusterState state;
  private final Proposer proposer;
  private final DriverManager drivers;
  private final QuerySubmitter submitter;
  private final DataClient dataClient;
  private final SessionResolver sessions;

  QueryRunner(
      EventLoopClient access,
      ClusterState state,
      Proposer proposer,
      DriverManager drivers,
      QuerySubmitter submitter,
      DataClient dataClient) {
    this.state = state;
    this.proposer = proposer;
    this.drivers = drivers;
    this.access = access;
    this.submitter = submitter;
    this.dataClient = dataClient;
    sessions = new SessionResolver(access, state, proposer, submitter);
  }

  /**
   * Runs the statements of a script in order, and returns the result of the last one. The first
   * statement that writes takes the request's id, so another script under that id has no effect.
   */
  QueryResult executeQuery(QueryRequest request) {
    SubmissionLimits.checkId(request.id());
    RequestFence fence = submitter.getRequests().openFence(request.id());
    Identity user = Caller.getUser();
    Script script = sessions.splitScript(request);
    if (script.jobs().size() > 1) {
      LegacyRequestIds.rejectIfUsed(access, state, request, script.jobs());
    }
    if (script.onlyChangesSession() && !script.initialViews().entries().isEmpty()) {
      sessions.freeTablesAfterSuccess(user, request, script);
      return new QueryResult(List.of(), InputStream.nullInputStream());
    }
    try {
      return executeJobs(
          fence,
          request,
          script.jobs(),
          () -> sessions.freeTablesAfterSuccess(user, request, script));
    } catch (ApiException e) {
      if (e.getKind() != ApiException.Kind.UNAVAILABLE) {
        sessions.freeTablesAfterFailure(user, script);
      }
      throw e;
    }
  }

  SessionState resolveSession(QueryRequest request) {
    RequestFence fence = submitter.getRequests().openFence(request.id());
    return sessions.resolveSession(
        request, createPins(fence, request, submitter.getCurrentDefaults()));
  }

  private ViewPins createPins(
      RequestFence fence, QueryRequest request, Map<String, String> defaults) {
    return new ViewPins(
        sql ->
            executeSelect(
                fence,
                request,
                QuerySubmitter.createJob(sql, summarizeStatement(sql, request.parameters())),
                defaults,
                () -> {}));
  }

  /** Calls {@code onCompletion} once the client has no reason to repeat the request. */
  private QueryResult executeJobs(
      RequestFence fence,
      QueryRequest request,
      List<Script.Job> statements,
      Runnable onCompletion) {
    int writeCount = 0;

    // Each job is a run of its own. Only the writes have the same time in a repeated request.
    Map<Integer, Long> writes = new TreeMap<>();
    IntFunction<String> jobFormatter = _ -> "";
    int nextStatementIndex = 0;
    // The first write retains them, so that a repeated request continues with the same ones.
    Map<String, String> defaults = submitter.getCurrentDefaults();
    ViewPins pins = createPins(fence, request, defaults);
    for (int index = 0; ; index++) {
      if (index == nextStatementIndex) {
        nextStatementIndex += statements.get(index).getBranchCount();
        jobFormatter =
            orderJobs(request, statements.subList(index, nextStatementIndex), index, writeCount);
      }
      boolean isLast = index == statements.size() - 1;
      String writeId = RunIds.deriveWriteId(request.id(), writeCount);
      // In a repeated request, a later statement may already have changed the views' tables.
      if (!isLast
          && !statements.get(index).getUnpinnedViews().isEmpty()
          && !submitter.getRequests().isSubmitted(writeId)) {
        pins.pinViews(statements.get(index));
      }
      String sql =
          pins.addPins(
              statements.get(index),
              Script.inheritStartTime(jobFormatter.apply(index), index, writes));
      StatementSummary summary = summarizeStatement(sql, request.parameters());
      JobSpec job = QuerySubmitter.createJob(sql, summary);
      if (CacheOwner.isCacheTable(job.target())
          && statements.get(index).getCachedViews().findTarget() != null) {
        submitter.executeJob(
            fence,
            SessionResolver.deriveCacheId(request, statements.get(index)),
            request.sql(),
            job,
            summary.targetFiles(),
            request.parameters(),
            createDefaultsRecorder(defaults, false));
      } else if (job.target() != null) {

        boolean retainsDefaults = writes.isEmpty() && !isLast;
        writes.put(
            index,
            submitter
                .executeJob(
                    fence,
                    writeId,
                    request.sql(),
                    job,
                    summary.targetFiles(),
                    request.parameters(),
                    createDefaultsRecorder(defaults, retainsDefaults))
                .startedAtMillis());
        if (retainsDefaults) {
          defaults = submitter.readDefaults(writeId);
        }
        writeCount++;

      } else if (isLast) {
        return executeSelect(fence, request, job, defaults, onCompletion);
      } else {
        discardResult(fence, request, job, defaults, writeId);
      }
      if (isLast) {
        onCompletion.run();
        return new QueryResult(List.of(), InputStream.nullInputStream());
      }
    }
  }

  private static UnaryOperator<RunSpec> createDefaultsRecorder(
      Map<String, String> defaults, boolean retainsDefaults) {
    return spec ->
        retainsDefaults
            ? spec.withClusterDefaults(defaults).retainClusterDefaults()
            : spec.withClusterDefaults(defaults);
  }

  /**
   * Returns the texts of one statement's {@code jobs}, by their index in the order of execution.
   */
  private IntFunction<String> orderJobs(
      QueryRequest request, List<Script.Job> jobs, int firstIndex, int firstWriteIndex) {
    if (jobs.size() == 1) {
      return _ -> jobs.getFirst().sql();
    }
    BranchOrder order =
        submitter.orderInsertClauses(
            jobs,
            jobs.stream().map(job -> summarizeStatement(job.sql(), request.parameters())).toList(),
            IntStream.range(0, jobs.size())
                .mapToObj(index -> RunIds.deriveWriteId(request.id(), firstWriteIndex + index))
                .toList());
    return index -> order.formatJob(jobs, index - firstIndex);
  }

  private void discardResult(
      RequestFence fence,
      QueryRequest request,
      JobSpec job,
      Map<String, String> defaults,
      String nextWriteId) {
    try (QueryResult result = executeSelect(fence, request, job, defaults, () -> {})) {
      result.rows().transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE, "The result of a query was lost: " + e.getMessage(), e);
    } catch (ApiException e) {
      // A repeated request runs its queries again, on tables that its later statements may have
      // changed or dropped. A submitted later statement proves that the query once succeeded.
      if (e.getKind() == ApiException.Kind.UNAVAILABLE
          || submitter.getRequests().tryFailBefore(fence, nextWriteId)) {
        throw e;
      }
    }
  }

  private static StatementSummary summarizeStatement(String sql, Map<String, String> parameters) {
    try {
      return SqlPlanner.summarizeStatement(sql, parameters);
    } catch (WillowException e) {
      throw JobErrors.toException(e);
    }
  }

  /** {@code rows} are those of a {@link QueryResult}. */
  record TypedResult(Schema schema, InputStream rows) {}

  /** Runs a query that is not the text of {@code request}. */
  TypedResult executeSelect(QueryRequest request, JobSpec job) {
    return streamResult(
        submitter.getRequests().openFence(request.id()),
        request,
        job,
        submitter.getCurrentDefaults(),
        1,
        () -> {});
  }

  private QueryResult executeSelect(
      RequestFence fence,
      QueryRequest request,
      JobSpec job,
      Map<String, String> defaults,
      Runnable onDelivery) {
    TypedResult result = streamResult(fence, request, job, defaults, 1, onDelivery);
    return new QueryResult(describeColumns(result.schema()), result.rows());
  }

  private TypedResult streamResult(
      RequestFence fence,
      QueryRequest request,
      JobSpec job,
      Map<String, String> defaults,
      int attempt,
      Runnable onDelivery) {
    QuerySession session =
        new QuerySession(
            access,
            state,
            proposer,
            drivers,
            submitter.submitQuery(fence, request.id(), job, request.parameters(), defaults));
    boolean isStreaming = false;
    try {
      PreparedJob.Result result = session.awaitOutput().result();
      if (result instanceof PreparedJob.Rows rows) {
        isStreaming = true;
        return new TypedResult(
            rows.schema(),
            new ProducerStream(
                target -> {
                  try (session) {
                    session.copyRows(dataClient, target);
                    session.markDelivered();
                    onDelivery.run();
                  }
                }));
      }
      session.markDelivered();
      onDelivery.run();
      return createTextResult(
          result instanceof PreparedJob.PlanText plan
              ? plan.text()
              : session.getStages().stream()
                  .map(StageStatus::formatText)
                  .collect(Collectors.joining("\n")));
    } catch (ApiException e) {
      if (attempt == MAX_SELECT_ATTEMPTS || !session.hasFailedWith(ErrorCode.FILE_CHANGED)) {
        throw e;
      }
    } finally {
      if (!isStreaming) {
        session.close();
      }
    }
    return streamResult(fence, request, job, defaults, attempt + 1, onDelivery);
  }

  private static TypedResult createTextResult(String text) {
    String rows =
        text.lines()
            .map(line -> Json.GSON.toJson(List.of(line)) + "\n")
            .collect(Collectors.joining());
    return new TypedResult(
        Schema.of(new Field("plan", DataType.VARCHAR)),
        new ByteArrayInputStream(rows.getBytes(StandardCharsets.UTF_8)));
  }

  static List<ColumnInfo> describeColumns(Schema schema) {
    return schema.fields().stream()
        .map(field -> new ColumnInfo(field.name(), field.type().toString()))
        .toList();
  }
}
