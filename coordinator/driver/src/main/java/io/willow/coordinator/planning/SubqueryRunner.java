package io.willow.coordinator.planning;

import io.willow.coordinator.state.JobSpec;
import java.util.Set;

/** Runs a planned query as a job of its own, for a job that needs its result to go on planning. */
@FunctionalInterface
public interface SubqueryRunner {
  /** Blocks, and returns the non-null values of the query's only column. */
  Set<String> runSubquery(JobSpec.Subquery subquery);
}
