package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import java.util.Map;

/** Assigns the column ids of one statement. */
public final class ColumnAllocator {
  /** Bounds the plan of a statement whose CTEs or views expand exponentially. */
  private static final int MAX_COLUMN_COUNT = 1_000_000;

  private int columnCount;

  public ColumnReference createColumn(DataType type) {
    if (columnCount == MAX_COLUMN_COUNT) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The statement's plan has more than " + MAX_COLUMN_COUNT + " columns");
    }
    return new ColumnReference(columnCount++, type);
  }

  /** Returns {@code expression} if it is a column, or else its column in {@code assignments}. */
  public ColumnReference assignColumn(
      Expression expression, Map<ColumnReference, Expression> assignments) {
    if (expression instanceof ColumnReference column) {
      return column;
    }
    ColumnReference column = createColumn(expression.type());
    assignments.put(column, expression);
    return column;
  }
}
