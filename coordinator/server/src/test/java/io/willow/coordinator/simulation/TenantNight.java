package io.willow.coordinator.simulation;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Runs nights of a {@link TenantWorkload} on a {@link TimedCluster}; see journal/placement.md. */
final class TenantNight {
  private static final Logger CONTROL_PLANE_LOG = Logger.getLogger("io.willow");
  private static final long SAMPLE_MILLIS = 5_000;

  /**
   * @param busyPercents the use of the cores in consecutive intervals of 5 s
   */
  record Result(
      long millis, double busyFraction, TimedWorker.Counters counters, List<Long> busyPercents) {}

  private final TimedCluster cluster;

  TenantNight(TimedCluster.Options options, int tenantCount, double scale) {
    CONTROL_PLANE_LOG.setLevel(Level.SEVERE);
    cluster = new TimedCluster(options, new TenantWorkload(tenantCount, scale));
    cluster.runJobs(cluster.workload.listImports());
  }

  /** The first night has no profiles. */
  Result runNight() {
    cluster.time.runFor(SAMPLE_MILLIS);
    double coreCount = cluster.options.hostCount() * (double) cluster.options.coresPerHost();
    List<Long> busyPercents = new ArrayList<>();
    double[] sampledMillis = {0};
    SimulatedProcess sampler = new SimulatedProcess(cluster.time);
    sampler.repeat(
        SAMPLE_MILLIS,
        () -> {
          double busyMillis = cluster.counters.busyMillis - sampledMillis[0];
          busyPercents.add(Math.round(100 * busyMillis / coreCount / SAMPLE_MILLIS));
          sampledMillis[0] += busyMillis;
        });
    long millis = cluster.runJobs(cluster.workload.listJobs());
    sampler.kill();
    return new Result(
        millis, cluster.counters.busyMillis / coreCount / millis, cluster.counters, busyPercents);
  }

  private static double getProperty(String name, String defaultValue) {
    return Double.parseDouble(System.getProperty(name, defaultValue));
  }

  public static void main(String[] arguments) {
    int hostCount = (int) getProperty("hosts", "400");
    TenantNight night =
        new TenantNight(
            new TimedCluster.Options(
                (long) getProperty("seed", "1"),
                hostCount,
                (int) getProperty("cores", "2"),
                (int) getProperty("coordinators", "3"),
                getProperty("plan-millis", "15"),
                getProperty("task-event-millis", "0.4"),
                getProperty("slow-fraction", "0.1")),
            (int) getProperty("tenants", "" + hostCount / 4),
            getProperty("scale", "0.6"));
    for (int index = 1; index <= 2; index++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      Result result = night.runNight();
      TimedWorker.Counters counters = result.counters();
      System.out.printf(
          Locale.ROOT,
          "night %d: %.1f s, %.0f%% busy, %.0f%% remote scans, %.1f of %.1f GB of shuffles remote,"
              + " %d tasks, %d stage starts, %d transfers, %.1f s of simulator CPU, busy %s%n",
          index,
          result.millis() / 1e3,
          100 * result.busyFraction(),
          100 * counters.remoteScanBytes / counters.scanBytes,
          counters.remoteShuffleBytes / 1e9,
          counters.shuffleBytes / 1e9,
          counters.taskCount,
          counters.stageStartCount,
          counters.transferCount,
          (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e9,
          result.busyPercents());
    }
  }
}
