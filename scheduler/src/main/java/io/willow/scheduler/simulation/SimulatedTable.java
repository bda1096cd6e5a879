package io.willow.scheduler.simulation;

import io.willow.memory.arbiter.Account;
import io.willow.memory.arbiter.GrantResult;

/** A broadcast table that the tasks of one stage share on one worker, until it is revoked. */
final class SimulatedTable {
  /** A join table adds row headers and a hash index to the decoded rows. */
  private static final double TABLE_SIZE_FACTOR = 1.5;

  private final SimulatedWorker worker;
  private final Account account;
  private final long sizeBytes;

  SimulatedTable(SimulatedWorker worker, long decodedBytes) {
    this.worker = worker;
    sizeBytes = (long) (decodedBytes * TABLE_SIZE_FACTOR) + 1;
    account =
        worker.scheduler.openSharedAccount(
            "table", 0, () -> worker.events.scheduleEvent(0, this::serveRevocation));
  }

  /**
   * Returns false if the calling task has to spill its probe rows: the shared copy is refused, and
   * the task's own {@code spareBytes} do not hold the build rows and a private copy.
   */
  boolean tryLoad(long spareBytes) {
    return account.getRevocableBytes() > 0
        || account.hasPendingRequest()
        || worker.scheduler.request(account, sizeBytes, sizeBytes) != GrantResult.REFUSED
        || 2 * sizeBytes <= spareBytes;
  }

  private void serveRevocation() {
    if (account.getRevocationBytes() > 0) {
      worker.scheduler.release(account, account.getRevocableBytes());
    }
  }

  void close() {
    worker.scheduler.closeSharedAccount(account);
  }
}
