package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.requireValue;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.JoinType;
import io.willow.plan.ScalarFunction;
import io.willow.sql.CatalogEntry;
import io.willow.sql.logical.Decorrelator;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.parser.ParsedQuery;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.parser.TableScope;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlPivot;
import org.apache.calcite.sql.SqlUnpivot;
import org.apache.calcite.sql.SqlUtil;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause. */
final class FromBinder {
  private FromBinder() {}

  static BoundQuery bindFrom(@Nullable SqlNode node, Environment environment) {
    if (node == null) {
      return new BoundQuery(Relation.Values.SINGLE_ROW, List.of());
    }
    return environment.locateErrors(
        node,
        () ->
            switch (node) {
              case SqlIdentifier name -> bindTable(name.names, environment);
              case SqlPivot pivot -> new Pivots(pivot.query, environment).bindPivot(pivot);
              case SqlUnpivot unpivot ->
                  new Pivots(unpivot.query, environment).bindUnpivot(unpivot);
              case SqlJoin join -> bindJoin(join, environment);
              case SqlCall call when call.getKind() == SqlKind.TABLESAMPLE ->
                  RandomFunctions.bindSample(
                      call,
                      new ExpressionBinder(bindFrom(call.operand(0), environment), environment));
              case SqlCall call when call.getKind() == SqlKind.AS ->
                  applyAlias(bindFrom(call.operand(0), environment), call);
              case SqlCall call when call.getKind() == SqlKind.COLLECTION_TABLE ->
                  Generators.bindGenerator(
                      call.operand(0),
                      new ExpressionBinder(bindFrom(null, environment), environment));
              default -> QueryBinder.bindQuery(node, environment);
            });
  }

  private static BoundQuery applyAlias(BoundQuery query, SqlNode node) {
    if (node.getKind() != SqlKind.AS) {
      return query;
    }
    List<SqlNode> operands = ((SqlCall) node).getOperandList();
    return query.applyAlias(
        ((SqlIdentifier) operands.get(1)).getSimple(),
        SqlIdentifier.simpleNames(operands.subList(2, operands.size())));
  }

  private static BoundQuery bindTable(List<String> parts, Environment environment) {
    String writtenName = TableScope.joinName(parts);
    Environment.CommonTable commonTable = environment.commonTables().get(writtenName);
    if (commonTable != null) {
      SqlNodeList names = commonTable.item().columnList;
      return environment
          .allocator()
          .expandDefinition(
              commonTable.item(),
              () -> QueryBinder.bindQuery(commonTable.item().query, commonTable.environment()))
          .applyAlias(writtenName, names == null ? List.of() : SqlIdentifier.simpleNames(names));
    }
    TableScope scope = environment.source().getScope();
    String name = scope.resolveName(parts);
    if (scope.temporaryViews().get(name) instanceof ParsedQuery view) {
      return bindView(name, view, environment);
    }
    return switch (environment
        .context()
        .findEntry(name)
        .orElseThrow(
            () ->
                new WillowException(
                    ErrorCode.TABLE_NOT_FOUND, "Table " + name + " does not exist"))) {
      case CatalogEntry.Table table -> {
        List<NamedColumn> columns =
            Lists.map(
                table.schema().fields(),
                field ->
                    new NamedColumn(
                        name, field.name(), environment.allocator().createColumn(field.type())));
        yield new BoundQuery(
            new Relation.Scan(
                name, table, Lists.map(columns, column -> (ColumnReference) column.value())),
            columns);
      }
      case CatalogEntry.View view ->
          bindView(
              name,
              requireNonNull(StatementParser.parseStatement(view.query(), Map.of()).query()),
              environment);
    };
  }

  private static BoundQuery bindView(String name, ParsedQuery query, Environment environment) {
    List<String> views = Lists.concat(environment.enclosingViews(), List.of(name));
    if (environment.enclosingViews().contains(name)) {
      throw new WillowException(
          ErrorCode.DEPENDENCY_CYCLE, "The views form a cycle: " + String.join(" -> ", views));
    }
    Environment viewEnvironment =
        new Environment(
            environment.context(), environment.allocator(), query, Map.of(), null, views, false);
    return environment
        .allocator()
        .expandDefinition(name, () -> QueryBinder.bindQuery(query.getRoot(), viewEnvironment))
        .applyAlias(name, List.of());
  }

  private static BoundQuery bindJoin(SqlJoin join, Environment environment) {
    BoundQuery left = bindFrom(join.getLeft(), environment);
    SqlNode rightTable = SqlUtil.stripAs(join.getRight());
    List<Expression> conjuncts = new ArrayList<>();
    BoundQuery right;
    if (rightTable.getKind() == SqlKind.LATERAL) {
      ExpressionBinder leftBinder = new ExpressionBinder(left, environment);
      SqlCall lateral = ((SqlCall) rightTable).operand(0);
      if (join.getJoinType().generatesNullsOnLeft()) {
        throw Errors.createUnsupported(join.getJoinType() + " JOIN LATERAL");
      }
      if (lateral.getKind() == SqlKind.COLLECTION_TABLE && join.getCondition() == null) {
        BoundQuery generated =
            applyAlias(Generators.bindGenerator(lateral.operand(0), leftBinder), join.getRight());
        return new BoundQuery(
            generated.relation(), Lists.concat(left.columns(), generated.columns()));
      }
      BoundQuery subquery =
          applyAlias(bindFrom(lateral, environment.withOuter(leftBinder)), join.getRight());
      Decorrelator.Result result =
          new Decorrelator(environment.allocator(), left.relation())
              .decorrelate(subquery.relation());
      right = new BoundQuery(result.relation(), subquery.columns());
      conjuncts.addAll(result.conjuncts());
    } else {
      right = bindFrom(join.getRight(), environment);
    }
    return joinInputs(join, left, right, conjuncts, environment);
  }

  /** Joins on {@code conjuncts}, to which it adds the equalities of USING, and on any ON clause. */
  private static BoundQuery joinInputs(
      SqlJoin join,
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
      conjuncts.add(createCall(ScalarFunction.EQUAL, values));
      Expression merged =
          switch (join.getJoinType()) {
            case FULL -> createCall(ScalarFunction.COALESCE, values);
            case RIGHT -> values.getLast();
            default -> values.getFirst();
          };
      outputs.add(
          new NamedColumn(
              "", name, environment.allocator().assignColumn(requireValue(merged), mergedValues)));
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
    SqlNode condition = sharedNames.isEmpty() ? join.getCondition() : null;

    List<Relation> inputs = List.of(left.relation(), right.relation());
    Relation relation =
        new JoinConditionBinder(columns, environment)
            .createJoin(
                getJoinType(join),
                join.getJoinType() == org.apache.calcite.sql.JoinType.RIGHT
                    ? inputs.reversed()
                    : inputs,
                conjuncts,
                condition);

    return new BoundQuery(Project.appendColumns(relation, mergedValues), outputs);
  }

  private static Expression findUsingColumn(BoundQuery side, String name) {
    return new Scope(side.columns())
        .findColumn(List.of(name))
        .orElseThrow(
            () -> Errors.createInvalid("The USING column " + name + " is not in both inputs"));
  }

  private static JoinType getJoinType(SqlJoin join) {
    return switch (join.getJoinType()) {
      case INNER, CROSS, COMMA -> JoinType.INNER;
      case LEFT, RIGHT -> JoinType.PROBE_OUTER;
      case FULL -> JoinType.FULL_OUTER;
      case LEFT_SEMI_JOIN -> JoinType.PROBE_SEMI;
      case LEFT_ANTI_JOIN -> JoinType.PROBE_ANTI;
      default -> throw Errors.createUnsupported(join.getJoinType() + " JOIN");
    };
  }

  private static List<String> listSharedNames(SqlJoin join, BoundQuery left, BoundQuery right) {
    if (join.isNatural()) {
      return left.columns().stream()
          .map(NamedColumn::name)
          .distinct()
          .filter(name -> new Scope(right.columns()).findColumn(List.of(name)).isPresent())
          .toList();
    }
    return join.getCondition() instanceof SqlNodeList names
        ? SqlIdentifier.simpleNames(names)
        : List.of();
  }
}
