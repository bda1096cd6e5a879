package io.willow.coordinator.simulation;

import io.willow.coordinator.StubMessages;
import io.willow.coordinator.WorkerConnection;
import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.memory.Forecast;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryCurve;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.TaskSpec;
import io.willow.memory.TaskStatistics;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.node.InputCoverage;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.PartitionSizes;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import io.willow.rpc.control.WrittenBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * A worker whose tasks only take time. It runs them by rank, and each transfer costs both of its
 * ends CPU time. Memory, disks, the page cache and continuations are not modelled.
 */
final class TimedWorker {
  private static final long POOL_BYTES_PER_CORE = 2L << 30;
  private static final int HOSTS_PER_RACK = 40;
  private static final double TASK_MILLIS = 6;
  private static final double STAGE_START_MILLIS = 6;
  private static final double TRANSFER_MILLIS = 0.5;

  /** For each end, as measured on virtual machines; see journal/racks-on-real-hosts.md. */
  private static final double TRANSFER_MILLIS_PER_BYTE = 4.5e-6;

  private static final double STORED_FRACTION = 0.15;

  /** Totals over all workers. */
  static final class Counters {
    long taskCount;
    long transferCount;
    double busyMillis;
    double scanBytes;
    double remoteScanBytes;
    double shuffleBytes;
    double remoteShuffleBytes;

    /** Counts each stage once for every worker that runs a task of it. */
    long stageStartCount;
  }

  private static final class HeldJob {
    final Map<Integer, Integer> partitionCounts = new HashMap<>();
    final Map<Integer, MapLocations> locations = new HashMap<>();
    final Set<Integer> startedStageIds = new HashSet<>();
    final Map<TaskAttemptId, long[]> outputs = new HashMap<>();
  }

  private static final class Attempt {
    TaskAssignment task;
    Consumer<WorkerEvent> driver;
    long sequence;
    double inputFraction;
    double totalMillis = -1;
    double remainingMillis;
    long resumedAtMillis;

    /** Invalidates the scheduled end after a preemption or a cancellation. */
    int version;

    long getRank() {
      return task.resources().rank();
    }
  }

  private static final Comparator<Attempt> RANK_ORDER =
      Comparator.comparingLong(Attempt::getRank).thenComparingLong(attempt -> attempt.sequence);

  final WorkerInfo info;
  private final TimedCluster cluster;
  private final double speed;
  private final Map<Long, HeldJob> jobs = new HashMap<>();
  private final Set<BlockId> blockIds = new LinkedHashSet<>();
  private final NavigableSet<Attempt> queued = new TreeSet<>(RANK_ORDER);
  private final NavigableSet<Attempt> running = new TreeSet<>(RANK_ORDER);
  private final List<Consumer<WorkerEvent>> channels = new ArrayList<>();
  private int heartbeatMillis = WorkerCommand.SetHeartbeatInterval.INITIAL_MILLIS;
  private long nextSequence;

  /** CPU time for the transfers of other workers' tasks, which delays the next own task. */
  private double servingMillis;

  TimedWorker(TimedCluster cluster, int index, double speed) {
    this.cluster = cluster;
    this.speed = speed;
    int coreCount = cluster.options.coresPerHost();
    long poolBytes = coreCount * POOL_BYTES_PER_CORE;
    info =
        new WorkerInfo(
            new WorkerAddress("worker-" + index, "host-" + index, 0),
            1,
            0,
            "",
            coreCount,
            MemoryConfig.DEFAULT_SLOTS_PER_CORE * coreCount,
            2 * poolBytes,
            poolBytes,
            32 << 10,
            poolBytes / 2,
            "rack-" + index % Math.max(3, cluster.options.hostCount() / HOSTS_PER_RACK),
            FeatureLevels.SUPPORTED);
    cluster.coordinators.forEach(this::connect);
    cluster.time.schedule(cluster.random.nextInt(1_000), this::sendHeartbeat);
  }

  private void connect(TimedCluster.Coordinator coordinator) {
    int index = channels.size();
    WorkerConnection connection =
        new WorkerConnection(
            coordinator.controlPlane,
            command -> cluster.time.schedule(1, () -> handleCommand(channels.get(index), command)),
            () -> {
              throw new AssertionError("The connection of " + info.id() + " was closed");
            });
    channels.add(
        event ->
            coordinator.receiveEvent(
                event instanceof WorkerEvent.TaskEnded, () -> connection.onEvent(event)));
    channels
        .getLast()
        .accept(new WorkerEvent.Register(info, Map.of(), List.of(), false, false, List.of(), null));
  }

  private void sendHeartbeat() {
    MemoryStatistics stub = StubMessages.createHeartbeat(0, 1L << 40, false).memory();
    long remainingNanos =
        queued.stream().mapToLong(attempt -> attempt.task.resources().demand().cpuNanos()).sum()
            + running.stream()
                .mapToLong(attempt -> attempt.task.resources().demand().cpuNanos() / 2)
                .sum();
    WorkerEvent heartbeat =
        new WorkerEvent.Heartbeat(
            new MemoryStatistics(
                stub.grants(),
                new MemoryStatistics.Tasks(
                    queued.size(), running.size(), running.size(), 0, 0, 0, 0, 0, 0, 0, 0),
                stub.pages(),
                stub.spill(),
                null),
            1L << 40,
            List.of(),
            0,
            !jobs.isEmpty(),
            List.of(),
            new Forecast(remainingNanos, 1, new long[0], 0),
            false,
            0);
    channels.forEach(channel -> channel.accept(heartbeat));
    cluster.time.schedule(heartbeatMillis, this::sendHeartbeat);
  }

  private void handleCommand(Consumer<WorkerEvent> channel, WorkerCommand command) {
    switch (command) {
      case WorkerCommand.SetHeartbeatInterval interval -> heartbeatMillis = interval.busyMillis();
      case WorkerCommand.ListBlocks list ->
          channel.accept(
              new WorkerEvent.BlockList(list.requestId(), null, List.copyOf(blockIds), true));
      case WorkerCommand.DeleteBlocks delete -> delete.blockIds().forEach(blockIds::remove);
      case WorkerCommand.DefineStage define ->
          getJob(define.jobId()).partitionCounts.put(define.stageId(), define.partitionCount());
      case WorkerCommand.SetMapLocations set ->
          getJob(set.jobId()).locations.put(set.stageId(), set.locations());
      case WorkerCommand.StartTasks start -> start.tasks().forEach(task -> addTask(channel, task));
      case WorkerCommand.CancelTasks cancel -> cancel.attempts().forEach(this::cancelAttempt);
      case WorkerCommand.EndJob end -> jobs.remove(end.jobId());
      default -> {}
    }
  }

  private HeldJob getJob(long jobId) {
    return jobs.computeIfAbsent(jobId, _ -> new HeldJob());
  }

  private void addTask(Consumer<WorkerEvent> driver, TaskAssignment task) {
    Attempt attempt = new Attempt();
    attempt.task = task.decodeScans(splits -> splits);
    attempt.driver = driver;
    attempt.sequence = nextSequence++;
    queued.add(attempt);
    if (running.size() == info.cores()
        && running.getLast().getRank() - attempt.getRank() > TaskSpec.PREEMPTION_RANK_GAP) {
      queued.add(stopAttempt(running.getLast()));
    }
    startAttempts();
  }

  private void cancelAttempt(TaskAttemptId id) {
    queued.removeIf(attempt -> attempt.task.attemptId().equals(id));
    running.stream()
        .filter(attempt -> attempt.task.attemptId().equals(id))
        .findAny()
        .ifPresent(this::stopAttempt);
    startAttempts();
  }

  private Attempt stopAttempt(Attempt attempt) {
    long elapsedMillis = cluster.time.getMillis() - attempt.resumedAtMillis;
    cluster.counters.busyMillis += elapsedMillis;
    attempt.remainingMillis -= elapsedMillis;
    attempt.version++;
    running.remove(attempt);
    return attempt;
  }

  private void startAttempts() {
    while (running.size() < info.cores() && !queued.isEmpty()) {
      Attempt attempt = queued.removeFirst();
      if (attempt.totalMillis < 0) {
        attempt.totalMillis = readInputs(attempt) / speed;
        attempt.remainingMillis = attempt.totalMillis + servingMillis / speed;
        servingMillis = 0;
      }
      attempt.resumedAtMillis = cluster.time.getMillis();
      running.add(attempt);
      int version = attempt.version;
      cluster.time.schedule(
          Math.max(0, Math.round(attempt.remainingMillis)),
          () -> {
            if (attempt.version == version) {
              finishAttempt(stopAttempt(attempt));
              startAttempts();
            }
          });
    }
  }

  /** Returns the attempt's CPU time in milliseconds. */
  private double readInputs(Attempt attempt) {
    TaskAssignment task = attempt.task;
    TaskAttemptId id = task.attemptId();
    TenantWorkload.Stage stage = cluster.workload.getStage(id);
    boolean isFirst = getJob(id.jobId()).startedStageIds.add(id.stageId());
    double millis = TASK_MILLIS + (isFirst ? STAGE_START_MILLIS : 0);
    cluster.counters.stageStartCount += isFirst ? 1 : 0;
    double inputBytes = 0;
    for (TaskInput input : task.inputs().values()) {
      if (input instanceof TaskInput.Scan scan) {
        for (ScanSplit split : scan.splits()) {
          inputBytes += split.estimatedBytes();
          millis += readSplit(scan, split);
        }
      } else if (input instanceof TaskInput.Shuffle shuffle
          && (isFirst || !shuffle.isBroadcast())) {
        TenantWorkload.Stage producer = cluster.workload.getStage(id.jobId(), shuffle.stageId());
        for (Map.Entry<TimedWorker, Long> source : sumSourceBytes(id.jobId(), shuffle).entrySet()) {
          inputBytes += shuffle.isBroadcast() ? 0 : source.getValue();
          double bytes =
              (double) source.getValue() * producer.encodedBytes() / producer.outputBytes();
          cluster.counters.shuffleBytes += bytes;
          if (!source.getKey().equals(this)) {
            cluster.counters.remoteShuffleBytes += bytes;
            millis += source.getKey().serveTransfer(bytes);
          }
        }
      }
    }
    attempt.inputFraction = inputBytes / stage.inputBytes();
    for (WorkerAddress replica : task.replicaCandidates().subList(0, task.replicaCount())) {
      millis +=
          cluster
              .workers
              .get(replica.id())
              .serveTransfer(attempt.inputFraction * stage.encodedBytes());
    }
    cluster.counters.taskCount++;
    return millis + attempt.inputFraction * stage.cpuMillis();
  }

  private double readSplit(TaskInput.Scan scan, ScanSplit split) {
    BlockId blockId = BlockId.parseLocation(split.file().location());
    double bytes = split.estimatedBytes() * STORED_FRACTION;
    cluster.counters.scanBytes += bytes;
    if (blockId == null || blockIds.contains(blockId)) {
      return 0;
    }
    cluster.counters.remoteScanBytes += bytes;
    return cluster.workers.get(scan.replicas().get(blockId).getFirst().id()).serveTransfer(bytes);
  }

  /** Returns the decoded size of the input on each worker that has a part of it. */
  private Map<TimedWorker, Long> sumSourceBytes(long jobId, TaskInput.Shuffle shuffle) {
    MapLocations locations = getJob(jobId).locations.get(shuffle.stageId());
    Map<TimedWorker, Long> sourceBytes = new LinkedHashMap<>();
    for (int map = locations.findFirstOutput(shuffle.firstMap());
        map < locations.findFirstOutput(shuffle.endMap());
        map++) {
      TimedWorker source =
          cluster.workers.get(locations.workers().get(locations.workerIndexes()[map]).id());
      TaskAttemptId output =
          new TaskAttemptId(
              jobId, shuffle.stageId(), locations.taskIndexes()[map], locations.attempts()[map]);
      long[] partitionBytes = source.getJob(jobId).outputs.get(output);
      sourceBytes.merge(
          source,
          Arrays.stream(partitionBytes, shuffle.firstPartition(), shuffle.endPartition()).sum(),
          Long::sum);
    }
    return sourceBytes;
  }

  /** Returns the CPU time of the other end, in milliseconds. */
  private double serveTransfer(double bytes) {
    double millis = TRANSFER_MILLIS + bytes * TRANSFER_MILLIS_PER_BYTE;
    cluster.counters.transferCount++;
    // An idle core serves at once.
    servingMillis += running.size() < info.cores() - 1 ? 0 : millis;
    return millis;
  }

  private void finishAttempt(Attempt attempt) {
    TaskAttemptId id = attempt.task.attemptId();
    TenantWorkload.Stage stage = cluster.workload.getStage(id);
    HeldJob job = getJob(id.jobId());
    double outputBytes = attempt.inputFraction * stage.outputBytes();
    long[] partitionBytes = new long[job.partitionCounts.get(id.stageId())];
    Arrays.fill(
        partitionBytes, (long) (outputBytes * (1 - stage.hotFraction()) / partitionBytes.length));
    partitionBytes[0] += (long) (outputBytes * stage.hotFraction());
    job.outputs.put(id, partitionBytes);
    attempt.driver.accept(
        new WorkerEvent.TaskSucceeded(
            id,
            1,
            PartitionSizes.summarize(partitionBytes, id.taskIndex()),
            (long) (attempt.inputFraction * stage.encodedBytes()),
            8,
            stage.output() == PreparedStage.Output.TABLE
                ? List.of(writeBlock(attempt.task, 1 + (long) outputBytes))
                : List.of(),
            new TaskStatistics(
                "",
                null,
                0,
                0,
                1 << 20,
                MemoryCurve.ZERO,
                (long) (attempt.totalMillis * 1e6),
                0,
                0,
                0,
                0,
                0,
                0,
                0),
            InputCoverage.ALL,
            null));
  }

  private WrittenBlock writeBlock(TaskAssignment task, long bytes) {
    BlockId blockId = new BlockId(task.attemptId(), 0);
    List<String> holderIds = new ArrayList<>(List.of(info.id()));
    task.replicaCandidates().subList(0, task.replicaCount()).forEach(to -> holderIds.add(to.id()));
    holderIds.forEach(holderId -> cluster.workers.get(holderId).blockIds.add(blockId));
    return new WrittenBlock(blockId, bytes, 1, Map.of(), holderIds);
  }
}
