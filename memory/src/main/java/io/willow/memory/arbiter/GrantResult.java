package io.willow.memory.arbiter;

/** The arbiter's answer to a request for memory. */
public enum GrantResult {
  GRANTED,
  REFUSED,
  /** Victims are revoking. The request is granted when they have, or refused after a timeout. */
  PENDING
}
