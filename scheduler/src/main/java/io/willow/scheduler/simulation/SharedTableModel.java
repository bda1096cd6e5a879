package io.willow.scheduler.simulation;

import io.willow.memory.arbiter.Account;
import io.willow.memory.arbiter.GrantResult;

/** A broadcast table that the tasks of one stage share on one worker, until it is revoked. */
final class SharedTableModel {
  private final WorkerModel worker;
  private final Account account;
  private final long sizeBytes;

  SharedTableModel(WorkerModel worker, long sizeBytes) {
    this.worker = worker;
    this.sizeBytes = sizeBytes;
    account =
        worker.scheduler.openSharedAccount(
            "table", 0, () -> worker.events.scheduleEvent(0, this::serveRevocation));
  }

  /** Returns false if the table does not fit, so that the calling task has to spill its join. */
  boolean tryLoad() {
    return account.revocableBytes() > 0
        || account.hasPendingRequest()
        || worker.scheduler.request(account, sizeBytes, sizeBytes) != GrantResult.REFUSED;
  }

  private void serveRevocation() {
    if (account.getRevocationBytes() > 0) {
      worker.scheduler.release(account, account.revocableBytes());
    }
  }

  void close() {
    worker.scheduler.closeSharedAccount(account);
  }
}
