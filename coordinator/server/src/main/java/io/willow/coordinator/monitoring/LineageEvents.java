package io.willow.coordinator.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.api.Json;
import io.willow.coordinator.state.Job;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Describes an ended job as OpenLineage run events, which every coordinator derives alike. */
final class LineageEvents {
  private static final String PRODUCER = "urn:willow";
  private static final String SPEC = "https://openlineage.io/spec/";
  private static final Pattern REMOTE_PATH = Pattern.compile("(\\w+://[^/]*)(/.*)?");

  private final String namespace;

  LineageEvents(String namespace) {
    this.namespace = namespace;
  }

  /** Returns the JSON of the start and of the end. */
  List<String> formatEvents(EndedJob ended, List<String> inputs) {
    String endType =
        switch (ended.outcome().state()) {
          case COMMITTED -> "COMPLETE";
          case FAILED -> "FAIL";
          default -> "ABORT";
        };
    Map<String, Object> endFacets = new HashMap<>();
    if (ended.outcome().error() instanceof String error) {
      endFacets.put(
          "errorMessage",
          createFacet(
              "1-0-1",
              "ErrorMessageRunFacet",
              Map.of("message", error, "programmingLanguage", "SQL")));
    }
    Job job = ended.job();
    return List.of(
        formatEvent(job, "START", getStartMillis(job), inputs, Map.of()),
        formatEvent(job, endType, job.endedAtMillis(), inputs, endFacets));
  }

  /** OpenLineage requires a START event, so a job that was never admitted starts when it ends. */
  private static long getStartMillis(Job job) {
    return job.startedAtMillis() > 0 ? job.startedAtMillis() : job.endedAtMillis();
  }

  private String formatEvent(
      Job job, String type, long timeMillis, List<String> inputs, Map<String, Object> runFacets) {
    // A restored cluster repeats job ids, but not their start times.
    String runKey = namespace + "/" + job.id() + "/" + getStartMillis(job);
    Map<String, Object> ownership =
        createFacet(
            "1-0-1",
            "OwnershipJobFacet",
            Map.of("owners", List.of(Map.of("name", "user:" + job.spec().owner().userName()))));
    return Json.GSON.toJson(
        Map.of(
            "eventType", type,
            "eventTime", Instant.ofEpochMilli(timeMillis).toString(),
            "producer", PRODUCER,
            "schemaURL", SPEC + "2-0-2/OpenLineage.json#/$defs/RunEvent",
            "run",
                Map.of(
                    "runId",
                    UUID.nameUUIDFromBytes(runKey.getBytes(UTF_8)).toString(),
                    "facets",
                    runFacets),
            "job",
                Map.of(
                    "namespace",
                    namespace,
                    "name",
                    job.spec().name(),
                    "facets",
                    Map.of("ownership", ownership)),
            "inputs", inputs.stream().map(this::createDataset).toList(),
            "outputs",
                JobDatasets.listOutputs(job.spec()).stream().map(this::createDataset).toList()));
  }

  private static Map<String, Object> createFacet(
      String version, String type, Map<String, Object> fields) {
    Map<String, Object> facet = new HashMap<>(fields);
    facet.put("_producer", PRODUCER);
    facet.put("_schemaURL", "%sfacets/%s/%3$s.json#/$defs/%3$s".formatted(SPEC, version, type));
    return facet;
  }

  /** Paths follow OpenLineage's naming rules, so that they match those of other engines. */
  private Map<String, String> createDataset(String name) {
    Matcher remote = REMOTE_PATH.matcher(name);
    if (!remote.matches()) {
      return Map.of("namespace", JobDatasets.isPath(name) ? "file" : namespace, "name", name);
    }
    String store = remote.group(1).replaceFirst("^s3[an]:", "s3:");
    String path = remote.group(2) == null ? "/" : remote.group(2);
    return Map.of(
        "namespace",
        store,
        "name",
        store.startsWith("s3:") ? path.replaceFirst("^/(?=.)", "") : path);
  }
}
