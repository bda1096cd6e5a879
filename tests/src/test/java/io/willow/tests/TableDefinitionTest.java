package io.willow.tests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import io.willow.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Column declarations, ALTER TABLE, history, SHOW and DESCRIBE on a cluster. */
class TableDefinitionTest {
  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void columnListMatchesStructFieldsByPositionOutsideArraysAndMaps() {
    assertThat(
            cluster.queryRows(
                """
                CREATE TABLE listed_points (p STRUCT<x: INT, y: INT>, m MAP<INT, STRUCT<x: INT, y: INT>>,
                  n STRUCT<u: STRUCT<x: INT, y: INT>, v: ARRAY<STRUCT<x: INT, y: INT>>>);
                INSERT INTO listed_points (p, m, n) SELECT s, map(1, s), named_struct('v', s, 'u', array(s))
                FROM (SELECT named_struct('y', 1, 'x', 2) AS s);
                SELECT string(struct(*)) FROM listed_points
                """))
        .containsExactly(List.of("{{1, 2}, {1 -> {2, 1}}, {{1, 2}, [{2, 1}]}}"));
  }

  @Test
  void lengthsDefaultsAndNotNullApply() {
    queryText(
        """
        CREATE TABLE declared (id INT NOT NULL, code CHAR(3), tag VARCHAR(2), price DECIMAL(5, 2) DEFAULT 1.5);
        INSERT INTO declared (id, code, tag) VALUES (1, 'a', 'b   ');
        INSERT INTO declared VALUES (2, NULL, 'c', DEFAULT);
        CREATE TABLE declared_copy AS SELECT code AS label FROM declared
        """);

    assertThat(queryText("SELECT code || '|', tag || '|', price FROM declared ORDER BY id"))
        .isEqualTo("[[a  |, b |, 1.50], [null, c|, 1.50]]");
    assertThat(
            queryText(
                "SELECT label = 'a', label IN ('z', 'a    '), label BETWEEN 'a' AND 'a', label LIKE 'a' FROM declared_copy WHERE label IS NOT NULL"))
        .isEqualTo("[[true, true, false, false]]"); // Spark pads neither BETWEEN nor LIKE.
    assertRefused("INSERT INTO declared (id, tag) VALUES (3, 'abc')", "tag varchar(2)");
    assertRefused("INSERT INTO declared (code) VALUES ('a')", "NOT NULL column id");
    assertRefused("UPDATE declared SET id = NULL", "NOT NULL column id");
    assertRefused("CREATE TABLE undeclared (a INT DEFAULT b)", "Column b does not exist");
    assertRefused("CREATE TABLE undeclared (a INT) USING delta", "delta is not supported");
  }

  @Test
  void overwriteOfDynamicPartitionsNeedsAMode() {
    String overwrite = "INSERT OVERWRITE modes VALUES (9, 'a'); SELECT * FROM modes ORDER BY n";
    queryText(
        "CREATE TABLE modes (n INT, day STRING) PARTITIONED BY (day); INSERT OVERWRITE modes VALUES (1, 'a'), (2, 'b')");

    assertRefused(overwrite, "partitionOverwriteMode=dynamic", "partitionOverwriteMode=static");
    assertThat(queryText("SET spark.sql.sources.partitionOverwriteMode=dynamic;" + overwrite))
        .isEqualTo("[[2, b], [9, a]]");
    queryText("ALTER TABLE modes SET TBLPROPERTIES (partitionOverwriteMode 'static')");
    assertThat(queryText("SET spark.sql.sources.partitionOverwriteMode=dynamic;" + overwrite))
        .isEqualTo("[[9, a]]");
  }

  @Test
  void emptyPartitionValueIsNull() {
    assertThat(
            queryText(
                """
                SET spark.sql.sources.partitionOverwriteMode=dynamic;
                CREATE TABLE regions PARTITIONED BY (region) AS SELECT 1 AS n, '' AS region;
                INSERT INTO regions VALUES (2, NULL), (3, 'eu');
                INSERT OVERWRITE regions VALUES (4, '');
                SELECT * FROM regions ORDER BY n
                """))
        .isEqualTo("[[3, eu], [4, null]]");
    assertRefused("INSERT INTO regions PARTITION (region = '') VALUES (5)", "empty string");
  }

  @Test
  void alteredColumnsKeepTheirRulesAndAViewKeepsItsColumns() {
    queryText(
        """
        CREATE TABLE altered (id INT, code CHAR(2), note STRING);
        INSERT INTO altered VALUES (1, 'a', 'old');
        CREATE VIEW altered_view AS SELECT * FROM altered;
        ALTER TABLE altered ADD COLUMNS (tag VARCHAR(1) COMMENT 'one letter')
        """);
    assertThat(queryText("TABLE altered_view")).isEqualTo("[[1, a , old]]");

    assertThat(
            queryText(
                """
                ALTER TABLE altered RENAME COLUMN code TO label;
                ALTER TABLE altered DROP COLUMNS IF EXISTS (note, missing);
                ALTER TABLE altered ADD COLUMN note STRING;
                ALTER TABLE altered ALTER COLUMN id TYPE BIGINT;
                ALTER TABLE altered ALTER COLUMN note SET DEFAULT 'new';
                INSERT INTO altered (id, label) VALUES (2, 'b');
                SELECT * FROM altered WHERE label IN ('a', 'b') ORDER BY id
                """))
        .isEqualTo("[[1, a , null, null], [2, b , null, new]]");
    assertThat(queryText("DESCRIBE altered"))
        .startsWith("[[id, bigint, null], [label, char(2), null], [tag, varchar(1), one letter]");
  }

  @Test
  void viewWithARepeatedColumnNameKeepsItsColumns() {
    assertThat(
            cluster.queryRows(
                """
        CREATE TABLE moved_orders AS SELECT 1 AS id, 200 AS amount;
        CREATE VIEW noted_orders (a, b, c, d) AS SELECT * FROM moved_orders, (SELECT 2 AS id, 3 AS note);
        ALTER TABLE moved_orders ALTER COLUMN amount FIRST;
        TABLE noted_orders
        """))
        .containsExactly(List.of("1", "200", "2", "3"));
  }

  @Test
  void addedColumnDoesNotReadAColumnWithANumberedName() {
    long versionId =
        Long.parseLong(
            cluster
                .queryRows(
                    "CREATE TABLE version_probe (n INT); SELECT snapshot_id FROM version_probe.snapshots")
                .getFirst()
                .getFirst());
    String columns =
        LongStream.range(versionId, versionId + 50)
            .mapToObj("7 AS score_%d_0"::formatted)
            .collect(joining(", "));

    assertThat(
            cluster.queryRows(
                "CREATE TABLE numbered_scores AS SELECT "
                    + columns
                    + "; ALTER TABLE numbered_scores ADD COLUMNS (score INT); SELECT count(score) FROM numbered_scores"))
        .containsExactly(List.of("0"));
  }

  @Test
  void structFieldDoesNotReadADroppedColumnWithADotInItsName() {
    assertThat(
            cluster.queryRows(
                """
        CREATE TABLE dotted_names AS SELECT named_struct('id', 1, 'age', 5) AS account, 2 AS `account.id`;
        ALTER TABLE dotted_names DROP COLUMN `account.id`;
        SELECT account.id FROM dotted_names
        """))
        .containsExactly(List.of("1"));
  }

  @Test
  void fieldOfAMapKeyCannotBeDropped() {
    cluster.queryRows(
        "CREATE TABLE struct_keys AS SELECT map(named_struct('a', 1, 'b', 2), 3) AS m");

    assertRefused("ALTER TABLE struct_keys DROP COLUMN m.key.b", "could become equal");
  }

  @Test
  void jobsThatShareFilesUnderDifferentNamesAreOrdered() throws IOException {
    Path parent = Files.createDirectory(cluster.getFilesDirectory().resolve("aliased"));
    Path link =
        Files.createSymbolicLink(cluster.getFilesDirectory().resolve("aliased-link"), parent);
    queryText(
        "CREATE TABLE aliased.written LOCATION '%s/part=1' AS SELECT 1 AS n".formatted(parent));
    cluster.attachTable("aliased.parent", parent);

    assertThat(
            cluster
                .runJobs(
                    "CREATE TABLE aliased.by_path AS SELECT sum(n) AS total FROM parquet.`%s/./part=1/`"
                        .formatted(link),
                    "INSERT INTO aliased.written SELECT count(DISTINCT id % 2) FROM range(20000000)",
                    "CREATE TABLE aliased.by_parent AS SELECT sum(n) AS total FROM aliased.parent",
                    "INSERT INTO aliased.written VALUES (4)")
                .jobs())
        .allMatch(job -> job.state() == JobState.COMMITTED);

    assertThat(queryText("SELECT a.total, b.total FROM aliased.by_path a, aliased.by_parent b"))
        .isEqualTo("[[7, 3]]");
  }

  @Test
  void appendToDirectoryCommitsAfterEarlierReaderHasEnded() {
    queryText(
        "CREATE TABLE appended LOCATION '%s' AS SELECT 1 AS n"
            .formatted(cluster.getFilesDirectory().resolve("appended")));
    String readerRunId =
        cluster.submitJobs(
            List.of(
                "CREATE TABLE appended_reader AS SELECT * FROM appended, ("
                    + TestCluster.ENDLESS_QUERY
                    + ")"));
    String writerRunId = cluster.submitUrgentJob("INSERT INTO appended VALUES (2)");
    try {
      TestCluster.waitUntil(
          "the append waits or has ended",
          () -> {
            JobStatus append = cluster.getClient().getRun(writerRunId, 0).jobs().getFirst();
            return append.state() == JobState.COMMITTED
                || String.valueOf(append.waitReason()).contains("earlier jobs that read");
          });
      assertThat(queryText("SELECT count(*) FROM appended")).isEqualTo("[[1]]");
    } finally {
      cluster.getClient().cancelRun(readerRunId);
    }
    cluster.awaitRun(writerRunId);
    assertThat(queryText("SELECT count(*) FROM appended")).isEqualTo("[[2]]");
  }

  @Test
  void renamedTableIsOrderedBeforeTheReadersOfItsNewName() {
    assertThat(
            cluster
                .runJobs(
                    "CREATE TABLE renaming.reader AS SELECT * FROM renaming.published",
                    "CREATE TABLE renaming.staged AS SELECT 1 AS n; ALTER TABLE renaming.staged RENAME TO published")
                .jobs())
        .allMatch(job -> job.state() == JobState.COMMITTED);

    assertThat(queryText("SELECT renaming.reader.n FROM spark_catalog.renaming.reader"))
        .isEqualTo("[[1]]");
    assertThat(queryText("USE renaming; CREATE TEMP VIEW v AS SELECT 1; SHOW TABLES"))
        .isEqualTo("[[renaming, published, false], [renaming, reader, false], [, v, true]]");
    assertThat(queryText("SHOW TABLES IN renaming LIKE 'x|*e*d'"))
        .isEqualTo("[[renaming, published, false]]");
    assertThat(queryText("SHOW DATABASES LIKE 'renami*'")).isEqualTo("[[renaming]]");
    assertThat(queryText("SHOW VIEWS IN renaming")).isEqualTo("[]");
    assertRefused("DROP DATABASE renaming", "renaming.reader");
  }

  @Test
  void partitionsAreListedAndDropped() {
    queryText(
        """
        CREATE TABLE listed (n INT COMMENT "it's") PARTITIONED BY (a STRING, b INT) TBLPROPERTIES ('k' = 'v');
        INSERT INTO listed VALUES (1, 'x:y', 1), (2, NULL, 1), (3, 'z', 2), (4, 'z', 3)
        """);
    assertThat(queryText("SHOW PARTITIONS listed PARTITION (b = 1)"))
        .isEqualTo("[[a=__HIVE_DEFAULT_PARTITION__/b=1], [a=x%3Ay/b=1]]");
    assertThat(queryText("SHOW TBLPROPERTIES listed")).isEqualTo("[[k, v]]");

    String definition = cluster.queryRows("SHOW CREATE TABLE listed").getFirst().getFirst();
    queryText(definition.replace("`listed`", "listed_again"));
    assertThat(queryText("DESCRIBE listed_again"))
        .contains("it's")
        .isEqualTo(queryText("DESCRIBE listed"));

    queryText("ALTER TABLE listed DROP PARTITION (b = 1), PARTITION (a = 'z', b = 3)");
    assertThat(queryText("TABLE listed")).isEqualTo("[[3, z, 2]]");
  }

  @Test
  void earlierSnapshotsAreReadRestoredAndExpired() {
    queryText(
        """
        CREATE TABLE versioned TBLPROPERTIES ('willow.history.versions' = 5) AS SELECT 1 AS n;
        INSERT INTO versioned VALUES (2);
        INSERT INTO versioned VALUES (3);
        CALL system.rewrite_data_files('versioned')
        """);
    String firstVersion =
        cluster
            .queryRows("SELECT snapshot_id FROM versioned.snapshots WHERE total_records = 1")
            .getFirst()
            .getFirst();

    assertThat(queryText("SELECT count(DISTINCT input_file_name()) FROM versioned"))
        .isEqualTo("[[1]]");
    assertThat(queryText("SELECT v.n FROM versioned VERSION AS OF " + firstVersion + " v"))
        .isEqualTo("[[1]]");
    assertThat(
            queryText(
                "SET TIME ZONE 'Asia/Tokyo'; SELECT sum(n) FROM versioned TIMESTAMP AS OF '2999-01-01 00:00:00'"))
        .isEqualTo("[[6]]");
    queryText(
        "CALL system.rollback_to_snapshot(table => 'versioned', snapshot_id => "
            + firstVersion
            + ")");
    assertThat(queryText("TABLE versioned")).isEqualTo("[[1]]");
    queryText("CALL system.expire_snapshots('versioned', now() + INTERVAL 1 DAY, 2)");
    assertRefused("SELECT * FROM versioned VERSION AS OF " + firstVersion, "no snapshot");
  }

  @Test
  void expressionsWithoutAnAliasHaveSparksNames() {
    queryText("CREATE TABLE unnamed AS SELECT count(*), sum(id + 1.5), -max(id) FROM range(2)");

    assertThat(queryText("SELECT `count(1)`, `sum((id + 1.5))`, `(- max(id))` FROM unnamed"))
        .isEqualTo("[[2, 4.0, -1]]");
    assertThat(
            queryText("SELECT `1_max(id)` FROM range(3) PIVOT (count(*), max(id) FOR id IN (1))"))
        .isEqualTo("[[1]]");
  }

  @Test
  void tableCommentIsNotTheCommentOptionOfCsv() throws IOException {
    Path directory = Files.createDirectories(cluster.getFilesDirectory().resolve("commented"));
    Files.writeString(directory.resolve("a.csv"), "#a\nb\n");

    assertThat(
            queryText(
                """
                CREATE TABLE commented (s STRING) USING csv COMMENT '#' LOCATION '%s';
                ALTER TABLE commented SET TBLPROPERTIES ('comment' = 'two rows');
                SELECT s FROM commented ORDER BY s
                """
                    .formatted(directory)))
        .isEqualTo("[[#a], [b]]");
    assertThat(queryText("DESCRIBE EXTENDED commented")).contains("[Comment, two rows, ]");
  }

  @Test
  void directoryIsOverwrittenAndThenRead() {
    String script =
        "INSERT OVERWRITE DIRECTORY '%1$s' USING parquet SELECT * FROM range(%2$d); SELECT count(*) FROM parquet.`%1$s`";
    Path directory = cluster.getFilesDirectory().resolve("Overwritten");

    assertThat(queryText(script.formatted(directory, 5))).isEqualTo("[[5]]");
    assertThat(queryText(script.formatted(directory, 2))).isEqualTo("[[2]]");
  }

  @Test
  void temporaryViewDoesNotHideAQualifiedName() {
    assertThat(
            queryText(
                """
                CREATE TABLE default.shadowed_table AS SELECT 1 AS n;
                CREATE TEMP VIEW shadowed_table AS SELECT n + 1 AS n FROM default.shadowed_table;
                INSERT INTO default.shadowed_table TABLE shadowed_table;
                SELECT sum(n) FROM shadowed_table
                """))
        .isEqualTo("[[5]]");
  }

  private void assertRefused(String sql, String... expectedTexts) {
    assertThatThrownBy(() -> queryText(sql)).hasMessageContainingAll(expectedTexts);
  }

  private String queryText(String sql) {
    return cluster.queryRows(sql).toString();
  }
}
