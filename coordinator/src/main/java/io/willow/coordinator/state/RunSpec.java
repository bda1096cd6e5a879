package io.willow.coordinator.state;

import java.util.Map;

/**
 * The settings shared by the jobs of one submission.
 *
 * @param id the idempotency key
 * @param fingerprint a hash of the request, which detects reuse of {@code id} for other jobs
 * @param maxJobs the most jobs of this run that execute at once, or 0 for no limit
 * @param ownerSessionId for a query or an export, the coordinator process that streams the result
 *     and therefore drives the job; otherwise {@link #NO_OWNER}
 */
public record RunSpec(
    String id,
    long fingerprint,
    int maxJobs,
    int priority,
    Map<String, String> parameters,
    long ownerSessionId) {
  public static final long NO_OWNER = 0;

  public boolean hasOwner() {
    return ownerSessionId != NO_OWNER;
  }
}
