package io.willow.tests.iceberg;

import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which files of an earlier partition spec a compaction moves, as a dynamic overwrite shows. */
class IcebergCompactionTest extends IcebergFixture {
  private static final String REWRITE_ALL = "options => map('rewrite-all', 'true')";

  private final AtomicInteger tableCount = new AtomicInteger();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          options => map('min-input-files', '2', 'max-file-group-input-files', '1') | max-file-group-input-files
          options => map('rewrite-all', 'true', 'output-spec-id', '0')          | output-spec-id
          options => map('rewrite-all', 'true', 'max-files-to-rewrite', '1')    | max-files-to-rewrite
          options => map('min-input-files', '2', 'max-file-group-size-bytes', '9') | max-file-group-size-bytes
          options => str_to_map('rewrite-all:true')                             | The argument options
          options => map_from_arrays(array('rewrite-all'), array('true'))       | The argument options
          """)
  void unsupportedSelectionIsRefused(String arguments, String expectedMessage) {
    String table = createEvolvedTable();
    assertFails(formatCompaction(table, arguments), expectedMessage);
    assertIdsAfterOverwrite(table, "1 2 3 4 9");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          options => map('rewrite-all', 'true'), where => "region = 'eu'"       | 2 3 4 9
          options => map('rewrite-all', 'true', 'output-spec-id', '1')          | 2 4 9
          options => map('min-input-files', '2', 'min-file-size-bytes', '1')    | 1 2 3 4 9
          options => map('min-input-files', '2'), where => "region LIKE 'x%'"   | 1 2 3 4 9
          where => "region LIKE 'e%'"                                           | 1 2 3 4 9
          options => map('min-input-files', '2'), where => "region LIKE 'e%'"   | 2 3 4 9
          options => map('min-input-files', '2'), where => "id + day < 5"       | 2 4 9
          options => map('min-input-files', '3'), where => "id + day = 4"       | 1 2 3 4 9
          """)
  void argumentsSelectTheFilesThatSparkMoves(String arguments, String expectedIds) {
    String table = createEvolvedTable();
    execute(formatCompaction(table, arguments));
    assertIdsAfterOverwrite(table, expectedIds);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          region LIKE 'e%'                             | 2 3 4 9
          region NOT LIKE 'e%'                         | 1 2 4 9
          region NOT IN ('eu', 'x')                    | 1 2 4 9
          upper(region) = 'EU'                         | 2 3 4 9
          region = (SELECT 'eu')                       | 2 3 4 9
          region IN (SELECT 'us' AS r)                 | 1 2 4 9
          region = (SELECT max(region) FROM $TABLE)    | 1 2 4 9
          day = 1 AND EXISTS (SELECT 1 FROM range(0))  | 1 2 3 4 9
          upper($NAME.region) = 'US'                   | 1 2 4 9
          rand(1) < 0                                  | 1 2 3 4 9
          """)
  void onlyFilesWithAMatchingRowMove(String condition, String expectedIds) {
    String table = createEvolvedTable();
    String where =
        condition.replace("$TABLE", table).replace("$NAME", table.replace("lake.db.", ""));
    execute(formatCompaction(table, REWRITE_ALL + ", where => \"" + where + '"'));
    assertIdsAfterOverwrite(table, expectedIds);
  }

  /** In Tokyo, the file of id 1 spans January 2 to 4, and that of id 3 has January 5. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          date(ts) = '2026-01-03'                        | 3 9
          date(ts) = '2026-01-01'                        | 1 1 3 9
          date(ts) > '2026-01-04'                        | 1 1 9
          date(ts) <> '2026-01-05'                       | 3 9
          '2026-01-04' >= to_date(ts)                    | 3 9
          date(ts) BETWEEN '2026-01-04' AND '2026-01-05' | 9
          date_trunc('day', ts) = '2026-01-05'           | 1 1 9
          """)
  void computedFilterMovesSmallFiles(String condition, String expectedIds) {
    String table = "lake.db.timed_" + tableCount.incrementAndGet();
    execute(
        """
        SET TIME ZONE 'Asia/Tokyo';
        CREATE TABLE %1$s (id INT, day INT, ts TIMESTAMP) USING iceberg PARTITIONED BY (day, id);
        INSERT INTO %1$s VALUES (1, 1, TIMESTAMP '2026-01-02 00:00:00'),
          (1, 1, TIMESTAMP '2026-01-04 23:59:59'), (3, 1, TIMESTAMP '2026-01-05 00:00:00');
        ALTER TABLE %1$s DROP PARTITION FIELD id;
        CALL system.rewrite_data_files(table => '%1$s', where => "%2$s",
          options => map('min-file-size-bytes', '0', 'max-file-size-bytes', '9'));
        SET spark.sql.sources.partitionOverwriteMode=dynamic;
        INSERT OVERWRITE %1$s PARTITION (day = 1) VALUES (9, NULL)
        """
            .formatted(table, condition));
    assertRows("SELECT id FROM " + table, expectedIds.split(" "));
  }

  @Test
  void filterOfAManagedTableMayHaveASubquery() {
    execute(
        "CREATE TABLE managed_days PARTITIONED BY (day) AS SELECT 1 AS id, 1 AS day",
        "INSERT INTO managed_days VALUES (2, 1)",
        formatCompaction("managed_days", "where => 'day = (SELECT max(day) FROM managed_days)'"));
    assertRows("SELECT id FROM managed_days", "1", "2");
  }

  @Test
  void fileWithManyDeletedRowsMovesAllSmallFiles() throws Exception {
    String table = createEvolvedTable();
    addPositionDeleteOfFirstId(table);
    execute(formatCompaction(table, "strategy => 'binpack'"));
    assertIdsAfterOverwrite(table, "2 4 9");
  }

  @Test
  void inequalityMovesNoFileOfANullPartition() {
    String table = createEvolvedTable("(5, 1, NULL)");
    execute(formatCompaction(table, REWRITE_ALL + ", where => \"region <> 'eu'\""));
    assertIdsAfterOverwrite(table, "1 2 4 5 9");
  }

  @Test
  void rewriteOfDeleteFilesMovesNoDataFile() throws Exception {
    String table = createEvolvedTable();
    addPositionDeleteOfFirstId(table);
    execute(
        "CALL system.rewrite_position_delete_files(table => '%s', %s)"
            .formatted(table, REWRITE_ALL));
    assertIdsAfterOverwrite(table, "2 3 4 9");
  }

  @Test
  void twoSmallFilesOfOnePartitionKeepTheirSpec() {
    String table = createEvolvedTable("(5, 1, 'eu')");
    execute(formatCompaction(table, "strategy => 'binpack'"));
    assertIdsAfterOverwrite(table, "1 2 3 4 5 9");
  }

  @Test
  void tableWithOneSpecAcceptsAnyOptionsAndFilter() {
    execute(
        "CREATE TABLE lake.db.one_spec AS SELECT 'eu' AS region",
        "INSERT INTO lake.db.one_spec VALUES ('eu')",
        formatCompaction(
            "lake.db.one_spec",
            "options => str_to_map('rewrite-all:true'), where => \"region LIKE 'e%'\""));
    assertRows("SELECT count(*) FROM lake.db.one_spec.files", "1");
  }

  /** Returns a table with three files of the earlier spec, and one more for each appended row. */
  private String createEvolvedTable(String... appendedRows) {
    String table = "lake.db.evolved_" + tableCount.incrementAndGet();
    execute(
        """
        CREATE TABLE %1$s (id INT, day INT, region STRING) USING iceberg PARTITIONED BY (day, region);
        INSERT INTO %1$s VALUES (1, 1, 'eu'), (2, 2, 'eu'), (3, 1, 'us'), (4, 2, 'eu')
        """
            .formatted(table));
    for (String row : appendedRows) {
      execute("INSERT INTO " + table + " VALUES " + row);
    }
    execute("ALTER TABLE " + table + " DROP PARTITION FIELD region");
    return table;
  }

  private void addPositionDeleteOfFirstId(String name) throws Exception {
    Table table = server.loadTable(name.substring(name.lastIndexOf('.') + 1));
    DataFile file =
        listFiles(table).stream()
            .filter(
                candidate ->
                    table
                        .specs()
                        .get(0)
                        .partitionToPath(candidate.partition())
                        .equals("day=1/region=eu"))
            .findFirst()
            .orElseThrow();
    DeleteFile deletes =
        writeDeleteFile(
            FileMetadata.deleteFileBuilder(table.specs().get(0))
                .ofPositionDeletes()
                .withPartition(file.partition())
                .withReferencedDataFile(file.location()),
            "SELECT '%s' AS file_path, 0::BIGINT AS pos".formatted(file.location()),
            "file_path: 2147483546, pos: 2147483545");
    table.newRowDelta().addDeletes(deletes).commit();
  }

  private static String formatCompaction(String table, String arguments) {
    return "CALL system.rewrite_data_files(table => '%s', %s)".formatted(table, arguments);
  }

  private void assertIdsAfterOverwrite(String table, String expectedIds) {
    assertRows(
        """
        SET spark.sql.sources.partitionOverwriteMode=dynamic;
        INSERT OVERWRITE %1$s PARTITION (day = 1) VALUES (9, 'eu');
        SELECT id FROM %1$s
        """
            .formatted(table),
        expectedIds.split(" "));
  }
}
