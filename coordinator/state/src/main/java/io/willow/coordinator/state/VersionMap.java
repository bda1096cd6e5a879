package io.willow.coordinator.state;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map with a value for each table's name, and for the {@link
 * TableVersion#formatHistoryKey key} of each of its earlier versions. Those entries are derived
 * from lists that all jobs share, so the heap of a job does not grow with its inputs' history.
 */
final class VersionMap<V> extends AbstractMap<String, V> {
  /** {@code history} has the value for each of {@code historyIds}. */
  record Table<V>(V current, List<Long> historyIds, List<V> history) {}

  private final SortedMap<String, Table<V>> tables;

  VersionMap(SortedMap<String, Table<V>> tables) {
    this.tables = tables;
  }

  static boolean isHistoryKey(String key) {
    return key.indexOf(TableVersion.HISTORY_SEPARATOR) >= 0;
  }

  @Override
  public @Nullable V get(Object key) {
    if (!(key instanceof String name)) {
      return null;
    }
    if (tables.get(name) instanceof Table<V> table) {
      return table.current();
    }
    int separatorIndex = name.lastIndexOf(TableVersion.HISTORY_SEPARATOR);
    if (separatorIndex >= 0
        && tables.get(name.substring(0, separatorIndex)) instanceof Table<V> table) {
      String id = name.substring(separatorIndex + 1);
      for (int index = 0; index < table.historyIds().size(); index++) {
        if (table.historyIds().get(index).toString().equals(id)) {
          return table.history().get(index);
        }
      }
    }
    return null;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  /** Unlike the entries, this formats no key. */
  @Override
  public Collection<V> values() {
    return tables.values().stream()
        .flatMap(table -> Stream.concat(Stream.of(table.current()), table.history().stream()))
        .toList();
  }

  @Override
  public Set<Map.Entry<String, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Map.Entry<String, V>> iterator() {
        return tables.entrySet().stream()
            .flatMap(entry -> streamEntries(entry.getKey(), entry.getValue()))
            .iterator();
      }

      @Override
      public int size() {
        return tables.values().stream().mapToInt(table -> 1 + table.history().size()).sum();
      }
    };
  }

  private static <V> Stream<Map.Entry<String, V>> streamEntries(String name, Table<V> table) {
    return IntStream.range(-1, table.history().size())
        .mapToObj(
            index ->
                index < 0
                    ? Map.entry(name, table.current())
                    : Map.entry(
                        TableVersion.formatHistoryKey(name, table.historyIds().get(index)),
                        table.history().get(index)));
  }
}
