package io.willow.coordinator.state;

import java.util.AbstractList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/** An immutable list that decompresses an element only when it is read, on any thread. */
final class LazyList<T> extends AbstractList<T> {
  private final List<Supplier<T>> records;

  LazyList(Collection<? extends Supplier<T>> records) {
    this.records = List.copyOf(records);
  }

  /** Returns a supplier of each element, and decompresses none. */
  static <T> List<Supplier<T>> listSuppliers(List<T> elements) {
    return elements instanceof LazyList<T> lazy
        ? lazy.records
        : elements.stream().<Supplier<T>>map(element -> () -> element).toList();
  }

  @Override
  public T get(int index) {
    return records.get(index).get();
  }

  @Override
  public int size() {
    return records.size();
  }
}
