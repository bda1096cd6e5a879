package io.willow.sql.statement;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.findColumns;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.ColumnReference;
import io.willow.plan.expression.Expression.Literal;
import io.willow.plan.file.TableTarget;
import io.willow.plan.function.ScalarFunction;
import io.willow.plan.function.TypeCoercion;
import io.willow.plan.node.JobPlan;
import io.willow.plan.node.StageOutput;
import io.willow.spi.PartitionField;
import io.willow.spi.TableSnapshot;
import io.willow.sql.PlanningContext;
import io.willow.sql.binder.BoundQuery;
import io.willow.sql.binder.CacheLayout;
import io.willow.sql.binder.ColumnValues;
import io.willow.sql.binder.NamedColumn;
import io.willow.sql.binder.QueryBinder;
import io.willow.sql.binder.TextFields;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.InFlags;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.RowOrders;
import io.willow.sql.logical.SharedDefinitions;
import io.willow.sql.logical.SortKey;
import io.willow.sql.logical.StoredResult;
import io.willow.sql.logical.TimestampParameters;
import io.willow.sql.optimizer.Estimator;
import io.willow.sql.optimizer.SharedDefinitionOptimizer;
import io.willow.sql.optimizer.UserCallOptimizer;
import io.willow.sql.physical.InPlaceRewrite;
import io.willow.sql.physical.PhysicalPlanner;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.syntax.ColumnRules;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns one query into the stages of a job that returns or writes its rows. */
final class JobPlanner {
  /** With the value UTC, TIMESTAMP columns are in UTC, because a local time can be ambiguous. */
  private static final String RESULT_TIME_ZONE = "willow.result.timeZone";

  private final PlanningContext context;
  private ColumnAllocator allocator = new ColumnAllocator();

  private final @Nullable InPlaceRewrite rewrite;
  private @Nullable TextFields textFields;
  private boolean writesOneFile;

  JobPlanner(PlanningContext context) {
    this(context, null);
  }

  JobPlanner(PlanningContext context, @Nullable InPlaceRewrite rewrite) {
    this.rewrite = rewrite;
    this.context = context;
  }

  /** Makes {@link #planWrite} write a directory of files in {@code format}. */
  void setDirectoryFormat(String format, Map<String, String> options, ParsedQuery statement) {
    writesOneFile = statement.hasSingleFileHint();
    textFields =
        format.matches("csv|json|text|textfile")
            ? new TextFields(format, options, statement.getSettings())
            : null;
  }

  /** {@code query} is the result of {@link #bindQuery}. */
  boolean hasRequestedOrder(BoundQuery query) {
    return RowOrders.hasRequestedOrder(query.relation(), allocator.getSharedDefinitions());
  }

  /** {@code query} is the result of {@link #bindQuery} for {@code view}. */
  CacheLayout createCacheLayout(BoundQuery query, ParsedQuery view) {
    return CacheLayout.create(query, view, context, allocator);
  }

  /** {@code column} belongs to the result of {@link #bindQuery}. */
  ColumnRules.@Nullable StringLength findStringLength(NamedColumn column) {
    return allocator.findStringLength(column.value());
  }

  /** Binds the only query of this planner. */
  BoundQuery bindQuery(ParsedQuery query) {
    try {
      return bindQuery(query, SharedDefinitions.Mode.DETECT);
    } catch (SharedDefinitions.ExpansionException exponential) {
      return tryBindShared(query) instanceof BoundQuery bound
          ? bound
          : bindQuery(query, SharedDefinitions.Mode.COPY);
    }
  }

  private @Nullable BoundQuery tryBindShared(ParsedQuery query) {
    try {
      BoundQuery bound = bindQuery(query, SharedDefinitions.Mode.SHARE);
      // The copies of a nondeterministic call are found only within one tree.
      return allocator.hasNondeterministicCalls() ? null : bound;
    } catch (WillowException error) {
      // Definitions that cannot be shared are bound more often than in the other modes.
      if (error.code() == ErrorCode.LIMIT_EXCEEDED) {
        return null;
      }
      throw error;
    }
  }

  private BoundQuery bindQuery(ParsedQuery query, SharedDefinitions.Mode mode) {
    BoundQuery bound = bindQuery(query, Set.of(), new SharedDefinitions(mode, query.isMultiJob()));
    SharedDefinitions shared = allocator.getSharedDefinitions();
    Set<Object> negatedSubqueries =
        allocator
            .getInFlags()
            .findNegatedSubqueries(Lists.concat(List.of(bound.relation()), shared.listLinks()));
    return negatedSubqueries.isEmpty()
        ? bound
        : bindQuery(query, negatedSubqueries, shared.createSuccessor());
  }

  private BoundQuery bindQuery(
      ParsedQuery query, Set<Object> negatedSubqueries, SharedDefinitions shared) {
    allocator = new ColumnAllocator(new InFlags(negatedSubqueries), shared);
    BoundQuery bound = QueryBinder.bindQuery(query, context, allocator);
    if (shared.isSharing()) {
      // Finds the stored results whose order a window needs.
      Stream.concat(
              Stream.of(bound.relation()),
              shared.listResults().stream().map(StoredResult::relation))
          .forEach(relation -> RowOrders.applyOrders(relation, allocator));
    }
    return shared.isOutdated()
        ? bindQuery(query, negatedSubqueries, shared.createSuccessor())
        : bound;
  }

  /**
   * Adds to {@code properties} the rules that a table inherits for a column that its query takes
   * from a table unchanged.
   */
  void addInheritedRules(
      NamedColumn column, boolean inheritsDefault, Map<String, String> properties) {
    new ColumnRules(allocator.findStringLength(column.value()), false, null, null)
        .writeProperties(properties, column.name());
    if (inheritsDefault) {
      allocator.findDefaultValue(column.value()).writeProperties(properties, column.name());
    }
  }

  static BoundQuery createEmptyQuery(Schema schema) {
    return new BoundQuery(
        new Relation.Values(List.of(), List.of()),
        Lists.map(
            schema.fields(),
            field -> new NamedColumn("", field.name(), new Literal(null, field.type()), false)),
        List.of());
  }

  JobPlan planResult(BoundQuery query) {
    TimestampParameters.recordFlow(flow -> flow.addInstantUses(listValues(query)));
    boolean printsUtc = EvaluationMode.UTC.equals(context.getParameters().get(RESULT_TIME_ZONE));
    boolean hasNumericTimes = context.getParameters().containsKey(SqlPlanner.NUMERIC_TIMES);
    Expression row =
        createCall(
            ScalarFunction.JSON_ROW,
            Lists.map(
                listValues(query),
                value ->
                    printsUtc && value.type().equals(DataType.TIMESTAMP)
                        ? Expressions.reinterpret(value, DataType.TIMESTAMP_NTZ)
                        : hasNumericTimes
                            ? Expressions.reinterpret(value, toNumericType(value.type()))
                            : value));
    return planJob(
        query.relation(), List.of(row), query.order(), new StageOutput.Result(), getSchema(query));
  }

  /** Returns a type with the same representation, in which no value has the text of a time. */
  private static DataType toNumericType(DataType type) {
    if (type.isDatetime() || type.isInterval()) {
      return type.physicalType() == PhysicalType.INT32 ? DataType.INTEGER : DataType.BIGINT;
    }
    if (!type.isNested() || type.equals(DataType.VOID)) {
      return type;
    }
    boolean isCalendarInterval = type.equals(TypeCoercion.CALENDAR_INTERVAL);
    return new DataType(
        type.kind(),
        0,
        0,
        Lists.map(
            type.children(),
            child ->
                new Field(
                    isCalendarInterval ? child.name().substring(1) : child.name(),
                    toNumericType(child.type()))));
  }

  /**
   * Writes {@code values}, which are expressions over {@code query}, to the columns of a table. As
   * in Spark, only INSERT {@code checksLengths} of whole rows.
   */
  JobPlan planWrite(
      BoundQuery query,
      List<Expression> values,
      Schema schema,
      List<PartitionField> partitionFields,
      Map<String, String> properties,
      boolean checksLengths) {
    TimestampParameters.recordFlow(flow -> flow.addInstantUses(values));
    Map<ColumnReference, Expression> casts = new LinkedHashMap<>();
    List<ColumnReference> columns = new ArrayList<>();
    boolean hasRows = !(query.relation() instanceof Relation.Values rows && rows.rows().isEmpty());
    for (Field field : schema.fields()) {
      Expression value = Expressions.createStrictCast(values.get(columns.size()), field.type());
      ColumnRules rules = ColumnRules.readProperties(properties, field.name());
      columns.add(
          allocator.assignColumn(
              hasRows
                  ? ColumnValues.enforceRules(value, field.name(), rules, checksLengths)
                  : value,
              casts));
    }
    // A partition field that is no column of the table follows them in the row.
    List<Field> fields = new ArrayList<>(schema.fields());
    List<Integer> partitionIndexes = new ArrayList<>();
    Map<ColumnReference, Expression> transforms = new LinkedHashMap<>();
    for (PartitionField field : partitionFields) {
      int index =
          field.transform() == PartitionField.Transform.IDENTITY
              ? schema.indexOf(field.column())
              : -1;
      partitionIndexes.add(index < 0 ? columns.size() : index);
      if (index < 0) {
        columns.add(
            allocator.assignColumn(
                PartitionValues.createValue(field, schema, columns), transforms));
        fields.add(new Field(field.toString(), columns.getLast().type()));
      }
    }
    List<SortKey> order = query.order();
    if (writesOneFile
        || partitionIndexes.stream()
            .anyMatch(
                index -> index >= schema.size() || !findColumns(values.get(index)).isEmpty())) {
      // A range sort gives each task few partitions, and the further key splits a large partition.
      order =
          Lists.concat(
              Lists.map(partitionIndexes, index -> SortKey.createAscending(columns.get(index))),
              order.isEmpty() ? List.of(SortKey.createAscending(columns.getFirst())) : order);
    }
    List<Expression> row = new ArrayList<>(columns);
    if (textFields != null) {
      // The partition columns of a directory are the last ones, and not in its files.
      int count = fields.size() - partitionIndexes.size();
      List<Expression> texts =
          textFields.convertValues(
              List.copyOf(fields.subList(0, count)), List.copyOf(row.subList(0, count)));
      fields =
          Lists.concat(
              IntStream.range(0, texts.size())
                  .mapToObj(index -> new Field(schema.field(index).name(), texts.get(index).type()))
                  .toList(),
              fields.subList(count, fields.size()));
      row = Lists.concat(texts, row.subList(count, row.size()));
      partitionIndexes.replaceAll(index -> index - count + texts.size());
    }
    return planJob(
        Relation.Project.appendColumns(
            Relation.Project.appendColumns(query.relation(), casts), transforms),
        row,
        order,
        new StageOutput.Table(
            new Schema(fields), partitionIndexes, TableTarget.STORE, writesOneFile),
        schema);
  }

  JobPlan planWrite(BoundQuery query, List<Expression> values, TableSnapshot.Metadata table) {
    return planWrite(
        query,
        values,
        table.schema(),
        table.partitionFields(),
        table.properties(),
        /* checksLengths= */ true);
  }

  /** Writes rows whose values come from {@code table} itself, or from checked assignments. */
  JobPlan planRewrite(BoundQuery rows, TableSnapshot.Metadata table) {
    return planWrite(
        rows,
        listValues(rows),
        table.schema(),
        table.partitionFields(),
        table.properties(),
        /* checksLengths= */ false);
  }

  private JobPlan planJob(
      Relation relation,
      List<Expression> values,
      List<SortKey> order,
      StageOutput output,
      Schema schema) {
    Estimator estimator = new Estimator(context);
    PhysicalPlanner planner =
        new PhysicalPlanner(allocator, estimator, values, order, output, rewrite);
    planner.setSortsInOneTask(writesOneFile);
    return Dialect.getCurrent()
        .retainReadSettings()
        .runInScope(
            () -> {
              Set<ColumnReference> outputs = findColumns(values.stream());
              UserCallOptimizer.Result optimized =
                  allocator.getSharedDefinitions().isSharing()
                      ? new SharedDefinitionOptimizer(allocator, estimator)
                          .optimize(relation, outputs, order)
                      : new UserCallOptimizer(allocator, estimator)
                          .optimize(relation, outputs, order);
              optimized.storedResults().forEach(planner::planStoredResult);
              return planner.planJob(optimized.relation(), schema);
            });
  }

  static List<Expression> listValues(BoundQuery query) {
    return Lists.map(query.columns(), NamedColumn::value);
  }

  static Schema getSchema(BoundQuery query) {
    return new Schema(
        Lists.map(query.columns(), column -> new Field(column.name(), column.value().type())));
  }

  static int getColumnIndex(Schema schema, String name) {
    int index = schema.indexOf(name);
    if (index < 0) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, "Column " + name + " is not among " + schema.names());
    }
    return index;
  }
}
