package io.willow.coordinator.dependency;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsFirst;
import static java.util.Objects.requireNonNull;

import io.willow.spi.RowScope;
import io.willow.spi.RowScope.Kind;
import io.willow.spi.RowScope.Range;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A map whose entries are grouped by the ranges that their {@link RowScope} has in some columns. It
 * finds the groups that may overlap a scope without comparing the others.
 *
 * <p>It is a trie with a level for each column. A level sorts its ranges by their width, rounded to
 * a power of two, and then by their start. That only selects candidates: {@link Range#isDisjoint}
 * decides.
 */
public final class ScopeIndex<K extends Comparable<K>, V> {
  /** Two ranges of one domain, other than UNORDERED, are disjoint if their intervals are. */
  private enum Domain {
    UNORDERED,
    DATE,
    NUMBER,
    WORD_HASH
  }

  /** {@code range} is null for a scope that lacks the column. */
  private record Interval(
      Domain domain, int widthBits, long low, long high, @Nullable Range range) {
    static final Comparator<Range> RANGE_ORDER =
        comparing(Range::kind)
            .thenComparing(Range::min, nullsFirst(naturalOrder()))
            .thenComparing(Range::max, nullsFirst(naturalOrder()));
    static final Comparator<Interval> ORDER =
        comparing(Interval::domain)
            .thenComparingInt(Interval::widthBits)
            .thenComparingLong(Interval::low)
            .thenComparing(Interval::range, nullsFirst(RANGE_ORDER));

    static Interval of(@Nullable Range range) {
      if (range != null && range.kind() == Kind.WORD && range.isPoint()) {
        int hash = requireNonNull(range.min()).hashCode();
        return new Interval(Domain.WORD_HASH, 0, hash, hash, range);
      }
      if (range != null && (range.kind() == Kind.DATE || range.isNumeric())) {
        Domain domain = range.kind() == Kind.DATE ? Domain.DATE : Domain.NUMBER;
        long low = parseBound(domain, range.min(), Long.MIN_VALUE);
        long high = parseBound(domain, range.max(), Long.MAX_VALUE);
        if (low <= high) {
          return new Interval(
              domain, Long.SIZE - Long.numberOfLeadingZeros(high - low), low, high, range);
        }
      }
      return new Interval(Domain.UNORDERED, 0, 0, 0, range);
    }

    private static long parseBound(Domain domain, @Nullable String bound, long unbounded) {
      return bound == null
          ? unbounded
          : Long.parseLong(domain == Domain.DATE ? bound.replace("-", "") : bound);
    }

    /** Returns a key before all intervals of this domain and {@code bits} from {@code start} on. */
    Interval createSearchKey(int bits, long start) {
      return new Interval(domain, bits, start, start, null);
    }

    /** Returns a bound below which no interval of {@code bits} that reaches this one starts. */
    long findLeastStart(int bits) {
      return bits >= Long.SIZE - 2 || low < Long.MIN_VALUE / 2
          ? Long.MIN_VALUE
          : low - (1L << bits) + 1;
    }
  }

  /** Only a node of the last level has entries, and only the others have children. */
  private final class Node {
    final NavigableMap<Interval, Node> children = new TreeMap<>(Interval.ORDER);
    final NavigableMap<K, V> entries = new TreeMap<>();
  }

  private final List<String> columns;
  private final Node root = new Node();

  public ScopeIndex(Collection<String> columns) {
    this.columns = List.copyOf(columns);
  }

  public void put(K key, RowScope scope, V value) {
    Node node = root;
    for (String column : columns) {
      node =
          node.children.computeIfAbsent(Interval.of(scope.ranges().get(column)), _ -> new Node());
    }
    node.entries.put(key, value);
  }

  /** Has no effect if {@code key} is absent. */
  public void remove(K key, RowScope scope) {
    removeEntry(root, 0, key, scope);
  }

  private void removeEntry(Node node, int level, K key, RowScope scope) {
    if (level == columns.size()) {
      node.entries.remove(key);
      return;
    }
    node.children.computeIfPresent(
        Interval.of(scope.ranges().get(columns.get(level))),
        (_, child) -> {
          removeEntry(child, level + 1, key, scope);
          return child.children.isEmpty() && child.entries.isEmpty() ? null : child;
        });
  }

  /**
   * Returns live views of the groups that may overlap {@code scope} in the indexed columns. If
   * {@code scope} has no other column, they have exactly the entries that may overlap it.
   */
  public List<NavigableMap<K, V>> findGroups(RowScope scope) {
    List<Node> nodes = List.of(root);
    for (String column : columns) {
      Interval query = Interval.of(scope.ranges().get(column));
      List<Node> matches = new ArrayList<>();
      nodes.forEach(node -> addMatches(node.children, query, matches));
      nodes = matches;
    }
    return nodes.stream().map(node -> node.entries).toList();
  }

  /** Returns whether {@code filter} accepts an entry of the groups of {@link #findGroups}. */
  public boolean hasOverlappingEntry(RowScope scope, Predicate<V> filter) {
    return findGroups(scope).stream().flatMap(group -> group.values().stream()).anyMatch(filter);
  }

  private void addMatches(
      NavigableMap<Interval, Node> children, Interval query, List<Node> matches) {
    Interval first = children.isEmpty() ? null : children.firstKey();
    while (first != null) {
      int bits = first.widthBits();
      boolean isOrdered = query.domain() == first.domain() && query.domain() != Domain.UNORDERED;
      Interval start = isOrdered ? first.createSearchKey(bits, query.findLeastStart(bits)) : first;
      Interval end = first.createSearchKey(bits + 1, Long.MIN_VALUE);
      for (Map.Entry<Interval, Node> child : children.subMap(start, end).entrySet()) {
        Interval interval = child.getKey();
        if (isOrdered && interval.low() > query.high()) {
          break;
        }
        if (interval.range() == null
            || query.range() == null
            || !interval.range().isDisjoint(query.range())) {
          matches.add(child.getValue());
        }
      }
      first = children.ceilingKey(end);
    }
  }
}
