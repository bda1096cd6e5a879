package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.createConjunction;
import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.logical.Expressions.requireValue;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.AggregateCall;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.expression.Infallibility;
import io.willow.plan.function.AggregateFunction;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Measure;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SortKey;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Star;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Binds one call of an aggregate function as an expression over one or more measures. */
final class AggregateCallBinder {
  private static final Map<String, AggregateFunction> FUNCTIONS =
      Arrays.stream(AggregateFunction.values())
          .flatMap(
              function -> function.getSqlNames().stream().map(name -> Map.entry(name, function)))
          .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));

  /** The accumulator of APPROX_COUNT_DISTINCT has 512 registers. */
  private static final int DEFAULT_INDEX_BITS = 9;

  private final FunctionCall syntax;
  private final String name;
  private final ExpressionBinder binder;
  private final @Nullable Groups groups;
  private final Function<Measure, Expression> evaluator;
  private final @Nullable ColumnReference filter;

  /** The columns whose equal values make up the aggregated rows. */
  record Groups(List<ColumnReference> keys) {}

  /**
   * {@code groups} is null for grouping sets and moving frames. {@code evaluator} gives the column
   * with a measure's result.
   */
  AggregateCallBinder(
      FunctionCall syntax,
      ExpressionBinder binder,
      @Nullable Groups groups,
      Function<Measure, Expression> evaluator) {
    this.syntax = syntax;
    this.name = syntax.name();
    this.binder = binder;
    this.groups = syntax.distinct() ? null : groups;
    this.evaluator = evaluator;
    this.filter =
        syntax.filter() == null ? null : binder.assignColumn(binder.bindPredicate(syntax.filter()));
  }

  /** A user's function hides an aggregate as it hides any other function. */
  static boolean isAggregate(FunctionCall call, Environment environment) {
    return isAggregate(call) && UserFunctions.findDefinition(call.name(), environment) == null;
  }

  static boolean isAggregate(FunctionCall call) {
    return FUNCTIONS.containsKey(call.name())
        || Set.of("mode", "skewness", "kurtosis", "product").contains(call.name())
        || call.name().startsWith("regr_");
  }

  /** Returns the arguments without the star of {@code count(*)}. */
  static List<ExpressionNode> listArguments(FunctionCall call) {
    return !call.distinct()
            && call.arguments().size() == 1
            && call.arguments().getFirst() instanceof Star star
            && star.qualifier().isEmpty()
            && star.excluded().isEmpty()
        ? List.of()
        : call.arguments();
  }

  private AggregateFunction getFunction() {
    return switch (FUNCTIONS.get(name)) {
      case null -> throw Errors.createUnsupported("This use of " + name);

      case AggregateFunction function -> function;
    };
  }

  Expression bindCall() {
    List<Expression> values = new ArrayList<>();
    // RowAlignment needs calls with different filters to share their sort key, which a guard
    // prevents.
    for (Expression argument : binder.bindArguments(listArguments(syntax))) {
      Expression value = binder.applyGrouping(argument);
      boolean isSortKey = name.matches("(min|max)_by|arg_(min|max)") && values.size() == 1;
      values.add(isSortKey && !parsesOrDivides(value) ? value : guardByFilter(value));
    }
    boolean isAligned = FUNCTIONS.get(name) == AggregateFunction.COLLECT_LIST && !syntax.distinct();
    List<SortKey> keys =
        new OrderByBinder(binder, List.of())
            .bindItems(syntax.order(), key -> isAligned ? key : guardByFilter(key));
    if (isAggregate(syntax)
        && !syntax.distinct()
        && FunctionMacros.findMacro(name, values.size()) instanceof FunctionMacros.Macro macro) {
      return expandMacro(macro, values);
    }
    if (groups != null
        && name.matches("skewness|kurtosis")
        && FunctionMacros.findMacro("_" + name, values.size())
            instanceof FunctionMacros.Macro macro) {
      return expandMacro(macro, List.of(subtractMean(guardString(values.getFirst()), groups)));
    }
    if (name.matches("skewness|kurtosis")) {
      Errors.checkArgumentCount(name, values, 1, 1);
    } else if (name.startsWith("regr_") && FunctionMacros.findMacro(name, 2) != null) {
      Errors.checkArgumentCount(name, values, 2, 2);
    }
    if (groups != null && name.equals("mode")) {
      return evaluateMeasure(createMode(values, keys, groups));
    }

    if (name.equals("approx_count_distinct")) {
      return bindDistinctEstimate(values);
    }
    if (name.matches("percentile_(cont|disc)") && keys.size() == 1) {
      return bindOrderedPercentile(keys.getFirst(), values);
    }
    return bindValues(values, keys);
  }

  /** A FILTER often excludes the rows for which {@code value} fails. */
  private Expression guardByFilter(Expression value) {
    return canFail(value) ? applyFilter(value) : value;
  }

  /** Guards a value that an implicit cast may parse. */
  private Expression guardString(Expression value) {
    return value.type().equals(DataType.VARCHAR) ? applyFilter(value) : value;
  }

  /** A constant, such as the fraction of a percentile, stays a constant. */
  private Expression applyFilter(Expression value) {
    return filter == null || Expressions.findColumns(value).isEmpty()
        ? value
        : Operators.createCase(List.of(filter), List.of(value, new Literal(null, value.type())));
  }

  private static boolean canFail(Expression value) {
    if (value instanceof Call call
        && (call.function() == ScalarFunction.MAKE_STRUCT
            || call.function() == ScalarFunction.GET_FIELD)) {
      return call.arguments().stream().anyMatch(AggregateCallBinder::canFail);
    }
    return !Infallibility.isInfallible(value);
  }

  private static boolean parsesOrDivides(Expression value) {
    return value instanceof Call call
        && (call.function() == ScalarFunction.DIVIDE
            || (call.function() == ScalarFunction.CAST
                && call.arguments().getFirst().type().equals(DataType.VARCHAR))
            || call.arguments().stream().anyMatch(AggregateCallBinder::parsesOrDivides));
  }

  private Expression expandMacro(FunctionMacros.Macro macro, List<Expression> values) {
    return binder.bindWithAggregates(
        inner -> new AggregateCallBinder(inner, binder, null, this::evaluateMeasure).bindCall(),
        () -> binder.expandMacro(macro, Lists.map(values, this::guardString)));
  }

  /** Sums of powers of the values themselves would cancel where the mean is large. */
  private Expression subtractMean(Expression value, Groups rows) {
    ColumnReference number =
        binder.assignColumn(FunctionCalls.createCheckedCast(value, DataType.DOUBLE));
    return Arithmetic.createOperation(
        ScalarFunction.SUBTRACT,
        number,
        addPartitionAggregate(Measure.create(AggregateFunction.AVG, number), rows.keys));
  }

  private ColumnReference addPartitionAggregate(Measure measure, List<ColumnReference> keys) {
    ColumnReference result = binder.environment.allocator().createColumn(measure.getType());
    binder.setRelation(
        Relation.Window.createPartitionAggregate(
            binder.getRelation(),
            keys.stream().distinct().toList(),
            List.of(),
            measure.withFilter(filter),
            result));
    return result;
  }

  private Expression bindValues(List<Expression> values, List<SortKey> keys) {
    if (name.contains("percentile")
        && values.size() > 1
        && values.get(1) instanceof Call fractions
        && fractions.function() == ScalarFunction.MAKE_ARRAY
        && !fractions.arguments().isEmpty()) {
      // Over a moving frame, only a single fraction is computed incrementally.
      List<Expression> results =
          Lists.map(
              fractions.arguments(),
              fraction -> bindValues(Lists.replace(values, 1, requireValue(fraction)), keys));
      return createCall(
          ScalarFunction.NVL2,
          results.getFirst(),
          NestedValues.createArray(results),
          Expressions.UNTYPED_NULL);
    }
    if (name.matches("(try_)?(sum|avg)|mean|median|.*percentile.*")
        && !values.isEmpty()
        && values.getFirst().type().isInterval()) {
      DataType type = values.getFirst().type();
      Expression amount =
          bindValues(
              Lists.replace(
                  values,
                  0,
                  createCast(
                      Intervals.getAmount(values.getFirst()),
                      name.matches(".*avg|mean")
                          ? TypeCoercion.toDecimalType(DataType.BIGINT)
                          : DataType.BIGINT)),
              keys);
      if (name.equals("try_sum") && type.startField().countsMonths()) {
        amount = FunctionCalls.createExplicitCast(amount, DataType.INTEGER, /* isTry= */ true);
      }
      if (name.equals("try_avg")) {
        Expression sum =
            new AggregateCallBinder(syntax.withName("try_sum"), binder, groups, evaluator)
                .bindValues(values, keys);
        amount = createCall(ScalarFunction.NVL2, sum, amount, Expressions.UNTYPED_NULL);
      }
      return Intervals.createFromAmount(
          name.matches(".*avg|mean")
              ? Arithmetic.createRounding(ScalarFunction.ROUND, List.of(amount))
              : amount,
          name.matches(".*sum|.*approx.*") ? type : Intervals.getWidestType(type));
    }
    if (name.matches("string_agg|listagg") && BinaryStrings.areAllBinary(values)) {
      return BinaryStrings.toBinary(
          bindValues(Lists.map(values, BinaryStrings::toCharacters), keys));
    }
    return evaluateMeasure(createMeasure(values, keys));
  }

  /**
   * The optimizer has more rules for SUM and AVG, so they are kept wherever they cannot overflow.
   */
  private static AggregateFunction chooseOverflowMode(AggregateFunction function, DataType type) {
    boolean isTry = function == AggregateFunction.TRY_SUM || function == AggregateFunction.TRY_AVG;
    boolean isSum = function == AggregateFunction.SUM || function == AggregateFunction.TRY_SUM;
    if (!isTry
        && (Dialect.getCurrent().isAnsi() || !(isSum || function == AggregateFunction.AVG))) {
      return function;
    }
    if (isSum && type.equals(DataType.BIGINT)) {
      return isTry ? AggregateFunction.TRY_SUM : AggregateFunction.WRAPPING_SUM;
    }
    if (type.isDecimal() && type.precision() > DataType.MAX_DECIMAL_PRECISION - 10) {
      return isSum ? AggregateFunction.TRY_SUM : AggregateFunction.TRY_AVG;
    }
    return isSum ? AggregateFunction.SUM : AggregateFunction.AVG;
  }

  private Expression evaluateMeasure(Measure measure) {
    Measure filtered = measure.withFilter(filter);
    return evaluator.apply(syntax.ignoreNulls() ? ignoreNulls(filtered, binder) : filtered);
  }

  /** Makes FIRST or LAST skip the rows whose value is NULL, as every other function does. */
  static Measure ignoreNulls(Measure measure, ExpressionBinder binder) {
    if (measure.function() != AggregateFunction.FIRST
        && measure.function() != AggregateFunction.LAST) {
      return measure;
    }
    return addCondition(
        measure, createCall(ScalarFunction.IS_NOT_NULL, measure.arguments().getFirst()), binder);
  }

  static Measure addCondition(Measure measure, Expression condition, ExpressionBinder binder) {
    return measure.withFilter(
        binder.assignColumn(
            measure.filter() == null
                ? condition
                : createConjunction(List.of(measure.filter(), condition))));
  }

  private Expression bindOrderedPercentile(SortKey key, List<Expression> fractions) {
    Expression value =
        key.column().type().isNumeric() ? createCast(key.column(), DataType.DOUBLE) : key.column();
    UnaryOperator<Expression> percentile =
        number -> bindValues(Lists.concat(List.of(number), fractions), List.of());
    if (!key.descending()) {
      return percentile.apply(value);
    }
    UnaryOperator<Expression> negate =
        number -> FunctionCalls.createSignChange(ScalarFunction.NEGATE, List.of(number));
    Function<Expression, Expression> descending = negate.andThen(percentile).andThen(negate);
    if (!key.column().type().isFloatingPoint()) {
      return descending.apply(value);
    }
    // A negated NaN is still the greatest value, so infinity takes its position.
    Literal nan = new Literal(Double.NaN, DataType.DOUBLE);
    Expression isNan = createCall(ScalarFunction.EQUAL, value, nan);
    Expression readsNan =
        createCall(
            ScalarFunction.GREATER_THAN,
            descending.apply(createCast(isNan, DataType.DOUBLE)),
            new Literal(0.0, DataType.DOUBLE));
    return createCall(
        ScalarFunction.IF,
        readsNan,
        nan,
        descending.apply(
            createCall(
                ScalarFunction.IF,
                isNan,
                new Literal(Double.POSITIVE_INFINITY, DataType.DOUBLE),
                value)));
  }

  /** A window counts each value. The least value wins a tie, or the greatest with DESC. */
  private Measure createMode(List<Expression> values, List<SortKey> keys, Groups rows) {
    List<Expression> operands = Lists.concat(Lists.map(keys, SortKey::column), values);
    Errors.checkArgumentCount(name, operands, 1, 2);
    ColumnReference value = binder.assignKey(operands.getFirst());
    ColumnReference count =
        addPartitionAggregate(
            Measure.create(AggregateFunction.COUNT, value),
            Lists.concat(rows.keys, List.of(value)));
    return !keys.isEmpty() && keys.getFirst().descending()
        ? Measure.create(AggregateFunction.MAX_BY, value, count)
        : Measure.create(
            AggregateFunction.MIN_BY,
            value,
            binder.assignColumn(createCall(ScalarFunction.NEGATE, count)));
  }

  /** Returns whether the order of nested values can depend on a part that follows -0.0 or 0.0. */
  private static boolean comparesAfterFloat(DataType type) {
    List<Field> fields = type.children();
    return type.kind() == TypeKind.STRUCT
        ? fields.subList(0, fields.size() - 1).stream()
                .anyMatch(field -> field.type().containsType(DataType::isFloatingPoint))
            || comparesAfterFloat(fields.getLast().type())
        : type.isNested() && type.containsType(DataType::isFloatingPoint);
  }

  /** Spark derives the number of registers from the relative standard deviation. */
  private Expression bindDistinctEstimate(List<Expression> values) {
    Errors.checkArgumentCount(name, values, 1, 2);
    Expression hash =
        createCall(
            ScalarFunction.NVL2,
            values.getFirst(),
            createCall(ScalarFunction.XXHASH64, values.getFirst()),
            Expressions.UNTYPED_NULL);
    double deviation =
        values.size() == 1 ? 0.05 : FunctionCalls.requireConstantDouble(values.getLast());
    int indexBits = (int) Math.ceil(2 * Math.log(1.106 / deviation) / Math.log(2));
    if (indexBits == DEFAULT_INDEX_BITS) {
      return evaluateMeasure(
          Measure.create(AggregateFunction.APPROX_COUNT_DISTINCT, binder.assignColumn(hash)));
    }
    if (indexBits < 4 || indexBits > 24) {
      throw Errors.createInvalid(
          "The relative deviation of " + name + " must be from 0.0003 to 0.39, got " + deviation);
    }
    // A state of fixed size would reserve all registers for each group.
    Expression bitCount = Expressions.createInteger(indexBits);
    ColumnReference entry =
        binder.assignColumn(createCall(ScalarFunction.REGISTER_ENTRY, hash, bitCount));
    return createCall(
        ScalarFunction.ESTIMATE_CARDINALITY,
        evaluateMeasure(
            new Measure(
                AggregateFunction.COLLECT_SET,
                List.of(entry),
                null,
                /* distinct= */ true,
                List.of())),
        bitCount);
  }

  private Measure createMeasure(List<Expression> operands, List<SortKey> keys) {
    AggregateFunction function = getFunction();
    if (syntax.arguments().isEmpty()) {
      throw Errors.createInvalid(name + " needs an argument");
    }
    if (!keys.isEmpty()
        && function != AggregateFunction.STRING_AGG
        && function != AggregateFunction.COLLECT_LIST) {
      throw Errors.createUnsupported("This ORDER BY in " + name);
    }
    boolean distinct =
        function == AggregateFunction.COLLECT_SET
            || (syntax.distinct()
                && function != AggregateFunction.MIN
                && function != AggregateFunction.MAX);
    List<Expression> values = distinct ? Lists.map(operands, Comparisons::normalizeKey) : operands;
    if (function == AggregateFunction.STRING_AGG && values.size() == 1) {
      values = List.of(values.getFirst(), createString(""));
    } else if ((function == AggregateFunction.MIN_BY || function == AggregateFunction.MAX_BY)
        && values.size() == 2) {
      values = List.of(values.getFirst(), Comparisons.normalizeKey(values.getLast()));
    } else if ((function == AggregateFunction.MIN || function == AggregateFunction.MAX)
        && values.size() == 1
        && comparesAfterFloat(values.getFirst().type())) {
      return Measure.create(
          function == AggregateFunction.MIN ? AggregateFunction.MIN_BY : AggregateFunction.MAX_BY,
          binder.assignColumn(values.getFirst()),
          binder.assignKey(values.getFirst()));
    }
    List<ColumnReference> arguments = new ArrayList<>();
    for (DataType type : function.getParameterTypes(Lists.map(values, Expression::type))) {
      Expression value = values.get(arguments.size());
      arguments.add(
          binder.assignColumn(
              createCast(value.type().equals(type) ? value : guardString(value), type)));
    }
    keys.forEach(key -> arguments.add(key.column()));

    if (distinct
        && !operands.stream()
            .map(binder::assignKey)
            .toList()
            .containsAll(Lists.map(keys, SortKey::column))) {
      throw Errors.createInvalid(
          "With DISTINCT, the ORDER BY of " + name + " must be its argument");
    }
    return new Measure(
        arguments.isEmpty() ? function : chooseOverflowMode(function, arguments.getFirst().type()),
        arguments,
        null,
        distinct,
        Lists.map(keys, key -> new AggregateCall.Ordering(key.descending(), key.nullsFirst())));
  }
}
