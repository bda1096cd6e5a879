package io.willow.coordinator.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the attachments that the state uses, and replaces damaged or missing copies. A pass runs
 * periodically, and whenever the store starts to keep a mirror.
 */
record AttachmentScrubber(AttachmentStore store, CountDownLatch closed) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(AttachmentScrubber.class);
  private static final Duration PASS_INTERVAL = Duration.ofHours(1);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

  @Override
  public void run() {
    boolean wasMirrored = false;
    long passAtNanos = System.nanoTime() + PASS_INTERVAL.toNanos();
    long retryAtNanos = System.nanoTime();
    List<String> failedIds = new ArrayList<>();
    try {
      while (!closed.await(RaftNode.CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        boolean isMirrored = store.isMirrored();
        if ((isMirrored && !wasMirrored) || System.nanoTime() - passAtNanos >= 0) {
          failedIds = repairFiles(store.listUsedIds());
          passAtNanos = System.nanoTime() + PASS_INTERVAL.toNanos();
        } else if (!failedIds.isEmpty() && System.nanoTime() - retryAtNanos >= 0) {
          failedIds =
              repairFiles(store.listUsedIds().stream().filter(failedIds::contains).toList());
          retryAtNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
        }
        wasMirrored = isMirrored;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns those of {@code ids} that still have a damaged copy. */
  private List<String> repairFiles(List<String> ids) {
    List<String> failedIds = new ArrayList<>();
    for (String id : ids) {
      if (closed.getCount() == 0) {
        break;
      }
      try {
        store.repairFile(id);
      } catch (IOException e) {
        LOG.warn("Cannot repair the attachment {}: {}", id, e.toString());
        failedIds.add(id);
      }
    }
    return failedIds;
  }
}
