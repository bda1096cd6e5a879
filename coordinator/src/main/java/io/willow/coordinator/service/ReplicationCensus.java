package io.willow.coordinator.service;

import io.willow.coordinator.leader.DomainCounter;
import io.willow.coordinator.runtime.ControlContext;
import io.willow.coordinator.state.ManifestCursor;
import java.util.BitSet;

/** The stored files with too few copies on available workers that are not draining. */
final class ReplicationCensus {
  private final ManifestCursor cursor = new ManifestCursor();
  private final BitSet workerIndexes = new BitSet();
  private long blockCount;

  /** Counts in steps, between which the event loop starts tasks. */
  static ReplicationCensus collect(ControlAccess access) {
    ReplicationCensus census = new ReplicationCensus();
    boolean hasMore = true;
    while (hasMore) {
      hasMore = access.call(control -> census.countNext(control.getContext()));
    }
    return census;
  }

  private boolean countNext(ControlContext context) {
    DomainCounter counter = DomainCounter.ofConfirmedCopies(context);
    int targetCount = context.state().getMembers().getTargetCopyCount();
    return cursor.visitNext(
        context.state().getCatalog().getBlocks(),
        manifest -> {
          for (int index = 0; index < manifest.getFileCount(); index++) {
            if (manifest.isReferenced(index)
                && counter.countDomains(manifest, index) < targetCount) {
              blockCount++;
              for (int slot = manifest.getReplicaCount(index) - 1; slot >= 0; slot--) {
                workerIndexes.set(manifest.getReplica(index, slot));
              }
            }
          }
        });
  }

  long getBlockCount() {
    return blockCount;
  }

  boolean hasBlockOnWorker(ControlContext context, String workerId) {
    return context.state().getCatalog().getBlocks().findWorkerIndex(workerId)
            instanceof Integer index
        && workerIndexes.get(index);
  }
}
