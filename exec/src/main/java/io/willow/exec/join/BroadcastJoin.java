package io.willow.exec.join;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.Batch;
import io.willow.columnar.row.RowSpool;
import io.willow.exec.Operator;
import io.willow.exec.hash.HashMemory;
import org.jspecify.annotations.Nullable;

/**
 * Probes a {@link SharedJoinTable}. While that table is unavailable, probe rows are spooled, and
 * joined at the end: with the shared table if it is back by then, and otherwise by a {@link
 * HybridJoin} within the task's own minimum.
 */
final class BroadcastJoin implements TableLease, AutoCloseable {
  /** The number of batches to spool between two attempts to attach. */
  private static final int ATTACH_INTERVAL = 64;

  private final JoinContext join;
  private final SharedJoinTable shared;
  private @Nullable JoinTable table;
  private boolean isBusy;
  private int spooledBatchCount;

  private BroadcastJoin(JoinContext join, SharedJoinTable shared) {
    this.join = join;
    this.shared = shared;
  }

  /** Runs the join. {@code build} may be produced any number of times. */
  static void run(JoinContext join, SharedJoinTable shared, Operator build, Operator probe) {
    HashMemory memory = join.memory();
    try (BroadcastJoin broadcast = new BroadcastJoin(join, shared);
        RowSpool spooledOnce = memory.createSpool(join.schema().getProbeLayout());
        RowSpool spooledTwice = memory.createSpool(join.schema().getProbeLayout())) {
      memory.table().setRevocable(_ -> broadcast.detachIfRevoked());
      broadcast.tryAttach(build);
      broadcast.joinOrSpool(probe, spooledOnce);
      RowSpool remaining = spooledOnce;
      if (spooledOnce.getRowCount() > 0 && broadcast.tryAttach(build)) {
        broadcast.joinOrSpool(memory.drain(spooledOnce), spooledTwice);
        remaining = spooledTwice;
      }
      if (remaining.getRowCount() > 0) {
        broadcast.unpinTable();
        HybridJoin.run(join, build, memory.drain(remaining));
      }
    }
  }

  private boolean tryAttach(Operator build) {
    if (table == null) {
      table = shared.tryAttach(join, build);
    }
    if (table == null) {
      shared.awaitLoad(join.getTask());
      table = shared.tryAttach(join, null);
    }
    return table != null;
  }

  private void joinOrSpool(Operator probe, RowSpool spool) {
    join.offerRuntimeFilter(probe, () -> table);
    probe.produce(batch -> addProbeRows(batch, spool));
    spool.unpinAll();
  }

  private void addProbeRows(Batch batch, RowSpool spool) {
    if (table == null && ++spooledBatchCount % ATTACH_INTERVAL == 0) {
      table = shared.tryAttach(join, null);
    }
    if (table == null) {
      spool.append(batch, join.getScratch());
      return;
    }
    isBusy = true;
    join.prober().joinCompletely(batch, this);
    isBusy = false;
    detachIfRevoked();
  }

  private void detachIfRevoked() {
    if (!isBusy && isRevoked()) {
      unpinTable();
    }
  }

  @Override
  public JoinTable getTable() {
    return requireNonNull(table);
  }

  @Override
  public boolean isRevoked() {
    return shared.isRevoked();
  }

  @Override
  public void unpinTable() {
    table = null;
    shared.detach(join);
  }

  @Override
  public void close() {
    unpinTable();
  }
}
