package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createInteger;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.TimestampParameters;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Lambda;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Binds the functions that take lambdas. All of them reduce to TRANSFORM or REDUCE. */
final class HigherOrderFunctions {
  static final Set<String> NAMES =
      Set.of(
          "transform",
          "filter",
          "exists",
          "forall",
          "aggregate",
          "reduce",
          "zip_with",
          "map_filter",
          "map_zip_with",
          "array_sort",
          "transform_keys",
          "transform_values");

  private final ExpressionBinder binder;

  /** The parameters of the enclosing lambdas and macros, innermost first. */
  private final Deque<Scope> parameterScopes = new ArrayDeque<>();

  private int lambdaDepth;

  HigherOrderFunctions(ExpressionBinder binder) {
    this.binder = binder;
  }

  static boolean hasLambda(FunctionCall call) {
    return call.arguments().stream().anyMatch(Lambda.class::isInstance);
  }

  boolean isInsideLambda() {
    return lambdaDepth > 0;
  }

  boolean hasParameters() {
    return !parameterScopes.isEmpty();
  }

  Optional<Expression> findParameter(List<String> names) {
    return parameterScopes.stream().flatMap(scope -> scope.findColumn(names).stream()).findFirst();
  }

  Expression bindCall(FunctionCall call) {
    String name = call.name();
    if (!NAMES.contains(name)) {
      throw Errors.createUnsupported("A lambda argument of " + name);
    }
    List<ExpressionNode> operands = call.arguments();
    Expression collection = requireValue(binder.bindOperand(operands.getFirst()));
    TypeKind kind = name.matches("map_.*|transform_.*") ? TypeKind.MAP : TypeKind.ARRAY;
    NestedValues.requireKind(name, collection, kind);
    if (name.equals("zip_with")) {
      Expression pairs =
          NestedValues.zipArrays(
              List.of("left", "right"), List.of(collection, binder.bindOperand(operands.get(1))));
      return createTransform(
          pairs,
          parameterScopes.size(),
          parameters ->
              bindLambda(
                  operands.subList(2, operands.size()),
                  NestedValues.listFields(parameters.getLast())));
    }
    if (name.equals("map_zip_with")) {
      return bindMapZip(
          List.of(collection, binder.bindOperand(operands.get(1))),
          operands.subList(2, operands.size()));
    }
    if (name.equals("array_sort")) {
      return ComparatorSort.createSort(
          collection,
          parameterScopes.size(),
          pair -> bindLambda(operands.subList(1, operands.size()), pair));
    }
    if (name.equals("aggregate") || name.equals("reduce")) {
      return bindReduce(collection, operands.subList(1, operands.size()));
    }
    Expression results =
        createTransform(
            collection,
            parameterScopes.size(),
            parameters -> {
              Expression body =
                  bindLambda(
                      operands.subList(1, operands.size()),
                      kind == TypeKind.MAP ? parameters.subList(1, 3) : parameters.reversed());
              return name.startsWith("transform") ? body : Operators.requireBoolean(body);
            });
    return switch (name) {
      case "transform" -> results;
      case "exists" -> createCall(ScalarFunction.ARRAY_CONTAINS, results, Expressions.TRUE);
      case "forall" ->
          Operators.negateIf(
              true, createCall(ScalarFunction.ARRAY_CONTAINS, results, Expressions.FALSE));
      case "transform_keys" ->
          createCall(
              ScalarFunction.MAP_FROM_ARRAYS,
              results,
              createCall(ScalarFunction.MAP_VALUES, collection));
      case "transform_values" ->
          createCall(
              ScalarFunction.MAP_FROM_ARRAYS,
              createCall(ScalarFunction.MAP_KEYS, collection),
              results);
      default -> createCall(ScalarFunction.FILTER, collection, results);
    };
  }

  /**
   * {@code operands} are the initial state, the merging lambda and optionally a finishing lambda.
   */
  private Expression bindReduce(Expression array, List<ExpressionNode> operands) {
    Expression initial = requireValue(binder.bindOperand(operands.getFirst()));
    DataType type = initial.type();
    int mergeEnd = Math.min(2, operands.size());
    Expression merge =
        createLambda(
            array,
            List.of(type, array.type().elementType()),
            parameterScopes.size(),
            parameters -> {
              Expression body = bindLambda(operands.subList(1, mergeEnd), parameters);
              if (!Expressions.findCommonType(List.of(initial, body)).equals(type)) {
                throw Errors.createInvalid(
                    "The lambda returns " + body.type() + ", but the initial state is " + type);
              }
              return createCast(body, type);
            });
    Expression state = new Call(ScalarFunction.REDUCE, List.of(array, initial, merge), type);
    return mergeEnd == operands.size()
        ? state
        : createCall(
            ScalarFunction.NVL2,
            array,
            bindLambda(operands.subList(mergeEnd, operands.size()), List.of(state)),
            Expressions.UNTYPED_NULL);
  }

  private Expression bindMapZip(List<Expression> maps, List<ExpressionNode> lambda) {
    Expression keys =
        createCall(
            ScalarFunction.ARRAY_UNION,
            Lists.map(maps, map -> createCall(ScalarFunction.MAP_KEYS, map)));
    Function<Expression, List<Expression>> lookUpKey =
        key ->
            Lists.concat(
                List.of(key),
                Lists.map(maps, map -> createCall(ScalarFunction.SUBSCRIPT, map, key)));
    return createCall(
        ScalarFunction.MAP_FROM_ARRAYS,
        keys,
        createTransform(
            keys,
            parameterScopes.size(),
            parameters -> bindLambda(lambda, lookUpKey.apply(parameters.getLast()))));
  }

  private Expression bindLambda(List<ExpressionNode> syntax, List<Expression> values) {
    if (syntax.size() != 1 || !(syntax.getFirst() instanceof Lambda lambda)) {
      throw Errors.createInvalid("Expected a lambda such as x -> x + 1 as the last argument");
    }
    if (lambda.parameters().size() > values.size()) {
      throw Errors.createInvalid(
          "Expected at most " + values.size() + " parameter names before ->");
    }
    List<NamedColumn> parameters = new ArrayList<>();
    for (String name : lambda.parameters()) {
      parameters.add(new NamedColumn("", name, values.get(parameters.size())));
    }
    lambdaDepth++;
    Expression body = bindWithParameters(lambda.body(), new Scope(parameters));
    lambdaDepth--;
    return body;
  }

  /** Binds a node that is outside the enclosing lambdas, whose parameters it must not see. */
  Expression bindWithoutParameters(ExpressionNode node) {
    List<Scope> hiddenScopes = List.copyOf(parameterScopes);
    parameterScopes.clear();
    Expression value = binder.bindOperand(node);
    parameterScopes.addAll(hiddenScopes);
    return value;
  }

  Expression bindWithParameters(ExpressionNode node, Scope parameters) {
    parameterScopes.push(parameters);
    Expression value = binder.bindOperand(node);
    parameterScopes.pop();
    return value;
  }

  /**
   * Maps a collection to an array. {@code body} receives the position, then the element or the key
   * and the value. {@code depth} must differ from that of each lambda whose parameters it uses.
   */
  static Expression createTransform(
      Expression collection, int depth, Function<List<Expression>, Expression> body) {
    List<DataType> types =
        Lists.concat(
            List.of(DataType.INTEGER), Lists.map(collection.type().children(), Field::type));
    Expression lambda = createLambda(collection, types, depth, body);
    return new Call(
        ScalarFunction.TRANSFORM, List.of(collection, lambda), DataType.array(lambda.type()));
  }

  /** Parameter ids depend only on nesting, so that equal lambdas are equal expressions. */
  static Expression createParameter(int depth, int index, DataType type) {
    return new Call(
        ScalarFunction.LAMBDA_PARAMETER, List.of(createInteger(3 * depth + index)), type);
  }

  private static Expression createLambda(
      Expression collection,
      List<DataType> types,
      int depth,
      Function<List<Expression>, Expression> body) {
    List<Expression> parameters = new ArrayList<>();
    for (DataType type : types) {
      parameters.add(createParameter(depth, parameters.size(), type));
      TimestampParameters.recordFlow(flow -> flow.addSource(parameters.getLast(), collection));
    }
    Expression result = body.apply(parameters);
    return new Call(
        ScalarFunction.LAMBDA, Lists.concat(parameters, List.of(result)), result.type());
  }
}
