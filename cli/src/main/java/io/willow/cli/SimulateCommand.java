package io.willow.cli;

import io.willow.api.Json;
import io.willow.cli.launcher.ByteSizes;
import io.willow.cli.launcher.WorkerJvmOptions;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryPolicy;
import io.willow.memory.executor.PoolLayout;
import io.willow.scheduler.simulation.ClusterModel;
import io.willow.scheduler.simulation.CostModel;
import io.willow.scheduler.simulation.JobModel;
import io.willow.scheduler.simulation.NightSimulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.DoubleStream;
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

  @Option(
      names = "--input-bandwidth",
      paramLabel = "SIZE",
      description = "Bytes per second at which each worker can read table files.")
  String inputBandwidth = "4g";

  @Option(
      names = "--network-bandwidth",
      paramLabel = "SIZE",
      description = "Bytes per second that each worker can receive from the others.")
  String networkBandwidth = "3g";

  @Option(
      names = "--costs",
      paramLabel = "JSON",
      description = "CPU costs, as bench/calibrate_simulator.py prints them.")
  String costs = Json.GSON.toJson(CostModel.DEFAULT);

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
    long poolBytes = new WorkerJvmOptions(ByteSizes.parseSize(workerMemory), cores).getPoolBytes();
    ClusterModel cluster =
        new ClusterModel(
            workerCount,
            cores,
            taskSlots == 0 ? 4 * cores : taskSlots,
            poolBytes,
            PoolLayout.of(MemoryConfig.builder(poolBytes, Path.of("")).cores(cores).build())
                .grantableBytes(),
            ByteSizes.parseSize(diskBandwidth),
            ByteSizes.parseSize(inputBandwidth),
            ByteSizes.parseSize(networkBandwidth),
            MemoryPolicy.parse(policy),
            prediction,
            Json.GSON.fromJson(costs, CostModel.class));
    List<JobModel> jobs = copyJobs(SimulationInput.readJobs(reportFile), random);
    System.out.println(Json.GSON.toJson(NightSimulation.simulateNight(cluster, jobs, random)));
    return 0;
  }

  /** The jobs of one copy read the same tables, so they share its size. */
  private List<JobModel> copyJobs(List<JobModel> measuredJobs, SplittableRandom random) {
    double[] factors =
        DoubleStream.generate(() -> Math.exp(random.nextGaussian(0, sizeSpread)))
            .limit(copyCount)
            .toArray();
    double meanFactor = DoubleStream.of(factors).average().orElseThrow();
    List<JobModel> jobs = new ArrayList<>();
    for (double factor : factors) {
      int firstIndex = jobs.size();
      for (JobModel job : measuredJobs) {
        jobs.add(
            new JobModel(
                job.predecessorIndexes().stream().map(index -> firstIndex + index).toList(),
                job.stages(),
                scale * factor / meanFactor));
      }
    }
    return jobs;
  }
}
