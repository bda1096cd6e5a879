package io.willow.rpc.data;

import io.willow.rpc.transport.Connection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Finds the transfers of a {@link ConnectionPool} that wait for another host. Not thread-safe. */
public final class StallSampler {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final double MIN_BLOCKED_FRACTION = 0.8;

  /** A transfer whose thread waits this long for a carrier may only seem to be blocked. */
  private static final long MAX_SCHEDULING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Sample(Connection connection, Connection.Usage usage) {}

  private final ConnectionPool pool;
  private final Executor executor;
  private Map<ConnectionPool.Lease, Sample> samples = Map.of();
  private long sampledAtNanos = System.nanoTime();

  private CompletableFuture<Long> schedulingDelay = CompletableFuture.completedFuture(0L);
  private boolean wasDelayed;

  /** {@code executor} starts threads like those of the transfers. */
  public StallSampler(ConnectionPool pool, Executor executor) {
    this.pool = pool;
    this.executor = executor;
  }

  /**
   * Returns, by host, the bytes per second of the transfers that were blocked for most of the time
   * since the last sample. Returns none if that was less than half a second ago, or if this process
   * was too busy to tell.
   */
  public Map<String, Long> sampleStalls() {
    probeScheduler();
    long intervalNanos = System.nanoTime() - sampledAtNanos;
    if (intervalNanos < MIN_INTERVAL_NANOS) {
      return Map.of();
    }
    sampledAtNanos += intervalNanos;
    Map<ConnectionPool.Lease, Sample> previousSamples = samples;
    samples = new HashMap<>();
    Map<String, Long> bytesPerSecondByHost = new HashMap<>();
    for (ConnectionPool.Lease lease : pool.getLeases()) {
      if (!(lease.getConnection() instanceof Connection connection) || connection.isWithinHost()) {
        continue;
      }
      Connection.Usage usage = connection.getUsage();
      samples.put(lease, new Sample(connection, usage));
      if (previousSamples.get(lease) instanceof Sample previous
          && previous.connection.equals(connection)) {
        Connection.Usage added = usage.minus(previous.usage);
        // A read that receives nothing may wait for the peer's disk, as for a replica's sync.
        long blockedNanos = added.writeNanos() + (added.readBytes() > 0 ? added.readNanos() : 0);
        if (blockedNanos - added.cipherNanos() >= MIN_BLOCKED_FRACTION * intervalNanos) {
          bytesPerSecondByHost.merge(
              lease.getWorker().host(),
              (long) ((added.readBytes() + added.writtenBytes()) * 1e9 / intervalNanos),
              Long::sum);
        }
      }
    }
    boolean isReliable = !wasDelayed;
    wasDelayed = false;
    return isReliable ? bytesPerSecondByHost : Map.of();
  }

  private void probeScheduler() {
    wasDelayed |= schedulingDelay.getNow(Long.MAX_VALUE) > MAX_SCHEDULING_DELAY_NANOS;
    if (schedulingDelay.isDone() && pool.getLeases().iterator().hasNext()) {
      long startNanos = System.nanoTime();
      schedulingDelay =
          CompletableFuture.supplyAsync(() -> System.nanoTime() - startNanos, executor);
    }
  }
}
