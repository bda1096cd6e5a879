package io.willow.sql.logical;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Operations that return immutable lists. */
public final class Lists {
  private Lists() {}

  public static <T> List<T> concat(Collection<? extends T> first, Collection<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  public static <T, R> List<R> map(Collection<T> items, Function<? super T, ? extends R> function) {
    return items.stream().<R>map(function).toList();
  }

  public static <T> List<T> filter(Collection<T> items, Predicate<? super T> predicate) {
    return items.stream().filter(predicate).toList();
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
