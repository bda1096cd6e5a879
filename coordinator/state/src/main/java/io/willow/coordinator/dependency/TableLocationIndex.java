package io.willow.coordinator.dependency;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The resolved locations of tables. Not thread-safe. */
public final class TableLocationIndex {
  private final Map<String, List<LocationOwner>> entriesByTable = new HashMap<>();
  private final LocationIndex<LocationOwner> index = new LocationIndex<>();

  public void putTable(String table, List<LocationOwner> entries) {
    removeTable(table);
    entriesByTable.put(table, entries);
    entries.forEach(
        entry -> index.computeIfAbsent(createKey(table, entry.location()), () -> entry));
  }

  public void removeTable(String table) {
    listEntries(table).forEach(entry -> index.remove(createKey(table, entry.location())));
    entriesByTable.remove(table);
  }

  public List<LocationOwner> listEntries(String table) {
    return entriesByTable.getOrDefault(table, List.of());
  }

  public boolean hasTable(String table) {
    return entriesByTable.containsKey(table);
  }

  public Set<String> listTables() {
    return Set.copyOf(entriesByTable.keySet());
  }

  /** Returns the tables at, above and below {@code location}, which may be a pattern. */
  public List<LocationOwner> listOverlappingTables(String location) {
    return index.findOverlapping(createKey("", location), _ -> true);
  }

  private static LocationLock createKey(String table, String location) {
    return new LocationLock(table, location, /* isWrite= */ false);
  }
}
