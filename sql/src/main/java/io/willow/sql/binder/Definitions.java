package io.willow.sql.binder;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.session.Definition;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.syntax.ExpressionNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Expands the variables and temporary functions of a script. */
final class Definitions {
  private Definitions() {}

  static Expression bindVariable(Definition variable, Environment caller) {
    DataType type =
        variable.declaration() == null
            ? variable.type()
            : bindVariable(variable.declaration(), caller).type();
    // Spark evaluates a variable when it is assigned, so no setting of the caller applies.
    return bindBody(variable.source(), variable.body(), type, new Scope(List.of()), caller);
  }

  static Expression bindFunction(
      String name, Definition function, List<Expression> arguments, ExpressionBinder caller) {
    List<Definition.Parameter> parameters = function.parameters();
    Errors.checkArgumentCount(
        name,
        arguments,
        Lists.filter(parameters, parameter -> parameter.defaultValue() == null).size(),
        parameters.size());
    ParsedQuery source = function.source().applyCallerSettings(caller.environment.getSettings());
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
                  null,
                  new Scope(List.of()),
                  caller.environment);
      Expression argument = castValue(value, type);
      Expression placeholder =
          argument instanceof Literal
              ? argument
              : caller.environment.allocator().createColumn(type);
      placeholders.add(new NamedColumn(name, parameter.field().name(), placeholder));
      values.put(placeholder, argument);
    }
    Expression body =
        bindBody(
            source, function.body(), function.type(), new Scope(placeholders), caller.environment);
    if (caller.lambdas.hasParameters() && hasLambda(body)) {
      throw Errors.createUnsupported("A function with a lambda, called inside a lambda,");
    }
    return Expressions.substitute(body, values);
  }

  private static boolean hasLambda(Expression expression) {
    return expression instanceof Call call
        && (call.function() == ScalarFunction.LAMBDA
            || call.arguments().stream().anyMatch(Definitions::hasLambda));
  }

  private static Expression castValue(Expression value, DataType type) {
    return Dialect.getCurrent()
        .withAnsi(true)
        .runInScope(() -> FunctionCalls.createCheckedCast(value, type));
  }

  /** Binds {@code body} and casts it to {@code type}, both with the settings of {@code source}. */
  private static Expression bindBody(
      ParsedQuery source,
      ExpressionNode body,
      @Nullable DataType type,
      Scope parameters,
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
            List.of(),
            caller.cachedViews(),
            false);
    return environment
        .createDialect()
        .runInScope(
            () -> {
              Expression value =
                  new ExpressionBinder(
                          new BoundQuery(Relation.Values.SINGLE_ROW, parameters.columns()),
                          environment)
                      .bindExpression(body);
              return type == null ? value : castValue(value, type);
            });
  }
}
