package io.willow.tests.iceberg;

import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
          options => map('rewrite-all', 'true'), where => "region LIKE 'e%'"    | The argument where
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
          """)
  void argumentsSelectTheFilesThatSparkMoves(String arguments, String expectedIds) {
    String table = createEvolvedTable();
    execute(formatCompaction(table, arguments));
    assertIdsAfterOverwrite(table, expectedIds);
  }

  @Test
  @ExpectedToFail("LIKE is not converted to an Iceberg filter, so the call is refused")
  void prefixPatternSelectsTheFilesThatSparkMoves() {
    String table = createEvolvedTable();
    execute(formatCompaction(table, REWRITE_ALL + ", where => \"region LIKE 'e%'\""));
    assertIdsAfterOverwrite(table, "2 3 4 9");
  }

  @Test
  @ExpectedToFail("The scan's filters omit a subquery, so every file moves")
  void subquerySelectsTheFilesThatSparkMoves() {
    String table = createEvolvedTable();
    execute(formatCompaction(table, REWRITE_ALL + ", where => \"region = (SELECT 'eu')\""));
    assertIdsAfterOverwrite(table, "2 3 4 9");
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
