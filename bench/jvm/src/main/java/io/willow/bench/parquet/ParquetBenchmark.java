package io.willow.bench.parquet;

import io.willow.columnar.Batch;
import io.willow.columnar.Schema;
import io.willow.format.ScanFilter;
import io.willow.format.SplitScanner;
import io.willow.format.io.ExternalStorage;
import io.willow.format.io.OutputFile;
import io.willow.format.parquet.write.ParquetWriter;
import io.willow.format.table.FileCatalog;
import io.willow.format.table.TableListing;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.TaskBody;
import io.willow.memory.TaskContext;
import io.willow.memory.TaskSpec;
import io.willow.plan.ScanSplit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/** Milliseconds to scan, or to scan and rewrite, the file that {@code -p file=PATH} names. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 3, time = 2)
@Measurement(iterations = 3, time = 2)
@Fork(1)
public class ParquetBenchmark {
  @Param("events.parquet")
  public String file;

  /** A regular expression for the names of the columns. */
  @Param(".*")
  public String columns;

  private Path spillDirectory;
  private MemoryManager manager;
  private ExternalStorage storage;
  private Schema schema;
  private List<ScanSplit> splits;

  @Setup
  public void setUp() throws IOException {
    storage = ExternalStorage.ofDirectory(Path.of(file));
    FileCatalog catalog = new FileCatalog(storage);
    TableListing table = catalog.describe(storage, file, Map.of());
    schema =
        new Schema(
            table.schema().fields().stream().filter(f -> f.name().matches(columns)).toList());
    splits = catalog.planSplits(table.files(), schema, _ -> true, Long.MAX_VALUE);
    spillDirectory = Files.createTempDirectory("willow-bench");
    manager = MemoryManager.create(MemoryConfig.builder(1L << 30, spillDirectory).cores(1).build());
  }

  @TearDown
  public void tearDown() throws IOException {
    manager.close();
    Files.delete(spillDirectory);
  }

  @Benchmark
  public void scanFile(Blackhole blackhole) {
    runTask(task -> scanSplits(task, blackhole::consume));
  }

  @Benchmark
  public void rewriteFile() {
    runTask(
        task -> {
          try (ParquetWriter writer = new ParquetWriter(task, schema, _ -> new DiscardedFile())) {
            scanSplits(task, writer::writeBatch);
            writer.finishFile();
          }
        });
  }

  private void scanSplits(TaskContext task, Consumer<Batch> sink) {
    SplitScanner.scanSplits(task, storage, splits, schema, ScanFilter.ALL_ROWS, sink);
  }

  private void runTask(Consumer<TaskContext> action) {
    TaskBody<Boolean> body =
        task -> {
          action.accept(task);
          return true;
        };
    manager.submit(TaskSpec.of("benchmark", 32 << 20), body).result().join();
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
