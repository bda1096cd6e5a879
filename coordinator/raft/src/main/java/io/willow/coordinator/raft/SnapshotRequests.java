package io.willow.coordinator.raft;

import java.io.IOException;
import org.apache.ratis.protocol.exceptions.TimeoutIOException;
import org.apache.ratis.util.function.CheckedRunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ratis never cancels the timer of a snapshot request. It fails whichever request is pending when
 * it fires, however recent, so a timeout shows no failure.
 */
final class SnapshotRequests {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotRequests.class);

  private SnapshotRequests() {}

  /** Repeats {@code request} after a timeout. Ratis itself logs a snapshot that fails. */
  static void sendRequest(CheckedRunnable<IOException> request) {
    while (true) {
      try {
        request.run();
        return;
      } catch (TimeoutIOException e) {
        LOG.debug("Repeating the request for a snapshot", e);
      } catch (IOException e) {
        LOG.warn("Cannot take a snapshot", e);
        return;
      }
    }
  }
}
