package io.willow.sql.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.sql.statement.SqlPlanner;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongScriptTest {
  @ParameterizedTest
  @CsvSource({"true, 'At line 3001, column 3'", "false, 'At line 1, column 78013'"})
  void jobsAreShortAndReportTheirPositionInTheScript(
      boolean hasLineBreaks, String expectedPosition) {
    String statement = "INSERT INTO t VALUES (1);" + (hasLineBreaks ? "\n" : " ");
    List<Script.Job> jobs =
        Script.splitJobs("SET a = 1;" + statement.repeat(3_000) + "  SELEKT 1", Map.of());

    assertThat(jobs.stream().map(job -> job.sql().length()))
        .hasSize(3_001)
        .allMatch(length -> length < 100);
    assertThat(SqlPlanner.summarizeStatement(jobs.get(2_000).sql(), Map.of()).target())
        .isEqualTo("t");
    assertThatThrownBy(() -> SqlPlanner.summarizeStatement(jobs.getLast().sql(), Map.of()))
        .hasMessageContaining(expectedPosition);
  }

  @Test
  void multiInsertIsNotCopiedBeyondTheLimit() {
    String sql =
        "FROM (SELECT '" + "x".repeat(3_000_000) + "')" + " INSERT INTO t SELECT *".repeat(40_000);

    assertThat(Script.splitJobs(sql, Map.of()).size()).isOne();
  }
}
