package io.willow.rpc.data;

import io.willow.rpc.TaskAttemptId;
import java.util.List;

/**
 * Why a worker could not complete a response.
 *
 * @param lostAttempts the requested task outputs that the worker does not have
 */
public record RemoteFailure(String message, List<TaskAttemptId> lostAttempts) {}
