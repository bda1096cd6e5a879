package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCast;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.syntax.ColumnRules.StringLength;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.QueryNode.InlineTable;
import io.willow.sql.syntax.QueryNode.SetOperation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/** Binds UNION, INTERSECT, EXCEPT and VALUES, whose inputs are cast to common types. */
final class SetOperations {
  private SetOperations() {}

  static BoundQuery bindValues(InlineTable values, Environment environment) {
    List<BoundQuery> rows = new ArrayList<>();
    for (ExpressionNode row : values.rows()) {
      ExpressionBinder binder =
          new ExpressionBinder(FromBinder.bindFrom(null, environment), environment);

      List<NamedColumn> columns = bindRow(row, binder);
      rows.add(new BoundQuery(binder.getRelation(), columns));
    }
    BoundQuery union = createUnion(rows, environment.allocator());
    List<Relation> inputs = union.relation().inputs();
    if (!inputs.stream().flatMap(Relation::streamExpressions).allMatch(Literal.class::isInstance)) {
      return union;
    }
    return new BoundQuery(
        new Relation.Values(
            union.relation().columns(),
            Lists.map(inputs, row -> row.streamExpressions().map(Literal.class::cast).toList())),
        union.columns());
  }

  /** As in Spark, a struct constructor is a row like {@code (a, b)}. */
  private static List<NamedColumn> bindRow(ExpressionNode row, ExpressionBinder binder) {
    if (row instanceof ExpressionNode.FunctionCall call
        && call.name().equals("struct")
        && binder.bindExpression(row) instanceof Expression.Call struct) {
      return IntStream.range(0, struct.arguments().size())
          .mapToObj(
              index -> new NamedColumn("", "col" + (index + 1), struct.arguments().get(index)))
          .toList();
    }
    List<NamedColumn> columns = new ArrayList<>();
    row.listRowFields()
        .forEach(
            field ->
                columns.add(
                    new NamedColumn(
                        "",
                        "col" + (columns.size() + 1),
                        binder.bindExpression(field.stripAlias()))));
    return columns;
  }

  /** A chain of hundreds of operations is a left-deep tree, so it is walked without recursion. */
  static BoundQuery bindSetOperation(SetOperation last, Environment environment) {
    List<SetOperation> chain = new ArrayList<>(List.of(last));
    while (chain.getLast().left() instanceof SetOperation previous) {
      chain.add(previous);
    }
    List<BoundQuery> inputs = new ArrayList<>();
    inputs.add(QueryBinder.bindQuery(chain.getLast().left(), environment));
    for (SetOperation operation : chain.reversed()) {
      BoundQuery right = QueryBinder.bindQuery(operation.right(), environment);
      // Inputs of equal types share one union. Others are cast pair by pair, as in Spark.
      if (operation.kind() == SetOperation.Kind.UNION
          && operation.keepsDuplicates()
          && listTypes(right).equals(listTypes(inputs.getFirst()))) {
        inputs.add(right);
      } else {
        BoundQuery left = concatenateInputs(inputs, environment);
        inputs.clear();
        inputs.add(applyOperation(operation, left, right, environment));
      }
    }
    return concatenateInputs(inputs, environment);
  }

  private static List<DataType> listTypes(BoundQuery query) {
    return Lists.map(query.columns(), column -> column.value().type());
  }

  private static BoundQuery concatenateInputs(List<BoundQuery> inputs, Environment environment) {
    return inputs.size() == 1 ? inputs.getFirst() : createUnion(inputs, environment.allocator());
  }

  private static BoundQuery applyOperation(
      SetOperation operation, BoundQuery left, BoundQuery right, Environment environment) {
    boolean keepsDuplicates = operation.keepsDuplicates();
    boolean comparesRows = !keepsDuplicates || operation.kind() != SetOperation.Kind.UNION;
    BoundQuery union =
        createUnion(
            Lists.map(
                List.of(left, right), input -> comparesRows ? normalizeColumns(input) : input),
            environment.allocator());
    List<ColumnReference> columns = union.relation().columns();
    if (operation.kind() == SetOperation.Kind.UNION) {
      return keepsDuplicates
          ? union
          : new BoundQuery(Aggregate.createDistinct(union.relation(), columns), union.columns());
    }
    // Numbering the copies of each row turns a multiset into a set.
    ColumnReference copyNumber = environment.allocator().createColumn(DataType.BIGINT);
    List<Relation> sets =
        Lists.map(
            union.relation().inputs(),
            input ->
                keepsDuplicates
                    ? Relation.Window.createRowNumber(input, columns, List.of(), copyNumber)
                    : Aggregate.createDistinct(input, columns));
    Map<ColumnReference, Expression> rightColumns = new LinkedHashMap<>();
    sets.getLast()
        .columns()
        .forEach(
            column ->
                rightColumns.put(environment.allocator().createColumn(column.type()), column));
    return new BoundQuery(
        new Join(
            operation.kind() == SetOperation.Kind.INTERSECT
                ? JoinType.PROBE_SEMI
                : JoinType.PROBE_ANTI,
            sets.getFirst(),
            Project.create(sets.getLast(), List.of(), rightColumns),
            Equality.equateCopies(rightColumns)),
        union.columns());
  }

  private static BoundQuery normalizeColumns(BoundQuery query) {
    return new BoundQuery(
        query.relation(),
        Lists.map(
            query.columns(),
            column ->
                new NamedColumn("", column.name(), Comparisons.normalizeKey(column.value()))));
  }

  private static BoundQuery createUnion(List<BoundQuery> inputs, ColumnAllocator allocator) {
    List<NamedColumn> first = inputs.getFirst().columns();
    if (inputs.stream().anyMatch(input -> input.columns().size() != first.size())) {
      throw Errors.createInvalid(
          "The inputs have different column counts: "
              + inputs.stream().map(input -> input.columns().size()).distinct().toList());
    }
    List<ColumnReference> columns =
        IntStream.range(0, first.size())
            .mapToObj(
                index ->
                    allocator.createColumn(Expressions.findCommonType(listValues(inputs, index))))
            .toList();
    for (int index = 0; index < columns.size(); index++) {
      // As in Spark, the first input decides a column's default, and whether it compares as a CHAR.
      if (first.get(index).value().type().equals(columns.get(index).type())) {
        allocator.setDefaultValue(
            columns.get(index), allocator.findDefaultValue(first.get(index).value()));
      }
      if (allocator.findStringLength(first.get(index).value()) instanceof StringLength length
          && length.isPadded()
          && columns.get(index).type().equals(DataType.VARCHAR)) {
        allocator.setStringLength(columns.get(index), length);
      }
    }
    List<Relation> relations = new ArrayList<>();
    for (BoundQuery input : inputs) {
      SequencedMap<ColumnReference, Expression> assignments = new LinkedHashMap<>();
      for (ColumnReference column : columns) {
        assignments.put(
            column, createCast(input.columns().get(assignments.size()).value(), column.type()));
      }
      relations.add(new Project(input.relation(), assignments));
    }
    return new BoundQuery(
        new Relation.Union(relations, columns),
        IntStream.range(0, first.size())
            .mapToObj(
                index ->
                    new NamedColumn(
                        "",
                        first.get(index).name(),
                        listValues(inputs, index).stream()
                                .allMatch(Expressions.UNTYPED_NULL::equals)
                            ? Expressions.UNTYPED_NULL
                            : columns.get(index)))
            .toList());
  }

  private static List<Expression> listValues(List<BoundQuery> inputs, int columnIndex) {
    return Lists.map(inputs, input -> input.columns().get(columnIndex).value());
  }
}
