package io.willow.api;

import java.util.UUID;

/** Run ids, which are the idempotency keys of requests. */
public final class RunIds {
  private static final String GENERATED_PREFIX = "auto-";
  private static final char STATEMENT_SEPARATOR = '#';

  private RunIds() {}

  /** Returns an id that only the client's own retries repeat, so the cluster keeps it briefly. */
  public static String generateId() {
    return GENERATED_PREFIX + UUID.randomUUID();
  }

  public static boolean isGenerated(String runId) {
    return runId.startsWith(GENERATED_PREFIX);
  }

  /** Returns the id of the run that executes one statement of the request {@code requestId}. */
  public static String deriveId(String requestId, String suffix) {
    return requestId + STATEMENT_SEPARATOR + suffix;
  }

  /** Returns whether {@code runId} is {@code requestId} or is derived from it. */
  public static boolean isPartOfRequest(String runId, String requestId) {
    return runId.equals(requestId) || runId.startsWith(deriveId(requestId, ""));
  }
}
