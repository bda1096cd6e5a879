package io.willow.exec.join;

import static io.willow.memory.NativeMemory.putByte;

import io.willow.columnar.Batch;
import io.willow.columnar.DataType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.SpillableRowBuffer;
import io.willow.exec.Operator;
import io.willow.exec.hash.HashMemory;
import io.willow.exec.hash.KeyHashes;
import io.willow.exec.hash.SpillPartitions;
import io.willow.memory.Scratch;

/**
 * One pass of a hybrid hash join.
 *
 * <p>Build rows go to one table until its memory is refused or revoked, and from then on to
 * partitions. Before probing, and again whenever enough probe rows have been spilled to pay for it,
 * as many partitions as fit are moved back into the table. A probe row is spilled exactly if its
 * build partition is. The spilled pairs of partitions are joined last, each by a further pass, or
 * by a {@link BlockNestedLoopJoin} where partitioning does not help.
 */
final class HybridJoin implements TableLease, AutoCloseable {
  /** A partition with more than this share of a pass's bytes is dominated by one key. */
  private static final double UNSPLITTABLE_SHARE = 0.9;

  private static final int MIN_RELOAD_INTERVAL_ROWS = 8 * Batch.MAX_ROWS;

  private final JoinContext join;
  private final JoinSchema schema;
  private final HashMemory memory;
  private final Scratch scratch;
  private final int level;
  private final long inputBytes;
  private final JoinTable table;
  private final SpillPartitions buildPartitions;
  private final SpillPartitions probePartitions;
  private boolean isTableOpen = true;

  private boolean isBusy;
  private boolean isRevoked;

  private long rowsSpilledSinceReload;

  private HybridJoin(JoinContext join, int level, long inputBytes) {
    this.join = join;
    this.schema = join.schema();
    this.memory = join.memory();
    this.scratch = join.getScratch();
    this.level = level;
    this.inputBytes = inputBytes;
    this.table = join.createTable();
    this.buildPartitions = new SpillPartitions(schema.getBuildLayout(), level, memory);
    this.probePartitions = new SpillPartitions(schema.getProbeLayout(), level, memory);
  }

  static void run(JoinContext join, Operator build, Operator probe) {
    run(join, build, probe, 0, Long.MAX_VALUE);
  }

  /** Joins inputs of {@code inputBytes} in total that were partitioned {@code level} times. */
  private static void run(
      JoinContext join, Operator build, Operator probe, int level, long inputBytes) {
    try (HybridJoin pass = new HybridJoin(join, level, inputBytes)) {
      pass.joinInputs(build, probe);
      pass.joinPartitions();
    }
  }

  private void joinInputs(Operator build, Operator probe) {
    memory.table().setRevocable(_ -> revoke());
    build.produce(this::addBuildRows);
    if (isTableOpen) {
      buildIndex();
    } else {
      reloadPartitions();
    }
    join.offerRuntimeFilter(probe, () -> buildPartitions.getNonEmptyMask() == 0 ? table : null);
    probe.produce(this::addProbeRows);
    // Rows that were spilled before their partition was reloaded must meet it before it is freed.

    for (int index = 0; index < SpillPartitions.COUNT; index++) {
      if (table.getRowCount() > 0 && buildPartitions.get(index).getRowCount() == 0) {
        try (SpillableRowBuffer partition = probePartitions.remove(index)) {
          memory.drain(partition).produce(this::addProbeRows);
        }
      }
    }
    if (schema.tracksBuildMatches()) {
      finishBuildRows();
    }
    table.close();
  }

  private void addBuildRows(Batch batch) {
    int appendedCount = isTableOpen ? table.tryAppend(batch, scratch) : 0;
    if (appendedCount < batch.rowCount()) {
      if (isTableOpen) {
        spillTable();
      }
      spillBuildRows(batch.slice(appendedCount, batch.rowCount() - appendedCount));
    }
  }

  private void spillBuildRows(Batch batch) {
    long mark = scratch.mark();
    buildPartitions.append(batch, KeyHashes.compute(schema.getBuildKeys(batch), scratch).values());
    scratch.release(mark);
  }

  private void spillTable() {
    isBusy = true;
    probePartitions.unpinAll();
    table.drain(memory, this::spillBuildRows);
    buildPartitions.unpinAll();
    isTableOpen = false;

    isRevoked = false;
    isBusy = false;
  }

  private void buildIndex() {
    isBusy = true;
    isTableOpen = false;
    if (table.getRowCount() > 0
        && !table.tryBuildIndex(memory, /* isCompact= */ false, this::isRevoked)) {
      spillTable();
    }
    isBusy = false;
  }

  /** Moves the build partitions for which memory is granted into the empty table. */
  private void reloadPartitions() {
    rowsSpilledSinceReload = 0;
    probePartitions.unpinAll();
    isTableOpen = true;
    for (int index = 0; index < SpillPartitions.COUNT && isTableOpen; index++) {
      SpillableRowBuffer candidate = buildPartitions.get(index);
      if (candidate.getRowCount() > 0 && tryReserveFor(candidate)) {
        try (SpillableRowBuffer partition = buildPartitions.remove(index)) {
          memory.drain(partition).produce(this::addBuildRows);
        }
      }
    }
    buildPartitions.unpinAll();
    buildIndex();
  }

  private boolean tryReserveFor(SpillableRowBuffer build) {
    long bytes = estimateTableBytes(build);
    return memory.table().pinnedBytes() + bytes <= getTableBudget()
        && memory.table().tryEnsureAvailable(bytes);
  }

  private long getTableBudget() {
    return Math.max(memory.table().reservedBytes(), join.getTask().estimateGrantableBytes());
  }

  /** Estimates the memory for adding {@code build} to the table and indexing it. */
  private long estimateTableBytes(SpillableRowBuffer build) {
    return build.getAllocatedBytes()
        + schema.getTableLayout().getHeaderBytes() * build.getRowCount()
        + memory.context().getPageBytes()
        + JoinTable.getIndexBytes(table.getRowCount() + build.getRowCount());
  }

  private void addProbeRows(Batch batch) {
    isBusy = true;
    long mark = scratch.mark();
    Batch resident = batch;
    int spilledPartitions = buildPartitions.getNonEmptyMask();
    if (spilledPartitions != 0) {
      resident = spillProbeRows(batch, spilledPartitions);
      rowsSpilledSinceReload += batch.rowCount() - resident.rowCount();
    }
    join.prober().joinCompletely(resident, this);
    scratch.release(mark);
    isBusy = false;
    if (isRevoked) {
      spillTable();
    } else if (isReloadDue()) {
      reloadPartitions();
    }
  }

  /**
   * Reloading needs the reader's reservation, so it waits while the probe rows come from a buffer.
   */
  private boolean isReloadDue() {
    return rowsSpilledSinceReload > MIN_RELOAD_INTERVAL_ROWS
        && table.getRowCount() == 0
        && rowsSpilledSinceReload > 2 * buildPartitions.getRowCount()
        && memory.reader().pinnedBytes() == 0;
  }

  /** Spills the rows that can match a spilled build partition, and returns the others. */
  private Batch spillProbeRows(Batch batch, int spilledPartitions) {
    Batch matchable = schema.selectMatchable(batch, schema.getProbeKeys(batch), scratch);
    long hashes = KeyHashes.compute(schema.getProbeKeys(matchable), scratch).values();
    long flags = scratch.allocateZeroed(batch.rowLimit());
    long spilledRows = scratch.allocate(4L * matchable.rowCount());
    int spilledCount = 0;
    for (int i = 0; i < matchable.rowCount(); i++) {
      int row = matchable.rowAt(i);
      int hash = Selection.get(hashes, i);
      int isSpilled = (spilledPartitions >>> KeyHashes.getPartition(hash, level)) & 1;
      putByte(flags + row, (byte) isSpilled);
      Selection.set(spilledRows, spilledCount, row);
      Selection.set(hashes, spilledCount, hash);
      spilledCount += isSpilled;
    }
    probePartitions.append(batch.withSelection(spilledRows, spilledCount), hashes);
    return Vectors.selectBoolean(Vector.flat(DataType.BOOLEAN, flags, 0), false, batch, scratch);
  }

  private void finishBuildRows() {
    isBusy = true;
    probePartitions.unpinAll();
    table.drain(
        memory,
        batch -> {
          if (isRevoked) {
            spillBuildRows(batch);
          } else {
            join.output().finishBuildRows(batch);
          }
        });
  }

  private void joinPartitions() {
    buildPartitions.unpinAll();
    probePartitions.unpinAll();
    for (int index = 0; index < SpillPartitions.COUNT; index++) {
      try (SpillableRowBuffer build = buildPartitions.get(index);
          SpillableRowBuffer probe = probePartitions.get(index)) {
        joinPartition(build, probe);
      }
    }
  }

  private void joinPartition(SpillableRowBuffer build, SpillableRowBuffer probe) {
    if (probe.getRowCount() == 0) {
      if (schema.tracksBuildMatches()) {
        memory.drain(build).produce(join.output()::finishBuildRows);
      }
      return;
    }
    long bytes = build.getAllocatedBytes() + probe.getAllocatedBytes();
    boolean isUnsplittable =
        level + 1 == KeyHashes.LEVEL_COUNT
            || schema.getBuildKeyColumns().length == 0
            || (double) bytes > UNSPLITTABLE_SHARE * (double) inputBytes;
    // Each further block reads the probe rows again; a further pass writes and reads both sides.
    long furtherBlockCount = estimateTableBytes(build) / getTableBudget();
    if (isUnsplittable
        || (furtherBlockCount > 0 && furtherBlockCount < bytes / probe.getAllocatedBytes())) {
      BlockNestedLoopJoin.run(join, build, probe);
    } else {
      run(join, memory.drain(build), memory.drain(probe), level + 1, bytes);
    }
  }

  private void revoke() {
    if (join.isAboveMinimum()) {
      isRevoked = true;
      if (!isBusy) {
        spillTable();
      }
    }
  }

  @Override
  public JoinTable getTable() {
    return table;
  }

  @Override
  public boolean isRevoked() {
    return isRevoked;
  }

  @Override
  public void close() {
    memory.table().setRevocable(_ -> {});
    table.close();
    buildPartitions.close();
    probePartitions.close();
  }
}
