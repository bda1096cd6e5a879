package io.willow.api;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;

/**
 * A set of jobs whose dependencies follow from their table names.
 *
 * @param id the idempotency key, chosen by the client
 * @param maxJobs the most jobs of this run that execute at once; 0 leaves it to admission control
 * @param priority higher runs first; the default is 0
 * @param parameters values of the statements' named parameters
 */
public record RunRequest(
    String id, List<JobSource> jobs, int maxJobs, int priority, Map<String, String> parameters) {
  /**
   * A SQL script. Each of its statements becomes a job.
   *
   * @param name the job's name if the statement names no table or does not parse
   */
  public record JobSource(String name, String sql) {
    public JobSource {
      Json.requireField(name, "jobs[].name");
      Json.requireField(sql, "jobs[].sql");
    }
  }

  public RunRequest {
    Json.requireField(id, "id");
    Json.requireField(jobs, "jobs");
    jobs = List.copyOf(jobs);
    parameters = Map.copyOf(requireNonNullElse(parameters, Map.of()));
  }
}
