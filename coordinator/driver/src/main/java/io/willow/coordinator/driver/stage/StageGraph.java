package io.willow.coordinator.driver.stage;

import static java.util.Objects.requireNonNull;

import io.willow.api.StageStatus;
import io.willow.coordinator.driver.preparation.PreparedJob;
import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.state.StageLayout;
import io.willow.rpc.TaskAttemptId;
import io.willow.scheduler.AdaptiveSlicing;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.ProfileStore;
import io.willow.scheduler.ShuffleClaim;
import io.willow.scheduler.StageProfile;
import io.willow.scheduler.StageShape;
import io.willow.scheduler.StageSizing;
import io.willow.scheduler.WorkEstimate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stages of one job. Execution is demand-driven: a task runs when its output is missing and a
 * consumer needs it. The first execution and recovery after a loss are therefore the same code.
 */
public final class StageGraph {
  private final SequencedMap<Integer, StageExecution> stages = new LinkedHashMap<>();
  private final List<StageExecution> replacedStages = new ArrayList<>();
  private final long scanBytes;
  private int partitionCount;
  private List<PreparedJob.Fallback> fallbacks;

  public StageGraph(PreparedJob job) {
    setStages(job.stages());
    fallbacks = job.fallbacks();
    scanBytes = job.stages().stream().mapToLong(PreparedStage::getScanBytes).sum();
  }

  private void setStages(List<PreparedStage> plans) {
    Map<Integer, StageExecution> previous = new LinkedHashMap<>(stages);
    stages.clear();
    for (PreparedStage plan : plans) {
      StageExecution stage = previous.remove(plan.id());
      if (stage == null) {
        stage =
            new StageExecution(
                plan,
                plan.exchanges().stream().map(exchange -> getStage(exchange.stageId())).toList());
      }
      stage.consumers.clear();
      for (StageExecution producer : stage.producers) {
        producer.consumers.add(stage);
      }
      stages.put(plan.id(), stage);
    }
    previous.values().forEach(stage -> stage.isNeeded = false);
    replacedStages.addAll(previous.values());
  }

  /** Keeps the stages that the plans share, and returns the others. A job switches only once. */
  public List<StageExecution> switchPlan(PreparedJob.Fallback fallback) {
    discardFallbacks();
    setStages(fallback.stages());
    return replacedStages;
  }

  public void discardFallbacks() {
    fallbacks = List.of();
  }

  /** A layout of a stage that only a fallback has shows that an earlier driver switched to it. */
  public void restoreLayouts(Map<Integer, StageLayout> layouts) {
    List<Integer> fallbackIds =
        layouts.keySet().stream().filter(id -> !stages.containsKey(id)).toList();
    if (!fallbackIds.isEmpty()) {
      fallbacks.stream()
          .filter(fallback -> fallbackIds.stream().allMatch(fallback::hasStage))
          .findFirst()
          .ifPresent(this::switchPlan);
    }
    streamAllStages()
        .forEach(
            stage -> Optional.ofNullable(layouts.get(stage.plan.id())).ifPresent(stage::setLayout));
  }

  /** Includes the stages that a fallback replaced. */
  public Stream<StageExecution> streamAllStages() {
    return Stream.concat(replacedStages.stream(), stages.values().stream());
  }

  public List<StageStatus> listStatuses(Function<StageExecution, StageStatus> reporter) {
    return streamAllStages()
        .filter(stage -> stage.hasLayout() || stages.containsKey(stage.plan.id()))
        .map(reporter)
        .sorted(Comparator.comparingInt(StageStatus::id))
        .toList();
  }

  /** Returns a plan without {@code stage}, if the sizes of its complete inputs call for one. */
  public Optional<PreparedJob.Fallback> findFallback(
      StageExecution stage, int jobCoreCount, int clusterCoreCount, long hiddenStragglerBytes) {
    return fallbacks.stream()
        .filter(fallback -> !fallback.hasStage(stage.plan.id()))
        .filter(
            fallback ->
                switch (fallback.trigger()) {
                  case HOT_PARTITION ->
                      AdaptiveSlicing.findStragglerBytes(
                              listPartitionedInputs(stage), jobCoreCount, clusterCoreCount)
                          > Math.max(fallback.thresholdBytes(), hiddenStragglerBytes);
                  case LARGE_BROADCAST ->
                      stage.findLargestBroadcastBytes() > fallback.thresholdBytes();
                })
        .findFirst();
  }

  /**
   * Returns the stages for which {@link #findFallback} can already tell, because their input has a
   * partition that is the largest of most finished maps. Each is returned once.
   */
  public List<StageExecution> findStagesWithNewHotKey() {
    return fallbacks.isEmpty()
        ? List.of()
        : stages.values().stream()
            .filter(stage -> !stage.hasLayout() && stage.producers.size() == 1)
            .filter(stage -> stage.producers.getFirst().statistics.pollHotPartition())
            .toList();
  }

  public Collection<StageExecution> getStages() {
    return stages.values();
  }

  public StageExecution getStage(int stageId) {
    return requireNonNull(stages.get(stageId));
  }

  public @Nullable StageExecution findStage(int stageId) {
    return stages.get(stageId);
  }

  /** Returns no parts for an attempt under a plan or layout that this driver does not have. */
  public List<Task> listParts(TaskAttemptId id) {
    StageExecution stage = stages.get(id.stageId());
    return stage == null ? List.of() : stage.listAllParts(id.taskIndex());
  }

  /** Returns the task that has {@code id} as a running attempt or as its output. */
  public @Nullable Task findTask(TaskAttemptId id) {
    for (Task part : listParts(id)) {
      if (part.findAttempt(id) != null || (part.output != null && part.output.id().equals(id))) {
        return part;
      }
    }
    return null;
  }

  public long getScanBytes() {
    return scanBytes;
  }

  public boolean isComplete() {
    return stages.isEmpty() || stages.sequencedValues().getLast().isComplete();
  }

  /** Returns the outputs of the complete last stage, in row order. */
  public List<Task.Output> getFinalOutputs() {
    return stages.isEmpty()
        ? List.of()
        : stages.sequencedValues().getLast().getTasks().stream()
            .map(task -> requireNonNull(task.output))
            .toList();
  }

  /**
   * Returns the needed stages that have unstarted tasks and complete inputs: copies, then consumers
   * first.
   */
  public List<StageExecution> findRunnableStages() {
    List<StageExecution> runnable = new ArrayList<>();
    for (StageExecution stage : stages.sequencedValues().reversed()) {
      stage.isNeeded = stage.consumers.isEmpty();
      for (StageExecution consumer : stage.consumers) {
        stage.isNeeded |=
            consumer.isNeeded && consumer.hasUnstartedTasks() && !consumer.sharing.isCopying();
      }
      if (!stage.isNeeded || !stage.hasUnstartedTasks()) {
        continue;
      }
      if (stage.sharing.getSource() instanceof StageExecution source) {
        if (source.isComplete()) {
          runnable.addFirst(stage); // The source's job may end soon.
        }
      } else if (stage.areInputsComplete()) {
        runnable.add(stage);
      }
    }
    return runnable;
  }

  /** Returns the number of splits, maps and partitions that the stage reads. */
  public static long countInputs(StageExecution stage) {
    return stage.plan.scans().stream().mapToLong(scan -> scan.splits().getGroupCount()).sum()
        + stage.producers.stream()
            .mapToLong(
                producer ->
                    producer.statistics.partitionBytes.length + (long) producer.getSliceCount())
            .sum();
  }

  /** Returns code, for any thread, that decides the tasks of a stage whose inputs are complete. */
  public Supplier<StageShape> prepareShape(
      StageExecution stage, StageSizing jobSizing, int count, BitSet colocatedStarts) {
    List<AdaptiveSlicing.Input> inputs = listPartitionedInputs(stage);
    StageSizing broadcastSizing = jobSizing.withBroadcastBytes(stage.findLargestBroadcastBytes());
    StageSizing sizing =
        stage.scanCostBytes == 0
            ? broadcastSizing.withShuffleBytes(
                inputs.stream().flatMapToLong(input -> Arrays.stream(input.partitionBytes())).sum(),
                streamAllStages().filter(other -> other.scanCostBytes == 0).count())
            : broadcastSizing.withJobScanBytes(
                streamAllStages().mapToLong(other -> other.scanCostBytes).sum());
    PreparedStage plan = stage.plan;
    List<OutputLocations> locations =
        stage.producers.stream().map(StageExecution::getLocations).toList();
    return () -> {
      // The first task would otherwise encode them on the event loop.
      locations.forEach(OutputLocations::encode);
      return new StageShape(
          count,
          plan.limitAssignments(
              AdaptiveSlicing.sliceStage(plan.listGroupCosts(), inputs, sizing),
              sizing.getCapacity(),
              colocatedStarts));
    };
  }

  /** All exchanges of a job have one partition count, which keeps join inputs co-partitioned. */
  public int choosePartitionCount(
      StageExecution stage, StageSizing sizing, IntUnaryOperator aligner) {
    if (!isPartitioned(stage)) {
      return 1;
    }
    if (partitionCount == 0) {
      partitionCount =
          streamAllStages()
              .filter(other -> isPartitioned(other) && other.hasLayout())
              .mapToInt(StageExecution::getPartitionCount)
              .findFirst()
              .orElseGet(() -> aligner.applyAsInt(sizing.choosePartitionCount(scanBytes)));
    }
    return partitionCount;
  }

  private static boolean isPartitioned(StageExecution stage) {
    return stage.plan.output() == PreparedStage.Output.PARTITIONED;
  }

  private static List<AdaptiveSlicing.Input> listPartitionedInputs(StageExecution stage) {
    return IntStream.range(0, stage.producers.size())
        .filter(index -> !stage.plan.exchanges().get(index).isBroadcast())
        .mapToObj(
            index ->
                new AdaptiveSlicing.Input(
                    index,
                    stage.plan.exchanges().get(index).divisibility(),
                    stage.producers.get(index).getSliceCount(),
                    stage.producers.get(index).getOutputWorkerCount(),
                    stage.producers.get(index).statistics.partitionBytes.clone()))
        .toList();
  }

  public void predictWork(DemandPredictor predictor, ProfileStore profiles) {
    stages.values().forEach(stage -> stage.predictWork(predictor, profiles));
  }

  public WorkEstimate getRemainingWork() {
    WorkEstimate work = WorkEstimate.ZERO;
    for (StageExecution stage : stages.values()) {
      work = work.append(stage.getRemainingWork());
    }
    return work;
  }

  public ShuffleClaim getShuffleClaim(long maxStateBytes) {
    return stages.isEmpty()
        ? ShuffleClaim.ZERO
        : ShuffleClaim.of(stages.sequencedValues().getLast(), maxStateBytes);
  }

  /** Returns the profile of each stage, and the size of the whole job under {@code jobKey}. */
  public Map<Long, StageProfile> collectProfiles(long jobKey) {
    Map<Long, StageProfile> profiles = new LinkedHashMap<>();
    WorkEstimate work = WorkEstimate.ZERO;
    for (StageExecution stage : stages.values()) {
      StageProfile profile = stage.statistics.profile;
      if (profile.taskCount() > 0 && !stage.sharing.hasCopied()) {
        work = work.append(new WorkEstimate(profile.cpuNanos(), profile.maxCpuNanos()));
        profiles.put(stage.profileKey, profile);
        profiles.put(jobKey, work.toProfile());
      }
    }
    return profiles;
  }

  public List<String> listBusyWorkerIds() {
    return stages.values().stream()
        .flatMap(stage -> stage.getRunningTasks().stream())
        .flatMap(task -> task.attempts.stream())
        .map(attempt -> attempt.worker().getId())
        .distinct()
        .toList();
  }
}
