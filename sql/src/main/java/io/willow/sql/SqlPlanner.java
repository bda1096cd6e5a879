package io.willow.sql;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.findColumns;
import static io.willow.sql.logical.Expressions.requireValue;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.ColumnReference;
import io.willow.plan.Expression.Literal;
import io.willow.plan.JobPlan;
import io.willow.plan.ScalarFunction;
import io.willow.plan.StageOutput;
import io.willow.plan.TypeCoercion;
import io.willow.sql.binder.BoundQuery;
import io.willow.sql.binder.NamedColumn;
import io.willow.sql.binder.QueryBinder;
import io.willow.sql.logical.ColumnAllocator;
import io.willow.sql.logical.Dialect;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.Relation;
import io.willow.sql.logical.Relation.Project;
import io.willow.sql.logical.SortKey;
import io.willow.sql.optimizer.Estimator;
import io.willow.sql.optimizer.Optimizer;
import io.willow.sql.parser.ParsedQuery;
import io.willow.sql.parser.Statement;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.parser.TableScope;
import io.willow.sql.physical.PhysicalPlanner;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans SQL statements. A plan depends only on the text and the {@link PlanningContext}. */
public final class SqlPlanner {
  private final PlanningContext context;
  private final ColumnAllocator allocator = new ColumnAllocator();

  private SqlPlanner(PlanningContext context) {
    this.context = context;
  }

  /** Parses a statement without the catalog. Throws {@link WillowException} if it is invalid. */
  public static StatementSummary summarizeStatement(String sql, Map<String, String> parameters) {
    return limitRecursion(
        () -> {
          Statement statement = StatementParser.parseStatement(sql, parameters);

          return new StatementSummary(
              statement.target(),
              statement.listInputs(),
              statement instanceof Statement.Drop,
              statement instanceof Statement.CreateView);
        });
  }

  /** Throws {@link WillowException} if the statement is invalid. */
  public static PlannedStatement planStatement(String sql, PlanningContext context) {
    return limitRecursion(
        () ->
            new SqlPlanner(context)
                .planParsedStatement(StatementParser.parseStatement(sql, context.getParameters())));
  }

  /** The generated parser recurses on prefix operators and CASE, and has no depth limit. */
  private static <T> T limitRecursion(Supplier<T> action) {
    try {
      return action.get();
    } catch (StackOverflowError overflow) {
      throw new WillowException(ErrorCode.LIMIT_EXCEEDED, "The statement is nested too deeply");
    }
  }

  private PlannedStatement planParsedStatement(Statement statement) {
    ParsedQuery query =
        (statement instanceof Statement.Explain explain ? explain.explained() : statement).query();
    Dialect dialect =
        query == null
            ? Dialect.getCurrent()
            : query.getSettings().createDialect(context.getStartTime());
    return dialect.runInScope(() -> planInDialect(statement));
  }

  private PlannedStatement planInDialect(Statement statement) {
    return switch (statement) {
      case Statement.Select select ->
          new PlannedStatement.Query(planResult(bindQuery(select.query())));
      case Statement.Explain explain -> planExplain(explain);
      case Statement.CreateTable create -> planCreateTable(create);
      case Statement.CreateView view -> planView(view);
      case Statement.Insert insert -> planInsert(insert);
      case Statement.CreateTableLike like -> {
        CatalogEntry.Table source = getTable(like.source());
        yield planCreateTable(
            new Statement.CreateTable(
                like.target(),
                like.ifExists(),
                source.schema().fields(),
                source.partitionColumns(),
                null));
      }
      case Statement.AttachTable attach ->
          new PlannedStatement.AttachTable(
              attach.path(), requireDistinctNames(new Schema(attach.columns())), attach.ifExists());
      case Statement.DeletePartitions delete -> planDeletion(delete);
      case Statement.Drop drop -> new PlannedStatement.Drop(drop.view(), drop.ifExists());
    };
  }

  /** The whole statement is validated, but the plan is that of its query, so nothing is written. */
  private PlannedStatement planExplain(Statement.Explain explain) {
    if (!(explain.explained() instanceof Statement.Select)) {
      new SqlPlanner(context).planParsedStatement(explain.explained());
    }
    return new PlannedStatement.Explain(
        planResult(bindQuery(requireNonNull(explain.explained().query()))), explain.analyze());
  }

  /** As in Spark, a view keeps the columns that its stars have when it is created. */
  private PlannedStatement planView(Statement.CreateView view) {
    BoundQuery query = bindQuery(view.query());
    List<String> queryNames = Lists.map(query.columns(), NamedColumn::name);
    Schema schema = requireDistinctNames(getSchema(query.applyAlias("", view.columns())));
    List<String> names = Lists.map(schema.names(), TableScope::quoteName);
    // The line break ends a trailing comment.
    String subquery = " FROM (" + view.queryText() + "\n)";
    String text = view.queryText();
    if (view.query().hasStar()
        && queryNames.stream().map(name -> name.toLowerCase(Locale.ROOT)).distinct().count()
            == names.size()) {
      text =
          IntStream.range(0, names.size())
              .mapToObj(
                  index -> TableScope.quoteName(queryNames.get(index)) + " AS " + names.get(index))
              .collect(Collectors.joining(", ", "SELECT ", subquery));
    } else if (!view.columns().isEmpty()) {
      text = "SELECT *" + subquery + " AS v(" + String.join(", ", names) + ")";
    }
    return new PlannedStatement.CreateView(view.prefix() + text, schema, view.ifExists());
  }

  private BoundQuery bindQuery(ParsedQuery query) {
    return QueryBinder.bindQuery(query, context, allocator);
  }

  private JobPlan planResult(BoundQuery query) {
    Expression row =
        createCall(ScalarFunction.JSON_ROW, Lists.map(query.columns(), NamedColumn::value));
    return planJob(
        query.relation(), List.of(row), query.order(), new StageOutput.Result(), getSchema(query));
  }

  private PlannedStatement planCreateTable(Statement.CreateTable create) {
    BoundQuery query =
        create.query() != null ? bindQuery(create.query()) : createEmptyQuery(create.columns());
    Schema querySchema = requireDistinctNames(getSchema(query));
    List<Integer> partitionIndexes =
        create.partitionColumns().stream()
            .map(name -> getColumnIndex(querySchema, name))
            .distinct()
            .toList();
    for (Field field : Lists.map(partitionIndexes, querySchema::field)) {
      if (field.type().isNested()
          || field.type().isFloatingPoint()
          || field.type().isInterval()
          || field.type().equals(DataType.BINARY)) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "Cannot partition by " + field.name() + " of type " + field.type());
      }
    }
    List<Integer> indexes =
        Lists.concat(
            IntStream.range(0, querySchema.size())
                .boxed()
                .filter(index -> !partitionIndexes.contains(index))
                .toList(),
            partitionIndexes);
    List<String> partitionColumns = Lists.map(partitionIndexes, querySchema.names()::get);
    return new PlannedStatement.CreateTable(
        planWrite(
            query,
            Lists.map(indexes, index -> query.columns().get(index).value()),
            new Schema(Lists.map(indexes, querySchema::field)),
            partitionColumns),
        partitionColumns,
        create.ifExists());
  }

  private static BoundQuery createEmptyQuery(List<Field> columns) {
    return new BoundQuery(
        new Relation.Values(List.of(), List.of()),
        Lists.map(
            columns,
            field -> new NamedColumn("", field.name(), new Literal(null, field.type()), false)),
        List.of());
  }

  private CatalogEntry.Table getTable(String name) {
    if (!(context.findEntry(name).orElse(null) instanceof CatalogEntry.Table table)) {
      throw new WillowException(ErrorCode.TABLE_NOT_FOUND, "Table " + name + " does not exist");
    }
    return table;
  }

  private PlannedStatement planInsert(Statement.Insert insert) {
    CatalogEntry.Table table = getTable(insert.target());
    BoundQuery query = bindQuery(insert.query());
    InsertMapping mapping = new InsertMapping(insert.target(), table, insert.partitionConstants());
    List<Expression> row =
        mapping.createRow(
            insert.byName() ? Lists.map(query.columns(), NamedColumn::name) : insert.columns(),
            Lists.map(query.columns(), NamedColumn::value));
    Map<String, @Nullable String> constants = mapping.formatConstants();
    boolean isStatic =
        insert.mode() == Statement.InsertMode.STATIC_OVERWRITE
            || constants.size() == table.partitionColumns().size();
    return new PlannedStatement.Insert(
        planWrite(query, row, table.schema(), table.partitionColumns()),
        insert.mode() != Statement.InsertMode.APPEND,
        isStatic ? constants : null);
  }

  private PlannedStatement planDeletion(Statement.DeletePartitions delete) {
    CatalogEntry.Table table = getTable(delete.target());
    BoundQuery noRows = createEmptyQuery(table.schema().fields());
    return new PlannedStatement.Insert(
        planWrite(
            noRows,
            Lists.map(noRows.columns(), NamedColumn::value),
            table.schema(),
            table.partitionColumns()),
        /* overwrite= */ true,
        new InsertMapping(delete.target(), table, delete.partitionConstants()).formatConstants());
  }

  private JobPlan planWrite(
      BoundQuery query, List<Expression> values, Schema schema, List<String> partitionColumns) {
    Map<ColumnReference, Expression> casts = new LinkedHashMap<>();
    List<ColumnReference> columns =
        IntStream.range(0, schema.size())
            .mapToObj(
                index ->
                    allocator.assignColumn(
                        Expressions.createStrictCast(values.get(index), schema.field(index).type()),
                        casts))
            .toList();
    List<Integer> partitionIndexes = Lists.map(partitionColumns, schema::indexOf);
    List<SortKey> order = query.order();
    if (partitionIndexes.stream().anyMatch(index -> !findColumns(values.get(index)).isEmpty())) {
      // A range sort gives each task few partitions, and the further key splits a large partition.
      order =
          Lists.concat(
              Lists.map(partitionIndexes, index -> SortKey.createAscending(columns.get(index))),
              order.isEmpty() ? List.of(SortKey.createAscending(columns.getFirst())) : order);
    }
    return planJob(
        Project.appendColumns(query.relation(), casts),
        List.copyOf(columns),
        order,
        new StageOutput.Table(schema, partitionIndexes),
        schema);
  }

  private JobPlan planJob(
      Relation relation,
      List<Expression> values,
      List<SortKey> order,
      StageOutput output,
      Schema schema) {
    Estimator estimator = new Estimator(context);
    return Dialect.getCurrent()
        .retainReadSettings()
        .runInScope(
            () ->
                new PhysicalPlanner(allocator, estimator, values, order, output)
                    .planJob(
                        new Optimizer(allocator, estimator)
                            .optimize(relation, findColumns(values.stream())),
                        schema));
  }

  private static Schema getSchema(BoundQuery query) {
    return new Schema(
        Lists.map(
            query.columns(),
            column ->
                new Field(
                    column.name(),
                    requireStorable(column.name(), requireValue(column.value()).type()))));
  }

  private static DataType requireStorable(String column, DataType type) {
    if (type.containsType(TypeCoercion.CALENDAR_INTERVAL::equals)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "The result column "
              + column
              + " is an interval of both months and days; use make_ym_interval or make_dt_interval");
    }
    return type;
  }

  private static Schema requireDistinctNames(Schema schema) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String name : schema.names()) {
      if (!names.add(name)) {
        throw new WillowException(
            ErrorCode.INVALID_QUERY,
            "The column name " + name + " occurs twice; give one of them an alias");
      }
    }
    return schema;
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
