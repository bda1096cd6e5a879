package io.willow.cli;

import static java.util.Objects.requireNonNullElse;

import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.reflect.TypeToken;
import io.willow.api.Json;
import io.willow.cli.launcher.ByteSizes;
import io.willow.cli.launcher.WorkerJvmOptions;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryPolicy;
import io.willow.plan.sizing.MemoryMinimums;
import io.willow.scheduler.simulation.ClusterModel;
import io.willow.scheduler.simulation.CostModel;
import io.willow.scheduler.simulation.DataScale;
import io.willow.scheduler.simulation.JobModel;
import io.willow.scheduler.simulation.NightSimulation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.DoubleStream;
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

  @Parameters(paramLabel = "REPORT")
  Path reportFile = Path.of("");

  @Option(names = "--workers", paramLabel = "N")
  int workerCount = 4;

  @Option(names = "--worker-cores", paramLabel = "N")
  int cores = 4;

  @Option(names = "--worker-memory", paramLabel = "SIZE")
  String workerMemory = "2g";

  @Option(
      names = "--task-slots",
      paramLabel = "N",
      description = "0 means " + MemoryConfig.DEFAULT_SLOTS_PER_CORE + " per core.")
  int taskSlots;

  @Option(
      names = "--disk-bandwidth",
      paramLabel = "SIZE",
      description = "Bytes per second of each worker's disk.")
  String diskBandwidth = "1g";

  @Option(
      names = "--spill-bandwidth",
      paramLabel = "SIZE",
      description = "A limit on spills alone, like worker.spill.bytes-per-second.")
  @Nullable String spillBandwidth;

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
      description =
          "CPU costs, as bench/memory/calibrate_simulator.py prints them. Each occurrence gives one"
              + " result.")
  List<String> costs = List.of(Json.GSON.toJson(CostModel.DEFAULT));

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
      names = "--cpu-factor",
      paramLabel = "FACTOR",
      description = "CPU time per byte, relative to the measured job.")
  double cpuFactor = 1;

  @Option(
      names = "--size-spread",
      paramLabel = "SIGMA",
      description = "Sigma of a log-normal factor on each copy's size.")
  double sizeSpread;

  @Option(
      names = "--max-key-size",
      paramLabel = "SIZE",
      description = "The size at which a hot key stops growing with the data.")
  @Nullable String maxKeySize;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Of the copies' sizes, the tasks' variation and placement.")
  long seed = 1;

  @Override
  public Integer call() throws IOException {
    if (copyCount < 1 || scale <= 0 || sizeSpread < 0 || !Double.isFinite(scale + sizeSpread)) {
      throw new IllegalArgumentException(
          "--copies and --scale must be positive and --size-spread must not be negative, got %d, %s and %s"
              .formatted(copyCount, scale, sizeSpread));
    }
    if (!(cpuFactor > 0) || Double.isInfinite(cpuFactor)) {
      throw new IllegalArgumentException("--cpu-factor must be positive, got " + cpuFactor);
    }
    List<JobModel> jobs =
        copyJobs(
            SimulationInput.readJobs(
                reportFile, warning -> System.err.println("warning: " + warning)));
    for (String json : costs) {
      System.out.println(
          Json.GSON.toJson(
              NightSimulation.simulateNight(createCluster(parseCosts(json)), jobs, seed)));
    }
    return 0;
  }

  private ClusterModel createCluster(CostModel costModel) {
    WorkerJvmOptions jvm = new WorkerJvmOptions(ByteSizes.parseSize(workerMemory), cores);
    // A busy worker's JVM takes back part of the largest pool.
    long poolBytes = jvm.getPoolBytes() - jvm.getSlackBytes() / 2;
    if (cores < 1 || poolBytes < 1) {
      throw new IllegalArgumentException(
          "--worker-cores must be positive and --worker-memory must exceed the JVM's own, got %d and %s"
              .formatted(cores, workerMemory));
    }
    return new ClusterModel(
        workerCount,
        MemoryConfig.builder(poolBytes, Path.of(""))
            .cores(cores)
            .taskSlots(taskSlots == 0 ? MemoryConfig.DEFAULT_SLOTS_PER_CORE * cores : taskSlots)
            .usefulShareBytes(MemoryMinimums.USEFUL_SHARE_BYTES)
            .policy(MemoryPolicy.parse(policy))
            .build(),
        new ClusterModel.Bandwidths(
            ByteSizes.parseSize(diskBandwidth),
            ByteSizes.parseSize(requireNonNullElse(spillBandwidth, diskBandwidth)),
            ByteSizes.parseSize(inputBandwidth),
            ByteSizes.parseSize(networkBandwidth)),
        prediction,
        costModel);
  }

  /** Returns the default costs, with those that {@code json} names replaced. */
  static CostModel parseCosts(String json) {
    JsonObject values = Json.GSON.toJsonTree(CostModel.DEFAULT).getAsJsonObject();
    Map<String, Double> overrides;
    try {
      overrides = Json.GSON.fromJson(json, new TypeToken<Map<String, Double>>() {});
    } catch (JsonParseException | NumberFormatException e) {
      throw new IllegalArgumentException(
          "--costs must be a JSON object of numbers, got " + json, e);
    }
    requireNonNullElse(overrides, Map.<String, Double>of())
        .forEach(
            (name, value) -> {
              if (!values.has(name) || value == null || !(value >= 0)) {
                throw new IllegalArgumentException(
                    "--costs has %s=%s; expected non-negative values for any of %s"
                        .formatted(name, value, values.keySet()));
              }
              values.addProperty(name, value);
            });
    return Json.GSON.fromJson(values, CostModel.class);
  }

  /** The jobs of one copy read the same tables, so they share its size. */
  private List<JobModel> copyJobs(List<JobModel> measuredJobs) {
    SplittableRandom random = new SplittableRandom(seed);
    long maxKeyBytes = maxKeySize == null ? Long.MAX_VALUE : ByteSizes.parseSize(maxKeySize);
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
                job.name(),
                job.predecessorIndexes().stream().map(index -> firstIndex + index).toList(),
                job.stages().stream().map(stage -> stage.scaleCpuTime(cpuFactor)).toList(),
                new DataScale(scale * factor / meanFactor, maxKeyBytes)));
      }
    }
    return jobs;
  }
}
