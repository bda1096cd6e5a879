package io.willow.format.table;

import static io.willow.format.TestTables.openTable;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.DataType;
import io.willow.filesystem.ExternalStorage;
import io.willow.format.DuckDb;
import io.willow.format.TableFile;
import io.willow.format.TestTables;
import io.willow.format.TestTables.Memory;
import io.willow.format.TestTables.Table;
import io.willow.format.testing.TableListing;
import io.willow.plan.expression.Expression;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.function.ScalarFunction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileCatalogTest {
  @TempDir Path directory;

  @Test
  void mergesAddedReorderedAndWidenedColumns() throws Exception {
    writeFile("a", "SELECT 1 AS n, 1.5 AS d, 0.5::FLOAT AS f, 3 AS g, [{'x': 1}] AS s");
    writeFile(
        "b",
        "SELECT [{'y': 'v', 'X': 2::BIGINT}] AS s, 'new' AS added, 5000000000 AS N,"
            + " -2.125::DECIMAL(30,3) AS d, 0.1::DOUBLE AS f, 0.25::DOUBLE AS g");

    assertThat(openTable(directory).readRows())
        .hasToString(
            "[[1, 1.500, 0.5, 3.0, [[1, null]], null], [5000000000, -2.125, 0.1, 0.25, [[2, v]],"
                + " new]]");
  }

  @Test
  void keepsTheFirstTypeAndNamesAFileWithAnother() throws Exception {
    writeFile("first", "SELECT 1 AS n");
    writeFile("second", "SELECT 'x' AS n");

    assertThatThrownBy(() -> openTable(directory))
        .hasMessageContainingAll("VARCHAR in", "second", "INTEGER in the table");
  }

  @Test
  void refusesStructFieldsThatDifferOnlyInCase() throws Exception {
    Path file = writeFile("a", "SELECT {'left': 1, 'rite': 'x'} AS s");
    Files.writeString(file, Files.readString(file, ISO_8859_1).replace("rite", "LEFT"), ISO_8859_1);

    assertThatThrownBy(() -> openTable(file)).hasMessageContaining("two fields named LEFT");
  }

  @Test
  void reportsATruncatedFile() throws Exception {
    Path file = writeFile("a.parquet", "SELECT 1 AS n");
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 50));

    assertThatThrownBy(() -> openTable(file)).hasMessageContainingAll("a.parquet", "truncated");
  }

  @Test
  void detectsACorruptPageByItsChecksum() throws Exception {
    openTable(writeFile("a", "SELECT md5(i::VARCHAR) FROM range(100) t(i)"))
        .copyTo(directory.resolve("copy"), Memory.AMPLE);
    Path file = directory.resolve("copy/part-00000.parquet");
    byte[] bytes = Files.readAllBytes(file);
    bytes[500] ^= 1;
    Files.write(file, bytes);

    assertThatThrownBy(openTable(file)::readRows).hasMessageContaining("checksum");
  }

  @Test
  void detectsAFileThatChangesAfterPlanning() throws Exception {
    Path file = writeFile("a.parquet", "SELECT 1 AS n");
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    Table table = openTable(file);

    writeFile("a.parquet", "SELECT 2 AS n");
    assertThatThrownBy(table::readRows).hasMessageContaining("changed");
    Files.delete(file);
    assertThatThrownBy(table::readRows).hasMessageContaining("deleted");
  }

  @Test
  void staysWithinTheAllowedPaths() throws Exception {
    Path outside = writeFile("outside/a.parquet", "SELECT 1 AS n");
    Path allowed = Files.createDirectory(directory.resolve("allowed"));
    Files.createSymbolicLink(allowed.resolve("link.parquet"), outside);
    ExternalStorage storage = ExternalStorage.ofDirectory(allowed);

    for (Path path : new Path[] {outside, allowed, allowed.resolve("../outside")}) {
      assertThatThrownBy(() -> TableListing.of(new FileCatalog(storage), path, Map.of()))
          .hasMessageContaining("--allow-path");
    }
  }

  @Test
  void cutsTheFilesOfALargeScanWithoutTheirFooters() throws Exception {
    int rowCount = 5_000_000;
    TestTables.Table table =
        openTable(writeFile("a.parquet", "SELECT i FROM range(" + rowCount + ") t(i)"));
    TableFile listed = table.listing().files().getFirst();
    TableFile file = new TableFile(listed.file(), listed.format(), Map.of(), rowCount);
    int fileCount = 512;

    List<ScanSplit> splits =
        new SplitPlanner(new FileCatalog(table.store()))
            .planSplits(
                Collections.nCopies(fileCount, file).stream(), table.schema(), List.of(), 1 << 20)
            .toList();

    List<ScanSplit> firstFileSplits = splits.subList(0, splits.size() / fileCount);
    assertThat(firstFileSplits).hasSizeGreaterThan(2);
    long offset = 0;
    for (ScanSplit split : firstFileSplits) {
      assertThat(split.offset()).isEqualTo(offset);
      offset += split.length();
    }
    assertThat(offset).isEqualTo(file.file().length());
    assertThat(firstFileSplits.stream().mapToLong(ScanSplit::estimatedRowCount).sum())
        .isEqualTo(rowCount);
  }

  @Test
  void largeScanSkipsTheFilesThatItsFilterExcludes() throws Exception {
    writeFile("days/a.parquet", "SELECT 1::BIGINT AS day");
    writeFile("days/b.parquet", "SELECT 2::BIGINT AS day");
    TestTables.Table table = openTable(directory.resolve("days"));
    List<TableFile> files =
        table.listing().files().stream()
            .map(file -> new TableFile(file.file(), file.format(), Map.of(), 1))
            .toList();
    List<TableFile> page = new ArrayList<>(Collections.nCopies(512, files.getFirst()));
    page.set(100, files.getLast());
    Expression filter =
        new Expression.Call(
            ScalarFunction.EQUAL,
            List.of(
                new Expression.ColumnReference(0, DataType.BIGINT),
                new Expression.Literal(2L, DataType.BIGINT)),
            DataType.BOOLEAN);

    assertThat(
            new SplitPlanner(new FileCatalog(table.store()))
                .planSplits(page.stream(), table.schema(), List.of(filter), 1 << 20))
        .extracting(ScanSplit::file)
        .containsExactly(files.getLast().file());
  }

  private Path writeFile(String name, String query) throws Exception {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    DuckDb.execute("COPY (" + query + ") TO '" + file + "' (FORMAT parquet)");
    return file;
  }
}
