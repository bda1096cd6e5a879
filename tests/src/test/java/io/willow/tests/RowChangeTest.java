package io.willow.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** DELETE, UPDATE and MERGE on a cluster. */
class RowChangeTest {
  private final TestCluster cluster = TestCluster.getShared();

  /** Creates a table with the rows 1 and 2 in one file, and 3 and NULL in another. */
  private void createTable(String name) {
    queryText(
        """
        CREATE TABLE %1$s (id INT, amount INT, day STRING) PARTITIONED BY (day);
        INSERT INTO %1$s VALUES (1, 10, 'a'), (2, 20, 'a'), (3, 30, 'b'), (NULL, 0, 'b')
        """
            .formatted(name));
  }

  @Test
  void deleteKeepsRowsWhoseConditionIsNullAndRewritesOnlyAffectedFiles() {
    createTable("deleted_rows");
    String fileQuery = "SELECT DISTINCT input_file_name() FROM deleted_rows WHERE day = 'a'";
    List<List<String>> untouchedFiles = cluster.queryRows(fileQuery);

    queryText("DELETE FROM deleted_rows WHERE id > 2");

    assertThat(listRows("deleted_rows")).isEqualTo("[[null, 0, b], [1, 10, a], [2, 20, a]]");
    assertThat(cluster.queryRows(fileQuery)).isEqualTo(untouchedFiles);
    queryText("DELETE FROM deleted_rows d WHERE d.id IN (SELECT max(id) FROM deleted_rows)");
    queryText("DELETE FROM deleted_rows WHERE id = 99");
    assertThat(listRows("deleted_rows")).isEqualTo("[[null, 0, b], [1, 10, a]]");
    queryText("DELETE FROM deleted_rows");
    assertThat(listRows("deleted_rows")).isEqualTo("[]");
  }

  @Test
  void updateReadsOldValuesAndMovesRowsBetweenPartitions() {
    createTable("updated_rows");

    queryText(
        "UPDATE updated_rows u SET u.id = amount, amount = 60 DIV amount, day = 'c' WHERE id >= 2");

    assertThat(listRows("updated_rows"))
        .isEqualTo("[[null, 0, b], [1, 10, a], [20, 3, c], [30, 2, c]]");
    assertThatThrownBy(() -> queryText("UPDATE updated_rows SET id = 1 DIV amount"))
        .hasMessageContaining("zero");
    assertThatThrownBy(() -> queryText("UPDATE updated_rows SET id = 'x'"))
        .hasMessageContaining("without a CAST");
    assertThat(queryText("SELECT sum(id) FROM updated_rows")).isEqualTo("[[51]]");
  }

  @Test
  void updateAssignsStructFieldsAndDefaults() {
    assertThat(
            queryText(
                """
                CREATE TABLE updated_fields (s STRUCT<a: INT, b: STRING>, state STRING DEFAULT 'new');
                INSERT INTO updated_fields VALUES (struct(1, 'x'), 'old');
                UPDATE updated_fields SET s.a = s.a + 1, state = DEFAULT;
                SELECT string(s), state FROM updated_fields
                """))
        .isEqualTo("[[{2, x}, new]]");
  }

  @Test
  void replaceWhereAssignsStructFieldsByPosition() {
    assertThat(
            cluster.queryRows(
                """
        CREATE TABLE replaced_structs (s STRUCT<a: INT, b: INT>);
        INSERT INTO replaced_structs REPLACE WHERE true SELECT named_struct('b', 7, 'a', 8);
        SELECT s.a, s.b FROM replaced_structs
        """))
        .containsExactly(List.of("7", "8"));
  }

  @Test
  void windowOverTheTargetIsRefused() {
    cluster.queryRows("CREATE TABLE windowed_rows AS SELECT id, id AS n FROM range(10)");

    assertThatThrownBy(
            () ->
                cluster.queryRows(
                    "MERGE INTO windowed_rows t USING (SELECT 0 AS id) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = count(*) OVER ()"))
        .hasMessageContaining("window function is not allowed");
  }

  @Test
  void mergeAppliesTheFirstClauseThatHolds() {
    createTable("merged_rows");

    queryText(
        """
        WITH changes AS (SELECT * FROM VALUES (1, -1, 'a'), (2, 5, 'z'), (4, 40, 'a'), (5, -1, 'a'), (NULL, 7, 'a') v(id, amount, day))
        MERGE INTO merged_rows t USING changes s ON t.id = s.id
        WHEN MATCHED AND s.amount < 0 THEN DELETE
        WHEN MATCHED THEN UPDATE SET amount = t.amount + s.amount
        WHEN NOT MATCHED AND amount > 10 THEN INSERT *
        WHEN NOT MATCHED AND amount > 0 THEN INSERT (amount, day) VALUES (amount, 'n')
        """);

    assertThat(listRows("merged_rows"))
        .isEqualTo("[[null, 0, b], [null, 7, n], [2, 25, a], [3, 30, b], [4, 40, a]]");
  }

  @Test
  void mergeOfASmallSourceWritesEachInsertedRowOnceAndKeepsOneFilePerPartition() {
    String script =
        """
        CREATE TABLE wide_rows PARTITIONED BY (day) AS SELECT id, 1 AS amount, id % 4 AS day FROM range(100000);
        MERGE INTO wide_rows t USING (SELECT id * 1001 AS id, 2 AS amount, 4 + id % 2 AS day FROM range(200)) s
        ON t.id = s.id WHEN MATCHED THEN UPDATE SET amount = s.amount WHEN NOT MATCHED THEN INSERT *;
        SELECT count(*), sum(amount), count(DISTINCT input_file_name()) FROM wide_rows
        """;
    assertThat(cluster.queryRows(script).getFirst()).startsWith("100100", "100300");

    // Each part of a divided task writes its own files, and division depends on the host's load.
    try (TestCluster wholeTaskCluster =
        TestCluster.start(
            "--coordinators=1",
            "--workers=3",
            "--worker-memory=256m",
            "--worker-cores=2",
            "--set=worker.checkpoint.interval-seconds=0")) {
      assertThat(wholeTaskCluster.queryRows(script))
          .containsExactly(List.of("100100", "100300", "6"));
    }
  }

  @Test
  void mergeChangesRowsWithoutASourceRow() {
    createTable("synchronized_rows");

    queryText(
        """
        MERGE INTO synchronized_rows USING (SELECT * FROM VALUES (1, 0), (1, 0), (9, 0) v(id, amount)) s
        ON synchronized_rows.id = s.id
        WHEN NOT MATCHED THEN INSERT (id, day) VALUES (s.id, 'n')
        WHEN NOT MATCHED BY SOURCE AND day = 'b' THEN DELETE
        WHEN NOT MATCHED BY SOURCE THEN UPDATE SET amount = amount + 1
        """);

    assertThat(listRows("synchronized_rows")).isEqualTo("[[1, 10, a], [2, 21, a], [9, null, n]]");
  }

  @Test
  void mergeRefusesSeveralMatchesUnlessItOnlyDeletesOrInserts() {
    createTable("ambiguous_rows");
    String merge =
        "MERGE INTO ambiguous_rows t USING (SELECT explode(array(1, 1, 7)) AS id) s ON t.id = s.id WHEN ";

    assertThatThrownBy(() -> queryText(merge + "MATCHED THEN UPDATE SET amount = 0"))
        .hasMessageContaining("MERGE_CARDINALITY_VIOLATION");
    queryText(merge + "NOT MATCHED THEN INSERT (id) VALUES (id)");
    assertThat(queryText("SELECT count(*) FROM ambiguous_rows")).isEqualTo("[[5]]");
    queryText(merge + "MATCHED THEN DELETE");

    assertThat(listRows("ambiguous_rows")).isEqualTo("[[null, 0, b], [2, 20, a], [3, 30, b]]");
  }

  @Test
  void mergeSeesTheSameTiedSourceRowsInBothOfItsQueries() {
    createTable("tied_rows");

    queryText(
        """
        CREATE TABLE tied_source AS SELECT * FROM VALUES (1, 3), (2, 1) v(amount, id);
        MERGE INTO tied_rows t USING (SELECT * FROM tied_source ORDER BY id * 0 LIMIT 1) s ON t.id = s.id
        WHEN MATCHED THEN UPDATE SET amount = s.amount
        WHEN NOT MATCHED THEN INSERT (id, amount) VALUES (id, amount)
        """);

    assertThat(queryText("SELECT count(*), count_if(amount IN (1, 2)) FROM tied_rows"))
        .isEqualTo("[[4, 1]]");
  }

  @Test
  void updatesManyColumnsUnderALargeCondition() {
    queryText(
        "CREATE TABLE erased_users AS SELECT repeat('0', 1000) AS user_id, "
            + joinItems(40, "0 AS c%d"));

    queryText(
        "UPDATE erased_users SET %s WHERE user_id IN (%s)"
            .formatted(joinItems(40, "c%d = 1"), joinItems(250, "'%01000d'")));

    assertThat(queryText("SELECT c0, c39 FROM erased_users")).isEqualTo("[[1, 1]]");
  }

  @Test
  void mergeAppliesTheFirstOfSeveralLargeConditions() {
    createTable("compared_rows");
    String keys = joinItems(300, "-1%d");

    queryText(
        """
        MERGE INTO compared_rows t USING (SELECT int(id) AS id, 7 AS amount FROM range(1, 7)) s ON t.id = s.id
        WHEN MATCHED AND s.id IN (1, %1$s) THEN UPDATE SET amount = s.amount, day = 'c'
        WHEN MATCHED AND 6 DIV (s.id - 1) IN (6, %1$s) THEN DELETE
        WHEN MATCHED AND t.amount IN (10, 30, %1$s) THEN UPDATE SET amount = t.amount + 1
        WHEN NOT MATCHED AND s.id IN (4, %1$s) THEN INSERT (id, day) VALUES (s.id, 'd')
        WHEN NOT MATCHED AND s.id < 6 THEN INSERT (id, amount, day) VALUES (id, amount, 'e')
        """
            .formatted(keys));

    assertThat(listRows("compared_rows"))
        .isEqualTo("[[null, 0, b], [1, 7, c], [3, 31, b], [4, null, d], [5, 7, e]]");
  }

  private static String joinItems(int count, String format) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(", "));
  }

  private String listRows(String table) {
    return queryText("SELECT * FROM " + table + " ORDER BY ALL");
  }

  private String queryText(String sql) {
    return cluster.queryRows(sql).toString();
  }
}
