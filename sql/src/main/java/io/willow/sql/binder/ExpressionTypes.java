package io.willow.sql.binder;

import io.willow.columnar.DataType;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The types that a binding has given to the expressions of a syntax tree, even if it has failed.
 */
public final class ExpressionTypes {
  private static final ScopedValue<ExpressionTypes> CURRENT = ScopedValue.newInstance();

  private final IdentityHashMap<ExpressionNode, Expression> values = new IdentityHashMap<>();
  private final IdentityHashMap<ExpressionNode, String> columnNames = new IdentityHashMap<>();
  private @Nullable ColumnName failedName;
  private String nameError = "";
  private @Nullable WillowException failure;

  private ExpressionTypes() {}

  /** Runs {@code binding}, and keeps its error instead of throwing it. */
  public static ExpressionTypes recordTypes(Runnable binding) {
    ExpressionTypes recorded = new ExpressionTypes();
    try {
      ScopedValue.where(CURRENT, recorded).run(binding);
    } catch (WillowException e) {
      recorded.failure = e;
    }
    return recorded;
  }

  static Expression recordValue(ExpressionNode node, Expression value) {
    if (CURRENT.isBound()) {
      CURRENT.get().values.put(node, value);
    }
    return value;
  }

  static void recordColumnName(ExpressionNode item, String name) {
    if (CURRENT.isBound()) {
      CURRENT.get().columnNames.put(item, name);
    }
  }

  static Expression bindName(ColumnName name, NameResolver resolver) {
    try {
      return resolver.bindIdentifier(name);
    } catch (WillowException e) {
      // The name of an alias fails after the names in its definition.
      if (CURRENT.isBound() && !CURRENT.get().isNameError(e)) {
        CURRENT.get().failedName = name;
        CURRENT.get().nameError = String.valueOf(e.getMessage());
      }
      throw e;
    }
  }

  private boolean isNameError(WillowException error) {
    return failedName != null && String.valueOf(error.getMessage()).endsWith(nameError);
  }

  /** Returns null if the binding has not reached {@code node}. */
  public @Nullable DataType findType(ExpressionNode node) {
    return findValue(node) instanceof Expression value ? value.type() : null;
  }

  public @Nullable Expression findValue(ExpressionNode node) {
    return values.get(node);
  }

  /** Returns the name that the select item {@code item} has got, or null. */
  public @Nullable String findColumnName(ExpressionNode item) {
    return columnNames.get(item);
  }

  public @Nullable WillowException getFailure() {
    return failure;
  }

  /** Returns the name at which the binding has failed, or null. */
  public @Nullable ColumnName findUnresolvedName() {
    return failure != null && isNameError(failure) ? failedName : null;
  }
}
