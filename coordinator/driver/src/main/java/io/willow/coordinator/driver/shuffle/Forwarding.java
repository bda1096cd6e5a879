package io.willow.coordinator.driver.shuffle;

import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.rpc.control.ForwardTarget;
import io.willow.scheduler.AdaptiveSlicing;
import io.willow.scheduler.PushMergePolicy;
import io.willow.scheduler.TaskSlice;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a job's partitions among the workers before their sizes are known, so that maps can
 * forward their output while their stage runs. It is only a prediction: any worker may run any
 * reader, and pulls what it has no copy of.
 */
public final class Forwarding {
  private static final Logger LOG = LoggerFactory.getLogger(Forwarding.class);

  /** A join whose other side is this small may run where the maps ran, and move nothing. */
  private static final long MIN_BUILD_BYTES = 16L << 20;

  private static final long MIN_ESTIMATED_BUILD_BYTES = 256L << 20;

  private final WorkerRegistry workers;
  private final PushMergePolicy pushMergePolicy;
  private final long jobId;

  /** Shared by all stages of the job, which have one partition count. */
  private final NavigableMap<Integer, ForwardTarget> targetsByFirstPartition = new TreeMap<>();

  public Forwarding(WorkerRegistry workers, PushMergePolicy pushMergePolicy, long jobId) {
    this.workers = workers;
    this.pushMergePolicy = pushMergePolicy;
    this.jobId = jobId;
  }

  /** Returns the targets of a stage that has just got its layout, or none. */
  public List<ForwardTarget> chooseTargets(StageExecution stage) {
    List<WorkerSession> ring = workers.getTopology().getRing();
    if (stage.mayBePushed
        || stage.plan.output() != PreparedStage.Output.PARTITIONED
        || !stage.consumers.stream().allMatch(consumer -> readsByPartition(consumer, stage))
        || !pushMergePolicy.shouldForward(
            stage.getLayout().shape(),
            workers.getCapacity(),
            () ->
                ring.stream()
                    .map(worker -> worker.getInfo().address().host())
                    .distinct()
                    .count())) {
      return List.of();
    }
    if (targetsByFirstPartition.isEmpty()) {
      dividePartitions(stage.getPartitionCount(), ring);
    }
    LOG.info(
        "Job {}: stage {} forwards its output to {} workers",
        jobId,
        stage.plan.id(),
        targetsByFirstPartition.size());
    return List.copyOf(targetsByFirstPartition.values());
  }

  private static boolean readsByPartition(StageExecution consumer, StageExecution producer) {
    PreparedStage.Exchange exchange =
        consumer.plan.exchanges().get(consumer.producers.indexOf(producer));
    return !exchange.isBroadcast()
        && (exchange.divisibility() != AdaptiveSlicing.Divisibility.PROBE
            || IntStream.range(0, consumer.producers.size())
                .filter(index -> !consumer.plan.exchanges().get(index).isBroadcast())
                .mapToObj(consumer.producers::get)
                .anyMatch(other -> !other.equals(producer) && isLarge(other)));
  }

  private static boolean isLarge(StageExecution stage) {
    return stage.statistics.outputBytes > MIN_BUILD_BYTES
        || (!stage.isComplete() && stage.getEstimatedInputBytes() > MIN_ESTIMATED_BUILD_BYTES);
  }

  private void dividePartitions(int partitionCount, List<WorkerSession> workers) {
    long totalCores = workers.stream().mapToLong(worker -> worker.getInfo().cores()).sum();
    long precedingCores = 0;
    for (WorkerSession worker : workers) {
      int first = (int) (partitionCount * precedingCores / totalCores);
      precedingCores += worker.getInfo().cores();
      int end = (int) (partitionCount * precedingCores / totalCores);
      if (first < end) {
        targetsByFirstPartition.put(
            first, new ForwardTarget(worker.getInfo().address(), first, end));
      }
    }
  }

  /** Returns the worker to which the input of a task of {@code stage} was forwarded, or null. */
  public @Nullable String findTargetId(StageExecution stage, TaskSlice slice) {
    return slice instanceof TaskSlice.Partitions range && hasForwardedInput(stage)
        ? targetsByFirstPartition.floorEntry(range.first()).getValue().worker().id()
        : null;
  }

  public static boolean hasForwardedInput(StageExecution stage) {
    return stage.producers.stream().anyMatch(producer -> !producer.forwardTargets.isEmpty());
  }
}
