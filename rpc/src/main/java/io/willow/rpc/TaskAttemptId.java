package io.willow.rpc;

/**
 * One execution of a task.
 *
 * @param attempt non-negative and never reused for the task, not even by a later driver of the job
 */
public record TaskAttemptId(long jobId, int stageId, int taskIndex, long attempt) {
  @Override
  public String toString() {
    return jobId + "." + stageId + "." + taskIndex + "." + attempt;
  }
}
