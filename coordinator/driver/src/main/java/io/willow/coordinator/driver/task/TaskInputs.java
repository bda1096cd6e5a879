package io.willow.coordinator.driver.task;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.driver.preparation.PreparedStage;
import io.willow.coordinator.driver.stage.StageExecution;
import io.willow.coordinator.driver.stage.Task;
import io.willow.coordinator.membership.BlockLocator;
import io.willow.coordinator.membership.PlacementPolicy;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.format.table.FileCatalog;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.node.ExchangeSize;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.MergeTarget;
import io.willow.rpc.control.TaskInput;
import io.willow.scheduler.TaskSlice;
import io.willow.scheduler.WorkerSlots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates a task's slice into the input of each leaf of its stage. */
final class TaskInputs {
  /** A worker with this fraction of the best one's bytes of a scan is as good a choice. */
  private static final double MIN_RELATIVE_BYTES = 0.75;

  private final WorkerRegistry workers;
  private final BlockLocator locator;

  TaskInputs(WorkerRegistry workers, BlockLocator locator) {
    this.workers = workers;
    this.locator = locator;
  }

  Map<Integer, TaskInput> createInputs(StageExecution stage, TaskSlice slice) {
    Map<Integer, TaskInput> inputs = new TreeMap<>();
    int offset = 0;
    for (PreparedStage.Scan scan : stage.plan.scans()) {

      int first = slice instanceof TaskSlice.Splits range ? range.first() - offset : 0;
      int end = slice instanceof TaskSlice.Splits range ? range.end() - offset : 0;
      inputs.put(
          scan.nodeId(),
          scan.splits().hasStoredFiles()
              ? createStoredScan(scan.splits().decodeGroups(first, end))
              : new TaskInput.PagedScan(scan.splits().readGroups(first, end)));
      offset += scan.splits().getGroupCount();
    }
    for (int index = 0; index < stage.producers.size(); index++) {
      PreparedStage.Exchange exchange = stage.plan.exchanges().get(index);
      inputs.put(
          exchange.nodeId(),
          createShuffleInput(index, exchange, stage.producers.get(index), slice));
    }
    return inputs;
  }

  /** Returns a mutable map, as {@link #createInputs} does. */
  static Map<Integer, TaskInput> createCopyInputs(StageExecution source, int taskIndex) {
    List<Task.Output> outputs =
        source.getParts(taskIndex).stream().map(part -> requireNonNull(part.output)).toList();
    return new TreeMap<>(
        Map.of(
            TaskInput.Copy.LEAF_ID,
            new TaskInput.Copy(
                outputs.stream().map(Task.Output::id).toList(),
                outputs.stream().map(output -> output.worker().getInfo().address()).toList(),
                source.getPartitionCount())));
  }

  private TaskInput createStoredScan(List<ScanSplit> splits) {
    return new TaskInput.Scan(
        FileCatalog.mergeAdjacentSplits(splits, Long.MAX_VALUE), locateBlocks(splits));
  }

  private static TaskInput createShuffleInput(
      int exchangeIndex,
      PreparedStage.Exchange exchange,
      StageExecution producer,
      TaskSlice slice) {
    int partitionCount = producer.getPartitionCount();
    int mapCount = producer.getSliceCount();
    if (exchange.isBroadcast()) {
      return new TaskInput.Shuffle(exchange.stageId(), 0, partitionCount, 0, mapCount, true);
    }
    if (slice instanceof TaskSlice.Maps maps) {
      return maps.exchangeIndex() == exchangeIndex
          ? new TaskInput.Shuffle(
              exchange.stageId(),
              maps.firstPartition(),
              maps.endPartition(),
              maps.firstMap(),
              maps.endMap(),
              false)
          : new TaskInput.Shuffle(
              exchange.stageId(),
              maps.firstPartition(),
              maps.endPartition(),
              0,
              mapCount,
              maps.broadcastsOthers());
    }
    if (slice instanceof TaskSlice.Partitions range && range.first() < partitionCount) {
      return new TaskInput.Shuffle(
          exchange.stageId(),
          range.first(),
          Math.min(range.end(), partitionCount),
          0,
          mapCount,
          false);
    }
    return new TaskInput.Shuffle(exchange.stageId(), 0, 0, 0, 0, false);
  }

  /** Estimates the part that {@code slice} has of each partitioned exchange, by node ID. */
  static Map<Integer, ExchangeSize> estimateExchangeSizes(StageExecution stage, TaskSlice slice) {
    Map<Integer, ExchangeSize> sizes = new TreeMap<>();
    for (int index = 0; index < stage.producers.size(); index++) {
      PreparedStage.Exchange exchange = stage.plan.exchanges().get(index);
      StageExecution producer = stage.producers.get(index);
      long[] partitionBytes = producer.statistics.partitionBytes;
      double bytes =
          switch (slice) {
            case TaskSlice.Partitions range -> sumRange(partitionBytes, range.first(), range.end());
            case TaskSlice.Maps maps ->
                sumRange(partitionBytes, maps.firstPartition(), maps.endPartition())
                    * (maps.exchangeIndex() == index
                        ? (maps.endMap() - maps.firstMap()) / (double) producer.getSliceCount()
                        : 1);
            case TaskSlice.Splits _ -> 0;
          };
      double rowCount =
          bytes * producer.statistics.outputRows / Math.max(1, producer.statistics.outputBytes);
      sizes.put(exchange.nodeId(), new ExchangeSize((long) rowCount, (long) bytes));
    }
    return sizes;
  }

  private static double sumRange(long[] values, int first, int end) {
    return Arrays.stream(values, Math.min(first, values.length), Math.min(end, values.length))
        .sum();
  }

  /** Replicas are looked up for each attempt, because repair moves them while a job runs. */
  private Map<BlockId, List<WorkerAddress>> locateBlocks(List<ScanSplit> splits) {
    Map<BlockId, List<WorkerAddress>> replicas = new LinkedHashMap<>();
    for (ScanSplit split : splits) {
      BlockId blockId = BlockId.parseLocation(split.file().location());
      if (blockId != null) {
        replicas.computeIfAbsent(blockId, locator::locateBlock);
      }
    }
    return replicas;
  }

  /**
   * Lists the replicas in the order in which {@code reader} should try them: those in its rack
   * first. Otherwise the order depends on the reader, so that every copy of a hot file serves some.
   */
  TaskInput orderReplicas(TaskInput input, WorkerSession reader) {
    if (!(input instanceof TaskInput.Scan scan)) {
      return input;
    }
    Comparator<WorkerAddress> rackOrder =
        Comparator.comparing(
            address ->
                !(workers.findAvailable(address.id()) instanceof WorkerSession holder
                    && PlacementPolicy.isSameRack(holder, reader)));
    Map<BlockId, List<WorkerAddress>> replicas = new LinkedHashMap<>(scan.replicas());
    replicas.replaceAll(
        (_, holders) -> {
          List<WorkerAddress> ordered = new ArrayList<>(holders);
          Collections.rotate(ordered, reader.getId().hashCode());
          ordered.sort(rackOrder);
          return ordered;
        });
    return new TaskInput.Scan(scan.splits(), replicas);
  }

  /** Returns an input block that no available worker has, or null. */
  static @Nullable BlockId findUnavailableBlock(Map<Integer, TaskInput> inputs) {
    return getReplicas(inputs)
        .filter(entry -> entry.getValue().isEmpty())
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the workers that store most of the task's scanned bytes, its first map output, or its
   * merged input. A merger has connections to the others of its range.
   */
  List<WorkerSlots> findPreferredWorkers(
      StageExecution stage, TaskSlice slice, Map<Integer, TaskInput> inputs) {
    if (slice instanceof TaskSlice.Maps maps) {
      return List.of(
          requireNonNull(
                  stage
                      .producers
                      .get(maps.exchangeIndex())
                      .getParts(maps.firstMap())
                      .getFirst()
                      .output)
              .worker()
              .getSlots());
    }
    List<WorkerAddress> replicas = List.of();
    Map<WorkerAddress, Long> bytesByHolder = new LinkedHashMap<>();
    for (TaskInput input : inputs.values()) {
      if (input instanceof TaskInput.Merged merged) {
        replicas = merged.merges().stream().map(MergeTarget::worker).toList();
      } else if (input instanceof TaskInput.Copy copy) {
        replicas = copy.workers();
      } else if (input instanceof TaskInput.Scan scan && !scan.replicas().isEmpty()) {
        for (ScanSplit split : scan.splits()) {
          BlockId blockId = BlockId.parseLocation(split.file().location());
          if (blockId != null) {
            for (WorkerAddress holder : requireNonNull(scan.replicas().get(blockId))) {
              bytesByHolder.merge(holder, split.estimatedBytes(), Long::sum);
            }
          }
        }
      }
    }
    if (!bytesByHolder.isEmpty()) {
      long maxBytes = Collections.max(bytesByHolder.values());
      bytesByHolder.values().removeIf(bytes -> bytes < MIN_RELATIVE_BYTES * maxBytes);
      replicas = List.copyOf(bytesByHolder.keySet());
    }
    if (replicas.isEmpty() && slice instanceof TaskSlice.Splits range) {
      return findWorkersOnBlockHosts(stage, range);
    }
    return replicas.stream()
        .map(address -> workers.findAvailable(address.id()))
        .filter(Objects::nonNull)
        .map(WorkerSession::getSlots)
        .toList();
  }

  private List<WorkerSlots> findWorkersOnBlockHosts(StageExecution stage, TaskSlice.Splits range) {
    int offset = 0;
    for (PreparedStage.Scan scan : stage.plan.scans()) {
      List<WorkerSession> local =
          scan.splits().findHosts(range.first() - offset, range.end() - offset).stream()
              .flatMap(host -> workers.getTopology().getHostWorkers(host).stream())
              .toList();
      // If every worker is local, a preference would only override the job's affinity.
      if (!local.isEmpty() && local.size() < workers.getCapacity().workerCount()) {
        return local.stream().map(WorkerSession::getSlots).toList();
      }
      offset += scan.splits().getGroupCount();
    }
    return List.of();
  }

  private static Stream<Map.Entry<BlockId, List<WorkerAddress>>> getReplicas(
      Map<Integer, TaskInput> inputs) {
    return inputs.values().stream()
        .flatMap(
            input ->
                input instanceof TaskInput.Scan scan
                    ? scan.replicas().entrySet().stream()
                    : Stream.empty());
  }
}
