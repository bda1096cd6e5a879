package io.willow.worker.store;

/** A block cannot be read from, or copied to, any of the workers that were tried. */
public final class ReplicaUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ReplicaUnavailableException(String message) {
    super(message);
  }
}
