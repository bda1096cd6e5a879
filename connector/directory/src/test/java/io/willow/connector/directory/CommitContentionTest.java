package io.willow.connector.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileStore;
import io.willow.format.table.FileCatalog;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.CommitLog;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.JobContext;
import io.willow.spi.PartitionField;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSpec;
import io.willow.spi.WriteMode;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitContentionTest {
  @TempDir Path root;

  @Test
  void concurrentCommitsMakeALinearNumberOfAttempts() throws Exception {
    assertThat(countAttempts(20)).isLessThanOrEqualTo(15 * countAttempts(2));
  }

  /** Commits a partition for each job, in rounds in which every unfinished job makes an attempt. */
  private int countAttempts(int jobCount) throws Exception {
    FileStore store = ExternalStorage.ofDirectory(root);
    DirectoryConnector connector = new DirectoryConnector(store, new FileCatalog(store));
    TableSpec spec =
        new TableSpec(
            Schema.of(new Field("n", DataType.INTEGER), new Field("tenant", DataType.INTEGER)),
            List.of(PartitionField.ofColumn("tenant")),
            "csv",
            Files.createDirectory(root.resolve("table-" + jobCount)).toString(),
            Map.of(),
            false);
    DirectoryWriteTest.Driver creator = new DirectoryWriteTest.Driver();
    ((ExternalTransaction)
            connector.beginCreate("t", spec, false, null, new JobContext("create", Instant.EPOCH)))
        .commit(List.of(), creator);

    AtomicInteger attemptCount = new AtomicInteger();
    Phaser rounds = new Phaser(jobCount);
    List<Callable<Void>> commits = new ArrayList<>();
    for (int tenant = 0; tenant < jobCount; tenant++) {
      ExternalTransaction insert =
          (ExternalTransaction)
              connector
                  .loadTable("t", creator.record, new JobContext("job" + tenant, Instant.EPOCH))
                  .beginWrite(new WriteMode.Append());
      String location = insert.getTarget().directory().location() + "/" + tenant;
      store.writeFile(location, new ByteArrayInputStream(new byte[] {'1'}));
      WrittenFile file =
          new WrittenFile(location, 1, 1, Map.of("tenant", Integer.toString(tenant)), List.of());
      CommitLog driver = new RoundDriver(creator.record, rounds, attemptCount);
      commits.add(
          () -> {
            try {
              insert.commit(List.of(file), driver);
              return null;
            } finally {
              rounds.arriveAndDeregister();
            }
          });
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Void> commit : executor.invokeAll(commits)) {
        commit.get();
      }
    }
    return attemptCount.get();
  }

  private record RoundDriver(TableRecord table, Phaser rounds, AtomicInteger attemptCount)
      implements CommitLog {
    @Override
    public void beginAttempt(String connector, Map<String, String> intent) {
      attemptCount.incrementAndGet();
      try {
        rounds.awaitAdvanceInterruptibly(rounds.arrive(), 1, TimeUnit.SECONDS);
      } catch (TimeoutException _) {
        // Jobs that queue for their commit never attempt together.
        rounds.forceTermination();
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }

    @Override
    public void clearAttempt() {}

    @Override
    public TableRecord readRecord() {
      return table;
    }

    @Override
    public boolean trySwapRecord(TableRecord expected, TableRecord replacement) {
      throw new UnsupportedOperationException("An append keeps the table's record");
    }

    @Override
    public void awaitReaders() {}
  }
}
