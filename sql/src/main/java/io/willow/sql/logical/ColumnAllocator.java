package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Call;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.expression.ExpressionSizes;
import io.willow.plan.function.ScalarFunction;
import io.willow.sql.syntax.ColumnRules;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Assigns the column ids of one statement. */
public final class ColumnAllocator {
  /** Bounds the plan of a statement whose CTEs or views expand exponentially. */
  private static final int MAX_COLUMN_COUNT = 1_000_000;

  private static final int MAX_EXPANSION_COUNT = 20_000;

  private final Map<Object, Integer> firstIdsByDefinition = new HashMap<>();
  private final Map<Integer, Integer> originalIds = new HashMap<>();
  private final Map<ColumnReference, String> outputNames = new HashMap<>();
  private final Map<ColumnReference, ColumnRules.StringLength> stringLengths = new HashMap<>();
  private final Map<Integer, Integer> extraCopiesByOriginalId = new HashMap<>();
  private final Map<ColumnReference, Integer> sharedQueryEndIds = new HashMap<>();
  private final Map<ColumnReference, ColumnDefault> defaultValues = new HashMap<>();
  private final Set<ColumnReference> clockColumns = new HashSet<>();
  private final InFlags inFlags;
  private final SharedDefinitions sharedDefinitions;
  private final ExpressionSizes expressionSizes = new ExpressionSizes();
  private int expansionCount;
  private int columnCount;
  private boolean hasUserCalls;
  private boolean hasNondeterministicCalls;

  public ColumnAllocator() {
    this(
        new InFlags(Set.of()),
        new SharedDefinitions(SharedDefinitions.Mode.COPY, /* isMultiJob= */ false));
  }

  public ColumnAllocator(InFlags inFlags, SharedDefinitions sharedDefinitions) {
    this.inFlags = inFlags;
    this.sharedDefinitions = sharedDefinitions;
  }

  public SharedDefinitions getSharedDefinitions() {
    return sharedDefinitions;
  }

  public ColumnReference createColumn(DataType type) {
    if (columnCount == MAX_COLUMN_COUNT) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "The statement's plan has more than " + MAX_COLUMN_COUNT + " columns");
    }
    return new ColumnReference(columnCount++, type);
  }

  public ExpressionSizes getExpressionSizes() {
    return expressionSizes;
  }

  /** Returns a new column with the type, the declared length and the default of {@code column}. */
  public ColumnReference createCopy(ColumnReference column) {
    ColumnReference copy = createColumn(column.type());
    if (stringLengths.get(column) instanceof ColumnRules.StringLength length) {
      stringLengths.put(copy, length);
    }
    setDefaultValue(copy, findDefaultValue(column));
    return copy;
  }

  /** Returns {@code expression} if it is a column, or else its column in {@code assignments}. */
  public ColumnReference assignColumn(
      Expression expression, Map<ColumnReference, Expression> assignments) {
    if (expression instanceof ColumnReference column) {
      return column;
    }
    ColumnReference column = createColumn(expression.type());
    assignments.put(column, expression);
    setDefaultValue(column, findDefaultValue(expression));
    return column;
  }

  /** Records that {@code column} is a CHAR or VARCHAR column of a table. */
  public void setStringLength(ColumnReference column, ColumnRules.StringLength length) {
    stringLengths.put(column, length);
  }

  public ColumnRules.@Nullable StringLength findStringLength(Expression value) {
    return value instanceof ColumnReference column ? stringLengths.get(column) : null;
  }

  /** Records the DEFAULT that a table created from {@code column} inherits. */
  public void setDefaultValue(ColumnReference column, ColumnDefault value) {
    defaultValues.compute(column, (_, _) -> value.equals(ColumnDefault.NONE) ? null : value);
  }

  /** In Spark, the default of a struct's field is part of the struct's type. */
  public ColumnDefault findDefaultValue(Expression value) {
    if (value instanceof ColumnReference column) {
      return defaultValues.getOrDefault(column, ColumnDefault.NONE);
    }
    if (defaultValues.isEmpty() || !(value instanceof Call call)) {
      return ColumnDefault.NONE;
    }
    if (call.function() == ScalarFunction.MAKE_STRUCT) {
      return ColumnDefault.ofFields(Lists.map(call.arguments(), this::findDefaultValue));
    }
    if (call.function() == ScalarFunction.GET_FIELD
        && call.arguments().getLast() instanceof Literal(Integer index, _)) {
      List<ColumnDefault> fields = findDefaultValue(call.arguments().getFirst()).fields();
      return index < fields.size() ? fields.get(index) : ColumnDefault.NONE;
    }
    DataType struct = removeArrays(call.type());
    return struct.kind() != TypeKind.STRUCT
        ? ColumnDefault.NONE
        : call.arguments().stream()
            .filter(argument -> removeArrays(argument.type()).equals(struct))
            .findFirst()
            .map(argument -> ColumnDefault.ofFields(findDefaultValue(argument).fields()))
            .orElse(ColumnDefault.NONE);
  }

  private static DataType removeArrays(DataType type) {
    return type.kind() == TypeKind.ARRAY ? removeArrays(type.elementType()) : type;
  }

  /** Records that {@code column} is computed from the job's start time. */
  public void markClockColumn(ColumnReference column) {
    clockColumns.add(column);
  }

  public Set<ColumnReference> getClockColumns() {
    return Collections.unmodifiableSet(clockColumns);
  }

  public InFlags getInFlags() {
    return inFlags;
  }

  /** Binds a reference to a CTE or view. Each creates corresponding columns in the same order. */
  public <T> T expandDefinition(Object definition, Supplier<T> binder) {
    if (++expansionCount > MAX_EXPANSION_COUNT) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "With its views and CTEs expanded, the statement reads them more than %,d times, which is the limit. Store an inner one in a table"
              .formatted(MAX_EXPANSION_COUNT));
    }
    int firstId = columnCount;
    T expansion = binder.get();
    int offset = firstIdsByDefinition.computeIfAbsent(definition, _ -> firstId) - firstId;
    for (int id = firstId; offset != 0 && id < columnCount; id++) {
      originalIds.put(id, originalIds.computeIfAbsent(id + offset, original -> original));
      extraCopiesByOriginalId.merge(getOriginalId(id), 1, Integer::sum);
    }
    return expansion;
  }

  /** Returns the id that {@code column} has in the first expansion of its CTE or view. */
  public int getOriginalId(ColumnReference column) {
    return getOriginalId(column.index());
  }

  private int getOriginalId(int id) {
    return originalIds.getOrDefault(id, id);
  }

  /**
   * Returns 1 unless {@code column} belongs to a CTE or view that has several references, or to a
   * shared query. The result is then greater than for the columns of that query's readers.
   */
  public int countCopies(ColumnReference column) {
    return 1 + extraCopiesByOriginalId.getOrDefault(getOriginalId(column), 0);
  }

  public int getColumnCount() {
    return columnCount;
  }

  /**
   * Records that other jobs also evaluate the query whose ids start at {@code firstId}, and may
   * read any of its {@code outputs}.
   */
  public void markShared(int firstId, Collection<ColumnReference> outputs) {
    outputs.forEach(column -> sharedQueryEndIds.put(column, columnCount));
    for (int id = firstId; id < columnCount; id++) {
      extraCopiesByOriginalId.merge(getOriginalId(id), 1, Integer::sum);
    }
  }

  /** Returns the id after those of the shared query that outputs {@code column}, or else 0. */
  public int findSharedQueryEnd(ColumnReference column) {
    return sharedQueryEndIds.getOrDefault(column, 0);
  }

  /** Records the name that the statement's output gives to {@code column}, for error messages. */
  public void setOutputName(ColumnReference column, String name) {
    outputNames.putIfAbsent(column, name);
  }

  public Optional<String> findOutputName(ColumnReference column) {
    return Optional.ofNullable(outputNames.get(column));
  }

  public void markUserCall(boolean isDeterministic) {
    hasUserCalls = true;
    hasNondeterministicCalls |= !isDeterministic;
  }

  public boolean hasNondeterministicCalls() {
    return hasNondeterministicCalls;
  }

  /** Returns whether any expression of the statement may call a user function. */
  public boolean hasUserCalls() {
    return hasUserCalls;
  }
}
