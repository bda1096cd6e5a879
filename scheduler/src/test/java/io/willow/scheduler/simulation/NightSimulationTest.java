package io.willow.scheduler.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryCurve;
import io.willow.memory.MemoryPolicy;
import io.willow.memory.TaskDemand;
import io.willow.scheduler.AdaptiveSlicing.Divisibility;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class NightSimulationTest {
  private static final long SECOND = 1_000_000_000;
  private static final long MEGABYTE = 1 << 20;
  private static final long AMPLE_POOL_BYTES = 8_000 * MEGABYTE;
  private static final DataScale TENFOLD = new DataScale(10, Long.MAX_VALUE);

  private MemoryPolicy policy = MemoryPolicy.ELASTIC;
  private Divisibility divisibility = Divisibility.NONE;
  private CostModel costs = new CostModel(0, 0, 0, 0, 20, 1, 1, 0, 0, 0, 0);
  private double encodedRowBytes;
  private boolean hasWindow;
  private int workerCount = 2;
  private long poolBytes = 1_100 * MEGABYTE;
  private long diskBytesPerSecond = 1_000 * MEGABYTE;
  private long networkBytesPerSecond = 1_000 * MEGABYTE;

  @Test
  void elasticPolicyFillsTheCoresThatPeakReservationsLeaveIdle() {
    assertThat(simulateJob(DataScale.MEASURED).makespanSeconds()).isBetween(74.0, 79.0);
    policy = MemoryPolicy.PEAK;
    SimulationResult result = simulateJob(DataScale.MEASURED);
    assertThat(result.makespanSeconds()).isBetween(123.0, 129.0);
    assertThat(result.backlog().busyCoreFraction()).isBetween(0.57, 0.63);
  }

  @Test
  void fixedCostsOfTheMeasuredTasksAreNotChargedTwice() {
    poolBytes = AMPLE_POOL_BYTES; // Its tasks have the measured sizes.
    costs = new CostModel(1e8, 1e6, 0, 0, 20, 1, 1, 0, 0, 0, 0);
    assertThat(simulateJob(DataScale.MEASURED).makespanSeconds()).isBetween(74.0, 79.0);
  }

  @Test
  void smallPoolGetsSmallerTasksSpillsAndFinishesEveryTask() {
    poolBytes = AMPLE_POOL_BYTES;
    long largePoolTaskCount = simulateJob(DataScale.MEASURED).taskCount();
    poolBytes = 64 * MEGABYTE;
    SimulationResult result = simulateJob(DataScale.MEASURED);
    assertThat(largePoolTaskCount).isEqualTo(601);
    assertThat(result.taskCount()).isEqualTo(3_959);
    assertThat(result.spilledBytes()).isGreaterThan(3_800 * MEGABYTE);
  }

  @Test
  void cpuFactorScalesTheTimeOfATaskButNotItsOutput() {
    TaskDemand measured = createScan().meanTask().demand();
    TaskDemand scaled = createScan().scaleCpuTime(10).meanTask().demand();
    assertThat(scaled.cpuNanos()).isEqualTo(10 * measured.cpuNanos());
    assertThat(scaled.outputBytes()).isEqualTo(measured.outputBytes());
  }

  @Test
  void hotKeyGrowsWithTheDataAndDelaysDependents() {
    useLargeCluster();
    SimulationResult result = simulateJob(TENFOLD);
    assertThat(result.makespanSeconds()).isBetween(60.0, 90.0);
    assertThat(result.backlog().seconds()).isLessThan(10);
    SimulationResult.Task longestTask = result.lastJobs().getFirst().longestTask();
    assertThat(longestTask.stageId()).isEqualTo(1);
    assertThat(longestTask.inputBytes()).isGreaterThan(4_490 * MEGABYTE);
    assertThat(simulateNight(createJob(TENFOLD), createJob(TENFOLD, 0)).makespanSeconds())
        .isBetween(120.0, 180.0);
  }

  @Test
  void hotKeyIsNoStragglerIfItStopsGrowingOrIsDivisible() {
    useLargeCluster();
    assertThat(simulateJob(new DataScale(10, 449 * MEGABYTE)).makespanSeconds()).isLessThan(15);
    divisibility = Divisibility.SPLITTABLE;
    assertThat(simulateJob(TENFOLD).makespanSeconds()).isLessThan(15);
  }

  @Test
  void hotWindowPartitionIsSplitAfterASecondScan() {
    useLargeCluster();
    SimulationResult unsplit = simulateJob(TENFOLD);
    hasWindow = true;
    SimulationResult split = simulateJob(TENFOLD);
    assertThat(split.scannedBytes()).isEqualTo(2 * unsplit.scannedBytes());
    assertThat(split.makespanSeconds()).isLessThan(unsplit.makespanSeconds() / 2);
  }

  @Test
  void workersThatRunInParallelGiveTheSameResultEachTime() {
    workerCount = 200;
    poolBytes = 128 * MEGABYTE;
    divisibility = Divisibility.SPLITTABLE;
    SimulationResult result = simulateJob(TENFOLD);
    assertThat(result.spilledBytes()).isPositive();
    assertThat(simulateJob(TENFOLD)).isEqualTo(result);
  }

  @Test
  void textOutputIsCompressedOnceItIsLikelyToSpill() {
    long uncompressedBytes = simulateJob(DataScale.MEASURED).spilledBytes();
    encodedRowBytes = 1000;
    assertThat(simulateJob(DataScale.MEASURED).spilledBytes()).isLessThan(uncompressedBytes / 2);
  }

  @Test
  void slowNetworkBoundsTheShuffle() {
    networkBytesPerSecond = MEGABYTE;
    SimulationResult result = simulateJob(DataScale.MEASURED);
    assertThat(result.makespanSeconds()).isBetween(990.0, 1_100.0);
    assertThat(result.backlog().busyNetworkFraction()).isBetween(0.9, 1.0);
  }

  private void useLargeCluster() {
    workerCount = 200;
    poolBytes = 16_000 * MEGABYTE;
  }

  /** 200 CPU seconds that write 4,000 MB of shuffle output. */
  private StageModel createScan() {
    return new StageModel(
        200 * 128 * MEGABYTE,
        List.of(),
        new StageModel.MeasuredTask(
            128 * MEGABYTE,
            0,
            new TaskDemand(SECOND, MemoryCurve.ofConstant(MEGABYTE), 1, 20 * MEGABYTE),
            0,
            encodedRowBytes),
        0.15,
        MEGABYTE,
        false);
  }

  /** The reducers take 400 CPU seconds; one needs 400 MB and the others about 50 MB. */
  private JobModel createJob(DataScale scale, Integer... predecessorIndexes) {
    StageModel reduce =
        new StageModel(
            0,
            List.of(
                new ExchangeModel.Shuffle(0, 400 * 64 * MEGABYTE, 449 * MEGABYTE, divisibility)),
            new StageModel.MeasuredTask(
                64 * MEGABYTE, 200, new TaskDemand(SECOND, 50 * MEGABYTE), 0, 0),
            0.15,
            MEGABYTE,
            hasWindow);
    return new JobModel("job", List.of(predecessorIndexes), List.of(createScan(), reduce), scale);
  }

  private SimulationResult simulateJob(DataScale scale) {
    return simulateNight(createJob(scale));
  }

  private SimulationResult simulateNight(JobModel... jobs) {
    return NightSimulation.simulateNight(
        new ClusterModel(
            workerCount,
            MemoryConfig.builder(poolBytes, Path.of(""))
                .cores(4)
                .taskSlots(16)
                .policy(policy)
                .build(),
            new ClusterModel.Bandwidths(
                diskBytesPerSecond, diskBytesPerSecond, 1_000 * MEGABYTE, networkBytesPerSecond),
            ClusterModel.Prediction.PROFILES,
            costs),
        List.of(jobs),
        1);
  }

  @Test
  void slowDisksMakeTheScanRunInPassesThatSpillLess() {
    long spilledBytes = simulateJob(DataScale.MEASURED).spilledBytes();
    diskBytesPerSecond = 10 * MEGABYTE;
    assertThat(simulateJob(DataScale.MEASURED).spilledBytes()).isLessThan(spilledBytes / 2);
  }
}
