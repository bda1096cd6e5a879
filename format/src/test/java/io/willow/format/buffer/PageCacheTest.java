package io.willow.format.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.format.DuckDb;
import io.willow.format.ScanFilter;
import io.willow.format.SplitScanner;
import io.willow.format.TestTables;
import io.willow.format.TestTables.Memory;
import io.willow.format.TestTables.Table;
import io.willow.format.io.FileOpener;
import io.willow.format.io.InputFile;
import io.willow.memory.TaskContext;
import io.willow.plan.DataFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageCacheTest {
  private static final long ROW_COUNT = 400_000;

  @TempDir Path directory;
  private long readBytes;

  
  @ParameterizedTest
  @CsvSource({"AMPLE, 16000000, true", "AMPLE, 100, false"})
  void repeatsAScanWithFewerReadsIfItsPagesAreKept(Memory memory, long capacityBytes, boolean expectsHits)
      throws Exception {
    Path file = directory.resolve("a.parquet");
    DuckDb.execute("COPY (FROM range(" + ROW_COUNT + ")) TO '" + file + "'");
    Table table = TestTables.openTable(file);
    memory
        .newHarness(table.getMinimumBytes())
        .run(
            task -> {
              try (PageCache cache = new PageCache(capacityBytes)) {
                long firstBytes = scanAndCountReadBytes(task, table, cache);
                long secondBytes = scanAndCountReadBytes(task, table, cache);
                assertThat(secondBytes < firstBytes / 2).isEqualTo(expectsHits);
              }
            });
  }

  private long scanAndCountReadBytes(TaskContext task, Table table, PageCache cache) {
    FileOpener opener =
        new FileOpener() {
          @Override
          public InputFile open(DataFile file) throws IOException {
            return countReads(table.store().open(file));
          }

          @Override
          public PageCache pageCache() {
            return cache;
          }
        };
    readBytes = 0;
    LongSummaryStatistics values = new LongSummaryStatistics();
    SplitScanner.scanSplits(task, opener, table.splits(), table.schema(), ScanFilter.ALL_ROWS,
        batch -> {
          for (int row = 0; row < batch.rowCount(); row++) {
            values.accept(batch.column(0).getLong(row));
          }
        });
    assertThat(values.getSum()).isEqualTo(ROW_COUNT * (ROW_COUNT - 1) / 2);
    return readBytes;
  }

  private InputFile countReads(InputFile delegate) {
    return new InputFile() {
      @Override
      public void read(long position, ByteBuffer target) throws IOException {
        readBytes += target.remaining();
        delegate.read(position, target);
      }

      @Override
      public void close() throws IOException {
        delegate.close();
      }
    };
  }
}
