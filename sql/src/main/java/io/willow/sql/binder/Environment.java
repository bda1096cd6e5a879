package io.willow.sql.binder;

import io.willow.columnar.WillowException;
import io.willow.sql.PlanningContext;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Dialect;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.QueryNode.CommonTable;
import io.willow.sql.syntax.QueryNode.With;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a part of a query can refer to, besides its own FROM clause.
 *
 * @param outer the binder of the enclosing query's expression, inside a subquery
 * @param enclosingViews the views that are being expanded
 * @param cachedViews those of the statement's session
 * @param isMacro whether the body of a macro is being bound, whose positions mean nothing to users
 */
record Environment(
    PlanningContext context,
    ColumnAllocator allocator,
    ParsedQuery source,
    Map<String, VisibleTable> commonTables,
    @Nullable ExpressionBinder outer,
    List<ViewReference> enclosingViews,
    CachedViews cachedViews,
    boolean isMacro) {

  /** {@code offset} is the position of the view's name in the text that refers to it. */
  record ViewReference(String name, int offset) {}

  /** A WITH item. Each reference binds it again; equal stages are merged later. */
  record VisibleTable(CommonTable item, Environment environment) {}

  Environment withCommonTables(With with) {
    Environment environment = this;
    for (CommonTable item : with.tables()) {
      Map<String, VisibleTable> tables = new HashMap<>(environment.commonTables);
      tables.put(item.name(), new VisibleTable(item, environment));
      environment =
          new Environment(
              context, allocator, source, tables, outer, enclosingViews, cachedViews, false);
    }
    return environment;
  }

  Dialect createDialect() {
    return getSettings().createDialect(context.getStartTime());
  }

  SessionSettings getSettings() {
    return source.getSettings();
  }

  Environment withOuter(ExpressionBinder binder) {
    return new Environment(
        context, allocator, source, commonTables, binder, enclosingViews, cachedViews, false);
  }

  Environment enterMacro() {
    return new Environment(
        context, allocator, source, Map.of(), null, enclosingViews, cachedViews, true);
  }

  /** Gives an error of {@code action} the position of {@code node}, unless it has one. */
  <T> T locateErrors(Node node, Supplier<T> action) {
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
