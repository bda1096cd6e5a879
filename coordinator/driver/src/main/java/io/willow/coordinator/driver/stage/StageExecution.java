package io.willow.coordinator.driver.stage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.willow.api.StageActivity;
import io.willow.api.StageStatus;
import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.driver.shuffle.Forwarding;
import io.willow.coordinator.driver.shuffle.PushMerges;
import io.willow.coordinator.driver.shuffle.ShuffleRetention;
import io.willow.coordinator.runtime.Fingerprints;
import io.willow.coordinator.state.StageLayout;
import io.willow.plan.node.InputRange;
import io.willow.rpc.control.ForwardTarget;
import io.willow.scheduler.DemandPredictor;
import io.willow.scheduler.ProfileStore;
import io.willow.scheduler.ShuffleBudget;
import io.willow.scheduler.ShuffleClaim;
import io.willow.scheduler.SizingOptions;
import io.willow.scheduler.StageProfile;
import io.willow.scheduler.StageSizing;
import io.willow.scheduler.WorkEstimate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tasks of one stage and which of them have an output. It sends no messages. */
public final class StageExecution implements ShuffleClaim.Stage {

  private static final int SMALL_PAGE_BYTES = 64 << 10;
  private static final int MAX_SAMPLED_TASKS = 512;

  public final PreparedStage plan;
  final long scanCostBytes;
  public final boolean scansStoredFiles;

  /** Equal for this stage on another night, whose statement differs only in its literals. */
  public final long profileKey;

  /** The producer of each of {@code plan.exchanges()}. */
  public final List<StageExecution> producers;

  public final List<StageExecution> consumers = new ArrayList<>();
  public final StageStatistics statistics = new StageStatistics();
  public final ConsumedPartitions consumedPartitions = new ConsumedPartitions(this);
  public final StageSharing sharing = new StageSharing(this);
  private PendingTasks pendingTasks = new PendingTasks(List.of());

  /** The parts that have an attempt. */
  private final SequencedSet<Task> runningTasks = new LinkedHashSet<>();

  /** Ordered by index and then by range, which is the order of their output. */
  private final List<Task> tasks = new ArrayList<>();

  /** By the index of each task that runs in phases. */
  private final Map<Integer, TaskPhases> phasesByIndex = new TreeMap<>();

  /** By task index. The parts of a task share a counter, which keeps their attempt IDs apart. */
  private int[] attemptCounts = new int[0];

  private final Set<String> outputWorkerIds = new HashSet<>();
  private @Nullable StageLayout layout;
  private @Nullable OutputLocations locations;
  private WorkEstimate work = WorkEstimate.ZERO;

  /** Each stage is assumed to halve its input, since exact sizes are known only when it ends. */
  private final long estimatedInputBytes;

  private long meanInputBytes;
  private BitSet droppedPartitions = new BitSet();
  private long expectedOutputBytes;
  private long expectedSkewBytes;
  private boolean hasHistory;
  private int outputCount;
  private int outputVersion;

  /** Whether the job's result, or a consumer task that has yet to start, needs this stage. */
  public boolean isNeeded;

  /** Whether a task has worked for a checkpoint interval, so that its output must not be lost. */
  public boolean hasLongTask;

  /** Lowered when the parts of a task fill a disk. */
  public int maxRunningPartCount = Integer.MAX_VALUE;

  public int lonePartDiskFullCount;

  /** By task index, the memory of the largest worker whose limits the task has exceeded. */
  public final Map<Integer, Long> insufficientMemoryBytes = new TreeMap<>();

  /** By task index, since when no worker has been larger than that. */
  public final Map<Integer, Long> largerWorkerLossMillis = new TreeMap<>();

  /**
   * Changes whenever the stage's earlier outputs become invalid. Unless it is 0, no other driver
   * adopts them.
   */
  public int invalidationCount;

  /** Cleared if the parts of a task need more memory or disk space than there is. */
  public boolean isDivisible = true;

  /** Whether {@link PushMerges} may merge the output. Set before the first task starts. */
  public boolean mayBePushed;

  /** Whether workers compress the output from its first row on. Set with the layout. */
  public boolean isOutputLarge;

  /** About how many hosts will fetch each worker's dictionary. Set with the layout. */
  public int readerHostCount;

  /** Where {@link Forwarding} sends the output. Set before the first task starts. */
  public List<ForwardTarget> forwardTargets = List.of();

  StageExecution(PreparedStage plan, List<StageExecution> producers) {
    this.plan = plan;
    this.producers = producers;
    // A new driver cannot tell which evaluation of a nondeterministic stage an output has read.
    invalidationCount =
        producers.stream()
                .anyMatch(
                    producer ->
                        producer.plan.isNondeterministic() || producer.invalidationCount > 0)
            ? 1
            : 0;
    scanCostBytes = Arrays.stream(plan.listGroupCosts()).sum();
    scansStoredFiles = plan.scans().stream().anyMatch(scan -> scan.splits().hasStoredFiles());
    estimatedInputBytes =
        scanCostBytes
            + producers.stream().mapToLong(producer -> producer.estimatedInputBytes / 2).sum();
    // A daily and a monthly job may share a statement, but not their largest task.
    int sizeClass = Long.numberOfLeadingZeros(plan.getScanBytes());
    profileKey =
        Fingerprints.computeFingerprint(
            Stream.of(
                (plan.descriptionWithoutLiterals()
                        + producers.stream().map(producer -> producer.profileKey).toList()
                        + sizeClass)
                    .getBytes(UTF_8)));
  }

  void predictWork(DemandPredictor predictor, ProfileStore profiles) {
    StageProfile history = profiles.getProfile(profileKey);
    work = predictor.predictWork(history, estimatedInputBytes);
    if (plan.needsWholeKeys() && !predictor.canPredictFrom(history)) {
      // Such operators usually get all the rows that their producers read.
      work =
          work.withIndivisibleKeys(
              listPartitionedProducers().stream()
                  .mapToLong(producer -> producer.estimatedInputBytes)
                  .sum());
    }
    expectedOutputBytes = predictor.predictOutputBytes(history, estimatedInputBytes);
    expectedSkewBytes = predictor.predictSkewBytes(history);
    hasHistory = predictor.canPredictFrom(history);
  }

  /** Returns the CPU time of the longest task of an earlier run, if there was one. */
  public OptionalLong findLongestTaskNanos() {
    return hasHistory ? OptionalLong.of(work.criticalPathNanos()) : OptionalLong.empty();
  }

  WorkEstimate getPredictedWork() {
    return work;
  }

  WorkEstimate getRemainingWork() {
    return layout == null ? work : work.getRemainder(pendingTasks.size(), tasks.size());
  }

  void setLayout(StageLayout newLayout) {
    setLayout(newLayout, new PendingTasks(newLayout.shape().tasks()));
  }

  public void setLayout(StageLayout newLayout, PendingTasks newTasks) {
    layout = newLayout;
    pendingTasks = newTasks;
    tasks.addAll(newTasks.getWholeTasks());
    attemptCounts = new int[tasks.size()];
    meanInputBytes = newTasks.getMeanInputBytes();
    if (producers.stream().anyMatch(producer -> !producer.droppedPartitions.isEmpty())) {
      tasks.forEach(this::updatePending);
    }
  }

  /**
   * Returns the partitions that workers discard in the current pass; see {@link ShuffleRetention}.
   */
  public BitSet getDroppedPartitions() {
    return droppedPartitions;
  }

  public void setDroppedPartitions(BitSet partitions) {
    droppedPartitions = partitions;
    consumers.forEach(consumer -> consumer.listAllParts().forEach(consumer::updatePending));
  }

  /** Returns false if {@code task} waits for a later pass of a producer. */
  public boolean hasInput(Task task) {
    for (StageExecution producer : producers) {
      if (!producer.droppedPartitions.isEmpty()) {
        BitSet partitions = new BitSet();
        task.addPartitions(partitions);
        return !partitions.intersects(producer.droppedPartitions);
      }
    }
    return true;
  }

  /** Returns the producers whose partitions only this stage reads, each by one exchange. */
  public List<StageExecution> listExclusiveProducers() {
    return listPartitionedProducers().stream()
        .filter(producer -> producer.consumers.size() == 1)
        .toList();
  }

  public long findLargestBroadcastBytes() {
    return IntStream.range(0, producers.size())
        .filter(index -> plan.exchanges().get(index).isBroadcast())
        .mapToLong(index -> producers.get(index).statistics.outputBytes)
        .max()
        .orElse(0);
  }

  /** Returns the producers of the exchanges that are no broadcasts. */
  List<StageExecution> listPartitionedProducers() {
    return IntStream.range(0, producers.size())
        .filter(index -> !plan.exchanges().get(index).isBroadcast())
        .mapToObj(producers::get)
        .toList();
  }

  @Override
  public long predictOutputBytes() {
    StageProfile profile = statistics.profile;
    if (plan.output() == PreparedStage.Output.TABLE) {
      return 0;
    }
    return profile.taskCount() == 0
        ? expectedOutputBytes
        : extrapolateTotal(statistics.encodedBytes);
  }

  /** Predicts the CPU time of all tasks from those that have finished. */
  public long predictCpuNanos() {
    return extrapolateTotal(statistics.profile.cpuNanos());
  }

  private long extrapolateTotal(long finishedTotal) {
    return (long)
        (finishedTotal
            * Math.max(
                1, (double) meanInputBytes * getSliceCount() / Math.max(1, statistics.inputBytes)));
  }

  public StageSizing createSizing(SizingOptions options, ShuffleBudget budget) {
    StageSizing sizing =
        options.createSizing(
            budget,
            getShuffleFootprint(),
            estimatedInputBytes,
            work.cpuNanos(),
            predictOutputBytes());
    return plan.output() == PreparedStage.Output.TABLE ? sizing.withTableOutput() : sizing;
  }

  @Override
  public List<StageExecution> getProducers() {
    return producers;
  }

  @Override
  public long predictSkewBytes() {
    return expectedSkewBytes;
  }

  @Override
  public double getStartedFraction() {
    return hasLayout() ? 1 - (double) pendingTasks.size() / tasks.size() : 0;
  }

  @Override
  public double getConsumedFraction() {
    return hasLayout() ? (double) outputCount / tasks.size() : 0;
  }

  public long getMeanInputBytes() {
    return meanInputBytes;
  }

  public boolean hasLayout() {
    return layout != null;
  }

  public StageLayout getLayout() {
    return requireNonNull(layout);
  }

  public int getPartitionCount() {
    return getLayout().shape().partitionCount();
  }

  /** Returns the parts of every task that write the stage's output. */
  public List<Task> getTasks() {
    return tasks;
  }

  /** Returns {@link #getTasks} and the intermediate parts. */
  public List<Task> listAllParts() {
    return phasesByIndex.isEmpty()
        ? tasks
        : Stream.concat(
                phasesByIndex.values().stream().flatMap(phases -> phases.parts.stream()),
                tasks.stream())
            .toList();
  }

  /** Returns the parts of all phases of the task {@code taskIndex}, in order. */
  public List<Task> listAllParts(int taskIndex) {
    return phasesByIndex.get(taskIndex) instanceof TaskPhases phases
        ? Stream.concat(phases.parts.stream(), getParts(taskIndex).stream()).toList()
        : getParts(taskIndex);
  }

  public @Nullable TaskPhases findPhases(int taskIndex) {
    return phasesByIndex.isEmpty() ? null : phasesByIndex.get(taskIndex);
  }

  public boolean isInCurrentPhase(Task part) {
    return !(findPhases(part.index) instanceof TaskPhases phases) || phases.isCurrent(part);
  }

  /** Makes later attempts of the task run in phases, unless its scans divide it. */
  public void startPhases(int taskIndex) {
    if (plan.scans().isEmpty() && !phasesByIndex.containsKey(taskIndex)) {
      phasesByIndex.put(
          taskIndex, new TaskPhases(getParts(taskIndex).getFirst(), plan.phaseInputs()));
      updateCurrentPhase(taskIndex);
    }
  }

  /** Replaces all parts of a task, which have neither attempts nor outputs, by the whole task. */
  public void mergeParts(int taskIndex) {
    if (phasesByIndex.remove(taskIndex) instanceof TaskPhases phases) {
      phases.parts.forEach(this::retirePart);
    }
    List<Task> parts = List.copyOf(getParts(taskIndex));
    replaceParts(parts, List.of(new Task(taskIndex, parts.getFirst().slice, InputRange.ALL, 1)));
  }

  private void retirePart(Task part) {
    part.isReplaced = true;
    pendingTasks.setPending(part, false);
    runningTasks.remove(part);
  }

  private void updateCurrentPhase(int taskIndex) {
    if (findPhases(taskIndex) instanceof TaskPhases phases
        && phases.updateCurrentPhase(getParts(taskIndex))) {
      listAllParts(taskIndex).forEach(this::updatePending);
    }
  }

  /** Returns the number of task indexes, which no division changes. */
  public int getSliceCount() {
    return attemptCounts.length;
  }

  /** Returns a view of the parts of the task {@code taskIndex}. */
  public List<Task> getParts(int taskIndex) {
    return tasks.subList(findFirstPart(taskIndex), findFirstPart(taskIndex + 1));
  }

  private int findFirstPart(int taskIndex) {
    int low = Math.min(taskIndex, tasks.size());
    int high = Math.min(taskIndex + tasks.size() - getSliceCount(), tasks.size());
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (tasks.get(middle).index < taskIndex) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Replaces adjacent parts, which have neither attempts nor outputs, by others of their range. */
  public void replaceParts(List<Task> oldParts, List<Task> newParts) {
    Task first = oldParts.getFirst();
    List<Task> siblings =
        first.range.isIntermediate()
            ? requireNonNull(phasesByIndex.get(first.index)).parts
            : getParts(first.index);
    int offset = siblings.indexOf(first);
    oldParts.forEach(this::retirePart);
    siblings.subList(offset, offset + oldParts.size()).clear();
    siblings.addAll(offset, newParts);
    newParts.forEach(this::updatePending);
  }

  public int takeAttemptIndex(Task task) {
    return attemptCounts[task.index]++;
  }

  public int getOutputCount() {
    return outputCount;
  }

  /** Returns the number of workers that have held an output. */
  int getOutputWorkerCount() {
    return outputWorkerIds.size();
  }

  /** Returns a number that changes whenever {@link #encodeLocations()} does. */
  int getOutputVersion() {
    return outputVersion;
  }

  @Override
  public boolean isComplete() {
    return layout != null && outputCount == tasks.size();
  }

  public boolean areInputsComplete() {
    for (StageExecution producer : producers) {
      if (!producer.isComplete()) {
        return false;
      }
    }
    return true;
  }

  public boolean hasUnstartedTasks() {
    return layout == null || !pendingTasks.isEmpty();
  }

  public PendingTasks getPendingTasks() {
    return pendingTasks;
  }

  /** Returns a view of the parts that have an attempt. */
  public Collection<Task> getRunningTasks() {
    return runningTasks;
  }

  /**
   * Returns the running parts, or a window of them if they are many. It advances by half of its
   * size, so each of two alternating callers sees every part.
   */
  public List<Task> sampleRunningTasks() {
    List<Task> sample = runningTasks.stream().limit(MAX_SAMPLED_TASKS).toList();
    if (sample.size() < runningTasks.size()) {
      sample.subList(0, sample.size() / 2).forEach(runningTasks::addLast);
    }
    return sample;
  }

  public long getEstimatedInputBytes() {
    return estimatedInputBytes;
  }

  public Task getNextPendingTask() {
    return pendingTasks.getFirst();
  }

  public void setOutput(Task task, Task.@Nullable Output output) {
    if (!task.range.isIntermediate()) {
      outputCount += (output == null ? 0 : 1) - (task.output == null ? 0 : 1);
      locations = null;
      outputVersion++;
      if (output != null) {
        outputWorkerIds.add(output.worker().getId());
      }
    }
    task.output = output;
    updateCurrentPhase(task.index);
    updatePending(task);
  }

  /** Call after any change of the task's attempts or backoff. */
  public void updatePending(Task task) {
    if (task.isReplaced) {
      return;
    }
    if (!task.attempts.isEmpty()) {
      runningTasks.add(task);
    } else if (!runningTasks.isEmpty()) {
      runningTasks.remove(task);
    }
    pendingTasks.setPending(
        task,
        task.output == null
            && task.attempts.isEmpty()
            && !task.isBackingOff
            && hasInput(task)
            && isInCurrentPhase(task));
  }

  /** Returns where the output of this complete stage is. */
  byte[] encodeLocations() {
    return getLocations().encode();
  }

  OutputLocations getLocations() {
    if (locations == null) {
      locations = new OutputLocations(tasks);
    }
    return locations;
  }

  public int getPendingTaskCount() {
    return pendingTasks.size();
  }

  StageStatus getStatus(StageActivity activity, @Nullable String pendingReason) {
    Map<String, Integer> waitReasons =
        pendingTasks.isEmpty() || !isNeeded || pendingReason == null
            ? Map.of()
            : Map.of(
                areInputsComplete() ? pendingReason : "lost input is being recomputed",
                pendingTasks.size());
    return new StageStatus(
        plan.id(),
        (sharing.hasCopied() ? "Copied from an equal stage of another job\n" : "")
            + plan.description(),
        producers.stream().map(producer -> producer.plan.id()).toList(),
        tasks.size(),
        runningTasks.size(),
        statistics.profile.taskCount(),
        statistics.outputRows,
        statistics.outputBytes,
        statistics.getCpuNanos() / 1e9,
        statistics.activeNanos / 1e9 / Math.max(1, statistics.profile.taskCount()),
        statistics.maxActiveNanos / 1e9,
        statistics.profile.maxCpuNanos() / 1e9,
        statistics.profile.maxPeakBytes(),
        statistics.profile.totalPeakBytes() / Math.max(1, statistics.profile.taskCount()),
        statistics.predictionErrorBytes / Math.max(1, statistics.profile.taskCount()),
        statistics.spilledBytes,
        statistics.pauseCount,
        statistics.getUsage(plan.minimumBytes().applyAsLong(SMALL_PAGE_BYTES), plan.exchanges()),
        waitReasons,
        activity);
  }
}
