package io.willow.sql.binder;

import io.willow.spi.TableCapability;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.sql.CatalogEntry;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.PlanningContext;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Whether a query may read the stored rows of a cached view, by the rules of Spark's cache. */
public enum CacheStatus {
  CURRENT,
  /** A job must store the rows again. */
  STALE,
  /** The name is no longer cached, or is a table, whose rows need no copy. */
  UNCACHED;

  /** The property by which a job marks a hidden table whose rows are {@link #STALE}. */
  public static final String OUTDATED_PROPERTY = "willow.cache.isOutdated";

  /** {@code query} is the definition of the view of {@code cache}, or reads only that view. */
  public static CacheStatus findStatus(
      CachedViews.Entry cache, ParsedQuery query, PlanningContext context) {
    if (!cache.isTemporary()
        && context.findEntry(cache.view()).orElse(null) instanceof CatalogEntry.Table) {
      return UNCACHED;
    }
    List<CachedViews.Change> changes = listRelevantChanges(cache, query, context);
    if (changes.stream().anyMatch(change -> change.kind().discardsRows())) {
      return UNCACHED;
    }
    return cache.isStored() && changes.isEmpty() && !isMarkedOutdated(cache, context)
        ? CURRENT
        : STALE;
  }

  private static boolean isMarkedOutdated(CachedViews.Entry cache, PlanningContext context) {
    return !cache.listPendingChanges().isEmpty()
        && findTable(cache.table(), context)
            .filter(table -> table.properties().containsKey(OUTDATED_PROPERTY))
            .isPresent();
  }

  private static List<CachedViews.Change> listRelevantChanges(
      CachedViews.Entry cache, ParsedQuery query, PlanningContext context) {
    if (cache.changes().isEmpty()) {
      return List.of();
    }
    Collection<String> allInputs = context.expandViews(List.copyOf(query.listCacheInputs(true)));
    Set<String> directInputs = listDirectInputs(query, context);
    directInputs.add(cache.view());
    List<String> dropTargets = Lists.map(directInputs, DatabaseTargets::findDropTarget);
    List<String> directories =
        directInputs.stream().flatMap(name -> findDirectory(name, context).stream()).toList();
    // As in Spark, a write leaves a table's earlier versions cached, unless it replaced the table.
    List<String> timeTravelInputs = listTimeTravelInputs(query, allInputs, context);
    directInputs.addAll(Lists.map(timeTravelInputs, CachedViews::formatHistoryName));
    return Lists.filter(
        Lists.filter(
            expandRefreshedViews(cache.changes(), query, context),
            change ->
                change.kind() != CachedViews.ChangeKind.WRITE
                    || !timeTravelInputs.contains(change.name())),
        change ->
            directInputs.contains(change.name())
                || dropTargets.contains(change.name())
                || (allInputs.contains(change.name())
                    && (change.kind().reachesSubqueries()
                        || isDataSourceV2(change.name(), context)))
                || (change.kind() == CachedViews.ChangeKind.WRITE
                    && !directories.isEmpty()
                    && findDirectory(change.name(), context).orElse(null) instanceof String written
                    && directories.stream()
                        .anyMatch(read -> context.changesReadFiles(written, read))));
  }

  /** Adds the input of each refreshed stored view that only repeats it, as Spark does. */
  private static List<CachedViews.Change> expandRefreshedViews(
      List<CachedViews.Change> changes, ParsedQuery query, PlanningContext context) {
    List<CachedViews.Change> expanded = new ArrayList<>(changes);
    for (int index = 0; index < expanded.size(); index++) {
      CachedViews.Change change = expanded.get(index);
      if (change.kind() == CachedViews.ChangeKind.WRITE
          && findEntry(change.name(), context).orElse(null) instanceof CatalogEntry.View view
          && findRepeatedInput(query.getParser().parseView(view.query().get()), context)
              instanceof String input
          && !expanded.contains(new CachedViews.Change(change.kind(), input))) {
        expanded.add(new CachedViews.Change(change.kind(), input));
      }
    }
    return expanded;
  }

  private static @Nullable String findRepeatedInput(ParsedQuery view, PlanningContext context) {
    if (!(view.getRoot() instanceof QueryNode.Select select
        && select.findProjectedTable() instanceof RelationNode.TableName table)) {
      return null;
    }
    String input = view.getScope().resolveName(table.parts());
    return select.repeatsColumns(
            findTable(input, context).map(found -> found.schema().names()).orElse(null))
        ? input
        : null;
  }

  /** Returns the tables that {@code query} and its views read only with AS OF. */
  private static List<String> listTimeTravelInputs(
      ParsedQuery query, Collection<String> allInputs, PlanningContext context) {
    Map<String, Boolean> isTimeTravelByName = new HashMap<>(query.findTimeTravelInputs());
    for (String name : allInputs) {
      if (findEntry(name, context).orElse(null) instanceof CatalogEntry.View view) {
        query
            .getParser()
            .parseView(view.query().get())
            .findTimeTravelInputs()
            .forEach(
                (input, isTimeTravel) ->
                    isTimeTravelByName.merge(input, isTimeTravel, Boolean::logicalAnd));
      }
    }
    return Lists.filter(
        isTimeTravelByName.keySet(), name -> isTimeTravelByName.getOrDefault(name, false));
  }

  /** Returns the names that {@code query} reaches outside subquery expressions. */
  private static Set<String> listDirectInputs(ParsedQuery query, PlanningContext context) {
    Set<String> inputs = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>(query.listCacheInputs(false));
    while (pending.poll() instanceof String name) {
      if (inputs.add(name)
          && findEntry(name, context).orElse(null) instanceof CatalogEntry.View inner) {
        pending.addAll(query.getParser().parseView(inner.query().get()).listCacheInputs(false));
      }
    }
    return inputs;
  }

  /** Spark's plan of such a table names its snapshot, so a write ends a match in a subquery too. */
  private static boolean isDataSourceV2(String name, PlanningContext context) {
    return findTable(name, context)
        .filter(table -> table.hasCapability(TableCapability.DATA_SOURCE_V2))
        .isPresent();
  }

  /** Returns the location of a path or a directory table. */
  private static Optional<String> findDirectory(String name, PlanningContext context) {
    return (name.contains("/")
            ? Optional.of(name)
            : findTable(name, context)
                .filter(table -> table.directoryFormat() != null || table.isAttached())
                .map(table -> table.properties().get(TableRecord.LOCATION)))
        .map(location -> TableScope.formatPathName(location).replaceFirst("^s3[an]:", "s3:"));
  }

  private static Optional<TableSnapshot.Metadata> findTable(String name, PlanningContext context) {
    return findEntry(name, context)
        .filter(CatalogEntry.Table.class::isInstance)
        .map(_ -> context.getMetadata(name));
  }

  private static Optional<CatalogEntry> findEntry(String name, PlanningContext context) {
    return CachedViews.isCatalogName(name) && !name.contains("/")
        ? context.findEntry(name)
        : Optional.empty();
  }
}
