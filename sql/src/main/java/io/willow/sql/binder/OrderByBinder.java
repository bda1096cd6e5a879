package io.willow.sql.binder;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.SortKey;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.SortItem;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds ORDER BY items, which may give names or positions of {@code outputs}, or ALL of them. */
record OrderByBinder(ExpressionBinder binder, List<NamedColumn> outputs) {
  List<SortKey> bindItems(List<SortItem> items) {
    return bindItems(items, UnaryOperator.identity());
  }

  /** Sorts by the result of {@code mapper} for each item's value. */
  List<SortKey> bindItems(List<SortItem> items, UnaryOperator<Expression> mapper) {
    List<SortKey> keys = new ArrayList<>();
    for (SortItem item : items) {
      for (ColumnReference column :
          binder.environment.locateErrors(
              item.key(),
              () -> Lists.map(bindValues(item.key()), mapper.andThen(binder::assignKey)))) {
        keys.add(new SortKey(column, item.descending(), item.nullsFirst()));
      }
    }
    return keys;
  }

  private List<Expression> bindValues(ExpressionNode key) {
    Scope scope = new Scope(outputs);
    if (!outputs.isEmpty() && findPosition(key) instanceof Integer position) {
      return List.of(selectByPosition(outputs, position).value());
    }
    if (!outputs.isEmpty() && scope.isAllKeyword(key)) {
      return Lists.map(outputs, NamedColumn::value);
    }
    return List.of(
        key instanceof ColumnName name && name.isSimple()
            ? scope.findColumn(name.parts()).orElseGet(() -> binder.bindExpression(key))
            : binder.bindExpression(key));
  }

  /** Only a literal of type INT is a position. */
  static @Nullable Integer findPosition(ExpressionNode key) {
    return key instanceof Constant(_, Literal(Integer position, DataType type))
            && type.equals(DataType.INTEGER)
        ? position
        : null;
  }

  static <T> T selectByPosition(List<T> items, int position) {
    if (position < 1 || position > items.size()) {
      throw Errors.createInvalid(
          "Position " + position + " is not in the select list of " + items.size() + " columns");
    }
    return items.get(position - 1);
  }
}
