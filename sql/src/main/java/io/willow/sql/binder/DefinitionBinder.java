package io.willow.sql.binder;

import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.ExpansionSizes;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.SharedDefinitions;
import io.willow.sql.logical.StoredResult;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds one reference to a CTE or view, as a copy or as a scan of {@link SharedDefinitions}.
 *
 * @param environment that of the reference
 * @param definition equal for all references to the CTE or view
 * @param binder binds a copy
 */
record DefinitionBinder(
    Environment environment, Object definition, Kind kind, Supplier<BoundQuery> binder) {
  enum Kind {
    COMMON_TABLE,
    /** A CTE that can read the columns of an enclosing query. */
    NESTED_COMMON_TABLE,
    VIEW
  }

  /** Each output of {@code query} is a literal or one of {@code columns}. */
  private record StoredQuery(BoundQuery query, List<ColumnReference> columns) {}

  BoundQuery bindReference(int offset) {
    SharedDefinitions shared = environment.allocator().getSharedDefinitions();
    shared.countExpansion(definition, offset);
    BoundQuery query =
        shared.isSharing() && findOrAddEntry(shared) instanceof SharedDefinitions.Entry entry
            ? scanEntry(entry)
            : bindCopy(shared);
    shared.finishReference(definition, offset);
    return query;
  }

  private BoundQuery bindCopy(SharedDefinitions shared) {
    ColumnAllocator allocator = environment.allocator();
    int formerSeedCount = shared.getViewSeedCount();
    Supplier<BoundQuery> expansion =
        () -> allocator.expandDefinition(definition, this::bindDefinition);
    // All jobs, and all stored results, read the same columns of every definition.
    BoundQuery query =
        shared.isSharing() || shared.isMultiJob()
            ? FromBinder.bindShared(expansion, allocator)
            : expansion.get();
    shared.addCopy(getKey(), query.relation());
    if (!shared.getSizes().isExponential(definition) || !isStorable(query, formerSeedCount)) {
      return query;
    }
    StoredQuery stored = createStoredQuery(query);
    StoredResult result =
        new StoredResult(StoredResult.formatName(0), stored.query.relation(), stored.columns);
    return renameOutputs(stored.query, result, shared.createExponentialCopy(result, allocator));
  }

  /** A view has the settings of its reader. */
  private Object getKey() {
    return kind == Kind.VIEW ? List.of(definition, environment.getSettings()) : definition;
  }

  /** {@code formerSeedCount} is the count of view seeds before {@code query} was bound. */
  private boolean isStorable(BoundQuery query, int formerSeedCount) {
    return kind != Kind.NESTED_COMMON_TABLE
        && query.order().isEmpty()
        && environment.allocator().getSharedDefinitions().getViewSeedCount() == formerSeedCount;
  }

  private BoundQuery bindDefinition() {
    return environment
        .allocator()
        .getSharedDefinitions()
        .getSizes()
        .measureDefinition(definition, binder);
  }

  /** A stored result would hide the files of {@code relation} from its readers. */
  private boolean prefersCopies(Relation relation, ExpansionSizes sizes) {
    return !sizes.repeatsReferences(definition)
        || (!sizes.isExponential(definition) && ScanMetadata.findSource(relation) != null);
  }

  /**
   * The first reference binds the definition once more, and with it the shared ones inside it. So
   * all copies create the same number of columns.
   */
  private SharedDefinitions.@Nullable Entry findOrAddEntry(SharedDefinitions shared) {
    Object key = getKey();
    if (shared.findEntry(key) != null || shared.isCopied(key)) {
      return shared.findEntry(key);
    }
    ColumnAllocator allocator = environment.allocator();
    int formerSeedCount = shared.getViewSeedCount();
    BoundQuery query = FromBinder.bindShared(this::bindDefinition, allocator);
    if (!isStorable(query, formerSeedCount) || prefersCopies(query.relation(), shared.getSizes())) {
      shared.markCopied(key);
      return null;
    }
    StoredQuery stored = createStoredQuery(query);
    return shared.addEntry(
        key,
        stored.query.relation(),
        stored.columns,
        stored.query,
        shared.getSizes().isExponential(definition));
  }

  private StoredQuery createStoredQuery(BoundQuery query) {
    ColumnAllocator allocator = environment.allocator();
    Map<ColumnReference, Expression> computed = new LinkedHashMap<>();
    // A reader may need no column, but a stored result has one.
    ColumnReference placeholder = allocator.assignColumn(Expressions.TRUE, computed);
    List<NamedColumn> outputs =
        Lists.map(
            query.columns(),
            column ->
                replaceValue(
                    column,
                    column.value() instanceof Literal
                        ? column.value()
                        : allocator.assignColumn(column.value(), computed)));
    List<ColumnReference> columns =
        List.copyOf(
            Expressions.findColumns(
                Stream.concat(Stream.of(placeholder), outputs.stream().map(NamedColumn::value))));
    Relation relation = Relation.Project.appendColumns(query.relation(), computed);
    return new StoredQuery(new BoundQuery(relation, outputs), columns);
  }

  private BoundQuery scanEntry(SharedDefinitions.Entry entry) {
    ColumnAllocator allocator = environment.allocator();
    Relation.Scan scan = allocator.getSharedDefinitions().createScan(entry.result(), allocator);
    return renameOutputs((BoundQuery) entry.outputs(), entry.result(), scan);
  }

  /** The columns of {@code rows} correspond to those that {@code result} has of {@code query}. */
  private static BoundQuery renameOutputs(BoundQuery query, StoredResult result, Relation rows) {
    List<ColumnReference> newColumns = rows.columns();
    Map<ColumnReference, ColumnReference> renames = new HashMap<>();
    result.columns().forEach(column -> renames.put(column, newColumns.get(renames.size())));
    return new BoundQuery(
        rows,
        Lists.map(
            query.columns(),
            column -> replaceValue(column, Expressions.substitute(column.value(), renames))));
  }

  private static NamedColumn replaceValue(NamedColumn column, Expression value) {
    return new NamedColumn(column.qualifier(), column.name(), value, column.requiresQualifier());
  }
}
