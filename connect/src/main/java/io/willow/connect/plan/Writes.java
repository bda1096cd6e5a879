package io.willow.connect.plan;

import static io.willow.connect.plan.Syntax.NO_SPAN;

import io.willow.columnar.Schema;
import io.willow.spi.DirectoryMode;
import io.willow.spi.PartitionField;
import io.willow.spi.TableSpec;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.Session;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TableScope;
import io.willow.sql.statement.InsertPlanner;
import io.willow.sql.syntax.ColumnRules;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.IfExists;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.Statement;
import io.willow.sql.syntax.Statement.MergeSource;
import io.willow.sql.syntax.Statement.RowClause;
import io.willow.sql.syntax.Statement.RowClause.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Command;
import org.apache.spark.connect.proto.CreateTable;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.MergeAction;
import org.apache.spark.connect.proto.MergeIntoTableCommand;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.WriteOperation;
import org.apache.spark.connect.proto.WriteOperation.SaveMode;
import org.apache.spark.connect.proto.WriteOperation.SaveTable.TableSaveMethod;
import org.apache.spark.connect.proto.WriteOperationV2;
import org.jspecify.annotations.Nullable;

/** Translates the commands of the DataFrame writers. */
record Writes(PlanIndex index, TableScope scope) {
  /** Gives the statement the overwrite mode that its writer has chosen. */
  static void applySettings(Command command, Session session) {
    String mode =
        switch (command.getWriteOperationV2().getMode()) {
          case MODE_OVERWRITE_PARTITIONS -> "dynamic";
          case MODE_OVERWRITE -> "static";
          default ->
              Sources.copyOptions(command.getWriteOperation().getOptionsMap())
                  .get(SessionSettings.OVERWRITE_MODE_PROPERTY);
        };
    if (mode != null) {
      session.setVariable(SessionSettings.OVERWRITE_MODE, mode);
      session.setVariable(InsertPlanner.WRITER_OVERWRITE_MODE, mode);
    }
  }

  private static boolean isOverwriteDynamic(SessionSettings settings) {
    return settings
        .findValue(SessionSettings.OVERWRITE_MODE)
        .orElse("")
        .equalsIgnoreCase("dynamic");
  }

  /** Returns whether coalesce(1) or repartition(1) asks for a single file. */
  static boolean hasSinglePartition(Command command) {
    return hasSinglePartition(
        command.hasWriteOperationV2()
            ? command.getWriteOperationV2().getInput()
            : command.getWriteOperation().getInput());
  }

  private static boolean hasSinglePartition(Relation input) {
    while (input.hasSort() && !input.getSort().getIsGlobal()) {
      input = input.getSort().getInput();
    }
    return input.getRepartition().getNumPartitions() == 1
        || input.getRepartitionByExpression().getNumPartitions() == 1;
  }

  /** A single file has local rows and ranges in their order. */
  private QueryNode createInput(Relation input) {
    return index.createQuery(input, /* keepsOrder= */ hasSinglePartition(input));
  }

  Statement translateCommand(Command command) {
    return switch (command.getCommandTypeCase()) {
      case WRITE_OPERATION -> translateWrite(command.getWriteOperation());
      case WRITE_OPERATION_V2 -> translateTableWrite(command.getWriteOperationV2());
      case MERGE_INTO_TABLE_COMMAND -> translateMerge(command.getMergeIntoTableCommand());
      default -> throw PlanErrors.createUnsupported(command.getCommandTypeCase());
    };
  }

  /**
   * The service has turned each write that keeps an existing table, except insertInto, into a
   * {@link WriteOperationV2}.
   */
  private Statement translateWrite(WriteOperation write) {
    QueryNode query = createInput(write.getInput());
    boolean isOverwrite = write.getMode() == SaveMode.SAVE_MODE_OVERWRITE;
    if (write.getTable().getSaveMethod() == TableSaveMethod.TABLE_SAVE_METHOD_INSERT_INTO) {
      if (write.getPartitioningColumnsCount() > 0) {
        throw PlanErrors.createInvalid(
            "insertInto cannot follow partitionBy, since the table has its partition columns");
      }
      return createInsert(write.getTable().getTableName(), isOverwrite, /* byName= */ false, query);
    }
    String format = Sources.normalizeFormat(write.getSource());
    Map<String, String> options = Sources.copyOptions(write.getOptionsMap());
    // As in Spark, a table of files keeps the option for its later overwrites.
    if (options.remove(SessionSettings.OVERWRITE_MODE_PROPERTY) instanceof String mode
        && write.hasTable()
        && !format.equals("iceberg")) {
      options.put(SessionSettings.OVERWRITE_MODE_PROPERTY, mode);
    }
    String path = write.hasPath() ? write.getPath() : options.get("path");
    List<PartitionField> partitions =
        Lists.map(write.getPartitioningColumnsList(), PartitionField::ofColumn);
    if (write.hasTable()) {
      IfExists ifExists =
          isOverwrite
              ? IfExists.REPLACE
              : write.getMode() == SaveMode.SAVE_MODE_IGNORE ? IfExists.KEEP : IfExists.FAIL;
      return new Statement.CreateTable(
          resolveTarget(write.getTable().getTableName()),
          ifExists,
          createSpec(Schema.of(), partitions, write.getSource(), path, options, true),
          query);
    }
    if (format.equals("iceberg")
        && path != null
        && !path.contains("/")
        && (isOverwrite || write.getMode() == SaveMode.SAVE_MODE_APPEND)) {
      return createInsert(path, isOverwrite, /* byName= */ true, query);
    }
    Sources.checkFileFormat(format);
    if (path == null) {
      throw PlanErrors.createInvalid("The writer has no path");
    }
    if (write.hasBucketBy()) {
      throw PlanErrors.createInvalid("bucketBy needs saveAsTable");
    }
    return new Statement.WriteDirectory(
        TableScope.formatPathName(new Sources(index.settings).resolveLocation(path)),
        createSpec(Schema.of(), partitions, format, path, options, true),
        query,
        getDirectoryMode(write));
  }

  private DirectoryMode getDirectoryMode(WriteOperation write) {
    boolean isDynamic =
        write.getPartitioningColumnsCount() > 0 && isOverwriteDynamic(index.settings);
    return switch (write.getMode()) {
      case SAVE_MODE_APPEND -> DirectoryMode.APPEND;
      case SAVE_MODE_OVERWRITE ->
          isDynamic ? DirectoryMode.OVERWRITE_PARTITIONS : DirectoryMode.OVERWRITE;
      case SAVE_MODE_IGNORE -> DirectoryMode.IGNORE_IF_EXISTS;
      default -> DirectoryMode.FAIL_IF_EXISTS;
    };
  }

  /** Without a {@code source}, a table has its catalog's default format. */
  private TableSpec createSpec(
      Schema schema,
      List<PartitionField> partitions,
      String source,
      @Nullable String path,
      Map<String, String> options,
      boolean hasQuery) {
    String format =
        source.equalsIgnoreCase("hive") || (source.isEmpty() && path == null)
            ? ""
            : Sources.normalizeFormat(source);
    if (!format.equals("iceberg") && (path != null || !format.isEmpty())) {
      Sources.checkFileFormat(format.isEmpty() ? source : format);
    }
    Map<String, String> properties = new TreeMap<>();
    options.forEach(
        (key, value) -> {
          if (key.toLowerCase(Locale.ROOT).startsWith(ColumnRules.PROPERTY_PREFIX)) {
            throw PlanErrors.createInvalid("The property " + key + " is reserved");
          }
          if (!key.equalsIgnoreCase("path")) {
            properties.put(key, value);
          }
        });
    return new TableSpec(
        schema,
        partitions,
        format,
        path == null ? null : new Sources(index.settings).resolveLocation(path),
        properties,
        hasQuery);
  }

  private Statement createInsert(
      String table, boolean isOverwrite, boolean byName, QueryNode query) {
    return new Statement.Insert(
        resolveTarget(table), isOverwrite, Map.of(), List.of(), List.of(), byName, query);
  }

  String resolveTarget(String table) {
    List<String> parts = new Sources(index.settings).splitTableName(table);
    if (scope.isTemporaryView(parts) || TableScope.findFiles(parts) != null) {
      throw PlanErrors.createInvalid(table + " is a temporary view or a path, not a table");
    }
    return scope.resolveName(parts);
  }

  private Statement translateTableWrite(WriteOperationV2 write) {
    QueryNode query = createInput(write.getInput());
    String table = write.getTableName();
    return switch (write.getMode()) {
      case MODE_APPEND -> createInsert(table, /* isOverwrite= */ false, /* byName= */ true, query);
      case MODE_OVERWRITE_PARTITIONS ->
          createInsert(table, /* isOverwrite= */ true, /* byName= */ true, query);
      case MODE_OVERWRITE ->
          write.getOverwriteCondition().getLiteral().getBoolean()
              ? createInsert(table, /* isOverwrite= */ true, /* byName= */ true, query)
              : createChange(
                  table,
                  new MergeSource(query, "source", null, /* byName= */ true),
                  List.of(
                      new RowClause(
                          index.translateStandalone(write.getOverwriteCondition()),
                          Action.DELETE,
                          List.of())),
                  List.of(new RowClause(null, Action.COPY_SOURCE, List.of())),
                  List.of());
      case MODE_CREATE, MODE_REPLACE, MODE_CREATE_OR_REPLACE -> {
        Map<String, String> properties = Sources.copyOptions(write.getOptionsMap());
        properties.putAll(write.getTablePropertiesMap());
        String location = properties.remove("location");
        yield new Statement.CreateTable(
            resolveTarget(table),
            write.getMode() == WriteOperationV2.Mode.MODE_CREATE ? IfExists.FAIL : IfExists.REPLACE,
            createSpec(
                Schema.of(),
                Lists.map(write.getPartitioningColumnsList(), Writes::translatePartitionField),
                write.getProvider(),
                properties.getOrDefault("path", location),
                properties,
                true),
            query);
      }
      default -> throw PlanErrors.createUnsupported(write.getMode());
    };
  }

  private static PartitionField translatePartitionField(Expression field) {
    if (field.hasUnresolvedAttribute()) {
      return PartitionField.ofColumn(readColumnName(field));
    }
    Expression.UnresolvedFunction call = field.getUnresolvedFunction();
    PartitionField.Transform transform =
        switch (call.getFunctionName()) {
          case "years" -> PartitionField.Transform.YEAR;
          case "months" -> PartitionField.Transform.MONTH;
          case "days" -> PartitionField.Transform.DAY;
          case "hours" -> PartitionField.Transform.HOUR;
          case "bucket" -> PartitionField.Transform.BUCKET;
          default ->
              throw PlanErrors.createInvalid(
                  "partitionedBy needs columns, or years, months, days, hours or bucket of one");
        };
    boolean isBucket = transform == PartitionField.Transform.BUCKET;
    if (call.getArgumentsCount() != (isBucket ? 2 : 1)
        || (isBucket && call.getArguments(0).getLiteral().getInteger() < 1)) {
      throw PlanErrors.createInvalid(
          call.getFunctionName()
              + " needs "
              + (isBucket ? "a positive integer and " : "")
              + "one column");
    }
    return new PartitionField(
        readColumnName(call.getArgumentsList().getLast()),
        transform,
        isBucket ? call.getArguments(0).getLiteral().getInteger() : 0);
  }

  private static String readColumnName(Expression column) {
    return String.join(
        ".", ColumnReferences.splitName(column.getUnresolvedAttribute().getUnparsedIdentifier()));
  }

  private Statement translateMerge(MergeIntoTableCommand merge) {
    if (merge.getWithSchemaEvolution()) {
      throw PlanErrors.createUnsupported("withSchemaEvolution");
    }
    Relation source = merge.getSourceTablePlan();
    String qualifier =
        source.hasSubqueryAlias()
            ? source.getSubqueryAlias().getAlias()
            : source.getRead().hasNamedTable()
                ? source.getRead().getNamedTable().getUnparsedIdentifier()
                : "source";
    if (Messages.listMessages(merge.toBuilder().clearSourceTablePlan().build()).stream()
        .anyMatch(
            message ->
                message instanceof Expression.UnresolvedAttribute column && column.hasPlanId())) {
      throw PlanErrors.createUnsupported(
          "In mergeInto, a column such as df.x in place of col(\"alias.x\")");
    }
    return createChange(
        merge.getTargetTableName(),
        new MergeSource(
            index.createQuery(source),
            qualifier,
            index.translateStandalone(merge.getMergeCondition())),
        Lists.map(merge.getMatchActionsList(), this::translateAction),
        Lists.map(merge.getNotMatchedActionsList(), this::translateAction),
        Lists.map(merge.getNotMatchedBySourceActionsList(), this::translateAction));
  }

  private RowClause translateAction(Expression expression) {
    MergeAction action = expression.getMergeAction();
    return new RowClause(
        action.hasCondition() ? index.translateStandalone(action.getCondition()) : null,
        switch (action.getActionType()) {
          case ACTION_TYPE_DELETE -> Action.DELETE;
          case ACTION_TYPE_INSERT_STAR, ACTION_TYPE_UPDATE_STAR -> Action.COPY_SOURCE;
          default -> Action.ASSIGN;
        },
        Lists.map(action.getAssignmentsList(), this::translateAssignment));
  }

  private Statement.SetItem translateAssignment(MergeAction.Assignment assignment) {
    if (!(index.translateStandalone(assignment.getKey())
        instanceof ExpressionNode.ColumnName column)) {
      throw PlanErrors.createInvalid("The key of an assignment must be a column's name");
    }
    return new Statement.SetItem(column.parts(), index.translateStandalone(assignment.getValue()));
  }

  private Statement createChange(
      String table,
      MergeSource source,
      List<RowClause> matched,
      List<RowClause> notMatched,
      List<RowClause> notMatchedBySource) {
    List<ExpressionNode> operands = new ArrayList<>();
    for (RowClause clause : Lists.concat(matched, Lists.concat(notMatched, notMatchedBySource))) {
      Stream.ofNullable(clause.condition()).forEach(operands::add);
      clause.assignments().forEach(item -> operands.add(item.value()));
    }
    Stream.ofNullable(source.condition()).forEach(operands::add);
    operands.add(new ExpressionNode.Exists(NO_SPAN, QueryNode.Select.createAll(source.relation())));
    String target = resolveTarget(table);
    return new Statement.ChangeRows(
        target,
        TableScope.formatFullName(target),
        List.of(),
        source,
        matched,
        notMatched,
        notMatchedBySource,
        new QueryNode.InlineTable(NO_SPAN, operands));
  }

  Statement translateCreateTable(CreateTable create) {
    Map<String, String> options = Sources.copyOptions(create.getOptionsMap());
    if (!create.getDescription().isEmpty()) {
      options.put(ColumnRules.TABLE_COMMENT, create.getDescription());
    }
    String path = create.hasPath() ? create.getPath() : options.get("path");
    Schema schema =
        create.hasSchema()
            ? new Schema(ProtoTypes.toDataType(create.getSchema(), index.settings).children())
            : Schema.of();
    if (schema.size() == 0 && path == null) {
      throw PlanErrors.createInvalid("createTable needs a schema or a path");
    }
    return new Statement.CreateTable(
        resolveTarget(create.getTableName()),
        IfExists.FAIL,
        createSpec(schema, List.of(), create.getSource(), path, options, false),
        null);
  }
}
