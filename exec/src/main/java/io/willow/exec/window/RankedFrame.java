package io.willow.exec.window;

/** A frame whose keys can be selected by rank. */
abstract class RankedFrame extends MovingFrame {
  /** The number of rows in the frame that have a key. */
  long keyCount;

  RankedFrame(WindowStorage storage) {
    super(storage);
  }

  /** Returns the key that {@code rank} keys precede. */
  abstract long selectKey(long rank);
}
