package io.willow.sql.statement;

import static io.willow.sql.syntax.ColumnRules.TABLE_COMMENT;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.file.ScanSplit;
import io.willow.plan.file.TableOptions;
import io.willow.plan.function.TypeCoercion;
import io.willow.spi.PartitionField;
import io.willow.spi.TableCapability;
import io.willow.spi.TableChange;
import io.willow.spi.TableRecord;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.sql.PlannedStatement;
import io.willow.sql.PlanningContext;
import io.willow.sql.binder.BoundQuery;
import io.willow.sql.binder.CacheLayout;
import io.willow.sql.binder.CacheStatus;
import io.willow.sql.binder.NamedColumn;
import io.willow.sql.binder.ViewOutputs;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.RandomSeeds;
import io.willow.sql.logical.TimestampParameters;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.ColumnRules;
import io.willow.sql.syntax.IfExists;
import io.willow.sql.syntax.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Plans the statements that define a table, a view or the files of a directory. */
record CreatePlanner(PlanningContext context, ParsedQuery session) {
  private static final Set<String> UNINHERITED_PROPERTIES =
      Set.of(
          TableRecord.LOCATION, "provider", TABLE_COMMENT, SessionSettings.OVERWRITE_MODE_PROPERTY);

  PlannedStatement planTable(Statement.CreateTable create) {
    return planTable(create, create.spec().isHiveTable());
  }

  private PlannedStatement planTable(Statement.CreateTable create, boolean mayBeHiveTable) {
    JobPlanner planner = new JobPlanner(context);
    TableSpec declared = context.resolveSpec(create.target(), create.spec());
    BoundQuery query =
        create.query() != null
            ? planner.bindQuery(session.withRoot(create.query()))
            : JobPlanner.createEmptyQuery(declared.schema());
    Schema schema = requireDistinctNames(getStoredSchema(query));
    Map<String, String> properties = new TreeMap<>(declared.properties());
    Set<TableCapability> capabilities = context.getCapabilities(create.target(), declared);
    boolean hasNativeRules = capabilities.contains(TableCapability.NATIVE_COLUMN_RULES);
    boolean hasHiddenPartitioning = capabilities.contains(TableCapability.HIDDEN_PARTITIONING);
    boolean isDirectory =
        declared.location() != null && !capabilities.contains(TableCapability.DATA_SOURCE_V2);
    boolean inheritsDefaults = !hasNativeRules && !create.target().isEmpty();
    for (NamedColumn column : query.columns()) {
      planner.addInheritedRules(column, inheritsDefaults, properties);
    }
    InsertPlanner.checkProperties(schema, properties, context, session);
    if (CacheOwner.isCacheTable(create.target()) && planner.hasRequestedOrder(query)) {
      properties.put(CacheLayout.REQUESTED_ORDER, "true");
    }
    if (CacheOwner.isCacheTable(create.target())) {
      RandomSeeds.recordSeeds(query.relation(), properties);
    }
    if (isDirectory) {
      schema.fields().forEach(column -> evaluateInitialDefault(column, properties));
    }
    List<PartitionField> partitionFields =
        schema.size() == 0
            ? declared.partitionFields()
            : declared.partitionFields().stream()
                .map(
                    field ->
                        resolveField(
                            field, schema, hasHiddenPartitioning, declared.location() != null))
                .distinct()
                .toList();
    // Outside Iceberg, the partition columns become the last columns.
    List<String> lastColumns =
        hasHiddenPartitioning || schema.size() == 0
            ? List.of()
            : PartitionField.listIdentityColumns(partitionFields);
    List<Integer> indexes =
        Lists.map(
            Lists.concat(
                Lists.filter(schema.names(), name -> !lastColumns.contains(name)), lastColumns),
            schema::indexOf);
    TableSpec spec =
        new TableSpec(
            new Schema(Lists.map(indexes, schema::field)),
            partitionFields,
            declared.format(),
            declared.location(),
            properties,
            declared.hasQuery(),
            mayBeHiveTable,
            /* isBucketed= */ false,
            /* isExternal= */ false);
    if (isDirectory) {
      planner.setDirectoryFormat(spec.format(), properties, session);
    }
    return new PlannedStatement.CreateTable(
        spec.hasQuery()
            ? planner.planWrite(
                query,
                InsertPlanner.replaceEmptyPartitions(
                    Lists.map(indexes, JobPlanner.listValues(query)::get),
                    spec.schema(),
                    capabilities.contains(TableCapability.EMPTY_PARTITION_VALUES)
                        ? List.of()
                        : partitionFields,
                    properties),
                spec.schema(),
                partitionFields,
                // Iceberg has no CHAR, so an inherited length pads nothing.
                hasNativeRules ? declared.properties() : properties,
                /* checksLengths= */ false)
            : null,
        spec,
        create.ifExists());
  }

  /** A connector cannot evaluate SQL such as {@code CAST(NULL AS INT)} or {@code DATE '...'}. */
  private void evaluateInitialDefault(Field column, Map<String, String> properties) {
    if (!TableSpec.hasInitialDefault(properties, column.name())) {
      return;
    }
    Map<String, String> initialRule =
        Map.of(
            ColumnRules.Key.DEFAULT.formatProperty(column.name()),
            TableSpec.getInitialDefault(properties, column.name()));
    if (!(InsertPlanner.bindDefault(column, initialRule, context, session)
        instanceof Literal(Object value, _))) {
      return;
    }
    if (value == null) {
      properties.put(ColumnRules.Key.INITIAL_DEFAULT.formatProperty(column.name()), "NULL");
    } else if (!column.type().isNested()
        && !column.type().isInterval()
        && !column.type().equals(DataType.BINARY)
        && !value.equals(ScanSplit.NULL_PARTITION_VALUE)) {
      properties.putIfAbsent(
          ColumnRules.Key.INITIAL_VALUE.formatProperty(column.name()), value.toString());
    }
  }

  /** Gives the field its column's spelling. Iceberg validates its own fields further. */
  private static PartitionField resolveField(
      PartitionField field, Schema schema, boolean hasHiddenPartitioning, boolean hasLocation) {
    if (hasHiddenPartitioning
        && field.column().contains(".")
        && schema.indexOf(field.column()) < 0) {
      return field;
    }
    Field column = schema.field(JobPlanner.getColumnIndex(schema, field.column()));
    DataType type = column.type();
    if (type.isNested()
        || type.isInterval()
        || (field.transform() == PartitionField.Transform.IDENTITY
            && ((type.isFloatingPoint() && (hasHiddenPartitioning || !hasLocation))
                || type.equals(DataType.BINARY)))) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "Cannot partition by " + column.name() + " of type " + type);
    }
    return new PartitionField(column.name(), field.transform(), field.width());
  }

  PlannedStatement planTableLike(Statement.CreateTableLike like) {
    TableSnapshot.Metadata source = context.getMetadata(like.source());
    TableSpec clauses = like.spec();
    // As in Spark, a directory table passes on its format and options.
    boolean inheritsOptions =
        clauses.location() != null
            && !source.isAttached()
            && source.directoryFormat() != null
            && (clauses.format().isEmpty() || clauses.format().equals(source.directoryFormat()));
    Map<String, String> properties = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    properties.putAll(clauses.properties());
    List<String> declaredOptions =
        properties.keySet().stream().map(TableOptions::getCanonicalName).toList();
    source
        .properties()
        .forEach(
            (key, value) -> {
              if (key.startsWith(ColumnRules.PROPERTY_PREFIX)
                  || (inheritsOptions
                      && isFormatOption(source, key)
                      && !UNINHERITED_PROPERTIES.contains(key)
                      && !declaredOptions.contains(TableOptions.getCanonicalName(key)))
                  || (clauses.format().isEmpty()
                      && key.equalsIgnoreCase(SessionSettings.OVERWRITE_MODE_PROPERTY))) {
                properties.putIfAbsent(key, value);
              }
            });

    TableSpec spec =
        new TableSpec(
            source.schema(),
            source.partitionFields(),
            inheritsOptions ? requireNonNull(source.directoryFormat()) : clauses.format(),
            clauses.location(),
            properties,
            false,
            clauses.isHiveTable(),
            clauses.isBucketed(),
            clauses.isExternal());
    var create =
        (PlannedStatement.CreateTable)
            planTable(
                new Statement.CreateTable(like.target(), like.ifExists(), spec, null),
                clauses.isHiveTable()
                    || (inheritsOptions
                        && !source.capabilities().contains(TableCapability.FILE_DATA_SOURCE)));
    if (!create.spec().schema().names().equals(source.schema().names())) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "LIKE %s would reorder the columns to %s, because partition columns come last outside Iceberg. Add USING iceberg, or list the columns"
              .formatted(like.source(), create.spec().schema().names()));
    }
    return create;
  }

  private static boolean isFormatOption(TableSnapshot.Metadata table, String key) {
    return !(table.properties().get(TableSpec.OPTION_KEYS) instanceof String keys)
        || keys.lines().anyMatch(key::equals);
  }

  PlannedStatement planCache(Statement.StoreCache store) {
    ParsedQuery view = session.withRoot(store.query());
    CachedViews.Entry cache = requireNonNull(session.getSettings().cachedViews().findTarget());
    if (CacheStatus.findStatus(cache, view, context) != CacheStatus.STALE) {
      return new PlannedStatement.NoEffect();
    }
    if (cache.isCheckOnly()) {
      // The next reader reports rows that have been freed, or stores them again.
      return context.findEntry(cache.table()).isEmpty()
          ? new PlannedStatement.NoEffect()
          : new PlannedStatement.ChangeTable(
              new TableChange.AlterProperties(
                  Map.of(CacheStatus.OUTDATED_PROPERTY, "true"), Set.of()));
    }
    JobPlanner planner = new JobPlanner(context);
    BoundQuery query = planner.bindQuery(view);
    CacheLayout layout = planner.createCacheLayout(query, view);
    // A comparison with a CHAR column ignores trailing spaces, so its length must be stored too.
    Map<String, String> properties = new TreeMap<>(layout.properties());
    for (int index = 0; index < query.columns().size(); index++) {
      planner.addInheritedRules(
          new NamedColumn("", layout.schema().field(index).name(), layout.values().get(index)),
          /* inheritsDefault= */ true,
          properties);
    }
    return new PlannedStatement.CreateTable(
        planner.planWrite(
            new BoundQuery(layout.relation(), query.columns(), List.of()),
            layout.values(),
            layout.schema(),
            List.of(),
            Map.of(),
            /* checksLengths= */ false),
        new TableSpec(layout.schema(), List.of(), "", null, properties, true),
        IfExists.REPLACE);
  }

  PlannedStatement planDirectory(Statement.WriteDirectory write) {
    PlannedStatement.CreateTable files =
        (PlannedStatement.CreateTable)
            planTable(new Statement.CreateTable("", IfExists.REPLACE, write.spec(), write.query()));
    return new PlannedStatement.WriteDirectory(
        requireNonNull(files.plan()), files.spec(), write.mode());
  }

  /** As in Spark, a view keeps the columns that its stars have when it is created. */
  PlannedStatement planView(Statement.CreateView view) {
    if (view.mustExist() && context.findEntry(view.target()).isEmpty()) {
      throw new WillowException(
          ErrorCode.TABLE_NOT_FOUND, "View " + view.target() + " does not exist");
    }
    ParsedQuery definition = session.withoutDefinitions().withRoot(view.query());
    JobPlanner planner = new JobPlanner(context);
    BoundQuery query = planner.bindQuery(definition);
    TimestampParameters.recordFlow(flow -> flow.addInstantUses(JobPlanner.listValues(query)));
    List<String> queryNames = Lists.map(query.columns(), NamedColumn::name);
    Schema schema = requireDistinctNames(getStoredSchema(query.applyAlias("", view.columns())));
    List<String> names = Lists.map(schema.names(), TableScope::quoteName);
    // The line break ends a trailing comment.
    String subquery = " FROM (" + view.queryText() + "\n)";
    String text = view.queryText();
    if (definition.hasStar() && findDuplicate(queryNames).isEmpty()) {
      text =
          IntStream.range(0, names.size())
              .mapToObj(
                  index -> TableScope.quoteName(queryNames.get(index)) + " AS " + names.get(index))
              .collect(Collectors.joining(", ", "SELECT ", subquery));
    } else if (!view.columns().isEmpty()) {
      text =
          (definition.hasStar() ? ViewOutputs.formatSetting(queryNames) : "")
              + "SELECT *"
              + subquery
              + " AS v("
              + String.join(", ", names)
              + ")";
    }
    Map<String, String> stringTypes = new TreeMap<>();
    for (int index = 0; index < schema.size(); index++) {
      if (planner.findStringLength(query.columns().get(index))
          instanceof ColumnRules.StringLength length) {
        stringTypes.put(
            schema.field(index).name(),
            (length.isPadded() ? "char(" : "varchar(") + length.characterCount() + ")");
      }
    }
    return new PlannedStatement.CreateView(
        view.prefix() + text,
        schema,
        view.ifExists(),
        ExternalViews.describeView(view.queryText(), definition, queryNames, schema, stringTypes));
  }

  private static Schema getStoredSchema(BoundQuery query) {
    return new Schema(
        Lists.map(
            query.columns(),
            column -> new Field(column.name(), TypeCoercion.toStoredType(column.value().type()))));
  }

  private static Optional<String> findDuplicate(List<String> names) {
    Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    return names.stream().filter(name -> !seen.add(name)).findFirst();
  }

  private static Schema requireDistinctNames(Schema schema) {
    if (findDuplicate(schema.names()).orElse(null) instanceof String name) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The column name " + name + " occurs twice; give one of them an alias");
    }
    return schema;
  }
}
