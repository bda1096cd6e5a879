package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createLong;

import io.willow.columnar.DataType;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.MetadataColumns;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SortKey;
import java.util.List;
import org.apache.calcite.sql.SqlCall;

/**
 * Binds {@code rand} and {@code uuid}. A rerun task must reproduce their values in any row order,
 * so they hash a seed and either the row's position in its file, or its content and its number
 * among identical rows. {@code monotonically_increasing_id} numbers all rows.
 */
final class RandomFunctions {
  private RandomFunctions() {}

  static Expression bindCall(SqlCall call, ExpressionBinder binder) {
    String name = FunctionCalls.getName(call);
    boolean isRowId = name.equals("monotonically_increasing_id");
    boolean isUuid = name.equals("uuid");
    Errors.checkArgumentCount(name, call.getOperandList(), 0, isUuid || isRowId ? 0 : 1);
    Environment environment = binder.environment;
    long seed =
        call.operandCount() == 1
            ? FunctionCalls.requireConstantLong(binder.bindOperand(call.operand(0)))
            : (environment.context().getStartTime().toEpochMilli() << 22)
                + environment.source().getFirstToken(call).offset();
    Relation input = binder.getRelation();
    ScalarFunction function = isUuid ? ScalarFunction.SEEDED_UUID : ScalarFunction.SEEDED_RANDOM;
    // A row's position is fixed for one job, but a given seed must also survive a rewritten table.
    if (!isRowId && call.operandCount() == 0 && ScanMetadata.isAvailable(input)) {
      return createCall(
          function,
          createLong(seed),
          ScanMetadata.bindColumn(MetadataColumns.FILE_NAME, binder),
          ScanMetadata.bindColumn(MetadataColumns.ROW_ID, binder));
    }
    ColumnReference copyNumber = environment.allocator().createColumn(DataType.BIGINT);
    // Ordering by all columns gives each reader of a view the same ids, whichever columns it reads.
    List<SortKey> order =
        isRowId ? Lists.map(input.columns(), SortKey::createAscending) : List.of();
    binder.setRelation(
        Relation.Window.createRowNumber(
            input, isRowId ? List.of() : input.columns(), order, copyNumber));
    if (isRowId) {
      return Arithmetic.createOperation(ScalarFunction.SUBTRACT, copyNumber, createLong(1));
    }
    return createCall(
        function, Lists.<Expression>concat(List.of(createLong(seed), copyNumber), input.columns()));
  }
}
