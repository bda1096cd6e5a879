package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** Keeps one instance of equal immutable values while they are referenced, and sums their sizes. */
final class InstancePool<T> {
  private static final int ENTRY_BYTES = 96;

  private static final class Entry<T> {
    final T value;
    int referenceCount;

    Entry(T value) {
      this.value = value;
    }
  }

  private final Map<T, Entry<T>> entries = new HashMap<>();

  /** Saves hashing a large value that is already the shared instance. */
  private final IdentityHashMap<T, Entry<T>> entriesByIdentity = new IdentityHashMap<>();

  private final ToLongFunction<T> sizeEstimator;
  private final UnaryOperator<T> partRetainer;
  private final Consumer<T> partReleaser;
  private long sizeBytes;

  InstancePool(ToLongFunction<T> sizeEstimator) {
    this(sizeEstimator, UnaryOperator.identity(), _ -> {});
  }

  /**
   * {@code partRetainer} returns an equal value whose parts are retained in other pools, and {@code
   * partReleaser} releases those.
   */
  InstancePool(
      ToLongFunction<T> sizeEstimator, UnaryOperator<T> partRetainer, Consumer<T> partReleaser) {
    this.sizeEstimator = sizeEstimator;
    this.partRetainer = partRetainer;
    this.partReleaser = partReleaser;
  }

  /** Returns the shared instance that equals {@code value}. */
  T retainValue(T value) {
    Entry<T> entry = entriesByIdentity.get(value);
    if (entry == null) {
      entry = entries.get(value);
    }
    if (entry == null) {
      entry = new Entry<>(partRetainer.apply(value));
      entries.put(entry.value, entry);
      entriesByIdentity.put(entry.value, entry);
      sizeBytes += ENTRY_BYTES + sizeEstimator.applyAsLong(value);
    }
    entry.referenceCount++;
    return entry.value;
  }

  /** {@code value} is a result of {@link #retainValue}. */
  void releaseValue(T value) {
    if (--requireNonNull(entriesByIdentity.get(value)).referenceCount == 0) {
      entries.remove(value);
      entriesByIdentity.remove(value);
      sizeBytes -= ENTRY_BYTES + sizeEstimator.applyAsLong(value);
      partReleaser.accept(value);
    }
  }

  /** Returns the heap that {@link #retainValue} would add, apart from that of the parts. */
  long estimateAddedBytes(T value) {
    return entries.containsKey(value) ? 0 : ENTRY_BYTES + sizeEstimator.applyAsLong(value);
  }

  long getSizeBytes() {
    return sizeBytes;
  }
}
