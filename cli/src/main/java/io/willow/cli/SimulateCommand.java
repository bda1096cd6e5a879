package io.willow.cli;

import io.willow.api.Json;
import io.willow.api.StageStatus;
import io.willow.cli.launcher.ByteSizes;
import io.willow.cli.launcher.WorkerJvmOptions;
import io.willow.memory.MemoryPolicy;
import io.willow.memory.TaskDemand;
import io.willow.scheduler.simulation.ClusterModel;
import io.willow.scheduler.simulation.NightSimulation;
import io.willow.scheduler.simulation.StageModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "simulate",
    showDefaultValues = true,
    description =
        "Predict a run's makespan on another cluster, from the report of 'run --report FILE"
            + " --report-stages'.")
final class SimulateCommand implements Callable<Integer> {
  private record ReportedJob(@Nullable List<StageStatus> stages) {}

  private record Report(List<ReportedJob> jobs) {}

  @Parameters(paramLabel = "REPORT")
  Path reportFile = Path.of("");

  @Option(names = "--workers", paramLabel = "N")
  int workerCount = 4;

  @Option(names = "--worker-cores", paramLabel = "N")
  int cores = 4;

  @Option(names = "--worker-memory", paramLabel = "SIZE")
  String workerMemory = "2g";

  @Option(names = "--task-slots", paramLabel = "N", description = "0 means 4 per core.")
  int taskSlots;

  @Option(
      names = "--disk-bandwidth",
      paramLabel = "SIZE",
      description = "Bytes per second of each worker's disk.")
  String diskBandwidth = "1g";

  @Option(names = "--memory-policy", paramLabel = "POLICY")
  String policy = "elastic";

  @Option(names = "--prediction", description = "none, profiles or perfect.")
  ClusterModel.Prediction prediction = ClusterModel.Prediction.PROFILES;

  @Option(names = "--copies", paramLabel = "N", description = "How often each job occurs.")
  int copyCount = 1;

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description = "Mean data size of a copy, relative to the measured job.")
  double scale = 1;

  @Option(
      names = "--size-spread",
      paramLabel = "SIGMA",
      description = "Sigma of a log-normal factor on each copy's size.")
  double sizeSpread;

  @Override
  public Integer call() throws IOException {
    if (copyCount < 1 || scale <= 0) {
      throw new IllegalArgumentException(
          "--copies and --scale must be positive, got " + copyCount + " and " + scale);
    }
    SplittableRandom random = new SplittableRandom(1);
    List<List<StageModel>> jobs = new ArrayList<>();
    for (List<StageStatus> stages : readJobs()) {
      for (int copy = 0; copy < copyCount; copy++) {
        double factor =
            scale * Math.exp(random.nextGaussian(-sizeSpread * sizeSpread / 2, sizeSpread));
        jobs.add(stages.stream().map(stage -> createModel(stage).scaleData(factor)).toList());
      }
    }
    ClusterModel cluster =
        new ClusterModel(
            workerCount,
            cores,
            taskSlots == 0 ? 4 * cores : taskSlots,
            new WorkerJvmOptions(ByteSizes.parseSize(workerMemory), cores).getPoolBytes(),
            ByteSizes.parseSize(diskBandwidth),
            MemoryPolicy.parse(policy),
            prediction);
    System.out.println(Json.GSON.toJson(NightSimulation.simulateNight(cluster, jobs, random)));
    return 0;
  }

  private List<List<StageStatus>> readJobs() throws IOException {
    List<List<StageStatus>> jobs =
        Stream.ofNullable(Json.GSON.fromJson(Files.readString(reportFile), Report.class))
            .flatMap(report -> Stream.ofNullable(report.jobs()))
            .flatMap(List::stream)
            .flatMap(job -> Stream.ofNullable(job.stages()))
            .filter(
                stages ->
                    !stages.isEmpty()
                        && stages.stream().allMatch(stage -> stage.finishedTaskCount() > 0))
            .toList();
    if (jobs.isEmpty()) {
      throw new IOException(
          reportFile
              + " has no finished stages; write it with 'run --report FILE --report-stages'");
    }
    return jobs;
  }

  private static StageModel createModel(StageStatus stage) {
    return new StageModel(
        stage.inputStageIds(),
        stage.finishedTaskCount(),
        new TaskDemand(
            (long) (stage.cpuSeconds() * 1e9 / stage.finishedTaskCount()),
            stage.meanPeakTaskBytes()),
        new TaskDemand((long) (stage.maxTaskCpuSeconds() * 1e9), stage.peakTaskBytes()),
        stage.outputBytes());
  }
}
