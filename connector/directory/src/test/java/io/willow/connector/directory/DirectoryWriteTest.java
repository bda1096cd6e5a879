package io.willow.connector.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileStore;
import io.willow.format.table.FileCatalog;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.CommitLog;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.JobContext;
import io.willow.spi.PartitionField;
import io.willow.spi.TableChange;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSpec;
import io.willow.spi.WriteMode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Interrupts and interleaves commits at each storage call. A file's content is one letter. */
class DirectoryWriteTest {
  private static final List<String> OLD = List.of("o", "p", "q");
  private static final List<String> FIRST = List.of("a", "b", "c", "d");
  private static final List<String> SECOND = List.of("x", "y");
  private static final int SEED_COUNT = Integer.getInteger("willow.export.seeds", 30);

  @TempDir Path root;

  /** One driver's view of the replicated log. */
  static final class Driver implements CommitLog {
    Runnable runningReader = () -> {};
    volatile boolean isReplaced;
    boolean isKilledBeforeSwap;
    boolean isCancelled;
    TableRecord record;
    volatile Map<String, String> intent;

    @Override
    public void beginAttempt(String connector, Map<String, String> newIntent) {
      if (isReplaced) {
        throw new CancellationException();
      }
      intent = newIntent;
    }

    @Override
    public void clearAttempt() {}

    @Override
    public boolean isCancelled() {
      return isCancelled;
    }

    @Override
    public TableRecord readRecord() {
      return record;
    }

    @Override
    public boolean trySwapRecord(TableRecord expected, TableRecord replacement) {
      if (isKilledBeforeSwap) {
        throw new CancellationException();
      }
      record = replacement;
      return true;
    }

    @Override
    public void awaitReaders() {
      runningReader.run();
    }
  }

  /**
   * Suspends a job's driver before each of its storage calls in turn, which is also the state that
   * a kill leaves. Another driver finishes the job, a later job replaces its files, and the first
   * driver resumes.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsOnceAndAResumedDriverChangesNothing(boolean isExport) throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    Set<List<String>> outcomes = new HashSet<>();
    AtomicInteger partialStateCount = new AtomicInteger();
    AtomicInteger remainingCallCount = new AtomicInteger(-1);
    for (int callIndex = 0; remainingCallCount.get() < 0; callIndex++) {
      Path directory = Files.createDirectory(root.resolve("directory-" + callIndex));
      if (!isExport) {
        runJob(store, directory, "old", false, OLD, new Driver());
      }
      List<String> before = readFiles(directory);
      AtomicReference<List<String>> expected = new AtomicReference<>(FIRST);
      Driver oldDriver = new Driver();
      remainingCallCount.set(callIndex);
      FileStore suspendingStore =
          interceptCalls(
              store,
              () -> {
                if (remainingCallCount.getAndDecrement() != 0) {
                  return;
                }
                if (!List.of(before, FIRST).contains(readFiles(directory))) {
                  assertThat(directory).isDirectoryContaining("glob:**/part-incomplete-*.parquet");
                  partialStateCount.incrementAndGet();
                }
                oldDriver.isReplaced = true;
                boolean isCommitted =
                    oldDriver.intent != null
                        && DirectoryWrite.recoverCommit(
                            store, oldDriver.intent, createJob("job"), new Driver());
                if (!isCommitted) {
                  runJob(store, directory, "job", isExport, SECOND, new Driver());
                }
                assertThat(readFiles(directory)).isEqualTo(isCommitted ? FIRST : SECOND);
                outcomes.add(readFiles(directory));
                if (!isExport) {
                  runJob(store, directory, "later", false, OLD, new Driver());
                }
                expected.set(readFiles(directory));
              });

      Throwable failure =
          Assertions.catchThrowable(
              () -> runJob(suspendingStore, directory, "job", isExport, FIRST, oldDriver));

      assertThat(failure instanceof AssertionError ? failure : null).isNull();
      assertThat(readFiles(directory)).as("call %d", callIndex).isEqualTo(expected.get());
    }
    assertThat(outcomes).containsOnly(FIRST, SECOND);
    assertThat(partialStateCount).hasValueGreaterThan(FIRST.size());
  }

  /** The coordinator retries a recovery that throws, so the job would never end. */
  @Test
  void recoveryReportsNoCommitIfTheStagedFilesOfItsRecordAreDeleted() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    Path directory = Files.createDirectory(root.resolve("export"));
    DirectoryLog log = new DirectoryLog(store, directory.toString());
    FileStore deletingStore =
        interceptCalls(
            store,
            () -> {
              if (Files.exists(directory.resolve(".willow/log/9999999998.commit"))) {
                store.deleteDirectory(log.getStagingRoot());
              }
            });
    Driver driver = new Driver();
    assertThatThrownBy(() -> runJob(deletingStore, directory, "job", true, List.of("a"), driver))
        .hasMessageContaining("was deleted before its publication");

    assertThat(DirectoryWrite.recoverCommit(store, driver.intent, createJob("job"), new Driver()))
        .isFalse();
  }

  @Test
  void directoryStaysUsableIfAStagedFileIsDeletedAfterItsRecord() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    runJob(store, root, "old", false, OLD, new Driver());
    FileStore deletingStore = deleteStagedFilesAfter(store, ".willow/log/9999999997.commit");
    assertThatThrownBy(() -> runJob(deletingStore, root, "new", false, FIRST, new Driver()))
        .hasMessageContaining("was deleted before its publication");
    runJob(store, root, "next", false, SECOND, new Driver());
    assertThat(readFiles(root)).isEqualTo(SECOND);
  }

  /**
   * Deletes one staged file before each storage call in turn, and lets a reader apply the record.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitThatLosesAStagedFileIsWholeOrAbsent(boolean hasReader) throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    AtomicInteger remainingCallCount = new AtomicInteger(-1);
    int rollbackCount = 0;
    for (int callIndex = 0; remainingCallCount.get() < 0; callIndex++) {
      Path directory = Files.createDirectory(root.resolve("directory-" + callIndex));
      Files.writeString(directory.resolve("old.parquet"), "o");
      DirectoryLog log = new DirectoryLog(store, directory.toString());
      remainingCallCount.set(callIndex);
      FileStore deletingStore =
          interceptCalls(
              store,
              () -> {
                if (remainingCallCount.getAndDecrement() == 0) {
                  ConcurrentIo.forEach(
                      store
                          .listDirectory(log.getStagingDirectory("job"))
                          .filter(entry -> !entry.isDirectory() && entry.length() == 1)
                          .limit(1),
                      entry -> store.deleteFile(entry.location()));
                  if (hasReader) {
                    log.applyLatestCommit();
                  }
                }
              });

      Throwable failure =
          Assertions.catchThrowable(
              () -> runJob(deletingStore, directory, "job", false, FIRST, new Driver()));

      assertThat(readFiles(directory))
          .as("call %d", callIndex)
          .isEqualTo(failure == null ? FIRST : List.of("o"));
      assertThat(log.isAppliedAfter(0, "job")).isEqualTo(failure == null);
      rollbackCount += failure != null && log.applyLatestCommit() > 0 ? 1 : 0;
    }
    assertThat(rollbackCount).isGreaterThanOrEqualTo(FIRST.size());
  }

  @Test
  void resumedRollbackSparesTheFilesOfALaterExport() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    AtomicInteger remainingCallCount = new AtomicInteger(-1);
    for (int callIndex = 0; remainingCallCount.get() < 0; callIndex++) {
      Path directory = Files.createDirectory(root.resolve("export-" + callIndex));
      AtomicBoolean hasRecord = new AtomicBoolean();
      remainingCallCount.set(callIndex);
      FileStore suspendingStore =
          interceptCalls(
              store,
              () -> {
                if (Files.exists(directory.resolve(".willow/log/9999999998.commit"))
                    && !hasRecord.getAndSet(true)) {
                  ConcurrentIo.forEach(
                      store
                          .listDirectory(directory + "/.willow/staged/job")
                          .filter(entry -> entry.length() == 1)
                          .limit(1),
                      entry -> store.deleteFile(entry.location()));
                }
                if (hasRecord.get() && remainingCallCount.getAndDecrement() == 0) {
                  store.deleteDirectory(directory.toString());
                  runJob(store, directory, "later", true, OLD, new Driver());
                }
              });

      assertThatThrownBy(() -> runJob(suspendingStore, directory, "job", true, FIRST, new Driver()))
          .isInstanceOf(WillowException.class);

      assertThat(readFiles(directory))
          .as("call %d", callIndex)
          .isEqualTo(remainingCallCount.get() < 0 ? OLD : List.of());
    }
  }

  /**
   * The new file has the replaced one's version, as if the driver had frozen after checking that.
   */
  @Test
  void resumedDeletionSparesAnExportedFileOfTheSameName() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    Path file = Files.writeString(root.resolve("part-00000.parquet"), "o");
    FileTime modifiedTime = Files.getLastModifiedTime(file);
    AtomicBoolean isResumed = new AtomicBoolean();
    FileStore suspendingStore =
        interceptCalls(
            store,
            () -> {
              Path published = root.resolve("part-00000-job.parquet");
              if (Files.exists(published) && !isResumed.getAndSet(true)) {
                new DirectoryLog(store, root.toString()).applyLatestCommit();
                Files.delete(published);
                runJob(store, root, "export", true, SECOND, new Driver());
                Files.setLastModifiedTime(file, modifiedTime);
              }
            });

    runJob(suspendingStore, root, "job", false, List.of("a"), new Driver());

    assertThat(readFiles(root)).isEqualTo(SECOND);
  }

  @Test
  void overwriteCompletesIfItsStagingDirectoryIsDeletedAfterThePublication() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    runJob(store, root, "old", false, OLD, new Driver());
    FileStore deletingStore = deleteStagedFilesAfter(store, "part-00000-job.parquet");

    runJob(deletingStore, root, "job", false, List.of("a"), new Driver());

    assertThat(readFiles(root)).containsExactly("a");
  }

  /** Returns a store that deletes the staging directory once {@code triggerPath} exists. */
  private FileStore deleteStagedFilesAfter(FileStore store, String triggerPath) {
    return interceptCalls(
        store,
        () -> {
          if (Files.exists(root.resolve(triggerPath))) {
            store.deleteDirectory(root + "/.willow/staged");
          }
        });
  }

  /** Each seed is one interleaving of the storage calls of two clusters' exports. */
  @Test
  void exactlyOneOfTwoSimultaneousExportsSucceeds() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Path directory = Files.createDirectory(root.resolve("export-" + seed));
      Interleaving interleaving = new Interleaving(seed);
      List<List<String>> acknowledged = new ArrayList<>();
      Function<List<String>, Runnable> newExport =
          contents ->
              () -> {
                FileStore store =
                    interceptCalls(ExternalStorage.ofDirectory(root), interleaving::yieldTurn);
                if (Assertions.catchThrowable(
                        () ->
                            runJob(
                                store,
                                directory,
                                contents.getFirst(),
                                true,
                                contents,
                                new Driver()))
                    == null) {
                  acknowledged.add(contents);
                }
              };

      interleaving.runActions(newExport.apply(FIRST), newExport.apply(SECOND));

      assertThat(acknowledged).as("seed %d", seed).containsExactly(readFiles(directory));
    }
  }

  @Test
  void replacesFilesOnlyAfterRunningReadersHaveEnded() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    runJob(store, root, "old", false, OLD, new Driver());
    List<String> readContents = new ArrayList<>();
    Driver driver = new Driver();
    driver.runningReader =
        () -> readContents.addAll(ConcurrentIo.callUnchecked(() -> readFiles(root)));

    runJob(store, root, "new", false, FIRST, driver);

    assertThat(readContents).isEqualTo(OLD);
    assertThat(readFiles(root)).isEqualTo(FIRST);
  }

  /** Spark prefers their schema to that of the data files. */
  @Test
  void overwriteDeletesTheParquetSummariesOfTheReplacedFiles() throws IOException {
    for (String name : List.of("old.parquet", "_common_metadata", "_metadata", "_notes")) {
      Files.writeString(root.resolve(name), "o");
    }
    runJob(ExternalStorage.ofDirectory(root), root, "new", false, FIRST, new Driver());
    assertThat(root).isDirectoryNotContaining("glob:**metadata");
    assertThat(root.resolve("_notes")).exists();
  }

  @Test
  void exportKeepsTheFilesOfOtherWriters() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    Files.writeString(root.resolve("report.parquet"), "r");
    assertThatThrownBy(() -> runJob(store, root, "first", true, FIRST, new Driver()))
        .hasMessageContaining("not empty");
    assertThat(readFiles(root)).containsExactly("r");

    Files.delete(root.resolve("report.parquet"));
    runJob(store, root, "second", true, FIRST, new Driver());
    assertThat(root).isDirectoryContaining("glob:**/part-00003.parquet");
    assertThat(root.resolve(".willow/staged")).isEmptyDirectory();
  }

  @Test
  void commitRecordOfAReplacementAlsoDecidesItsDefinition() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    Schema expected = Schema.of(new Field("price", DataType.decimal(9, 2)));
    Driver driver = new Driver();
    replaceTable(store, root, "old", Schema.of(new Field("cents", DataType.BIGINT)), driver);
    driver.isKilledBeforeSwap = true;
    assertThatThrownBy(() -> replaceTable(store, root, "new", expected, driver))
        .isInstanceOf(CancellationException.class);

    DirectoryConnector connector = new DirectoryConnector(store, new FileCatalog(store));
    assertThat(connector.loadTable("t", driver.record, createJob("reader")).getMetadata().schema())
        .as("schema of a reader that holds the replaced entry")
        .isEqualTo(expected);
    driver.isKilledBeforeSwap = false;
    assertThat(connector.recoverCommit(driver.intent, createJob("new"), driver)).isTrue();
    assertThat(driver.record.schema()).isEqualTo(expected);
  }

  @Test
  void recoveryRestoresTheDroppedPartitionThatItsJobHasWritten() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    DirectoryConnector connector = new DirectoryConnector(store, new FileCatalog(store));
    for (String day : List.of("a", "b")) {
      Files.writeString(
          Files.createDirectory(root.resolve("day=" + day)).resolve("old.csv"), "1\n");
    }
    Schema schema = Schema.of(new Field("n", DataType.INTEGER), new Field("day", DataType.VARCHAR));
    TableSpec spec =
        new TableSpec(
            schema,
            List.of(PartitionField.ofColumn("day")),
            "csv",
            root.toString(),
            Map.of(),
            false);
    Driver driver = new Driver();
    ((ExternalTransaction) connector.beginCreate("t", spec, false, null, createJob("create")))
        .commit(List.of(), driver);
    ((ExternalTransaction)
            connector
                .loadTable("t", driver.record, createJob("drop"))
                .beginChange(new TableChange.DropPartitions(_ -> true)))
        .commit(List.of(), driver);
    ExternalTransaction insert =
        (ExternalTransaction)
            connector
                .loadTable("t", driver.record, createJob("insert"))
                .beginWrite(new WriteMode.Append());
    WrittenFile staged = stageFiles(store, insert, List.of("2")).getFirst();
    driver.isKilledBeforeSwap = true;
    assertThatThrownBy(
            () ->
                insert.commit(
                    List.of(
                        new WrittenFile(
                            staged.location(),
                            staged.sizeBytes(),
                            staged.rowCount(),
                            Map.of("day", "a"),
                            staged.metrics())),
                    driver))
        .isInstanceOf(CancellationException.class);
    assertThat(driver.record.properties()).containsValue("day=a/\nday=b/");

    driver.isKilledBeforeSwap = false;
    assertThat(connector.recoverCommit(driver.intent, createJob("insert"), driver)).isTrue();
    assertThat(driver.record.properties()).containsValue("day=b/");
  }

  @Test
  void readsAStoredDefinitionFile() throws IOException {
    Path file =
        Files.writeString(
            root.resolve("1.job.definition"),
            """
        {"connector":"hive","schema":{"fields":[{"name":"p","type":{"kind":"DECIMAL","precision":9,"scale":2,"children":[]}}]},
         "partitionColumns":["p"],"properties":{"location":"/t"},"rowCount":1,"sizeBytes":2,"fileCount":3}
        """);
    assertThat(
            new DefinitionFiles(ExternalStorage.ofDirectory(root), root.toString())
                .readDefinition(file.toString()))
        .isEqualTo(
            new TableRecord(
                "hive",
                Schema.of(new Field("p", DataType.decimal(9, 2))),
                List.of("p"),
                Map.of("location", "/t"),
                1,
                2,
                3));
  }

  @Test
  void missingStagedFileFailsTheJobBeforeItsRecordExists() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    runJob(store, root, "old", false, OLD, new Driver());
    FileStore deletingStore =
        interceptCalls(store, () -> store.deleteDirectory(root + "/.willow/staged"));
    assertThatThrownBy(() -> runJob(deletingStore, root, "new", false, FIRST, new Driver()))
        .hasMessageContaining("is unchanged");
    assertThat(readFiles(root)).isEqualTo(OLD);
    runJob(store, root, "next", false, SECOND, new Driver());
    assertThat(readFiles(root)).isEqualTo(SECOND);
  }

  @Test
  void deletingADirectoryKeepsTheTargetsOfItsLinks() throws IOException {
    Path kept = Files.writeString(Files.createDirectory(root.resolve("kept")).resolve("a"), "a");
    Path deleted = Files.createDirectory(root.resolve("deleted"));
    Files.createSymbolicLink(deleted.resolve("link"), kept.getParent());
    ExternalStorage.ofDirectory(root).deleteDirectory(deleted.toString());
    assertThat(kept).exists();
    assertThat(deleted).doesNotExist();
  }

  @Test
  @ExpectedToFail("The log is never pruned, so it reaches HDFS's limit on a directory's entries")
  void logStaysWithinADirectoryLimit() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    for (int index = 0; index < 15; index++) {
      runJob(store, root, "job" + index, false, SECOND, new Driver());
    }
    assertThat(store.listDirectory(root + "/.willow/log")).hasSizeLessThanOrEqualTo(30);
  }

  @Test
  void insertEndsIfTheLogIsFull() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    runJob(store, root, "old", false, OLD, new Driver());
    FileStore fullStore = refuseLogEntries(store, ".*");
    Driver driver = new Driver();
    assertThatThrownBy(() -> insertFiles(fullStore, "new", driver)).hasMessage("The log is full");

    assertThat(DirectoryWrite.recoverCommit(fullStore, driver.intent, createJob("new"), driver))
        .isFalse();
    assertThat(readFiles(root)).isEqualTo(OLD);
  }

  @Test
  void cancellationEndsACommitThatAFullLogInterrupts() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    runJob(store, root, "old", false, OLD, new Driver());
    FileStore fullStore = refuseLogEntries(store, "(published|applied)-.*");
    Driver driver = new Driver();
    assertThatThrownBy(() -> insertFiles(fullStore, "new", driver)).hasMessage("The log is full");
    Map<String, String> intent = driver.intent;
    assertThatThrownBy(
            () -> DirectoryWrite.recoverCommit(fullStore, intent, createJob("new"), driver))
        .hasMessage("The log is full");

    driver.isCancelled = true;

    assertThatThrownBy(
            () -> DirectoryWrite.recoverCommit(fullStore, intent, createJob("new"), driver))
        .isInstanceOfSatisfying(
            WillowException.class,
            error -> assertThat(error.code()).isEqualTo(ErrorCode.COMMIT_OUTCOME_UNKNOWN));
    new DirectoryLog(store, root.toString()).applyLatestCommit();
    assertThat(readFiles(root)).containsExactlyInAnyOrder("o", "p", "q", "x", "y");
  }

  /** A metastore's partitions are registered, and its queries resume, only after this recovery. */
  @Test
  @ExpectedToFail(
      value = "Recovery requires the _SUCCESS marker",
      withExceptions = WillowException.class)
  void refusedSuccessMarkerDoesNotBlockRecovery() throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    Driver driver = new Driver();
    insertFiles(store, "job", driver);
    Files.delete(root.resolve("_SUCCESS"));

    assertThat(
            DirectoryWrite.recoverCommit(
                refuseFiles(store, ".*/_SUCCESS"), driver.intent, createJob("job"), driver))
        .isTrue();
  }

  private void insertFiles(FileStore store, String id, Driver driver) throws IOException {
    Schema schema = Schema.of(new Field("c", DataType.VARCHAR));
    TableSpec spec = new TableSpec(schema, List.of(), "parquet", root.toString(), Map.of(), true);
    FileCatalog catalog = new FileCatalog(store);
    ExternalTransaction transaction =
        new RegisteredFiles(
                store,
                catalog,
                createJob(id),
                new DirectoryConnector(store, catalog).restoreListings(""))
            .beginInsert(spec, new WriteMode.Append());
    transaction.commit(stageFiles(store, transaction, SECOND), driver);
  }

  private static FileStore refuseLogEntries(FileStore store, String suffixPattern) {
    return refuseFiles(store, ".*/log/\\d+\\." + suffixPattern);
  }

  private static FileStore refuseFiles(FileStore store, String locationPattern) {
    return (FileStore)
        Proxy.newProxyInstance(
            FileStore.class.getClassLoader(),
            new Class<?>[] {FileStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("writeIfAbsent")
                  && arguments[0].toString().matches(locationPattern)) {
                throw new WillowException(ErrorCode.LIMIT_EXCEEDED, "The log is full");
              }
              try {
                return method.invoke(store, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private static JobContext createJob(String id) {
    return new JobContext(id, Instant.EPOCH);
  }

  private static void runJob(
      FileStore store,
      Path directory,
      String id,
      boolean isExport,
      List<String> contents,
      Driver driver)
      throws IOException {
    DirectoryConnector connector = new DirectoryConnector(store, new FileCatalog(store));
    TableSpec spec =
        new TableSpec(
            Schema.of(new Field("c", DataType.VARCHAR)),
            List.of(),
            "parquet",
            directory.toString(),
            Map.of(),
            true);
    ExternalTransaction transaction =
        (ExternalTransaction)
            (isExport
                ? connector.beginExport(spec, createJob(id))
                : connector.beginDirectoryWrite(spec, createJob(id)));
    transaction.commit(stageFiles(store, transaction, contents), driver);
  }

  private static void replaceTable(
      FileStore store, Path directory, String id, Schema schema, Driver driver) throws IOException {
    TableSpec spec = new TableSpec(schema, List.of(), "csv", directory.toString(), Map.of(), true);
    ExternalTransaction transaction =
        (ExternalTransaction)
            new DirectoryConnector(store, new FileCatalog(store))
                .beginCreate("t", spec, true, driver.record, createJob(id));
    transaction.commit(stageFiles(store, transaction, List.of(id)), driver);
  }

  private static List<WrittenFile> stageFiles(
      FileStore store, ExternalTransaction transaction, List<String> contents) throws IOException {
    List<WrittenFile> files = new ArrayList<>();
    for (String content : contents) {
      String location = transaction.getTarget().directory().location() + "/" + UUID.randomUUID();
      store.writeFile(location, new ByteArrayInputStream(content.getBytes(UTF_8)));
      files.add(new WrittenFile(location, 1, 1, Map.of(), List.of()));
    }
    return files;
  }

  /** Returns the contents of the visible files in name order. */
  private static List<String> readFiles(Path directory) throws IOException {
    List<String> contents = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file :
          files.filter(path -> path.toString().endsWith(".parquet")).sorted().toList()) {
        contents.add(Files.readString(file));
      }
    }
    return contents;
  }

  /** Runs one call at a time, so {@code beforeCall} suspends all threads of the store's user. */
  private static FileStore interceptCalls(FileStore store, Executable beforeCall) {
    Object lock = new Object();
    return (FileStore)
        Proxy.newProxyInstance(
            FileStore.class.getClassLoader(),
            new Class<?>[] {FileStore.class},
            (_, method, arguments) -> {
              synchronized (lock) {
                beforeCall.execute();
                try {
                  return method.invoke(store, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              }
            });
  }
}
