package io.willow.coordinator.driver;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.membership.WorkerSession;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.MergeTarget;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.control.WorkerEvent;
import io.willow.scheduler.PushMergePolicy;
import io.willow.scheduler.TaskSlice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The push-based merges of one job. Sources push only after their stage is complete, so a merge has
 * exactly the attempts that a pulling reader would fetch. A merge is only a copy: when it fails or
 * is lost, its readers pull from the sources.
 */
final class PushMerges {
  private static final Logger LOG = LoggerFactory.getLogger(PushMerges.class);

  private enum State {
    STARTING,
    RECEIVING,
    COMPLETE
  }

  private static final class Merge {
    final Exchange exchange;
    final MergeTarget target;
    final WorkerSession worker;
    State state = State.STARTING;

    Merge(Exchange exchange, MergeTarget target, WorkerSession worker) {
      this.exchange = exchange;
      this.target = target;
      this.worker = worker;
    }
  }

  /** The merges of one producer's output. */
  private static final class Exchange {
    final Map<WorkerSession, List<TaskAttemptId>> sources = new LinkedHashMap<>();
    final NavigableMap<Integer, Merge> mergesByFirstPartition = new TreeMap<>();
    boolean hasPushed;
    boolean isPending;

    boolean hasMergeIn(State state) {
      return mergesByFirstPartition.values().stream().anyMatch(merge -> merge.state == state);
    }
  }

  private final PushMergePolicy pushMergePolicy;
  private final WorkerLinks links;
  private final long jobId;
  private final Map<Integer, Exchange> exchangesByStageId = new LinkedHashMap<>();
  private final Map<TaskAttemptId, Merge> merges = new LinkedHashMap<>();
  private long nextAttemptNumber;

  PushMerges(
      PushMergePolicy pushMergePolicy, WorkerLinks links, long jobId, long firstAttemptNumber) {
    this.pushMergePolicy = pushMergePolicy;
    this.links = links;
    this.jobId = jobId;
    nextAttemptNumber = firstAttemptNumber;
  }

  /** Starts merging the inputs of {@code consumer} if that pays, and returns whether it may run. */
  boolean prepareInputs(StageExecution consumer) {
    boolean isReady = true;
    for (int index = 0; index < consumer.producers.size(); index++) {
      StageExecution producer = consumer.producers.get(index);
      if (producer.mayBePushed && !consumer.plan.exchanges().get(index).isBroadcast()) {
        isReady &=
            !exchangesByStageId.computeIfAbsent(
                    producer.plan.id(), _ -> startMerges(producer, consumer))
                .isPending;
      }
    }
    return isReady;
  }

  private Exchange startMerges(StageExecution producer, StageExecution consumer) {
    Exchange exchange = new Exchange();
    for (Task task : producer.getTasks()) {
      Task.Output output = requireNonNull(task.output);
      exchange.sources.computeIfAbsent(output.worker(), _ -> new ArrayList<>()).add(output.id());
    }
    List<WorkerSession> workers = List.copyOf(exchange.sources.keySet());
    List<TaskSlice.Partitions> ranges =
        pushMergePolicy.chooseRanges(
            workers.size(),
            producer.statistics.partitionBytes,
            consumer.getLayout().shape().tasks());
    for (int index = 0; index < ranges.size(); index++) {
      // A source has the stage's definition, so releasing the stage frees its merges too.
      WorkerSession worker = workers.get(index % workers.size());
      MergeTarget target =
          new MergeTarget(
              new TaskAttemptId(jobId, producer.plan.id(), 0, ~nextAttemptNumber++),
              worker.getInfo().address(),
              ranges.get(index).first(),
              ranges.get(index).end());
      Merge merge = new Merge(exchange, target, worker);
      merges.put(target.outputId(), merge);
      exchange.mergesByFirstPartition.put(target.firstPartition(), merge);
      links.startMerge(worker, target, workers.size());
    }
    exchange.isPending = !ranges.isEmpty();
    return exchange;
  }

  /** Returns the equivalent of {@code input} in a complete merge, or else {@code input}. */
  TaskInput redirectInput(TaskInput input) {
    if (input instanceof TaskInput.Shuffle shuffle && !shuffle.isBroadcast()) {
      Exchange exchange = exchangesByStageId.get(shuffle.stageId());
      Map.Entry<Integer, Merge> entry =
          exchange == null
              ? null
              : exchange.mergesByFirstPartition.floorEntry(shuffle.firstPartition());
      if (entry != null
          && entry.getValue().state == State.COMPLETE
          && shuffle.endPartition() <= entry.getValue().target.endPartition()) {
        return new TaskInput.Merged(
            entry.getValue().target, shuffle.firstPartition(), shuffle.endPartition());
      }
    }
    return input;
  }

  void onMergeEvent(WorkerEvent.MergeEvent event) {
    Merge merge = merges.get(event.outputId());
    if (merge == null) {
      return;
    }
    if (event instanceof WorkerEvent.MergeEnded ended && ended.error() != null) {
      LOG.info("Merge {} failed, so its readers pull: {}", merge.target, ended.error());
      discardMerge(event.outputId());
    } else {
      merge.state = event instanceof WorkerEvent.MergeStarted ? State.RECEIVING : State.COMPLETE;
      advanceExchange(merge.exchange);
    }
  }

  private void advanceExchange(Exchange exchange) {
    boolean isStarting = exchange.hasMergeIn(State.STARTING);
    exchange.isPending = isStarting || exchange.hasMergeIn(State.RECEIVING);
    if (exchange.isPending && !isStarting && !exchange.hasPushed) {
      exchange.hasPushed = true;
      LOG.info(
          "Job {}: {} workers push to {} mergers",
          jobId,
          exchange.sources.size(),
          exchange.mergesByFirstPartition.size());
      links.pushOutputs(
          exchange.sources,
          exchange.mergesByFirstPartition.values().stream().map(merge -> merge.target).toList());
    }
  }

  /** Frees the merge, if {@code outputId} names one. */
  void discardMerge(TaskAttemptId outputId) {
    Merge merge = merges.remove(outputId);
    if (merge != null) {
      links.cancelAttempt(merge.worker, outputId);
      merge.exchange.mergesByFirstPartition.remove(merge.target.firstPartition());
      advanceExchange(merge.exchange);
    }
  }

  private void discardMerges(Predicate<Merge> filter) {
    merges.values().stream()
        .filter(filter)
        .map(merge -> merge.target.outputId())
        .toList()
        .forEach(this::discardMerge);
  }

  void onWorkerUnavailable(WorkerSession worker) {
    discardMerges(
        merge ->
            merge.worker.equals(worker)
                || (merge.state != State.COMPLETE && merge.exchange.sources.containsKey(worker)));
  }

  /** Frees the stage's merges. If its output is needed again, it is merged again. */
  void releaseStage(int stageId) {
    discardMerges(merge -> merge.target.outputId().stageId() == stageId);
    exchangesByStageId.remove(stageId);
  }
}
