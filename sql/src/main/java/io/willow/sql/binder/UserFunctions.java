package io.willow.sql.binder;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.columnar.ZoneConverter;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.expression.UserCalls;
import io.willow.plan.function.FunctionDescription;
import io.willow.plan.function.UserCode;
import io.willow.plan.function.UserFunction;
import io.willow.sql.CatalogEntry;
import io.willow.sql.PlanningContext;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.Definition;
import io.willow.sql.session.FunctionNames;
import io.willow.sql.session.FunctionSettings;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TextParser;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.UserCall;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Resolves the functions that users define, and binds the calls of their code. */
public final class UserFunctions {
  private static final Set<Integer> PYTHON_EVAL_TYPES =
      Set.of(UserCode.Python.ROW, UserCode.Python.ARROW_ROW, UserCode.Python.SCALAR_PANDAS);

  private UserFunctions() {}

  /** A temporary function hides a built-in one, which hides a persistent one. */
  static @Nullable Definition findDefinition(String name, Environment environment) {
    if (environment.isMacro()) {
      return null;
    }
    if (environment.getSettings().findFunction(name) instanceof Definition temporary) {
      return temporary;
    }
    return BuiltinFunctions.isBuiltin(name)
        ? null
        : findPersistentFunction(
            FunctionNames.resolveName(name, environment.source().getScope()),
            environment.context(),
            environment.source().getParser());
  }

  public static @Nullable Definition findPersistentFunction(
      String catalogName, PlanningContext context, TextParser parser) {
    return FunctionNames.isFunctionName(catalogName)
            && context.findEntry(catalogName).orElse(null) instanceof CatalogEntry.View stored
        ? FunctionNames.parseStoredText(stored.query().get(), parser)
        : null;
  }

  /** Throws unless a call of the new persistent function {@code name} can be bound. */
  public static void checkDefinition(String name, Definition function, PlanningContext context) {
    Environment environment =
        new Environment(
            context,
            new ColumnAllocator(),
            function.source(),
            Map.of(),
            null,
            List.of(),
            CachedViews.EMPTY,
            false);
    if (function.findCode() instanceof UserCode code) {
      context.checkUserCodeAllowed(name);
      // Without USING JAR, the class may be in a jar that each caller adds.
      if (code instanceof UserCode.JavaClass javaClass && !javaClass.jars().isEmpty()) {
        var _ = describeFunction(name, code, null, environment);
      }
      return;
    }
    ExpressionBinder binder =
        new ExpressionBinder(new BoundQuery(Relation.Values.SINGLE_ROW, List.of()), environment);
    List<Expression> arguments =
        Lists.map(
            function.parameters(),
            parameter -> environment.allocator().createColumn(parameter.field().type()));
    int requiredCount =
        Lists.filter(function.parameters(), parameter -> parameter.defaultValue() == null).size();
    for (int count : new TreeSet<>(List.of(requiredCount, arguments.size()))) {
      var _ =
          Definitions.bindFunction(
              new FunctionCall(function.body().span(), name, List.of()),
              function,
              arguments.subList(0, count),
              binder);
    }
  }

  static Expression bindCall(FunctionCall call, Definition function, ExpressionBinder binder) {
    if (function.findCode() instanceof UserCode code) {
      return bindCall(new UserCall(call.span(), call.name(), code, call.arguments()), binder);
    }
    return Definitions.bindFunction(call, function, binder.bindArguments(call.arguments()), binder);
  }

  static Expression bindCall(UserCall call, ExpressionBinder binder) {
    Call value = createCall(call, binder.bindArguments(call.arguments()), binder);
    if (Objects.requireNonNull(UserCalls.findFunction(value)).description().isTableFunction()) {
      throw Errors.createInvalid(
          call.name() + " is allowed only as a select item, in FROM and in LATERAL VIEW");
    }
    return value;
  }

  /** Returns whether {@code node} calls a class that generates rows. */
  static boolean isTableFunction(ExpressionNode node, Environment environment) {
    return node instanceof FunctionCall call
        && findDefinition(call.name(), environment) instanceof Definition function
        && function.findCode() instanceof UserCode.JavaClass code
        && environment
            .locateErrors(node, () -> describeFunction(call.name(), code, null, environment))
            .isTableFunction();
  }

  /** The rows that a table function generates from one input row, as an array of structs. */
  record GeneratedRows(Expression array, boolean isOuter) {}

  /** Returns null unless {@code call} names a user's table function. */
  static @Nullable GeneratedRows bindTableCall(FunctionCall call, ExpressionBinder binder) {
    Environment environment = binder.environment;
    for (String name : List.of(call.name(), FunctionNames.removeOuterSuffix(call.name()))) {
      if (isTableFunction(call.withName(name), environment)) {
        UserCode code = Objects.requireNonNull(findDefinition(name, environment)).findCode();
        return new GeneratedRows(
            createCall(
                new UserCall(call.span(), name, Objects.requireNonNull(code), call.arguments()),
                Lists.map(binder.bindArguments(call.arguments()), binder::applyGrouping),
                binder),
            !name.equals(call.name()));
      }
    }
    return null;
  }

  private static Call createCall(
      UserCall call, List<Expression> arguments, ExpressionBinder binder) {
    Environment environment = binder.environment;
    FunctionDescription description =
        describeFunction(call.name(), call.code(), arguments, environment);
    environment.allocator().markUserCall(description.isDeterministic());
    UserFunction.Settings settings = readSettings(call.code(), environment);
    return UserCalls.createCall(
        new UserFunction(
            call.name(),
            call.code(),
            description,
            Lists.map(arguments, Literal.class::isInstance),
            description.isDeterministic() ? 0 : RandomFunctions.deriveSeed(call, environment),
            binder.hasRequestedInputOrder()
                && !FunctionSettings.areFunctionsStateless(environment.getSettings()),
            environment
                .getSettings()
                .findValue(FunctionSettings.SESSION_ID)
                .map(settings::withSession)
                .orElse(settings)),
        arguments);
  }

  /** As in Spark, only pandas gets timestamps in the session's zone. */
  private static UserFunction.Settings readSettings(UserCode code, Environment environment) {
    SessionSettings settings = environment.getSettings();
    ZoneId zone =
        code instanceof UserCode.Python python && python.evalType() == UserCode.Python.SCALAR_PANDAS
            ? ZoneConverter.parseZone(settings.getCurrentTimeZone())
            : environment.context().getHostTimeZone();
    // Calls share a process only if the names of their zones are equal.
    return FunctionSettings.readSettings(
        settings, zone.normalized().getId(), environment.context().getUserName());
  }

  private static FunctionDescription describeFunction(
      String name, UserCode code, @Nullable List<Expression> arguments, Environment environment) {
    PlanningContext context = environment.context();
    context.checkUserCodeAllowed(name);
    SessionSettings settings = environment.getSettings();
    return switch (code) {
      case UserCode.Python python when !PYTHON_EVAL_TYPES.contains(python.evalType()) ->
          throw new WillowException(
              ErrorCode.UNSUPPORTED,
              "The Python function %s has eval type %d. Only udf and scalar pandas_udf are supported"
                  .formatted(name, python.evalType()));
      case UserCode.Python python ->
          new FunctionDescription(python.resultType(), false, python.isDeterministic(), List.of());
      case UserCode.JavaClass javaClass ->
          context.describeClass(
              name,
              new UserCode.JavaClass(
                  javaClass.className(),
                  Lists.union(FunctionSettings.listJars(settings), javaClass.jars()),
                  javaClass.resultType()),
              arguments,
              readSettings(code, environment));
    };
  }
}
