package io.willow.coordinator.dependency;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A map from locks that finds those at, above and below a location without scanning the others. */
public final class LocationIndex<V> {
  private final NavigableMap<String, Map<LocationLock, V>> valuesByPrefix = new TreeMap<>();

  /** Saves deriving the prefix for each of the many jobs that share a lock. */
  private final Map<LocationLock, V> valuesByLock = new HashMap<>();

  public V computeIfAbsent(LocationLock lock, Supplier<V> factory) {
    return valuesByLock.computeIfAbsent(
        lock,
        _ ->
            valuesByPrefix
                .computeIfAbsent(
                    LocationLock.getLiteralPrefix(lock.location()), _ -> new LinkedHashMap<>())
                .computeIfAbsent(lock, _ -> factory.get()));
  }

  public void remove(LocationLock lock) {
    valuesByLock.remove(lock);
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

  /**
   * Returns those of {@link #findAliases} whose literal prefix is longer than that of {@code lock}.
   */
  public List<V> findInnerAliases(LocationLock lock) {
    String prefix = LocationLock.getLiteralPrefix(lock.location());
    return selectValues(
        valuesByPrefix.subMap(prefix, false, prefix + Character.MAX_VALUE, false).values().stream(),
        other -> isAlias(other, lock));
  }

  /** Returns those of {@link #findAliases} that {@link #findInnerAliases} omits. */
  public List<V> findOuterAliases(LocationLock lock) {
    return selectValues(
        Stream.concat(
                Stream.of(LocationLock.getLiteralPrefix(lock.location())),
                listOuterPrefixes(lock).stream())
            .map(prefix -> valuesByPrefix.getOrDefault(prefix, Map.of())),
        other -> isAlias(other, lock));
  }

  /** As {@link #findAliases}, for the locks that {@code filter} accepts. */
  public List<V> findOverlapping(LocationLock lock, Predicate<LocationLock> filter) {
    String prefix = LocationLock.getLiteralPrefix(lock.location());
    return selectValues(
        Stream.concat(
            valuesByPrefix.subMap(prefix, prefix + Character.MAX_VALUE).values().stream(),
            listOuterPrefixes(lock).stream()
                .map(outer -> valuesByPrefix.getOrDefault(outer, Map.of()))),
        other -> filter.test(other) && LocationLock.mayOverlap(other.location(), lock.location()));
  }

  private List<V> selectValues(
      Stream<Map<LocationLock, V>> candidates, Predicate<LocationLock> filter) {
    return candidates
        .flatMap(values -> values.entrySet().stream())
        .filter(entry -> filter.test(entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Returns whether {@code other} may reach files of {@code lock} under another name. */
  public static boolean isAlias(LocationLock other, LocationLock lock) {
    return !other.name().equals(lock.name())
        && LocationLock.mayOverlap(other.location(), lock.location());
  }

  /** Returns the directories above the literal prefix of {@code lock}, each with a final slash. */
  public static List<String> listOuterPrefixes(LocationLock lock) {
    String prefix = LocationLock.getLiteralPrefix(lock.location());
    List<String> prefixes = new ArrayList<>();
    for (int end = prefix.indexOf('/') + 1;
        end > 0 && end < prefix.length();
        end = prefix.indexOf('/', end) + 1) {
      prefixes.add(prefix.substring(0, end));
    }
    return prefixes;
  }
}
