package io.willow.bench.parquet;

import io.willow.bench.RowBenchmark;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.OutputFile;
import io.willow.filesystem.OutputFileFactory;
import io.willow.format.ScanFilter;
import io.willow.format.parquet.write.ParquetWriter;
import io.willow.format.scan.SplitScanner;
import io.willow.format.table.FileCatalog;
import io.willow.format.testing.DirectoryOutput;
import io.willow.format.testing.TableListing;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.file.ScanSplit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/** Encoding the events as Parquet, and scanning them from the page cache. */
@SuppressWarnings("NullAway.Init")
public class ParquetBenchmark extends RowBenchmark {
  private Path tableDirectory;
  private ExternalStorage storage;
  private Schema schema;
  private List<ScanSplit> splits;

  @Setup
  public void createTable() throws IOException {
    schema =
        new Schema(
            IntStream.range(0, events.getTypes().size())
                .mapToObj(column -> new Field("column_" + column, events.getTypes().get(column)))
                .toList());
    tableDirectory = Files.createTempDirectory("willow-bench");
    writeEvents(new DirectoryOutput(tableDirectory));
    storage = ExternalStorage.ofDirectory(tableDirectory);
    FileCatalog catalog = new FileCatalog(storage);
    TableListing table = TableListing.of(catalog, tableDirectory, Map.of());
    splits = catalog.planSplits(table.files(), schema, _ -> true, Long.MAX_VALUE);
  }

  @TearDown
  public void deleteTable() throws IOException {
    try (Stream<Path> files = Files.list(tableDirectory)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(tableDirectory);
  }

  @Benchmark
  public long scanRows() {
    return countOutputRows(
        (context, _) ->
            sink ->
                SplitScanner.scanSplits(
                    context.task(),
                    storage,
                    splits,
                    schema,
                    ReadSettings.DEFAULT,
                    ScanFilter.ALL_ROWS,
                    sink::push));
  }

  @Benchmark
  public void writeRows() {
    writeEvents(_ -> new DiscardedFile());
  }

  private void writeEvents(OutputFileFactory files) {
    runTask(
        context -> {
          try (ParquetWriter writer = new ParquetWriter(context.task(), schema, files)) {
            events.createSource(context.task()).produce(writer::writeBatch);
            writer.finishFile();
          }
          return true;
        });
  }

  private static final class DiscardedFile implements OutputFile {
    @Override
    public void write(ByteBuffer buffer, int length) {}

    @Override
    public void finish(long rowCount) {}

    @Override
    public void close() {}
  }
}
