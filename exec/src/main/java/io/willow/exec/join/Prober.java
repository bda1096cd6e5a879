package io.willow.exec.join;

import static io.willow.memory.NativeMemory.getByte;
import static io.willow.memory.NativeMemory.getInt;
import static io.willow.memory.NativeMemory.putByte;
import static io.willow.memory.NativeMemory.putInt;

import io.willow.columnar.Batch;
import io.willow.columnar.CopyKernels;
import io.willow.columnar.DataType;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.columnar.row.LongArrays;
import io.willow.columnar.row.RowGather;
import io.willow.exec.hash.ArenaCursor;
import io.willow.exec.hash.HashMemory;
import io.willow.exec.hash.KeyMatcher;
import io.willow.exec.hash.RowArena;
import io.willow.exec.hash.TablePrefetcher;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Scratch;
import io.willow.plan.node.JoinType;
import io.willow.plan.node.PlanNode;
import org.jspecify.annotations.Nullable;

/**
 * Joins probe batches with a {@link JoinTable}, in rounds. Each round takes the next rows of every
 * unfinished chain as candidate pairs, and keeps those that pass the keys and the residual.
 *
 * <p>Probe rows that share a {@link HotChain} are joined first, with one build row at a time.
 *
 * <p>A hot key can make one batch last for minutes, so there is a safe point after each round. If
 * the table is revoked there, it is unpinned and the batch continues with one page at a time. Ids
 * descend along every chain, so one sweep from the last page to the first finishes all of them.
 */
final class Prober {
  /** A batch that ends within this many rounds postpones a revocation instead of sweeping. */
  private static final int MAX_POSTPONED_ROUNDS = 4;

  /** With fewer chains, a round of one step does not repay its fixed cost. */
  private static final int MIN_INTERLEAVED_CHAINS = 400;

  private final JoinSchema schema;
  private final JoinOutput output;
  private final HashMemory memory;
  private final Scratch scratch;
  private final KeyMatcher matcher;
  private final @Nullable Residual residual;
  private final TablePrefetcher prefetcher;
  private final int maxPairCount;
  private final boolean stopsAtFirstMatch;
  private final boolean unlinksMatchedRows;

  Prober(PlanNode.Join node, JoinSchema schema, JoinOutput output, HashMemory memory) {
    this.schema = schema;
    this.prefetcher = new TablePrefetcher(schema.getTableLayout());
    this.output = output;
    this.memory = memory;
    this.scratch = memory.context().getScratch();
    this.matcher = new KeyMatcher(schema.getTableLayout(), schema.getBuildKeyColumns(), scratch);
    this.residual = node.residual() == null ? null : new Residual(node.residual(), scratch);
    // Which pairs are skipped depends on the order of the rows, so it must not decide on an error.
    boolean maySkipPairs = !schema.emitsPairs() && !schema.canResidualFail();
    this.stopsAtFirstMatch = maySkipPairs && schema.tracksProbeMatches();
    this.unlinksMatchedRows = maySkipPairs && schema.tracksBuildMatches();
    this.maxPairCount =
        Math.min(
            RowGather.getMaxBatchRows(schema.getProbeLayout(), scratch),
            RowGather.getMaxBatchRows(schema.getTableLayout(), scratch));
  }

  /** Joins {@code probe} with a table that holds every build row that it can match. */
  void joinCompletely(Batch probe, TableLease lease) {
    long mark = scratch.mark();
    if (onlyTestsKeys(lease.getTable())) {
      joinByBitmap(probe, lease.getTable());
    } else {
      long matchFlags = scratch.allocateZeroed(probe.rowLimit());
      join(probe, lease, matchFlags);
      output.finishProbeRows(probe, matchFlags);
    }
    scratch.release(mark);
  }

  /** Returns whether the table's bitmap tells all that the output needs. */
  private boolean onlyTestsKeys(JoinTable table) {
    return table.hasBitmap()
        && residual == null
        && !schema.tracksBuildMatches()
        && (!schema.emitsPairs()
            || (schema.getType() == JoinType.INNER
                && !table.hasChains()
                && output.getBuildColumns().length == 0));
  }

  private void joinByBitmap(Batch probe, JoinTable table) {
    Batch candidates = table.selectCandidates(schema.getProbeKeys(probe), scratch);
    Batch matched = schema.selectMatchable(candidates, candidates, scratch);
    if (schema.emitsUnmatchedProbeRows()) {
      long matchFlags = scratch.allocateZeroed(probe.rowLimit());
      flagRows(Selection.toArray(matched.selection()), matched.rowCount(), matchFlags);
      output.finishProbeRows(probe, matchFlags);
    } else {
      output.emitProbeRows(probe.withSelection(matched.selection(), matched.rowCount()));
    }
  }

  private static void flagRows(long rows, int count, long flags) {
    for (int i = 0; i < count; i++) {
      putByte(flags + Selection.get(rows, i), (byte) 1);
    }
  }

  /** Emits the matching pairs, and sets {@code matchFlags[row]} of each matching probe row. */
  void join(Batch probe, TableLease lease, long matchFlags) {
    long mark = scratch.mark();
    Batch matchable = schema.selectMatchable(probe, schema.getProbeKeys(probe), scratch);
    new Traversal(matchable, lease.getTable(), matchFlags).run(lease);
    scratch.release(mark);
  }

  /** The position of each row of one probe batch in its chain. */
  private final class Traversal {
    private final Batch probe;
    private final Batch keys;
    private final JoinTable table;
    private final RowArena arena;
    private final long matchFlags;
    private final long chainRows;
    private final long chainIds;
    private final long pairProbeRows;
    private final long pairBuildRows;
    private boolean isExact;
    private TableColumns columns;
    private int chainCount;
    private int pairCount;

    Traversal(Batch probe, JoinTable table, long matchFlags) {
      this.probe = probe;
      this.keys = schema.getMatchableKeys(probe);
      this.table = table;
      this.arena = table.getArena();
      this.matchFlags = matchFlags;
      JoinTable.Chains chains = table.findChains(keys, scratch);
      this.chainRows = chains.keyRows();
      this.chainIds = chains.ids();
      this.isExact = chains.isExact();
      this.columns = table.getColumns();
      this.pairProbeRows = scratch.allocate(4L * maxPairCount);
      this.pairBuildRows = LongArrays.allocate(maxPairCount, scratch);
      this.chainCount = chains.count();
    }

    /** Compares each key with the head of its chain only, which stands for the whole chain. */
    private void verifyHeads() {
      long heads = LongArrays.allocate(chainCount, scratch);
      resolveRows(chainCount, heads);
      long mismatches = matcher.findMismatches(keys, chainRows, heads, chainCount);
      isExact = mismatches == 0;
    }

    void run(TableLease lease) {
      if (!isExact && table.hasChains() && !table.hasMixedChains()) {
        verifyHeads();
      }
      if (isExact && table.hasChains() && schema.emitsPairs() && !schema.tracksBuildMatches()) {
        joinHotChains(lease);
      }
      for (int round = 0; chainCount > 0; round++) {
        if (round >= MAX_POSTPONED_ROUNDS && lease.isRevoked()) {
          lease.unpinTable();
          sweepPages();
          return;
        }
        // Steps along one chain wait for each other, whereas steps of different chains overlap.
        int stepCount =
            table.hasChains() && chainCount < MIN_INTERLEAVED_CHAINS
                ? maxPairCount / chainCount
                : 1;
        if (stepCount > 1) {
          takeSteps(stepCount);
        } else {
          takeOneStep();
        }
        finishRound(stepCount <= 1);
      }
    }

    private void joinHotChains(TableLease lease) {
      while (!lease.isRevoked()) {
        long mark = scratch.mark();
        HotChain chain = HotChain.find(arena, chainIds, chainCount, maxPairCount, scratch);
        if (chain != null) {
          chain.setId(chainIds, followChain(chain, lease));
          chainCount = JoinTable.removeEndedChains(chainRows, chainIds, chainCount, chainRows);
        }
        scratch.release(mark);
        if (chain == null) {
          return;
        }
      }
    }

    /** Returns the id at which a revocation has stopped it, or 0 at the end of the chain. */
    private int followChain(HotChain chain, TableLease lease) {
      int count = chain.count();
      CopyKernels.gather(PhysicalType.INT32, chainRows, chain.positions(), count, pairProbeRows);
      Batch rows = Vectors.compact(probe.withSelection(pairProbeRows, count), scratch);
      Pairs pairs = new Pairs(rows, Selection.ALL, columns, pairBuildRows, count);
      long rowFlags = scratch.allocateZeroed(count);
      int id = chain.headId();
      while (id != 0 && !lease.isRevoked()) {
        long buildRow = arena.getAddress(id);
        LongArrays.set(pairBuildRows, 0, buildRow);
        long mark = scratch.mark();
        Batch matches = residual == null ? rows : residual.filterWithOneBuildRow(pairs);
        if (schema.tracksProbeMatches()) {
          flagRows(Selection.toArray(matches.selection()), matches.rowCount(), rowFlags);
        }
        if (matches.rowCount() > 0) {
          output.emitWithOneBuildRow(pairs, matches);
        }
        scratch.release(mark);
        id = getInt(buildRow);
        memory.context().task().safePoint();
      }
      if (schema.tracksProbeMatches()) {
        Batch matched =
            Vectors.selectBoolean(Vector.flat(DataType.BOOLEAN, rowFlags, 0), true, rows, scratch);
        for (int i = 0; i < matched.rowCount(); i++) {
          putByte(matchFlags + Selection.get(pairProbeRows, matched.rowAt(i)), (byte) 1);
        }
      }
      return id;
    }

    private void takeOneStep() {
      int count = Math.min(chainCount, maxPairCount);
      resolveRows(count, pairBuildRows);
      if (table.hasChains()) {
        advanceChains(count);
      } else {
        NativeMemory.fill(chainIds, 4L * count, (byte) 0);
      }
      NativeMemory.copy(chainRows, pairProbeRows, 4L * count);
      pairCount = count;
    }

    /** Comparing or gathering strings has branches, across which cache misses hardly overlap. */
    private void resolveRows(int count, long rows) {
      arena.resolveIds(chainIds, count, rows);
      if (arena.exceedsCache()
          && !schema.getTableLayout().isFixedWidth()
          && (!isExact || columns.gathersStrings(output.getBuildColumns()))) {
        prefetcher.prefetchRows(rows, count);
      }
    }

    private void advanceChains(int count) {
      long ids = chainIds;
      long rows = pairBuildRows;
      for (int i = 0; i < count; i++) {
        Selection.set(ids, i, findNextId(LongArrays.get(rows, i)));
      }
    }

    private void takeSteps(int stepCount) {
      int count = 0;
      for (int i = 0; i < chainCount; i++) {
        int probeRow = Selection.get(chainRows, i);
        int id = Selection.get(chainIds, i);
        for (int step = 0; step < stepCount && id != 0; step++) {
          long row = arena.getAddress(id);
          Selection.set(pairProbeRows, count, probeRow);
          LongArrays.set(pairBuildRows, count++, row);
          id = findNextId(row);
        }
        Selection.set(chainIds, i, id);
      }
      pairCount = count;
    }

    private int findNextId(long row) {
      return unlinksMatchedRows ? unlinkMatchedRows(row) : getInt(row);
    }

    /** Keeps a build-side semi or anti join linear when a key is hot on both sides. */
    private int unlinkMatchedRows(long row) {
      int flagOffset = schema.getMatchFlagOffset();
      int id = getInt(row);
      while (id != 0 && getByte(arena.getAddress(id) + flagOffset) != 0) {
        id = getInt(arena.getAddress(id));
      }
      putInt(row, id);
      return id;
    }

    private void sweepPages() {
      // The dictionaries go with the pins, which for a shared table another thread releases.
      columns = columns.withoutDictionaries();
      while (chainCount > 0) {
        int pageNumber = findLastPageNumber();
        Page page = arena.getPage(pageNumber);
        ArenaCursor.pinWithinMinimum(page, memory.table(), schema.tracksBuildMatches());
        try {
          while (takeStepsOnPage(pageNumber, page.address())) {
            finishRound(false);
          }
        } finally {
          memory.table().unpin(page);
        }
      }
    }

    private int findLastPageNumber() {
      int pageNumber = 0;
      for (int i = 0; i < chainCount; i++) {
        pageNumber = Math.max(pageNumber, arena.getPageNumber(Selection.get(chainIds, i)));
      }
      return pageNumber;
    }

    private boolean takeStepsOnPage(int pageNumber, long pageAddress) {
      pairCount = 0;
      for (int i = 0; i < chainCount && pairCount < maxPairCount; i++) {
        int id = Selection.get(chainIds, i);
        while (arena.getPageNumber(id) == pageNumber && pairCount < maxPairCount) {
          long row = pageAddress + arena.getOffset(id);
          Selection.set(pairProbeRows, pairCount, Selection.get(chainRows, i));
          LongArrays.set(pairBuildRows, pairCount++, row);
          id = getInt(row);
        }
        Selection.set(chainIds, i, id);
      }
      return pairCount > 0;
    }

    private void finishRound(boolean isAscending) {
      long mark = scratch.mark();
      if (!isExact) {
        removeMismatches(matcher.findMismatches(keys, pairProbeRows, pairBuildRows, pairCount));
      }
      if (residual != null && pairCount > 0) {
        keepPairs(residual.filter(getPairs()));
      }
      if (schema.tracksProbeMatches()) {
        flagRows(pairProbeRows, pairCount, matchFlags);
      }
      if (schema.tracksBuildMatches()) {
        flagBuildRows();
      }
      if (schema.emitsPairs() && pairCount > 0) {
        output.emitPairs(getPairs(), isAscending);
      }
      scratch.release(mark);
      if (stopsAtFirstMatch && table.hasChains()) {
        endMatchedChains();
      }
      boolean isLastRound = isAscending && !table.hasChains() && chainCount <= maxPairCount;
      chainCount =
          isLastRound ? 0 : JoinTable.removeEndedChains(chainRows, chainIds, chainCount, chainRows);
      memory.context().task().safePoint();
    }

    private Pairs getPairs() {
      return new Pairs(probe, pairProbeRows, columns, pairBuildRows, pairCount);
    }

    private void removeMismatches(long mismatches) {
      if (mismatches != 0) {
        Vector flags = Vector.flat(DataType.BOOLEAN, mismatches, 0);
        keepPairs(
            Vectors.selectBoolean(flags, false, new Batch(new Vector[0], pairCount), scratch));
      }
    }

    private void keepPairs(Batch selected) {
      pairCount = selected.rowCount();
      if (selected.hasSelection()) {
        // A selection ascends, so no element is overwritten before it is read.
        long pairs = selected.selection();
        CopyKernels.gather(PhysicalType.INT32, pairProbeRows, pairs, pairCount, pairProbeRows);
        CopyKernels.gather(PhysicalType.INT64, pairBuildRows, pairs, pairCount, pairBuildRows);
      }
    }

    private void flagBuildRows() {
      int flagOffset = schema.getMatchFlagOffset();
      for (int i = 0; i < pairCount; i++) {
        putByte(LongArrays.get(pairBuildRows, i) + flagOffset, (byte) 1);
      }
    }

    private void endMatchedChains() {
      for (int i = 0; i < chainCount; i++) {
        int keepMask = getByte(matchFlags + Selection.get(chainRows, i)) - 1;
        Selection.set(chainIds, i, Selection.get(chainIds, i) & keepMask);
      }
    }
  }
}
