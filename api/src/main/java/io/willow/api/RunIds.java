package io.willow.api;

import java.util.UUID;
import java.util.regex.Pattern;

/** Run ids, which are the idempotency keys of requests. */
public final class RunIds {
  private static final String GENERATED_PREFIX = "auto-";
  private static final char STATEMENT_SEPARATOR = '#';
  private static final Pattern WRITE_SUFFIX = Pattern.compile("#write-\\d+\\z");

  private RunIds() {}

  /** Returns an id that only the client's own retries repeat, so the cluster keeps it briefly. */
  public static String generateId() {
    return formatGeneratedId(UUID.randomUUID().toString());
  }

  public static String formatGeneratedId(String key) {
    return GENERATED_PREFIX + key;
  }

  public static boolean isGenerated(String runId) {
    return runId.startsWith(GENERATED_PREFIX);
  }

  /** Returns the id of the run for a script's write number {@code writeIndex}, counted from 0. */
  public static String deriveWriteId(String requestId, int writeIndex) {
    return writeIndex == 0 ? requestId : requestId + STATEMENT_SEPARATOR + "write-" + writeIndex;
  }

  /**
   * Returns the id of the run that stores a cached view of a script. The leading zero keeps it
   * apart from the script's writes, whose numbers must not depend on it.
   */
  public static String deriveCacheId(String requestId, long key) {
    return requestId + STATEMENT_SEPARATOR + "write-0" + Long.toUnsignedString(key);
  }

  /** Returns whether {@code runId} has the suffix that {@link #deriveWriteId} adds. */
  public static boolean isWriteId(String runId) {
    return WRITE_SUFFIX.matcher(runId).find();
  }

  /** The inverse of {@link #deriveWriteId}. */
  public static String getRequestId(String writeId) {
    return isWriteId(writeId) ? removeSuffix(writeId) : writeId;
  }

  /** Returns the prefix of the ids of a script's queries and later writes. */
  public static String getStatementPrefix(String requestId) {
    return requestId + STATEMENT_SEPARATOR;
  }

  /** Returns a new id for the run of one of a script's queries. */
  public static String generateQueryId(String requestId) {
    return requestId + STATEMENT_SEPARATOR + UUID.randomUUID();
  }

  /** Returns the id from which {@code runId} is derived. */
  public static String removeSuffix(String runId) {
    return runId.substring(0, Math.max(0, runId.lastIndexOf(STATEMENT_SEPARATOR)));
  }
}
