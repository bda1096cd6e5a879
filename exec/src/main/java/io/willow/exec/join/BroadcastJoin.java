package io.willow.exec.join;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.Batch;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.Operator;
import io.willow.exec.hash.HashMemory;
import org.jspecify.annotations.Nullable;

/**
 * Probes a {@link SharedJoinTable}. While that table is unavailable, probe rows are buffered, and
 * joined at the end: with the shared table if it is back by then, and otherwise by a {@link
 * HybridJoin} within the task's own minimum.
 */
final class BroadcastJoin implements TableLease, AutoCloseable {
  /** The number of batches to buffer between two attempts to attach. */
  private static final int ATTACH_INTERVAL = 64;

  private final JoinContext join;
  private final SharedJoinTable shared;
  private @Nullable JoinTable table;
  private boolean isBusy;
  private int bufferedBatchCount;

  private BroadcastJoin(JoinContext join, SharedJoinTable shared) {
    this.join = join;
    this.shared = shared;
  }

  /** Runs the join. {@code build} may be produced any number of times. */
  static void run(JoinContext join, SharedJoinTable shared, Operator build, Operator probe) {
    HashMemory memory = join.memory();
    try (BroadcastJoin broadcast = new BroadcastJoin(join, shared);
        SpillableRowBuffer bufferedOnce = memory.createBuffer(join.schema().getProbeLayout());
        SpillableRowBuffer bufferedTwice = memory.createBuffer(join.schema().getProbeLayout())) {
      memory.table().setRevocable(_ -> broadcast.detachIfRevoked());
      broadcast.tryAttach(build);
      broadcast.joinOrBuffer(probe, bufferedOnce);
      SpillableRowBuffer remaining = bufferedOnce;
      if (bufferedOnce.getRowCount() > 0 && broadcast.tryAttach(build)) {
        broadcast.joinOrBuffer(memory.drain(bufferedOnce), bufferedTwice);
        remaining = bufferedTwice;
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

  private void joinOrBuffer(Operator probe, SpillableRowBuffer buffer) {
    join.offerRuntimeFilter(probe, () -> table);
    probe.produce(batch -> addProbeRows(batch, buffer));
    buffer.unpinAll();
  }

  private void addProbeRows(Batch batch, SpillableRowBuffer buffer) {
    if (table == null && ++bufferedBatchCount % ATTACH_INTERVAL == 0) {
      table = shared.tryAttach(join, null);
    }
    if (table == null) {
      buffer.append(batch, join.getScratch());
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
