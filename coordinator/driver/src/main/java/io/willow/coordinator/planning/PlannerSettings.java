package io.willow.coordinator.planning;

import io.willow.rpc.NodeConfig;
import io.willow.sql.session.SessionSettings;
import java.util.Map;
import java.util.TreeMap;

/**
 * The cluster's settings that plans depend on, which must be equal on all coordinators.
 *
 * @param sizeFactor jobs are planned as if each table were this many times its size
 * @param sharesStages whether the jobs of a run compute their equal stages once
 * @param sparkDefaults the {@code spark.sql} settings that apply unless a run or script sets them
 */
public record PlannerSettings(
    long sizeFactor, boolean sharesStages, Map<String, String> sparkDefaults) {
  public static PlannerSettings readConfig(NodeConfig config) {
    Map<String, String> defaults = new TreeMap<>(config.properties());
    defaults.keySet().removeIf(name -> !name.startsWith("spark.sql."));
    defaults.forEach(SessionSettings::checkClusterDefault);
    return new PlannerSettings(
        config.getLong("planner.size-factor", 1),
        // Off by default, because sharing saves about 10% of the CPU time on TPC-DS. Turn it on to
        // give each job all its stages, as a report for `simulate` needs; journal/shared-stages.md.
        !config.getBoolean("planner.disable-sharing"),
        defaults);
  }
}
