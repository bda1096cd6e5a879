package io.willow.sql.logical;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Operations that return immutable lists. The planner calls them thousands of times per statement,
 * mostly on a few items, for which a stream costs far more than the work.
 */
public final class Lists {
  private Lists() {}

  public static <T> List<T> concat(Collection<? extends T> first, Collection<? extends T> second) {
    List<T> items = new ArrayList<>(first.size() + second.size());
    items.addAll(first);
    items.addAll(second);
    return Collections.unmodifiableList(items);
  }

  public static <T, R> List<R> map(Collection<T> items, Function<? super T, ? extends R> function) {
    List<R> results = new ArrayList<>(items.size());
    for (T item : items) {
      results.add(function.apply(item));
    }
    return Collections.unmodifiableList(results);
  }

  public static <T> List<T> filter(Collection<T> items, Predicate<? super T> predicate) {
    List<T> kept = new ArrayList<>(items.size());
    for (T item : items) {
      if (predicate.test(item)) {
        kept.add(item);
      }
    }
    return Collections.unmodifiableList(kept);
  }

  public static <T> List<T> replace(List<T> items, int index, T item) {
    List<T> replaced = new ArrayList<>(items);
    replaced.set(index, item);
    return List.copyOf(replaced);
  }

  public static <T> List<T> union(Collection<T> first, Collection<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
