package io.willow.sql.optimizer;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.createString;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.node.JoinType;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Aggregate;
import io.willow.sql.logical.Relation.Join;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Rewrites the functions of collections in the expressions over one input, which it extends. */
final class CollectionUses {
  /** A join with the elements copies the aggregation's input. */
  private static final int MAX_COPIED_NODES = 300;

  private final ColumnAllocator allocator;
  private final boolean mayJoin;
  private final Set<ColumnReference> builtCollections;
  private final Set<ColumnReference> rewrittenCollections;
  private Relation input;

  /**
   * Creates a rewriter.
   *
   * @param mayJoin whether {@code input} may be joined with a collection's elements
   * @param builtCollections the collections to leave alone
   * @param rewrittenCollections receives each collection that loses a use
   */
  CollectionUses(
      ColumnAllocator allocator,
      Relation input,
      boolean mayJoin,
      Set<ColumnReference> builtCollections,
      Set<ColumnReference> rewrittenCollections) {
    this.allocator = allocator;
    this.input = input;
    this.mayJoin = mayJoin;
    this.builtCollections = builtCollections;
    this.rewrittenCollections = rewrittenCollections;
  }

  Relation getInput() {
    return input;
  }

  /** A membership test that rows must pass becomes an equality, which can be a join key. */
  Expression rewriteConjunct(Expression conjunct) {
    if (conjunct instanceof Call call
        && call.function() == ScalarFunction.ARRAY_CONTAINS
        && !(call.arguments().getLast() instanceof Literal)
        && findSource(rewriteExpression(call.arguments().getFirst()))
            instanceof CollectionSource source
        && canJoin(source)) {
      ColumnReference element = allocator.createColumn(source.getValue().type());
      List<Expression> conjuncts = new ArrayList<>();
      Relation elements =
          source.selectElements(source.getMeasure(), Map.of(element, source.getValue()), conjuncts);
      input =
          new Join(
              JoinType.INNER,
              commit(source),
              Aggregate.createDistinct(elements, elements.columns()),
              conjuncts);
      return createCall(
          ScalarFunction.EQUAL, element, rewriteExpression(call.arguments().getLast()));
    }
    return rewriteExpression(conjunct);
  }

  Relation rewriteExplode(Relation.Explode explode) {
    if (!(findSource(explode.collection()) instanceof CollectionSource source)
        || !canJoin(source)) {
      return explode;
    }
    List<Expression> conjuncts = new ArrayList<>();
    Relation elements =
        selectIndexedElements(
            source, explode.outputs().getFirst(), explode.outputs().getLast(), conjuncts);
    return new Join(
        explode.outer() ? JoinType.PROBE_OUTER : JoinType.INNER,
        commit(source),
        elements,
        conjuncts);
  }

  Expression rewriteExpression(Expression expression) {
    if (!(expression instanceof Call original)) {
      return expression;
    }
    Call call =
        new Call(
            original.function(),
            Lists.map(original.arguments(), this::rewriteExpression),
            original.type());
    if (call.arguments().isEmpty()
        || !(findSource(call.arguments().getFirst()) instanceof CollectionSource source)) {
      return call;
    }
    if (isElementAccess(call) && source.isAggregation()) {
      return requireNonNullElse(rewriteElementAccess(call), call);
    }
    if (call.function() == ScalarFunction.ARRAY_CONTAINS
        && !(call.arguments().getLast() instanceof Literal)) {
      return requireNonNullElse(rewriteMembership(call), call);
    }
    Expression result = CollectionFunctions.rewriteCall(call, source);
    if (result == null) {
      return call;
    }
    input = commit(source);
    return result;
  }

  private @Nullable CollectionSource findSource(Expression expression) {
    boolean mayBeCollection =
        expression.type().kind() == TypeKind.ARRAY || expression.type().equals(DataType.VARCHAR);
    CollectionSource source =
        mayBeCollection ? CollectionSource.find(input, expression, allocator) : null;
    return source == null || builtCollections.contains(source.getOutput()) ? null : source;
  }

  private Relation commit(CollectionSource source) {
    rewrittenCollections.add(source.getOutput());
    return source.getRelation();
  }

  private boolean canJoin(CollectionSource source) {
    return mayJoin && source.isAggregation() && source.countInputNodes() <= MAX_COPIED_NODES;
  }

  private static boolean isElementAccess(Call call) {
    return switch (call.function()) {
      case GET, SUBSCRIPT, ELEMENT_AT, TRY_ELEMENT_AT -> true;
      default -> false;
    };
  }

  private Expression rewriteSize(Expression collection) {
    return rewriteExpression(createCall(ScalarFunction.SIZE, collection));
  }

  private @Nullable Expression rewriteMembership(Call call) {
    Expression collection = call.arguments().getFirst();
    Expression value = call.arguments().getLast();
    if (!CollectionSource.isIndexArithmetic(value)
        || !canJoin(requireNonNull(findSource(collection)))) {
      return null;
    }
    Expression size = rewriteSize(collection);
    CollectionSource source = requireNonNull(findSource(collection));
    ColumnReference element = allocator.createColumn(value.type());
    ColumnReference mark = allocator.createColumn(DataType.BOOLEAN);
    List<Expression> conjuncts =
        new ArrayList<>(
            List.of(
                createCall(ScalarFunction.EQUAL, CollectionSource.suppressErrors(value), element)));
    Relation elements =
        source.selectElements(source.getMeasure(), Map.of(element, source.getValue()), conjuncts);
    input = new Join(JoinType.MARK, commit(source), elements, conjuncts, mark);
    return createCall(ScalarFunction.IF, areNotNull(size, value), mark, Expressions.UNTYPED_NULL);
  }

  private @Nullable Expression rewriteElementAccess(Call call) {
    Expression collection = call.arguments().getFirst();
    Expression position = call.arguments().getLast();
    if (!CollectionSource.isIndexArithmetic(position)) {
      return null;
    }
    Expression size = rewriteSize(collection);
    boolean countsFromOne =
        call.function() == ScalarFunction.ELEMENT_AT
            || call.function() == ScalarFunction.TRY_ELEMENT_AT;
    Expression index =
        countsFromOne
            ? CollectionFunctions.toIndex(position, size)
            : createCast(position, DataType.BIGINT);
    CollectionSource source = requireNonNull(findSource(collection));
    Expression element =
        CollectionFunctions.addElement(
            source, index, countsFromOne && position.equals(createInteger(-1)));
    if (element != null) {
      input = commit(source);
    } else {
      source = requireNonNull(findSource(collection));
      if (!canJoin(source)) {
        return null;
      }
      ColumnReference elementIndex = allocator.createColumn(DataType.BIGINT);
      ColumnReference joined = allocator.createColumn(call.type());
      List<Expression> conjuncts =
          new ArrayList<>(
              List.of(
                  createCall(
                      ScalarFunction.EQUAL, CollectionSource.suppressErrors(index), elementIndex)));
      Relation elements = selectIndexedElements(source, elementIndex, joined, conjuncts);
      input = new Join(JoinType.PROBE_OUTER, commit(source), elements, conjuncts);
      element = joined;
    }
    // Collected elements are not NULL, so NULL means that the position is out of bounds.
    Expression onEmptyArray =
        new Call(
            call.function(),
            List.of(new Call(ScalarFunction.MAKE_ARRAY, List.of(), collection.type()), position),
            call.type());
    Expression absent =
        call.function() == ScalarFunction.GET || call.function() == ScalarFunction.TRY_ELEMENT_AT
            ? onEmptyArray
            : createCall(
                ScalarFunction.IF,
                createBoundsFailure(position, size),
                onEmptyArray,
                Expressions.UNTYPED_NULL);
    return createCall(
        ScalarFunction.IF,
        areNotNull(size, position),
        createCall(ScalarFunction.COALESCE, element, absent),
        Expressions.UNTYPED_NULL);
  }

  private static Expression createBoundsFailure(Expression position, Expression size) {
    return createCall(
        ScalarFunction.IS_NULL,
        createCall(
            ScalarFunction.RAISE_ERROR,
            createCall(
                ScalarFunction.CONCAT,
                createString("Index out of bounds for "),
                createCast(size, DataType.VARCHAR),
                createString(" elements: "),
                createCast(position, DataType.VARCHAR))));
  }

  private static Expression areNotNull(Expression first, Expression second) {
    return createConjunction(
        List.of(
            createCall(ScalarFunction.IS_NOT_NULL, first),
            createCall(ScalarFunction.IS_NOT_NULL, second)));
  }

  private static Relation selectIndexedElements(
      CollectionSource source,
      ColumnReference index,
      ColumnReference element,
      List<Expression> conjuncts) {
    Measure list = CollectionFunctions.toList(source);
    Map<ColumnReference, Expression> columns = new LinkedHashMap<>();
    columns.put(index, createCast(CollectionFunctions.addIndexes(source, list), index.type()));
    columns.put(element, source.getValue());
    return source.selectElements(list, columns, conjuncts);
  }
}
