package io.willow.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.tests.DuckDbOracle;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** A real cluster with the REST catalog {@code lake}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class IcebergFixture {
  @AutoClose RestCatalogServer server;
  @AutoClose TestCluster cluster;
  @AutoClose DuckDbOracle duckDb;

  @BeforeAll
  void startServices() throws Exception {
    server = new RestCatalogServer();
    cluster =
        TestCluster.start(
            "--workers=2",
            "--coordinators=1",
            "--worker-memory=256m",
            "--worker-cores=2",
            "--set=catalog.lake.uri=" + server.getUri());
    server.setWarehouse(cluster.getFilesDirectory().resolve("warehouse").toString());
    duckDb = new DuckDbOracle(cluster);
  }

  void execute(String... statements) {
    Stream.of(statements).forEach(cluster::queryRows);
  }

  void assertRows(String query, String... expected) {
    assertThat(cluster.queryRows(query).stream().map(row -> String.join("|", row)))
        .containsExactlyInAnyOrder(expected);
  }

  List<DataFile> listFiles(Table table) throws IOException {
    try (var tasks = table.newScan().includeColumnStats().planFiles()) {
      return StreamSupport.stream(tasks.spliterator(), false).map(FileScanTask::file).toList();
    }
  }

  long countDataFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(".parquet")).count();
    }
  }

  DeleteFile writeDeleteFile(FileMetadata.Builder builder, String query, String fieldIds)
      throws Exception {
    Path path = cluster.getFilesDirectory().resolve(UUID.randomUUID() + ".parquet");
    duckDb.executeSql("COPY (%s) TO '%s' (FIELD_IDS {%s})".formatted(query, path, fieldIds));
    long rowCount =
        Long.parseLong(
            duckDb.queryRows("SELECT count(*) FROM '" + path + "'").getFirst().getFirst());
    return builder
        .withPath(path.toString())
        .withFileSizeInBytes(Files.size(path))
        .withRecordCount(rowCount)
        .build();
  }

  /** Runs {@code statement}, and returns its first request, which the catalog has not received. */
  Supplier<Object> delayRequest(String table, String statement) {
    AtomicReference<Supplier<Object>> request = new AtomicReference<>();
    server.interceptNextCommit(
        table,
        commit -> {
          request.set(commit);
          throw new IOException("The request is delayed");
        });
    execute(statement);
    return request.get();
  }

  void assertFails(String statement, String expectedMessage) {
    assertThatThrownBy(() -> execute(statement)).hasMessageContaining(expectedMessage);
  }

  @AfterEach
  void removeInterceptor() {
    server.interceptEveryCommit(Supplier::get);
  }

  void killCoordinator() {
    for (ProcessHandle coordinator : cluster.listProcesses("coordinator")) {
      coordinator.destroyForcibly();
      coordinator.onExit().join();
    }
  }
}
