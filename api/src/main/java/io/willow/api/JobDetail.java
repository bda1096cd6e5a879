package io.willow.api;

import java.util.List;

/** A job with its statement and stages. Stages are empty once their statistics have expired. */
public record JobDetail(JobStatus status, String sql, List<StageStatus> stages) {}
