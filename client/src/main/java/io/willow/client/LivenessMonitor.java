package io.willow.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * Waits for a coordinator without a timeout, for as long as it answers probes. A frozen or
 * unreachable coordinator closes no connection, so only probes can end the wait.
 */
final class LivenessMonitor {
  private static final int PROBE_INTERVAL_MILLIS = 400;
  private static final int READ_AHEAD_BYTES = 256 << 10;

  /** Applies if no other coordinator answers; otherwise one failure is enough. */
  private static final int MAX_FAILURES_BEFORE_RESPONSE = 5;

  /** A partly read response cannot be repeated, so it outlasts a longer pause. */
  private static final int MAX_FAILURES_DURING_RESPONSE = 15;

  interface Probe {
    void checkLiveness() throws IOException;
  }

  private final Probe probe;
  private final int probeIntervalMillis;

  LivenessMonitor(Probe probe) {
    this(probe, PROBE_INTERVAL_MILLIS);
  }

  LivenessMonitor(Probe probe, int probeIntervalMillis) {
    this.probe = probe;
    this.probeIntervalMillis = probeIntervalMillis;
  }

  /**
   * Returns the stream of {@code opener}. This call and each read throw if the probes fail.
   *
   * @param canFailOver whether another coordinator answers
   */
  InputStream openStream(Callable<InputStream> opener, BooleanSupplier canFailOver)
      throws IOException {
    return new MonitoredStream(
        awaitResult(
            startCall(opener),
            failureCount ->
                failureCount >= MAX_FAILURES_BEFORE_RESPONSE || canFailOver.getAsBoolean()));
  }

  private static <T> Future<T> startCall(Callable<T> call) {
    return ClientThreads.EXECUTOR.submit(call);
  }

  private <T> T awaitResult(Future<T> call, IntPredicate isFailureCountFatal) throws IOException {
    try {
      for (int failureCount = 0; ; ) {
        try {
          return call.get(probeIntervalMillis, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          failureCount = isLive() ? 0 : failureCount + 1;
          if (failureCount > 0 && isFailureCountFatal.test(failureCount) && !call.isDone()) {
            throw new IOException("the coordinator stopped responding", e);
          }
        }
      }
    } catch (ExecutionException e) {
      throw ClientThreads.unwrapFailure(e);
    } catch (CancellationException e) {
      throw new IOException("the response is closed", e);
    } catch (InterruptedException e) {
      throw ClientThreads.restoreInterrupt();
    } finally {
      call.cancel(true);
    }
  }

  private boolean isLive() {
    try {
      probe.checkLiveness();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private final class MonitoredStream extends InputStream {
    private final InputStream source;
    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private volatile Future<byte[]> nextChunk;

    MonitoredStream(InputStream source) {
      this.source = source;
      nextChunk = startCall(() -> source.readNBytes(READ_AHEAD_BYTES));
    }

    /** Returns false at the end of the stream. */
    private boolean fillChunk() throws IOException {
      if (!chunk.hasRemaining()) {
        try {
          chunk =
              ByteBuffer.wrap(
                  awaitResult(nextChunk, count -> count >= MAX_FAILURES_DURING_RESPONSE));
        } catch (InterruptedIOException e) {
          throw e;
        } catch (IOException e) {
          throw new IOException("the coordinator's response is incomplete: " + e.getMessage(), e);
        }
        if (chunk.hasRemaining()) {
          nextChunk = startCall(() -> source.readNBytes(READ_AHEAD_BYTES));
        }
      }
      return chunk.hasRemaining();
    }

    @Override
    public int read() throws IOException {
      return fillChunk() ? Byte.toUnsignedInt(chunk.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (length > 0 && !fillChunk()) {
        return -1;
      }
      int count = Math.min(length, chunk.remaining());
      chunk.get(target, offset, count);
      return count;
    }

    @Override
    public void close() throws IOException {
      nextChunk.cancel(true);
      // Closing waits for a read in progress, which a frozen coordinator would never complete.
      var unused =
          startCall(
              () -> {
                source.close();
                return true;
              });
    }
  }
}
