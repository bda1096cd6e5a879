package io.willow.coordinator.planning;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlanningContext;
import io.willow.sql.StatementSummary;
import java.util.Map;

/** Parses and plans statements. */
public final class SqlPlanner {
  private SqlPlanner() {}

  public static StatementSummary summarizeStatement(String sql, Map<String, String> parameters) {
    throw new WillowException(ErrorCode.UNSUPPORTED, "SQL planning is not implemented yet");
  }

  public static PlannedStatement planStatement(String sql, PlanningContext context) {
    throw new WillowException(ErrorCode.UNSUPPORTED, "SQL planning is not implemented yet");
  }
}
