package io.willow.connect.service;

import io.willow.sql.logical.Lists;
import io.willow.sql.session.Session;
import io.willow.sql.session.SessionSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.apache.spark.connect.proto.ConfigRequest;
import org.apache.spark.connect.proto.ConfigResponse;
import org.apache.spark.connect.proto.KeyValue;
import org.jspecify.annotations.Nullable;

/** Serves {@code spark.conf}. */
record SettingCalls(ConnectSession session) {
  /** The settings that the client itself reads, and those that programs commonly do. */
  private static final Map<String, String> DEFAULTS =
      Map.ofEntries(
          Map.entry(SessionSettings.TIME_ZONE, "UTC"),
          Map.entry(SessionSettings.OVERWRITE_MODE, "STATIC"),
          Map.entry("spark.sql.ansi.enabled", "true"),
          Map.entry("spark.sql.caseSensitive", "false"),
          Map.entry("spark.sql.timestampType", "TIMESTAMP_LTZ"),
          Map.entry("spark.sql.sources.default", "parquet"),
          Map.entry("spark.sql.shuffle.partitions", "200"),
          Map.entry("spark.sql.mapKeyDedupPolicy", "EXCEPTION"),
          Map.entry(PlanResolver.MAX_PIVOT_VALUES, "10000"),
          // Local data stays in the plan, which the job stores.
          Map.entry("spark.sql.session.localRelationCacheThreshold", Long.toString(Long.MAX_VALUE)),
          Map.entry("spark.sql.session.localRelationChunkSizeRows", "10000"),
          Map.entry("spark.sql.session.localRelationChunkSizeBytes", "16777216"),
          Map.entry("spark.sql.session.localRelationBatchOfChunksSizeBytes", "1073741824"),
          Map.entry("spark.connect.session.planCompression.threshold", "-1"),
          Map.entry("spark.connect.session.planCompression.defaultAlgorithm", "NONE"),
          Map.entry("spark.sql.connect.serverStacktrace.enabled", "false"),
          Map.entry("spark.sql.pyspark.jvmStacktrace.enabled", "false"),
          Map.entry("spark.sql.execution.pandas.convertToArrowArraySafely", "true"),
          Map.entry("spark.sql.execution.pandas.inferPandasDictAsMap", "false"),
          Map.entry("spark.sql.execution.arrow.useLargeVarTypes", "false"),
          Map.entry("spark.sql.execution.pythonUDF.arrow.enabled", "false"),
          Map.entry("spark.sql.execution.pythonUDTF.arrow.enabled", "false"),
          Map.entry("spark.sql.pyspark.inferNestedDictAsStruct.enabled", "false"),
          Map.entry("spark.sql.pyspark.legacy.inferArrayTypeFromFirstElement.enabled", "false"),
          Map.entry("spark.sql.pyspark.legacy.inferMapTypeFromFirstPair.enabled", "false"),
          Map.entry("spark.sql.pyspark.plotting.max_rows", "1000"),
          Map.entry("spark.sql.repl.eagerEval.enabled", "false"),
          Map.entry("spark.sql.repl.eagerEval.maxNumRows", "20"),
          Map.entry("spark.sql.repl.eagerEval.truncate", "20"));

  static @Nullable String findValue(Session replayed, String key) {
    return replayed.resolveSettings().findValue(key).orElse(DEFAULTS.get(key));
  }

  ConfigResponse applyOperation(ConfigRequest request, BooleanSupplier isConnected) {
    ClientCall call =
        ClientCall.create(request.getClientObservedServerSideSessionId(), isConnected);
    ConfigRequest.Operation operation = request.getOperation();
    ConfigResponse.Builder response =
        ConfigResponse.newBuilder()
            .setSessionId(session.id)
            .setServerSideSessionId(session.serverSideId);
    if (operation.hasSet()) {
      session.tryAddEntries(call, operation.getSet().getPairsList());
    } else if (operation.hasUnset()) {
      session.tryAddEntries(
          call, Lists.map(operation.getUnset().getKeysList(), key -> createPair(key, null)));
    } else {
      response.addAllPairs(readSettings(operation, session.replaySettings(session.readLog(call))));
    }
    return response.build();
  }

  private static List<KeyValue> readSettings(ConfigRequest.Operation operation, Session replayed) {
    SessionSettings settings = replayed.resolveSettings();
    return switch (operation.getOpTypeCase()) {
      case GET ->
          Lists.map(
              operation.getGet().getKeysList(), key -> createPair(key, getValue(replayed, key)));
      case GET_OPTION ->
          Lists.map(
              operation.getGetOption().getKeysList(),
              key -> createPair(key, findValue(replayed, key)));
      case GET_WITH_DEFAULT ->
          Lists.map(
              operation.getGetWithDefault().getPairsList(),
              pair ->
                  settings
                      .findValue(pair.getKey())
                      .map(value -> createPair(pair.getKey(), value))
                      .orElse(pair));
      case GET_ALL -> {
        String prefix = operation.getGetAll().getPrefix();
        yield new TreeMap<>(settings.values())
            .entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(prefix))
                .map(
                    entry ->
                        createPair(entry.getKey().substring(prefix.length()), entry.getValue()))
                .toList();
      }
      default ->
          Lists.map(
              operation.getIsModifiable().getKeysList(),
              key -> createPair(key, Boolean.toString(key.startsWith("spark.sql."))));
    };
  }

  private static String getValue(Session replayed, String key) {
    if (findValue(replayed, key) instanceof String value) {
      return value;
    }
    throw RpcException.createWithCondition(
        "SQL_CONF_NOT_FOUND", "The setting " + key + " has no value");
  }

  private static KeyValue createPair(String key, @Nullable String value) {
    KeyValue.Builder pair = KeyValue.newBuilder().setKey(key);
    return (value == null ? pair : pair.setValue(value)).build();
  }
}
