package io.willow.coordinator.state;

import java.util.Map;

/** A namespace of tables and views in Willow's own catalog. */
public record Database(Identity owner, Map<String, String> properties) {
  /** Stands for a database that was never created, but that the name of a table implies. */
  static final Database IMPLIED = new Database(Identity.ADMINISTRATOR, Map.of());
}
