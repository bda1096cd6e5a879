package io.willow.tests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.willow.api.ApiException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Mutated text files and string arguments end in a result or a clear error on a 256 MB worker.
 * {@code -Dwillow.fuzz.seeds=N} sets the number of cases, and {@code -Dwillow.fuzz.first-seed=S}
 * replays one.
 */
class TextFuzzTest {
  private static final Pattern STRING_LITERAL = Pattern.compile("'([^']*)'");
  private static final Pattern INTERNAL_ERROR =
      Pattern.compile(
          "(?i:internal error)|java\\.\\w+\\.[\\w.]*(Exception|Error)|attempts|out of bounds");
  private static final List<String> TOKENS =
      List.of(
          "\"",
          "'",
          "\\",
          ",",
          "\n",
          "\r",
          "\0",
          "\1",
          "\2",
          "\3",
          " ",
          "{",
          "}",
          "[",
          "]",
          "(",
          ")",
          "<",
          ">",
          "&",
          "%",
          "$",
          "*",
          "-",
          "+",
          ".",
          ":",
          "0",
          "9",
          "é",
          "😀",
          "\uFEFF",
          "\\u",
          "\\ud83d",
          "null",
          "e999999999",
          "E-999999999",
          "2147483648",
          "9223372036854775807",
          "{\"a\":",
          "<a>");
  private static final String SCALAR_COLUMNS =
      "int(id) AS i, id * 1.5 AS n, id / 7 AS f, id > 1 AS b, 'é, \"quoted\" text ' || id AS s, DATE '2024-02-29' AS d, TIMESTAMP '2024-02-29 01:02:03.4' AS t";
  private static final String ALL_COLUMNS =
      SCALAR_COLUMNS
          + ", array(id, NULL) AS a, map('k', array('v')) AS m, named_struct('x', X'00FF') AS r";
  private static final List<String> MODES = List.of("PERMISSIVE", "DROPMALFORMED", "FAILFAST");

  private static TestCluster cluster;

  @FunctionalInterface
  private interface ScriptGenerator {
    String generateScript(SplittableRandom random) throws IOException;
  }

  private record Sample(String format, String columns, Path file) {}

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(
            "--workers=1", "--coordinators=1", "--worker-memory=256m", "--worker-cores=2");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void functionsReturnAResultOrAClearError() throws IOException {
    try (InputStream input = getClass().getResourceAsStream("/fuzz-expressions.txt")) {
      List<String> calls = new String(input.readAllBytes(), UTF_8).lines().skip(1).toList();
      checkScripts(random -> mutateCall(choose(calls, random), random));
    }
  }

  private static String mutateCall(String call, SplittableRandom random) {
    MatchResult literal = choose(STRING_LITERAL.matcher(call).results().toList(), random);
    byte[] value = mutateBytes(literal.group(1).replace("\\\\", "\\").getBytes(UTF_8), random);
    // The coordinator evaluates a literal, and the worker a column, which may be invalid UTF-8.
    String argument =
        random.nextInt(3) == 0
            ? "'" + new String(value, UTF_8).replaceAll("['\\\\]", "\\\\$0") + "'"
            : "string(unhex(repeat('" + HexFormat.of().formatHex(value) + "', id)))";
    return "SET spark.sql.ansi.enabled=%s; SELECT hash(string(struct(*))) FROM (SELECT %s%s%s FROM range(1, 2))"
        .formatted(
            random.nextBoolean(),
            call.substring(0, literal.start()),
            argument,
            call.substring(literal.end()));
  }

  @Test
  void readersReturnAResultOrAClearError() throws IOException {
    checkFiles(
        List.of(
            writeSample("csv", "none"),
            writeSample("json", "none"),
            writeSample("textfile", "none")));
  }

  @Test
  void codecsReturnAResultOrAClearError() throws IOException {
    List<Sample> samples = new ArrayList<>();
    for (String codec : List.of("gzip", "deflate", "zstd", "bzip2", "snappy", "lz4")) {
      samples.add(writeSample("csv", codec));
      samples.add(writeSample("json", codec));
    }
    checkFiles(samples);
  }

  private static Sample writeSample(String format, String codec) throws IOException {
    String table = format + "_" + codec;
    Path directory = cluster.getFilesDirectory().resolve(table);
    String query =
        "SELECT "
            + (format.equals("csv") ? SCALAR_COLUMNS : ALL_COLUMNS)
            + " FROM range(0, 3, 1, 1)";
    String storage =
        switch (format) {
          case "textfile" -> "STORED AS TEXTFILE";
          case "csv" -> "USING csv OPTIONS (header true, compression '" + codec + "')";
          default -> "USING json OPTIONS (compression '" + codec + "')";
        };
    cluster.queryRows(
        "CREATE TABLE %s %s LOCATION '%s' AS %s".formatted(table, storage, directory, query));
    List<String> columns =
        cluster.queryRows("DESCRIBE " + query).stream()
            .map(row -> row.get(0) + " " + row.get(1))
            .toList();
    try (Stream<Path> files = Files.list(directory)) {
      return new Sample(
          format,
          String.join(", ", columns),
          files
              .filter(file -> file.getFileName().toString().matches("[^._].*"))
              .sorted()
              .findFirst()
              .orElseThrow());
    }
  }

  private static void checkFiles(List<Sample> samples) throws IOException {
    Path directory = Files.createTempDirectory(cluster.getFilesDirectory(), "mutated");
    List<Path> files = new ArrayList<>();
    checkScripts(
        random -> {
          if (!files.isEmpty()) {
            Files.delete(files.removeLast());
          }
          Sample sample = choose(samples, random);
          String name = "f" + random.nextLong() + sample.file().getFileName();
          files.add(
              Files.write(
                  directory.resolve(name), mutateBytes(Files.readAllBytes(sample.file()), random)));
          return "DROP TABLE IF EXISTS mutated; CREATE TABLE mutated %s LOCATION '%s'; SELECT max(hash(string(struct(*)))) FROM mutated"
              .formatted(chooseDefinition(sample, random), directory);
        });
  }

  private static String chooseDefinition(Sample sample, SplittableRandom random) {
    String columns = "(" + sample.columns() + ") ";
    if (sample.format().equals("textfile")) {
      return random.nextInt(4) == 0 ? "USING text" : columns + "STORED AS TEXTFILE";
    }
    boolean isCsv = sample.format().equals("csv");
    if (random.nextInt(4) == 0) {
      return isCsv
          ? "(i STRING, n STRING) ROW FORMAT SERDE 'org.apache.hadoop.hive.serde2.OpenCSVSerde'"
          : columns + "ROW FORMAT SERDE 'org.apache.hive.hcatalog.data.JsonSerDe'";
    }
    return "%sUSING %s OPTIONS (%smode '%s', multiLine %s)"
        .formatted(
            random.nextBoolean() ? columns : "",
            sample.format(),
            isCsv ? "header true, inferSchema true, " : "",
            choose(MODES, random),
            random.nextInt(4) == 0);
  }

  private static <T> T choose(List<T> values, SplittableRandom random) {
    return values.get(random.nextInt(values.size()));
  }

  /** Replaces up to three short ranges. The last replacement may be repeated up to 2 MB. */
  private static byte[] mutateBytes(byte[] original, SplittableRandom random) {
    StringBuilder bytes = new StringBuilder(new String(original, ISO_8859_1));
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      int start = random.nextInt(bytes.length() + 1);
      int end = Math.min(bytes.length(), start + random.nextInt(8));
      String replacement =
          switch (random.nextInt(5)) {
            case 0 -> "";
            case 1 -> Character.toString(random.nextInt(256));
            case 2 -> bytes.substring(start, end);
            default -> new String(choose(TOKENS, random).getBytes(UTF_8), ISO_8859_1);
          };
      if (count == 1 && !replacement.isEmpty() && random.nextInt(3) == 0) {
        replacement =
            replacement.repeat(2 + random.nextInt(1 << random.nextInt(22)) / replacement.length());
      }
      bytes.replace(start, choose(List.of(start, start + 1, end), random), replacement);
    }
    bytes.setLength(random.nextInt(20) == 0 ? random.nextInt(bytes.length() + 1) : bytes.length());
    return bytes.toString().getBytes(ISO_8859_1);
  }

  private static void checkScripts(ScriptGenerator generator) throws IOException {
    List<ProcessHandle> nodes = cluster.listProcesses("");
    List<String> unclearErrors = new ArrayList<>();
    long firstSeed = Long.getLong("willow.fuzz.first-seed", 0);
    int seedCount = Integer.getInteger("willow.fuzz.seeds", 400);
    int resultCount = 0;
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      String script = generator.generateScript(new SplittableRandom(seed));
      String description =
          "seed=%d, %d characters: %.500s".formatted(seed, script.length(), script);
      try {
        assertTimeoutPreemptively(
            Duration.ofMinutes(2), () -> cluster.queryRows(script), description);
        resultCount++;
      } catch (ApiException e) {
        // A decoder's exception is the detail of a clear error.
        if (e.getKind().getHttpStatus() >= 500
            || INTERNAL_ERROR
                .matcher(e.getMessage().split("corrupt or truncated: ", 2)[0])
                .find()) {
          unclearErrors.add("%.300s for %s".formatted(e.getMessage(), description));
        }
      }
      assertThat(nodes).as("%s", description).allMatch(ProcessHandle::isAlive);
    }
    assertThat(unclearErrors).isEmpty();
    assertThat(resultCount).isGreaterThanOrEqualTo(seedCount / 100);
  }
}
