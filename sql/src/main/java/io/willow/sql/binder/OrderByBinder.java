package io.willow.sql.binder;

import io.willow.plan.Expression;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.SortKey;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;

/** Binds ORDER BY items, which may give names or positions of {@code outputs}, or ALL of them. */
record OrderByBinder(ExpressionBinder binder, List<NamedColumn> outputs) {
  List<SortKey> bindItems(List<SqlNode> items) {
    return items.stream()
        .flatMap(item -> binder.environment.locateErrors(item, () -> bindSortKeys(item)).stream())
        .toList();
  }

  private List<SortKey> bindSortKeys(SqlNode item) {
    SqlKind kind = item.getKind();
    if (kind == SqlKind.DESCENDING || kind == SqlKind.NULLS_FIRST || kind == SqlKind.NULLS_LAST) {
      return Lists.map(
          bindSortKeys(((SqlCall) item).operand(0)),
          key ->
              new SortKey(
                  key.column(),
                  key.descending() || kind == SqlKind.DESCENDING,
                  kind == SqlKind.NULLS_FIRST));
    }
    List<Expression> values =
        switch (item) {
          case SqlNumericLiteral position when !outputs.isEmpty() ->
              List.of(selectByPosition(outputs, position).value());
          case SqlIdentifier _ when !outputs.isEmpty() && new Scope(outputs).isAllKeyword(item) ->
              Lists.map(outputs, NamedColumn::value);
          case SqlIdentifier name when name.isSimple() ->
              List.of(
                  new Scope(outputs)
                      .findColumn(name.names)
                      .orElseGet(() -> binder.bindExpression(item)));
          default -> List.of(binder.bindExpression(item));
        };
    return Lists.map(values, value -> SortKey.createAscending(binder.assignColumn(value)));
  }

  static <T> T selectByPosition(List<T> items, SqlNumericLiteral literal) {
    int position = literal.intValue(true);
    if (position < 1 || position > items.size()) {
      throw Errors.createInvalid(
          "Position " + position + " is not in the select list of " + items.size() + " columns");
    }
    return items.get(position - 1);
  }
}
