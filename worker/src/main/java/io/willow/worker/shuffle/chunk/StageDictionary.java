package io.willow.worker.shuffle.chunk;

import io.willow.columnar.Hashing;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.plan.sizing.ShuffleMinimums;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The repeated strings of one stage on one worker, which chunks refer to by 16-bit codes. A chunk
 * has too few rows for a dictionary of its own. Append-only and thread-safe.
 *
 * <p>Readers fetch the whole dictionary, so it grows only while that costs less than sending the
 * strings offered so far would. It also carries the stage's symbol tables.
 */
public final class StageDictionary {
  static final int PAGE_BYTES = ShuffleMinimums.DICTIONARY_BYTES;

  /** No entry has this code. */
  public static final int NO_CODE = 0;

  /**
   * An entry is at the offset {@code code * ALIGNMENT}.
   *
   * <pre>
   * entry = column (2) | index among the column's strings (2) | length (1) | string
   *       | TABLE_COLUMN (2) | padding (6) | symbol table
   * </pre>
   */
  static final int ALIGNMENT = 8;

  private static final int INDEX_OFFSET = 2;
  static final int LENGTH_OFFSET = 4;
  private static final int TABLE_COLUMN = 0xFFFF;
  private static final int TABLE_ENTRY_BYTES = ALIGNMENT + SymbolTable.STORED_BYTES;

  private static final int MAX_STRING_BYTES = 255;

  /** A linear-probing table of codes follows the entries. */
  private static final int SLOT_COUNT = 1 << 14;

  public static final int MAX_ENTRY_BYTES = PAGE_BYTES - Short.BYTES * SLOT_COUNT;

  private static final int MAX_STRING_ENTRY_BYTES =
      MAX_ENTRY_BYTES - StageSymbolTables.MAX_TABLE_COUNT * TABLE_ENTRY_BYTES;

  /** A smaller dictionary is not worth a request by each reader. */
  private static final int MIN_ENTRY_BYTES = 4096;

  /**
   * All fetches together carry at most this part of the offered strings. A symbol table leaves
   * about a sixth of them, and encoding with it costs as much again as sending those. See
   * journal/worker-cpu.md.
   */
  private static final int OFFERED_BYTES_PER_FETCHED_BYTE = 6;

  /** A column has this many entries beyond that limit, so that others cannot crowd out its few. */
  private static final int MIN_COLUMN_ENTRY_COUNT = 16;

  private final DictionaryRegistry registry;
  private final StageKey key;

  /** Tells this dictionary from that of an earlier run of the stage. Never 0. */
  private final int id = ThreadLocalRandom.current().nextInt() | 1;

  private final AtomicLong budgetBytes = new AtomicLong();
  private final AtomicLong offeredBytes = new AtomicLong();
  private volatile int fetchCount;
  private volatile @Nullable Page page;
  private volatile int usedBytes = ALIGNMENT;
  private final StageSymbolTables symbolTables;

  /** Whether no further string will be added, so that a miss needs no lock either. */
  private volatile boolean isFull;

  private final Map<Integer, Integer> entryCountsByColumn = new HashMap<>();
  private int entryCount;
  private int stringBytes;
  private volatile boolean isEmbedded;

  /** Guarded by the registry. */
  int referenceCount;

  StageDictionary(DictionaryRegistry registry, StageKey key) {
    this.registry = registry;
    this.key = key;
    this.symbolTables = new StageSymbolTables(this, registry.getRecentTables());
  }

  StageKey getKey() {
    return key;
  }

  public int getId() {
    return id;
  }

  public @Nullable Page getPage() {
    return page;
  }

  /** Returns the address of the entries, which never move, or 0 while there are none. */
  public long getAddress() {
    Page current = page;
    return current == null ? 0 : current.address();
  }

  public int getUsedBytes() {
    return usedBytes;
  }

  /** Lets the dictionary grow by {@code growthBytes} for strings of {@code totalBytes}. */
  public void addBudget(long totalBytes, long growthBytes) {
    offeredBytes.addAndGet(totalBytes);
    budgetBytes.addAndGet(growthBytes);
  }

  /** Returns the size of the strings offered so far, or 0 if more of them would make no room. */
  public long getGrowthBytes() {
    return isFull ? 0 : offeredBytes.get();
  }

  /** Sets how often the dictionary is expected to cross the network. */
  public void setFetchCount(int count) {
    fetchCount = count;
  }

  private boolean exceedsFetchLimit(int column) {
    return !isEmbedded
        && (long) stringBytes * fetchCount > offeredBytes.get() / OFFERED_BYTES_PER_FETCHED_BYTE
        && entryCountsByColumn.getOrDefault(column, 0) >= MIN_COLUMN_ENTRY_COUNT;
  }

  public boolean isWorthFetching() {
    return budgetBytes.get() >= MIN_ENTRY_BYTES;
  }

  public StageSymbolTables getSymbolTables() {
    return symbolTables;
  }

  /**
   * Returns the code of a new entry with the table's stored form. Needs {@link #tryAcquirePage}.
   */
  synchronized int addSymbolTable(SymbolTable table) {
    int offset = usedBytes;
    NativeMemory.putLong(getAddress() + offset, TABLE_COLUMN);
    table.writeStoredForm(getTableAddress(getAddress(), offset / ALIGNMENT));
    usedBytes = offset + TABLE_ENTRY_BYTES;
    return offset / ALIGNMENT;
  }

  private static long getEntryAddress(long entries, int code) {
    return entries + (long) code * ALIGNMENT;
  }

  static long getTableAddress(long entries, int code) {
    return getEntryAddress(entries, code) + ALIGNMENT;
  }

  static long getStringAddress(long entries, int code) {
    return getEntryAddress(entries, code) + LENGTH_OFFSET + 1;
  }

  static int getStringLength(long stringAddress) {
    return NativeMemory.getByte(stringAddress - 1) & 0xFF;
  }

  /** Returns the number of earlier strings of the same column. */
  static int getEntryIndex(long entries, int code) {
    return readUnsignedShort(getEntryAddress(entries, code) + INDEX_OFFSET);
  }

  private static int readUnsignedShort(long address) {
    return NativeMemory.getShort(address) & 0xFFFF;
  }

  @FunctionalInterface
  interface StringVisitor {
    void visitString(int column, int code);
  }

  static void forEachString(long entries, int usedBytes, StringVisitor visitor) {
    for (int offset = ALIGNMENT; offset < usedBytes; ) {
      int column = readUnsignedShort(entries + offset);
      int code = offset / ALIGNMENT;
      if (column == TABLE_COLUMN) {
        offset += TABLE_ENTRY_BYTES;
      } else {
        visitor.visitString(column, code);
        offset +=
            alignStringBytes(LENGTH_OFFSET + getStringLength(getStringAddress(entries, code)));
      }
    }
  }

  /** Returns the code of a string in {@code column}, or {@link #NO_CODE} if it has no room. */
  public int findOrAdd(int column, long data, int length) {
    if (length > MAX_STRING_BYTES || column >= TABLE_COLUMN) {
      return NO_CODE;
    }
    // Entries never change, and those below usedBytes are complete, so a hit needs no lock.
    int publishedBytes = usedBytes;
    int code =
        publishedBytes == ALIGNMENT ? NO_CODE : findCode(column, data, length, publishedBytes);
    return code <= NO_CODE && !isFull
        ? findOrAddUnderLock(column, data, length)
        : Math.max(code, NO_CODE);
  }

  private synchronized int findOrAddUnderLock(int column, long data, int length) {
    if (!tryAcquirePage()) {
      return NO_CODE;
    }
    int found = findCode(column, data, length, usedBytes);
    if (found > NO_CODE) {
      return found;
    }
    int end = usedBytes + alignStringBytes(LENGTH_OFFSET + length);
    isFull |= end > MAX_STRING_ENTRY_BYTES || entryCount >= SLOT_COUNT * 3 / 4;
    if (isFull || stringBytes > budgetBytes.get() || exceedsFetchLimit(column)) {
      return NO_CODE;
    }
    int code = usedBytes / ALIGNMENT;
    long entries = getAddress();
    long entry = getEntryAddress(entries, code);
    int index = entryCountsByColumn.merge(column, 1, Integer::sum) - 1;
    NativeMemory.putShort(entry, (short) column);
    NativeMemory.putShort(entry + INDEX_OFFSET, (short) index);
    NativeMemory.putByte(entry + LENGTH_OFFSET, (byte) length);
    NativeMemory.copy(data, getStringAddress(entries, code), length);
    NativeMemory.putShort(getSlotAddress(entries, ~found), (short) code);
    entryCount++;
    stringBytes += end - usedBytes;
    usedBytes = end;
    return code;
  }

  private static long getSlotAddress(long entries, int slot) {
    return entries + MAX_ENTRY_BYTES + (long) Short.BYTES * slot;
  }

  /**
   * Returns the string's code, or else the complement of the first slot that is empty or was filled
   * after the dictionary had {@code publishedBytes}.
   */
  private int findCode(int column, long data, int length, int publishedBytes) {
    long entries = getAddress();
    for (int slot = (int) Hashing.hashBytes(data, length) + 31 * column; ; slot++) {
      slot &= SLOT_COUNT - 1;
      int code = readUnsignedShort(getSlotAddress(entries, slot));
      if (code == NO_CODE || code * ALIGNMENT >= publishedBytes) {
        return ~slot;
      }
      long string = getStringAddress(entries, code);
      if (getStringLength(string) == length
          && readUnsignedShort(getEntryAddress(entries, code)) == column
          && NativeMemory.equals(string, data, length)) {
        return code;
      }
    }
  }

  /** Makes later writers copy the entries that a chunk uses into it, and use no symbol table. */
  public void embedInChunks() {
    isEmbedded = true;
  }

  public boolean isEmbedded() {
    return isEmbedded;
  }

  /** Copies the length and the string of {@code code}, and returns their aligned size. */
  int copyString(int code, long target) {
    long string = getStringAddress(getAddress(), code);
    int length = getStringLength(string);
    NativeMemory.copy(string - 1, target, length + 1);
    return alignStringBytes(length);
  }

  /** Returns the aligned size of {@code bytes} and a length byte. */
  private static int alignStringBytes(int bytes) {
    return (bytes + ALIGNMENT) & -ALIGNMENT;
  }

  synchronized boolean tryAcquirePage() {
    if (page == null) {
      Page acquired = registry.pollFreePage();
      if (acquired != null) {
        NativeMemory.fill(
            acquired.address() + MAX_ENTRY_BYTES, PAGE_BYTES - MAX_ENTRY_BYTES, (byte) 0);
        page = acquired;
      }
    }
    return page != null;
  }

  /** Returns this dictionary with one more reference. The caller must hold one. */
  public StageDictionary retain() {
    return registry.retainOrCreate(key);
  }

  public void release() {
    registry.release(this);
  }
}
