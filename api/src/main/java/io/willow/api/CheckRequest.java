package io.willow.api;

import io.willow.api.RunRequest.JobSource;
import java.util.List;
import java.util.Map;

/** The scripts and values of a {@link RunRequest}, to be bound without running. */
public record CheckRequest(
    List<JobSource> jobs, Map<String, String> parameters, Map<String, String> variables) {
  public CheckRequest {
    Json.requireField(jobs, "jobs");
    jobs.forEach(job -> Json.requireField(job, "jobs[]"));
    jobs = List.copyOf(jobs);
    parameters = Json.copyStrings(parameters, "parameters");
    variables = Json.copyStrings(variables, "variables");
  }
}
