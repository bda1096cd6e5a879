package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;

import io.willow.columnar.TypeKind;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Decorrelator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.AliasedRelation;
import io.willow.sql.syntax.RelationNode.FileTable;
import io.willow.sql.syntax.RelationNode.JoinKind;
import io.willow.sql.syntax.RelationNode.JoinedRelation;
import io.willow.sql.syntax.RelationNode.Pivot;
import io.willow.sql.syntax.RelationNode.Sample;
import io.willow.sql.syntax.RelationNode.TableFunction;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.RelationNode.TableVersion;
import io.willow.sql.syntax.RelationNode.Unpivot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause. */
final class FromBinder {
  private FromBinder() {}

  static BoundQuery bindFrom(@Nullable RelationNode node, Environment environment) {
    if (node == null) {
      return new BoundQuery(Relation.Values.SINGLE_ROW, List.of());
    }
    return environment.locateErrors(
        node,
        () ->
            switch (node) {
              case TableName table -> new TableBinder(environment).bindTable(table);
              case TableVersion version -> new TableBinder(environment).bindVersion(version);
              case FileTable table -> new TableBinder(environment).bindFiles(table.files());
              case RelationNode.BoundRelation bound -> (BoundQuery) bound.binding();
              case Pivot pivot -> new Pivots(pivot.input(), environment).bindPivot(pivot);
              case Unpivot unpivot -> new Pivots(unpivot.input(), environment).bindUnpivot(unpivot);
              case JoinedRelation join -> bindJoin(join, environment);
              case Sample sample ->
                  RandomFunctions.bindSample(
                      sample,
                      new ExpressionBinder(bindFrom(sample.input(), environment), environment));
              case AliasedRelation alias ->
                  applyAlias(bindFrom(alias.input(), environment), alias, environment);
              case RelationNode.SharedRelation shared ->
                  bindShared(() -> bindFrom(shared.input(), environment), environment.allocator());
              case TableFunction function ->
                  Generators.bindGenerator(
                      function.call(),
                      new ExpressionBinder(bindFrom(null, environment), environment));
              case QueryNode query -> QueryBinder.bindQuery(query, environment);
            });
  }

  /** Binds a query that must give the same rows in several jobs, whichever columns each reads. */
  static BoundQuery bindShared(Supplier<BoundQuery> binder, ColumnAllocator allocator) {
    int firstId = allocator.getColumnCount();
    BoundQuery query = binder.get();
    allocator.markShared(
        firstId,
        Expressions.findColumns(
            query.columns().stream()
                .map(NamedColumn::value)
                .filter(
                    value ->
                        !value.type().containsType(type -> type.kind() == TypeKind.UNREADABLE))));
    return query;
  }

  private static BoundQuery applyAlias(
      BoundQuery query, RelationNode node, Environment environment) {
    return node instanceof AliasedRelation alias
        ? applyAlias(query, alias.name(), alias.columns(), environment)
        : query;
  }

  /** Each of {@code names} gets its own column, since grouping sets and PIVOT tell them apart. */
  static BoundQuery applyAlias(
      BoundQuery query, String qualifier, List<String> names, Environment environment) {
    BoundQuery aliased = query.applyAlias(qualifier, names);
    Set<ColumnReference> usedColumns = new HashSet<>();
    Map<ColumnReference, Expression> copies = new LinkedHashMap<>();
    List<NamedColumn> columns = new ArrayList<>();
    for (NamedColumn named : aliased.columns()) {
      if (!names.isEmpty()
          && named.value() instanceof ColumnReference column
          && !usedColumns.add(column)) {
        ColumnReference copy = environment.allocator().createCopy(column);
        copies.put(copy, column);
        columns.add(new NamedColumn(qualifier, named.name(), copy));
      } else {
        columns.add(named);
      }
    }
    return new BoundQuery(
        Project.appendColumns(aliased.relation(), copies), columns, aliased.order());
  }

  private static BoundQuery bindJoin(JoinedRelation join, Environment environment) {
    BoundQuery left = bindFrom(join.left(), environment);
    RelationNode rightTable =
        join.right() instanceof AliasedRelation alias ? alias.input() : join.right();
    List<Expression> conjuncts = new ArrayList<>();
    BoundQuery right;
    if (join.isLateral()) {
      ExpressionBinder leftBinder = new ExpressionBinder(left, environment);
      if (join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL) {
        throw Errors.createUnsupported(join.kind() + " JOIN LATERAL");
      }
      // Spark drops the rows for which a generator gives nothing, also in a LEFT JOIN.
      if (rightTable instanceof TableFunction function
          && (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT)
          && join.condition() == null
          && !join.isNatural()
          && join.usingColumns().isEmpty()) {
        BoundQuery generated =
            applyAlias(
                Generators.bindGenerator(function.call(), leftBinder), join.right(), environment);
        return new BoundQuery(
            generated.relation(), Lists.concat(left.columns(), generated.columns()));
      }
      BoundQuery subquery = bindFrom(join.right(), environment.withOuter(leftBinder));
      Decorrelator.Result result =
          new Decorrelator(environment.allocator(), left.relation())
              .decorrelate(subquery.relation());
      right = new BoundQuery(result.relation(), subquery.columns());
      conjuncts.addAll(result.conjuncts());
    } else {
      right = bindFrom(join.right(), environment);
    }
    boolean isProjection = join.isLateral() && RowOrders.isLateralProjection(right.relation());
    // Spark moves a semi or anti join below the sort of its left input.
    boolean keepsSort =
        join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI || isProjection;
    BoundQuery joined =
        joinInputs(
            join, keepsSort ? left : removeSort(left), removeSort(right), conjuncts, environment);
    return isProjection
        ? new BoundQuery(joined.relation(), joined.columns(), left.order())
        : joined;
  }

  private static BoundQuery removeSort(BoundQuery input) {
    return new BoundQuery(RowOrders.removeSorts(input.relation()), input.columns());
  }

  /** Joins on {@code conjuncts}, to which it adds the equalities of USING, and on any ON clause. */
  private static BoundQuery joinInputs(
      JoinedRelation join,
      BoundQuery left,
      BoundQuery right,
      List<Expression> conjuncts,
      Environment environment) {
    List<NamedColumn> columns = Lists.concat(left.columns(), right.columns());
    List<String> sharedNames = listSharedNames(join, left, right);
    Map<ColumnReference, Expression> mergedValues = new LinkedHashMap<>();
    List<NamedColumn> outputs = new ArrayList<>();
    for (String name : sharedNames) {
      List<Expression> values = List.of(findUsingColumn(left, name), findUsingColumn(right, name));
      conjuncts.add(Comparisons.createPaddedComparison(ScalarFunction.EQUAL, values, environment));
      Expression merged =
          switch (join.kind()) {
            case FULL -> createCall(ScalarFunction.COALESCE, values);
            case RIGHT -> values.getLast();
            default -> values.getFirst();
          };
      outputs.add(
          new NamedColumn("", name, environment.allocator().assignColumn(merged, mergedValues)));
    }
    // As in Spark, the shared columns also come first in the expansion of a qualified star.
    Predicate<NamedColumn> isShared =
        column -> sharedNames.stream().anyMatch(column.name()::equalsIgnoreCase);
    List<NamedColumn> visible =
        Set.of(JoinType.PROBE_SEMI, JoinType.PROBE_ANTI).contains(getJoinType(join))
            ? left.columns()
            : columns;
    Lists.filter(visible, isShared)
        .forEach(
            column ->
                outputs.add(
                    new NamedColumn(column.qualifier(), column.name(), column.value(), true)));
    outputs.addAll(Lists.filter(visible, isShared.negate()));

    List<Relation> inputs = List.of(left.relation(), right.relation());
    Relation relation =
        new JoinConditionBinder(columns, environment)
            .createJoin(
                getJoinType(join),
                join.kind() == JoinKind.RIGHT ? inputs.reversed() : inputs,
                conjuncts,
                join.condition());

    return new BoundQuery(Project.appendColumns(relation, mergedValues), outputs);
  }

  private static Expression findUsingColumn(BoundQuery side, String name) {
    return new Scope(side.columns())
        .findColumn(List.of(name))
        .orElseThrow(
            () -> Errors.createInvalid("The USING column " + name + " is not in both inputs"));
  }

  private static JoinType getJoinType(JoinedRelation join) {
    return switch (join.kind()) {
      case INNER -> JoinType.INNER;
      case LEFT, RIGHT -> JoinType.PROBE_OUTER;
      case FULL -> JoinType.FULL_OUTER;
      case SEMI -> JoinType.PROBE_SEMI;
      case ANTI -> JoinType.PROBE_ANTI;
    };
  }

  private static List<String> listSharedNames(
      JoinedRelation join, BoundQuery left, BoundQuery right) {
    if (join.isNatural()) {
      return left.columns().stream()
          .map(NamedColumn::name)
          .distinct()
          .filter(name -> new Scope(right.columns()).findColumn(List.of(name)).isPresent())
          .toList();
    }
    return join.usingColumns();
  }
}
