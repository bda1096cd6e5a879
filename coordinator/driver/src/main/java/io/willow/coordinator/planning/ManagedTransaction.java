package io.willow.coordinator.planning;

import io.willow.coordinator.state.CatalogChange;
import io.willow.plan.file.TableTarget;
import io.willow.spi.Transaction;

/** A change that the entry which ends the job applies, so it needs no commit protocol. */
record ManagedTransaction(TableTarget getTarget, CatalogChange change) implements Transaction {
  ManagedTransaction(CatalogChange change) {
    this(TableTarget.STORE, change);
  }
}
