package io.willow.coordinator.driver.task;

import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.StageGraph;
import io.willow.coordinator.driver.stage.Task;
import io.willow.coordinator.driver.stage.WorkerLinks;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.runtime.EventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.plan.node.InputCoverage;
import io.willow.plan.node.InputRange;
import io.willow.rpc.TaskAttemptId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the tasks of one job into parts. The ranges of a task's parts always tile its input, and
 * an output is accepted only for a range that has none, so no row is repeated or dropped. Nothing
 * is logged: a later driver rebuilds the parts from the ranges that workers report.
 */
public final class TaskDivision {
  private static final long MIN_ATTEMPT_MILLIS = 150;
  private static final long MIN_UNMEASURED_ATTEMPT_MILLIS = 30_000;
  private static final long MIN_REMAINING_MILLIS = 300;

  /** Several parts per core even out wrong predictions without another round of requests. */
  private static final int PARTS_PER_IDLE_CORE = 3;

  /**
   * The tasks of a stage with more of them than cores end at about the same time by themselves.
   * Their parts would read remote input and write short blocks, so only a real straggler is
   * divided.
   */
  private static final int MIN_WIDE_STRAGGLER_FACTOR = 3;

  /** Parts of this size finish without another checkpoint, and on different workers. */
  private static final long MAX_PART_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final EventLoop loop;
  private final ClusterState state;
  private final WorkerRegistry workers;
  private final StageGraph graph;
  private final WorkerLinks links;

  /** How many attempts were last asked to end, and so share the idle cores. */
  private int lastRequestCount = 1;

  public TaskDivision(
      EventLoop loop,
      ClusterState state,
      WorkerRegistry workers,
      StageGraph graph,
      WorkerLinks links) {
    this.loop = loop;
    this.state = state;
    this.workers = workers;
    this.graph = graph;
    this.links = links;
  }

  /** Returns the part that lacks an output for all of {@code range}, or null. */
  public @Nullable Task findUncoveredPart(TaskAttemptId id, InputRange range) {
    if (!range.equals(InputRange.ALL) && !graph.listParts(id).isEmpty()) {
      graph.getStage(id.stageId()).startPhases(id.taskIndex()); // An earlier driver may have.
    }
    for (Task part : graph.listParts(id)) {
      if (part.output == null && part.range.contains(range)) {
        return part;
      }
    }
    return null;
  }

  /**
   * Returns a part with exactly the covered range, or null if that is empty. The rest of {@code
   * task}, which has neither attempts nor an output, becomes pending parts.
   */
  public @Nullable Task extractPart(StageExecution stage, Task task, InputCoverage coverage) {
    InputRange covered = coverage.range();
    if (covered.equals(task.range)) {
      return task;
    }
    List<Long> bounds =
        new ArrayList<>(List.of(task.range.start(), covered.start(), covered.end()));
    if (stage.isDivisible) {
      bounds.addAll(chooseCutPositions(coverage));
    }
    bounds.add(task.range.end());
    long[] positions =
        bounds.stream()
            .mapToLong(Long::longValue)
            .filter(position -> position <= task.range.end())
            .distinct()
            .toArray();
    double otherShare =
        Math.max(0, task.share - coverage.share()) / Math.max(1, positions.length - 2);
    List<Task> parts = new ArrayList<>();
    Task coveredPart = null;
    for (int index = 1; index < positions.length; index++) {
      boolean isCovered = positions[index] == covered.end();
      parts.add(
          task.createPart(
              positions[index - 1], positions[index], isCovered ? coverage.share() : otherShare));
      parts.getLast().predictedMillis =
          2
              * TimeUnit.NANOSECONDS.toMillis(coverage.remainingNanos())
              / Math.max(1, positions.length - 2);
      coveredPart = isCovered ? parts.getLast() : coveredPart;
    }
    stage.replaceParts(List.of(task), parts);
    return coveredPart;
  }

  private List<Long> chooseCutPositions(InputCoverage coverage) {
    List<Long> offered = coverage.cutPositions();
    int idleCoreCount = Math.ceilDiv(workers.countIdleProcessors(), lastRequestCount);
    long usefulCount =
        Math.max(
            (long) PARTS_PER_IDLE_CORE * idleCoreCount,
            Math.min(
                coverage.remainingNanos() / MAX_PART_NANOS + 1,
                workers.getTopology().getProcessorCount()));
    int partCount = (int) Math.min(offered.size() + 1, Math.max(2, usefulCount));
    // Parts start in order, so ever smaller ones let all cores finish at about the same time.
    int exponent = partCount >= 2 * Math.max(2, idleCoreCount) ? 2 : 1;
    // The last part is then the smallest offered, which may be all that follows a hot segment.
    return IntStream.range(1, exponent == 1 ? partCount : partCount + 1)
        .mapToDouble(part -> 1 - Math.pow(1 - (double) part / partCount, exponent))
        .mapToObj(
            fraction ->
                offered.get(
                    Math.clamp(
                        Math.round(fraction * (offered.size() + 1)) - 1, 0, offered.size() - 1)))
        .toList();
  }

  /** Asks at most {@code maxCount} attempts to end early, and returns how many it asked. */
  public int divideStragglers(int maxCount) {
    long nowMillis = loop.getElapsedMillis();
    int requestCount = 0;
    for (StageExecution stage : graph.getStages()) {
      if (requestCount == maxCount || !stage.isDivisible || stage.isComplete()) {
        continue;
      }
      long minMillis = getMinAttemptMillis(stage);
      for (Task task : stage.sampleRunningTasks()) {
        if (requestCount < maxCount
            && !task.attempts.isEmpty()
            && nowMillis >= task.nextEndRequestMillis) {
          Task.Attempt attempt = task.attempts.getLast();
          long elapsedMillis = nowMillis - attempt.startedAtMillis();
          if (elapsedMillis >= (task.isPart() ? MIN_ATTEMPT_MILLIS : minMillis)) {
            // An attempt that declines leaves its turn to the others.
            task.nextEndRequestMillis = nowMillis + Math.min(elapsedMillis / 2, 2_000);
            links.endAttemptEarly(attempt, Math.max(MIN_REMAINING_MILLIS, minMillis));
            requestCount++;
          }
        }
      }
    }
    lastRequestCount = requestCount > 0 ? requestCount : lastRequestCount;
    return requestCount;
  }

  /** Spares a phase that has just started as one part the wait for {@link #divideStragglers}. */
  void divideIfCoresAreIdle(StageExecution stage, Task part) {
    if (part.range.equals(InputRange.ofPhase(part.range.getPhaseNumber()))
        && workers.countIdleProcessors() > stage.getPendingTaskCount()) {
      lastRequestCount = 1;
      links.endAttemptEarly(
          part.attempts.getLast(), Math.max(MIN_REMAINING_MILLIS, getMinAttemptMillis(stage)));
    }
  }

  private long getMinAttemptMillis(StageExecution stage) {
    // Among many small workers, each part opens connections that cost more than a short task.
    if (stage.mayBePushed || stage.producers.stream().anyMatch(producer -> producer.mayBePushed)) {
      if (2 * stage.statistics.profile.taskCount() < stage.getSliceCount()) {
        return MIN_UNMEASURED_ATTEMPT_MILLIS;
      }
    } else if (stage.getSliceCount() < workers.getCapacity().coreCount()) {
      return MIN_ATTEMPT_MILLIS;
    }
    long meanMillis = TimeUnit.NANOSECONDS.toMillis(stage.statistics.getMeanWholeTaskNanos());
    return Math.max(MIN_ATTEMPT_MILLIS, MIN_WIDE_STRAGGLER_FACTOR * meanMillis);
  }

  /** Moves the remaining work of attempts on draining workers elsewhere. */
  public void evacuateDrainingWorkers() {
    graph.getStages().stream()
        .filter(stage -> stage.isDivisible && !stage.isComplete())
        .flatMap(stage -> stage.getRunningTasks().stream())
        .flatMap(task -> task.attempts.stream())
        .filter(attempt -> state.getMembers().isDraining(attempt.worker().getId()))
        .forEach(attempt -> links.endAttemptEarly(attempt, 0));
  }
}
