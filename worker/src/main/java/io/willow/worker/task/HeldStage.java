package io.willow.worker.task;

import io.willow.exec.StageResources;
import io.willow.memory.TaskStatistics;
import io.willow.plan.node.InputCoverage;
import io.willow.plan.node.Stage;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WrittenBlock;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A stage's definition and attempts on this worker. Guarded by the {@link TaskService}. */
final class HeldStage {
  /** What an adopting driver is told about an attempt, except the sizes that its output has. */
  record Success(
      long rowCount,
      long encodedBytes,
      long maxRowBytes,
      boolean hasOutput,
      List<WrittenBlock> blocks,
      TaskStatistics statistics,
      InputCoverage coverage) {
    /** Encoded, a success takes a fifth of the heap. */
    static final RecordCodec<Success> CODEC = RecordCodec.of(Success.class);
  }

  /** A {@link WorkerCommand.DefineStage} without its plan. */
  record Definition(long jobId, int stageId, int partitionCount, byte[] driverState) {}

  private static final RecordCodec<Stage> STAGE_CODEC = RecordCodec.of(Stage.class);

  final Definition definition;
  final RecordStore.Entry<Stage> plan;
  final StageResources resources;

  /** Run once, when the stage is released. */
  final Runnable dictionaryRelease;

  /** Attempts whose outcome is still to be reported. */
  final Map<TaskAttemptId, TaskAttempt> unfinishedAttempts = new HashMap<>();

  /** The encoded {@link Success} of each output. */
  final Map<TaskAttemptId, byte[]> succeededAttempts = new HashMap<>();

  /** Those of them that hold a task's state, whose partitions are not the stage's. */
  final Set<TaskAttemptId> intermediateAttempts = new HashSet<>();

  /** Freed in each output as it arrives. Replaced, never modified. */
  BitSet freedPartitions = new BitSet();

  /** Whether the stage's own output is in the shuffle store, and not in table files. */
  boolean hasShuffleOutput;

  /** Includes cancelled attempts that have not stopped yet, which still use the resources. */
  int runningCount;

  HeldStage(
      WorkerCommand.DefineStage definition, RecordStore records, TaskEnvironment environment) {
    this.definition =
        new Definition(
            definition.jobId(),
            definition.stageId(),
            definition.partitionCount(),
            definition.driverState());
    this.plan = records.createEntry(STAGE_CODEC);
    this.resources = new StageResources(environment.memory());
    this.dictionaryRelease = environment.shuffle().defineStage(definition);
  }

  boolean holdsShuffleOutput() {
    return !(hasShuffleOutput ? succeededAttempts.keySet() : intermediateAttempts).isEmpty();
  }
}
