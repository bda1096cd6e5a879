package io.willow.exec;

import io.willow.columnar.Batch;

/** Receives an operator's output. */
@FunctionalInterface
public interface BatchSink {
  /** Consumes {@code batch}, which is valid only during the call and must not be modified. */
  void push(Batch batch);
}
