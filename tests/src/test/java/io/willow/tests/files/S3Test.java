package io.willow.tests.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.OutputFile;
import io.willow.filesystem.testing.FileStoreContract;
import io.willow.plan.file.DataFile;
import io.willow.tests.DuckDbOracle;
import io.willow.tests.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Runs against a real server, whose executable the property {@code willow.seaweedfs} names. */
@EnabledIfSystemProperty(named = "willow.seaweedfs", matches = ".+")
class S3Test {
  private static final String ROOT = "s3://" + SeaweedServer.BUCKET;

  @TempDir static Path directory;
  @AutoClose static SeaweedServer server;
  @AutoClose static TestCluster cluster;
  private static ExternalStorage storage;

  @BeforeAll
  static void startServices() throws IOException {
    server = new SeaweedServer(System.getProperty("willow.seaweedfs"), directory);
    server.createBucket();
    storage = newStorage(SeaweedServer.SECRET_KEY);
    // SeaweedFS 4.18 can lose a new upload while it removes its empty upload directory
    // (seaweedfs/seaweedfs#10270). An upload that stays pending prevents that removal.
    server.startPendingUpload();
    // Workers get these keys from the coordinator.
    Path credentials =
        Files.writeString(
            directory.resolve("credentials.json"),
            "{\"Version\": 1, \"AccessKeyId\": \"%s\", \"SecretAccessKey\": \"%s\"}"
                .formatted(SeaweedServer.ACCESS_KEY, SeaweedServer.SECRET_KEY));
    cluster =
        TestCluster.start(
            "--workers=2",
            "--coordinators=1",
            "--worker-memory=256m",
            // Under load, a divided task would write only files below the multipart size.
            "--set=worker.checkpoint.interval-seconds=0",
            "--allow-path=" + ROOT,
            "--set=s3.endpoint=" + server.getEndpoint(),
            "--set=s3.credentials=process",
            "--set=s3.credential-process=cat " + credentials);
  }

  private static ExternalStorage newStorage(String secretKey) {
    return newStorage(ROOT, secretKey);
  }

  private static ExternalStorage newStorage(String allowedPath, String secretKey) {
    Properties configuration = new Properties();
    configuration.setProperty("allowed.paths", allowedPath);
    configuration.setProperty("s3.endpoint", server.getEndpoint());
    configuration.setProperty("s3.access-key", SeaweedServer.ACCESS_KEY);
    configuration.setProperty("s3.secret-key", secretKey);
    return new ExternalStorage(configuration);
  }

  @Nested
  class Contract extends FileStoreContract {
    @Override
    protected FileStore getStore() {
      return newStorage(getAllowedDirectory(), SeaweedServer.SECRET_KEY);
    }

    @Override
    protected String getAllowedDirectory() {
      return ROOT + "/contract";
    }
  }

  @Test
  void changesAnIcebergTable() {
    cluster.queryRows(
"""
CREATE TABLE ice USING iceberg PARTITIONED BY (bucket(3, id)) LOCATION '%s/ice' AS SELECT id FROM range(1000);
DELETE FROM ice WHERE id %% 2 = 1;
CALL system.expire_snapshots('ice', TIMESTAMP '2999-01-01 00:00:00')"""
            .formatted(ROOT));
    assertThat(
            cluster.queryRows(
                "SELECT count(*), sum(id), (SELECT count(*) FROM ice.snapshots) FROM ice"))
        .containsExactly(List.of("500", "249500", "1"));
  }

  @Test
  void exportsAttachesAndImports() throws Exception {
    try (DuckDbOracle oracle = new DuckDbOracle(cluster)) {
      oracle.createTable("source", "SELECT i, sha256(i::VARCHAR) AS s FROM range(400000) t(i)");
      cluster.runJobs("CREATE TABLE stored AS SELECT * FROM source ORDER BY i LIMIT 400000");

      cluster.runCommand("table", "export", "stored", ROOT + "/export");
      cluster.runCommand("table", "attach", "attached", ROOT + "/export");
      cluster.runCommand("table", "import", "imported", ROOT + "/export/");

      assertThat(cluster.queryRows("SELECT count(s) FROM attached"))
          .containsExactly(List.of("400000"));
      oracle.assertTableMatches("imported", "SELECT * FROM source");
      assertThat(storage.listDirectory(ROOT + "/export"))
          .as("a multipart upload")
          .anyMatch(file -> file.length() > 8 << 20);
    }
  }

  @Test
  void stagedUploadAppearsOnceAndOnlyWhenItIsMoved() throws IOException {
    String source = stageLargeFile("/staged/a", "/published/a");
    assertThat(storage.findEntry(ROOT + "/published")).isNull();
    byte[] description = storage.findContent(source);
    assertThat(storage.moveFile(source, ROOT + "/published/a")).isTrue();
    assertThat(storage.findEntry(ROOT + "/published/a").length()).isEqualTo(6 << 20);
    storage.deleteFile(ROOT + "/published/a");
    String aborted = stageLargeFile("/staged/b", "/published/b");
    byte[] abortedDescription = storage.findContent(aborted);
    storage.deleteFile(aborted);
    // A resumed driver may still have these in its memory.
    for (byte[] content : List.of(description, abortedDescription)) {
      storage.writeFile(source, new ByteArrayInputStream(content));
      assertThat(storage.moveFile(source, ROOT + "/published/a")).isFalse();
    }
    assertThat(storage.listDirectory(ROOT + "/published")).isEmpty();
  }

  private static String stageLargeFile(String path, String target) throws IOException {
    try (OutputFile file = storage.createStagedFile(ROOT + path, ROOT + target)) {
      for (int index = 0; index < 6; index++) {
        file.write(ByteBuffer.allocate(1 << 20), 1 << 20);
      }
      file.finish(0);
      assertThat(file.isPending()).isTrue();
    }
    return ROOT + path + FileStore.PENDING_SUFFIX;
  }

  @Test
  void overwritesPartitionsWithLargeAndSmallFiles() {
    String rows =
        "SELECT id, sha2(CAST(id AS STRING), 256) AS s, IF(id < 10, 'a/b', 'large') AS p FROM range(%d)";
    assertThat(
            cluster.queryRows(
                "CREATE TABLE parts USING parquet PARTITIONED BY (p) LOCATION '%s/parts' AS %s; SET spark.sql.sources.partitionOverwriteMode = dynamic; INSERT OVERWRITE parts %s; SELECT p, count(s), sum(id) FROM parts GROUP BY p ORDER BY p"
                    .formatted(
                        ROOT,
                        rows.formatted(20),
                        rows.replace("SELECT", "SELECT /*+ COALESCE(1) */").formatted(300_000))))
        .containsExactly(List.of("a/b", "10", "45"), List.of("large", "299990", "44999849955"));
  }

  @Test
  void eachStepOfACommitTakesEffectOnce() throws IOException {
    assertThat(storage.writeIfAbsent(ROOT + "/steps/a b+", new byte[9])).isTrue();
    assertThat(storage.writeIfAbsent(ROOT + "/steps/a b+", new byte[1])).isFalse();
    assertThat(storage.moveFile(ROOT + "/steps/a b+", ROOT + "/steps/b")).isTrue();
    assertThat(storage.moveFile(ROOT + "/steps/a b+", ROOT + "/steps/c")).isFalse();
    DataFile moved = storage.findEntry(ROOT + "/steps/b").toDataFile();
    assertThat(storage.readFile(moved)).hasSize(9);

    writeObject("/steps/b", "another version");
    storage.deleteVersion(moved);

    assertThat(storage.listDirectory(ROOT + "/steps")).map(FileEntry::getName).containsExactly("b");
  }

  @Test
  void attachesMoreObjectsThanOneListingPageHolds() throws IOException {
    for (int index = 0; index < 1100; index++) {
      writeObject("/many/city=Köln a+b&c/day=" + index % 2 + "/" + index + ".csv", "n\n" + index);
    }
    cluster.runCommand("table", "attach", "many", ROOT + "/many");

    assertThat(
            cluster.queryRows(
                "SELECT city, count(*), sum(n) FROM many WHERE day = 1 GROUP BY city"))
        .containsExactly(List.of("Köln a+b&c", "550", "302500"));
  }

  @Test
  void detectsAReplacedObject() throws IOException {
    writeObject("/single.csv", "a\n1");
    DataFile file = storage.findEntry(ROOT + "/single.csv").toDataFile();
    writeObject("/single.csv", "a\n2");

    assertThatThrownBy(() -> storage.open(file).read(0, ByteBuffer.allocate(3)))
        .hasMessageContaining("changed");
  }

  @Test
  void reportsAWrongSecretKey() {
    assertThatThrownBy(() -> newStorage("wrong").listDirectory(ROOT))
        .hasMessageContaining("s3.secret-key");
  }

  private static void writeObject(String path, String text) throws IOException {
    storage.writeFile(ROOT + path, new ByteArrayInputStream(text.getBytes(UTF_8)));
  }
}
