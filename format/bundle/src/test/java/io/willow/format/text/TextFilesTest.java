package io.willow.format.text;

import static io.willow.format.TestTables.openTable;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.airlift.compress.v3.bzip2.BZip2HadoopStreams;
import io.airlift.compress.v3.deflate.JdkDeflateHadoopStreams;
import io.airlift.compress.v3.hadoop.HadoopStreams;
import io.airlift.compress.v3.lz4.Lz4HadoopStreams;
import io.airlift.compress.v3.snappy.SnappyHadoopStreams;
import io.airlift.compress.v3.zstd.ZstdHadoopStreams;
import io.willow.columnar.WillowException;
import io.willow.format.FileFuzzer;
import io.willow.format.TestTables.Memory;
import io.willow.format.TestTables.Table;
import io.willow.plan.file.ScanSplit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextFilesTest {
  private static final String CSV =
      """
      id,name,day,time,amount,paid,zip
      1,Zoë,2026-03-01,2026-01-31 21:15:00,1234.5,true,01234
      2,"say ""hi""!",2026-03-14,,-5.25,false,90210
      """;
  private static final String CSV_CONTENT =
      "[id BIGINT, name VARCHAR, day DATE, time TIMESTAMP, amount DOUBLE, paid BOOLEAN, zip"
          + " VARCHAR][[1, Zoë, 2026-03-01, 2026-01-31T21:15, 1234.5, true, 01234], [2, say"
          + " \"hi\"!, 2026-03-14, null, -5.25, false, 90210]]";
  private static final String JSON =
      """
      {"id": 1, "at": "2026-03-01T10:00:00+01:00", "tags": ["a", null], "geo": {"x": 1}, "any": 1}
      {"geo": {"x": 2.5, "city": "Köln"}, "ID": 2, "tags": [], "any": {"k":[1.10]}}
      """;
  private static final String JSON_CONTENT =
      "[any VARCHAR, at VARCHAR, geo STRUCT<city VARCHAR, x DOUBLE>, id BIGINT, tags"
          + " ARRAY<VARCHAR>][[1, 2026-03-01T10:00:00+01:00, [null, 1.0], 1, [a, null]],"
          + " [{\"k\":[1.10]}, null, [Köln, 2.5], 2, []]]";

  @TempDir Path directory;

  static Stream<String> listCsvVariants() {
    return Stream.of(
        CSV,
        "\uFEFF" + CSV.replace("\n", "\r\n"),
        CSV.replace("\n", "\r").strip(),
        CSV.replace(',', '\t'),
        CSV.replace(",", " | "),
        CSV.replace("\"\"", "\\\""),
        CSV.replace("\n2,", "\n" + CSV.lines().findFirst().orElseThrow() + "\n2,")
            .replace(",,", ",NaT,"),
        CSV.replace("\n", ",\n \n") + ",,,,,,,\n",
        "Orders, March\n\n" + CSV,
        "Orders,,,,,,\n" + CSV.replace("true", "TRUE").replace(",,", ",N/A,"),
        CSV.replace("1234.5", "\"1,234.50\"").replace("2026-01-31 21:15:00", "1/31/2026 9:15 PM"),
        CSV.replace("2026-03-01", "1 Mar 2026").replace(" 21:15:00", "T22:15:00+01:00"),
        "sep=;\n"
            + CSV.replace(',', ';')
                .replace('.', ',')
                .replace("1234,5", "1.234,5")
                .replaceAll("2026-03-(..)", "$1.03.2026"));
  }

  @ParameterizedTest
  @MethodSource("listCsvVariants")
  void readsCsvAsPeopleSaveIt(String text) throws IOException {
    assertThat(readContent(writeFile("a.csv", text))).isEqualTo(CSV_CONTENT);
  }

  static Stream<Arguments> listProgramOutputs() {
    return Stream.of(
        arguments(
            "Spark",
            "id,s\n1,a\\b\n2,\"c,\\\\\"\n3,\"5\\\"\"\n",
            "[[1, a\\b], [2, c,\\], [3, 5\"]]"),
        arguments("RFC 4180", "id,s\n1,\"C:\\\"\n2,\"\\\\x\"\n", "[[1, C:\\], [2, \\\\x]]"),
        arguments("share", "id,s\n1,\"\\\\a\\b\"\n2,c\\\\d\n", "[[1, \\\\a\\b], [2, c\\\\d]]"),
        arguments("doubled quote", "id,s\n1,\"a\\\\b\"\n2,\"5\"\"\"\n", "[[1, a\\\\b], [2, 5\"]]"),
        arguments("MySQL", "id\ts\n1\t\"a\" b\n2\t\"c\"\n", "[[1, \"a\" b], [2, \"c\"]]"),
        arguments("Hive", "1\1\"a,b\"\n2\1\\N\n", "[[1, \"a,b\"], [2, null]]"),
        arguments("duplicate names", "id,name,Name\n1,a,b\n", "[[1, a, b]]"),
        arguments("unpadded zero", "p,n\n0012.50,1\n0.00,2\n", "[[12.5, 1], [0.0, 2]]"),
        arguments("dotted codes", "p,c\n1.250,10.200.300\n", "[[1.25, 10.200.300]]"),
        arguments("empty string", "name\nann\n\"\"\n\nbob\n", "[[ann], [null], [bob]]"),
        arguments("colliding names", "n,a,a,a2\n1,x,y,z\n", "[[1, x, y, z]]"),
        arguments("concatenated sheets", "id,q1\n1,9\n\uFEFFid,q1\n2,10\n", "[[1, 9], [2, 10]]"),
        arguments("codes", "code,n\n00E45,1\n00E46,2\n", "[[00E45, 1], [00E46, 2]]"),
        arguments("padded amounts", "amount,n\n05.25,1\n100.00,2\n", "[[5.25, 1], [100.0, 2]]"),
        arguments(
            "long integer beside a fraction",
            "id,v\n1,9007199254740993\n2,0.5\n",
            "[[1, 9007199254740993.0], [2, 0.5]]"),
        arguments(
            "long integer beside a decimal comma",
            "id;v\n1;9007199254740993\n2;0,25\n",
            "[[1, 9007199254740993.00], [2, 0.25]]"),
        arguments(
            "grouped long integer",
            "id;v\n1;9.007.199.254.740.993\n2;0,5\n",
            "[[1, 9007199254740993.0], [2, 0.5]]"),
        arguments("sep line", "sep=,\n,name,\n0,ann,\n1,bob,\n", "[[0, ann], [1, bob]]"),
        arguments("pandas", ",name\n0,ann\n1,bob\n2,cat\n", "[[0, ann], [1, bob], [2, cat]]"),
        arguments(
            "write.csv", "\"\",\"name\"\n\"1\",\"ann\"\n\"2\",\"bob\"\n", "[[1, ann], [2, bob]]"),
        arguments(
            "write.table",
            "\"id\",\"s\"\n1,\"5\\\" x\"\n2,\"\\\\srv\\share\"\n3,\"a\\\\\"b\"\n",
            "[[1, 5\" x], [2, \\\\srv\\share], [3, a\\\"b]]"),
        arguments(
            "quoteAll",
            "\"id\",\"s\"\n\"1\",\"5\\\" x,6,7\"\n\"2\",\"a\\\\b\"\n",
            "[[1, 5\" x,6,7], [2, a\\b]]"),
        arguments("addresses", "ip,x\n10.100.200.123,1.5\n", "[[10.100.200.123, 1.5]]"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listProgramOutputs")
  void readsCsvAsProgramsWriteIt(String writer, String text, String expectedRows)
      throws IOException {
    assertThat(openTable(writeFile(writer + ".txt", text)).readRows()).hasToString(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "a;1,5;b#[[a, 1.5, b]]",
        "a;\"x, y\"#[[a, x, y]]",
        "a,\"x; y\",b#[[a, x; y, b]]",
        "a\tx; y#[[a, x; y]]"
      })
  void findsTheDelimiterWithoutAHeader(String line, String expectedRows) throws IOException {
    assertThat(openTable(writeFile("a.csv", line + "\n"), Map.of("header", "false")).readRows())
        .hasToString(expectedRows);
  }

  @Test
  void delimiterThatMergesValuesWithQuotesIsNotPreferred() throws IOException {
    Map<String, String> options = Map.of("header", "false");
    Path quoted = writeFile("a.csv", "1,\"a\"\"b\",\"c\"\"d\",x|y\n");
    assertThat(openTable(quoted, options).readRows()).hasToString("[[1, a\"b, c\"d, x|y]]");
    Path inches = writeFile("b.csv", "1;12\" pipe;3\" bend, steel\n");
    assertThatThrownBy(() -> openTable(inches, options)).hasMessageContaining("option delimiter");
  }

  @Test
  void fileWithTwoPossibleDelimitersHasThatOfAnEarlierFile() throws IOException {
    Map<String, String> options = Map.of("header", "false");
    Path file = writeFile("b.csv", "eve,late; damaged,70\n");
    assertThatThrownBy(() -> openTable(file, options)).hasMessageContaining("option delimiter");
    writeFile("a.csv", "bob,ok,20\n");
    assertThat(openTable(directory, options).readRows())
        .hasToString("[[bob, ok, 20], [eve, late; damaged, 70]]");
  }

  @Test
  void fileWithTwoPossibleDelimitersHasThatOfALaterFile() throws IOException {
    writeFile("a.csv", "1,Toy Story,Comedy|Family\n");
    writeFile("b.csv", "2,Heat,Action\n");
    assertThat(openTable(directory, Map.of("header", "false")).readRows())
        .hasToString("[[1, Toy Story, Comedy|Family], [2, Heat, Action]]");
  }

  @Test
  void filesThatProveBothDelimitersDoNotDecideATie() throws IOException {
    writeFile("a.csv", "eve,late; damaged\n");
    writeFile("b.csv", "bob;ok\n");
    writeFile("c.csv", "cid,ok\n");
    assertThatThrownBy(() -> openTable(directory, Map.of("header", "false")))
        .hasMessageContainingAll("a.csv", "option delimiter");
  }

  @Test
  void fileWithDoubledBackslashesHasTheQuotingOnWhichOtherFilesAgree() throws IOException {
    writeFile("a.csv", "id,s\n1,\"a\\\\b\"\n");
    Path escaped = writeFile("b.csv", "id,s\n2,\"5\\\"\"\n");
    assertThat(openTable(directory).readRows()).hasToString("[[1, a\\b], [2, 5\"]]");
    writeFile("c.csv", "id,s\n3,\"6\"\"\"\n");
    assertThatThrownBy(() -> openTable(directory)).hasMessageContainingAll("a.csv", "quoting=");
    Files.delete(escaped);
    assertThat(openTable(directory).readRows()).hasToString("[[1, a\\\\b], [3, 6\"]]");
    Files.move(directory.resolve("a.csv"), directory.resolve("part-00000-id-c000.csv"));
    assertThatThrownBy(() -> openTable(directory)).hasMessageContainingAll("part-0", "quoting=");
  }

  @Test
  void fileWithALoneBackslashDoesNotFollowTheEscapesOfOtherFiles() throws IOException {
    writeFile("a.csv", "id,s\n1,\"5\\\" x\"\n");
    writeFile("b.csv", "id,s\n2,\"\\\\srv\\share, x\"\n");
    assertThat(openTable(directory).readRows()).hasToString("[[1, 5\" x], [2, \\\\srv\\share, x]]");
  }

  /** One of the lengths ends the sample between the two backslashes of an escape. */
  @Test
  void endOfTheSampleInsideAnEscapeDoesNotChangeTheQuoting() throws IOException {
    String row = "2,\"a\\\\b, c\"\n";
    writeFile("a.csv", "id,s\n1,\"5\\\" x\"\n");
    for (int length = 1; length <= row.length(); length++) {
      writeFile("b" + length + ".csv", "id,s\n2," + "x".repeat(length) + "\n" + row.repeat(12_000));
    }
    assertThat(openTable(directory).readRows().stream().map(List::getLast).distinct())
        .map(String::valueOf)
        .contains("a\\b, c")
        .doesNotContain("a\\\\b, c");
  }

  @Test
  void largeFileWithLoneBackslashesMayEscapeAQuoteAfterItsSample() throws IOException {
    writeFile("a.csv", "id,s\n1,\"5\\\" x\"\n");
    writeFile("b.csv", "id,s\n" + "2,\"C:\\data\"\n".repeat(20_000) + "3,\"6\\\" x\"\n");
    assertThat(openTable(directory).readRows().getLast()).hasToString("[3, 6\" x]");
  }

  @Test
  void doubledBackslashThatRMayHaveWrittenNeedsAQuoting() throws IOException {
    Path file = writeFile("b.csv", "\"id\",\"s\"\n1,\"5\\\" x\"\n2,\"a\\\\b\"\n");
    assertThatThrownBy(() -> openTable(file)).hasMessageContaining("quoting=backslash-quotes");
    assertThat(openTable(file, Map.of("quoting", "backslash")).readRows().getLast())
        .endsWith("a\\b");
    assertThat(openTable(file, Map.of("quoting", "backslash-quotes")).readRows().getLast())
        .endsWith("a\\\\b");
    writeFile("a.csv", "\"id\",\"s\"\n0,\"C:\\data \\\" x\"\n");
    assertThat(openTable(directory).readRows().getLast()).endsWith("a\\\\b");
  }

  static Stream<Arguments> listFilesThatFitTwoDialects() {
    String doubled = "1,\"5\"\" x\"\n";
    String escaped = "1,\"5\\\" x\"\n";
    String backslashes = "2,\"a\\\\b, c\"\n";
    return Stream.of(
        arguments("cid,Roe\n", "bob;Doe\n", "ann;Smith, J\n", "J", "option delimiter"),
        arguments(doubled, escaped, backslashes, "a\\\\b, c", "quoting="),
        arguments(escaped, doubled, backslashes, "a\\b, c", "quoting="));
  }

  @ParameterizedTest
  @MethodSource("listFilesThatFitTwoDialects")
  void ambiguousFileFollowsOtherFilesOnlyIfTheyAgree(
      String firstText, String secondText, String ambiguousText, String expected, String remedy)
      throws IOException {
    Map<String, String> options = Map.of("header", "false");
    writeFile("a.csv", firstText);
    writeFile("c.csv", ambiguousText);
    assertThat(openTable(directory, options).readRows().getLast()).endsWith(expected);
    for (String name : List.of("b.csv", "d.csv")) {
      Path second = writeFile(name, secondText);
      assertThatThrownBy(() -> openTable(directory, options).readRows())
          .hasMessageContainingAll("c.csv", remedy);
      Files.delete(second);
    }
  }

  @Test
  void truncatedLastRecordOfTheSampleDoesNotDecideTheDelimiter() throws IOException {
    Path file =
        writeFile(
            "a.csv",
            "id,type,url,amount\n" + ("1,text; utf-8," + "x".repeat(800) + ",5\n").repeat(300));
    assertThat(openTable(file).readRows()).hasSize(300).allMatch(row -> row.getLast().equals(5L));
  }

  @Test
  void appliesTheDeclaredQuoting() throws IOException {
    Path file = writeFile("a.tsv", "id\tquery\n1\t\"red\n2\ttv 55\"\n");
    assertThat(openTable(file, Map.of("quoting", "none")).readRows())
        .hasToString("[[1, \"red], [2, tv 55\"]]");
    assertThat(openTable(file, Map.of("quoting", "doubled")).readRows())
        .hasToString("[[1, red\n2\ttv 55]]");
  }

  static Stream<String> listJsonVariants() {
    return Stream.of(
        JSON,
        "\uFEFF" + JSON.replace("\n", "\r\n\r\n"),
        JSON.replace(", ", ",\n"),
        "[" + JSON.strip().replace("\n", ",\n") + "]");
  }

  @ParameterizedTest
  @MethodSource("listJsonVariants")
  void readsJsonAsPeopleSaveIt(String text) throws IOException {
    assertThat(readContent(writeFile("a.JSONL", text))).isEqualTo(JSON_CONTENT);
  }

  static Stream<Arguments> listUnreadableFiles() {
    return Stream.of(
        arguments("a.csv", "a,b\n01/02/2026,x\n", "date-order=dmy"),
        arguments(
            "a.csv", "id,path\n1,\"C:\\\\Smith, J\"\n", "quoting=backslash or quoting=doubled"),
        arguments("a.csv", ",ann\n7,bob\n3,cat\n", "header=false"),
        arguments("a.csv", "a;b\n1.234;x\n", "decimal=comma"),
        arguments("a.csv", "1,x\n2,y\n", "header=false"),
        arguments("a.csv", "a,b\n1,2\n3,4\nTotal,6\n", "line 4 has 'Total' in column a"),
        arguments("a.csv", "a,b\n1,2\n3,4\n5\n", "has 1 fields"),
        arguments("a.csv", "a,b\n1,2\n3,\"x\n", "invalid CSV"),
        arguments("a.csv", "price,pump\n1.659,3\n1.729,\"3,4\"\n", "types=pump:string"),
        arguments("a.csv", "price;pump\n1.659;3\n1.729;3,4\n", "column price is ambiguous"),
        arguments("a.csv", "id,items\n1,\"101,102\"\n2,7\n", "types=items:string"),
        arguments("a.csv", "a,b\n31/01/2026,01/02/2026\n", "column b is ambiguous"),
        arguments("a.csv", "alpha,red\nbeta,green\ngamma,red\n", "header=false"),
        arguments("a.csv", "u1,view\nu2,click\n", "header=false"),
        arguments("a.csv", "name,\nann,x\nbob,y\ncat,z\n", "skip-lines=0"),
        arguments("a.csv", "recipients\nann;bob\ncat;dan\n", "option delimiter"),
        arguments("a.csv", "a,b\nx," + "y".repeat(2 << 20), "invalid CSV"),
        arguments("a.tsv", "id\tquery\n1\t\"red\n2\ttv 55\"\n", "quoting=doubled or quoting=none"),
        arguments("a.json", "{\"t\": 1, \"T\": 2}", "differ only in case"),
        arguments(
            "a.csv",
            "name,amount,,,\nann,1,,,\ncid,pending,,,ask again\ndan,2,,,\n",
            "titles or rows"),
        arguments(
            "a.csv",
            "id,n\n1234567890123456789,1\n1234567890123456788,2\nnan,3\n",
            "types=id:double"),
        arguments("a.log", "{\"level\": \"info\"}\n", "set option format"),
        arguments("a.json", "{\"a\": 1}\n{\"a\": ", "invalid JSON in line 2"),
        arguments("a.json", "{\"a\": 1}\n7\n", "line 2 is not a JSON object"),
        arguments("a.json", "{\"a\":".repeat(100), "nesting depth"),
        arguments("a.json", "{\"a\": [" + "1,".repeat(1 << 20) + "1]}", "longer than"));
  }

  @ParameterizedTest(name = "{2}")
  @MethodSource("listUnreadableFiles")
  void namesTheCause(String name, String text, String expectedMessage) {
    assertThatThrownBy(() -> readContent(writeFile(name, text)))
        .isInstanceOf(WillowException.class)
        .hasMessageContainingAll(name, expectedMessage);
  }

  static Stream<Arguments> listAmbiguousColumns() {
    return Stream.of(
        arguments(
            "a.csv", "id,order_date\n46082,46082\n46083,46053.5\n", "order_date", "serial dates"),
        arguments("a.csv", "zip,price\n01234,$1234.5\n90210,$-5\n", "price", "with a unit"),
        arguments("a.csv", "id,weight\n1,12kg\n2,3.5 kg\n", "weight", "with a unit"),
        arguments(
            "a.json", "{\"zip\": \"01234\", \"price\": \"12.5\"}", "price", "numbers in quotes"),
        arguments("a.json", "{\"name\": \"x\", \"day\": \"14.03.2026\"}", "day", "day-first"));
  }

  @ParameterizedTest
  @MethodSource("listAmbiguousColumns")
  void warnsAboutAnAmbiguousColumnUntilItsTypeIsDeclared(
      String name, String text, String column, String expectedMessage) throws IOException {
    Path file = writeFile(name, text);

    assertThat(openTable(file).listing().inferred().warnings())
        .singleElement()
        .asString()
        .contains("column " + column, expectedMessage);
    assertThat(openTable(file, Map.of("types", column + ":string")).listing().inferred().warnings())
        .isEmpty();
  }

  @Test
  void numbersHeaderNamesThatDifferOnlyInCaseAsSparkDoes() throws IOException {
    assertThat(readContent(writeFile("a.csv", "a,A\n1,2\n")))
        .isEqualTo("[a0 BIGINT, A1 BIGINT][[1, 2]]");
  }

  @Test
  void appliesOptions() throws IOException {
    Path file =
        Files.writeString(directory.resolve("a.dat"), "x\n7~01/02/2026~1.234~é~-\n", ISO_8859_1);
    Table table =
        openTable(
            file,
            Map.of(
                "format", "csv",
                "encoding", "windows-1252",
                "delimiter", "~",
                "header", "false",
                "skip-lines", "1",
                "null", "-",
                "date-order", "dmy",
                "decimal", "comma",
                "types", "_c0:string, _c2:decimal(8,2)"));

    assertThat(table.readRows()).hasToString("[[7, 2026-02-01, 1234.00, é, null]]");
    assertThatThrownBy(() -> openTable(file, Map.of("format", "csv")))
        .hasMessageContaining("encoding=");
    assertThatThrownBy(() -> openTable(file, Map.of("sep", ";"))).hasMessageContaining("delimiter");
  }

  @Test
  void readsUtf32() throws IOException {
    for (String charset : List.of("UTF-32LE", "UTF-32BE")) {
      assertThat(
              readContent(
                  Files.write(
                      directory.resolve(charset + ".csv"),
                      ("\uFEFF" + CSV).getBytes(Charset.forName(charset)))))
          .isEqualTo(CSV_CONTENT);
    }
  }

  @Test
  void readsGzipAndUtf16() throws IOException {
    Path file = directory.resolve("a.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(CSV.getBytes(UTF_16));
    }
    assertThat(readContent(file)).isEqualTo(CSV_CONTENT);
    FileFuzzer.fuzzFile(file, Memory.AMPLE, 2);
  }

  static Stream<Arguments> listCodecs() {
    return Stream.of(
        arguments("zst", new ZstdHadoopStreams()),
        arguments("bz2", new BZip2HadoopStreams()),
        arguments("deflate", new JdkDeflateHadoopStreams()),
        arguments("snappy", new SnappyHadoopStreams()),
        arguments("lz4", new Lz4HadoopStreams()));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listCodecs")
  void readsHadoopCodecsAndRejectsCorruptData(String extension, HadoopStreams codec)
      throws IOException {
    Path file = directory.resolve("a.csv." + extension);
    try (OutputStream output = codec.createOutputStream(Files.newOutputStream(file))) {
      output.write(CSV.getBytes(UTF_8));
    }
    assertThat(readContent(file)).isEqualTo(CSV_CONTENT);
    FileFuzzer.fuzzFile(file, Memory.AMPLE, 2);
  }

  @Test
  void readsEveryConcatenatedStreamOrFails() throws IOException {
    ByteArrayOutputStream deflated = new ByteArrayOutputStream();
    ByteArrayOutputStream gzipped = new ByteArrayOutputStream();
    int lastMemberOffset = 0;
    for (String line : List.of("a,b\n1,x\n", "2,y\n", "3,z\n")) {
      lastMemberOffset = gzipped.size();
      for (OutputStream output :
          List.of(new DeflaterOutputStream(deflated), new GZIPOutputStream(gzipped))) {
        output.write(line.getBytes(UTF_8));
        output.close();
      }
    }
    assertThat(
            openTable(Files.write(directory.resolve("a.csv.deflate"), deflated.toByteArray()))
                .readRows())
        .hasSize(3);
    for (int offset : List.of(0, lastMemberOffset)) {
      byte[] damaged = gzipped.toByteArray();
      damaged[offset] ^= 1;
      Path file = Files.write(directory.resolve(offset + ".csv.gz"), damaged);
      assertThatThrownBy(() -> readContent(file)).hasMessageContaining("gzip data is corrupt");
    }
  }

  @Test
  void checksTheLengthOfAHadoopChunkBeforeAllocatingIt() throws IOException {
    for (String name : List.of("a.json.snappy", "a.json.lz4")) {
      Path file = writeFile(name, "abcd{\"id\": 1}");
      assertThatThrownBy(() -> readContent(file)).hasMessageContaining("Hadoop's framing");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "01234, FAILFAST",
    "+4915112345678, FAILFAST",
    "2.000, FAILFAST",
    "2.5, PERMISSIVE",
    "2.5, DROPMALFORMED"
  })
  void failsOnAValidValueThatContradictsTheSample(String value, String mode) throws IOException {
    Path file =
        writeFile(
            "a.csv", "n;note\n" + ("7;" + "x".repeat(1000) + "\n").repeat(4500) + value + ";x\n");
    assertThatThrownBy(() -> openTable(file, Map.of("mode", mode)).readRows())
        .hasMessageContainingAll(value, "sample=all");
    assertThat(
            openTable(file, Map.of("mode", mode, "types", "n:double"))
                .readRows()
                .getLast()
                .getFirst())
        .isEqualTo(Double.valueOf(value));
  }

  @ParameterizedTest
  @CsvSource({"10.1,010.10", "010.10,10.1", "010.10,10.10", "010.10,0010.10", "10,010.00"})
  void failsOnADecimalCodeAfterTheSample(String sampled, String later) throws IOException {
    Path file = writeValueAfterSample(sampled, later);
    assertThatThrownBy(() -> openTable(file).readRows())
        .hasMessageContainingAll(later, "sample=all");
    assertThat(openTable(file, Map.of("sample", "all")).readRows().getLast().getFirst())
        .isEqualTo(later);
    assertThat(openTable(file, Map.of("types", "code 1:double")).readRows().getLast().getFirst())
        .isEqualTo(Double.valueOf(later));
  }

  @ParameterizedTest
  @CsvSource({
    "05.25,07.50",
    "05.25,100.00",
    "05.25,-5.25",
    "05.25,0",
    "05.25,NaN",
    "10.1,0.125",
    "10.1,00.00"
  })
  void readsARegularlyPaddedNumberAfterTheSample(String sampled, String later) throws IOException {
    assertThat(openTable(writeValueAfterSample(sampled, later)).readRows().getLast().getFirst())
        .isEqualTo(Double.valueOf(later));
  }

  private Path writeValueAfterSample(String sampled, String later) throws IOException {
    return writeFile(
        "a.csv",
        "Code 1,note\n" + (sampled + "," + "x".repeat(1000) + "\n").repeat(4500) + later + ",x\n");
  }

  @Test
  void integersAboveBigintAreTextOnlyIfTheyHaveOneLength() throws IOException {
    Path ids = writeFile("a.csv", "id,n\n89014103211118510720,1\n89014103211118510721,2\n");
    assertThat(openTable(ids).readRows())
        .containsExactly(List.of("89014103211118510720", 1L), List.of("89014103211118510721", 2L));
    assertThat(openTable(ids).listing().inferred().warnings())
        .singleElement()
        .asString()
        .contains("column id", "only with strings");
    Path numbers = writeFile("b.csv", "id,n\n7,1\n19014103211118510721,2\n");
    assertThat(openTable(numbers).readRows())
        .containsExactly(
            List.of(new BigDecimal(7), 1L), List.of(new BigDecimal("19014103211118510721"), 2L));
    assertThat(openTable(ids, Map.of("types", "id:decimal(38,0)")).readRows().getFirst())
        .startsWith(new BigDecimal("89014103211118510720"));
  }

  @Test
  void exactDecimalColumnFailsOnALongerFractionAfterTheSample() throws IOException {
    Path file =
        writeFile("a.csv", "v\n9007199254740993\n" + "1234567890.5\n".repeat(400_000) + "0.25\n");
    assertThatThrownBy(() -> openTable(file).readRows()).hasMessageContaining("0.25");
    assertThatThrownBy(() -> openTable(file, Map.of("mode", "PERMISSIVE")).readRows())
        .hasMessageContaining("0.25");
  }

  @Test
  void readsGzipWithTrailingPadding() throws IOException {
    Path file = directory.resolve("a.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(CSV.getBytes(UTF_8));
    }
    assertThat(readContent(Files.write(file, new byte[512], StandardOpenOption.APPEND)))
        .isEqualTo(CSV_CONTENT);
  }

  @Test
  void keepsZeroPaddedCodesWithAPointDistinct() throws IOException {
    Path file = writeFile("a.csv", "code,rate,day\n010.10,0.50,01.13.2026\n10.1,1,02.01.2026\n");
    assertThat(openTable(file).readRows())
        .hasToString("[[010.10, 0.5, 2026-01-13], [10.1, 1.0, 2026-02-01]]");
    assertThat(openTable(file, Map.of("types", "code:double")).readRows())
        .hasToString("[[10.1, 0.5, 2026-01-13], [10.1, 1.0, 2026-02-01]]");
  }

  @Test
  void repeatedHeaderOfOneTextColumnIsAmbiguous() throws IOException {
    Path file = writeFile("a.csv", "word\na\nword\nb\n");
    assertThatThrownBy(() -> openTable(file))
        .hasMessageContainingAll("line 3", "repeated-header=skip");
    assertThat(openTable(file, Map.of("repeated-header", "skip")).readRows())
        .hasToString("[[a], [b]]");
    assertThat(openTable(file, Map.of("repeated-header", "keep")).readRows())
        .hasToString("[[a], [word], [b]]");
    assertThat(openTable(writeFile("b.csv", "word\na\n\uFEFFword\nb\n")).readRows())
        .hasToString("[[a], [b]]");
  }

  @Test
  void refusesAJsonIntegerThatItsDoubleColumnWouldRound() {
    assertThatThrownBy(
            () -> readContent(writeFile("a.json", "{\"n\": 1.5}\n{\"n\": 9007199254740993}\n")))
        .isInstanceOf(WillowException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void refusesZstdThatEndsInsideAMagicNumber(int byteCount) throws IOException {
    Path file = directory.resolve("a.csv.zst");
    try (OutputStream output = TextCodec.ZSTD.createContent(Files.newOutputStream(file))) {
      output.write(CSV.getBytes(UTF_8));
    }
    byte[] frame = Files.readAllBytes(file);
    Path padded =
        Files.write(directory.resolve("b.csv.zst"), Arrays.copyOf(frame, frame.length + byteCount));
    assertThat(readContent(padded)).isEqualTo(CSV_CONTENT);
    Files.write(file, Arrays.copyOf(frame, byteCount), StandardOpenOption.APPEND);
    assertThatThrownBy(() -> readContent(file)).hasMessageContaining("corrupt or truncated");
  }

  @Test
  void skipsOrKeepsBadRecords() throws IOException {
    Path csv = writeFile("a.csv", "a,b\n1,x\n2,y\n3\n4,z\nTotal,\n");
    Path json = writeFile("a.json", "{\"a\": 1}\n{\"b\": 2, \n{\"a\": 3}\n");

    assertThat(openTable(csv, Map.of("mode", "DROPMALFORMED")).readRows())
        .hasToString("[[1, x], [2, y], [4, z]]");
    assertThat(openTable(csv, Map.of("mode", "PERMISSIVE")).readRows())
        .hasToString(
            "[[1, x, null], [2, y, null], [3, null, 3], [4, z, null], [null, null, Total,]]");
    assertThat(openTable(json, Map.of("mode", "PERMISSIVE")).readRows())
        .hasToString("[[null, 1], [{\"b\": 2, , null], [null, 3]]");
  }

  @Test
  void oneFileDoesNotDecideTheNotationOfAnotherLocale() throws IOException {
    writeFile("a.csv", "item;kg\nx;2,5\n");
    writeFile("b.csv", "item,kg\ny,1.250\n");
    assertThatThrownBy(() -> openTable(directory)).hasMessageContainingAll("b.csv", "ambiguous");
  }

  @Test
  void refusesPartsWhoseFirstLinesDiffer() throws IOException {
    writeFile("part-0.csv", "ann,view\nbob,click\n");
    writeFile("part-1.csv", "cat,buy\ndan,click\n");

    assertThatThrownBy(() -> openTable(directory))
        .hasMessageContainingAll("part-1", "header=false");
    assertThat(openTable(directory, Map.of("header", "false")).readRows()).hasSize(4);
  }

  @Test
  void readsEachLineOnceWhereverSplitsEnd() throws IOException {
    for (Path file : List.of(writeFile("a.csv", "Title\n\n" + CSV), writeFile("a.json", JSON))) {
      Table table = openTable(file);
      assertThat(splitAfterHeader(table, 7).readRows()).isEqualTo(table.readRows());
    }
  }

  @Test
  void failsWhenAnUnsampledRecordSpansSplits() throws IOException {
    String lines = "a,b\n" + ("x".repeat(1000) + ",y\n").repeat(4500);
    Table table = openTable(writeFile("a.csv", lines + "x,\"y\nx,y\"\n"));
    Table splitTable = splitTable(table, lines.getBytes(UTF_8).length + 1, 100);

    assertThatThrownBy(splitTable::readRows).hasMessageContaining("multiLine=true");
  }

  @Test
  void reportsAKeyThatTheSampleLacks() throws IOException {
    String lines = ("{\"a\": \"" + "x".repeat(1000) + "\"}\n").repeat(17_500);
    Path file = writeFile("a.json", lines + "{\"late\": 1}\n");

    assertThatThrownBy(() -> openTable(file).readRows()).hasMessageContaining("key 'late'");
    assertThat(openTable(file, Map.of("sample", "all")).readRows().getLast())
        .containsExactly(null, 1L);
  }

  @Test
  void rejectsCorruptFilesClearly() throws IOException {
    FileFuzzer.fuzzFile(writeFile("a.csv", CSV), Memory.AMPLE, 1);
    FileFuzzer.fuzzFile(writeFile("a.json", JSON), Memory.AMPLE, 1);
  }

  private static Table splitAfterHeader(Table table, int splitBytes) {
    return splitTable(table, 20, splitBytes);
  }

  private static Table splitTable(Table table, long firstBytes, long otherBytes) {
    ScanSplit whole = table.splits().getFirst();
    List<ScanSplit> splits = new ArrayList<>();
    for (long offset = 0; offset < whole.length(); offset += splits.getLast().length()) {
      long length = offset == 0 ? firstBytes : otherBytes;
      splits.add(new ScanSplit(whole.file(), whole.format(), offset, length, Map.of(), 0, 0, 0));
    }
    return new Table(table.store(), table.listing(), splits);
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private static String readContent(Path file) throws IOException {
    Table table = openTable(file);
    assertThat(table.listing().inferred().warnings()).isEmpty();
    return table.schema().toString() + table.readRows();
  }
}
