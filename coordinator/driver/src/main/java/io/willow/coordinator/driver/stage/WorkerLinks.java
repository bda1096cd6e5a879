package io.willow.coordinator.driver.stage;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.driver.commit.TableFileRelease;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.MergeTarget;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one driver has told each worker, so that plans and map locations are sent only once. */
public final class WorkerLinks {
  private static final class Link {
    final BitSet definedStages = new BitSet();
    final BitSet lostPlans = new BitSet();
    final Map<Integer, Integer> locationVersions = new HashMap<>();
    boolean isAdopting;
  }

  private final long jobId;
  private final long epoch;
  private final Map<WorkerSession, Link> links = new LinkedHashMap<>();
  private final Map<String, WorkerSession> lostWorkers = new LinkedHashMap<>();
  private int adoptingCount;

  public WorkerLinks(long jobId, long epoch) {
    this.jobId = jobId;
    this.epoch = epoch;
  }

  /** Returns whether the worker may hold state of this job that the driver does not know. */
  public boolean needsAdoption(WorkerSession worker) {
    return epoch > 1 || lostWorkers.containsKey(worker.getId());
  }

  public void beginAdoption(WorkerSession worker) {
    Link link = new Link();
    link.isAdopting = true;
    links.put(worker, link);
    adoptingCount++;
    lostWorkers.remove(worker.getId());
    worker.send(new WorkerCommand.AdoptJob(jobId, epoch));
  }

  public boolean isAdopting(WorkerSession worker) {
    Link link = links.get(worker);
    return link != null && link.isAdopting;
  }

  public int getAdoptingCount() {
    return adoptingCount;
  }

  /** Keeps a stage that the worker holds only if it was defined with the job's logged layout. */
  public void adoptStage(
      WorkerSession worker, WorkerEvent.StageHeld held, @Nullable StageExecution stage) {
    if (stage != null
        && stage.hasLayout()
        && Arrays.equals(held.driverState(), encodeLayoutId(stage))) {
      requireNonNull(links.get(worker)).definedStages.set(held.stageId());
    } else {
      worker.send(new WorkerCommand.ReleaseStage(jobId, epoch, held.stageId()));
    }
  }

  /**
   * A driver decides each stage's layout at most once, so its epoch identifies the layout. The id
   * changes with each invalidation, such as a {@link TableFileRelease}, which an unavailable worker
   * may miss.
   */
  private byte[] encodeLayoutId(StageExecution stage) {
    return ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
        .putLong(stage.getLayout().epoch())
        .putLong(stage.invalidationCount == 0 ? 0 : epoch)
        .putInt(stage.invalidationCount)
        .array();
  }

  public boolean isAdoptable(WorkerSession worker, TaskAttemptId id) {
    Link link = links.get(worker);
    return link != null && link.isAdopting && link.definedStages.get(id.stageId());
  }

  public void endAdoption(WorkerSession worker) {
    requireNonNull(links.get(worker)).isAdopting = false;
    adoptingCount--;
  }

  public boolean hasWorker(WorkerSession worker) {
    return links.containsKey(worker);
  }

  public void removeWorker(WorkerSession worker) {
    Link link = links.remove(worker);
    if (link != null) {
      adoptingCount -= link.isAdopting ? 1 : 0;
      lostWorkers.put(worker.getId(), worker);
    }
  }

  private Link defineStage(WorkerSession worker, StageExecution stage) {
    Link link = links.computeIfAbsent(worker, _ -> new Link());
    if (!link.definedStages.get(stage.plan.id()) || link.lostPlans.get(stage.plan.id())) {
      link.lostPlans.clear(stage.plan.id());
      link.definedStages.set(stage.plan.id());
      worker.send(
          new WorkerCommand.DefineStage(
              jobId,
              epoch,
              stage.plan.id(),
              stage.plan.encodedStage(),
              stage.getPartitionCount(),
              stage.mayBePushed,
              stage.isOutputLarge,
              encodeLayoutId(stage),
              stage.readerHostCount));
      if (!stage.getDroppedPartitions().isEmpty()) {
        worker.send(
            new WorkerCommand.FreePartitions(
                jobId, epoch, stage.plan.id(), stage.getDroppedPartitions().toLongArray()));
      }
      if (!stage.forwardTargets.isEmpty()) {
        worker.send(
            new WorkerCommand.ForwardOutputs(jobId, epoch, stage.plan.id(), stage.forwardTargets));
      }
    }
    return link;
  }

  public void copyOutput(WorkerSession target, StageExecution stage, Task.Output output) {
    defineStage(target, stage);
    target.send(
        new WorkerCommand.CopyOutput(
            jobId, epoch, output.id(), output.worker().getInfo().address()));
  }

  public void startTask(WorkerSession worker, StageExecution stage, TaskAssignment assignment) {
    Link link = defineStage(worker, stage);
    for (StageExecution producer : stage.producers) {
      if (!pullsFrom(assignment, producer)) {
        continue;
      }
      Integer sentVersion =
          link.locationVersions.put(producer.plan.id(), producer.getOutputVersion());
      if (sentVersion == null || sentVersion != producer.getOutputVersion()) {
        worker.send(
            new WorkerCommand.SetMapLocations(
                jobId, epoch, producer.plan.id(), producer.encodeLocations()));
      }
    }
    worker.send(new WorkerCommand.StartTasks(jobId, epoch, List.of(assignment)));
  }

  /** A task that reads a merged output needs no map locations, which may list 1,000 workers. */
  private static boolean pullsFrom(TaskAssignment assignment, StageExecution producer) {
    return assignment.inputs().values().stream()
        .anyMatch(
            input ->
                input instanceof TaskInput.Shuffle shuffle
                    && shuffle.stageId() == producer.plan.id());
  }

  public void startMerge(WorkerSession worker, MergeTarget target, int sourceCount) {
    links.computeIfAbsent(worker, _ -> new Link());
    worker.send(
        new WorkerCommand.StartMerge(
            jobId,
            epoch,
            target.outputId(),
            target.endPartition() - target.firstPartition(),
            sourceCount));
  }

  public void pushOutputs(
      Map<WorkerSession, List<TaskAttemptId>> sources, List<MergeTarget> targets) {
    int sourceIndex = 0;
    for (Map.Entry<WorkerSession, List<TaskAttemptId>> source : sources.entrySet()) {
      List<TaskAttemptId> outputs = source.getValue();
      source
          .getKey()
          .send(
              new WorkerCommand.PushOutputs(
                  jobId,
                  epoch,
                  sourceIndex++,
                  outputs.stream().mapToInt(TaskAttemptId::taskIndex).toArray(),
                  outputs.stream().mapToLong(TaskAttemptId::attempt).toArray(),
                  targets));
    }
  }

  /** Repeats the stage's definition before its next task, in case a disk fault lost the plan. */
  public void markPlanLost(WorkerSession worker, int stageId) {
    requireNonNull(links.get(worker)).lostPlans.set(stageId);
  }

  public void endAttemptEarly(Task.Attempt attempt, long minRemainingMillis) {
    attempt
        .worker()
        .send(new WorkerCommand.EndTaskEarly(jobId, epoch, attempt.id(), minRemainingMillis));
  }

  public void cancelAttempt(WorkerSession worker, TaskAttemptId id) {
    worker.send(new WorkerCommand.CancelTasks(jobId, epoch, List.of(id)));
  }

  public void freePartitions(int stageId, BitSet partitions) {
    WorkerCommand command =
        new WorkerCommand.FreePartitions(jobId, epoch, stageId, partitions.toLongArray());
    links.forEach(
        (worker, link) -> {
          if (link.definedStages.get(stageId)) {
            worker.send(command);
          }
        });
  }

  public void releaseStage(int stageId) {
    links.forEach(
        (worker, link) -> {
          if (link.locationVersions.remove(stageId) != null || link.definedStages.get(stageId)) {
            link.definedStages.clear(stageId);
            worker.send(new WorkerCommand.ReleaseStage(jobId, epoch, stageId));
          }
        });
  }

  public void endJob() {
    // A worker that is only paused receives the message when it resumes.
    Stream.concat(links.keySet().stream(), lostWorkers.values().stream())
        .forEach(worker -> worker.send(new WorkerCommand.EndJob(jobId, epoch)));
  }
}
