package io.willow.format;

import io.willow.columnar.Batch;
import io.willow.columnar.Schema;
import io.willow.columnar.testing.TestBatches;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileStore;
import io.willow.format.parquet.write.ParquetWriter;
import io.willow.format.scan.SplitScanner;
import io.willow.format.table.FileCatalog;
import io.willow.format.testing.DirectoryOutput;
import io.willow.format.testing.TableListing;
import io.willow.memory.TaskContext;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.sizing.FileMinimums;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Scans and copies files the way that a task does. */
public final class TestTables {
  public static final int PAGE_BYTES = 32 << 10;

  /** The memory conditions under which results must be the same. */
  public enum Memory {
    AMPLE,
    /** Every grant is refused. */
    MINIMUM,
    /** Grants succeed, and are revoked at the next safe point. */
    REVOKED;

    public TaskHarness newHarness(long minimumBytes) {
      TaskHarness harness =
          TaskHarness.withBudget(minimumBytes, minimumBytes + (this == MINIMUM ? 0 : 256 << 20))
              .pageBytes(PAGE_BYTES)
              .scratchBytes(1 << 20);
      return this == REVOKED ? harness.stress() : harness;
    }
  }

  /** A table with its splits. */
  public record Table(FileStore store, TableListing listing, List<ScanSplit> splits) {
    public Schema schema() {
      return listing.schema();
    }

    public long getMinimumBytes() {
      return ScanSplit.getMinimumBytes(splits)
          + FileMinimums.getScanBytes(schema().size(), PAGE_BYTES);
    }

    public void scan(TaskContext task, ScanFilter filter, Consumer<Batch> sink) {
      SplitScanner.scanSplits(task, store, splits, schema(), ReadSettings.DEFAULT, filter, sink);
    }

    public List<List<Object>> readRows() {
      return readRows(Memory.AMPLE, ScanFilter.ALL_ROWS);
    }

    public List<List<Object>> readRows(Memory memory, ScanFilter filter) {
      List<List<Object>> rows = new ArrayList<>();
      memory
          .newHarness(getMinimumBytes())
          .run(task -> scan(task, filter, batch -> rows.addAll(TestBatches.toRows(batch))));
      return rows;
    }

    public void copyTo(Path directory, Memory memory) {
      copyTo(directory, memory, 1 << 20);
    }

    public void copyTo(Path directory, Memory memory, long scratchBytes) {
      memory
          .newHarness(getMinimumBytes() + FileMinimums.getWriteBytes(schema().types(), PAGE_BYTES))
          .scratchBytes(scratchBytes)
          .run(
              task -> {
                try (ParquetWriter writer =
                    new ParquetWriter(task, schema(), new DirectoryOutput(directory))) {
                  scan(task, ScanFilter.ALL_ROWS, writer::writeBatch);
                  writer.finishFile();
                }
              });
    }
  }

  private TestTables() {}

  public static Table openTable(Path path) throws IOException {
    return openTable(path, Map.of());
  }

  public static Table openTable(Path path, Map<String, String> options) throws IOException {
    FileStore store = ExternalStorage.ofDirectory(path);
    FileCatalog catalog = new FileCatalog(store);
    TableListing listing = TableListing.of(catalog, path, options);
    return new Table(store, listing, listing.planSplits(catalog, 4 << 20));
  }
}
