package io.willow.coordinator.driver.shuffle;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.Task;
import io.willow.coordinator.driver.stage.WorkerLinks;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.MergeTarget;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.control.WorkerEvent;
import io.willow.scheduler.PushMergePolicy;
import io.willow.scheduler.TaskSlice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The push-based merges of one job. Workers form a grid: a source pushes each partition range to
 * one worker of its own row, the <em>group</em>, and a reader fetches from that range's column.
 *
 * <p>Sources push only after their stage is complete, so the merges of a range have exactly the
 * attempts that a pulling reader would fetch. They are only copies: when one fails or is lost, the
 * readers of its range pull from the sources.
 */
public final class PushMerges {
  private static final Logger LOG = LoggerFactory.getLogger(PushMerges.class);

  private static final Comparator<WorkerSession> HOST_ORDER =
      Comparator.comparing(PushMerges::getHost).thenComparing(WorkerSession::getId);

  private record Merge(Exchange exchange, MergeTarget target, WorkerSession worker) {}

  /** The merges of one producer's output. */
  private static final class Exchange {
    /** For each group that has any, its sources and their outputs. */
    final List<Map<WorkerSession, List<TaskAttemptId>>> sourcesByGroup = new ArrayList<>();

    /** The merges of each range, by group. */
    final NavigableMap<Integer, List<MergeTarget>> rangesByFirstPartition = new TreeMap<>();

    final Set<TaskAttemptId> startingMerges = new HashSet<>();
    final Set<TaskAttemptId> unfinishedMerges = new HashSet<>();
    boolean hasPushed;
  }

  private final WorkerRegistry workers;
  private final PushMergePolicy pushMergePolicy;
  private final WorkerLinks links;
  private final long jobId;
  private final Map<Integer, Exchange> exchangesByStageId = new LinkedHashMap<>();
  private final Map<TaskAttemptId, Merge> merges = new LinkedHashMap<>();
  private long nextAttemptNumber;

  public PushMerges(
      WorkerRegistry workers,
      PushMergePolicy pushMergePolicy,
      WorkerLinks links,
      long jobId,
      long firstAttemptNumber) {
    this.workers = workers;
    this.pushMergePolicy = pushMergePolicy;
    this.links = links;
    this.jobId = jobId;
    nextAttemptNumber = firstAttemptNumber;
  }

  private static String getHost(WorkerSession worker) {
    return worker.getInfo().address().host();
  }

  /** Starts merging the inputs of {@code consumer} if that pays, and returns whether it may run. */
  public boolean prepareInputs(StageExecution consumer) {
    boolean isReady = true;
    for (int index = 0; index < consumer.producers.size(); index++) {
      StageExecution producer = consumer.producers.get(index);
      if (producer.mayBePushed && !consumer.plan.exchanges().get(index).isBroadcast()) {
        isReady &=
            exchangesByStageId
                .computeIfAbsent(producer.plan.id(), _ -> startMerges(producer, consumer))
                .unfinishedMerges
                .isEmpty();
      }
    }
    return isReady;
  }

  private Exchange startMerges(StageExecution producer, StageExecution consumer) {
    Map<WorkerSession, List<TaskAttemptId>> sources = new LinkedHashMap<>();
    for (Task task : producer.getTasks()) {
      Task.Output output = requireNonNull(task.output);
      sources.computeIfAbsent(output.worker(), _ -> new ArrayList<>()).add(output.id());
    }
    // Idle workers keep their position, so that every exchange uses the same connections.
    SortedSet<WorkerSession> members = new TreeSet<>(HOST_ORDER);
    members.addAll(sources.keySet());
    members.addAll(workers.getTopology().getRing());
    List<List<WorkerSession>> groups =
        PushMergePolicy.groupWorkers(List.copyOf(members), PushMerges::getHost).stream()
            .filter(group -> group.stream().anyMatch(sources::containsKey))
            .toList();
    Exchange exchange = new Exchange();
    for (List<WorkerSession> group : groups) {
      Map<WorkerSession, List<TaskAttemptId>> groupSources = new LinkedHashMap<>();
      group.stream()
          .filter(sources::containsKey)
          .forEach(source -> groupSources.put(source, sources.get(source)));
      exchange.sourcesByGroup.add(groupSources);
    }
    List<TaskSlice.Partitions> ranges =
        pushMergePolicy.chooseRanges(
            sources.size(),
            groups.size(),
            groups.stream().mapToInt(List::size).max().orElseThrow(),
            producer.statistics.partitionBytes,
            consumer.getLayout().shape().tasks());
    for (int index = 0; index < ranges.size(); index++) {
      // Consumers with few ranges start at different columns.
      long column = index + jobId + consumer.plan.id();
      startRange(exchange, producer.plan.id(), ranges.get(index), groups, column);
    }
    return exchange;
  }

  private void startRange(
      Exchange exchange,
      int stageId,
      TaskSlice.Partitions range,
      List<List<WorkerSession>> groups,
      long column) {
    List<MergeTarget> targets = new ArrayList<>();
    for (List<WorkerSession> group : groups) {
      WorkerSession worker = group.get(Math.floorMod(column, group.size()));
      TaskAttemptId outputId =
          new TaskAttemptId(jobId, stageId, targets.size(), ~nextAttemptNumber++);
      MergeTarget target =
          new MergeTarget(outputId, worker.getInfo().address(), range.first(), range.end());
      links.startMerge(worker, target, exchange.sourcesByGroup.get(targets.size()).size());
      targets.add(target);
      merges.put(outputId, new Merge(exchange, target, worker));
      exchange.startingMerges.add(outputId);
      exchange.unfinishedMerges.add(outputId);
    }
    exchange.rangesByFirstPartition.put(range.first(), targets);
  }

  /** Returns the equivalent of {@code input} in complete merges, or else {@code input}. */
  public TaskInput redirectInput(TaskInput input) {
    if (input instanceof TaskInput.Shuffle shuffle
        && !shuffle.isBroadcast()
        && exchangesByStageId.get(shuffle.stageId()) instanceof Exchange exchange
        && exchange.unfinishedMerges.isEmpty()) {
      var range = exchange.rangesByFirstPartition.floorEntry(shuffle.firstPartition());
      if (range != null && shuffle.endPartition() <= range.getValue().getFirst().endPartition()) {
        return new TaskInput.Merged(
            range.getValue(), shuffle.firstPartition(), shuffle.endPartition());
      }
    }
    return input;
  }

  public void onMergeEvent(WorkerEvent.MergeEvent event) {
    Merge merge = merges.get(event.outputId());
    if (merge == null) {
      return;
    }
    if (event instanceof WorkerEvent.MergeEnded ended && ended.error() != null) {
      LOG.info("Merge {} failed, so its readers pull: {}", merge.target, ended.error());
      discardMerge(event.outputId());
    } else if (event instanceof WorkerEvent.MergeStarted) {
      merge.exchange.startingMerges.remove(event.outputId());
      pushIfStarted(merge.exchange);
    } else {
      merge.exchange.unfinishedMerges.remove(event.outputId());
    }
  }

  private void pushIfStarted(Exchange exchange) {
    if (exchange.hasPushed
        || !exchange.startingMerges.isEmpty()
        || exchange.unfinishedMerges.isEmpty()) {
      return;
    }
    exchange.hasPushed = true;
    LOG.info(
        "Job {}: {} groups of workers push to {} mergers each",
        jobId,
        exchange.sourcesByGroup.size(),
        exchange.rangesByFirstPartition.size());
    for (int index = 0; index < exchange.sourcesByGroup.size(); index++) {
      int group = index;
      links.pushOutputs(
          exchange.sourcesByGroup.get(group),
          exchange.rangesByFirstPartition.values().stream()
              .map(range -> range.get(group))
              .toList());
    }
  }

  /** Frees the merges of a range, if {@code outputId} names one of them. */
  public void discardMerge(TaskAttemptId outputId) {
    if (merges.get(outputId) instanceof Merge merge) {
      freeRange(merge.exchange, merge.target.firstPartition());
      pushIfStarted(merge.exchange);
    }
  }

  private void freeRange(Exchange exchange, int firstPartition) {
    for (MergeTarget target :
        requireNonNull(exchange.rangesByFirstPartition.remove(firstPartition))) {
      links.cancelAttempt(
          requireNonNull(merges.remove(target.outputId())).worker, target.outputId());
      exchange.startingMerges.remove(target.outputId());
      exchange.unfinishedMerges.remove(target.outputId());
    }
  }

  /**
   * Unfinished merges may wait for the worker, so they start again once their input is complete.
   */
  public void onWorkerUnavailable(WorkerSession worker) {
    for (int stageId : List.copyOf(exchangesByStageId.keySet())) {
      if (!requireNonNull(exchangesByStageId.get(stageId)).unfinishedMerges.isEmpty()) {
        releaseStage(stageId);
      }
    }
    merges.values().stream()
        .filter(merge -> merge.worker.equals(worker))
        .map(merge -> merge.target.outputId())
        .toList()
        .forEach(this::discardMerge);
  }

  /** Frees the stage's merges. If its output is needed again, it is merged again. */
  public void releaseStage(int stageId) {
    if (exchangesByStageId.remove(stageId) instanceof Exchange exchange) {
      List.copyOf(exchange.rangesByFirstPartition.keySet())
          .forEach(first -> freeRange(exchange, first));
    }
  }
}
