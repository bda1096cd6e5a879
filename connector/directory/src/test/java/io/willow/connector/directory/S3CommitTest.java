package io.willow.connector.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.connector.directory.MemoryS3Server.Reply;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.format.HivePartitions;
import io.willow.format.table.FileCatalog;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.TableTarget;
import io.willow.plan.file.WrittenFile;
import io.willow.spi.ExternalTransaction;
import io.willow.spi.JobContext;
import io.willow.spi.TableSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies a fault to each changing request of a directory's commit on S3 in turn. */
class S3CommitTest {
  private static final List<String> OLD = List.of("o", "p");
  private static final List<String> NEW = List.of("a", "b");
  private static final List<String> LATER = List.of("x", "y");
  private static final int CONCURRENT_CASES = 8;

  enum Fault {
    LOST,
    /** Arrives after a later job has replaced the files. */
    DELAYED,
    /** Starts at once, and takes effect after a later job has replaced the files. */
    STALLED,
    REPEATED,
    REPLY_LOST,
    APPLIED_401,
    APPLIED_404,
    APPLIED_409,
    APPLIED_500,
    APPLIED_503,
    APPLIED_504
  }

  @ParameterizedTest
  @EnumSource
  void overwriteCommitsOnce(Fault fault) throws IOException {
    runCases(fault, /* isExport= */ false);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "STALLED")
  void exportCommitsOnce(Fault fault) throws IOException {
    runCases(fault, /* isExport= */ true);
  }

  @Test
  void stalledCopyOfAnExportDoesNotRestoreAReplacedFile() throws IOException {
    runCases(Fault.STALLED, /* isExport= */ true);
  }

  @Test
  void commitWhoseUploadIsAbortedIsRolledBack() throws IOException {
    try (MemoryS3Server server = new MemoryS3Server()) {
      FileStore store = server.createStorage();
      runJob(store, "old", false, OLD);
      server.setInterceptor(
          (request, _) -> {
            if (server.readDataFiles().stream().anyMatch(NEW::contains)) {
              server.abortUploads();
            }
            return request.get();
          });

      assertThatThrownBy(() -> runJob(store, "new", false, NEW))
          .hasMessageContaining("is unchanged");
      assertThat(server.readDataFiles()).isEqualTo(OLD);
    }
  }

  @Test
  void overwriteFailsBeforeItsCommitIfPresignedRequestsAreRejected() throws IOException {
    try (MemoryS3Server server = new MemoryS3Server()) {
      FileStore store = server.createStorage(/* deletionExpirySeconds= */ 5);
      runJob(store, "old", false, OLD);
      server.rejectPresignedRequests();

      assertThatThrownBy(() -> runJob(store, "new", false, NEW)).hasMessageContaining("presigned");
      assertThat(server.readDataFiles()).isEqualTo(OLD);
    }
  }

  @Test
  void repeatedDeletionSparesAnIdenticalExport() throws IOException {
    try (MemoryS3Server server = new MemoryS3Server()) {
      FileStore store = server.createStorage();
      runJob(store, "first", true, OLD);
      List<Supplier<Reply>> deletions = recordDeletions(server, () -> {});
      runJob(store, "overwrite", false, NEW);
      server.setInterceptor((request, _) -> request.get());
      store.deleteDirectory("s3://b/t");
      runJob(store, "second", true, OLD);

      repeatRequests(deletions);

      assertThat(server.readDataFiles()).isEqualTo(OLD);
    }
  }

  @Test
  void repeatedDeletionSparesAFileThatAnotherProgramUploadsAgain() throws IOException {
    try (MemoryS3Server server = new MemoryS3Server()) {
      FileStore store = server.createStorage();
      store.writeIfAbsent("s3://b/t/a.parquet", "o".getBytes(UTF_8));
      List<Supplier<Reply>> deletions = recordDeletions(server, () -> {});
      runJob(store, "overwrite", false, NEW);
      store.writeIfAbsent("s3://b/t/a.parquet", "o".getBytes(UTF_8));

      repeatRequests(deletions);

      assertThat(server.readDataFiles()).contains("o");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"o", "other bytes"})
  void delayedDeletionSparesAFileThatAnotherProgramUploads(String content) throws IOException {
    try (MemoryS3Server server = new MemoryS3Server()) {
      FileStore store = server.createStorage();
      String location = "s3://b/t/" + UUID.randomUUID() + ".parquet";
      store.writeIfAbsent(location, "o".getBytes(UTF_8));
      DataFile replaced = store.findEntry(location).toDataFile();
      List<Supplier<Reply>> deletions = new CopyOnWriteArrayList<>();
      server.setInterceptor(
          (request, _) ->
              deletions.isEmpty() && deletions.add(request) ? new Reply(504, "") : request.get());
      store.deleteVersion(replaced);
      assertThat(store.writeIfAbsent(location, content.getBytes(UTF_8))).isTrue();

      repeatRequests(deletions);

      assertThat(server.readDataFiles()).containsExactly(content);
    }
  }

  @Test
  void deletionSparesAnotherVersion() throws IOException {
    try (MemoryS3Server server = new MemoryS3Server()) {
      FileStore store = server.createStorage();
      store.writeIfAbsent("s3://b/t/a", "o".getBytes(UTF_8));

      store.deleteVersion(new DataFile("s3://b/t/a", 1, "\"replaced\""));

      assertThat(server.readDataFiles()).containsExactly("o");
    }
  }

  @Test
  void repeatedDeletionOfARollbackSparesTheNextExport() throws IOException {
    try (MemoryS3Server server = new MemoryS3Server()) {
      FileStore store = server.createStorage();
      List<Supplier<Reply>> deletions =
          recordDeletions(
              server,
              () -> {
                if (server.readDataFiles().stream().anyMatch(NEW::contains)) {
                  server.abortUploads();
                }
              });
      assertThatThrownBy(() -> runJob(store, "first", true, NEW))
          .hasMessageContaining("is unchanged");
      server.setInterceptor((request, _) -> request.get());
      runJob(store, "second", true, NEW);

      repeatRequests(deletions);

      assertThat(server.readDataFiles()).isEqualTo(NEW);
    }
  }

  /** Returns a list that receives each later request which deletes a data file. */
  private static List<Supplier<Reply>> recordDeletions(
      MemoryS3Server server, Runnable beforeRequest) {
    List<Supplier<Reply>> deletions = new CopyOnWriteArrayList<>();
    server.setInterceptor(
        (request, _) -> {
          beforeRequest.run();
          int fileCount = server.readDataFiles().size();
          Reply reply = request.get();
          if (server.readDataFiles().size() < fileCount) {
            deletions.add(request);
          }
          return reply;
        });
    return deletions;
  }

  private static void repeatRequests(List<Supplier<Reply>> requests) {
    assertThat(requests).isNotEmpty();
    for (Supplier<Reply> request : requests) {
      var _ = request.get();
    }
  }

  @Test
  void timesOfDifferentStoresDoNotOrderCommits(@TempDir Path localRecord) {
    String name = "/.willow/log/9999999998.commit";
    PinnedLog log =
        new PinnedLog(
            null, new FileEntry("s3://b/t" + name, false, 1, "", 1000), System.nanoTime());
    for (String location : List.of("s3://b/other" + name, localRecord.toString())) {
      FileEntry record = new FileEntry(location, false, 1, "", 1500);
      assertThat(log.mayFollow(log, new PinnedLog.Change("", false, record)))
          .isEqualTo(location.startsWith("/"));
    }
  }

  @Test
  void commitThatAnEarlierListingSawPrecedesTheChangesOfAnotherStore(@TempDir Path directory)
      throws IOException {
    try (MemoryS3Server server = new MemoryS3Server()) {
      FileStore store = server.createStorage();
      runJob(store, UUID.randomUUID().toString(), false, OLD);
      PinnedLog.Change change =
          new PinnedLog.Change("", false, new FileEntry(directory.toString(), false, 1, "", 0));
      for (boolean isFirstAttempt : List.of(true, false)) {
        DirectorySnapshot snapshot = new DirectorySnapshot();
        PinnedLog local =
            snapshot.pinLog(ExternalStorage.ofDirectory(directory), directory.toString(), false);
        var _ = snapshot.pinLog(store, "s3://b/t", false);
        assertThat(snapshot.hasCommitAfter(local, change)).isEqualTo(isFirstAttempt);
      }
    }
  }

  private static void runCases(Fault fault, boolean isExport) throws IOException {
    int requestCount = runCase(fault, -1, isExport);
    assertThat(requestCount).isGreaterThan(2 * NEW.size());
    assertThat(
            IntStream.range(0, requestCount)
                .boxed()
                .gather(
                    Gatherers.mapConcurrent(
                        CONCURRENT_CASES,
                        index ->
                            ConcurrentIo.callUnchecked(() -> runCase(fault, index, isExport)))))
        .hasSize(requestCount);
  }

  /** Returns the number of the faulty job's changing requests. */
  private static int runCase(Fault fault, int requestIndex, boolean isExport) throws IOException {
    try (MemoryS3Server server = new MemoryS3Server()) {
      FileStore store = server.createStorage();
      if (!isExport) {
        runJob(store, "old", false, OLD);
      }
      AtomicInteger requestCount = new AtomicInteger();
      List<Supplier<Reply>> lateRequests = new CopyOnWriteArrayList<>();
      server.setInterceptor(
          (request, startedRequest) ->
              requestCount.getAndIncrement() == requestIndex
                  ? injectFault(fault, request, startedRequest, lateRequests)
                  : request.get());
      runJob(store, "new", isExport, NEW);
      assertThat(server.readDataFiles()).as("request %d", requestIndex).isEqualTo(NEW);

      server.setInterceptor((request, _) -> request.get());
      runJob(store, "later", false, LATER);
      for (Supplier<Reply> request : lateRequests) {
        var _ = request.get();
      }
      assertThat(server.readDataFiles()).as("late request %d", requestIndex).isEqualTo(LATER);
      return requestCount.get();
    }
  }

  private static Reply injectFault(
      Fault fault,
      Supplier<Reply> request,
      Supplier<Reply> startedRequest,
      List<Supplier<Reply>> lateRequests) {
    switch (fault) {
      case LOST -> {}
      case DELAYED -> lateRequests.add(request);
      case STALLED -> lateRequests.add(startedRequest);
      default -> {
        var _ = request.get();
      }
    }
    if (fault.name().startsWith("APPLIED_")) {
      return new Reply(Integer.parseInt(fault.name().replace("APPLIED_", "")), "gateway error");
    }
    return fault == Fault.REPEATED ? request.get() : null;
  }

  private static void runJob(FileStore store, String id, boolean isExport, List<String> contents)
      throws IOException {
    DirectoryConnector connector = new DirectoryConnector(store, new FileCatalog(store));
    Schema schema = Schema.of(new Field("c", DataType.VARCHAR));
    TableSpec spec = new TableSpec(schema, List.of(), "parquet", "s3://b/t", Map.of(), true);
    JobContext job =
        new JobContext(UUID.nameUUIDFromBytes(id.getBytes(UTF_8)).toString(), Instant.EPOCH);
    ExternalTransaction transaction =
        (ExternalTransaction)
            (isExport
                ? connector.beginExport(spec, job)
                : connector.beginDirectoryWrite(spec, job));
    List<WrittenFile> files = new ArrayList<>();
    for (String content : contents) {
      String location = stageFile(store, transaction.getTarget().directory(), content);
      files.add(new WrittenFile(location, 1, 1, Map.of(), List.of()));
    }
    transaction.commit(files, new DirectoryWriteTest.Driver());
  }

  /** Writes a file as a task does, and names it after its {@code content}. */
  private static String stageFile(FileStore store, TableTarget.Directory directory, String content)
      throws IOException {
    String location = directory.location() + "/" + content;
    TableTarget.Publication target = directory.publication();
    String path =
        target == null
            ? location
            : target.location()
                + "/"
                + HivePartitions.formatPublishedPath(target, Map.of(), content);
    return store.writeStagedFile(location, path, content.getBytes(UTF_8));
  }
}
