package io.willow.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a run takes as long as it does.
 *
 * @param criticalPath the job that ends last, preceded by the chain of jobs for which it waited
 * @param previous the latest earlier run that has mostly the same job names, ignoring dates in them
 * @param changes each job beside its counterpart in {@code previous}; empty without one
 */
public record RunAnalysis(
    RunSummary summary,
    List<JobStatus> jobs,
    List<JobStatus> criticalPath,
    @Nullable RunSummary previous,
    List<JobChange> changes) {
  /** {@code current} is null for a job that was removed, and {@code previous} for a new one. */
  public record JobChange(@Nullable JobStatus current, @Nullable JobStatus previous) {}
}
