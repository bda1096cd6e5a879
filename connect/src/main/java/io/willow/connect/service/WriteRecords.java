package io.willow.connect.service;

import io.willow.connect.plan.Messages;
import io.willow.connect.plan.SessionLog;
import io.willow.connect.plan.SessionRecords;
import java.util.Base64;
import java.util.List;
import java.util.SequencedMap;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.connect.proto.ExecutePlanResponse.ObservedMetrics;

/** What another coordinator needs to resume the operation of a write, by operation id. */
record WriteRecords(SessionLog log) {
  /** Spark's clients refuse a tag that contains it. */
  private static final String TAG_SEPARATOR = ",";

  /** Includes each unfinished write of the session that has tags or metrics. */
  List<String> listOperationIds() {
    return List.copyOf(SessionRecords.WRITE_TAGS.readRecords(log).keySet());
  }

  List<String> getTags(String operationId) {
    String text = SessionRecords.WRITE_TAGS.readRecords(log).getOrDefault(operationId, "");
    return text.isEmpty() ? List.of() : List.of(text.split(TAG_SEPARATOR, -1));
  }

  List<ObservedMetrics> getMetrics(String operationId) {
    String text = SessionRecords.WRITE_METRICS.readRecords(log).getOrDefault(operationId, "");
    return Messages.parseMessage(ExecutePlanResponse.parser(), Base64.getUrlDecoder().decode(text))
        .getObservedMetricsList();
  }

  /** Returns the log with the write of {@code operation}, and without tags of finished writes. */
  SessionLog addWrite(Operation operation, List<ObservedMetrics> metrics, ConnectBackend backend) {
    SequencedMap<String, String> tagsById = SessionRecords.WRITE_TAGS.readRecords(log);
    tagsById.keySet().removeIf(id -> backend.isWriteFinished(Operation.formatRequestId(id)));
    tagsById.putLast(operation.id, String.join(TAG_SEPARATOR, operation.tags));
    SessionLog changed = SessionRecords.WRITE_TAGS.writeRecords(log, tagsById);
    SequencedMap<String, String> metricsById = SessionRecords.WRITE_METRICS.readRecords(log);
    // A later copy of the request may have observed the rows that the first one has written.
    if (metrics.isEmpty()
        || (metricsById.containsKey(operation.id)
            && backend.isWriteSubmitted(operation.requestId))) {
      return changed;
    }
    byte[] response =
        ExecutePlanResponse.newBuilder().addAllObservedMetrics(metrics).build().toByteArray();
    metricsById.put(operation.id, Base64.getUrlEncoder().encodeToString(response));
    // The size limit then evicts the metrics of finished writes first.
    for (String id : tagsById.keySet()) {
      if (metricsById.get(id) instanceof String text) {
        metricsById.putLast(id, text);
      }
    }
    return SessionRecords.WRITE_METRICS.writeRecords(changed, metricsById);
  }
}
