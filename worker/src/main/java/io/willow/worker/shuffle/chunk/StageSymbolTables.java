package io.willow.worker.shuffle.chunk;

import io.willow.memory.Scratch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The symbol tables of one stage on one worker. Their stored forms are entries of the stage
 * dictionary, through which they reach the readers. Thread-safe.
 */
public final class StageSymbolTables {
  /** Bounds the heap, of which a table takes 33 KB. */
  static final int MAX_TABLE_COUNT = 8;

  /** A smaller saving does not repay the CPU time. */
  private static final double MAX_USEFUL_RATIO = 0.7;

  /** Building takes milliseconds, so a stage whose strings do not compress stops trying. */
  private static final int MAX_BUILD_COUNT = 3 * MAX_TABLE_COUNT;

  /**
   * @param code the table's entry in the stage dictionary
   * @param maxRatio strings that compress less than this need another table
   */
  public record Entry(SymbolTable table, int code, double maxRatio) {}

  private final StageDictionary dictionary;
  private final RecentSymbolTables recentTables;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Integer, Entry> latestByColumn = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> failureCounts = new HashMap<>();
  private int buildCount;

  StageSymbolTables(StageDictionary dictionary, RecentSymbolTables recentTables) {
    this.recentTables = recentTables;
    this.dictionary = dictionary;
  }

  public @Nullable Entry findLatest(int column) {
    return latestByColumn.get(column);
  }

  /** Returns whether {@link #findOrBuild} may find a table for {@code column}. */
  public synchronized boolean mayCompress(int column) {
    return latestByColumn.containsKey(column) || mayBuild(column);
  }

  private boolean mayBuild(int column) {
    return entries.size() < MAX_TABLE_COUNT
        && buildCount < MAX_BUILD_COUNT
        && failureCounts.getOrDefault(column, 0) < 2;
  }

  /** Returns a table that suits {@code sample}, or null. Other tasks wait for the same table. */
  public synchronized @Nullable Entry findOrBuild(
      int column, SymbolTableBuilder sample, Scratch scratch) {
    Entry latest = latestByColumn.get(column);
    if (latest != null && sample.measureRatio(latest.table, scratch) <= latest.maxRatio) {
      return latest;
    }
    if (!mayBuild(column) || !dictionary.tryAcquirePage()) {
      return null;
    }
    buildCount++;
    SymbolTable table = recentTables.findOrBuildTable(sample, scratch);
    double ratio = sample.measureRatio(table, scratch);
    if (ratio > MAX_USEFUL_RATIO) {
      failureCounts.merge(column, 1, Integer::sum);
      return null;
    }
    Entry entry =
        new Entry(table, dictionary.addSymbolTable(table), Math.min(0.9, 1.3 * ratio + 0.1));
    entries.add(entry);
    latestByColumn.put(column, entry);
    return entry;
  }
}
