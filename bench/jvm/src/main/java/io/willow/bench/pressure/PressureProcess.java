package io.willow.bench.pressure;

import io.willow.memory.LatencySummary;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.MemoryPolicy;
import io.willow.memory.MemoryStatistics;
import io.willow.worker.Lz4SpillCodec;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.Properties;
import java.util.regex.Pattern;

/** The memory-capped process: runs a scenario, checks for leaks and stalls, and writes a report. */
public final class PressureProcess {
  static final String REPORT_FILE_NAME = "report.json";
  static final String GC_LOG_FILE_NAME = "gc.log";

  private PressureProcess() {}

  public static void main(String[] processArguments) throws IOException, InterruptedException {
    Properties configuration = new Properties();
    try (Reader reader = Files.newBufferedReader(Path.of(processArguments[0]))) {
      configuration.load(reader);
    }
    String[] arguments = configuration.getProperty("arguments", "").split("\n");
    PressureBenchmark options = new PressureBenchmark(arguments);
    options.createCommandLine().parseArgs(arguments);
    MemoryConfig config =
        MemoryConfig.builder(options.getJvmOptions().getPoolBytes(), Path.of("spill"))
            .cores(options.cores)
            .taskSlots(options.taskCount)
            .policy(MemoryPolicy.parse(options.policy))
            .quantum(Duration.ofMillis(options.quantumMillis))
            .watchdogTimeout(Duration.ofSeconds(15))
            .spillBytesPerSecond(options.diskMebibytesPerSecond << 20)
            .spillCodec(new Lz4SpillCodec())
            .build();
    if (options.scenario != PressureBenchmark.Scenario.SOAK) {
      warmUpCompiler(options);
    }
    Report report = new Report();
    // Not closed after a failure, because closing waits for the tasks, which may be stalled.
    MemoryManager manager = MemoryManager.create(config);
    switch (options.scenario) {
      case HOT_KEY -> new HotKeyScenario(manager, options).measure(report, options.repeatCount);
      case SIMULTANEOUS_GROWTH -> new GrowthScenario(manager, options).measure(report);
      case SOAK -> new SoakScenario(manager, options).measure(report);
    }
    // Writes of pages that were freed meanwhile may still be in progress.
    Thread.sleep(500);
    MemoryStatistics statistics = manager.getStatistics();
    if (statistics.pages().liveCount() > 0
        || statistics.spill().usedBytes() > 0
        || statistics.tasks().watchdogReportCount() > 0) {
      throw new IllegalStateException("The scenario leaked or stalled: " + statistics);
    }
    if (statistics.grants().peakGrantedBytes() > statistics.grants().poolBytes()) {
      throw new IllegalStateException("The grants exceeded the pool: " + statistics.grants());
    }
    addStatistics(report, statistics, options);
    manager.close();
    // Fails if a spill file leaked.
    Files.delete(Path.of("spill"));
    Files.writeString(Path.of(REPORT_FILE_NAME), report.toJson());
  }

  /** Runs the scenario on a small unthrottled pool whose statistics are discarded. */
  private static void warmUpCompiler(PressureBenchmark options) throws InterruptedException {
    long poolBytes = Math.min(options.getJvmOptions().getPoolBytes(), 256 << 20);
    try (MemoryManager manager =
        MemoryManager.create(
            MemoryConfig.builder(poolBytes, Path.of("spill"))
                .cores(options.cores)
                .taskSlots(options.taskCount)
                .build())) {
      if (options.scenario == PressureBenchmark.Scenario.HOT_KEY) {
        new HotKeyScenario(manager, options).measure(new Report(), 1);
      } else {
        new GrowthScenario(manager, options).measure(new Report());
      }
    }
  }

  private static void addStatistics(
      Report report, MemoryStatistics statistics, PressureBenchmark options) throws IOException {
    report.addMebibytes("pool", statistics.grants().poolBytes());
    report.addPercent("pool_share", statistics.grants().poolBytes(), options.memoryMebibytes << 20);
    report.addMebibytes("peak_granted", statistics.grants().peakGrantedBytes());
    report.add(
        "peak_rss_mib", summarizeMatches("/proc/self/status", "VmHWM:\\s*(\\d+)").getMax() / 1024);
    report.addMebibytes("spilled", statistics.spill().spilledBytes());
    report.addCount("refusal", statistics.grants().refusalCount());
    report.addCount("pause", statistics.tasks().pauseCount());
    report.addPercent(
        "arbiter_cpu", statistics.grants().arbiterNanos(), statistics.tasks().busyCoreNanos());
    addLatency(report, "grant", statistics.latencies().grant());
    addLatency(report, "safe_point", statistics.latencies().safePoint());
    addLatency(report, "first_freed", statistics.latencies().firstFreedBytes());
    DoubleSummaryStatistics pauses = summarizeMatches(GC_LOG_FILE_NAME, "Pause .* ([\\d.]+)ms");
    report.addCount("gc_pause", pauses.getCount());
    report.add("gc_pause_total_ms", pauses.getSum());
    report.add("gc_pause_max_ms", Math.max(0, pauses.getMax()));
  }

  private static void addLatency(Report report, String name, LatencySummary latency) {
    report.addCount(name, latency.count());
    report.add(name + "_p50_ms", latency.p50Nanos() / 1e6);
    report.add(name + "_p99_ms", latency.p99Nanos() / 1e6);
    report.add(name + "_max_ms", latency.maxNanos() / 1e6);
  }

  private static DoubleSummaryStatistics summarizeMatches(String file, String regex)
      throws IOException {
    return Pattern.compile(regex)
        .matcher(Files.readString(Path.of(file)))
        .results()
        .mapToDouble(match -> Double.parseDouble(match.group(1)))
        .summaryStatistics();
  }
}
