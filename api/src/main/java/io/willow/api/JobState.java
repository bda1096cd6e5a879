package io.willow.api;

/** A job's state as clients see it. */
public enum JobState {
  QUEUED,
  RUNNING,
  COMMITTED,
  REFUSED,
  FAILED,
  SKIPPED,
  CANCELLED;

  public boolean isTerminal() {
    return this != QUEUED && this != RUNNING;
  }
}
