package io.willow.bench.controlplane;

import static java.util.Objects.requireNonNull;

import io.willow.memory.Forecast;
import io.willow.memory.LatencySummary;
import io.willow.memory.MemoryCurve;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.TaskState;
import io.willow.memory.TaskStatistics;
import io.willow.plan.node.InputCoverage;
import io.willow.plan.node.InputRange;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import io.willow.rpc.control.WrittenBlock;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.MessageChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Speaks the control protocol over real sockets, but its tasks only wait and process no data. */
final class StubWorker {
  private static final long DISK_BYTES = 1L << 40;
  private static final long MAP_OUTPUT_BYTES = 1 << 20;

  private static final class HeldJob {
    final Map<Integer, WorkerCommand.DefineStage> stages = new TreeMap<>();
    final Map<TaskAttemptId, InputRange> unfinishedAttempts = new HashMap<>();
    final List<WorkerEvent.TaskSucceeded> results = new ArrayList<>();
    long epoch;
    Session driver;

    HeldJob(Session driver) {
      this.driver = driver;
    }
  }

  private record QueuedTask(HeldJob job, TaskAssignment task) {}

  private record Merge(AtomicInteger missingPushCount, Session driver) {}

  private final StubFleet fleet;
  private final WorkerInfo info;
  private final AtomicInteger taskCount = new AtomicInteger();
  private final Set<BlockId> blocks = ConcurrentHashMap.newKeySet();
  private final Map<TaskAttemptId, Merge> merges = new ConcurrentHashMap<>();
  private final Map<Long, HeldJob> jobs = new HashMap<>();
  private final Queue<QueuedTask> queuedTasks = new ArrayDeque<>();
  private final int maxExecutingTaskCount;
  private int executingTaskCount;
  private volatile int busyHeartbeatMillis = WorkerCommand.SetHeartbeatInterval.INITIAL_MILLIS;

  StubWorker(
      StubFleet fleet, WorkerAddress address, @Nullable String rack, StubFleet.WorkerSize size) {
    this.fleet = fleet;
    maxExecutingTaskCount = size.maxExecutingTaskCount();
    info =
        new WorkerInfo(
            address,
            System.nanoTime(),
            0,
            "",
            size.coreCount(),
            size.slotCount(),
            size.poolBytes(),
            size.poolBytes(),
            64 << 10,
            size.poolBytes() / 2,
            rack,
            FeatureLevels.SUPPORTED);
  }

  void connect(Connection connection) {
    Session session =
        new Session(new MessageChannel<>(connection, WorkerCommand.class, WorkerEvent.class));
    session.channel.send(
        new WorkerEvent.Register(info, Map.of(), List.of(), false, false, List.of("/"), null));
    session.sendHeartbeat();
    Thread.startVirtualThread(() -> session.channel.receiveUntilClosed(session::handleCommand));
  }

  private WorkerEvent createHeartbeat() {
    LatencySummary latency = new LatencySummary(0, 0, 0, 0);
    MemoryStatistics memory =
        new MemoryStatistics(
            new MemoryStatistics.Grants(info.poolBytes(), info.poolBytes(), 0, 0, 0, 0, 0, 0),
            new MemoryStatistics.Tasks(0, taskCount.get(), 0, 0, 0, 0, 0, 0, 0, 0, 0),
            new MemoryStatistics.Pages(0, 0, 0, 0),
            new MemoryStatistics.Spill(0, 0, 0, 0, DISK_BYTES, 0, 0),
            new MemoryStatistics.Latencies(latency, latency, latency));
    return new WorkerEvent.Heartbeat(
        memory, DISK_BYTES, List.of(), 0, false, List.of(), Forecast.IDLE, false, 0);
  }

  private final class Session {
    private final MessageChannel<WorkerCommand, WorkerEvent> channel;

    /** The end times of the tasks whose slots this coordinator has not yet refilled. */
    private final Queue<Long> freedSlotNanos = new ArrayDeque<>();

    Session(MessageChannel<WorkerCommand, WorkerEvent> channel) {
      this.channel = channel;
    }

    void sendHeartbeat() {
      channel.send(createHeartbeat());
      fleet.schedule(getTaskCount() > 0 ? busyHeartbeatMillis : 1_000, this::sendHeartbeat);
    }

    void handleCommand(WorkerCommand command) {
      switch (command) {
        case WorkerCommand.JobCommand jobCommand -> handleJobCommand(jobCommand, this);
        case WorkerCommand.ListBlocks list ->
            channel.send(
                new WorkerEvent.BlockList(list.requestId(), null, List.copyOf(blocks), true));
        case WorkerCommand.DeleteBlocks delete -> delete.blockIds().forEach(blocks::remove);
        case WorkerCommand.SetHeartbeatInterval interval ->
            busyHeartbeatMillis = interval.busyMillis();
        default -> {}
      }
    }
  }

  private synchronized void handleJobCommand(WorkerCommand.JobCommand command, Session sender) {
    HeldJob job = jobs.computeIfAbsent(command.jobId(), _ -> new HeldJob(sender));
    if (command.epoch() < job.epoch) {
      return;
    }
    job.epoch = command.epoch();
    job.driver = sender;
    switch (command) {
      case WorkerCommand.DefineStage stage -> job.stages.put(stage.stageId(), stage);
      case WorkerCommand.StartTasks start -> start.tasks().forEach(task -> queueTask(job, task));
      case WorkerCommand.CancelTasks cancel -> dropAttempts(job, cancel.attempts()::contains);
      case WorkerCommand.ReleaseStage release -> {
        job.stages.remove(release.stageId());
        dropAttempts(job, id -> id.stageId() == release.stageId());
      }
      case WorkerCommand.EndJob _ -> {
        jobs.remove(command.jobId());
        dropAttempts(job, _ -> true);
      }
      case WorkerCommand.AdoptJob adopt -> reportJob(job, adopt.jobId());
      case WorkerCommand.StartMerge merge -> {
        merges.put(merge.outputId(), new Merge(new AtomicInteger(merge.sourceCount()), sender));
        sender.channel.send(new WorkerEvent.MergeStarted(merge.outputId()));
      }
      case WorkerCommand.PushOutputs push ->
          push.targets()
              .forEach(
                  target -> fleet.getWorker(target.worker().id()).receivePush(target.outputId()));
      default -> {}
    }
  }

  private static void reportJob(HeldJob job, long jobId) {
    var channel = job.driver.channel;
    for (WorkerCommand.DefineStage stage : job.stages.values()) {
      channel.send(
          new WorkerEvent.StageHeld(
              jobId, job.epoch, stage.stageId(), stage.partitionCount(), stage.driverState()));
      job.results.stream()
          .filter(result -> result.attemptId().stageId() == stage.stageId())
          .forEach(channel::send);
    }
    channel.send(new WorkerEvent.JobAdopted(jobId, job.epoch, job.unfinishedAttempts));
  }

  private void dropAttempts(HeldJob job, Predicate<TaskAttemptId> filter) {
    job.results.removeIf(result -> filter.test(result.attemptId()));
    int previousCount = job.unfinishedAttempts.size();
    job.unfinishedAttempts.keySet().removeIf(filter);
    taskCount.addAndGet(job.unfinishedAttempts.size() - previousCount);
  }

  private void queueTask(HeldJob job, TaskAssignment task) {
    job.unfinishedAttempts.put(task.attemptId(), task.range());
    taskCount.incrementAndGet();
    fleet.recordStart(job.driver.freedSlotNanos.poll());
    queuedTasks.add(new QueuedTask(job, task));
    startQueuedTasks();
  }

  private void startQueuedTasks() {
    while (executingTaskCount < maxExecutingTaskCount
        && queuedTasks.poll() instanceof QueuedTask(HeldJob job, TaskAssignment task)) {
      if (job.unfinishedAttempts.containsKey(task.attemptId())) {
        executingTaskCount++;
        long millis = fleet.drawTaskMillis();
        fleet.schedule(millis, () -> finishTask(job, task, millis));
      }
    }
  }

  private synchronized void finishTask(HeldJob job, TaskAssignment task, long millis) {
    TaskAttemptId id = task.attemptId();
    executingTaskCount--;
    if (job.unfinishedAttempts.remove(id) != null) {
      int partitionCount = requireNonNull(job.stages.get(id.stageId())).partitionCount();
      // A task that shares its core with any number of others uses little of it.
      long cpuNanos = 1_000_000 * (maxExecutingTaskCount == info.cores() ? millis : 1);
      var result =
          new WorkerEvent.TaskSucceeded(
              id,
              1,
              fleet.getUniformSizes(partitionCount, MAP_OUTPUT_BYTES, id.taskIndex()),
              0,
              0,
              writeBlocks(task),
              new TaskStatistics(
                  "",
                  TaskState.FINISHED,
                  0,
                  0,
                  1 << 20,
                  MemoryCurve.ZERO,
                  cpuNanos,
                  0,
                  0,
                  0,
                  0,
                  0,
                  0,
                  0),
              InputCoverage.ALL,
              null);
      taskCount.decrementAndGet();
      job.results.add(result);
      fleet.recordFinish(millis);
      job.driver.freedSlotNanos.add(System.nanoTime());
      job.driver.channel.send(result);
    }
    startQueuedTasks();
  }

  private List<WrittenBlock> writeBlocks(TaskAssignment task) {
    if (task.replicaCandidates().isEmpty()) {
      return List.of();
    }
    BlockId blockId = new BlockId(task.attemptId(), 0);
    List<String> holderIds = new ArrayList<>(List.of(info.id()));
    task.replicaCandidates().stream()
        .limit(task.replicaCount())
        .forEach(candidate -> holderIds.add(candidate.id()));
    holderIds.forEach(id -> fleet.getWorker(id).blocks.add(blockId));
    return List.of(new WrittenBlock(blockId, MAP_OUTPUT_BYTES, 1, Map.of(), holderIds));
  }

  private void receivePush(TaskAttemptId outputId) {
    Merge merge = requireNonNull(merges.get(outputId));
    if (merge.missingPushCount().decrementAndGet() == 0) {
      merges.remove(outputId);
      merge.driver().channel.send(new WorkerEvent.MergeEnded(outputId, null));
    }
  }

  int getTaskCount() {
    return taskCount.get();
  }
}
