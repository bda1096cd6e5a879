package io.willow.api;

import java.util.List;

/**
 * A job with its statement and stages. Stages are empty once their statistics have expired.
 *
 * @param inputs the tables that the job reads
 */
public record JobDetail(
    JobStatus status, String sql, List<String> inputs, List<StageStatus> stages) {}
