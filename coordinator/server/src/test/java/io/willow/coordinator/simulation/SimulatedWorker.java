package io.willow.coordinator.simulation;

import io.willow.columnar.ErrorCode;
import io.willow.coordinator.StubMessages;
import io.willow.coordinator.state.StoredBlocks;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.node.InputCoverage;
import io.willow.plan.node.InputRange;
import io.willow.rpc.BlockDigests;
import io.willow.rpc.BlockId;
import io.willow.rpc.CoordinatorMember;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.MapLocations;
import io.willow.rpc.control.MergeTarget;
import io.willow.rpc.control.PhaseOutput;
import io.willow.rpc.control.TaskAssignment;
import io.willow.rpc.control.TaskFailure;
import io.willow.rpc.control.TaskInput;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.control.WorkerInfo;
import io.willow.rpc.control.WrittenBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A model of the worker's side of the control protocol, which computes {@link ModelJobs}. */
final class SimulatedWorker extends SimulatedNode {
  static final long ROW_BYTES = 2 << 20;

  private static final class HeldJob {
    final Map<Integer, WorkerCommand.DefineStage> stages = new TreeMap<>();
    final Map<Integer, MapLocations> locations = new HashMap<>();
    final Map<TaskAttemptId, InputRange> running = new LinkedHashMap<>();
    final Map<TaskAttemptId, Output> outputs = new LinkedHashMap<>();
    final Map<Integer, BitSet> freedPartitions = new HashMap<>();
    final Map<TaskAttemptId, Merge> merges = new HashMap<>();
    long epoch;
    SimulatedChannel channel;
  }

  private record Merge(
      int sourceCount,
      SimulatedChannel channel,
      Set<Integer> sourceIndexes,
      NavigableMap<Integer, List<Long>> rowsByPartition) {}

  private record Output(
      List<Long> rows,
      int partitionCount,
      WorkerEvent.TaskSucceeded event,
      BitSet freedPartitions) {}

  private static final class TaskFailureException extends RuntimeException {
    final transient TaskFailure failure;

    TaskFailureException(TaskFailure failure) {
      super(null, null, false, false);
      this.failure = failure;
    }
  }

  private final String host;
  final String failureDomain;
  final Map<BlockId, List<Long>> disk = new LinkedHashMap<>();
  private final Set<BlockId> unsyncedBlocks = new HashSet<>();
  private final Set<BlockId> ownBlocks = new HashSet<>();
  private final Map<Long, HeldJob> jobs = new TreeMap<>();
  private final Map<String, SimulatedChannel> channels = new TreeMap<>();

  /** Applies from the next start. */
  String rack;

  int slowdownFactor = 1;
  Predicate<TaskAttemptId> isSlowedDown = _ -> true;
  boolean isHostOverloaded;
  long spillBudgetBytes = 1L << 40;

  /** Whether listings omit every block, as after read errors. */
  boolean isQuarantined;

  long diskBytes = 1L << 40;
  long storedBytes;
  long listedBlockCount;
  int listingCount;
  long maxPoolBytes = Long.MAX_VALUE;
  long maxMinimumBytes = Long.MAX_VALUE;

  /** Whether the worker has half the memory, so that the rows of the last stage do not fit. */
  boolean isSmall;

  SimulatedWorker(SimulatedCluster cluster, String id, String host, boolean isSingleHost) {
    super(cluster, id);
    this.host = host;
    failureDomain = isSingleHost ? id : host;
  }

  @Override
  void onStart() {
    WorkerInfo stub =
        StubMessages.createWorkerInfo(
            id, host, cluster.random.nextLong(), cluster.workerCoreCount, 4);
    WorkerInfo info =
        new WorkerInfo(
            stub.address(),
            stub.incarnation(),
            stub.pid(),
            stub.dataDirectory(),
            stub.cores(),
            stub.taskSlots(),
            stub.memoryBytes() / (isSmall ? 2 : 1),
            Math.min(cluster.hasLargeWorkers ? 100L << 30 : stub.poolBytes(), maxPoolBytes),
            stub.pageBytes(),
            Math.min(stub.maxMinimumBytes(), maxMinimumBytes),
            rack,
            featureLevels);
    process.repeat(700, () -> maintainChannels(info));
  }

  @Override
  void crash(long downtimeMillis) {
    super.crash(downtimeMillis);
    disk.keySet().removeAll(unsyncedBlocks);
    jobs.clear();
    // After a power loss, unlike after a kill, the peers are not told.
    if (cluster.random.nextBoolean()) {
      channels.values().forEach(SimulatedChannel::close);
    }
    channels.clear();
  }

  /** As on a real worker, table files take disk space but none of the spill budget. */
  int countOutputs() {
    return jobs.values().stream().mapToInt(job -> job.outputs.size()).sum();
  }

  Set<TaskAttemptId> getOutputIds(long jobId) {
    return jobs.get(jobId) instanceof HeldJob job ? job.outputs.keySet() : Set.of();
  }

  private long getSpillBytes() {
    return ROW_BYTES
        * jobs.values().stream()
            .flatMap(job -> job.outputs.values().stream())
            .filter(output -> output.event().blocks().isEmpty())
            .mapToLong(output -> output.rows().size())
            .sum();
  }

  /** Only the writer's copy takes space, until it is deleted or its job ends. */
  private long getTableFileBytes() {
    ownBlocks.removeIf(
        blockId ->
            !disk.containsKey(blockId)
                || cluster.checker.state.getJobs().hasEnded(blockId.getJobId()));
    return ROW_BYTES * ownBlocks.stream().mapToLong(blockId -> disk.get(blockId).size()).sum();
  }

  void dropRunningTasks() {
    jobs.values().forEach(job -> job.running.clear());
  }

  boolean holdsJobState() {
    return !jobs.isEmpty();
  }

  /** Every coordinator tells its workers of a removal. */
  private boolean knowsRemoval(SimulatedCoordinator removed) {
    return !cluster.consensus.isVoter(removed)
        && cluster.coordinators.stream()
            .filter(this::canCall)
            .map(other -> other.controlPlane.getState().getMembers().getCoordinatorChanges())
            .anyMatch(changes -> changes.hasPhase(removed.id, CoordinatorMember.Phase.REMOVED));
  }

  private void maintainChannels(WorkerInfo info) {
    Map<Long, Long> orphans = getJobEpochs(job -> job.channel.isClosed());
    for (SimulatedCoordinator coordinator : cluster.coordinators) {
      SimulatedChannel channel = channels.get(coordinator.id);
      if (knowsRemoval(coordinator)) {
        if (channel != null) {
          channel.close();
        }
      } else if (channel != null && !channel.isClosed()) {
        channel.send(orphans.isEmpty() ? createHeartbeat() : new WorkerEvent.OrphanedJobs(orphans));
      } else if (canCall(coordinator)) {
        channel = new SimulatedChannel(this, coordinator);
        channels.put(coordinator.id, channel);
        channel.send(
            new WorkerEvent.Register(
                info, getJobEpochs(_ -> true), List.of(), false, false, List.of(), null));
      }
    }
  }

  private WorkerEvent createHeartbeat() {
    var stub =
        StubMessages.createHeartbeat(
            getSpillBytes(),
            spillBudgetBytes,
            cluster.isMemoryShort ? 30 << 20 : 0,
            isHostOverloaded);
    long freeDiskBytes = Math.max(0, diskBytes - getSpillBytes() - getTableFileBytes());
    return new WorkerEvent.Heartbeat(
        stub.memory(),
        freeDiskBytes,
        List.of(),
        storedBytes,
        hasTaskState(),
        List.of(),
        stub.forecast(),
        isHostOverloaded,
        0);
  }

  void corruptBlock(BlockId blockId) {
    if (disk.remove(blockId) != null) {
      reportReadError(blockId);
    }
  }

  void reportStall(SimulatedWorker peer) {
    WorkerEvent event = new WorkerEvent.TransfersStalled(Map.of(peer.host, 100_000L));
    channels.values().forEach(channel -> channel.send(event));
  }

  void reportReadError(BlockId blockId) {
    channels.values().forEach(channel -> channel.send(new WorkerEvent.BlockCorrupt(blockId)));
  }

  private Map<Long, Long> getJobEpochs(Predicate<HeldJob> filter) {
    Map<Long, Long> epochs = new TreeMap<>();
    jobs.forEach(
        (jobId, job) -> {
          if (filter.test(job)) {
            epochs.put(jobId, job.epoch);
          }
        });
    return epochs;
  }

  void handleCommand(SimulatedChannel channel, WorkerCommand command) {
    switch (command) {
      case WorkerCommand.JobCommand jobCommand -> {
        HeldJob job = jobs.computeIfAbsent(jobCommand.jobId(), _ -> new HeldJob());
        if (jobCommand.epoch() >= job.epoch) {
          job.epoch = jobCommand.epoch();
          job.channel = channel;
          handleJobCommand(job, jobCommand);
        }
      }
      case WorkerCommand.ListBlocks list -> {
        if (cluster.bug == ProtocolBug.COLLECT_FILES_OF_RUNNING_JOBS) {
          disk.keySet().retainAll(StoredBlocks.listBlockIds(cluster.checker.state));
        }
        channel.send(listBlocks(list));
      }
      case WorkerCommand.DeleteBlocks delete -> {
        delete.blockIds().forEach(cluster.checker::checkDeletable);
        delete.blockIds().forEach(disk::remove);
      }
      case WorkerCommand.DeleteAttemptBlocks delete -> {
        Predicate<TaskAttemptId> filter = delete.createWriterFilter();
        cluster.checker.recordReleasedAttempts(
            cluster.checker.attempts.stream().filter(filter).toList());
        disk.keySet().removeIf(blockId -> filter.test(blockId.writer()));
      }
      case WorkerCommand.ReplicateBlock replicate when cluster.copyMillis > 0 ->
          process.schedule(cluster.copyMillis, () -> channel.send(copyBlock(replicate)));
      case WorkerCommand.ReplicateBlock replicate -> channel.send(copyBlock(replicate));
      default -> {}
    }
  }

  private WorkerEvent listBlocks(WorkerCommand.ListBlocks request) {
    listingCount++;
    List<BlockId> blockIds = isQuarantined ? List.of() : List.copyOf(disk.keySet());
    BlockDigests digests = new BlockDigests(request.expectedDigests().length);
    blockIds.forEach(digests::addIfInRange);
    BitSet omitted = digests.findEqualRanges(request.expectedDigests());
    List<BlockId> listed =
        blockIds.stream().filter(id -> !omitted.get(BlockDigests.getRange(id))).toList();
    listedBlockCount += listed.size();
    return new WorkerEvent.BlockList(
        request.requestId(), null, listed, true, omitted.toLongArray());
  }

  private WorkerEvent copyBlock(WorkerCommand.ReplicateBlock request) {
    SimulatedWorker target = cluster.getWorker(request.target());
    boolean isPossible = !isQuarantined && disk.containsKey(request.blockId()) && canCall(target);
    if (isPossible) {
      target.writeBlock(request.blockId(), disk.get(request.blockId()));
    }
    return new WorkerEvent.BlockReplicated(
        request.blockId(), target.id, isPossible ? null : "copy failed");
  }

  private void handleJobCommand(HeldJob job, WorkerCommand.JobCommand command) {
    switch (command) {
      case WorkerCommand.DefineStage define -> {
        job.stages.putIfAbsent(define.stageId(), define);
        cluster.hasCompressedStage |= define.isOutputLarge();
      }
      case WorkerCommand.SetMapLocations set -> job.locations.put(set.stageId(), set.locations());
      case WorkerCommand.StartTasks start -> start.tasks().forEach(task -> startTask(job, task));
      case WorkerCommand.StartMerge start -> {
        job.merges.put(
            start.outputId(),
            new Merge(start.sourceCount(), job.channel, new HashSet<>(), new TreeMap<>()));
        job.channel.send(new WorkerEvent.MergeStarted(start.outputId()));
      }
      case WorkerCommand.ForwardOutputs _ -> {}
      case WorkerCommand.PushOutputs push -> {
        SimulatedChannel channel = job.channel;
        for (MergeTarget target : push.targets()) {
          process.schedule(cluster.drawTaskMillis(), () -> pushRows(job, push, target, channel));
        }
      }
      case WorkerCommand.CopyOutput copy -> {
        SimulatedChannel channel = job.channel;
        WorkerCommand.DefineStage stage = job.stages.get(copy.attemptId().stageId());
        process.schedule(
            cluster.drawTaskMillis(),
            () -> {
              if (stage != null && stage.equals(job.stages.get(stage.stageId()))) {
                channel.send(
                    new WorkerEvent.OutputCopied(
                        copy.attemptId(), tryCopyOutput(job, copy) ? null : "copy failed"));
              }
            });
      }
      case WorkerCommand.EndTaskEarly _ -> {} // Tasks end early at random instead.
      case WorkerCommand.FreePartitions free -> {
        if (job.stages.containsKey(free.stageId())) {
          BitSet partitions = BitSet.valueOf(free.partitions());
          job.freedPartitions.computeIfAbsent(free.stageId(), _ -> new BitSet()).or(partitions);
          job.outputs.keySet().stream()
              .filter(id -> id.stageId() == free.stageId())
              .forEach(id -> job.outputs.get(id).freedPartitions().or(partitions));
          cluster.freeCount++;
        }
      }
      case WorkerCommand.CancelTasks cancel -> dropAttempts(job, cancel.attempts()::contains);
      case WorkerCommand.ReleaseStage release -> {
        dropAttempts(job, attempt -> attempt.stageId() == release.stageId());
        job.stages.remove(release.stageId());
        job.locations.remove(release.stageId());
        job.freedPartitions.remove(release.stageId());
      }
      case WorkerCommand.EndJob end -> dropAttempts(jobs.remove(end.jobId()), _ -> true);
      case WorkerCommand.AdoptJob adopt -> {
        job.freedPartitions.clear();
        for (WorkerCommand.DefineStage stage : job.stages.values()) {
          job.channel.send(
              new WorkerEvent.StageHeld(
                  adopt.jobId(),
                  job.epoch,
                  stage.stageId(),
                  stage.partitionCount(),
                  stage.driverState()));
          job.outputs.values().stream()
              .map(Output::event)
              .filter(event -> event.attemptId().stageId() == stage.stageId())
              .forEach(job.channel::send);
        }
        job.channel.send(
            new WorkerEvent.JobAdopted(adopt.jobId(), job.epoch, new LinkedHashMap<>(job.running)));
      }
    }
  }

  private boolean tryCopyOutput(HeldJob job, WorkerCommand.CopyOutput copy) {
    SimulatedWorker source = cluster.getWorker(copy.source());
    HeldJob sourceJob = source.jobs.get(copy.jobId());
    if (sourceJob == null
        || !canCall(source)
        || !(sourceJob.outputs.get(copy.attemptId()) instanceof Output output)) {
      return false;
    }
    BitSet freed = (BitSet) output.freedPartitions().clone();
    freed.or(job.freedPartitions.getOrDefault(copy.attemptId().stageId(), new BitSet()));
    job.outputs.putIfAbsent(
        copy.attemptId(),
        new Output(output.rows(), output.partitionCount(), output.event(), freed));
    cluster.continuations.copyCount++;
    cluster.racks.recordOutputCopy(source, this);
    return true;
  }

  boolean hasTaskState() {
    return jobs.values().stream()
        .anyMatch(
            job ->
                !job.running.isEmpty()
                    || job.outputs.values().stream()
                        .anyMatch(output -> output.event().blocks().isEmpty()));
  }

  private static void dropAttempts(HeldJob job, Predicate<TaskAttemptId> filter) {
    job.running.keySet().removeIf(filter);
    job.merges.keySet().removeIf(filter);
    job.outputs.keySet().removeIf(filter);
  }

  private void startTask(HeldJob job, TaskAssignment task) {
    TaskAttemptId attempt = task.attemptId();
    cluster.checker.recordAttempt(attempt);
    if (!job.stages.containsKey(attempt.stageId()) || lacksMapLocations(job, task)) {
      // Another coordinator can release an ended job before its driver learns of the end.
      InvariantChecker.check(
          cluster.checker.state.getJobs().hasEnded(attempt.jobId()),
          "a task of a running job has no stage definition or map locations",
          attempt);
      return;
    }
    int partitionCount =
        task.range().isIntermediate() ? 1 : job.stages.get(attempt.stageId()).partitionCount();
    Map<Integer, MapLocations> locations = Map.copyOf(job.locations);
    job.running.put(attempt, task.range());
    process.schedule(
        cluster.taskMillis.applyAsLong(attempt) * (isSlowedDown.test(attempt) ? slowdownFactor : 1),
        () -> {
          if (job.running.remove(attempt) != null) {
            try {
              Output output =
                  runTask(task.decodeScans(splits -> splits), partitionCount, locations);
              job.outputs.put(attempt, output);
              output
                  .freedPartitions()
                  .or(job.freedPartitions.getOrDefault(attempt.stageId(), new BitSet()));
              job.channel.send(output.event());
            } catch (TaskFailureException e) {
              job.channel.send(new WorkerEvent.TaskFailed(attempt, e.failure));
            }
          }
        });
  }

  private static boolean lacksMapLocations(HeldJob job, TaskAssignment task) {
    return task.inputs().values().stream()
        .anyMatch(
            input ->
                input instanceof TaskInput.Shuffle shuffle
                    && !job.locations.containsKey(shuffle.stageId()));
  }

  private Output runTask(
      TaskAssignment task, int partitionCount, Map<Integer, MapLocations> locations) {
    TaskAttemptId attempt = task.attemptId();
    List<Long> inputRows = new ArrayList<>();
    List<Long> broadcastRows = new ArrayList<>();
    for (TaskInput input : task.inputs().values()) {
      if (input instanceof TaskInput.Scan scan) {
        scan.splits().forEach(split -> inputRows.addAll(readSplit(scan, split)));
      } else if (input instanceof TaskInput.Copy copy) {
        inputRows.addAll(fetchCopiedRows(copy));
      } else if (input instanceof TaskInput.Merged merged) {
        inputRows.addAll(fetchMergedRows(merged));
      } else if (input instanceof TaskInput.Shuffle shuffle) {
        (shuffle.isBroadcast() ? broadcastRows : inputRows)
            .addAll(fetchRows(attempt.jobId(), shuffle, locations.get(shuffle.stageId())));
      }
    }
    if (cluster.continuations.chooseAbandonment(task) instanceof TaskFailure failure) {
      throw new TaskFailureException(failure);
    }
    if (task.phaseOutputs() != null && !task.phaseOutputs().isEmpty()) {
      inputRows.clear();
      inputRows.addAll(fetchPhaseRows(attempt, task.phaseOutputs().values().iterator().next()));
    }
    InputCoverage coverage =
        cluster
            .continuations
            .chooseCoverage(task, inputRows)
            .withIntervalCount(cluster.continuations.drawIntervalCount());
    List<Long> selectedRows = cluster.continuations.selectRows(task, coverage, inputRows);
    boolean isIntermediate = task.range().isIntermediate();
    boolean isShared =
        jobs.get(attempt.jobId()).stages.get(attempt.stageId()).encodedStage().length > 0;
    List<Long> rows =
        isIntermediate || task.inputs().get(TaskInput.Copy.LEAF_ID) instanceof TaskInput.Copy
            ? selectedRows
            : ModelJobs.transformRows(isShared ? 0 : attempt.jobId(), selectedRows, broadcastRows);
    if (getSpillBytes() + rows.size() * ROW_BYTES > spillBudgetBytes) {
      throw new TaskFailureException(new TaskFailure.DiskFull("spill budget exceeded"));
    }
    if (isSmall && attempt.stageId() == ModelJobs.WRITE_STAGE) {
      throw new TaskFailureException(
          new TaskFailure.UserError(ErrorCode.LIMIT_EXCEEDED, "a row is too large"));
    }
    // A task can start before the first heartbeat of a restarted worker has reported its disk.
    if (diskBytes == 0 && attempt.stageId() == ModelJobs.WRITE_STAGE) {
      throw new TaskFailureException(new TaskFailure.DiskFull("the disk is full"));
    }
    long[] partitionBytes = new long[partitionCount];
    rows.forEach(row -> partitionBytes[Math.floorMod(row, partitionCount)] += ROW_BYTES);
    List<WrittenBlock> blocks =
        attempt.stageId() == ModelJobs.WRITE_STAGE && !isIntermediate
            ? List.of(writeReplicas(task, rows))
            : List.of();
    return new Output(
        rows,
        partitionCount,
        StubMessages.createSuccess(
            attempt,
            partitionBytes,
            blocks,
            coverage,
            cluster.isMemoryShort ? 20 : 1,
            cluster.taskCpuNanos.applyAsLong(attempt)),
        new BitSet());
  }

  private List<Long> fetchCopiedRows(TaskInput.Copy copy) {
    TaskAttemptId first = copy.outputs().getFirst();
    try {
      List<Long> rows =
          fetchRows(
              first.jobId(),
              new TaskInput.Shuffle(
                  first.stageId(), 0, copy.partitionCount(), 0, Integer.MAX_VALUE, false),
              new MapLocations(
                  copy.workers(),
                  copy.outputs().stream().mapToInt(TaskAttemptId::taskIndex).toArray(),
                  IntStream.range(0, copy.outputs().size()).toArray(),
                  copy.outputs().stream().mapToLong(TaskAttemptId::attempt).toArray()));
      cluster.copiedTaskCount++;
      return rows;
    } catch (TaskFailureException lost) {
      throw new TaskFailureException(
          new TaskFailure.Abandoned(TaskFailure.Abandoned.Reason.SOURCE_LOST));
    }
  }

  private List<Long> fetchPhaseRows(TaskAttemptId reader, PhaseOutput output) {
    int partCount = output.attempts().length;
    return fetchRows(
        reader.jobId(),
        new TaskInput.Shuffle(reader.stageId(), 0, 1, 0, Integer.MAX_VALUE, false),
        new MapLocations(
            output.workers(),
            IntStream.range(0, partCount).map(_ -> reader.taskIndex()).toArray(),
            IntStream.range(0, partCount).toArray(),
            output.attempts()));
  }

  private List<Long> readSplit(TaskInput.Scan scan, ScanSplit split) {
    BlockId blockId = BlockId.parseLocation(split.file().location());
    if (blockId == null) {
      int index = ModelJobs.parseSourceIndex(split.file());
      cluster.sourceReaderHosts.put(index, failureDomain);
      return ModelJobs.generateSourceRows(index);
    }
    cluster.racks.recordRead(this, scan.replicas().get(blockId));
    return scan.replicas().get(blockId).stream()
        .map(cluster::getWorker)
        .filter(this::canCall)
        .filter(worker -> !worker.isQuarantined)
        .map(worker -> worker.disk.get(blockId))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow(
            () ->
                new TaskFailureException(
                    new TaskFailure.ReplicaUnavailable("no readable replica")));
  }

  private List<Long> fetchRows(long jobId, TaskInput.Shuffle shuffle, MapLocations locations) {
    List<Long> rows = new ArrayList<>();
    for (int map = locations.findFirstOutput(shuffle.firstMap());
        map < locations.findFirstOutput(shuffle.endMap());
        map++) {
      SimulatedWorker source =
          cluster.getWorker(locations.workers().get(locations.workerIndexes()[map]));
      TaskAttemptId attempt =
          new TaskAttemptId(
              jobId, shuffle.stageId(), locations.taskIndexes()[map], locations.attempts()[map]);
      cluster.fetchCount++;
      cluster.localFetchCount += source.equals(this) ? 1 : 0;
      HeldJob job = source.jobs.get(jobId);
      Output output = job == null ? null : job.outputs.get(attempt);
      if (output == null
          || !canCall(source)
          || !(output.event().coverage().range().isIntermediate()
              || output
                  .freedPartitions()
                  .get(shuffle.firstPartition(), shuffle.endPartition())
                  .isEmpty())) {
        cluster.missingOutputCount += output == null ? 1 : 0;
        throw new TaskFailureException(
            new TaskFailure.InputLost(
                source.id, List.of(attempt), !canCall(source), "fetch failed"));
      }
      for (long row : output.rows()) {
        int partition = Math.floorMod(row, output.partitionCount());
        if (partition >= shuffle.firstPartition() && partition < shuffle.endPartition()) {
          rows.add(row);
        }
      }
    }
    return rows;
  }

  private Merge findReachableMerge(MergeTarget target) {
    SimulatedWorker merger = cluster.getWorker(target.worker());
    HeldJob job = merger.jobs.get(target.outputId().jobId());
    return job == null || !canCall(merger) ? null : job.merges.get(target.outputId());
  }

  private void pushRows(
      HeldJob job, WorkerCommand.PushOutputs push, MergeTarget target, SimulatedChannel channel) {
    Merge merge = findReachableMerge(target);
    for (int index = 0; index < push.attempts().length; index++) {
      Output output =
          job.outputs.get(
              new TaskAttemptId(
                  push.jobId(),
                  target.outputId().stageId(),
                  push.taskIndexes()[index],
                  push.attempts()[index]));
      if (merge == null || output == null) {
        channel.send(new WorkerEvent.MergeEnded(target.outputId(), "push failed"));
        return;
      }
      for (long row : output.rows()) {
        int partition = Math.floorMod(row, output.partitionCount());
        if (partition >= target.firstPartition() && partition < target.endPartition()) {
          merge.rowsByPartition().computeIfAbsent(partition, _ -> new ArrayList<>()).add(row);
        }
      }
    }
    if (merge.sourceIndexes().add(push.sourceIndex())
        && merge.sourceIndexes().size() == merge.sourceCount()) {
      merge.channel().send(new WorkerEvent.MergeEnded(target.outputId(), null));
    }
  }

  private List<Long> fetchMergedRows(TaskInput.Merged input) {
    List<Long> rows = new ArrayList<>();
    for (MergeTarget target : input.merges()) {
      Merge merge = findReachableMerge(target);
      if (merge == null) {
        SimulatedWorker merger = cluster.getWorker(target.worker());
        throw new TaskFailureException(
            new TaskFailure.InputLost(
                merger.id, List.of(target.outputId()), !canCall(merger), "fetch failed"));
      }
      merge
          .rowsByPartition()
          .subMap(input.firstPartition(), input.endPartition())
          .values()
          .forEach(rows::addAll);
    }
    cluster.mergedReadCount++;
    return rows;
  }

  private WrittenBlock writeReplicas(TaskAssignment task, List<Long> rows) {
    BlockId blockId = new BlockId(task.attemptId(), 0);
    List<SimulatedWorker> replicas = new ArrayList<>(List.of(this));
    writeBlock(blockId, rows);
    if (!cluster.checker.isPublishing(blockId.getJobId())) {
      ownBlocks.add(blockId);
    }
    if (!task.replicaCandidates().isEmpty()) {
      List<SimulatedWorker> targets =
          task.replicaCandidates().stream()
              .map(cluster::getWorker)
              .filter(this::canCall)
              .limit(task.replicaCount())
              .toList();
      if (targets.isEmpty()) {
        throw new TaskFailureException(
            new TaskFailure.ReplicaUnavailable("no reachable candidate"));
      }
      targets.forEach(target -> target.writeBlock(blockId, rows));
      replicas.addAll(targets);
    }
    cluster.checker.recordBlock(blockId, rows, replicas);
    return new WrittenBlock(
        blockId,
        ROW_BYTES,
        rows.size(),
        Map.of(),
        replicas.stream().map(worker -> worker.id).toList());
  }

  private void writeBlock(BlockId blockId, List<Long> rows) {
    disk.put(blockId, rows);
    if (cluster.bug == ProtocolBug.REPORT_BEFORE_SYNC) {
      unsyncedBlocks.add(blockId);
      process.schedule(5_000, () -> unsyncedBlocks.remove(blockId));
    }
  }
}
