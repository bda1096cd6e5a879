package io.willow.coordinator.http;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.time.Duration;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Interrupts the current thread if the client of a completely read request closes its connection.
 * An HTTP/1.1 server does not read while it handles a request, so it would notice only on a write.
 */
final class DisconnectMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final Thread handlerThread = Thread.currentThread();
  private final EndPoint endPoint;
  private final Scheduler scheduler;

  @GuardedBy("this")
  private boolean isClosed;

  DisconnectMonitor(Request request) {
    endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    scheduler = request.getComponents().getScheduler();
    scheduler.schedule(this::pollConnection, POLL_INTERVAL);
  }

  private synchronized void pollConnection() {
    if (isClosed) {
      return;
    }
    if (probeConnection(endPoint)) {
      scheduler.schedule(this::pollConnection, POLL_INTERVAL);
    } else {

      handlerThread.interrupt();
    }
  }

  /**
   * Returns whether the client is connected. A request that is pipelined behind a POST cannot be
   * put back, so it ends the connection too.
   */
  static boolean probeConnection(EndPoint endPoint) {
    synchronized (endPoint) {
      try {
        if (endPoint.fill(BufferUtil.allocate(1)) == 0) {
          return true;
        }
      } catch (IOException _) {
        // The client has reset the connection.
      }
      endPoint.close();
      return false;
    }
  }

  /** Must be called on the monitored thread, whose interrupt status it clears. */
  @Override
  public synchronized void close() {
    isClosed = true;
    Thread.interrupted();
  }
}
