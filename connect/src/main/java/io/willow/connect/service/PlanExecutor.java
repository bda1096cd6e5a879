package io.willow.connect.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.ZoneConverter;
import io.willow.connect.arrow.ArrowStreams;
import io.willow.connect.arrow.RowSet;
import io.willow.connect.plan.Annotation;
import io.willow.connect.plan.Checkpoint;
import io.willow.connect.plan.DataSourceOptions;
import io.willow.connect.plan.PlanErrors;
import io.willow.connect.plan.PlanIndex;
import io.willow.connect.plan.ProtoTypes;
import io.willow.connect.plan.SessionLog;
import io.willow.connect.plan.SessionReplay;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.Session;
import io.willow.sql.session.TableScope;
import io.willow.sql.session.ViewColumns;
import io.willow.sql.syntax.Statement;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.spark.connect.proto.Command;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.connect.proto.HtmlString;
import org.apache.spark.connect.proto.LocalRelation;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.ShowString;
import org.apache.spark.connect.proto.SqlCommand;
import org.jspecify.annotations.Nullable;

/** Runs the plan of one operation: a query, a write or a change of the session. */
final class PlanExecutor {
  private static final int BATCH_BYTES = 1 << 20;

  /** Group 1 is the key. */
  private static final Pattern SET_STATEMENT =
      Pattern.compile("(?is)\\s*SET\\s+`?([\\w.:-]+)`?\\s*(=.*|;\\s*)?");

  private final ConnectSession session;
  private final Operation operation;
  private final ClientCall call;
  private final Plan request;
  private final FrameRecorder recorder;
  private final SessionQueries queries;
  private final PlanResolver resolver;
  private final Session settings;
  private List<ExecutePlanResponse.ObservedMetrics> metrics = List.of();

  PlanExecutor(
      ConnectSession session,
      ConnectBackend backend,
      Operation operation,
      ClientCall call,
      Plan request) {
    this.session = session;
    this.operation = operation;
    this.call = call;
    this.request = request;
    SessionQueries initial = SessionQueries.create(session, backend, call, operation.requestId);
    call.checkConnected();
    DataSourceOptions.checkOptions(request);
    session.revertUnsubmittedWrite(call, initial.log(), operation.requestId);
    settings = session.replaySettings(initial.log());
    recorder = new FrameRecorder(session, call);
    SessionQueries recorded = recorder.recordFrames(initial, request, settings.resolveSettings());
    // The metrics come from a job of their own, which must have the time of the action.
    queries =
        PlanResolver.listObservations(request).isEmpty()
            ? recorded
            : recorded.withSharedStartTime();
    resolver = new PlanResolver(queries, settings, recorder);
  }

  void executePlan() throws IOException {
    Plan plan = hasChangedSession() ? request : resolver.resolvePivots(request);
    // A write may change the rows that it observes, so their metrics come first.
    if (!plan.getCommand().hasCreateDataframeView() && !plan.getCommand().hasSqlCommand()) {
      metrics = resolver.computeMetrics(plan);
    }
    switch (plan.getOpTypeCase()) {
      case ROOT -> executeRelation(plan.getRoot());
      case COMMAND -> executeCommand(plan);
      default -> throw PlanErrors.createUnsupported(plan.getOpTypeCase());
    }
  }

  /**
   * An earlier copy's change may have made the request invalid, or have given it another meaning.
   */
  private boolean hasChangedSession() {
    return ConnectSession.findOutcome(queries.log(), call) != null;
  }

  private void executeRelation(Relation root) throws IOException {
    if (!root.hasCatalog()) {
      operation.allowInterruption();
    }
    switch (root.getRelTypeCase()) {
      case CATALOG ->
          sendRows(
              new CatalogCalls(session, queries, settings, call).executeCall(root.getCatalog()),
              true);
      case TAIL ->
          sendRows(
              queries.collectLastRows(root.getTail().getInput(), root.getTail().getLimit()), true);
      case SHOW_STRING -> {
        ShowString show = root.getShowString();
        TableText text = createTableText(show.getNumRows(), show.getTruncate());
        sendText(
            "show_string",
            text.formatTable(collectShownRows(show.getInput(), text), show.getVertical()));
      }
      case HTML_STRING -> {
        HtmlString show = root.getHtmlString();
        TableText text = createTableText(show.getNumRows(), show.getTruncate());
        sendText("html_string", text.formatHtml(collectShownRows(show.getInput(), text)));
      }
      default -> streamRows(root);
    }
  }

  private TableText createTableText(int rowCount, int maxCellLength) {
    return new TableText(getZone(), Math.clamp(rowCount, 0, Integer.MAX_VALUE - 1), maxCellLength);
  }

  private ZoneId getZone() {
    return ZoneConverter.parseZone(settings.resolveSettings().getCurrentTimeZone());
  }

  private RowSet collectShownRows(Relation input, TableText text) {
    return queries.collectRows(limitRows(input, text.maxRowCount() + 1L));
  }

  static Relation limitRows(Relation input, long rowCount) {
    Relation.Builder limited = Relation.newBuilder();
    limited.getLimitBuilder().setInput(input).setLimit(Math.clamp(rowCount, 0, Integer.MAX_VALUE));
    return limited.build();
  }

  private void sendText(String column, String text) {
    sendRows(
        new RowSet(Schema.of(new Field(column, DataType.VARCHAR)), List.of(List.of(text))), true);
  }

  private void streamRows(Relation query) throws IOException {
    try (ConnectBackend.Result result = queries.executeQuery(query)) {
      JsonRows reader = new JsonRows(result);
      List<List<?>> batch = new ArrayList<>();
      long sentBytes = 0;
      while (reader.readRow() instanceof List<?> row) {
        batch.add(row);
        if (reader.getSizeBytes() - sentBytes >= BATCH_BYTES) {
          sendRows(new RowSet(result.schema(), batch), sentBytes == 0);
          batch.clear();
          sentBytes = reader.getSizeBytes();
        }
      }
      if (sentBytes == 0 || !batch.isEmpty()) {
        sendRows(new RowSet(result.schema(), batch), sentBytes == 0);
      }
    }
  }

  private void sendRows(RowSet rows, boolean isFirst) {
    ExecutePlanResponse.Builder response = ExecutePlanResponse.newBuilder();
    response
        .getArrowBatchBuilder()
        .setRowCount(rows.rows().size())
        .setData(ArrowStreams.writeRows(rows, getZone().getId()));
    if (isFirst) {
      response.addAllObservedMetrics(metrics);
      response.setSchema(ProtoTypes.toProto(DataType.struct(rows.schema().fields())));
    }
    operation.addResponse(response);
  }

  private void executeCommand(Plan plan) {
    Command command = plan.getCommand();
    switch (command.getCommandTypeCase()) {
      case SQL_COMMAND ->
          operation.addResponse(executeSql(getSqlRelation(command.getSqlCommand())));
      case REGISTER_FUNCTION -> session.tryAddEntries(call, List.of(plan));
      case CREATE_DATAFRAME_VIEW -> {
        if (!hasChangedSession()) {
          createView(plan);
        }
      }
      case WRITE_OPERATION, WRITE_OPERATION_V2, MERGE_INTO_TABLE_COMMAND -> {
        executeWrite(new WriteResolver(queries, settings.resolveSettings()).resolveWrite(plan));
        if (!metrics.isEmpty()) {
          operation.addResponse(ExecutePlanResponse.newBuilder().addAllObservedMetrics(metrics));
        }
      }
      case CHECKPOINT_COMMAND -> storeCheckpoint(command.getCheckpointCommand().getRelation());
      case REMOVE_CACHED_REMOTE_RELATION_COMMAND -> {
        Checkpoint checkpoint =
            Checkpoint.parseId(
                command.getRemoveCachedRemoteRelationCommand().getRelation().getRelationId());
        if (!checkpoint.isUsedBy(queries.log())) {
          queries.backend().dropHiddenTable(checkpoint.table());
        }
      }
      default -> throw PlanErrors.createUnsupported(command.getCommandTypeCase());
    }
  }

  /**
   * As in Spark, the view's query is checked at once, and the view keeps the columns it has now.
   */
  private void createView(Plan plan) {
    Relation input = plan.getCommand().getCreateDataframeView().getInput();
    String names = Annotation.joinNames(queries.describeQuery(input).names());
    Plan.Builder view = plan.toBuilder();
    view.getCommandBuilder()
        .getCreateDataframeViewBuilder()
        .setInput(Annotation.VIEW_COLUMNS.addValue(input, names));
    session.tryAddEntries(call, List.of(view.build()));
  }

  /** Returns {@code statement}, and the one that fixes the columns of a view that it creates. */
  private List<Plan> pinViewColumns(Plan statement, Session changed) {
    List<Plan> statements = new ArrayList<>(List.of(statement));
    Map<String, String> views = new HashMap<>(changed.getUnpinnedViews());
    views.keySet().removeAll(settings.getUnpinnedViews().keySet());
    for (Map.Entry<String, String> view : views.entrySet()) {
      SessionLog probe =
          queries
              .log()
              .addEntry(statement)
              .addEntry(createStatement(ViewColumns.formatProbeSetting(view.getKey())));
      try {
        Schema columns =
            queries
                .withLog(probe.withCachedViews(CachedViews.EMPTY))
                .describeQuery(
                    SessionQueries.createTableRead(TableScope.quoteName(view.getValue())));
        statements.add(createStatement(ViewColumns.formatPin(view.getKey(), columns.names())));
      } catch (RuntimeException e) {
        // The first statement that reads an invalid view reports it.
        if (!RpcException.isStatementError(e)) {
          throw e;
        }
      }
    }
    return statements;
  }

  private @Nullable String addStatements(Relation sql, List<Plan> statements) {
    if (!FrameRecorder.isRefresh(sql)) {
      return session.addStatement(call, statements);
    }
    recorder.removeListings(queries.log(), sql);
    synchronized (session.cacheStorageLock) {
      return session.addStatement(call, statements);
    }
  }

  private static Plan createStatement(String text) {
    return SessionQueries.toPlan(SessionQueries.createSql(text));
  }

  /** Stores the rows at once, even if the client has asked for a lazy checkpoint. */
  private void storeCheckpoint(Relation input) {
    Schema schema = queries.describeQuery(input);
    // The previous release accepts only the name of a session's cache.
    CacheOwner owner =
        queries.backend().storesCaches() ? CacheOwner.CHECKPOINT : CacheOwner.SESSION;
    Checkpoint checkpoint =
        new Checkpoint(owner.deriveTableName(operation.requestId), schema.names());
    queries.executeInnerWrite(checkpoint.createWrite(input, schema));
    ExecutePlanResponse.Builder response =
        ExecutePlanResponse.newBuilder().addAllObservedMetrics(metrics);
    response
        .getCheckpointCommandResultBuilder()
        .getRelationBuilder()
        .setRelationId(checkpoint.formatId());
    operation.addResponse(response);
  }

  @SuppressWarnings("deprecation") // Clients before 4.0 send the text itself.
  private static Relation getSqlRelation(SqlCommand command) {
    if (command.hasInput()) {
      return command.getInput();
    }
    Relation.Builder relation = Relation.newBuilder();
    relation
        .getSqlBuilder()
        .setQuery(command.getSql())
        .putAllArgs(command.getArgsMap())
        .addAllPosArgs(command.getPosArgsList());
    return relation.build();
  }

  /** As in Spark, a query is only checked, and any other statement runs at once. */
  private ExecutePlanResponse.Builder executeSql(Relation sql) {
    if (!PlanIndex.isSql(sql)) {
      throw PlanErrors.createInvalid("The SQL command has no text");
    }
    Plan plan = SessionQueries.toPlan(sql);
    SessionReplay replay = session.replayLog(queries.log());
    if (hasChangedSession() || replay.tryApplyEntry(plan)) {
      if (replay.takeEagerView() instanceof String view) {
        queries
            .withLog(queries.log().addEntry(plan))
            .describeQuery(SessionQueries.createTableRead(view));
      }
      List<Plan> statements =
          hasChangedSession() ? List.of(plan) : pinViewColumns(plan, replay.getSession());
      for (CachedViews.Entry cache : replay.getSession().getCachedViews().entries()) {
        if (cache.table().isEmpty()) {
          recorder.recordCachedPaths(queries.log(), sql, cache.view());
        }
      }
      if (addStatements(sql, statements) instanceof String eagerView) {
        queries
            .withLog(session.readLog(call))
            .storeCaches(SessionQueries.toPlan(SessionQueries.createTableRead(eagerView)));
      }
      return describeSetting(PlanIndex.getSql(sql).getQuery(), replay.getSession());
    }
    Statement statement = replay.translatePlan(plan);
    if (statement instanceof Statement.Select) {
      queries.describeQuery(sql);
      return createCommandResult(addRandomSeed(sql));
    }
    if (statement instanceof Statement.Explain) {
      // As in Spark, the whole text is one value.
      RowSet lines = queries.collectRows(sql);
      String text =
          lines.rows().stream().map(line -> line.getFirst() + "\n").collect(Collectors.joining());
      return createCommandResult(new RowSet(lines.schema(), List.of(List.of(text))));
    }
    if (statement.target() == null) {
      return createCommandResult(queries.collectRows(sql));
    }
    executeWrite(plan);
    return createEmptyCommandResult();
  }

  private void executeWrite(Plan write) {
    metrics = session.recordWrite(call, operation, metrics);
    queries.executeWrite(write);
  }

  /** The client sends the result back in each plan that contains the query. */
  private Relation addRandomSeed(Relation query) {
    // A driver of the previous release would derive other values than one of this release.
    return queries.backend().storesCaches()
        ? Annotation.RANDOM_SEED.addValue(
            query,
            Long.toString(
                UUID.nameUUIDFromBytes(call.id().getBytes(UTF_8)).getLeastSignificantBits()))
        : query;
  }

  private ExecutePlanResponse.Builder describeSetting(String text, Session changed) {
    Matcher set = SET_STATEMENT.matcher(text);
    if (!set.matches()) {
      return createEmptyCommandResult();
    }
    String value =
        Objects.requireNonNullElse(SettingCalls.findValue(changed, set.group(1)), "<undefined>");
    return createCommandResult(
        new RowSet(
            Schema.of(new Field("key", DataType.VARCHAR), new Field("value", DataType.VARCHAR)),
            List.of(List.of(set.group(1), value))));
  }

  private ExecutePlanResponse.Builder createCommandResult(RowSet rows) {
    return createCommandResult(
        Relation.newBuilder()
            .setLocalRelation(
                LocalRelation.newBuilder().setData(ArrowStreams.writeRows(rows, getZone().getId())))
            .build());
  }

  static ExecutePlanResponse.Builder createEmptyCommandResult() {
    return createCommandResult(
        Relation.newBuilder().setLocalRelation(LocalRelation.getDefaultInstance()).build());
  }

  private static ExecutePlanResponse.Builder createCommandResult(Relation result) {
    return ExecutePlanResponse.newBuilder()
        .setSqlCommandResult(ExecutePlanResponse.SqlCommandResult.newBuilder().setRelation(result));
  }
}
