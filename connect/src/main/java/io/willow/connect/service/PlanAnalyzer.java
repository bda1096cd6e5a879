package io.willow.connect.service;

import static java.util.stream.Collectors.joining;

import io.willow.api.RunIds;
import io.willow.columnar.DataType;
import io.willow.connect.plan.Annotation;
import io.willow.connect.plan.PlanErrors;
import io.willow.connect.plan.ProtoTypes;
import io.willow.sql.logical.TypeNames;
import io.willow.sql.parser.TypeParser;
import io.willow.sql.session.Session;
import io.willow.sql.session.TableScope;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.apache.spark.connect.proto.AnalyzePlanRequest;
import org.apache.spark.connect.proto.AnalyzePlanResponse;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.StorageLevel;

/** Answers the questions about a plan that need no rows. */
record PlanAnalyzer(ConnectSession session, ConnectBackend backend) {
  /** The release of Spark whose SQL and protocol Willow implements. */
  private static final String SPARK_VERSION = "4.1.2";

  AnalyzePlanResponse analyzePlan(AnalyzePlanRequest original, BooleanSupplier isConnected) {
    ClientCall call =
        ClientCall.create(original.getClientObservedServerSideSessionId(), isConnected);
    SessionQueries queries = SessionQueries.create(session, backend, call, RunIds.generateId());
    Session settings = session.replaySettings(queries.log());
    FrameRecorder recorder = new FrameRecorder(session, call);
    if (original.hasSchema()) {
      queries =
          recorder.recordFrames(
              queries, original.getSchema().getPlan(), settings.resolveSettings());
    }
    PlanResolver resolver = new PlanResolver(queries, settings, recorder);
    AnalyzePlanRequest request =
        original.hasIsLocal() || original.hasIsStreaming()
            ? original
            : resolver.resolvePivots(original);
    AnalyzePlanResponse.Builder response =
        AnalyzePlanResponse.newBuilder()
            .setSessionId(session.id)
            .setServerSideSessionId(session.serverSideId);
    switch (request.getAnalyzeCase()) {
      case SCHEMA ->
          response
              .getSchemaBuilder()
              .setSchema(ProtoTypes.toProto(describePlan(request.getSchema().getPlan(), queries)));
      case TREE_STRING -> {
        int depth =
            request.getTreeString().getLevel() > 0
                ? request.getTreeString().getLevel()
                : Integer.MAX_VALUE;
        response
            .getTreeStringBuilder()
            .setTreeString(
                TypeNames.formatTree(
                    describePlan(request.getTreeString().getPlan(), queries), depth));
      }
      case EXPLAIN ->
          response
              .getExplainBuilder()
              .setExplainString(
                  queries.explainQuery(request.getExplain().getPlan().getRoot()).rows().stream()
                      .map(row -> row.getFirst() + "\n")
                      .collect(joining("", "== Physical Plan ==\n", "")));
      case IS_LOCAL ->
          response
              .getIsLocalBuilder()
              .setIsLocal(request.getIsLocal().getPlan().getRoot().hasLocalRelation());
      case IS_STREAMING -> {
        PlanErrors.refuseStreaming(request.getIsStreaming().getPlan());
        response.getIsStreamingBuilder().setIsStreaming(false);
      }
      case SPARK_VERSION -> response.getSparkVersionBuilder().setVersion(SPARK_VERSION);
      case DDL_PARSE ->
          response
              .getDdlParseBuilder()
              .setParsed(
                  ProtoTypes.toProto(
                      TypeParser.parseTypeOrSchema(
                          request.getDdlParse().getDdlString(), settings.resolveSettings())));
      case JSON_TO_DDL ->
          response
              .getJsonToDdlBuilder()
              .setDdlString(
                  formatFields(
                      TypeParser.parseTypeOrSchema(
                          request.getJsonToDdl().getJsonString(), settings.resolveSettings())));
      case PERSIST -> {
        Relation frame = request.getPersist().getRelation();
        queries.describeQuery(frame);
        recorder.addRecords(queries.log(), Map.of(Annotation.WAS_CACHED.formatKey(frame), ""));
        session.cacheFrame(call, frame, request.getPersist().getStorageLevel());
        response.getPersistBuilder();
      }
      case UNPERSIST -> {
        session.uncacheFrame(call, request.getUnpersist().getRelation(), /* cascades= */ false);
        response.getUnpersistBuilder();
      }
      case GET_STORAGE_LEVEL ->
          response
              .getGetStorageLevelBuilder()
              .setStorageLevel(
                  Objects.requireNonNullElse(
                      session.findStorageLevel(
                          queries.log(), request.getGetStorageLevel().getRelation()),
                      StorageLevel.newBuilder().setReplication(1).build()));
      default -> throw PlanErrors.createUnsupported(request.getAnalyzeCase());
    }
    return response.build();
  }

  private static DataType describePlan(Plan plan, SessionQueries queries) {
    // The result of createTable is its table.
    Relation root =
        plan.getRoot().getCatalog().hasCreateTable()
            ? SessionQueries.createTableRead(
                plan.getRoot().getCatalog().getCreateTable().getTableName())
            : plan.getRoot();
    return DataType.struct(queries.describeQuery(root).fields());
  }

  private static String formatFields(DataType struct) {
    return struct.children().stream()
        .map(
            field ->
                (field.name().matches("[A-Za-z_]\\w*")
                        ? field.name()
                        : TableScope.quoteName(field.name()))
                    + " "
                    + formatDeclaration(field.type()))
        .collect(joining(","));
  }

  private static String formatDeclaration(DataType type) {
    return type.isNested()
        ? TypeNames.formatType(type)
        : TypeNames.formatType(type).toUpperCase(Locale.ROOT);
  }
}
