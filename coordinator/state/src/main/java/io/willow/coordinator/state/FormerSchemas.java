package io.willow.coordinator.state;

import io.willow.columnar.Schema;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * The schemas that tables had before a script changed them beneath its temporary views, whose stars
 * keep those columns. It holds the most recently recorded ones.
 */
public final class FormerSchemas {
  /** About 500 tables of 50 columns. */
  private static final int MAX_TOTAL_CHARACTERS = 1 << 20;

  /** Present once an entry has been evicted. */
  private static final String EVICTION_KEY = "evicted";

  /** Copied on each write, because planner threads read it. */
  private Map<String, Schema> schemasByKey = Map.of();

  /**
   * The entry with {@code runId} serves a retry, and the other one the later requests of a session.
   */
  public static Map<String, Schema> createEntries(String key, String runId, Schema schema) {
    return new TreeMap<>(Map.of(key, schema, key + "/" + runId, schema));
  }

  /**
   * Returns nothing if the entry may have been evicted, and no fields if an earlier release logged
   * none.
   */
  public static Optional<Schema> findSchema(Map<String, Schema> schemas, String key, String runId) {
    return Optional.ofNullable(schemas.get(key + "/" + runId))
        .or(() -> Optional.ofNullable(schemas.get(key)))
        .or(() -> schemas.containsKey(EVICTION_KEY) ? Optional.empty() : Optional.of(Schema.of()));
  }

  /** Returns the schemas, oldest first. */
  public Map<String, Schema> getSchemas() {
    return schemasByKey;
  }

  void addSchemas(Map<String, Schema> added) {
    if (added.isEmpty()) {
      return;
    }
    SequencedMap<String, Schema> schemas = new LinkedHashMap<>(schemasByKey);
    added.forEach(schemas::putLast);
    long total = schemas.entrySet().stream().mapToLong(FormerSchemas::countCharacters).sum();
    while (total > MAX_TOTAL_CHARACTERS) {
      schemas.putLast(EVICTION_KEY, Schema.of());
      total -= countCharacters(schemas.pollFirstEntry());
    }
    restoreSnapshot(schemas);
  }

  private static long countCharacters(Map.Entry<String, Schema> entry) {
    return entry.getKey().length()
        + entry.getValue().fields().stream()
            .mapToLong(field -> field.name().length() + field.type().toString().length())
            .sum();
  }

  void restoreSnapshot(Map<String, Schema> schemas) {
    schemasByKey = Collections.unmodifiableMap(new LinkedHashMap<>(schemas));
  }
}
