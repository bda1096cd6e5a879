package io.willow.sql.binder;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.file.TableOptions;
import io.willow.plan.function.TypeCoercion;
import io.willow.spi.SnapshotSelector;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.sql.CatalogEntry;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.RandomSeeds;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.CommonTable;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.RelationNode.TableVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the names of tables, views and files in a FROM clause. */
record TableBinder(Environment environment) {
  BoundQuery bindTable(TableName table) {
    String writtenName = TableScope.joinName(table.parts());
    if (environment.commonTables().get(writtenName) instanceof Environment.VisibleTable visible) {
      CommonTable item = visible.item();
      return FromBinder.applyAlias(
          new DefinitionBinder(
                  environment,
                  List.of(visible.environment().source(), item.name(), item.query().span()),
                  visible.environment().outer() == null
                      ? DefinitionBinder.Kind.COMMON_TABLE
                      : DefinitionBinder.Kind.NESTED_COMMON_TABLE,
                  () -> QueryBinder.bindQuery(item.query(), visible.environment()))
              .bindReference(table.span().start()),
          writtenName,
          item.columns(),
          environment);
    }
    TableScope scope = environment.source().getScope();
    if (scope.temporaryViews().get(writtenName) instanceof ParsedQuery view) {
      return bindView(CachedViews.formatTemporaryName(writtenName), table, view)
          .applyAlias(writtenName, List.of());
    }
    String name = scope.resolveName(table.parts());
    if (TableScope.findFiles(table.parts()) instanceof TableSpec files) {
      return bindFiles(files);
    }

    CatalogEntry entry = environment.context().findEntry(name).orElse(null);
    if (ViewOutputs.findOriginalSchema(name, environment) instanceof Schema original) {
      return hideAddedColumns(
          name, bindFormerSchema(name, entry instanceof CatalogEntry.Table, original));
    }
    return switch (entry) {
      case CatalogEntry.Table _ ->
          hideAddedColumns(name, bindScan(name, TableScope.formatFullName(name)));
      case CatalogEntry.View view ->
          bindStoredView(name, table, view).applyAlias(TableScope.formatFullName(name), List.of());
      case null -> {
        if (!(scope.findOwningTable(table.parts()) instanceof String owner)
            || environment.context().findEntry(owner).isEmpty()) {
          throw new WillowException(ErrorCode.TABLE_NOT_FOUND, "Table " + name + " does not exist");
        }
        String part = table.parts().getLast();
        yield part.matches("(?i)(branch|tag)_.+")
            ? bindScan(
                environment
                    .context()
                    .findVersion(
                        owner, new SnapshotSelector.Version(part.substring(part.indexOf('_') + 1))),
                name)
            : bindMetadataTable(
                environment.context().readMetadataTable(owner, part.toLowerCase(Locale.ROOT)),
                name);
      }
    };
  }

  private BoundQuery hideAddedColumns(String name, BoundQuery table) {
    return new BoundQuery(
        table.relation(),
        Lists.filter(
            table.columns(), column -> !environment.source().isColumnHidden(name, column.name())),
        table.order());
  }

  /** Only the names and types of the result are used. The scan supplies the metadata columns. */
  private BoundQuery bindFormerSchema(String name, boolean hasTable, Schema schema) {
    List<NamedColumn> columns = createColumns(schema.fields(), TableScope.formatFullName(name));
    Map<ColumnReference, Expression> nulls = new LinkedHashMap<>();
    listReferences(columns).forEach(column -> nulls.put(column, new Literal(null, column.type())));
    Relation rows = hasTable ? bindScan(name, name).relation() : Relation.Values.SINGLE_ROW;
    return new BoundQuery(Relation.Project.appendColumns(rows, nulls), columns);
  }

  BoundQuery bindFiles(TableSpec files) {
    if (!files.format().matches("parquet|orc|avro|csv|json|text(file)?|")) {
      throw Errors.createUnsupported("Reading a path in the format " + files.format());
    }
    Map<String, String> options =
        new TreeMap<>(environment.getSettings().listFileOptions(files.format()));
    options.putAll(files.properties());
    options.put(TableOptions.REQUIRES_PATH, "true");
    return bindScan(findFiles(files, options), String.valueOf(files.location()));
  }

  private String findFiles(TableSpec files, Map<String, String> options) {
    return environment
        .context()
        .findFiles(
            new TableSpec(
                files.schema(),
                List.of(),
                files.format(),
                files.location(),
                new TreeMap<>(options),
                false));
  }

  BoundQuery bindVersion(TableVersion version) {
    String name = environment.source().getScope().resolveName(version.table().parts());
    String writtenName = TableScope.joinName(version.table().parts());
    if (environment.commonTables().containsKey(writtenName)
        || environment.source().getScope().temporaryViews().containsKey(writtenName)) {
      throw Errors.createInvalid("AS OF needs a table, but " + writtenName + " is a query");
    }
    SnapshotSelector selector =
        version.isTimestamp()
            ? new SnapshotSelector.Timestamp(QueryBinder.bindInstant(version.value(), environment))
            : new SnapshotSelector.Version(
                FunctionCalls.requireConstantString(
                    QueryBinder.bindConstant(version.value(), environment)));
    return bindScan(
        environment.context().findVersion(name, selector), TableScope.formatFullName(name));
  }

  private BoundQuery bindScan(String name, String qualifier) {
    CatalogEntry.Table table =
        (CatalogEntry.Table) environment.context().findEntry(name).orElseThrow();
    List<NamedColumn> columns = createColumns(table.schema().fields(), qualifier);
    Relation rows =
        EqualityDeletes.removeDeletedRows(
            new Relation.Scan(name, table, listReferences(columns)), environment);
    Map<String, String> properties = environment.context().getMetadata(name).properties();
    rows = RandomSeeds.restoreSeeds(rows, properties, environment.allocator());
    return ColumnValues.padColumns(
        new BoundQuery(
            properties.containsKey(CacheLayout.REQUESTED_ORDER)
                ? RowOrders.markRepartitioned(rows, environment.allocator())
                : rows,
            columns),
        properties,
        environment.allocator());
  }

  private List<NamedColumn> createColumns(List<Field> fields, String qualifier) {
    return Lists.map(
        fields,
        field ->
            new NamedColumn(
                qualifier, field.name(), environment.allocator().createColumn(field.type())));
  }

  private static List<ColumnReference> listReferences(List<NamedColumn> columns) {
    return Lists.map(columns, column -> (ColumnReference) column.value());
  }

  private BoundQuery bindMetadataTable(TableSnapshot.MetadataRows table, String qualifier) {
    List<Field> fields = table.schema().fields();
    List<NamedColumn> columns = createColumns(fields, qualifier);
    List<List<Literal>> rows =
        Lists.map(
            table.rows(),
            row ->
                IntStream.range(0, fields.size())
                    .mapToObj(index -> new Literal(row.get(index), fields.get(index).type()))
                    .toList());
    return new BoundQuery(new Relation.Values(listReferences(columns), rows), columns);
  }

  /** As in Spark, a view keeps its column types when those of its tables change. */
  private BoundQuery bindStoredView(String name, TableName reference, CatalogEntry.View view) {
    ParsedQuery definition = environment.source().getParser().parseView(view.query().get());
    BoundQuery current = bindView(name, reference, definition);
    if (view.columnTypes().size() != current.columns().size()) {
      return current;
    }
    Map<ColumnReference, Expression> casts = new LinkedHashMap<>();
    List<NamedColumn> columns = new ArrayList<>();
    for (NamedColumn column : current.columns()) {
      DataType type = view.columnTypes().get(columns.size());
      boolean isUnchanged = TypeCoercion.toStoredType(column.value().type()).equals(type);
      if (!isUnchanged
          && definition.getSettings().findValue(SessionSettings.BINDS_SCHEMA).isPresent()
          && !canUpcast(column.value().type(), type)) {
        throw Errors.createInvalid(
            "Column %s of view %s is %s, but its query now gives %s, and the view has schema binding. Create the view again"
                .formatted(column.name(), name, type, column.value().type()));
      }
      columns.add(
          isUnchanged
              ? column
              : new NamedColumn(
                  "",
                  column.name(),
                  environment
                      .allocator()
                      .assignColumn(
                          Dialect.getCurrent()
                              .withAnsi(true)
                              .runInScope(
                                  () -> FunctionCalls.createCheckedCast(column.value(), type)),
                          casts)));
    }
    return new BoundQuery(
        Relation.Project.appendColumns(current.relation(), casts), columns, current.order());
  }

  private static boolean canUpcast(DataType source, DataType target) {
    if (source.isNested() && !source.equals(DataType.VOID)) {
      return source.kind() == target.kind()
          && source.children().size() == target.children().size()
          && IntStream.range(0, source.children().size())
              .allMatch(index -> canUpcast(source.childType(index), target.childType(index)));
    }
    return target.equals(DataType.VARCHAR)
        || (source.isInteger() && target.isFloatingPoint())
        || (source.isTimestamp() && target.isTimestamp())
        || (!source.equals(DataType.VARCHAR)
            && TypeCoercion.findCommonType(source, target).filter(target::equals).isPresent());
  }

  private BoundQuery bindCache(CachedViews.Entry cache) {
    if (environment.context().findEntry(cache.table()).isEmpty()) {
      throw Errors.createInvalid(
          cache.isFrame()
              ? "The rows of a cached DataFrame have been freed by unpersist(), or after a day without a job. Call unpersist() and cache() again"
              : "The rows that CACHE TABLE stored for %s have been freed, because their session has ended or expired. Run UNCACHE TABLE and CACHE TABLE again, or submit the remaining statements under a new id"
                  .formatted(cache.listNameParts().getLast()));
    }
    return CacheLayout.restoreQuery(
        bindScan(cache.table(), ""),
        environment.context().getMetadata(cache.table()).properties(),
        environment.allocator());
  }

  /**
   * Returns null unless the view {@code name}, defined by {@code query}, has current stored rows.
   */
  @Nullable BoundQuery findCachedRows(String name, ParsedQuery query) {
    return environment.cachedViews().findEntry(name) instanceof CachedViews.Entry cache
            && !cache.isTarget()
            && !query.isReplaced()
            && CacheStatus.findStatus(cache, query, environment.context()) == CacheStatus.CURRENT
        ? bindCache(cache)
        : null;
  }

  private BoundQuery bindView(String name, TableName reference, ParsedQuery query) {
    if (findCachedRows(name, query) instanceof BoundQuery rows) {
      return rows;
    }
    // The view of a DataFrame can read an earlier view of its own name.
    String uniqueName =
        query.getRoot() instanceof QueryNode.DeferredQuery deferred
            ? name + "#" + deferred.span().start()
            : name;
    List<Environment.ViewReference> views =
        Lists.concat(
            environment.enclosingViews(),
            List.of(new Environment.ViewReference(uniqueName, reference.span().start())));
    List<String> names = Lists.map(views, Environment.ViewReference::name);
    if (Collections.frequency(names, uniqueName) > 1) {
      throw new WillowException(
          ErrorCode.DEPENDENCY_CYCLE, "The views form a cycle: " + String.join(" -> ", names));
    }
    Environment viewEnvironment =
        new Environment(
            environment.context(),
            environment.allocator(),
            query.applyCallerSettings(environment.getSettings()),
            Map.of(),
            null,
            views,
            environment.cachedViews(),
            false);
    return new DefinitionBinder(
            environment,
            // An earlier definition may have the same text, but other inputs.
            query.isReplaced() ? query : List.of(uniqueName, query.getText()),
            DefinitionBinder.Kind.VIEW,
            () ->
                viewEnvironment
                    .createDialect()
                    .runInScope(() -> ViewOutputs.bindView(viewEnvironment)))
        .bindReference(reference.span().start());
  }
}
