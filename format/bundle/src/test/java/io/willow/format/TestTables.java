package io.willow.format;

import io.willow.columnar.Batch;
import io.willow.columnar.Schema;
import io.willow.columnar.Values;
import io.willow.columnar.Vector;
import io.willow.columnar.testing.TestBatches;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileStore;
import io.willow.format.parquet.write.ParquetWriter;
import io.willow.format.scan.SplitScanner;
import io.willow.format.table.FileCatalog;
import io.willow.format.testing.DirectoryOutput;
import io.willow.format.testing.TableListing;
import io.willow.memory.TaskContext;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.file.FileFormat;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.sizing.FileMinimums;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Scans and copies files the way that a task does. */
public final class TestTables {
  public static final int PAGE_BYTES = 32 << 10;

  /** Holds the largest value of any test. */
  public static final int SCRATCH_BYTES = 32 << 20;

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
      return readRows(memory, filter, 1 << 20);
    }

    public List<List<Object>> readRows(Memory memory, ScanFilter filter, long scratchBytes) {
      List<List<Object>> rows = new ArrayList<>();
      memory
          .newHarness(getMinimumBytes())
          .scratchBytes(scratchBytes)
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

  public static FileStore createStore(Path allowedPath) {
    return ExternalStorage.ofDirectory(allowedPath);
  }

  /** Writes {@code rows} in batches of varying size, as a task would with {@code options}. */
  public static void writeRows(
      Path directory,
      Map<String, String> options,
      Schema schema,
      List<List<Object>> rows,
      Memory memory) {
    FileOptions parsed = FileOptions.parseSparkOptions(options);
    Format format = parsed.getFileFormat();
    FileOptions encoding =
        FileOptions.of(format.createEncoding(resolveOptions(parsed, directory), schema).options());
    memory
        .newHarness(FileMinimums.getWriteBytes(schema.types(), PAGE_BYTES))
        .scratchBytes(SCRATCH_BYTES)
        .run(
            task -> {
              WriteContext context =
                  new WriteContext(
                      task, schema, List.of(), encoding, new DirectoryOutput(directory), _ -> {});
              try (RowWriter writer = format.createWriter(context)) {
                for (int start = 0, end; start < rows.size(); start = end) {
                  end = Math.min(rows.size(), start + 1 + start * 31 % 701);
                  List<List<Object>> batch = rows.subList(start, end);
                  Vector[] columns = new Vector[schema.size()];
                  Arrays.setAll(
                      columns,
                      column ->
                          Values.toVector(
                              schema.field(column).type(),
                              batch.stream().map(row -> row.get(column)).toList(),
                              task.scratch()));
                  writer.writeBatch(new Batch(columns, batch.size()));
                  task.scratch().release(0);
                }
                writer.finishFile();
              }
            });
  }

  private static FileOptions resolveOptions(FileOptions options, Path directory) {
    return options.getFileFormat() instanceof SelfDescribingFormat format
        ? ConcurrentIo.callUnchecked(() -> format.resolveOptions(options, createStore(directory)))
        : options;
  }

  /** Opens the files at {@code path} as a table that SQL has declared with {@code columns}. */
  public static Table declareTable(Path path, Map<String, String> options, Schema columns)
      throws IOException {
    Table inferred = openTable(path, Map.of("format", options.get("format")));
    FileOptions parsed = resolveOptions(FileOptions.parseSparkOptions(options), path);
    FileFormat format =
        ((SelfDescribingFormat) parsed.getFileFormat()).createScanFormat(parsed, columns, columns);
    TableListing listing =
        new TableListing(
            new InferredSchema(columns, parsed, 0, List.of()),
            inferred.listing.files().stream()
                .map(file -> new TableFile(file.file(), format, Map.of(), file.rowCount()))
                .toList());
    return new Table(
        inferred.store, listing, listing.planSplits(new FileCatalog(inferred.store), 4 << 20));
  }

  public static Table openTable(Path path) throws IOException {
    return openTable(path, Map.of());
  }

  public static Table openTable(Path path, Map<String, String> options) throws IOException {
    FileStore store = createStore(path);
    FileCatalog catalog = new FileCatalog(store);
    TableListing listing = TableListing.of(catalog, path, options);
    return new Table(store, listing, listing.planSplits(catalog, 4 << 20));
  }
}
