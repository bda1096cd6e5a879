package io.willow.sql.binder;

import io.willow.plan.expression.Expression;
import io.willow.sql.logical.Expressions;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.Operator;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A GROUP BY expression. As in Spark, {@code s}, {@code CAST(s AS STRING)} and each alias of {@code
 * s} are different keys of grouping sets, but {@code m.k} and {@code m['k']} are one.
 *
 * @param item the expression of the select list, if the key is its alias or its position
 * @param foldCount the number of operations that binding has removed from {@code value}
 * @param nullName the name of an untyped NULL, which has no column of its own; else empty
 */
record GroupingKey(
    Expression value, @Nullable ExpressionNode item, int foldCount, String nullName) {
  static GroupingKey create(ExpressionNode node, Expression value, ExpressionBinder binder) {
    return node instanceof ColumnName name
        ? createForColumn(new NamedColumn("", name.parts().getLast(), value))
        : new GroupingKey(value, null, countFolds(node, binder), "");
  }

  static GroupingKey createForColumn(NamedColumn column) {
    boolean isUntyped = column.value().equals(Expressions.UNTYPED_NULL);
    return new GroupingKey(
        column.value(), null, 0, isUntyped ? column.name().toLowerCase(Locale.ROOT) : "");
  }

  /** A constant matches no expression, so that equal literals stay constants. */
  static GroupingKey createForItem(ExpressionNode item, Expression value, ExpressionBinder binder) {
    boolean isConstant = Expressions.findColumns(value).isEmpty();
    return new GroupingKey(
        value, item, isConstant ? Integer.MAX_VALUE : countFolds(item, binder), "");
  }

  GroupingKey stripAlias() {
    return new GroupingKey(value, null, foldCount, nullName);
  }

  /** Equal for the spellings of one key. */
  GroupingKey toCanonicalForm() {
    return new GroupingKey(CanonicalForm.create(value), item, foldCount, nullName);
  }

  /** Compares the columns first, because a canonical form is costly. */
  boolean isEquivalentTo(GroupingKey other) {
    return Expressions.findColumns(value).equals(Expressions.findColumns(other.value))
        && toCanonicalForm().equals(other.toCanonicalForm());
  }

  private static int countFolds(ExpressionNode key, ExpressionBinder binder) {
    return (int) key.streamOwnNodes().filter(node -> isFolded(node, binder)).count();
  }

  /**
   * Returns whether the bound {@code node} is an operation that Spark's analyzer keeps, but its
   * value lacks.
   */
  private static boolean isFolded(ExpressionNode node, ExpressionBinder binder) {
    Operator operator = node instanceof Operation operation ? operation.operator() : null;
    return !node.listChildren().isEmpty()
        && operator != Operator.UNARY_PLUS
        && binder.findValue(node) instanceof Expression value
        && (operator == Operator.BETWEEN
            || value instanceof Expression.Literal
            || binder.listOperandValues(node).contains(value));
  }
}
