package io.willow.sql.binder;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.expression.UserCalls;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.Definition;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Expands the variables and SQL functions. */
final class Definitions {
  private static final int MAX_NESTING_DEPTH = 200;

  private Definitions() {}

  static Expression bindVariable(Definition variable, Environment caller) {
    DataType type =
        variable.declaration() == null
            ? variable.type()
            : bindVariable(variable.declaration(), caller).type();
    // Spark evaluates a variable when it is assigned, so no setting of the caller applies.
    Expression value =
        bindBody(variable.source(), variable.body(), new Scope(List.of()), List.of(), caller);
    return castValue(value, type, createDialect(variable.source(), caller).withAnsi(true));
  }

  static Expression bindFunction(
      FunctionCall call, Definition function, List<Expression> arguments, ExpressionBinder caller) {
    String name = call.name();
    // The references give each call in the body an identity of its own.
    List<Environment.ViewReference> references =
        Lists.concat(
            caller.environment.enclosingViews(),
            List.of(
                new Environment.ViewReference(
                    CachedViews.formatTemporaryName(Definition.toFunctionKey(name)),
                    call.span().start())));
    if (references.size() > MAX_NESTING_DEPTH) {
      throw new WillowException(
          ErrorCode.DEPENDENCY_CYCLE,
          "The function %s calls itself, or is nested more than %d levels deep"
              .formatted(name, MAX_NESTING_DEPTH));
    }
    List<Definition.Parameter> parameters = function.parameters();
    Errors.checkArgumentCount(
        name,
        arguments,
        Lists.filter(parameters, parameter -> parameter.defaultValue() == null).size(),
        parameters.size());
    ParsedQuery source = function.source().applyCallerSettings(caller.environment.getSettings());
    // As in Spark, the arguments and the result are cast with the settings of the definition.
    Dialect dialect = createDialect(source, caller.environment);
    // Columns stand for the arguments, so that the body sees none of the caller's names.
    List<NamedColumn> placeholders = new ArrayList<>();
    Map<Expression, Expression> values = new HashMap<>();
    for (Definition.Parameter parameter : parameters) {
      DataType type = parameter.field().type();
      Expression value =
          placeholders.size() < arguments.size()
              ? arguments.get(placeholders.size())
              : bindBody(
                  source,
                  requireNonNull(parameter.defaultValue()),
                  new Scope(List.of()),
                  references,
                  caller.environment);
      Expression argument = castValue(value, type, dialect);
      Expression placeholder =
          argument instanceof Literal
              ? argument
              : caller.environment.allocator().createColumn(type);
      placeholders.add(new NamedColumn(name, parameter.field().name(), placeholder));
      values.put(placeholder, argument);
      caller.environment.allocator().getInFlags().addArgument(placeholder, argument);
    }
    Expression body =
        castValue(
            bindBody(
                source, function.body(), new Scope(placeholders), references, caller.environment),
            function.type(),
            dialect);
    if (caller.lambdas.hasParameters() && hasLambda(body)) {
      throw Errors.createUnsupported("A function with a lambda, called inside a lambda,");
    }
    Expression result = caller.removeCharType(Expressions.substitute(body, values));
    // The binder of a function's body has no rows, so only the outermost call can add columns.
    boolean isInFunction =
        caller.environment.enclosingViews().stream()
            .anyMatch(view -> Definition.isFunctionKey(view.name()));
    return isInFunction || caller.lambdas.hasParameters() || !UserCalls.isNondeterministic(result)
        ? result
        : assignRepeatedCalls(result, caller);
  }

  /** As in Spark, a nondeterministic argument is evaluated once, however often the body uses it. */
  private static Expression assignRepeatedCalls(Expression body, ExpressionBinder caller) {
    Map<Expression, Integer> useCounts = new LinkedHashMap<>();
    countNondeterministicParts(body, useCounts);
    Map<Expression, Expression> columns = new HashMap<>();
    useCounts.forEach(
        (part, useCount) -> {
          if (useCount > 1) {
            columns.put(
                part,
                caller.assignColumn(caller.applyGrouping(Expressions.substitute(part, columns))));
          }
        });
    return Expressions.substitute(body, columns);
  }

  /** Adds operands before their calls. The operands of a repeated call count once. */
  private static void countNondeterministicParts(
      Expression expression, Map<Expression, Integer> useCounts) {
    if (expression instanceof Call call
        && call.function() != ScalarFunction.LAMBDA
        && UserCalls.isNondeterministic(call)) {
      if (!useCounts.containsKey(call)) {
        call.arguments().forEach(argument -> countNondeterministicParts(argument, useCounts));
      }
      useCounts.merge(call, 1, Integer::sum);
    }
  }

  private static boolean hasLambda(Expression expression) {
    return expression instanceof Call call
        && (call.function() == ScalarFunction.LAMBDA
            || call.arguments().stream().anyMatch(Definitions::hasLambda));
  }

  private static Dialect createDialect(ParsedQuery source, Environment caller) {
    return source.getSettings().createDialect(caller.context().getStartTime());
  }

  private static Expression castValue(Expression value, @Nullable DataType type, Dialect dialect) {
    return type == null
        ? value
        : dialect.runInScope(() -> FunctionCalls.createCheckedCast(value, type));
  }

  /** Binds {@code body} with the settings of {@code source}. */
  private static Expression bindBody(
      ParsedQuery source,
      ExpressionNode body,
      Scope parameters,
      List<Environment.ViewReference> references,
      Environment caller) {
    // Definitions can expand exponentially, which the allocator's limit bounds.
    var _ = caller.allocator().createColumn(DataType.BOOLEAN);
    Environment environment =
        new Environment(
            caller.context(),
            caller.allocator(),
            source,
            Map.of(),
            null,
            references,
            caller.cachedViews(),
            false);
    return environment
        .createDialect()
        .runInScope(
            () ->
                new ExpressionBinder(
                        new BoundQuery(Relation.Values.SINGLE_ROW, parameters.columns()),
                        environment)
                    .bindExpression(body));
  }
}
