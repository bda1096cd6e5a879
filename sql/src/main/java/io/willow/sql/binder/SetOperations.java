package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCast;

import io.willow.columnar.DataType;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.plan.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Equality;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Join;
import io.willow.sql.logical.Relation.Project;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSetOperator;

/** Binds UNION, INTERSECT, EXCEPT and VALUES, whose inputs are cast to common types. */
final class SetOperations {
  private SetOperations() {}

  static BoundQuery bindValues(SqlCall values, Environment environment) {
    List<BoundQuery> rows = new ArrayList<>();
    for (SqlNode row : values.getOperandList()) {
      ExpressionBinder binder =
          new ExpressionBinder(FromBinder.bindFrom(null, environment), environment);
      List<NamedColumn> columns = new ArrayList<>();
      binder
          .bindRow(row)
          .forEach(value -> columns.add(new NamedColumn("", "col" + (columns.size() + 1), value)));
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

  static BoundQuery bindSetOperation(SqlCall call, Environment environment) {
    BoundQuery union =
        createUnion(
            Lists.map(
                call.getOperandList(), operand -> QueryBinder.bindQuery(operand, environment)),
            environment.allocator());
    boolean keepsDuplicates = ((SqlSetOperator) call.getOperator()).isAll();
    List<ColumnReference> columns = union.relation().columns();
    if (call.getKind() == SqlKind.UNION) {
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
            call.getKind() == SqlKind.INTERSECT ? JoinType.PROBE_SEMI : JoinType.PROBE_ANTI,
            sets.getFirst(),
            Project.create(sets.getLast(), List.of(), rightColumns),
            Equality.equateCopies(rightColumns)),
        union.columns());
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
