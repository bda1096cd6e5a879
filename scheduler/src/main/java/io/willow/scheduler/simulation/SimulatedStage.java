package io.willow.scheduler.simulation;

import io.willow.memory.TaskDemand;
import io.willow.scheduler.AdaptiveSlicing;
import io.willow.scheduler.Packing;
import io.willow.scheduler.ShuffleClaim;
import io.willow.scheduler.StageProfile;
import io.willow.scheduler.TaskObservation;
import io.willow.scheduler.TaskSlice;
import io.willow.scheduler.WorkEstimate;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The progress of one stage of a {@link SimulatedJob}, as its driver sees it. */
final class SimulatedStage implements ShuffleClaim.Stage {
  /** The assumed ratio of a table's decoded size to its stored size. */
  private static final int DECODED_SIZE_FACTOR = 3;

  /** The CPU times of tasks with equal input differ by up to this fraction. */
  private static final double CPU_SPREAD = 0.15;

  /** One evenly partitioned stage stands for the three that split a window. An estimate. */
  private static final double FALLBACK_CPU_FACTOR = 1.6;

  private static final int FREE_STEP_COUNT = 32;

  final StageModel model;

  /** The producer of each of the model's exchanges. */
  final List<SimulatedStage> producers;

  /** What the previous night showed: the same stage, with other draws for its tasks. */
  StageProfile history;

  /** Workers add to it concurrently. It is read only between their steps. */
  final AtomicLong spilledOutputBytes = new AtomicLong();

  StageProfile profile = StageProfile.EMPTY;
  long meanInputBytes;
  boolean usesFallbackPlan;
  boolean isOutputLarge;

  /**
   * How often the tasks run. The model charges all passes to one, which keeps its share of the
   * output.
   */
  int passCount = 1;

  private final ClusterModel cluster;
  private final RandomGenerator random;
  private final WorkEstimate predictedWork;
  private final Set<SimulatedWorker> workers = new LinkedHashSet<>();
  private final Queue<TaskSlice> pendingSlices = new ArrayDeque<>();
  private boolean hasLayout;
  private int freedStepCount;
  private long shuffleInputBytes;

  /** That of the previous night, until the stage has its layout. */
  private int taskCount;

  SimulatedStage(
      StageModel model,
      List<SimulatedStage> producers,
      List<TaskSlice> previousSlices,
      ClusterModel cluster,
      RandomGenerator random) {
    this.model = model;
    this.producers = producers;
    this.cluster = cluster;
    this.random = random;
    taskCount = previousSlices.size();
    // Only the output of a night that was short of memory matters to a plan, and that was
    // compressed.
    double compressedFraction =
        model.meanTask().getCompressedFraction(true, cluster.createShuffleBudget().hasSlowDisks());
    StageProfile previous = StageProfile.EMPTY;
    for (TaskSlice slice : previousSlices) {
      TaskDemand demand = drawDemand(slice);
      previous =
          previous.addTask(
              new TaskObservation(
                  slice.inputBytes(),
                  demand.cpuNanos(),
                  demand.cpuNanos(),
                  demand.memory(),
                  false,
                  (long) (demand.outputBytes() * compressedFraction)));
    }
    history = previous;
    predictedWork = cluster.createPredictor().predictWork(history, history.inputBytes());
  }

  int getTaskCount() {
    return taskCount;
  }

  boolean hasLayout() {
    return hasLayout;
  }

  @Override
  public boolean isComplete() {
    return hasLayout && profile.taskCount() == taskCount;
  }

  boolean hasPendingTask() {
    return !pendingSlices.isEmpty();
  }

  void setLayout(List<TaskSlice> slices) {
    long deferredBytes =
        cluster.createSizingOptions().getDeferredTaskBytes(cluster.createShuffleBudget());
    slices.stream()
        .sorted(
            Comparator.comparingLong(
                slice ->
                    slice instanceof TaskSlice.Partitions && slice.inputBytes() > deferredBytes
                        ? slice.inputBytes()
                        : -slice.inputBytes()))
        .forEach(pendingSlices::add);
    hasLayout = true;
    taskCount = slices.size();
    meanInputBytes = TaskSlice.getMeanInputBytes(slices);
    shuffleInputBytes =
        slices.stream()
            .filter(slice -> !(slice instanceof TaskSlice.Splits))
            .mapToLong(TaskSlice::inputBytes)
            .sum();
  }

  TaskSlice takeNextSlice() {
    return pendingSlices.remove();
  }

  void addWorker(SimulatedWorker worker) {
    workers.add(worker);
  }

  WorkEstimate getRemainingWork() {
    return hasLayout ? predictedWork.getRemainder(pendingSlices.size(), taskCount) : predictedWork;
  }

  /** Returns what the task of {@code slice} really needs. */
  TaskDemand drawDemand(TaskSlice slice) {
    return model
        .computeDemand(slice, countSegments(slice), cluster)
        .scaleBy(
            (usesFallbackPlan ? FALLBACK_CPU_FACTOR : 1)
                * passCount
                * (1 + CPU_SPREAD * random.nextDouble(-1, 1)),
            1 + model.memorySpread() * random.nextDouble(-1, 1));
  }

  /** Returns the number of map tasks from which the task of {@code slice} reads. */
  private int countSegments(TaskSlice slice) {
    if (slice instanceof TaskSlice.Splits) {
      return 0;
    }
    int count = 0;
    for (int index = 0; index < producers.size(); index++) {
      if (slice instanceof TaskSlice.Maps maps && maps.exchangeIndex() == index) {
        count += maps.endMap() - maps.firstMap();
      } else if (!isBroadcast(index)) {
        count += producers.get(index).taskCount;
      }
    }
    return count;
  }

  private boolean isBroadcast(int exchangeIndex) {
    return model.exchanges().get(exchangeIndex) instanceof ExchangeModel.Broadcast;
  }

  TaskWork.Transfers computeTransfers(TaskSlice slice) {
    boolean isScan = slice instanceof TaskSlice.Splits;
    double share = isScan ? 0 : slice.inputBytes() / (shuffleInputBytes + 1.0);
    long fetchedBytes = 0;
    long readBytes = 0;
    for (int index = 0; index < producers.size(); index++) {
      if (!isBroadcast(index)) {
        fetchedBytes += (long) (share * producers.get(index).profile.outputBytes());
        readBytes += (long) (share * producers.get(index).spilledOutputBytes.get());
      }
    }
    // A table file has one local and one remote copy. By symmetry, a worker's disk serves as many
    // remote reads and writes as its own tasks cause elsewhere.
    int workerCount = cluster.workerCount();
    long tableBytes = (long) (model.getSizeRatio(slice) * model.meanTask().tableBytes());
    long replicaBytes = workerCount > 1 ? tableBytes : 0;
    return new TaskWork.Transfers(
        isScan ? passCount * slice.inputBytes() / DECODED_SIZE_FACTOR : 0,
        readBytes,
        tableBytes + replicaBytes,
        fetchedBytes / workerCount * (workerCount - 1) + replicaBytes);
  }

  void recordFinishedTask(TaskObservation observation) {
    profile = profile.addTask(observation);
    if (isComplete()) {
      workers.forEach(worker -> worker.closeTables(this));
    } else if (cluster.usesPacking(Packing.FREE)) {
      freeConsumedInput();
    }
  }

  private void freeConsumedInput() {
    int stepCount = (int) ((long) FREE_STEP_COUNT * profile.taskCount() / taskCount);
    if (stepCount == freedStepCount) {
      return;
    }
    double keptFraction =
        (double) (FREE_STEP_COUNT - stepCount) / (FREE_STEP_COUNT - freedStepCount);
    freedStepCount = stepCount;
    for (int index = 0; index < producers.size(); index++) {
      SimulatedStage producer = producers.get(index);
      if (!isBroadcast(index)) {
        producer.workers.forEach(worker -> worker.trimOutput(producer, keptFraction));
      }
    }
  }

  @Override
  public List<SimulatedStage> getProducers() {
    return producers;
  }

  @Override
  public long predictOutputBytes() {
    return profile.taskCount() == 0
        ? history.outputBytes()
        : profile.outputBytes() / profile.taskCount() * taskCount;
  }

  @Override
  public long predictSkewBytes() {
    return cluster.createPredictor().predictSkewBytes(history);
  }

  @Override
  public double getStartedFraction() {
    return hasLayout ? 1 - (double) pendingSlices.size() / taskCount : 0;
  }

  @Override
  public double getConsumedFraction() {
    return (double) profile.taskCount() / taskCount;
  }

  /** Returns whether this stage's only partitioned input is all of {@code producer}'s keys. */
  boolean allowsPassesOf(SimulatedStage producer) {
    return producers.contains(producer)
        && IntStream.range(0, producers.size())
            .allMatch(
                index ->
                    isBroadcast(index)
                        || (producers.get(index).equals(producer)
                            && model.exchanges().get(index) instanceof ExchangeModel.Shuffle shuffle
                            && shuffle.divisibility() == AdaptiveSlicing.Divisibility.NONE));
  }

  /** Prepares a complete stage for running again. */
  void discardOutput() {
    releaseOutput();
    profile = StageProfile.EMPTY;
    spilledOutputBytes.set(0);
  }

  void releaseOutput() {
    workers.forEach(worker -> worker.releaseOutput(this));
    workers.clear();
  }
}
