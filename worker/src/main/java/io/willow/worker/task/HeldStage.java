package io.willow.worker.task;

import io.willow.exec.StageResources;
import io.willow.memory.TaskStatistics;
import io.willow.plan.Stage;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WrittenBlock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A stage's definition and attempts on this worker. Guarded by the {@link TaskService}. */
final class HeldStage {
  private static final RecordCodec<Stage> STAGE_CODEC = RecordCodec.of(Stage.class);

  /** What an adopting driver is told about an attempt, except the sizes that its output has. */
  record Success(
      long rowCount,
      long encodedBytes,
      long maxRowBytes,
      boolean hasOutput,
      List<WrittenBlock> blocks,
      TaskStatistics statistics) {}

  final WorkerCommand.DefineStage definition;
  final StageResources resources;

  /** Run once, when the stage is released. */
  final Runnable dictionaryRelease;

  /** Attempts whose outcome is still to be reported. */
  final Map<TaskAttemptId, TaskAttempt> unfinishedAttempts = new HashMap<>();

  final Map<TaskAttemptId, Success> succeededAttempts = new HashMap<>();

  /** Includes cancelled attempts that have not stopped yet, which still use the resources. */
  int runningCount;

  private volatile @Nullable Stage plan;

  HeldStage(WorkerCommand.DefineStage definition, TaskEnvironment environment) {
    this.definition = definition;
    this.resources = new StageResources(environment.memory());
    this.dictionaryRelease =
        definition.mayBePushed()
            ? environment.shuffle().disableDictionary(definition.jobId(), definition.stageId())
            : () -> {};
  }

  /** Returns the plan, decoding it if necessary. Needs no lock. */
  Stage getPlan() {
    Stage decoded = plan;
    if (decoded == null) {
      decoded = STAGE_CODEC.decode(definition.encodedStage());
      plan = decoded;
    }
    return decoded;
  }

  /** Frees what only running attempts need. A later attempt recreates it. */
  void releaseResources() {
    resources.close();
    plan = null;
  }
}
