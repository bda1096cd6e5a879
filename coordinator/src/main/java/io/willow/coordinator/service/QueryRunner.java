package io.willow.coordinator.service;

import io.willow.api.ApiException;
import io.willow.api.ColumnInfo;
import io.willow.api.Json;
import io.willow.api.QueryRequest;
import io.willow.api.QueryResult;
import io.willow.api.StageStatus;
import io.willow.columnar.DataType;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.coordinator.driver.PreparedJob;
import io.willow.coordinator.state.JobSpec;
import io.willow.rpc.data.DataClient;
import io.willow.sql.SqlPlanner;
import io.willow.sql.StatementSummary;
import io.willow.sql.parser.Script;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs single statements and exports, and streams their results from the workers. */
final class QueryRunner {

  private final ControlAccess access;
  private final JobSubmitter submitter;
  private final DataClient dataClient;

  QueryRunner(ControlAccess access, JobSubmitter submitter, DataClient dataClient) {
    this.access = access;
    this.submitter = submitter;
    this.dataClient = dataClient;
  }

  /** Runs the statements of a script in order, and returns the result of the last one. */
  QueryResult executeQuery(QueryRequest request) {
    List<QueryRequest> statements = splitStatements(request);
    for (int index = 0; index < statements.size() - 1; index++) {
      QueryRequest statement = statements.get(index);
      StatementSummary summary = summarizeStatement(statement);
      try (QueryResult result = executeStatement(statement, summary)) {
        result.rows().transferTo(OutputStream.nullOutputStream());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (ApiException e) {
        // A repeated request runs its queries again, on tables that its later statements may have
        // changed or dropped. A submitted later statement proves that the query once succeeded.
        if (summary.target() != null
            || statements.stream()
                .skip(index + 1L)
                .noneMatch(later -> submitter.isSubmitted(later.id()))) {
          throw e;
        }
      }
    }
    return executeStatement(statements.getLast(), summarizeStatement(statements.getLast()));
  }

  private static List<QueryRequest> splitStatements(QueryRequest request) {
    List<Script.Job> jobs = Script.splitJobs(request.sql());
    return IntStream.range(0, jobs.size())
        .mapToObj(
            index ->
                new QueryRequest(
                    index == jobs.size() - 1 ? request.id() : request.id() + "#" + index,
                    jobs.get(index).sql(),
                    request.parameters()))
        .toList();
  }

  private static StatementSummary summarizeStatement(QueryRequest request) {
    try {
      return SqlPlanner.summarizeStatement(request.sql(), request.parameters());
    } catch (WillowException e) {
      throw JobSubmitter.toException(e);
    }
  }

  private QueryResult executeStatement(QueryRequest request, StatementSummary summary) {
    JobSpec job =
        new JobSpec(
            Objects.requireNonNullElse(summary.target(), "query"),
            new JobSpec.Sql(request.sql()),
            summary.target(),
            summary.inputs(),
            0);
    if (summary.target() != null) {
      submitter.executeJob(request.id(), job, request.parameters());
      return new QueryResult(List.of(), InputStream.nullInputStream());
    }
    QuerySession session =
        new QuerySession(access, submitter.submitQuery(job, request.parameters()));
    boolean isStreaming = false;
    try {
      PreparedJob.Result result = session.awaitOutput().result();
      if (result instanceof PreparedJob.Rows rows) {
        isStreaming = true;
        return new QueryResult(
            describeColumns(rows.schema()),
            new ProducerStream(
                target -> {
                  try (session) {
                    session.copyRows(dataClient, target);
                    session.markDelivered();
                  }
                }));
      }
      session.markDelivered();
      return createTextResult(
          result instanceof PreparedJob.PlanText plan
              ? plan.text()
              : session.getStages().stream()
                  .map(StageStatus::formatText)
                  .collect(Collectors.joining("\n")));
    } finally {
      if (!isStreaming) {
        session.close();
      }
    }
  }

  private static QueryResult createTextResult(String text) {
    String rows =
        text.lines()
            .map(line -> Json.GSON.toJson(List.of(line)) + "\n")
            .collect(Collectors.joining());
    return new QueryResult(
        List.of(new ColumnInfo("plan", DataType.VARCHAR.toString())),
        new ByteArrayInputStream(rows.getBytes(StandardCharsets.UTF_8)));
  }

  static List<ColumnInfo> describeColumns(Schema schema) {
    return schema.fields().stream()
        .map(field -> new ColumnInfo(field.name(), field.type().toString()))
        .toList();
  }
}
