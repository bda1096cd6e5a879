package io.willow.coordinator.state;

import io.willow.spi.CommitLog;
import java.util.Map;

/**
 * A running job that may have changed a table outside the cluster. It cannot be cancelled, and may
 * end without a commit only after its connector has settled the attempt.
 *
 * @param isApplied whether the job has replaced its target's record, which is its commit
 */
public record PendingCommit(String connector, Map<String, String> intent, boolean isApplied) {
  /** See {@link CommitLog#UNFENCED}. */
  public boolean isUnfenced() {
    return intent.containsKey(CommitLog.UNFENCED);
  }
}
