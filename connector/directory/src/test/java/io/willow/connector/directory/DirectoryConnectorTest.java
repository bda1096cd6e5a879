package io.willow.connector.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.columnar.testing.TestBatches;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileStore;
import io.willow.format.ScanFilter;
import io.willow.format.scan.SplitScanner;
import io.willow.format.table.FileCatalog;
import io.willow.memory.testing.TaskHarness;
import io.willow.plan.file.ReadSettings;
import io.willow.plan.file.ScanSplit;
import io.willow.spi.JobContext;
import io.willow.spi.RecordSwap;
import io.willow.spi.ScanRequest;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which files, partitions and columns a directory gives. Most files are JSON. */
class DirectoryConnectorTest {
  private static final JobContext JOB = new JobContext("job", Instant.EPOCH);

  @TempDir Path root;
  private final List<String> listedDirectories = new CopyOnWriteArrayList<>();
  private DirectoryConnector connector;

  @BeforeEach
  void createConnector() {
    FileStore storage = ExternalStorage.ofDirectory(root);
    FileStore store =
        (FileStore)
            Proxy.newProxyInstance(
                FileStore.class.getClassLoader(),
                new Class<?>[] {FileStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("listDirectory")) {
                    listedDirectories.add((String) arguments[0]);
                  }
                  try {
                    return method.invoke(storage, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                });
    connector = new DirectoryConnector(store, new FileCatalog(store));
  }

  @Test
  void skipsFilesThatAreNotTableData() throws IOException {
    writeFiles(
        "Day=2026-03-01/hour=07/city=a%2Fb+c/a.json",
        "Day=2026-03-02/hour=11/city=__HIVE_DEFAULT_PARTITION__/b.json");
    writeFiles(
        "_temporary/c.json", ".d.json", "Day=2026-03-01/hour=07/city=a%2Fb+c/e.json._COPYING_");
    Files.createFile(root.resolve("Day=2026-03-01_$folder$"));

    TableSnapshot table = load(attach("", Map.of()));

    assertThat(table.getMetadata().schema())
        .hasToString("[n BIGINT, Day DATE, hour INTEGER, city VARCHAR]");
    assertThat(listSplits(table, _ -> true))
        .containsExactly(
            "a.json{day=2026-03-01, hour=7, city=a/b+c}",
            "b.json{day=2026-03-02, hour=11, city=__HIVE_DEFAULT_PARTITION__}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2025.0                   | 2026                       | DOUBLE
          1                        | 5000000000                 | BIGINT
          99999999999999999999     | 100000000000000000000      | DECIMAL(21,0)
          1.0E20                   | 7                          | DECIMAL(21,0)
          1.5                      | 5000000000                 | VARCHAR
          2026-03-01 10%3A00%3A00  | 2026-03-02                 | TIMESTAMP
          007                      | __HIVE_DEFAULT_PARTITION__ | INTEGER
          2026-3-1                 | 2026-03-02                 | VARCHAR
          """)
  void infersPartitionTypesAsSparkDoes(String first, String second, String expectedType)
      throws IOException {
    writeFiles("p=" + first + "/a.json", "p=" + second + "/a.json");

    assertThat(attach("", Map.of()).schema().field(1).type()).hasToString(expectedType);
  }

  @ParameterizedTest
  @CsvSource({"'', TIMESTAMP", "+02%3A00, VARCHAR"})
  void offsetOfARepeatedHourKeepsTheTypeOfLocalTimes(String otherOffset, String expectedKind)
      throws IOException {
    String name = "p=2026-10-25 02%3A00%3A00";
    writeFiles(name + otherOffset + "/a.json", name + "+01%3A00/a.json");

    assertThat(attach("", Map.of()).schema().field(1).type().kind()).hasToString(expectedKind);
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json, '', Delta Lake",
    "_delta_log/0.json, data/day=1, Delta Lake",
    "metadata/v1.metadata.json, data, Iceberg",
    "metadata/v1.metadata.json, '', Iceberg",
    "data/backup/day=1/a.json, data, different directories",
    "data/day=1/backup/a.json, data/day=1, recursiveFileLookup"
  })
  void refusesAmbiguousDirectories(String otherFile, String path, String expectedMessage)
      throws IOException {
    writeFiles("data/day=1/a.json", otherFile);

    assertThatThrownBy(() -> attach(path, Map.of())).hasMessageContaining(expectedMessage);
  }

  @Test
  void readsOnlyWhatAStreamHasCommitted() throws IOException {
    writeFiles("day=1/a.json", "day=1/b c.json", "day=1/abandoned.json");
    Files.createDirectory(root.resolve("_spark_metadata"));
    Files.writeString(
        root.resolve("_spark_metadata/8"), "v1\n{\"path\":\"file:///t/abandoned.json\"}");
    Files.writeString(
        root.resolve("_spark_metadata/9.compact"), "v1\n{\"path\":\"file:///t/a.json\"}");
    Files.writeString(
        root.resolve("_spark_metadata/10"), "v1\n{\"path\":\"file:///t/b%20c.json\"}");

    assertThat(listSplits(load(attach("", Map.of())), _ -> true))
        .containsExactly("a.json{day=1}", "b c.json{day=1}");
  }

  @Test
  void expandsPatterns() throws IOException {
    writeFiles("day=1/a.json", "day=2/a.json", "day=2/b.json", "day=3/a.json");

    assertThat(
            listSplits(
                load(attach("day={1,2}/a*", Map.of("basePath", root.toString()))), _ -> true))
        .containsExactly("a.json{day=1}", "a.json{day=2}");
    assertThat(listSplits(load(attach("day=[23]", Map.of("pathGlobFilter", "b*"))), _ -> true))
        .containsExactly("b.json{}");
  }

  @Test
  void laterFilesOnlyAddAndWidenColumns() throws IOException {
    writeFile("day=1/a.json", "{\"amount\": 9, \"rate\": 1}");
    TableRecord record = attach("", Map.of());
    for (Path file :
        List.of(
            writeFile("day=2/a.json", "{\"amount\": \"12\", \"rate\": 1.5, \"note\": \"x\"}"),
            writeFile("day=3/a.json", "{\"amount\": "),
            writeFile("day=tmp/a.json", "{}"))) {
      Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(60)));
    }

    TableSnapshot table = load(record);

    assertThat(table.getMetadata().schema())
        .hasToString("[amount BIGINT, rate DOUBLE, day INTEGER, note VARCHAR]");
    assertThatThrownBy(() -> listSplits(table, _ -> true)).hasMessageContaining("'tmp'");
  }

  @Test
  void listsOnlyASampleOfThePrunedPartitions() throws IOException {
    for (int day = 0; day < 200; day++) {
      writeFiles("day=" + day + "/a.json");
    }
    TableRecord record = attach("", Map.of());
    listedDirectories.clear();

    assertThat(listSplits(load(record), values -> values.getOrDefault("day", "77").equals("77")))
        .containsExactly("a.json{day=77}");
    assertThat(listedDirectories)
        .filteredOn(directory -> directory.contains("day="))
        .hasSizeLessThan(6);
  }

  @Test
  void listsALargeDirectoryInNameOrder() throws IOException {
    List<String> expected =
        IntStream.range(0, 5000).mapToObj(index -> index + ".json").sorted().toList();
    writeFiles(expected.toArray(String[]::new));

    TableRecord record = attach("", Map.of());

    assertThat(record.fileCount()).isEqualTo(5000);
    assertThat(listSplits(load(record), _ -> true))
        .map(split -> split.replace("{}", ""))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"100, 1", "1, 5000"})
  void allScansOfAJobSeeTheSameFiles(int partitionCount, int fileCount) throws IOException {
    for (int index = 0; index < partitionCount * fileCount; index++) {
      writeFiles("day=" + index % partitionCount + "/" + index + ".json");
    }
    TableSnapshot table = load(attach("", Map.of()));
    List<String> expected = listSplits(table, _ -> true);
    for (int day = 0; day < partitionCount; day++) {
      writeFiles("day=" + day + "/1-late.json");
    }
    assertThat(listSplits(table, _ -> true))
        .hasSize(partitionCount * fileCount)
        .isEqualTo(expected);
    Files.delete(root.resolve("day=" + 50 % partitionCount + "/50.json"));
    assertThatThrownBy(() -> listSplits(table, _ -> true)).hasMessageContaining("has changed");
  }

  @Test
  void partitionsBesideTheOnlySubdirectoryFailTheQuery() throws IOException {
    writeFiles("2026/day=1/a.json");
    TableRecord record = attach("", Map.of());
    assertThat(listSplits(load(record), _ -> true)).containsExactly("a.json{day=1}");
    writeFiles("2027/day=1/a.json");
    assertThatThrownBy(() -> load(record)).hasMessageContaining("2027/day=1/a.json");
  }

  @Test
  void refusesAnInsertOnlyHiveTable() throws IOException {
    writeFiles("delta_0000001_0000001_0000/a.json", "base_0000002/a.json");
    assertThatThrownBy(() -> attach("", Map.of())).hasMessageContaining("Hive ACID");
  }

  @ParameterizedTest
  @CsvSource({"base_10000001/bucket_00000", "delta_9999999_10000005/_orc_acid_version"})
  void refusesAHiveAcidTableWithLargeTransactionIds(String acidFile) throws IOException {
    writeFiles("a.json", "base_20270109/a.json");
    TableRecord record = attach("", Map.of("recursiveFileLookup", "false"));
    assertThat(listSplits(load(record), _ -> true)).hasSize(1);
    writeFiles(acidFile);
    assertThatThrownBy(() -> load(record)).hasMessageContaining("Hive ACID");
  }

  static Stream<Arguments> listAmbiguousCsvTables() {
    return Stream.of(
        arguments(",", List.of("1,Up,Comedy|Family\n"), "[[1, Up, Comedy|Family]]"),
        arguments(";", List.of("ann;Smith, J, Jr\n"), "[[ann, Smith, J, Jr]]"),
        arguments(",", List.of("a,b|c\n", "d,e\n"), "[[a, b|c], [d, e]]"),
        arguments(",", List.of("1,\"a\\\\b\"\r\n"), "[[1, a\\\\b]]"),
        arguments(",", List.of("1,\"a\\\\b\"\n", "2,\"5\"\"\"\n"), "[[1, a\\\\b], [2, 5\"]]"));
  }

  @ParameterizedTest
  @MethodSource("listAmbiguousCsvTables")
  void readsAmbiguousCsvThatAnEarlierReleaseAttached(
      String delimiter, List<String> contents, String expectedRows) throws IOException {
    assertThat(readRows(attachAsEarlierRelease(delimiter, contents))).hasToString(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {";#eve,late; damaged,70", ";#eve,a;b;c", ",#ann|12,50", ",#1|Smith, J|3"})
  void refusesADelimiterThatAnEarlierReleaseMayHaveMisread(String delimiter, String line)
      throws IOException {
    TableRecord record = attachAsEarlierRelease(delimiter, List.of(line + "\n"));
    assertThatThrownBy(() -> readRows(record)).hasMessageContaining("option delimiter");
  }

  @Test
  @ExpectedToFail("Spark writes the same bytes for a value with one backslash")
  void readsDoubledBackslashesWithoutEvidenceAsAnEarlierReleaseDid() throws IOException {
    assertThat(readRows(attachAsEarlierRelease(",", List.of("1,\"a\\\\b, c\"\n"))))
        .hasToString("[[1, a\\\\b, c]]");
  }

  @Test
  void dataSourceSkipsASubdirectoryWithHivesReader() throws IOException {
    assertThat(listSplitsWithHivesReader(createDataSourceWithSubdirectory())).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The record of an earlier release does not show that the table has USING",
      withExceptions = WillowException.class)
  void dataSourceOfAnEarlierReleaseSkipsASubdirectoryWithHivesReader() throws IOException {
    TableRecord record = createDataSourceWithSubdirectory();
    Map<String, String> properties = new HashMap<>(record.properties());
    properties.keySet().removeIf(key -> key.endsWith(DirectoryDefinition.DATA_SOURCE));

    assertThat(
            listSplitsWithHivesReader(
                new TableRecord(
                    record.connector(), record.schema(), List.of(), properties, 1, 1, 1)))
        .isEmpty();
  }

  private TableRecord createDataSourceWithSubdirectory() throws IOException {
    Schema schema = Schema.of(new Field("n", DataType.BIGINT));
    TableSpec spec = new TableSpec(schema, List.of(), "orc", root.toString(), Map.of(), false);
    TableRecord record = ((RecordSwap) connector.beginCreate("t", spec, false, JOB)).replacement();
    writeFiles("archive/a.orc");
    return record;
  }

  private List<String> listSplitsWithHivesReader(TableRecord record) {
    JobContext job =
        new JobContext(
            "job",
            Instant.EPOCH,
            Instant.EPOCH,
            false,
            () -> ZoneOffset.UTC,
            _ -> true,
            () -> false);
    return listSplits(connector.loadTable("t", record, job), _ -> true);
  }

  @Test
  void otherFilesDoNotChangeTheQuotingOfAnEarlierRelease() throws IOException {
    TableRecord record = attachAsEarlierRelease(",", List.of("1,\"a\\\\b\"\r\n"));
    writeFile("1.csv", "2,\"5\\\" x\"\n");
    assertThat(readRows(record)).hasToString("[[1, a\\\\b], [2, 5\" x]]");
    writeFile("2.csv", "3,\"a\\\\b\"\n");
    assertThatThrownBy(() -> readRows(record)).hasMessageContainingAll("2.csv", "quoting=");
  }

  @Test
  void otherFilesDoNotChangeTheDelimiterOfAnEarlierRelease() throws IOException {
    TableRecord record = attachAsEarlierRelease(";", List.of("ann;Smith, J\n"));
    writeFile("1.csv", "cid,Roe\n");
    assertThatThrownBy(() -> readRows(record)).hasMessageContainingAll("0.csv", "option delimiter");
  }

  @Test
  void refusesAProvenDelimiterThatContradictsTheColumnsOfAnEarlierRelease() throws IOException {
    TableRecord record = attachAsEarlierRelease(";", List.of("ann,\"27\"\"\",x;y\n"));
    assertThatThrownBy(() -> readRows(record)).hasMessageContaining("option delimiter");
  }

  @Test
  void tableOfAnEarlierReleaseKeepsTheDelimiterThatFitsBetter() throws IOException {
    assertThat(readRows(attachAsEarlierRelease(";", List.of("eve,1;2;3\n"))))
        .hasToString("[[eve,1, 2, 3]]");
  }

  @Test
  void laterFileHasTheDoubledQuotesThatTheSampleProved() throws IOException {
    writeFile("0.csv", "id,s\n1,\"5\"\" x\"\n");
    TableRecord record = attach("", Map.of());
    writeFile("1.csv", "id,s\n2,\"a\\\\b, c\"\n");
    assertThat(readRows(record)).hasToString("[[1, 5\" x], [2, a\\\\b, c]]");
  }

  /** Such a release inferred the columns with {@code delimiter}, and recorded no dialect. */
  private TableRecord attachAsEarlierRelease(String delimiter, List<String> contents)
      throws IOException {
    for (int index = 0; index < contents.size(); index++) {
      writeFile(index + ".csv", contents.get(index));
    }
    TableRecord record =
        attach("", Map.of("header", "false", "delimiter", delimiter, "quoting", "doubled"));
    Map<String, String> properties = new HashMap<>(record.properties());
    properties.keySet().removeIf(key -> key.matches(".*(delimiter|quoting|padded-columns)"));
    return new TableRecord(record.connector(), record.schema(), List.of(), properties, 1, 1, 1);
  }

  private List<List<Object>> readRows(TableRecord record) {
    Schema columns = record.schema();
    List<ScanSplit> splits =
        load(record)
            .openSplits(
                new ScanRequest(columns, List.of(), _ -> true, ScanRequest.ALL_FILES, 1 << 20))
            .sorted(Comparator.comparing(split -> split.file().location()))
            .toList();
    List<List<Object>> rows = new ArrayList<>();
    TaskHarness.withBudget(16 << 20, 16 << 20)
        .run(
            task ->
                SplitScanner.scanSplits(
                    task,
                    ExternalStorage.ofDirectory(root),
                    splits,
                    columns,
                    ReadSettings.DEFAULT,
                    ScanFilter.ALL_ROWS,
                    batch -> rows.addAll(TestBatches.toRows(batch))));
    return rows;
  }

  private TableRecord attach(String path, Map<String, String> options) {
    TableSpec spec =
        new TableSpec(
            Schema.of(),
            List.of(),
            DirectoryConnector.ATTACHED_FORMAT,
            root.resolve(path).toString(),
            options,
            false);
    return ((RecordSwap) connector.beginCreate("t", spec, false, JOB)).replacement();
  }

  private TableSnapshot load(TableRecord record) {
    return connector.loadTable("t", record, JOB);
  }

  private static List<String> listSplits(
      TableSnapshot table, Predicate<Map<String, String>> filter) {
    return table
        .openSplits(
            new ScanRequest(
                table.getMetadata().schema(), List.of(), filter, ScanRequest.ALL_FILES, 1 << 20))
        .map(
            split ->
                Path.of(split.file().location()).getFileName().toString() + split.partitionValues())
        .toList();
  }

  private void writeFiles(String... paths) throws IOException {
    for (String path : paths) {
      writeFile(path, "{\"n\": 1}");
    }
  }

  private Path writeFile(String path, String text) throws IOException {
    Files.createDirectories(root.resolve(path).getParent());
    return Files.writeString(root.resolve(path), text);
  }

  @ParameterizedTest
  @CsvSource({
    "t/p=*, true",
    "t/*/*.json, true",
    "*, true",
    "'', true",
    "t/p=1, true",
    "t/p=2, false"
  })
  void scanDetectsACommitToATableAboveOrBelowItsLocation(String path, boolean isAffected)
      throws IOException {
    writeFiles("t/p=1/a.json", "t/p=2/a.json");
    TableSnapshot table = load(attach(path, Map.of("recursiveFileLookup", "true")));
    writeFile("t/.willow/log/9999999998.commit", "willow-commit-1 job\nremove p=1/b.json 1 1\n");
    if (isAffected) {
      assertThatThrownBy(() -> listSplits(table, _ -> true)).hasMessageContaining("has committed");
    } else {
      assertThat(listSplits(table, _ -> true)).hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"env=prod/p=*", "env=*", "env=prod/p=1", "''"})
  void scanDetectsACommitToATableThatIsNamedLikeAPartition(String path) throws IOException {
    writeFiles("env=prod/p=1/a.json");
    TableSnapshot table = load(attach(path, Map.of("recursiveFileLookup", "true")));
    writeFile(
        "env=prod/.willow/log/9999999998.commit", "willow-commit-1 job\nremove p=1/b.json 1 1\n");
    assertThatThrownBy(() -> listSplits(table, _ -> true)).hasMessageContaining("has committed");
  }

  /** There are more partitions than a sample lists, so the scan lists some during the commit. */
  @ParameterizedTest
  @CsvSource({"env=prod", "env=prod/p=*", "env=*", "''"})
  void scanOmitsTheFilesOfALaterAppend(String path) throws IOException {
    StringBuilder commit = new StringBuilder("willow-commit-1 job\n");
    List<String> laterPaths = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      writeFiles("env=prod/p=" + index + "/a.json");
      commit.append(
          "marker staged p=%1$d/part-incomplete-job.gz\nadd staged p=%1$d/b.json\n"
              .formatted(index));
      laterPaths.add(
          "env=prod/p=" + index + (index % 2 == 0 ? "/b.json" : "/part-incomplete-job.gz"));
    }
    TableSnapshot table = load(attach(path, Map.of("recursiveFileLookup", "true")));
    writeFile("env=prod/.willow/log/9999999998.commit", commit.toString());
    writeFiles(laterPaths.toArray(String[]::new));

    assertThat(listSplits(table, _ -> true)).hasSize(40).containsOnly("a.json{}");
  }

  @Test
  void scanDoesNotOmitAnAppendThatPrecedesAVisibleCommit() throws IOException {
    writeFiles("first/a.json", "second/a.json", "second/.willow/log/9999999998.applied-later");
    TableSnapshot table = load(attach("*", Map.of()));
    Path record =
        writeFile(
            "first/.willow/log/9999999998.commit", "willow-commit-1 job\nadd staged b.json\n");
    Files.setLastModifiedTime(record, FileTime.fromMillis(1));

    assertThatThrownBy(() -> listSplits(table, _ -> true)).hasMessageContaining("has committed");
  }

  @Test
  @ExpectedToFail("Each attempt pins the second log after an append that the first scan omits")
  void joinIsPlannedBesideConstantAppendsToBothTables() throws IOException {
    writeFiles("first/a.json", "second/a.json");
    TableRecord first = attach("first", Map.of());
    TableRecord second = attach("second", Map.of());
    // A job fails after this many attempts.
    for (int attempt = 1; attempt <= 12; attempt++) {
      DirectorySnapshot snapshot = new DirectorySnapshot();
      TableSnapshot table = connector.loadTable("first", first, JOB, snapshot);
      commitAppend("first", attempt);
      commitAppend("second", attempt);
      var _ = connector.loadTable("second", second, JOB, snapshot);
      try {
        assertThat(listSplits(table, _ -> true)).isNotEmpty();
        return;
      } catch (UncheckedIOException conflict) {
        if (attempt == 12) {
          throw conflict;
        }
      }
    }
  }

  private void commitAppend(String table, int version) throws IOException {
    writeFiles(table + "/" + version + ".json");
    writeFile(
        table + "/.willow/log/" + (9_999_999_999L - version) + ".commit",
        "willow-commit-1 job\nadd staged " + version + ".json\n");
  }

  @Test
  void scanCompletesACommitToOneOfItsPartitions() throws IOException {
    writeFiles("env=prod/a.json", "env=prod/.willow/staged/job/b");
    writeFile(
        "env=prod/.willow/log/9999999998.commit",
        "willow-commit-1 job\nadd .willow/staged/job/a a.json\nadd .willow/staged/job/b b.json\n");

    assertThat(listSplits(load(attach("", Map.of())), _ -> true)).hasSize(2);
  }
}
