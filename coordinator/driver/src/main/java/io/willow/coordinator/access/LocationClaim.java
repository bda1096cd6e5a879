package io.willow.coordinator.access;

import io.willow.coordinator.state.ExternalUse;
import io.willow.coordinator.state.Job;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A resolved {@code location} that a running job gives its {@code target}, or that it overwrites if
 * that is a path. No catalog has a table's new location before the job ends, but the files appear
 * earlier. So the job logs its claims before its first task, and they last until it ends.
 */
public record LocationClaim(String location, String target, String userName) {
  /** Starts a key of {@link ExternalUse#tableVersions}, which earlier releases ignore. */
  private static final String KEY_PREFIX = "$claim:";

  public static boolean isClaimKey(String key) {
    return key.startsWith(KEY_PREFIX);
  }

  /** Returns {@code use} with claims of {@code locations}. */
  public static ExternalUse addClaims(ExternalUse use, List<String> locations) {
    Map<String, String> versions = new TreeMap<>(use.tableVersions());
    locations.forEach(location -> versions.put(KEY_PREFIX + location, ""));
    return use.withTableVersions(versions);
  }

  public static Stream<LocationClaim> streamClaims(Job job) {
    return job.execution() instanceof Job.Execution execution
            && job.spec().target() instanceof String target
        ? execution.externalUse().tableVersions().keySet().stream()
            .filter(LocationClaim::isClaimKey)
            .map(
                key ->
                    new LocationClaim(
                        key.substring(KEY_PREFIX.length()), target, job.spec().owner().userName()))
        : Stream.empty();
  }

  /** No table name has a slash. */
  boolean isForTable() {
    return !target.contains("/");
  }
}
