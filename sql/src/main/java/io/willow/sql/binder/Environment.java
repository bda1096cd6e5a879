package io.willow.sql.binder;

import io.willow.columnar.WillowException;
import io.willow.sql.PlanningContext;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.parser.ParsedQuery;
import io.willow.sql.parser.TableScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/**
 * What a part of a query can refer to, besides its own FROM clause.
 *
 * @param outer the binder of the enclosing query's expression, inside a subquery
 * @param enclosingViews the views that are being expanded
 * @param isMacro whether {@code source} is the body of a macro, whose positions mean nothing to
 *     users
 */
record Environment(
    PlanningContext context,
    ColumnAllocator allocator,
    ParsedQuery source,
    Map<String, CommonTable> commonTables,
    @Nullable ExpressionBinder outer,
    List<String> enclosingViews,
    boolean isMacro) {
  /** A WITH item. Each reference binds it again; equal stages are merged later. */
  record CommonTable(SqlWithItem item, Environment environment) {}

  Environment withCommonTables(SqlWith with) {
    Environment environment = this;
    for (SqlNode node : with.withList) {
      SqlWithItem item = (SqlWithItem) node;
      if (item.recursive != null && item.recursive.booleanValue()) {
        throw Errors.createUnsupported("WITH RECURSIVE");
      }
      Map<String, CommonTable> tables = new HashMap<>(environment.commonTables);
      tables.put(TableScope.joinName(item.name.names), new CommonTable(item, environment));
      environment =
          new Environment(context, allocator, source, tables, outer, enclosingViews, false);
    }
    return environment;
  }

  Environment withOuter(ExpressionBinder binder) {
    return new Environment(context, allocator, source, commonTables, binder, enclosingViews, false);
  }

  Environment withMacro(ParsedQuery body) {
    return new Environment(context, allocator, body, Map.of(), null, enclosingViews, true);
  }

  /** Gives an error of {@code action} the position of {@code node}, unless it has one. */
  <T> T locateErrors(SqlNode node, Supplier<T> action) {
    try {
      return action.get();
    } catch (WillowException error) {
      String message = String.valueOf(error.getMessage());
      throw isMacro || message.startsWith("At line ")
          ? error
          : source.createError(error.code(), node, message);
    }
  }
}
