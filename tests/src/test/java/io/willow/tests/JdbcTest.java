package io.willow.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDate;
import org.junit.jupiter.api.Test;
import sqlline.SqlLine;

class JdbcTest {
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
          .isEqualTo(Timestamp.valueOf("2026-03-01 01:02:03.456789"));
      assertThat(result.getInt("missing")).isZero();
      assertThat(result.wasNull()).isTrue();
      assertThat(result.getDouble("ratio")).isNaN();
      assertThat(result.getBytes("payload")).containsExactly(0, -1);
      assertThat(result.getBoolean("flag")).isTrue();
      assertThat(result.next()).isFalse();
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
}
