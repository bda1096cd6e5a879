package io.willow.format;

import static io.willow.format.RandomRows.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.testing.TestBatches;
import io.willow.format.TestTables.Memory;
import io.willow.format.TestTables.Table;
import io.willow.format.column.StructPartsReader;
import io.willow.format.scan.SplitScanner;
import io.willow.format.table.FileCatalog;
import io.willow.plan.file.MetadataColumns;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.node.InputRange;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What every registered format must do. A new one is tested without a change here. */
@ParameterizedClass
@MethodSource("listFormatNames")
class FormatContractTest {
  private static final Schema STRINGS =
      Schema.of(new Field("id", DataType.VARCHAR), new Field("text", DataType.VARCHAR));

  @Parameter String formatName;
  @TempDir Path directory;

  static Stream<String> listFormatNames() {
    return Formats.listFormats().stream().map(format -> format.getAttachableNames().getFirst());
  }

  private Map<String, String> getOptions() {
    return Map.of("format", formatName, "header", "true");
  }

  private void assumeSelfDescribing() {
    assumeTrue(
        Formats.getFormat(formatName) instanceof SelfDescribingFormat,
        "SQL converts the values of text");
  }

  private Table writeStrings(List<List<Object>> rows) throws IOException {
    TestTables.writeRows(directory, getOptions(), STRINGS, rows, Memory.AMPLE);
    return TestTables.openTable(directory, getOptions());
  }

  private static List<List<Object>> createStrings(int rowCount) {
    SplittableRandom random = new SplittableRandom(1);
    return IntStream.range(0, rowCount)
        .mapToObj(row -> List.<Object>of("id" + row, "x" + Long.toHexString(random.nextLong())))
        .toList();
  }

  @ParameterizedTest
  @EnumSource
  void readsRandomRowsAsWrittenInAnyMemory(Memory memory) throws IOException {
    assumeSelfDescribing();
    RandomRows random = new RandomRows(memory.ordinal());
    Schema schema = random.createSchema(6);
    List<List<Object>> rows = random.createRows(schema, memory == Memory.REVOKED ? 1_500 : 22_000);

    TestTables.writeRows(directory, getOptions(), schema, rows, memory);

    assertSameRows(
        TestTables.declareTable(directory, getOptions(), schema)
            .readRows(memory, ScanFilter.ALL_ROWS),
        rows);
  }

  @Test
  void infersTheWrittenColumns() throws IOException {
    assertThat(writeStrings(createStrings(10)).schema()).isEqualTo(STRINGS);
  }

  @Test
  void yieldsEachRowOnceForAnyDivisionOfAFile() throws IOException {
    List<List<Object>> rows = createStrings(600_000);
    Table table = writeStrings(rows);
    ScanSplit first = table.splits().getFirst();
    long length = first.file().length();
    long[] cuts =
        LongStream.concat(
                LongStream.of(0, 1, 3, 4, length - 17, length - 16, length - 1, length),
                new SplittableRandom(2).longs(20, 0, length))
            .sorted()
            .toArray();
    List<ScanSplit> splits =
        IntStream.range(1, cuts.length)
            .mapToObj(
                index ->
                    new ScanSplit(
                        first.file(),
                        first.format(),
                        cuts[index - 1],
                        cuts[index] - cuts[index - 1],
                        Map.of(),
                        1,
                        1,
                        first.workspaceBytes()))
            .toList();

    assertSameRows(new Table(table.store(), table.listing(), splits).readRows(), rows);
  }

  @Test
  void continuesAtAnyRowWithTheSameRowIds() throws IOException {
    assumeSelfDescribing();
    RandomRows random = new RandomRows(7);
    Schema schema = random.createSchema(4);
    TestTables.writeRows(
        directory, getOptions(), schema, random.createRows(schema, 23_000), Memory.AMPLE);
    Schema scanned =
        new Schema(
            Stream.concat(Stream.of(MetadataColumns.ROW_ID), schema.fields().stream()).toList());
    Table table = TestTables.declareTable(directory, getOptions(), scanned);
    List<List<Object>> rows = table.readRows();

    assertThat(rows.stream().map(row -> (Long) row.getFirst()).toList())
        .isSorted()
        .doesNotHaveDuplicates();
    for (int start : new int[] {1, 9_999, 10_000, 20_003, 22_900}) {
      assertSameRows(readRange(table, start, start + 100), rows.subList(start, start + 100));
    }
  }

  private static List<List<Object>> readRange(Table table, int start, int end) {
    List<ScanSplit> splits = FileCatalog.mergeAdjacentSplits(table.splits(), Long.MAX_VALUE);
    InputCursor cursor =
        new InputCursor(
            new InputRange(start, end),
            new long[] {end},
            InputCursor.Policy.NEVER,
            AttemptMonitor.createIdle());
    List<List<Object>> rows = new ArrayList<>();
    Memory.AMPLE
        .newHarness(table.getMinimumBytes())
        .run(
            task ->
                SplitScanner.scanSplits(
                    task,
                    table.store(),
                    splits,
                    table.schema(),
                    ReadSettings.DEFAULT,
                    ScanFilter.ALL_ROWS,
                    cursor,
                    0,
                    batch -> rows.addAll(TestBatches.toRows(batch))));
    return rows;
  }

  @Test
  void matchesColumnsByNameAndWidensThem() throws IOException {
    assumeSelfDescribing();
    DataType pair =
        DataType.struct(
            List.of(
                new Field("a", DataType.INTEGER),
                new Field("b", DataType.VARCHAR),
                new Field("dropped", DataType.DATE)));
    Schema written =
        Schema.of(
            new Field("count", DataType.INTEGER),
            new Field("ratio", DataType.FLOAT),
            new Field("price", DataType.decimal(5, 1)),
            new Field("dropped", DataType.VARCHAR),
            new Field("pairs", DataType.array(pair)));
    List<Object> row =
        List.of(
            -7, 1.5f, new BigDecimal("-12.3"), "x", List.of(List.of(1, "one", LocalDate.EPOCH)));
    TestTables.writeRows(directory, getOptions(), written, List.of(row), Memory.AMPLE);
    DataType newPair =
        DataType.struct(
            List.of(
                new Field("B", DataType.VARCHAR),
                new Field("added", DataType.DATE),
                new Field("a", DataType.BIGINT)));
    Schema declared =
        Schema.of(
            new Field("pairs", DataType.array(newPair)),
            new Field("added", DataType.VARCHAR),
            new Field("PRICE", DataType.decimal(25, 3)),
            new Field("ratio", DataType.DOUBLE),
            new Field("count", DataType.BIGINT));

    assertThat(TestTables.declareTable(directory, getOptions(), declared).readRows())
        .containsExactly(
            Arrays.asList(
                List.of(Arrays.asList("one", null, 1L)),
                null,
                new BigDecimal("-12.300"),
                1.5,
                -7L));
    assertThatThrownBy(
            () ->
                TestTables.declareTable(
                        directory, getOptions(), Schema.of(new Field("ratio", DataType.DATE)))
                    .readRows())
        .hasMessageContainingAll("Column ratio is FLOAT in " + directory, "but DATE in the table");
  }

  @Test
  void readsLargeValuesAndWideTablesAtItsMinimum() throws IOException {
    assumeSelfDescribing();
    List<Field> fields =
        new ArrayList<>(
            List.of(
                new Field("text", DataType.VARCHAR),
                new Field("numbers", DataType.array(DataType.INTEGER))));
    IntStream.range(0, 300).forEach(index -> fields.add(new Field("c" + index, DataType.BIGINT)));
    List<List<Object>> rows = new RandomRows(3).createRows(new Schema(fields), 300);
    rows.get(0)
        .set(
            0,
            new SplittableRandom(4)
                .longs(400_000)
                .mapToObj(Long::toHexString)
                .collect(Collectors.joining()));
    rows.get(1).set(1, IntStream.range(0, 200_000).boxed().toList());
    TestTables.writeRows(directory, getOptions(), new Schema(fields), rows, Memory.MINIMUM);
    Table table = TestTables.openTable(directory, getOptions());

    assertSameRows(
        table.readRows(Memory.MINIMUM, ScanFilter.ALL_ROWS, TestTables.SCRATCH_BYTES), rows);
  }

  @Test
  void readsWideStructsInsideOtherTypesAtItsMinimum() throws IOException {
    assumeSelfDescribing();
    DataType wide =
        DataType.struct(
            IntStream.range(0, 150)
                .mapToObj(
                    index ->
                        new Field("f" + index, index % 3 == 0 ? DataType.BIGINT : DataType.VARCHAR))
                .toList());
    Schema schema =
        Schema.of(
            new Field("list", DataType.array(wide)),
            new Field(
                "change",
                DataType.struct(
                    List.of(
                        new Field("id", DataType.INTEGER),
                        new Field("after", wide),
                        new Field("byName", DataType.map(DataType.VARCHAR, wide)),
                        new Field("last", DataType.INTEGER)))));
    List<List<Object>> rows = new RandomRows(5).createRows(schema, 400);
    TestTables.writeRows(directory, getOptions(), schema, rows, Memory.AMPLE);
    Table table = TestTables.openTable(directory, getOptions());

    assertThat(StructPartsReader.splitTypes(schema, schema.types()))
        .allSatisfy(parts -> assertThat(parts).hasSizeGreaterThan(10));
    assertSameRows(
        table.readRows(Memory.MINIMUM, ScanFilter.ALL_ROWS, TestTables.SCRATCH_BYTES), rows);
  }

  @Test
  void encodesAFileWithoutRows() throws IOException {
    FileOptions options = FileOptions.parseSparkOptions(getOptions());
    Path file = directory.resolve("empty" + options.getFileFormat().getSuffix(options));
    Files.write(file, options.getFileFormat().encodeEmptyFile(options, STRINGS));

    Table table = TestTables.openTable(file, Map.of("header", "true"));

    assertThat(table.schema()).isEqualTo(STRINGS);
    assertThat(table.readRows()).isEmpty();
  }
}
