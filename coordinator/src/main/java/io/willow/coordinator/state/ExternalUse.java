package io.willow.coordinator.state;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a running job's plan uses outside the cluster. It outlives the driver that made the plan.
 *
 * @param tableVersions the version of each table of an outside catalog, in its connector's encoding
 * @param outputDirectory has only files of this job, which no table lists before its commit
 */
public record ExternalUse(Map<String, String> tableVersions, @Nullable String outputDirectory) {
  public static final ExternalUse NONE = new ExternalUse(Map.of(), null);
}
