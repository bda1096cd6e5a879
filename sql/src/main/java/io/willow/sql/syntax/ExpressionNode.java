package io.willow.sql.syntax;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.UserCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An expression as it is written. */
public sealed interface ExpressionNode extends Node {
  default ExpressionNode stripAlias() {
    return this instanceof Alias alias ? alias.value : this;
  }

  /** Returns this expression and its parts, without those inside subqueries. */
  default Stream<ExpressionNode> streamOwnNodes() {
    List<ExpressionNode> nodes = new ArrayList<>();
    collectOwnNodes(nodes);
    return nodes.stream();
  }

  private void collectOwnNodes(List<ExpressionNode> nodes) {
    nodes.add(this);
    for (Node child : listChildren()) {
      if (child instanceof ExpressionNode expression) {
        expression.collectOwnNodes(nodes);
      }
    }
  }

  /** Returns the fields of {@code (a, b)}, or else this expression alone. */
  default List<ExpressionNode> listRowFields() {
    return this instanceof Row row ? row.fields : List.of(this);
  }

  /** A number, string, boolean, NULL or parameter. {@code DATE '...'} is a {@link Cast}. */
  record Constant(Span span, Literal literal) implements ExpressionNode {}

  /**
   * {@code INTERVAL 'text' firstUnit TO lastUnit}. Without units, {@code text} has pairs of an
   * amount and a unit, such as {@code 1 day 2 hours}.
   */
  record IntervalConstant(
      Span span, String text, @Nullable String firstUnit, @Nullable String lastUnit)
      implements ExpressionNode {}

  /** {@code parts} are a qualifier, a column and struct fields, of which only the binder knows. */
  record ColumnName(Span span, List<String> parts) implements ExpressionNode {
    public boolean isSimple() {
      return parts.size() == 1;
    }
  }

  /** A column of a {@link RelationNode.BoundRelation}, whose name may be ambiguous. */
  record BoundColumn(Span span, String name, Expression value) implements ExpressionNode {}

  /** {@code qualifier.* EXCEPT (excluded)}, or the columns whose names match {@code pattern}. */
  record Star(
      Span span, List<String> qualifier, List<List<String>> excluded, @Nullable String pattern)
      implements ExpressionNode {
    public Star(Span span, List<String> qualifier, List<List<String>> excluded) {
      this(span, qualifier, excluded, null);
    }
  }

  /** Only a generator has several {@code names}. */
  record Alias(Span span, ExpressionNode value, List<String> names) implements ExpressionNode {
    @Override
    public List<Node> listChildren() {
      return List.of(value);
    }
  }

  record Operation(Span span, Operator operator, List<ExpressionNode> operands)
      implements ExpressionNode {
    @Override
    public List<Node> listChildren() {
      return List.copyOf(operands);
    }
  }

  /** {@code name} is lower-case. {@code order} is that of WITHIN GROUP. */
  record FunctionCall(
      Span span,
      String name,
      List<ExpressionNode> arguments,
      boolean distinct,
      @Nullable ExpressionNode filter,
      List<SortItem> order,
      boolean ignoreNulls)
      implements ExpressionNode {
    private static final Set<String> RANDOM_FUNCTIONS =
        Set.of("rand", "random", "randn", "randstr", "uniform", "shuffle", "uuid");

    public FunctionCall(Span span, String name, List<ExpressionNode> arguments) {
      this(span, name, arguments, false, null, List.of(), false);
    }

    public FunctionCall withName(String newName) {
      return new FunctionCall(span, newName, arguments, distinct, filter, order, ignoreNulls);
    }

    public boolean isRandom() {
      return RANDOM_FUNCTIONS.contains(name);
    }

    /** Returns the number of arguments before the optional seed of a random function. */
    public int countUnseededArguments() {
      return switch (name) {
        case "shuffle", "randstr" -> 1;
        case "uniform" -> 2;
        default -> 0;
      };
    }

    public boolean hasAggregateClauses() {
      return distinct || filter != null || !order.isEmpty() || ignoreNulls;
    }

    @Override
    public List<Node> listChildren() {
      return Nodes.flattenParts(arguments, filter, order);
    }
  }

  /** A call of code that the statement itself carries, as a PySpark program's does. */
  record UserCall(Span span, String name, UserCode code, List<ExpressionNode> arguments)
      implements ExpressionNode {
    @Override
    public List<Node> listChildren() {
      return List.copyOf(arguments);
    }
  }

  /** The call is not a child, because it is no aggregate of the enclosing SELECT. */
  record Over(Span span, FunctionCall call, WindowDefinition window) implements ExpressionNode {
    @Override
    public List<Node> listChildren() {
      return Nodes.flattenParts(call.listChildren(), window);
    }
  }

  record Cast(Span span, ExpressionNode value, DataType type, boolean isTry)
      implements ExpressionNode {
    @Override
    public List<Node> listChildren() {
      return List.of(value);
    }
  }

  /** The value of {@code column = value} in UPDATE or MERGE. */
  record Assignment(
      Span span,
      ExpressionNode value,
      Field column,
      ColumnRules.@Nullable StringLength length,
      boolean byName)
      implements ExpressionNode {
    @Override
    public List<Node> listChildren() {
      return List.of(value);
    }
  }

  /** One of {@link io.willow.plan.file.MetadataColumns}. */
  record MetadataColumn(Span span, Field field) implements ExpressionNode {}

  /** With an {@code operand}, the conditions are values to compare it with. */
  record Case(
      Span span,
      @Nullable ExpressionNode operand,
      List<ExpressionNode> conditions,
      List<ExpressionNode> results,
      ExpressionNode otherwise)
      implements ExpressionNode {
    @Override
    public List<Node> listChildren() {
      return Nodes.flattenParts(operand, conditions, results, otherwise);
    }
  }

  record FieldAccess(Span span, ExpressionNode value, String field) implements ExpressionNode {
    @Override
    public List<Node> listChildren() {
      return List.of(value);
    }
  }

  record Lambda(Span span, List<String> parameters, ExpressionNode body) implements ExpressionNode {
    @Override
    public List<Node> listChildren() {
      return List.of(body);
    }
  }

  /** {@code (a, b)}, or one grouping set. */
  record Row(Span span, List<ExpressionNode> fields) implements ExpressionNode {
    @Override
    public List<Node> listChildren() {
      return List.copyOf(fields);
    }
  }

  /** An item of GROUP BY that stands for several grouping sets. */
  record GroupingSets(Span span, Kind kind, List<ExpressionNode> elements)
      implements ExpressionNode {
    public enum Kind {
      ROLLUP,
      CUBE,
      SETS
    }

    @Override
    public List<Node> listChildren() {
      return List.copyOf(elements);
    }
  }

  sealed interface Subquery extends ExpressionNode {
    QueryNode query();

    @Override
    default List<Node> listChildren() {
      return List.of(query());
    }
  }

  record ScalarSubquery(Span span, QueryNode query) implements Subquery {}

  record Exists(Span span, QueryNode query) implements Subquery {}

  /** {@code value comparison ANY (query)}. IN and ALL are expressed with it. */
  record AnyComparison(Span span, ExpressionNode value, Operator comparison, QueryNode query)
      implements Subquery {
    @Override
    public List<Node> listChildren() {
      return List.of(value, query);
    }
  }
}
