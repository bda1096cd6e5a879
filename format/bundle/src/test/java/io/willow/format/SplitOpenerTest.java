package io.willow.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.testing.TestBatches;
import io.willow.filesystem.InputFile;
import io.willow.format.TestTables.Memory;
import io.willow.format.TestTables.Table;
import io.willow.format.scan.SplitScanner;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.file.ScanSplit;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans local files as if they were remote. */
class SplitOpenerTest {
  private static final String PREFIX = "s3://bucket";

  @TempDir static Path directory;

  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicInteger activeRequestCount = new AtomicInteger();

  /** Requests wait here, so a scan ends only if that many are in flight at once. */
  private CountDownLatch concurrency = new CountDownLatch(0);

  @BeforeAll
  static void writeTables() throws Exception {
    String columns =
        IntStream.range(0, 40)
            .mapToObj(index -> "hash(i, " + index + ") // 2 AS c" + index)
            .collect(Collectors.joining(", "));
    DuckDb.execute(
        "COPY (SELECT %s FROM range(12000) t(i)) TO '%s/wide.parquet' (ROW_GROUP_SIZE 4096)"
            .formatted(columns, directory));
    DuckDb.execute(
        "COPY (SELECT i, md5(i::VARCHAR) AS s FROM range(60000) t(i)) TO '%s/text.csv'"
            .formatted(directory));
    DuckDb.execute(
        "COPY (SELECT i, i AS p FROM range(40) t(i)) TO '%s/tiny' (FORMAT parquet, PARTITION_BY p)"
            .formatted(directory));
    Table wide = TestTables.openTable(directory.resolve("wide.parquet"));
    for (String format : List.of("orc", "avro")) {
      TestTables.writeRows(
          directory.resolve(format),
          Map.of("format", format),
          wide.schema(),
          wide.readRows(),
          Memory.AMPLE);
      Files.move(
          directory.resolve(format).resolve("part-00000.parquet"),
          directory.resolve("wide." + format));
    }
  }

  @ParameterizedTest
  @EnumSource
  void readsTheSameRowsInAnyMemory(Memory memory) throws IOException {
    for (String name : List.of("wide.parquet", "wide.orc", "wide.avro", "text.csv", "tiny")) {
      Table table = TestTables.openTable(directory.resolve(name));

      assertThat(scanRemotely(table, memory)).as(name).isEqualTo(table.readRows());
      assertThat(activeRequestCount).hasValue(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"wide.parquet", "wide.orc", "wide.avro"})
  void coalescesTheChunksOfNeighboringColumns(String name) throws IOException {
    scanRemotely(TestTables.openTable(directory.resolve(name)), Memory.AMPLE);

    assertThat(requestCount).as("requests for 120 chunks").hasValueLessThan(10);
  }

  @Test
  void requestsSmallFilesOnceAndConcurrently() throws IOException {
    concurrency = new CountDownLatch(32);

    scanRemotely(TestTables.openTable(directory.resolve("tiny")), Memory.AMPLE);

    assertThat(requestCount).hasValue(40);
  }

  private List<List<Object>> scanRemotely(Table table, Memory memory) {
    List<ScanSplit> splits =
        table.splits().stream()
            .map(
                split ->
                    new ScanSplit(
                        new DataFile(PREFIX + split.file().location(), split.file().length(), ""),
                        split.format(),
                        split.offset(),
                        split.length(),
                        Map.of(),
                        0,
                        0,
                        split.workspaceBytes()))
            .toList();
    List<List<Object>> rows = new ArrayList<>();
    memory
        .newHarness(table.getMinimumBytes())
        .run(
            task ->
                SplitScanner.scanSplits(
                    task,
                    file ->
                        new RemoteFile(
                            Files.readAllBytes(
                                Path.of(file.location().substring(PREFIX.length())))),
                    splits,
                    table.schema(),
                    ReadSettings.DEFAULT,
                    ScanFilter.ALL_ROWS,
                    batch -> rows.addAll(TestBatches.toRows(batch))));
    return rows;
  }

  private final class RemoteFile implements InputFile {
    private final byte[] content;

    RemoteFile(byte[] content) {
      this.content = content;
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      requestCount.incrementAndGet();
      activeRequestCount.incrementAndGet();
      concurrency.countDown();
      try {
        assertThat(concurrency.await(1, TimeUnit.MINUTES)).isTrue();
        target.put(content, (int) position, target.remaining());
      } catch (InterruptedException _) {
        throw new InterruptedIOException();
      } finally {
        activeRequestCount.decrementAndGet();
      }
    }

    @Override
    public void close() {}
  }
}
