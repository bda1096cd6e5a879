package io.willow.tests.hdfs;

import static io.willow.filesystem.minicluster.HdfsTestCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.willow.columnar.WillowException;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.minicluster.HdfsTestCluster;
import io.willow.plan.file.DataFile;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs jobs as an ordinary user among quotas, permissions and the files of other writers. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HdfsRestrictionsTest {
  @TempDir static Path directory;
  @AutoClose static HdfsTestCluster hdfs;
  @AutoClose static TestCluster cluster;
  private static ExternalStorage superuserStorage;

  @BeforeAll
  static void startServices() throws IOException {
    hdfs = new HdfsTestCluster(directory, "data-nodes=1");
    superuserStorage = HdfsStorages.createStorage(hdfs.getNodeSettings(), ROOT);
    cluster =
        TestCluster.start(
            Map.of(
                "HADOOP_CONF_DIR",
                hdfs.getConfigurationDirectory().toString(),
                "HADOOP_USER_NAME",
                "willow"),
            "--workers=1",
            "--coordinators=1",
            "--worker-memory=384m",
            "--allow-path=" + ROOT);
  }

  private static List<String> queryIds(String table) {
    return cluster.queryRows("SELECT id FROM " + table + " ORDER BY id").stream()
        .map(List::getFirst)
        .toList();
  }

  private static void createTable(String name) {
    cluster.queryRows(
        "CREATE TABLE %1$s (id INT) USING csv LOCATION 'hdfs:///%1$s'".formatted(name));
  }

  @Test
  void overwriteEndsWhicheverRequestExceedsTheQuota() {
    for (int spareCount = 0; ; spareCount++) {
      String table = "quota_" + spareCount;
      createTable(table);
      cluster.queryRows("INSERT INTO " + table + " VALUES (1)");
      hdfs.limitNewEntries(ROOT + "/" + table, spareCount);

      Throwable failure =
          catchThrowable(() -> cluster.queryRows("INSERT OVERWRITE " + table + " VALUES (2)"));

      assertThat(queryIds(table)).containsExactly(failure == null ? "2" : "1");
      if (failure == null) {
        assertThat(spareCount).isGreaterThan(3);
        return;
      }
      assertThat(failure).hasMessageContaining("quota");
    }
  }

  private static void createTableAtItsSpaceQuota(String name) {
    createTable(name);
    cluster.queryRows("INSERT INTO " + name + " VALUES (1)");
    hdfs.setSpaceQuota(ROOT + "/" + name, 1);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void commitWithoutNewFilesEndsAtAFullSpaceQuota() {
    createTableAtItsSpaceQuota("full_space");

    assertThatThrownBy(
            () -> cluster.queryRows("INSERT OVERWRITE full_space SELECT id FROM range(0)"))
        .hasMessageContaining("quota");
    assertThat(queryIds("full_space")).containsExactly("1");
  }

  @Test
  @ExpectedToFail(
      value = "The record of a commit is a file in the table's directory",
      withExceptions = AssertionError.class)
  void deletionFreesAFullSpaceQuota() {
    createTableAtItsSpaceQuota("freed_space");

    assertThat(
            catchThrowable(
                () -> cluster.queryRows("INSERT OVERWRITE freed_space SELECT id FROM range(0)")))
        .isNull();
  }

  @Test
  void partitionWithoutPermissionFailsOnlyItsReaders() throws IOException {
    cluster.queryRows(
        "CREATE TABLE denied (id INT, p INT) USING csv PARTITIONED BY (p) LOCATION 'hdfs:///denied'");
    cluster.queryRows("INSERT INTO denied VALUES (1, 1)");
    HdfsStorages.writeText(superuserStorage, ROOT + "/denied/p=0/a.csv", "0\n");
    hdfs.setPermission(ROOT + "/denied/p=0", "700");

    cluster.queryRows("INSERT OVERWRITE denied PARTITION (p = 2) VALUES (2)");

    assertThat(queryIds("denied WHERE p > 0")).containsExactly("1", "2");
    for (String statement :
        List.of(
            "SELECT count(*) FROM denied",
            "INSERT OVERWRITE denied PARTITION (p = 0) VALUES (3)")) {
      assertThatThrownBy(() -> cluster.queryRows(statement))
          .hasMessageContainingAll("Permission denied", "/denied/p=0");
    }
    assertThat(queryIds("denied WHERE p > 0")).containsExactly("1", "2");
  }

  @Test
  void overwriteOfAnotherUsersFileInAStickyDirectoryIsRefused() throws IOException {
    HdfsStorages.writeText(superuserStorage, ROOT + "/sticky/a.csv", "1\n");
    hdfs.setPermission(ROOT + "/sticky", "1777");
    createTable("sticky");
    cluster.queryRows("INSERT INTO sticky VALUES (2)");

    assertThatThrownBy(() -> cluster.queryRows("INSERT OVERWRITE sticky VALUES (3)"))
        .hasMessageContainingAll("sticky bit", "/sticky/a.csv");
    assertThat(queryIds("sticky")).containsExactly("1", "2");

    superuserStorage.deleteFile(ROOT + "/sticky/a.csv");
    cluster.queryRows("INSERT OVERWRITE sticky VALUES (3)");
    assertThat(queryIds("sticky")).containsExactly("3");
  }

  @Test
  void superuserMayRemoveAnyFileOfAStickyDirectory() throws IOException {
    String location = ROOT + "/sticky_superuser";
    cluster.queryRows("INSERT OVERWRITE DIRECTORY '" + location + "' USING csv SELECT 1");
    hdfs.setPermission(location, "1777");

    assertThat(
            catchThrowable(
                () -> superuserStorage.checkRemovable(location, Set.of(location + "/_SUCCESS"))))
        .isNull();
  }

  @Test
  void incompleteLastRecordOfAnOpenFileIsRefused() throws IOException {
    HdfsStorages.writeText(superuserStorage, ROOT + "/open/closed.csv", "1");
    hdfs.writeOpenFile(ROOT + "/open/terminated.csv", "2\n");
    createTable("open");
    assertThat(queryIds("open")).containsExactly("1", "2");

    hdfs.writeOpenFile(ROOT + "/open/unterminated.csv", "3\n45");

    assertThatThrownBy(() -> queryIds("open"))
        .hasMessageContainingAll("/open/unterminated.csv", "open for writing");
  }

  @Test
  void missingBlockIsAFinalError() throws IOException {
    Map<String, String> settings = hdfs.getNodeSettings();
    settings.put("hdfs.retry-timeout-seconds", "1");
    ExternalStorage storage = HdfsStorages.createStorage(settings, ROOT);
    DataFile file = HdfsStorages.writeText(superuserStorage, ROOT + "/missing.csv", "1");

    hdfs.deleteReplicas(file.location());

    TestCluster.waitUntil(
        "the NameNode knows that the block is missing",
        () -> catchThrowable(() -> storage.readFile(file)) instanceof WillowException);
    assertThatThrownBy(() -> storage.readFile(file))
        .hasMessageContainingAll(file.location(), "missing block");
  }

  @Test
  void partitionAtTheAddressOfANameNodeHasItsDefaultLocation() {
    cluster.queryRows(
        "CREATE TABLE aliased (id INT, p INT) USING csv PARTITIONED BY (p) LOCATION 'hdfs:///aliased'");
    cluster.queryRows(
        "ALTER TABLE aliased ADD PARTITION (p = 1) LOCATION 'hdfs://localhost:%d/aliased/p=1'"
            .formatted(hdfs.getNameNodePort(1)));
    cluster.queryRows("INSERT INTO aliased VALUES (7, 1)");

    assertThat(queryIds("aliased")).containsExactly("7");
  }

  @Test
  void pathWithoutASchemeIsExplained() {
    assertThatThrownBy(() -> queryIds("csv.`/warehouse/t`")).hasMessageContaining("hdfs://");
  }

  @Test
  void newTableDirectoryFollowsTheUmaskInsteadOfItsParent() {
    cluster.queryRows("CREATE TABLE masked USING csv LOCATION 'hdfs:///masked/t' AS SELECT 1 id");

    assertThat(List.of("/masked", "/masked/t", "/masked/t/.willow/log"))
        .map(path -> hdfs.getPermission(ROOT + path))
        .containsOnly("rwxr-xr-x");
  }
}
