package io.willow.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.gson.JsonParseException;
import io.willow.api.Json;
import io.willow.api.StageStatus;
import io.willow.api.StageUsage;
import io.willow.cli.launcher.ByteSizes;
import io.willow.memory.MemoryCurve;
import io.willow.memory.TaskDemand;
import io.willow.scheduler.AdaptiveSlicing.Divisibility;
import io.willow.scheduler.simulation.DataScale;
import io.willow.scheduler.simulation.ExchangeModel;
import io.willow.scheduler.simulation.JobModel;
import io.willow.scheduler.simulation.StageModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts the report of {@code run --report-stages} to the simulator's jobs. */
final class SimulationInput {
  private static final long ASSUMED_SCAN_TASK_BYTES = 128L << 20;
  private static final long ASSUMED_MINIMUM_BYTES = 2L << 20;

  private static final double MIN_MEMORY_SPREAD = 0.1;
  private static final double MAX_MEMORY_SPREAD = 0.5;

  /** Partitions differ by up to this factor even without a hot key. */
  private static final double MIN_HOT_PARTITION_RATIO = 1.5;

  private record ReportedJob(
      @Nullable String name,
      long startedTaskCount,
      @Nullable List<String> inputs,
      @Nullable List<StageStatus> stages) {}

  private record Report(@Nullable List<ReportedJob> jobs, long spilledBytes) {}

  private SimulationInput() {}

  /** Returns the jobs whose stages all ran. A report lists a job after those that it depends on. */
  static List<JobModel> readJobs(Path reportFile, Consumer<String> warningListener)
      throws IOException {
    Report report = parseReport(reportFile);
    List<JobModel> jobs = new ArrayList<>();
    Map<String, Integer> indexesByName = new HashMap<>();
    int omittedCount = 0;
    for (ReportedJob job : requireNonNullElse(report.jobs(), List.<ReportedJob>of())) {
      List<StageStatus> stages = requireNonNullElse(job.stages(), List.of());
      if (!stages.isEmpty() && stages.stream().allMatch(stage -> stage.finishedTaskCount() > 0)) {
        List<String> inputs = requireNonNullElse(job.inputs(), List.of());
        jobs.add(
            new JobModel(
                String.valueOf(job.name()),
                inputs.stream().map(indexesByName::get).filter(Objects::nonNull).toList(),
                stages.stream().map(stage -> createModel(stage, stages)).toList(),
                DataScale.MEASURED));
        indexesByName.put(String.valueOf(job.name()), jobs.size() - 1);
      } else if (job.startedTaskCount() > 0) {
        omittedCount++;
      }
    }
    if (jobs.isEmpty()) {
      throw new IOException(
          reportFile
              + " has no finished stages; write it with 'run --report FILE --report-stages'");
    }
    if (omittedCount > 0) {
      warningListener.accept(
          "%d of %d jobs are left out, because the report lacks some of their stages"
              .formatted(omittedCount, omittedCount + jobs.size()));
    }
    if (report.spilledBytes() > 0) {
      warningListener.accept(
          "the reported run spilled %s; the CPU time for that is simulated on any cluster"
              .formatted(ByteSizes.formatSize(report.spilledBytes())));
    }
    return jobs;
  }

  private static Report parseReport(Path reportFile) throws IOException {
    try {
      return requireNonNullElse(
          Json.GSON.fromJson(Files.readString(reportFile), Report.class), new Report(null, 0));
    } catch (JsonParseException e) {
      throw new IOException(reportFile + " is not a run report: " + e.getMessage(), e);
    }
  }

  private static StageModel createModel(StageStatus stage, List<StageStatus> stages) {
    // The ids have gaps if the job switched plans.
    List<Integer> stageIds = stages.stream().map(StageStatus::id).toList();
    List<StageStatus> producers =
        stage.inputStageIds().stream().map(stageIds::indexOf).map(stages::get).toList();
    StageUsage usage = stage.usage() != null ? stage.usage() : estimateUsage(stage, producers);
    List<ExchangeModel> exchanges = new ArrayList<>();
    int segmentCount = 0;
    for (StageStatus producer : producers) {
      ExchangeModel exchange =
          createExchange(stage, usage, exchanges.size(), producer, stageIds.indexOf(producer.id()));
      exchanges.add(exchange);
      segmentCount +=
          exchange instanceof ExchangeModel.Broadcast ? 0 : producer.finishedTaskCount();
    }
    int taskCount = stage.finishedTaskCount();
    boolean writesTable = stage.plan().startsWith("Output table");
    TaskDemand meanDemand =
        new TaskDemand(
            (long) (stage.cpuSeconds() * 1e9 / taskCount),
            MemoryCurve.ofPhases(usage.meanMemoryBytes()::get)
                .scaleToPeak(stage.meanPeakTaskBytes()),
            TaskDemand.DEFAULT_SPILL_SLOWDOWN,
            writesTable ? 0 : usage.encodedOutputBytes() / taskCount);
    double inputSkew = usage.scanBytes() > 0 ? 1 : computeInputSkew(stage, usage);
    double memorySkew = stage.peakTaskBytes() / (stage.meanPeakTaskBytes() + 1.0);
    return new StageModel(
        usage.scanBytes(),
        exchanges,
        new StageModel.MeasuredTask(
            usage.inputBytes() / taskCount,
            segmentCount,
            meanDemand,
            writesTable ? stage.outputBytes() / taskCount : 0,
            (double) usage.encodedOutputBytes() / Math.max(1, stage.outputRows())),
        Math.clamp(memorySkew / inputSkew - 1, MIN_MEMORY_SPREAD, MAX_MEMORY_SPREAD),
        usage.minimumTaskBytes(),
        hasOperator(stage, "Window"));
  }

  private static boolean hasOperator(StageStatus stage, String name) {
    return stage.plan().lines().anyMatch(line -> line.strip().startsWith(name));
  }

  /** Returns the input of the largest task, relative to the mean. */
  private static double computeInputSkew(StageStatus stage, StageUsage usage) {
    return (usage.maxTaskInputBytes() * stage.finishedTaskCount() + 1.0) / (usage.inputBytes() + 1);
  }

  private static ExchangeModel createExchange(
      StageStatus stage,
      StageUsage usage,
      int exchangeIndex,
      StageStatus producer,
      int stageIndex) {
    List<String> kinds = usage.exchangeKinds();
    long bytes = producer.outputBytes();
    if (kinds == null
        ? usage.scanBytes() > 0
        : kinds.get(exchangeIndex).equals(StageUsage.BROADCAST)) {
      return new ExchangeModel.Broadcast(stageIndex, bytes);
    }
    if (producer.plan().startsWith("Output single")) {
      return new ExchangeModel.Gather(stageIndex, bytes);
    }
    if (kinds == null) {
      // In a report of an earlier release, only the largest task shows a hot key.
      long meanBytes = bytes / stage.finishedTaskCount();
      long keyBytes =
          estimateKeyBytes((long) (meanBytes * computeInputSkew(stage, usage)), meanBytes);
      return new ExchangeModel.Shuffle(stageIndex, bytes, keyBytes, Divisibility.NONE);
    }
    StageUsage output = requireNonNull(producer.usage());
    return new ExchangeModel.Shuffle(
        stageIndex,
        bytes,
        estimateKeyBytes(output.maxPartitionBytes(), output.medianPartitionBytes()),
        Divisibility.valueOf(kinds.get(exchangeIndex)));
  }

  private static long estimateKeyBytes(long maxPartitionBytes, long typicalPartitionBytes) {
    return maxPartitionBytes > MIN_HOT_PARTITION_RATIO * typicalPartitionBytes
        ? maxPartitionBytes - typicalPartitionBytes
        : 0;
  }

  /** Derives what a report of release 0.1.0 does not contain. */
  private static StageUsage estimateUsage(StageStatus stage, List<StageStatus> producers) {
    boolean isScan = hasOperator(stage, "Scan");
    long inputBytes =
        isScan
            ? ASSUMED_SCAN_TASK_BYTES * stage.finishedTaskCount()
            : producers.stream().mapToLong(StageStatus::outputBytes).sum();
    double largestShare =
        stage.peakTaskBytes() / (stage.meanPeakTaskBytes() + 1.0) / stage.finishedTaskCount();
    return new StageUsage(
        inputBytes,
        isScan ? inputBytes : 0,
        (long) (inputBytes * largestShare),
        stage.outputBytes() / 2,
        ASSUMED_MINIMUM_BYTES,
        Collections.nCopies(MemoryCurve.PHASE_COUNT, stage.meanPeakTaskBytes()),
        0,
        0,
        0,
        null);
  }
}
