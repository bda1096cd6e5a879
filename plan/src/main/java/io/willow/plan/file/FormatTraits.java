package io.willow.plan.file;

/**
 * What sizing and planning know of a {@link FileFormat}. Default methods on that interface itself
 * would let its constant deadlock the initialization of its classes.
 */
public interface FormatTraits {
  /** Returns the name under which the format's implementation is registered. */
  String getName();

  /** Returns the heap that decoding takes beyond that of each column. */
  default long getHeapBytes() {
    return 0;
  }

  /** Returns whether the row count and size of a split come from the file's metadata. */
  default boolean hasMeasuredSplits() {
    return true;
  }

  default boolean hasDeletes() {
    return false;
  }
}
