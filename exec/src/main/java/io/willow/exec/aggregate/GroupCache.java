package io.willow.exec.aggregate;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.Batch;
import io.willow.columnar.CopyKernels;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.row.LongArrays;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds groups without hashing when every key has few possible values: dictionary entries, booleans
 * or integers in a narrow range. The keys' codes combine into an index of an array of group
 * addresses, and only the first row with each index is looked up in the {@link GroupTable}.
 */
final class GroupCache implements AutoCloseable {
  private static final int MAX_ENTRY_COUNT = 1 << 18;

  /** The number of batches to wait after keys were found to have too many values. */
  private static final int RETRY_INTERVAL = 32;

  /** Marks an entry whose first row is being looked up. */
  private static final long PENDING = -1;

  private final GroupTable table;
  private final RunLookup runs;
  private final Reservation reservation;
  private final Scratch scratch;
  private final KeyDomain[] domains;
  private @Nullable Page page;
  private boolean isValid;
  private int skippedBatchCount;

  /** Rows seen minus entries cleared, which keeps clearing cheaper than the lookups it saves. */
  private long credit;

  GroupCache(GroupTable table, int keyCount, Reservation reservation, Scratch scratch) {
    this.table = table;
    this.runs = new RunLookup(table, scratch);
    this.reservation = reservation;
    this.scratch = scratch;
    this.domains = new KeyDomain[keyCount];
    Arrays.setAll(domains, _ -> new KeyDomain(MAX_ENTRY_COUNT, scratch));
  }

  /** Has the contract of {@link GroupTable#findGroups}. */
  boolean findGroups(Batch keys, long groups, boolean mayInsert) {
    if (keys.rowCount() > 0 && isConstant(keys)) {
      return findOneGroup(keys, groups, mayInsert);
    }
    credit = Math.min(credit + 2L * keys.rowCount(), 4L * MAX_ENTRY_COUNT);
    // An empty table goes first, so that the cache never takes the memory of the first group.
    if (!mayInsert || table.getGroupCount() == 0 || --skippedBatchCount >= 0) {
      return runs.findGroups(keys, groups, mayInsert);
    }
    skippedBatchCount = 0;
    long codes = scratch.allocate(4L * keys.rowCount());
    if (!(isValid && tryEncode(keys, codes)) && !(tryReset(keys) && tryEncode(keys, codes))) {
      return runs.findGroups(keys, groups, true);
    }
    long entries = requireNonNull(page).address();
    long selection = Selection.toArray(keys.selection());
    if (loadEntries(entries, codes, selection, keys.rowCount(), groups)) {
      return true;
    }
    boolean isComplete = fillEntries(keys, entries, codes, groups);
    loadEntries(entries, codes, selection, keys.rowCount(), groups);
    return isComplete;
  }

  private static boolean isConstant(Batch keys) {
    for (int key = 0; key < keys.columnCount(); key++) {
      if (!keys.column(key).isConstant()) {
        return false;
      }
    }
    return true;
  }

  private boolean findOneGroup(Batch keys, long groups, boolean mayInsert) {
    boolean isFound = table.findGroups(keys.slice(0, 1), groups, mayInsert);
    table.countOmittedRows(keys.rowCount() - 1);
    CopyKernels.scatter(
        PhysicalType.INT64,
        LongArrays.slice(groups, keys.rowAt(0)),
        Selection.ZEROS,
        keys.rowCount(),
        groups,
        Selection.toArray(keys.selection()));
    return isFound;
  }

  private boolean tryEncode(Batch keys, long codes) {
    NativeMemory.fill(codes, 4L * keys.rowCount(), (byte) 0);
    for (int key = 0; key < domains.length; key++) {
      if (!domains[key].tryAppendCodes(keys.column(key), keys, codes)) {
        return false;
      }
    }
    return true;
  }

  /** Fits the domains to {@code keys} and clears the entries. */
  private boolean tryReset(Batch keys) {
    isValid = false;
    long entryCount = 1;
    for (int key = 0; key < domains.length && entryCount <= MAX_ENTRY_COUNT; key++) {
      entryCount *= domains[key].fit(keys.column(key), keys);
    }
    if (entryCount > Math.min(credit, MAX_ENTRY_COUNT) || !tryEnsurePage(8 * entryCount)) {
      skippedBatchCount = RETRY_INTERVAL;
      // Ranges that only lack credit are kept, or those of skewed keys would never converge.
      if (entryCount > MAX_ENTRY_COUNT) {
        Arrays.stream(domains).forEach(KeyDomain::clear);
      }
      return false;
    }
    credit -= entryCount;
    NativeMemory.fill(requireNonNull(page).address(), 8 * entryCount, (byte) 0);
    isValid = true;
    return true;
  }

  private boolean tryEnsurePage(long bytes) {
    if (page == null || page.sizeBytes() < bytes) {
      close();
      page = reservation.tryAllocate(bytes);
    }
    return page != null;
  }

  /** Returns whether every row's entry holds a group. */
  private static boolean loadEntries(
      long entries, long codes, long selection, int count, long groups) {
    long missing = 0;
    for (int i = 0; i < count; i++) {
      long group = LongArrays.get(entries, Selection.get(codes, i));
      LongArrays.set(groups, Selection.get(selection, i), group);
      missing |= group - 1;
    }
    return missing >= 0;
  }

  private boolean fillEntries(Batch keys, long entries, long codes, long groups) {
    long rows = scratch.allocate(4L * keys.rowCount());
    long missingCodes = scratch.allocate(4L * keys.rowCount());
    int count = 0;
    for (int i = 0; i < keys.rowCount(); i++) {
      int code = Selection.get(codes, i);
      if (LongArrays.get(entries, code) == 0) {
        LongArrays.set(entries, code, PENDING);
        Selection.set(missingCodes, count, code);
        Selection.set(rows, count++, keys.rowAt(i));
      }
    }
    boolean isComplete = table.findGroups(keys.withSelection(rows, count), groups, true);
    CopyKernels.scatter(PhysicalType.INT64, groups, rows, count, entries, missingCodes);
    return isComplete;
  }

  long getSizeBytes() {
    return page == null ? 0 : page.sizeBytes();
  }

  /** Forgets all groups and frees the entries. The cache may be used again. */
  @Override
  public void close() {
    if (page != null) {
      reservation.free(page);
      page = null;
    }
    isValid = false;
  }
}
