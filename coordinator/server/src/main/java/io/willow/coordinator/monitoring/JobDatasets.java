package io.willow.coordinator.monitoring;

import io.willow.coordinator.state.JobSpec;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.Definition;
import java.util.Collection;
import java.util.List;

/** Selects the tables, views and paths among the names that a job locks. */
public final class JobDatasets {
  private JobDatasets() {}

  public static List<String> listOutputs(JobSpec job) {
    return job.statement() instanceof JobSpec.Compact
        ? List.of()
        : selectDatasets(job.listTargets());
  }

  /**
   * Keeps the hidden tables of checkpoints, which alone connect their readers with their inputs.
   * The reader of a cache also names that cache's inputs.
   */
  public static List<String> selectDatasets(Collection<String> names) {
    return names.stream()
        .filter(name -> !Definition.isFunctionKey(name) && !isInternal(name))
        .sorted()
        .toList();
  }

  private static boolean isInternal(String name) {
    return !isPath(name)
        && !CacheOwner.CHECKPOINT.ownsTable(name)
        && (name.startsWith("$") || name.contains(".$"));
  }

  static boolean isPath(String name) {
    return name.contains("/");
  }
}
