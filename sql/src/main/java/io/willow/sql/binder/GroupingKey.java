package io.willow.sql.binder;

import io.willow.plan.Expression;
import io.willow.sql.logical.Expressions;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.Operator;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A GROUP BY expression. As in Spark, grouping sets tell keys of equal value apart by how they are
 * written: {@code s}, {@code CAST(s AS STRING)} and each alias of {@code s} are different keys.
 *
 * @param item the expression of the select list, if the key is its alias or its position
 * @param nodeCount the size of the key's syntax tree, which folding and expansion do not change
 * @param nullName the name of an untyped NULL, which has no column of its own; else empty
 */
record GroupingKey(
    Expression value, @Nullable ExpressionNode item, int nodeCount, String nullName) {
  static GroupingKey create(ExpressionNode node, Expression value) {
    return node instanceof ColumnName name
        ? createForColumn(new NamedColumn("", name.parts().getLast(), value))
        : new GroupingKey(value, null, countNodes(node), "");
  }

  static GroupingKey createForColumn(NamedColumn column) {
    boolean isUntyped = column.value().equals(Expressions.UNTYPED_NULL);
    return new GroupingKey(
        column.value(), null, 1, isUntyped ? column.name().toLowerCase(Locale.ROOT) : "");
  }

  static GroupingKey createForItem(ExpressionNode item, Expression value) {
    return new GroupingKey(value, item, Integer.MAX_VALUE, "");
  }

  /** A constant matches no expression, so that equal literals stay constants. */
  GroupingKey stripAlias() {
    if (item == null) {
      return this;
    }
    return Expressions.findColumns(value).isEmpty()
        ? new GroupingKey(value, null, nodeCount, "")
        : create(item, value);
  }

  /** Returns whether {@code other} is this key, up to the order of commutative operands. */
  boolean isEquivalentTo(GroupingKey other) {
    return item == null
        && nodeCount == other.nodeCount
        && nullName.equals(other.nullName)
        && CanonicalForm.create(value).equals(CanonicalForm.create(other.value));
  }

  /** NOT does not count, because {@code NOT a > b} is the key {@code a <= b}. */
  static int countNodes(Node node) {
    return (node instanceof Operation operation && operation.operator() == Operator.NOT ? 0 : 1)
        + node.listChildren().stream().mapToInt(GroupingKey::countNodes).sum();
  }
}
