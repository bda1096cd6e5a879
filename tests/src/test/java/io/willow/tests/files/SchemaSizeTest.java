package io.willow.tests.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Schema inference stays within the heap of a small coordinator. */
class SchemaSizeTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start("--workers=1", "--coordinators=1", "--coordinator-heap=256m");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void nestedKeysOfOneTableAreLimited() throws IOException {
    assertThat(
            cluster.queryRows("SELECT count(*) FROM " + writeNestedKeys("moderate", 10, 1500, "")))
        .hasToString("[[10]]");
    assertRefused("SELECT count(*) FROM " + writeNestedKeys("large", 1000, 1500, ""));
  }

  @Test
  void schemasOfOneJobAreLimited() throws IOException {
    String first = writeNestedKeys("table-0", 36, 100, "k".repeat(1000));
    StringBuilder sql = new StringBuilder("SELECT 1 FROM " + first);
    for (int index = 1; index < 100; index++) {
      Path link = Files.createLink(getFile("table-" + index), getFile("table-0"));
      sql.append(" UNION SELECT 1 FROM json.`").append(link).append('`');
    }
    assertRefused(sql.toString());
    assertThat(cluster.queryRows("SELECT count(*) FROM " + first)).hasToString("[[36]]");
  }

  @Test
  void objectsThatStayJsonTextDoNotCount() throws IOException {
    assertThat(cluster.queryRows("SELECT count(*) FROM " + writeNestedKeys("maps", 20, 60_000, "")))
        .hasToString("[[20]]");
  }

  @Test
  void recordsOfAnObjectThatBecomesJsonTextDoNotCount() throws IOException {
    String record = "{" + joinItems(30, index -> "\"n" + index + "\":1", ",") + "}";
    IntFunction<String> row =
        index -> "{\"user\":{\"home\":{\"id\":1}},\"items\":{\"sku" + index + "\":" + record + "}}";
    String query = "SELECT sum(user.home.id), typeof(max(items)) FROM json.`%s`";
    Path map = Files.writeString(getFile("records"), joinItems(2100, row, "\n"));
    Path struct = Files.writeString(getFile("fewer-records"), joinItems(1900, row, "\n"));

    assertThat(cluster.queryRows(query.formatted(map))).hasToString("[[2100, string]]");
    assertRefused(query.formatted(struct));
  }

  private static void assertRefused(String sql) {
    assertThatThrownBy(() -> cluster.queryRows(sql)).hasMessageContaining("Declare the columns");
  }

  private static Path getFile(String name) {
    return cluster.getFilesDirectory().resolve(name + ".json");
  }

  /** Returns a table each of whose rows has a column of its own, with {@code keyCount} keys. */
  private static String writeNestedKeys(String name, int rowCount, int keyCount, String keyPrefix)
      throws IOException {
    String members = joinItems(keyCount, index -> "\"" + keyPrefix + index + "\":1", ",");
    String rows = joinItems(rowCount, index -> "{\"c" + index + "\":{" + members + "}}", "\n");
    return "json.`" + Files.writeString(getFile(name), rows) + "`";
  }

  private static String joinItems(int count, IntFunction<String> item, String separator) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
  }
}
