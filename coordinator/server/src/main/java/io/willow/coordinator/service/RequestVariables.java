package io.willow.coordinator.service;

import io.willow.api.QueryRequest;
import io.willow.api.RunRequest;
import io.willow.sql.session.Variables;

/** Moves a request's variables into its parameters, which are what a run stores. */
final class RequestVariables {
  private RequestVariables() {}

  static QueryRequest mergeVariables(QueryRequest request) {
    return new QueryRequest(
        request.id(),
        request.sql(),
        Variables.mergeIntoParameters(request.variables(), request.parameters()));
  }

  static RunRequest mergeVariables(RunRequest request) {
    return new RunRequest(
        request.id(),
        request.jobs(),
        request.maxJobs(),
        request.priority(),
        Variables.mergeIntoParameters(request.variables(), request.parameters()),
        request.queue(),
        request.deadlineMillis(),
        request.jobTimeoutMillis(),
        request.retryFailed());
  }
}
