package io.willow.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.api.JobState;
import io.willow.api.QueryRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.math.BigDecimal;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.ServiceLoader;
import java.util.TimeZone;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import sqlline.SqlLine;

class JdbcTest {
  private static final Instant BERLIN_NOON = Instant.parse("2026-03-01T11:00:00Z");

  private final TestCluster cluster = TestCluster.getShared();
  private final String url = "jdbc:willow:" + cluster.getDirectory();

  @Test
  void valuesKeepTheirTypesAndPrecision() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        PreparedStatement statement =
            connection.prepareStatement(
                """
                SELECT 9223372036854775807 AS id, CAST(12.50 AS DECIMAL(30, 2)) AS amount, DATE '2026-03-01' AS day,
                    TIMESTAMP '2026-03-01 01:02:03.456789' AS moment, CAST(NULL AS INT) AS missing,
                    CAST('NaN' AS DOUBLE) AS ratio, X'00FF' AS payload, TRUE AS flag
                """);
        ResultSet result = statement.executeQuery()) {
      assertThat(result.next()).isTrue();
      assertThat(result.getObject("ID")).isEqualTo(Long.MAX_VALUE);
      assertThatThrownBy(() -> result.getInt("id")).isInstanceOf(SQLDataException.class);
      assertThat(result.getObject("amount")).isEqualTo(new BigDecimal("12.50"));
      assertThat(result.getMetaData().getPrecision(2)).isEqualTo(30);
      assertThat(result.getObject("day", LocalDate.class)).isEqualTo("2026-03-01");
      assertThat(result.getObject("moment"))
          .isEqualTo(Timestamp.from(Instant.parse("2026-03-01T01:02:03.456789Z")));
      assertThat(result.getInt("missing")).isZero();
      assertThat(result.wasNull()).isTrue();
      assertThat(result.getDouble("ratio")).isNaN();
      assertThat(result.getBytes("payload")).containsExactly(0, -1);
      assertThat(result.getBoolean("flag")).isTrue();
      assertThat(result.next()).isFalse();
    }
  }

  @Test
  void timestampsDoNotShiftInANewYorkJvm() throws SQLException {
    TimeZone original = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
    try (Connection connection = DriverManager.getConnection(url);
        ResultSet result =
            connection
                .createStatement()
                .executeQuery(
                    "SELECT TIMESTAMP '2026-03-08 02:30:00', TIMESTAMP_NTZ '2026-03-08 02:30:00', DATE '0001-01-01', 'AP8='")) {
      result.next();
      Instant instant = Instant.parse("2026-03-08T02:30:00Z");
      LocalDateTime local = LocalDateTime.parse("2026-03-08T02:30");
      assertThat(result.getTimestamp(1).toInstant()).isEqualTo(instant);
      assertThat(result.getObject(1, LocalDateTime.class)).isEqualTo(local);
      assertThat(result.getObject(2)).isEqualTo(local);
      assertThat(
              result.getTimestamp(2, Calendar.getInstance(TimeZone.getTimeZone("UTC"))).toInstant())
          .isEqualTo(instant);
      assertThatThrownBy(() -> result.getTimestamp(2))
          .hasMessageContaining("does not exist in the time zone America/New_York");
      assertThat(result.getDate(2)).hasToString("2026-03-08");
      assertThat(result.getDate(3)).hasToString("0001-01-01");
      assertThat(result.getBytes(4)).asString(UTF_8).isEqualTo("AP8=");
    } finally {
      TimeZone.setDefault(original);
    }
  }

  @Test
  void instantIsExactWhileTheSessionZoneSetsItsClocksBack() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("SET TIME ZONE 'America/New_York'");
      ResultSet result =
          statement.executeQuery(
              "SELECT TIMESTAMP '2026-11-01 05:30:00Z', TIMESTAMP '2026-11-01 06:30:00Z'");
      result.next();
      assertThat(List.of(result.getString(1), result.getString(2)))
          .containsOnly("2026-11-01 01:30:00");
      assertThat(result.getObject(1, OffsetDateTime.class)).hasToString("2026-11-01T01:30-04:00");
      assertThat(result.getTimestamp(2).toInstant()).isEqualTo("2026-11-01T06:30:00Z");
    }
  }

  @Test
  void parametersKeepTheirValuesAndTypes() throws SQLException {
    List<Object> values =
        List.of(
            "it's \\' ${x} :y ? -- \n;",
            "",
            Integer.MIN_VALUE,
            Long.MIN_VALUE,
            0.1f,
            Double.NaN,
            true,
            new BigDecimal("-12.50"),
            new byte[] {0, -1},
            java.sql.Date.valueOf("1500-03-01"),
            Timestamp.from(Instant.parse("2026-11-01T06:30:00.000001Z")),
            LocalDateTime.parse("2026-03-08T02:30"));
    try (Connection connection = DriverManager.getConnection(url);
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT ?, '\\'?' AS `?` /* ? /* ? */ ? */, 1-? -- ?\nLIMIT ?")) {
      statement.setInt(2, -1);
      statement.setInt(3, 1);
      assertThatThrownBy(statement::executeQuery).hasMessage("parameter 1 has no value");
      for (Object value : values) {
        statement.setObject(1, value);
        ResultSet result = statement.executeQuery();
        result.next();
        assertThat(result.getObject(1)).isEqualTo(value);
        assertThat(result.getInt(3)).isEqualTo(2);
      }
    }
  }

  @Test
  void sessionLastsUntilItsConnectionCloses() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Connection other = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("USE jdbc_sales");
      statement.execute("SET factor = 7");
      statement.execute("CREATE TABLE orders (id INT, region STRING)");
      PreparedStatement insert = connection.prepareStatement("INSERT INTO orders VALUES (?, ?)");
      for (int id = 5; id <= 6; id++) {
        insert.setInt(1, id);
        insert.setString(2, "region " + id);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(2);
      PreparedStatement view =
          connection.prepareStatement(
              "CREATE TEMPORARY VIEW recent AS SELECT id * ${factor} AS total FROM jdbc_sales.orders WHERE id > ?");
      view.setInt(1, 5);
      view.execute();
      assertThatThrownBy(() -> statement.execute("SET spark.sql.caseSensitive = maybe"))
          .hasMessageContaining("caseSensitive");

      ResultSet result = statement.executeQuery("SELECT total FROM recent");
      result.next();
      assertThat(result.getInt(1)).isEqualTo(42);
      assertThat(connection.getSchema()).isEqualTo("jdbc_sales");
      assertThatThrownBy(() -> other.createStatement().execute("SELECT * FROM recent"))
          .hasMessageContaining("recent");
    }
  }

  @Test
  void timeoutCancelsQueriesAndWrites() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      for (String prefix : List.of("", "CREATE TABLE jdbc_endless AS ")) {
        assertThatThrownBy(() -> statement.execute(prefix + TestCluster.ENDLESS_QUERY))
            .isInstanceOf(SQLTimeoutException.class);
      }
      assertThat(cluster.getClient().getJob("jdbc_endless").status().state())
          .isEqualTo(JobState.CANCELLED);
      assertThat(connection.isValid(0)).isTrue();
    }
  }

  @Test
  void driverJarStandsAloneAndTargetsJava17() throws Exception {
    Path jar = TestCluster.HOME.resolve("target/lib/willow-jdbc/willow-jdbc.jar");
    try (JarFile file = new JarFile(jar.toFile())) {
      for (JarEntry entry :
          file.stream().filter(candidate -> candidate.getName().endsWith(".class")).toList()) {
        assertThat(entry.getName()).startsWith("io/willow/");
        assertThat(ClassFile.of().parse(file.getInputStream(entry).readAllBytes()).majorVersion())
            .isLessThanOrEqualTo(ClassFile.JAVA_17_VERSION);
      }
    }
    try (URLClassLoader loader =
            new URLClassLoader(
                new URL[] {jar.toUri().toURL()}, ClassLoader.getPlatformClassLoader());
        Connection connection =
            ServiceLoader.load(Driver.class, loader)
                .findFirst()
                .orElseThrow()
                .connect(url, new Properties());
        ResultSet result = connection.createStatement().executeQuery("SELECT array(42)")) {
      result.next();
      assertThat(result.getString(1)).isEqualTo("[42]");
    }
  }

  @Test
  void errorsNameTheirCause() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      assertThatThrownBy(() -> statement.execute("SELECT * FROM jdbc_absent"))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("jdbc_absent");
    }
  }

  @Test
  void sqlLineListsTablesAndReadsRows() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    SqlLine sqlLine = new SqlLine();
    sqlLine.setOutputStream(output);
    sqlLine.setErrorStream(output);
    String[] arguments = {
      "-u",
      url,
      "-n",
      "",
      "-p",
      "",
      "--outputformat=csv",
      "-e",
      "CREATE TABLE jdbc_answer AS SELECT 6 * 7 AS answer",
      "-e",
      "!tables",
      "-e",
      "!columns jdbc_answer",
      "-e",
      "SELECT * FROM jdbc_answer"
    };
    assertThat(sqlLine.begin(arguments, InputStream.nullInputStream(), false))
        .as(() -> output.toString(UTF_8))
        .isEqualTo(SqlLine.Status.OK);
    assertThat(output.toString(UTF_8))
        .contains("'jdbc_answer','TABLE'", "'answer','4','INTEGER'", "'42'")
        .doesNotContain("Error");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TIMESTAMP", "TIMESTAMP_NTZ"})
  void timestampParameterMeansWhatTheGetterReturned(String type) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      connection.setSchema("jdbc_" + type);
      connection.createStatement().execute("CREATE TABLE events (time " + type + ")");
      for (String sql :
          List.of(
              "INSERT INTO events VALUES (NULL)",
              "UPDATE events SET time = ?",
              "INSERT INTO events SELECT ?",
              "INSERT INTO events VALUES (?)",
              "INSERT INTO events VALUES (?), (?)")) {
        prepareWithTimestamps(connection, sql).execute();
      }
      ResultSet result =
          prepareWithTimestamps(
                  connection,
                  "SELECT count(*), max(time) FROM events WHERE time = ? AND time IN (?, ?) AND time BETWEEN ? AND ?")
              .executeQuery();
      result.next();
      assertThat(result.getInt(1)).isEqualTo(5);
      assertThat(result.getTimestamp(2, createBerlinCalendar()).toInstant()).isEqualTo(BERLIN_NOON);
    }
  }

  @Test
  void timestampParameterInASubqueryKeepsItsLocalTime() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      ResultSet result =
          prepareWithTimestamps(
                  connection,
                  "SELECT time = TIMESTAMP_NTZ '2026-03-01 12:00:00' FROM (SELECT max(?) AS time)")
              .executeQuery();
      result.next();
      assertThat(result.getBoolean(1)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TIMESTAMP", "TIMESTAMP_NTZ"})
  void valueThatDerivesFromATimestampParameterSelectsTheRowThatWasWritten(String type)
      throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      connection.setSchema("jdbc_derived_" + type);
      connection.createStatement().execute("CREATE TABLE events (id INT, time " + type + ")");
      for (String sql :
          List.of(
              "INSERT INTO events VALUES (1, ?), (2, ? - INTERVAL 1 HOUR), (3, current_timestamp())",
              "MERGE INTO events USING (SELECT 4 AS id, ? + INTERVAL 1 HOUR AS time) s ON events.id = s.id WHEN NOT MATCHED THEN INSERT *")) {
        prepareWithTimestamps(connection, sql).execute();
      }
      for (String condition :
          List.of(
              "time = ?",
              "time = (SELECT ?)",
              "time IN (SELECT max(?))",
              "time IN (SELECT * FROM VALUES (?), (?))",
              "time IN (SELECT ? UNION SELECT ?)",
              "time IN (SELECT explode(array(?, ?)))",
              "time IN (SELECT first(?) OVER (ORDER BY 1))",
              "EXISTS (WITH b AS (SELECT ? AS low, ? AS high) SELECT 1 FROM b WHERE low = high AND time = low)",
              "time + INTERVAL 1 DAY = ? + INTERVAL 1 DAY",
              "time = date_trunc('hour', ?)",
              "time = timestampadd(HOUR, 0, ?)",
              "time - ? = INTERVAL 0 SECONDS",
              "time = CAST(? AS TIMESTAMP)",
              "time = coalesce(?, current_timestamp())",
              "(1, time) = (1, ?)",
              "array_contains(array(?, ?), time)",
              "time = ? + INTERVAL 0 HOURS AND to_date(time) > DATE '2000-01-01'")) {
        ResultSet result =
            prepareWithTimestamps(
                    connection,
                    "SELECT sum(id), count(*), max(time) FROM events WHERE " + condition)
                .executeQuery();
        result.next();
        assertThat(List.of(result.getInt(1), result.getInt(2))).as(condition).containsOnly(1);
        assertThat(result.getTimestamp(3, createBerlinCalendar()).toInstant())
            .isEqualTo(BERLIN_NOON);
      }
      prepareWithTimestamps(connection, "DELETE FROM events WHERE time <= (SELECT ?)").execute();
      ResultSet result = connection.createStatement().executeQuery("SELECT sum(id) FROM events");
      result.next();
      assertThat(result.getInt(1)).isEqualTo(3 + 4);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT unix_seconds(x) = 1772362800 AND to_date(x) = DATE '2026-03-01' FROM (SELECT ? AS x)",
        "SELECT unix_seconds(a) = 1772362800 AND b = TIMESTAMP_NTZ '2026-03-01 12:00:00' FROM (SELECT ? AS a, ? AS b)",
        "SELECT x > DATE '2020-01-01' AND x = '2026-03-01 11:00:00' FROM (SELECT ? AS x)",
        "SELECT x > DATE '2020-01-01' AND x = TIMESTAMP '2026-03-01 11:00:00Z' FROM (SELECT ? AS x)",
        "SELECT x > DATE '2020-01-01' AND x LIKE '%11:00:00' FROM (SELECT ? AS x)",
        "SELECT x > DATE '2020-01-01' AND split(x, ' ')[1] = '11:00:00' FROM (SELECT ? AS x)",
        "SELECT x > DATE '2020-01-01' AND hour(x) = 11 FROM (SELECT ? AS x)",
        "SELECT x > DATE '2020-01-01' AND to_json(struct(*)) LIKE '%T11:00%' FROM (SELECT ? AS x)",
        "SELECT x > DATE '2020-01-01' AND exists(array(x), t -> hour(t) = 11) FROM (SELECT ? AS x)",
        "SELECT to_date(time) = to_date(? - INTERVAL 12 HOURS) FROM (SELECT timestamp_seconds(1772319600 + id) AS time FROM range(1))",
        "SELECT ? BETWEEN DATE '2020-01-01' AND TIMESTAMP '2026-03-01 11:30:00Z'",
        "SELECT unix_seconds(coalesce(?, current_date())) = 1772362800",
        "SELECT CAST(? - INTERVAL 12 HOURS AS DATE) = DATE '2026-03-01'",
        "SELECT ? - INTERVAL 12 HOURS = DATE '2026-03-01'"
      })
  void localUseOfATimestampParameterShiftsNoOtherUse(String query) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      ResultSet result = prepareWithTimestamps(connection, query).executeQuery();
      result.next();
      assertThat(result.getBoolean(1)).isTrue();
    }
  }

  @Test
  void dateUseOfATimestampParameterShiftsNoOtherStoredValue() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      connection.setSchema("jdbc_date_use");
      for (String sql :
          List.of(
              "CREATE TABLE aliased AS SELECT ? AS time, to_date(time) AS day",
              "CREATE TABLE epochs (epoch BIGINT, day DATE)",
              "INSERT INTO epochs SELECT unix_timestamp(x), x FROM (SELECT ? AS x)",
              "CREATE TABLE nested AS SELECT named_struct('t', ?) AS fields, to_date(fields.t) AS day",
              "CREATE TABLE texts (day DATE, text STRING)",
              "INSERT INTO texts SELECT x, x FROM (SELECT ? AS x)",
              "CREATE TABLE days (day DATE)",
              "INSERT INTO days SELECT ? - INTERVAL 12 HOURS FROM range(1)")) {
        prepareWithTimestamps(connection, sql).execute();
      }
      ResultSet result =
          connection
              .createStatement()
              .executeQuery(
                  "SELECT epoch, unix_timestamp(time), string(days.day), unix_timestamp(fields.t), unix_timestamp(text) FROM aliased, epochs, days, nested, texts");
      result.next();
      assertThat(
              List.of(result.getLong(1), result.getLong(2), result.getLong(4), result.getLong(5)))
          .containsOnly(BERLIN_NOON.getEpochSecond());
      assertThat(result.getString(3)).isEqualTo("2026-03-01");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x = DATE '2026-03-01'",
        "x = day",
        "to_date(x) = day",
        "day BETWEEN x AND x + INTERVAL 1 MINUTE",
        "day IN (x, ?)",
        "day = (SELECT max(? - INTERVAL 12 HOURS))",
        "day IN (SELECT ? - INTERVAL 12 HOURS)",
        "day = coalesce(x, day)",
        "day = if(id = 0, ? - INTERVAL 12 HOURS, NULL)",
        "day = timestampadd(HOUR, id - 12, ?)"
      })
  void timestampParameterInASubqueryMeetsADateAtLocalMidnight(String condition)
      throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      ResultSet result =
          prepareWithTimestamps(
                  connection,
                  "SELECT "
                      + condition
                      + " FROM (SELECT id, ? - INTERVAL 12 HOURS AS x, DATE '2026-03-01' AS day FROM range(1))")
              .executeQuery();
      result.next();
      assertThat(result.getBoolean(1)).isTrue();
    }
  }

  @Test
  void timestampParameterWithTheSessionsOffsetSuitsBothTypes() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      connection
          .createStatement()
          .execute(
              "SET TIME ZONE 'Europe/Berlin'; CREATE TABLE jdbc_same_offset (instant TIMESTAMP, local TIMESTAMP_NTZ)");
      prepareWithTimestamps(
              connection, "INSERT INTO jdbc_same_offset SELECT x, x FROM (SELECT ? AS x)")
          .execute();
      ResultSet result = connection.createStatement().executeQuery("TABLE jdbc_same_offset");
      result.next();
      assertThat(result.getTimestamp(1).toInstant()).isEqualTo(BERLIN_NOON);
      assertThat(result.getTimestamp(2, createBerlinCalendar()).toInstant()).isEqualTo(BERLIN_NOON);
    }
  }

  @Test
  void timestampParameterThatMeetsBothTypesIsRefused() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      connection
          .createStatement()
          .execute("CREATE TABLE jdbc_both_types (instant TIMESTAMP, local TIMESTAMP_NTZ)");
      prepareWithTimestamps(connection, "INSERT INTO jdbc_both_types VALUES (?, ?)").execute();
      String query =
          "SELECT ?, local FROM jdbc_both_types, (SELECT ? AS time) WHERE local = time AND instant = ";
      assertThat(prepareWithTimestamps(connection, query + "?").executeQuery().next()).isTrue();
      assertThatThrownBy(prepareWithTimestamps(connection, query + "time")::executeQuery)
          .hasMessageContaining("is ambiguous");
    }
  }

  @ParameterizedTest
  @CsvSource({"TIMESTAMP, UTC", "TIMESTAMP, Japan", "TIMESTAMP_NTZ, Japan"})
  void timestampParameterNamesAPartition(String type, String zone) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      connection.setSchema("jdbc_partition_" + type + zone);
      for (String sql :
          List.of(
              "SET TIME ZONE '" + zone + "'",
              "CREATE TABLE hourly (id INT, time " + type + ") PARTITIONED BY (time)",
              "INSERT INTO hourly VALUES (1, ?)",
              "INSERT OVERWRITE hourly PARTITION (time = ?) VALUES (2)")) {
        prepareWithTimestamps(connection, sql).execute();
      }
      PreparedStatement insert =
          connection.prepareStatement("INSERT INTO hourly PARTITION (time = ?) VALUES (4)");
      insert.setObject(
          1, type.equals("TIMESTAMP") ? BERLIN_NOON : LocalDateTime.parse("2026-03-01T12:00"));
      insert.execute();
      ResultSet result =
          prepareWithTimestamps(connection, "SELECT sum(id) = 6 AND every(time = ?) FROM hourly")
              .executeQuery();
      result.next();
      assertThat(result.getBoolean(1)).isTrue();
    }
  }

  private static Calendar createBerlinCalendar() {
    return Calendar.getInstance(TimeZone.getTimeZone("Europe/Berlin"));
  }

  private static PreparedStatement prepareWithTimestamps(Connection connection, String sql)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 1; index <= sql.replaceAll("[^?]", "").length(); index++) {
      statement.setTimestamp(index, Timestamp.from(BERLIN_NOON), createBerlinCalendar());
    }
    return statement;
  }

  @Test
  void sessionKeepsVariablesAndFunctions() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("DECLARE rate INT; SET VAR rate = 3");
      statement.execute("DECLARE OR REPLACE rate = 7; SELECT rate");
      statement.execute("CREATE TEMPORARY FUNCTION twice(x INT) RETURNS INT RETURN x * 2");
      ResultSet result = statement.executeQuery("SELECT twice(rate)");
      result.next();
      assertThat(result.getInt(1)).isEqualTo(14);
    }
  }

  @Test
  void maintenanceStatementsHaveAnUpdateCount() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      assertThat(statement.executeUpdate("CREATE DATABASE jdbc_created")).isZero();
    }
  }

  @Test
  void repeatedSettingsDoNotGrowTheSession() {
    String statements = "";
    for (int index = 0; index < 5; index++) {
      statements =
          cluster
              .getClient()
              .resolveSession(
                  new QueryRequest(
                      "id", statements + "USE a; REFRESH TABLE t; SET x=" + index, Map.of()))
              .statements();
    }
    assertThat(statements).isEqualTo("USE a;SET x=4;");
  }

  @Test
  void scriptKeepsAConcurrentSessionChange() throws Exception {
    cluster.queryRows("CREATE TABLE jdbc_shared (v INT)");
    String blockerId =
        cluster.submitJobs(
            List.of(TestCluster.ENDLESS_QUERY + "; INSERT INTO jdbc_shared VALUES (1)"));
    try (Connection connection = DriverManager.getConnection(url);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<Boolean> insert =
          executor.submit(
              () ->
                  connection
                      .createStatement()
                      .execute("SET x=2; INSERT INTO jdbc_shared VALUES (${x})"));
      TestCluster.waitUntil(
          "the insert is queued",
          () -> !cluster.getClient().getJob("jdbc_shared").status().runId().equals(blockerId));
      connection.setSchema("archive");
      cluster.getClient().cancelRun(blockerId);
      insert.get();
      ResultSet result =
          connection.createStatement().executeQuery("SELECT current_database() || ${x}");
      result.next();
      assertThat(result.getString(1)).isEqualTo("archive2");
    }
  }

  @Test
  void cancelEndsABatchWhoseCurrentEntryHasNoJob() throws Exception {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      for (int index = 0; index < 200; index++) {
        statement.addBatch("SET x=1");
      }
      Future<int[]> batch = executor.submit(statement::executeBatch);
      while (!batch.isDone()) {
        statement.cancel();
        connection.isValid(0);
      }
      assertThatThrownBy(batch::get).hasMessageContaining("the batch was cancelled");
    }
  }

  @Test
  void metadataSelectsTablesByTheirDatabase() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      connection
          .createStatement()
          .execute("CREATE TABLE jdbc_same (a INT); CREATE TABLE jdbc_other.jdbc_same (b INT)");
      ResultSet columns =
          connection.getMetaData().getColumns(null, "jdbc_other", "jdbc_same", null);
      columns.next();
      assertThat(columns.getString("COLUMN_NAME")).isEqualTo("b");
      assertThat(columns.next()).isFalse();
    }
  }

  @Test
  void stringThatIsSetAsADecimalComparesAsANumber() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      PreparedStatement statement = connection.prepareStatement("SELECT ? < ?");
      statement.setObject(1, "9", Types.DECIMAL);
      statement.setObject(2, "10", Types.DECIMAL);
      ResultSet result = statement.executeQuery();
      result.next();
      assertThat(result.getBoolean(1)).isTrue();
    }
  }

  @Test
  void numericGettersConvertTheExactValue() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        ResultSet result =
            connection
                .createStatement()
                .executeQuery("SELECT float(1073741824), pow(2, 60), 1e300, '30d'")) {
      result.next();
      assertThat(result.getInt(1)).isEqualTo(1 << 30);
      assertThat(result.getDouble(1)).isEqualTo(1 << 30);
      assertThat(result.getLong(2)).isEqualTo(1L << 60);
      assertThatThrownBy(() -> result.getFloat(3)).isInstanceOf(SQLDataException.class);
      assertThatThrownBy(() -> result.getDouble(4)).isInstanceOf(SQLDataException.class);
    }
  }

  @Test
  void sessionZoneMayHaveAnHourOfOneDigit() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        ResultSet result =
            connection
                .createStatement()
                .executeQuery("SET TIME ZONE 'GMT+8:00'; SELECT timestamp_seconds(0)")) {
      result.next();
      assertThat(result.getString(1)).isEqualTo("1970-01-01 08:00:00");
    }
  }
}
