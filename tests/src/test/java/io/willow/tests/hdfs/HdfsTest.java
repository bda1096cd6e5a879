package io.willow.tests.hdfs;

import static io.willow.filesystem.minicluster.HdfsTestCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.minicluster.HdfsTestCluster;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a cluster with the smallest workers on HDFS with high availability and Kerberos. */
class HdfsTest {
  @TempDir static Path directory;
  @AutoClose static HdfsTestCluster hdfs;
  @AutoClose static TestCluster cluster;
  private static ExternalStorage storage;

  @BeforeAll
  static void startServices() throws IOException {
    hdfs = new HdfsTestCluster(directory.resolve("hdfs"), "kerberos=true", "dfs.blocksize=4m");
    storage = HdfsStorages.createStorage(hdfs.getNodeSettings(), ROOT);
    List<String> options =
        new ArrayList<>(
            List.of(
                "--workers=2",
                "--worker-cores=2",
                "--coordinators=1",
                "--worker-memory=384m",
                "--allow-path=" + ROOT + "/data",
                "--allow-path=" + directory));
    hdfs.getNodeSettings()
        .forEach(
            (key, value) -> {
              if (key.startsWith("hdfs.kerberos.")) {
                options.add("--set=" + key + "=" + value);
              }
            });
    cluster =
        TestCluster.start(
            Map.of("HADOOP_CONF_DIR", hdfs.getConfigurationDirectory().toString()),
            options.toArray(String[]::new));
  }

  private static String queryRow(String sql) {
    return String.join(",", cluster.queryRows(sql).getFirst());
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "csv", "json", "iceberg"})
  void writesAndReadsAPartitionedTable(String format) {
    String table = "written_" + format;
    cluster.queryRows(
        "CREATE TABLE %1$s USING %2$s PARTITIONED BY (p) LOCATION 'hdfs:///data/%1$s' AS SELECT id, md5(CAST(id AS STRING)) AS s, id %% 3 AS p FROM range(600000)"
            .formatted(table, format));
    cluster.queryRows("INSERT OVERWRITE %s PARTITION (p = 0) VALUES (7, 'x')".formatted(table));
    hdfs.failOver();
    cluster.queryRows("INSERT INTO %s VALUES (8, 'y', 9)".formatted(table));

    assertThat(queryRow("SELECT count(*), sum(id), count(DISTINCT s) FROM " + table))
        .isEqualTo("400002,120000000015,400002");
  }

  @Test
  void exportsAndAttachesADirectory() {
    cluster.queryRows("CREATE TABLE exported AS SELECT id FROM range(100)");
    cluster.runCommand("table", "export", "exported", ROOT + "/data/export");
    cluster.runCommand("table", "attach", "attached", ROOT + "/data/export");

    assertThat(queryRow("SELECT sum(id) FROM attached")).isEqualTo("4950");
    assertThat(queryRow("SELECT sum(id) FROM parquet.`hdfs://lake/data/exp*/part-*`"))
        .isEqualTo("4950");
  }

  @Test
  void errorsNameTheirCauseAndEndNoNode() throws IOException {
    List<ProcessHandle> nodes = cluster.listProcesses("");
    String corrupt = ROOT + "/data/corrupt/a.csv";
    String secret = ROOT + "/data/secret/a.csv";
    for (String location : List.of(corrupt, secret)) {
      HdfsStorages.writeText(storage, location, "1\n");
    }
    cluster.queryRows("CREATE TABLE corrupt (a INT) USING csv LOCATION 'hdfs:///data/corrupt'");
    cluster.queryRows("CREATE TABLE secret (a INT) USING csv LOCATION 'hdfs:///data/secret'");
    hdfs.corruptFile(corrupt, 3);
    hdfs.setPermission(secret, "000");
    hdfs.setPermission(ROOT + "/data/secret", "555");

    Map.of(
            "SELECT * FROM corrupt",
            List.of(corrupt, "corrupt block"),
            "SELECT * FROM secret",
            List.of(secret, "Permission denied"),
            "INSERT INTO secret VALUES (1)",
            List.of("/data/secret", "Permission denied"),
            "SELECT * FROM csv.`hdfs://lake/other`",
            List.of("--allow-path"),
            "SELECT * FROM text.`" + hdfs.getKeytab() + "`",
            List.of("credentials"))
        .forEach(
            (sql, parts) ->
                assertThatThrownBy(() -> cluster.queryRows(sql))
                    .hasMessageContainingAll(parts.toArray(String[]::new)));
    assertThat(nodes).hasSize(3).allMatch(ProcessHandle::isAlive);
  }

  @Test
  void smallerWorkerIsRefused() {
    TestCluster.CommandResult result =
        cluster.tryCommand(
            "cluster",
            "up",
            "--dir=" + directory.resolve("small"),
            "--worker-memory=256m",
            "--allow-path=" + ROOT);

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errors()).contains("at least 384", "hdfs://");
  }
}
