package io.willow.rpc.control;

import io.willow.plan.InputRange;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import java.util.List;
import java.util.Map;

/**
 * One attempt to run.
 *
 * @param inputs the input of each leaf of the stage, by plan node ID
 * @param range the part of those inputs to process
 * @param exchangeRowCounts the estimated row count of each exchange, by plan node ID
 * @param replicaCandidates for a table write, workers in other failure domains in order of
 *     preference. Each file is copied to the first that works; empty means one copy only
 */
public record TaskAssignment(
    TaskAttemptId attemptId,
    Map<Integer, TaskInput> inputs,
    InputRange range,
    boolean mayEndEarly,
    Map<Integer, Long> exchangeRowCounts,
    TaskResources resources,
    List<WorkerAddress> replicaCandidates) {}
