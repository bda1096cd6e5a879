package io.willow.sql.binder;

import io.willow.columnar.WillowException;
import io.willow.sql.PlanningContext;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Dialect;
import io.willow.sql.session.CacheHistory;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.syntax.Node;
import io.willow.sql.syntax.QueryNode.CommonTable;
import io.willow.sql.syntax.QueryNode.With;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a part of a query can refer to, besides its own FROM clause.
 *
 * @param outer the binder of the enclosing query's expression, inside a subquery
 * @param enclosingViews the views that are being expanded
 * @param isMacro whether the body of a macro is being bound, whose positions mean nothing to users
 */
record Environment(
    PlanningContext context,
    ColumnAllocator allocator,
    ParsedQuery source,
    Map<String, VisibleTable> commonTables,
    @Nullable ExpressionBinder outer,
    List<ViewReference> enclosingViews,
    boolean isMacro) {
  /**
   * @param offset the position of the view's name in the text that refers to it
   * @param cacheHistory ends with the event that evaluated the view; null unless it is cached
   */
  record ViewReference(
      String name, int offset, ParsedQuery query, @Nullable CacheHistory cacheHistory) {
    CacheHistory.@Nullable Evaluation findEvaluation() {
      return cacheHistory == null ? null : cacheHistory.events().getLast().evaluation();
    }
  }

  /** A WITH item. Each reference binds it again; equal stages are merged later. */
  record VisibleTable(CommonTable item, Environment environment) {}

  Environment withCommonTables(With with) {
    Environment environment = this;
    for (CommonTable item : with.tables()) {
      Map<String, VisibleTable> tables = new HashMap<>(environment.commonTables);
      tables.put(item.name(), new VisibleTable(item, environment));
      environment =
          new Environment(context, allocator, source, tables, outer, enclosingViews, false);
    }
    return environment;
  }

  /** Returns the innermost cached view that is being expanded. */
  Optional<ViewReference> findCachedView() {
    return enclosingViews.reversed().stream().filter(view -> view.cacheHistory != null).findFirst();
  }

  Dialect createDialect() {
    return getSettings()
        .createDialect(
            findCachedView()
                .map(ViewReference::findEvaluation)
                .map(evaluation -> Instant.ofEpochMilli(evaluation.timeMillis()))
                .orElseGet(context::getStartTime));
  }

  SessionSettings getSettings() {
    return source.getSettings();
  }

  Environment withOuter(ExpressionBinder binder) {
    return new Environment(context, allocator, source, commonTables, binder, enclosingViews, false);
  }

  Environment enterMacro() {
    return new Environment(context, allocator, source, Map.of(), null, enclosingViews, true);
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
