package io.willow.tests.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrcAvroTableTest {
  private final TestCluster cluster = TestCluster.getShared();

  private Path getPath(String name) {
    return cluster.getFilesDirectory().resolve("formats_" + name);
  }

  private Path writeFiles(String name, String format, String query) {
    cluster.queryRows(
        "INSERT OVERWRITE DIRECTORY '%s' USING %s %s".formatted(getPath(name), format, query));
    return getPath(name);
  }

  private static String formatRecord(String fields) {
    return ("{'type': 'record', 'name': 'r', 'fields': [" + fields + "]}").replace('\'', '"');
  }

  @Test
  void refusesAnOrcBinaryColumnThatIsDeclaredAsString() {
    Path directory = writeFiles("binary_as_string", "orc", "SELECT X'6162' AS b");
    cluster.queryRows(
        "CREATE TABLE formats_binary_as_string (b STRING) USING orc LOCATION '" + directory + "'");

    assertThatThrownBy(() -> cluster.queryRows("TABLE formats_binary_as_string"))
        .hasMessageContainingAll(directory.toString(), "a BINARY column cannot be read as");
  }

  @ParameterizedTest
  @ValueSource(strings = {"orc", "avro"})
  void writesPartitionsAndAttachesThem(String format) {
    String name = "formats_parts_" + format;
    cluster.queryRows(
        "CREATE TABLE %s USING %s PARTITIONED BY (part) LOCATION '%s' AS SELECT id, named_struct('a', id * 2) AS pair, id %% 3 AS part FROM range(30)"
            .formatted(name, format, getPath(name)));
    cluster.attachTable(name + "_attached", getPath(name));

    assertThat(
            cluster.queryRows(
                "SELECT count(*), sum(pair.a), count(DISTINCT input_file_name()) FROM "
                    + name
                    + "_attached WHERE part = 1"))
        .containsExactly(List.of("10", "290", "1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"orc", "avro"})
  void exportsATableWithOrWithoutRows(String format) {
    for (int rowCount : new int[] {0, 5}) {
      String name = "formats_export_" + format + rowCount;
      cluster.queryRows("CREATE TABLE %s AS SELECT id FROM range(%d)".formatted(name, rowCount));

      cluster.runCommand("table", "export", name, getPath(name), "--format", format);

      assertThat(
              cluster.queryRows("SELECT count(id) FROM %s.`%s`".formatted(format, getPath(name))))
          .containsExactly(List.of(Integer.toString(rowCount)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"orc", "avro"})
  void namesATruncatedFile(String format) throws IOException {
    Path directory = writeFiles("truncated_" + format, format, "SELECT id FROM range(1000)");
    Path file;
    try (Stream<Path> files = Files.list(directory)) {
      file = files.filter(path -> path.toString().endsWith(format)).findFirst().orElseThrow();
    }
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 9));

    assertThatThrownBy(
            () -> cluster.queryRows("SELECT sum(id) FROM %s.`%s`".formatted(format, directory)))
        .hasMessageContainingAll("Cannot read " + file, "truncated");
  }

  @Test
  void appliesADefaultOnlyToTheColumnsThatAnOldHiveFileLacks() {
    Path directory = writeFiles("positions", "orc", "SELECT 1 AS _col0");
    cluster.queryRows(
        "CREATE TABLE formats_positions (id INT DEFAULT 5, added INT DEFAULT 6) USING orc LOCATION '%s'"
            .formatted(directory));

    assertThat(cluster.queryRows("SELECT added, id FROM formats_positions"))
        .containsExactly(List.of("6", "1"));
  }

  @Test
  void followsTheAvroSchemaAtItsUrl() throws IOException {
    Path schema =
        Files.writeString(getPath("schema.avsc"), formatRecord("{'name': 'id', 'type': 'int'}"));
    cluster.queryRows(
        "CREATE EXTERNAL TABLE formats_url PARTITIONED BY (part STRING) STORED AS AVRO LOCATION '%s' TBLPROPERTIES ('avro.schema.url' = 'file://%s')"
            .formatted(getPath("url"), schema));
    cluster.queryRows("INSERT INTO formats_url VALUES (1, 'a')");
    Files.writeString(
        schema,
        formatRecord(
            "{'name': 'key', 'aliases': ['id'], 'type': 'long'}, {'name': 'name', 'type': 'string', 'default': 'none'}"));
    cluster.queryRows("INSERT INTO formats_url VALUES (2, 'two', 'b')");

    assertThat(cluster.queryRows("SELECT * FROM formats_url ORDER BY key"))
        .containsExactly(List.of("1", "none", "a"), List.of("2", "two", "b"));
    Files.delete(schema);
    assertThatThrownBy(() -> cluster.queryRows("SELECT * FROM formats_url"))
        .hasMessageContaining(schema + " does not exist");
    cluster.queryRows("DROP TABLE formats_url");
  }

  @Test
  void changesTheColumnsWithTheAvroSchemaLiteral() {
    String property = "TBLPROPERTIES ('avro.schema.literal' = '%s')";
    Path directory = writeFiles("literal", "avro", "SELECT 1 AS id");
    cluster.queryRows(
        "CREATE EXTERNAL TABLE formats_literal STORED AS AVRO LOCATION '"
            + directory
            + "' "
            + property.formatted(formatRecord("{'name': 'id', 'type': 'int'}")));
    cluster.queryRows(
        "ALTER TABLE formats_literal SET "
            + property.formatted(
                formatRecord(
                    "{'name': 'flag', 'type': 'boolean', 'default': true}, {'name': 'id', 'type': 'int'}")));

    assertThat(cluster.queryRows("SELECT * FROM formats_literal"))
        .containsExactly(List.of("true", "1"));
    assertThatThrownBy(
            () -> cluster.queryRows("ALTER TABLE formats_literal SET " + property.formatted("{")))
        .hasMessageContaining("the schema is invalid");
  }

  @Test
  void rejectsWhatAvroCannotStoreBeforeItWrites() {
    assertThatThrownBy(() -> writeFiles("keys", "avro", "SELECT map(1, 2) AS m"))
        .hasMessageContaining("needs STRING keys");
    assertThatThrownBy(() -> writeFiles("names", "avro", "SELECT 1 AS `a b`"))
        .hasMessageContaining("a b");
  }
}
