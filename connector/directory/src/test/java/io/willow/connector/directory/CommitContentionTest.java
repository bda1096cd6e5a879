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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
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
    RoundBarrier rounds = new RoundBarrier();
    List<FutureTask<Void>> commits = new ArrayList<>();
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
      FutureTask<Void> commit =
          new FutureTask<>(
              () -> {
                insert.commit(List.of(file), driver);
                return null;
              });
      commits.add(commit);
      rounds.threads.add(Thread.ofPlatform().daemon().unstarted(commit));
    }
    rounds.threads.forEach(Thread::start);
    for (FutureTask<Void> commit : commits) {
      commit.get();
    }
    return attemptCount.get();
  }

  /**
   * A round ends once each thread has arrived, has terminated, or is parked, as in the queue for
   * its commit. There is no timeout, so a slow thread misses no round.
   */
  private static final class RoundBarrier {
    private final List<Thread> threads = new ArrayList<>();
    private final Map<Thread, Integer> roundsByThread = new ConcurrentHashMap<>();
    private final AtomicInteger currentRound = new AtomicInteger();

    void awaitRoundEnd() {
      int round = currentRound.get();
      roundsByThread.put(Thread.currentThread(), round);
      while (currentRound.get() == round
          && threads.stream().anyMatch(thread -> isPending(thread, round))) {
        // A parked thread would count as queued in the next round.
        Thread.onSpinWait();
      }
      currentRound.compareAndSet(round, round + 1);
    }

    private boolean isPending(Thread thread, int round) {
      return switch (thread.getState()) {
        case WAITING, TIMED_WAITING, TERMINATED -> false;
        case NEW, RUNNABLE, BLOCKED -> roundsByThread.getOrDefault(thread, -1) < round;
      };
    }
  }

  private record RoundDriver(TableRecord table, RoundBarrier rounds, AtomicInteger attemptCount)
      implements CommitLog {
    @Override
    public void beginAttempt(String connector, Map<String, String> intent) {
      attemptCount.incrementAndGet();
      rounds.awaitRoundEnd();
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
