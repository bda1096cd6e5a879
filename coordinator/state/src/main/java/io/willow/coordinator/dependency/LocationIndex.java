package io.willow.coordinator.dependency;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A map from locks that finds those at, above and below a location without scanning the others. */
public final class LocationIndex<V> {
  private final NavigableMap<String, Map<LocationLock, V>> valuesByPrefix = new TreeMap<>();

  public V computeIfAbsent(LocationLock lock, Supplier<V> factory) {
    return valuesByPrefix
        .computeIfAbsent(LocationLock.getLiteralPrefix(lock.location()), _ -> new LinkedHashMap<>())
        .computeIfAbsent(lock, _ -> factory.get());
  }

  public void remove(LocationLock lock) {
    valuesByPrefix.computeIfPresent(
        LocationLock.getLiteralPrefix(lock.location()),
        (_, values) -> {
          values.remove(lock);
          return values.isEmpty() ? null : values;
        });
  }

  /** Returns the values of the locks that may reach files of {@code lock} under another name. */
  public List<V> findAliases(LocationLock lock) {
    return findOverlapping(lock, other -> !other.name().equals(lock.name()));
  }

  /** As above, for the locks that {@code filter} accepts. */
  public List<V> findOverlapping(LocationLock lock, Predicate<LocationLock> filter) {
    String prefix = LocationLock.getLiteralPrefix(lock.location());
    List<Map<LocationLock, V>> candidates =
        new ArrayList<>(valuesByPrefix.subMap(prefix, prefix + Character.MAX_VALUE).values());
    for (int end = prefix.indexOf('/') + 1;
        end > 0 && end < prefix.length();
        end = prefix.indexOf('/', end) + 1) {
      candidates.add(valuesByPrefix.getOrDefault(prefix.substring(0, end), Map.of()));
    }
    return candidates.stream()
        .flatMap(values -> values.entrySet().stream())
        .filter(entry -> filter.test(entry.getKey()))
        .filter(entry -> LocationLock.mayOverlap(entry.getKey().location(), lock.location()))
        .map(Map.Entry::getValue)
        .toList();
  }
}
