package io.willow.bench.controlplane;

import static java.util.Objects.requireNonNull;

import io.willow.memory.Forecast;
import io.willow.memory.LatencySummary;
import io.willow.memory.MemoryCurve;
import io.willow.memory.MemoryStatistics;
import io.willow.memory.TaskState;
import io.willow.memory.TaskStatistics;
import io.willow.plan.node.InputCoverage;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.control.PartitionSizes;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import io.willow.rpc.control.WrittenBlock;
import io.willow.rpc.transport.Connection;
import io.willow.rpc.transport.MessageChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Speaks the control protocol over real sockets, but its tasks only wait and process no data. */
final class StubWorker {
  private static final long DISK_BYTES = 1L << 40;
  private static final long MAP_OUTPUT_BYTES = 1 << 20;
  private static final TaskStatistics TASK_STATISTICS =
      new TaskStatistics(
          "", TaskState.FINISHED, 0, 0, 1 << 20, MemoryCurve.ZERO, 1_000_000, 0, 0, 0, 0, 0, 0, 0);

  private record Merge(AtomicInteger missingPushCount, Session driver) {}

  private final StubFleet fleet;
  private final WorkerInfo info;
  private final AtomicInteger taskCount = new AtomicInteger();
  private final Set<BlockId> blocks = ConcurrentHashMap.newKeySet();
  private final Map<TaskAttemptId, Merge> merges = new ConcurrentHashMap<>();
  private volatile int busyHeartbeatMillis = WorkerCommand.SetHeartbeatInterval.INITIAL_MILLIS;

  StubWorker(
      StubFleet fleet, WorkerAddress address, @Nullable String rack, StubFleet.WorkerSize size) {
    this.fleet = fleet;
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
    private final Map<Long, Map<Integer, Integer>> partitionCounts = new HashMap<>();

    /** The end times of the tasks whose slots this coordinator has not yet refilled. */
    private final Queue<Long> freedSlotNanos = new ConcurrentLinkedQueue<>();

    Session(MessageChannel<WorkerCommand, WorkerEvent> channel) {
      this.channel = channel;
    }

    void sendHeartbeat() {
      channel.send(createHeartbeat());
      fleet.schedule(taskCount.get() > 0 ? busyHeartbeatMillis : 1_000, this::sendHeartbeat);
    }

    void handleCommand(WorkerCommand command) {
      switch (command) {
        case WorkerCommand.DefineStage stage ->
            partitionCounts
                .computeIfAbsent(stage.jobId(), _ -> new HashMap<>())
                .put(stage.stageId(), stage.partitionCount());
        case WorkerCommand.StartTasks start -> start.tasks().forEach(this::startTask);
        case WorkerCommand.StartMerge merge -> {
          merges.put(merge.outputId(), new Merge(new AtomicInteger(merge.sourceCount()), this));
          channel.send(new WorkerEvent.MergeStarted(merge.outputId()));
        }
        case WorkerCommand.PushOutputs push ->
            push.targets()
                .forEach(
                    target -> fleet.getWorker(target.worker().id()).receivePush(target.outputId()));
        case WorkerCommand.EndJob end -> partitionCounts.remove(end.jobId());
        case WorkerCommand.AdoptJob adopt ->
            channel.send(new WorkerEvent.JobAdopted(adopt.jobId(), adopt.epoch(), Map.of()));
        case WorkerCommand.ListBlocks list ->
            channel.send(
                new WorkerEvent.BlockList(list.requestId(), null, List.copyOf(blocks), true));
        case WorkerCommand.DeleteBlocks delete -> delete.blockIds().forEach(blocks::remove);
        case WorkerCommand.SetHeartbeatInterval interval ->
            busyHeartbeatMillis = interval.busyMillis();
        default -> {}
      }
    }

    private void startTask(TaskAssignment task) {
      TaskAttemptId id = task.attemptId();
      int partitionCount =
          partitionCounts.getOrDefault(id.jobId(), Map.of()).getOrDefault(id.stageId(), 1);
      taskCount.incrementAndGet();
      fleet.recordStart(freedSlotNanos.poll());
      fleet.schedule(
          fleet.drawTaskMillis(),
          () -> {
            PartitionSizes sizes =
                fleet.getUniformSizes(partitionCount, MAP_OUTPUT_BYTES, id.taskIndex());
            taskCount.decrementAndGet();
            freedSlotNanos.add(System.nanoTime());
            channel.send(
                new WorkerEvent.TaskSucceeded(
                    id,
                    1,
                    sizes,
                    0,
                    0,
                    writeBlocks(task),
                    TASK_STATISTICS,
                    InputCoverage.ALL,
                    null));
          });
    }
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
