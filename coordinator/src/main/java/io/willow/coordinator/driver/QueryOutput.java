package io.willow.coordinator.driver;

import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WrittenBlock;
import java.util.List;

/** The complete result of a query, whose rows are on workers until its job ends. */
public record QueryOutput(PreparedJob.Result result, List<Part> parts) {
  /** The output of one task of the last stage: rows, or the temporary files of an export. */
  public record Part(WorkerAddress worker, TaskAttemptId attemptId, List<WrittenBlock> blocks) {}
}
