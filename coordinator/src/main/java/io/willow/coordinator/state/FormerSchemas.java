package io.willow.coordinator.state;

import io.willow.columnar.Schema;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The schemas that tables had before a script changed them beneath its temporary views, whose stars
 * keep those columns. It holds the most recently recorded ones.
 */
public final class FormerSchemas {
  /** About 1,000 tables of 50 columns. */
  private static final int MAX_TOTAL_CHARACTERS = 1 << 20;

  /** Copied on each write, because planner threads read it. */
  private Map<String, Schema> schemasByKey = Map.of();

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
