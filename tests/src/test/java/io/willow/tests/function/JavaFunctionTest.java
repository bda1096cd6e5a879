package io.willow.tests.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.client.ClusterAddress;
import io.willow.tests.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Java functions on a cluster: their values, their positions in a query, and their isolation. */
class JavaFunctionTest {
  private static TestCluster cluster;
  private static Path jar;
  private static String definitions;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestCluster.start(
            Map.of("AWS_SECRET_ACCESS_KEY", "example-secret", "TZ", "America/Los_Angeles"),
            "--coordinators=1",
            "--workers=1",
            "--worker-memory=1g",
            "--worker-cores=2",
            "--allow-user-code");
    jar = ExampleJar.buildJar(cluster.getFilesDirectory().resolve("example.jar"), "1");
    definitions =
        ExampleJar.defineFunctions(
            jar,
            "Shout",
            "Length",
            "StrictLength",
            "Describe",
            "Identity",
            "Words",
            "Trailer",
            "Draw",
            "RareDraw",
            "RowSequence",
            "KeyRank",
            "BufferedText",
            "Spell",
            "FillDisk",
            "FormatTime",
            "Pid",
            "Attempt");
    cluster.queryRows(
        "CREATE TABLE t AS SELECT id, if(id % 7 = 0, NULL, repeat('ab ', id % 5)) AS s FROM range(20000)");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static List<List<String>> queryRows(String sql) {
    return cluster.queryRows(definitions + sql);
  }

  private static String queryValue(String sql) {
    return queryRows(sql).getFirst().getFirst();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id % 2 = 0",
        "tinyint(id - 9)",
        "smallint(-id)",
        "int(id)",
        "-id",
        "float(id - 9.5)",
        "(id - 9) / 3",
        "double('nan') * id",
        "CAST((id - 9) * 1e15 + 0.5 AS DECIMAL(38,18))",
        "concat(s, 'é😀', chr(id % 3))",
        "binary(s)",
        "date_add(DATE '1500-01-01', int(id * 9000))",
        "timestamp_micros((id - 15) * 300000000000007)",
        "make_dt_interval(int(id - 9), 1, 2, 3.5)",
        "make_ym_interval(int(id - 9), 5)",
        "array(float(id - 9), NULL)",
        "map(concat('k', chr(id % 3)), array(s), 'z', NULL)",
        "named_struct('a', -id / 7, 'b', array(named_struct('c', CAST(-id AS DECIMAL(38,18)), 'd', id > 3)))",
        "repeat('x', int(id * id * 5000))",
        "NULL",
        "'constant'"
      })
  void valueSurvivesTheRoundTrip(String value) {
    String query =
        "SET TIME ZONE 'America/Los_Angeles'; SELECT id, md5(string(%s)) FROM (SELECT id, if(id = 4, NULL, %s) AS v FROM t WHERE id < 30) ORDER BY id";

    assertThat(queryRows(query.formatted("identity(v)", value)))
        .isEqualTo(queryRows(query.formatted("v", value)));
  }

  /** {@code strictlength} throws for NULL, and so does the undeclared {@code length}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(CASE WHEN s IS NULL THEN -1 WHEN $f(s) > 3 THEN $f(s || s) ELSE $f(s) END) FROM t",
        "SELECT count(*) FROM t WHERE s IS NOT NULL AND $f(s) = 6 AND id > 100",
        "SELECT count(*) FROM t WHERE s IS NULL OR $f(s) > 6",
        "SELECT sum(coalesce(if(s IS NULL, 0, NULL), $f(s))), sum(nvl2(s, $f(s), 5)) FROM t",
        "SELECT $f(s) AS n, count(*) FROM t WHERE s IS NOT NULL GROUP BY n ORDER BY n",
        "SELECT id FROM t ORDER BY $f(nvl(s, '')) DESC, id LIMIT 5",
        "SELECT sum(r) FROM (SELECT rank() OVER (PARTITION BY $f(nvl(s, '')) ORDER BY id) r FROM t)",
        "SELECT count(*), sum(b.id) FROM t a JOIN t b ON $f(nvl(a.s, '')) = b.id",
        "SELECT count(*) FROM t a JOIN t b ON a.id = b.id + 1 AND $f(concat_ws('', a.s, b.s)) > 9",
        "SELECT count(b.id) FROM t a LEFT JOIN t b ON a.id = b.id + 1 AND a.s IS NOT NULL AND $f(a.s) > b.id % 9",
        "SELECT count(*) FROM t WHERE id IN (SELECT $f(nvl(s, 'a')) FROM t)",
        "SELECT $f('abc'), transform(array(1, 2), x -> x + $f('ab'))",
        "SELECT sum(n) FROM (SELECT $f(nvl(s, '')) n FROM t UNION ALL SELECT $f('a') UNION ALL SELECT id FROM t)",
      })
  void callGivesTheRowsOfTheBuiltInFunction(String query) {
    List<List<String>> expected = cluster.queryRows(query.replace("$f", "length"));

    assertThat(queryRows(query.replace("$f", "strictlength"))).isEqualTo(expected);
    assertThat(queryRows(query.replace("$f", "length"))).isEqualTo(expected);
  }

  @Test
  void sparkFunctionGetsScalaCollectionsAndRows() {
    assertThat(
            queryValue(
                "SELECT describe(array(1, 2), map('k', 3L), named_struct('a', 1, 'b', 'x'))"))
        .isEqualTo("[\"1+2\",\"3\",\"x\"]");
  }

  @Test
  void tableFunctionGeneratesRows() {
    assertThat(queryRows("SELECT words('a bc')"))
        .containsExactly(List.of("a", "1"), List.of("bc", "2"));
    assertThat(queryRows("SELECT size FROM words('abc')")).containsExactly(List.of("3"));
    String query = "SELECT count(*), count(w) FROM t LATERAL VIEW %s v AS %s WHERE s IS NOT NULL";
    for (String outer : List.of("", "OUTER ")) {
      assertThat(queryRows(query.formatted(outer + "words(nvl(s, ''))", "w, n")))
          .isEqualTo(
              queryRows(query.formatted(outer + "explode(array_remove(split(s, ' '), ''))", "w")));
    }
  }

  @Test
  void readersOfANondeterministicResultAgree() {
    assertThat(
            queryRows(
                "WITH d AS (SELECT id, s, draw(id) AS r FROM t) SELECT count(*), count_if(a.r <> b.r), count(DISTINCT a.r) > 1000 FROM d a JOIN d b ON a.id = b.id WHERE b.id < 10000"))
        .containsExactly(List.of("10000", "0", "true"));
    assertThat(
            queryValue("SELECT min(r) >= 500000 FROM (SELECT draw(0) r FROM t) WHERE r >= 500000"))
        .isEqualTo("true");
  }

  @Test
  void everyRowIsEvaluatedEvenIfEqualArgumentsHaveGivenEqualResults() {
    assertThat(queryValue("SELECT count(DISTINCT raredraw(id DIV 19990)) FROM t")).isEqualTo("11");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(keyrank(k)) FROM (SELECT id % 10 AS k, id FROM t DISTRIBUTE BY k SORT BY k, id)",
        "SELECT id FROM (SELECT id % 10 AS k, id FROM t CLUSTER BY k) WHERE keyrank(k) <= 3",
        "WITH s AS (SELECT id % 10 AS k FROM t ORDER BY k) SELECT keyrank(k + 1) FROM s WHERE k > 2",
        "SELECT keyrank(k) FROM (SELECT id % 10 AS k FROM t ORDER BY k LIMIT 5000)",
        "SELECT keyrank(id) FROM (SELECT id FROM t DISTRIBUTE BY 1)",
        "SELECT keyrank(id) FROM (SELECT /*+ REPARTITION(id) */ id FROM t)",
        "SELECT keyrank(id) FROM (SELECT /*+ COALESCE(1) */ id FROM t)",
        "SELECT keyrank(id) FROM (SELECT /*+ BROADCAST(t), REBALANCE(8, id) */ DISTINCT id FROM t UNION ALL SELECT 1)",
        "WITH s AS (SELECT /*+ REPARTITION_BY_RANGE(4, id) */ id FROM t) SELECT keyrank(id) FROM s",
        "CREATE VIEW hinted AS SELECT /*+ REPARTITION(id) */ id FROM t; SELECT keyrank(id) FROM hinted",
        "CACHE TABLE c AS SELECT /*+ REPARTITION(id) */ id FROM t; SELECT keyrank(id) FROM c",
        "CREATE TEMPORARY VIEW v AS SELECT id % 10 AS k FROM t DISTRIBUTE BY k; SELECT keyrank(k) FROM v"
      })
  void functionWithStateIsRefusedOverOrderedRows(String query) {
    assertThatThrownBy(() -> queryRows(query))
        .hasMessageContaining("KeyRank may keep state across rows in its field lastKey");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(keyrank(id)) FROM (SELECT /*+ REPARTITION(16) */ id FROM t)",
        "SELECT max(r) FROM (SELECT /*+ REPARTITION(id) */ id, keyrank(id) AS r FROM t)",
        "SELECT max(keyrank(id)) FROM (SELECT id FROM (SELECT id FROM t DISTRIBUTE BY 1) GROUP BY id)"
      })
  void functionWithStateReadsRowsOfArbitraryPartitions(String query) {
    assertThat(queryValue(query)).isEqualTo("1");
  }

  @Test
  void statelessFunctionReadsOrderedRows() {
    String ordered = " FROM (SELECT id, 'a b' AS s FROM t DISTRIBUTE BY id % 10 SORT BY id)";

    assertThat(queryValue("SELECT sum(strictlength(s))" + ordered + " LATERAL VIEW words(s) w"))
        .isEqualTo("120000");
    assertThat(queryValue("SELECT bufferedtext(id) FROM t ORDER BY id DESC LIMIT 1"))
        .isEqualTo("#19999");
    assertThat(queryValue("SELECT max(bufferedtext(id))" + ordered)).isEqualTo("#9999");
    assertThat(queryValue("SELECT max(spell(id, id + 1))" + ordered)).isEqualTo("oddeven");
    assertThat(queryValue("SET willow.function.stateless=true; SELECT max(keyrank(id))" + ordered))
        .isEqualTo("1");
  }

  @Test
  @ExpectedToFail("A mutable object of a library may keep state")
  void functionWithADateFormatReadsOrderedRows() {
    String query = "SELECT max(FormatYear(id)) FROM (SELECT id FROM t ORDER BY id)";

    assertThat(cluster.queryRows(ExampleJar.defineFunctions(jar, "FormatYear") + query))
        .containsExactly(List.of("1970"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"FillForward", "RunningTotal", "LastValid", "IsFirst", "CountCalls"})
  void fieldThatOutlivesARowIsNoBuffer(String name) {
    String query = "SELECT " + name + "(id) FROM (SELECT id FROM t ORDER BY id)";

    assertThatThrownBy(() -> cluster.queryRows(ExampleJar.defineFunctions(jar, name) + query))
        .hasMessageContaining(name + " may keep state across rows in its field state");
  }

  @ParameterizedTest
  @CsvSource({
    "StaticCount, Helpers.callCount",
    "StaticSeen, Helpers.SEEN",
    "SingletonTotal, Total.sum"
  })
  void stateInAnotherClassIsRefusedOverOrderedRows(String name, String field) {
    String query = "SELECT " + name + "(id) FROM (SELECT id FROM t ORDER BY id)";

    assertThatThrownBy(() -> cluster.queryRows(ExampleJar.defineFunctions(jar, name) + query))
        .hasMessageContaining("may keep state across rows in its field Example$" + field);
  }

  @Test
  void statelessMethodOfAnotherClassReadsOrderedRows() {
    String query = "SELECT min(HelperCall(id)) FROM (SELECT id FROM t ORDER BY id)";

    assertThat(cluster.queryRows(ExampleJar.defineFunctions(jar, "HelperCall") + query))
        .containsExactly(List.of("-19999"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void temporaryFilesHaveALimit(boolean isDeleted) {
    assertThatThrownBy(
            () -> queryRows("SET willow.function.timeout=60s; SELECT filldisk(" + isDeleted + ")"))
        .hasMessageContaining("exceeded the limit of 1024 MB for its temporary files");
  }

  @Test
  void processHasTheHostsTimeZone() {
    assertThat(queryValue("SET TIME ZONE '+01:23'; SELECT formattime(timestamp_seconds(0))"))
        .isEqualTo("1969-12-31 16:00:00.0");
  }

  @Test
  void rowChangesCallFunctions() {
    queryRows("CREATE TABLE changed AS SELECT * FROM t WHERE id < 10");
    queryRows("UPDATE changed SET s = shout(s), id = id + 0 * draw(id) WHERE shout(s) = 'ab !'");

    assertThat(queryValue("SELECT sum(id) FROM changed WHERE s = 'ab !'")).isEqualTo("7");
    assertThatThrownBy(() -> queryRows("DELETE FROM changed WHERE draw(id) > 5"))
        .hasMessageContaining("not declared deterministic");
  }

  @Test
  void eachJobHasItsOwnProcess() {
    assertThat(IntStream.range(0, 3).mapToObj(_ -> queryValue("SELECT pid()")))
        .doesNotHaveDuplicates();
  }

  @Test
  void eachJobReadsThePresentJar() throws IOException {
    Path replaced = ExampleJar.buildJar(cluster.getFilesDirectory().resolve("replaced.jar"), "1");
    cluster.queryRows(
        "CREATE FUNCTION jar_version AS 'Example$Version' USING JAR '" + replaced + "'");
    assertThat(cluster.queryRows("SELECT jar_version()")).containsExactly(List.of("1"));

    ExampleJar.buildJar(replaced, "2");
    assertThat(cluster.queryRows("SELECT jar_version()")).containsExactly(List.of("2"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          CREATE TEMPORARY FUNCTION f AS 'a.Missing'; SELECT f(1) => a.Missing is in none of the jars
          CREATE TEMPORARY FUNCTION f AS 'java.lang.String'; SELECT f(1) => is none of Hive's UDF
          CREATE TEMPORARY FUNCTION f AS 'org.apache.hadoop.hive.ql.udf.generic.GenericUDAFSum'; SELECT f(DISTINCT id) FROM t => GenericUDAFSum is a user-defined aggregate function
          SELECT rowsequence() => RowSequence is declared stateful
          ADD JAR /etc/passwd; SELECT shout('a') => allowed path
          SELECT shout(1, 2) => No matching method
          SELECT length('a', 'b') => A UDF1 cannot take 2 arguments
          SELECT 1 + words('a') => words is allowed only as a select item
          SELECT trailer('a') => forwards rows in close()
          SET willow.function.memory=lots; SELECT shout('a') => expected a value such as 512m
          SET willow.function.memory=8g; SELECT shout('a') => --worker-memory
          """)
  void refusalNamesItsCause(String sql, String cause) {
    assertThatThrownBy(() -> queryRows(sql)).hasMessageContaining(cause);
  }

  @Test
  void functionReachesNeitherTheClusterNorItsCredentials() throws IOException {
    long workerPid = cluster.listProcesses("worker").getFirst().pid();
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      for (List<Object> attempt :
          List.<List<Object>>of(
              List.of("read", cluster.getDirectory().resolve(ClusterAddress.TOKEN_FILE)),
              List.of("list", cluster.getDirectory()),
              List.of("read", "/proc/" + workerPid + "/environ"),
              List.of("write", cluster.getFilesDirectory().resolve("written")),
              List.of("connect", server.getLocalPort()),
              List.of("spawn", ""))) {
        assertThat(queryValue("SELECT attempt('%s', '%s')".formatted(attempt.toArray())))
            .as(attempt.toString())
            .isEqualTo("denied");
      }
    }
    assertThat(queryValue("SELECT attempt('environment', '')"))
        .contains("TMPDIR")
        .doesNotContain("example-secret");
    assertThat(queryValue("SELECT attempt('temporary', 'text')")).isEqualTo("text");
  }

  @Test
  @ExpectedToFail("Landlock does not cover stat")
  void functionCannotLearnTheSizeOfAnUnreadableFile() {
    Path token = cluster.getDirectory().resolve(ClusterAddress.TOKEN_FILE);

    assertThat(queryValue("SELECT attempt('size', '%s')".formatted(token))).isEqualTo("denied");
  }

  /** A sample may hit one attempt, but not all. */
  @Test
  @ExpectedToFail("The size of temporary files is only sampled")
  void temporaryFilesNeverExceedTheirLimit() {
    for (int attempt = 0; attempt < 5; attempt++) {
      assertThatThrownBy(() -> queryValue("SELECT attempt('extend', '%d')".formatted(2L << 30)))
          .hasMessageContaining("temporary files");
    }
  }
}
