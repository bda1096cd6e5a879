package io.willow.sql.logical;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Compares the references that a copy of a CTE or view would expand with those in its text. The
 * result depends only on the definition, so it is the same in every query that reads it.
 */
public final class ExpansionSizes {
  /** Includes the references of the definitions inside. */
  private static final class Size {
    double expansionCount;
    final BitSet referenceIds = new BitSet();
  }

  private final Map<Object, Integer> referenceIds = new HashMap<>();
  private final Map<Object, Size> sizesByDefinition = new HashMap<>();
  private final Deque<Size> enclosingSizes = new ArrayDeque<>();

  /** Runs {@code binder}, which binds {@code definition}. */
  public <T> T measureDefinition(Object definition, Supplier<T> binder) {
    Size size = new Size();
    enclosingSizes.push(size);
    try {
      T result = binder.get();
      sizesByDefinition.putIfAbsent(definition, size);
      return result;
    } finally {
      enclosingSizes.pop();
    }
  }

  /** Adds a reference to the measured {@code definition} to the size of the enclosing one. */
  void addReference(Object reference, Object definition) {
    if (enclosingSizes.peek() instanceof Size enclosing) {
      Size size = getSize(definition);
      enclosing.expansionCount += 1 + size.expansionCount;
      enclosing.referenceIds.or(size.referenceIds);
      enclosing.referenceIds.set(referenceIds.computeIfAbsent(reference, _ -> referenceIds.size()));
    }
  }

  /** Returns false if a copy of {@code definition} is no larger than its text. */
  public boolean repeatsReferences(Object definition) {
    return exceedsFactor(definition, 1);
  }

  public boolean isExponential(Object definition) {
    return exceedsFactor(definition, SharedDefinitions.MAX_NESTING_FACTOR);
  }

  private boolean exceedsFactor(Object definition, int factor) {
    Size size = getSize(definition);
    return size.expansionCount > (double) factor * size.referenceIds.cardinality();
  }

  private Size getSize(Object definition) {
    return requireNonNull(sizesByDefinition.get(definition));
  }
}
