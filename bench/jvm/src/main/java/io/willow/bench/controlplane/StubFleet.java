package io.willow.bench.controlplane;

import static java.util.Objects.requireNonNull;

import io.willow.rpc.CoordinatorAddress;
import io.willow.rpc.NodeConfig;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.PartitionSizes;
import io.willow.rpc.transport.Transport;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The stub workers of one benchmark run, and what they observe. */
final class StubFleet implements AutoCloseable {
  /** {@code refillNanos} is sorted: the time from a task's end until its slot had a new task. */
  record Interval(long startCount, long[] refillNanos) {
    static Interval mergeIntervals(List<Interval> intervals) {
      return new Interval(
          intervals.stream().mapToLong(Interval::startCount).sum(),
          intervals.stream()
              .flatMapToLong(interval -> Arrays.stream(interval.refillNanos))
              .sorted()
              .toArray());
    }

    double getRefillMillis(double quantile) {
      return refillNanos.length == 0
          ? 0
          : refillNanos[(int) (quantile * (refillNanos.length - 1))] / 1e6;
    }
  }

  /** Tasks beyond {@code maxExecutingTaskCount} wait in the worker's queue. */
  record WorkerSize(int coreCount, int slotCount, long poolBytes, int maxExecutingTaskCount) {
    WorkerSize(int coreCount, int slotCount, long poolBytes) {
      this(coreCount, slotCount, poolBytes, Integer.MAX_VALUE);
    }
  }

  /** Tasks share this many samples of their partition sizes, which take a while to compute. */
  private static final int SAMPLE_COUNT = 997;

  private final Map<List<Integer>, PartitionSizes> sizeSamples = new ConcurrentHashMap<>();
  private final Transport transport;
  private final long meanTaskMillis;
  private final Map<String, StubWorker> workers = new HashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(4, Thread.ofPlatform().daemon().factory());
  private LongStream.Builder refillNanos = LongStream.builder();
  private long startCount;
  private long finishedTaskMillis;

  /** With a {@code rackCount} of 0 the workers share a host, and otherwise each has its own. */
  StubFleet(NodeConfig config, int workerCount, int rackCount, WorkerSize size, long meanTaskMillis)
      throws IOException {
    this.meanTaskMillis = meanTaskMillis;
    transport = Transport.create(config);
    for (int index = 0; index < workerCount; index++) {
      String id = "stub-" + index;
      String host =
          rackCount == 0 ? "127.0.0.1" : "127.1.%d.%d".formatted(index / 256, index % 256);
      String rack = rackCount == 0 ? null : "rack-" + index % rackCount;
      workers.put(id, new StubWorker(this, new WorkerAddress(id, host, 0), rack, size));
    }
    for (StubWorker worker : workers.values()) {
      for (CoordinatorAddress coordinator : config.coordinators()) {
        worker.connect(transport.connect(coordinator.host(), coordinator.rpcPort()));
      }
    }
  }

  StubWorker getWorker(String id) {
    return requireNonNull(workers.get(id));
  }

  PartitionSizes getUniformSizes(int partitionCount, long totalBytes, int taskIndex) {
    return sizeSamples.computeIfAbsent(
        List.of(partitionCount, taskIndex % SAMPLE_COUNT),
        _ -> {
          long[] partitionBytes = new long[partitionCount];
          Arrays.fill(partitionBytes, totalBytes / partitionCount);
          return PartitionSizes.summarize(partitionBytes, taskIndex);
        });
  }

  long drawTaskMillis() {
    return (long) (meanTaskMillis * ThreadLocalRandom.current().nextDouble(0.1, 1.9));
  }

  void schedule(long delayMillis, Runnable action) {
    var _ = timer.schedule(action, delayMillis, TimeUnit.MILLISECONDS);
  }

  int countRunningTasks() {
    return workers.values().stream().mapToInt(StubWorker::getTaskCount).sum();
  }

  synchronized void recordFinish(long taskMillis) {
    finishedTaskMillis += taskMillis;
  }

  /** Sums the drawn durations, so the time by which a stub's timer is late counts as idle. */
  synchronized long getFinishedTaskMillis() {
    return finishedTaskMillis;
  }

  synchronized void recordStart(@Nullable Long slotFreedNanos) {
    startCount++;
    if (slotFreedNanos != null) {
      refillNanos.add(System.nanoTime() - slotFreedNanos);
    }
  }

  /** Returns what was recorded since the previous call. */
  Interval endInterval() {
    Interval interval;
    synchronized (this) {
      interval = new Interval(startCount, refillNanos.build().toArray());
      startCount = 0;
      refillNanos = LongStream.builder();
    }
    Arrays.sort(interval.refillNanos());
    return interval;
  }

  @Override
  public void close() {
    transport.close();
  }
}
