package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.columnar.TypeKind;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.Signature;
import io.willow.sql.logical.TimestampParameters.Parameter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Follows the values of {@link TimestampParameters} through a bound statement. Expressions are
 * compared by identity: equal literals can be different parameters, and column ids repeat in the
 * queries of one statement.
 */
public final class TimestampFlow {
  /** Values that derive from {@code parameters} are combined with {@code partners}. */
  record Use(Set<Parameter> parameters, Set<Partner> partners) {}

  /** A value or a target that derives from no parameter. */
  enum Partner {
    LOCAL_TIME,
    DATE,
    STORED_INSTANT,
    /**
     * A constant such as {@code now()}, a text or a result, which also stands beside local times.
     */
    CONSTANT_INSTANT
  }

  /** The part of {@code value} that has {@code type}, or a target column if it is a NULL. */
  private record Operand(Expression value, DataType type, boolean isTarget) {
    Operand selectChild(int index) {
      return new Operand(
          value instanceof Call call && call.function() == ScalarFunction.MAKE_STRUCT
              ? call.arguments().get(index)
              : value,
          type.childType(index),
          isTarget);
    }
  }

  private final IdentityHashMap<Expression, Parameter> parameters = new IdentityHashMap<>();

  /** The definitions of columns, and the calls behind folded literals. */
  private final IdentityHashMap<Expression, List<Expression>> sources = new IdentityHashMap<>();

  private final Set<Relation> relations = Collections.newSetFromMap(new IdentityHashMap<>());
  private final List<List<Operand>> combinations = new ArrayList<>();

  private final List<Expression> instantUses = new ArrayList<>();

  TimestampFlow() {}

  void addParameter(Expression value, Parameter parameter) {
    parameters.put(value, parameter);
  }

  @SuppressWarnings("ReferenceEquality")
  public void addSource(Expression value, Expression source) {
    if (value != source) {
      sources.computeIfAbsent(value, _ -> new ArrayList<>()).add(source);
    }
  }

  /** Records the definitions of the columns of {@code relation} and its inputs. */
  public void addRelation(Relation relation) {
    if (!relations.add(relation)) {
      return;
    }
    relation.inputs().forEach(this::addRelation);
    switch (relation) {
      case Relation.Project project -> project.assignments().forEach(this::addSource);
      case Relation.Values values -> addRows(values.columns(), values.rows());
      case Relation.Expand expand -> addRows(expand.columns(), expand.projections());
      case Relation.Aggregate aggregate ->
          aggregate
              .measures()
              .forEach((column, measure) -> addFirstSource(column, measure.arguments()));
      case Relation.Window window ->
          window.operands().forEach(operand -> addSource(window.output(), operand));
      case Relation.Explode explode ->
          explode.outputs().forEach(output -> addSource(output, explode.collection()));
      default -> {}
    }
  }

  /** Further arguments of an aggregate, as in {@code max_by}, only select the value. */
  private void addFirstSource(Expression column, List<? extends Expression> arguments) {
    arguments.stream().limit(1).forEach(argument -> addSource(column, argument));
  }

  private void addRows(
      List<? extends Expression> columns, List<? extends List<? extends Expression>> rows) {
    for (List<? extends Expression> row : rows) {
      for (int index = 0; index < columns.size(); index++) {
        addSource(columns.get(index), row.get(index));
      }
    }
  }

  public void addCast(Expression value, DataType type) {
    addOperands(List.of(createOperand(value), createTarget(type)));
  }

  /** Records that {@code value} is written to a column of {@code type}. */
  public void addAssignment(Expression value, DataType type) {
    addOperands(List.of(createOperand(value), createTarget(type)));
    if (!type.containsType(DataType::isDatetime)) {
      addInstantUses(List.of(value));
    }
  }

  /** Records that the TIMESTAMP values among {@code values} have a use that is no DATE. */
  public void addInstantUses(List<Expression> values) {
    instantUses.addAll(
        Lists.filter(values, value -> value.type().containsType(DataType.TIMESTAMP::equals)));
  }

  /** Records that {@code values} are coerced to one type. */
  void addCoercion(List<? extends Expression> values) {
    addOperands(Lists.map(values, TimestampFlow::createOperand));
  }

  /** Records that the arguments with equal parameter types are combined. */
  void addCall(ScalarFunction function, List<Expression> arguments, Signature.Binding binding) {
    if (function == ScalarFunction.JSON_ROW) {
      return;
    }
    Map<DataType, List<Operand>> operandsByType = new LinkedHashMap<>();
    for (int index = 0; index < arguments.size(); index++) {
      Operand operand = createOperand(arguments.get(index));
      DataType type = binding.parameterTypes().get(index);
      while (type.kind() == TypeKind.ARRAY && operand.type().kind() == TypeKind.ARRAY) {
        type = type.childType(0);
        operand = operand.selectChild(0);
      }
      operandsByType.computeIfAbsent(type, _ -> new ArrayList<>()).add(operand);
    }
    operandsByType.values().forEach(operands -> addOperands(operands));
  }

  private static Operand createOperand(Expression value) {
    return new Operand(value, value.type(), false);
  }

  private static Operand createTarget(DataType type) {
    return new Operand(new Literal(null, type), type, true);
  }

  private void addOperands(List<Operand> operands) {
    if (operands.size() < 2
        || operands.stream()
            .noneMatch(operand -> operand.type().containsType(DataType.TIMESTAMP::equals))) {
      return;
    }
    combinations.add(
        Lists.filter(
            operands,
            operand -> operand.type().isDatetime() || operand.type().equals(DataType.VARCHAR)));
    List<Operand> nested = Lists.filter(operands, operand -> operand.type().isNested());
    int childCount =
        nested.stream().mapToInt(operand -> operand.type().children().size()).min().orElse(0);
    for (int index = 0; index < childCount; index++) {
      int childIndex = index;
      addOperands(Lists.map(nested, operand -> operand.selectChild(childIndex)));
    }
  }

  /** Call after the statement is bound, when every column has its definition. */
  List<Use> listUses() {
    return Lists.filter(
        Lists.concat(
            Lists.map(combinations, this::createUse),
            Lists.map(
                instantUses,
                value -> new Use(findParameters(value), EnumSet.of(Partner.CONSTANT_INSTANT)))),
        use -> !use.parameters().isEmpty());
  }

  /** Returns whether the statement takes days of stored instants, which are the session's days. */
  boolean usesSessionDays() {
    return combinations.stream()
        .map(this::createUse)
        .anyMatch(use -> use.partners().containsAll(Set.of(Partner.STORED_INSTANT, Partner.DATE)));
  }

  private Use createUse(List<Operand> operands) {
    Use use = new Use(new LinkedHashSet<>(), EnumSet.noneOf(Partner.class));
    for (Operand operand : operands) {
      if (operand.type().equals(DataType.VARCHAR)) {
        use.partners().add(Partner.CONSTANT_INSTANT);
        continue;
      }
      if (!operand.type().equals(DataType.TIMESTAMP)) {
        use.partners().add(operand.type().isTimestamp() ? Partner.LOCAL_TIME : Partner.DATE);
        continue;
      }
      Set<Parameter> found = findParameters(operand.value());
      boolean isConstant = Expressions.findColumns(operand.value()).isEmpty();
      if (!found.isEmpty()) {
        use.parameters().addAll(found);
      } else if (!isCoerced(operand.value())) {
        use.partners()
            .add(
                isConstant && !operand.isTarget()
                    ? Partner.CONSTANT_INSTANT
                    : Partner.STORED_INSTANT);
      }
    }
    return use;
  }

  /** The binder also combines operands that it has already cast from a local type. */
  private boolean isCoerced(Expression value) {
    Expression unfolded =
        value instanceof Literal ? sources.getOrDefault(value, List.of(value)).getFirst() : value;
    return unfolded instanceof Call call
        && EvaluationMode.decodeCall(call).call() instanceof Call cast
        && cast.function() == ScalarFunction.CAST
        && cast.arguments().getFirst().type().containsType(TimestampParameters::isLocal);
  }

  Set<Parameter> findParameters(Expression root) {
    Set<Parameter> found = new LinkedHashSet<>();
    Set<Expression> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Expression> pending = new ArrayDeque<>(List.of(root));
    while (pending.poll() instanceof Expression value) {
      if (parameters.get(value) instanceof Parameter parameter) {
        found.add(parameter);
      } else if (mayCarryTime(value.type()) && visited.add(value)) {
        pending.addAll(sources.getOrDefault(value, List.of()));
        pending.addAll(value instanceof Call call ? call.arguments() : List.of());
      }
    }
    return found;
  }

  /** The binder computes some datetime functions on microseconds. */
  private static boolean mayCarryTime(DataType type) {
    return type.equals(DataType.BIGINT) || type.containsType(DataType::isTimestamp);
  }
}
