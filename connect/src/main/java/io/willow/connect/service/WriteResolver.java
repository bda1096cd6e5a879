package io.willow.connect.service;

import static io.willow.sql.session.SessionSettings.OVERWRITE_MODE;
import static io.willow.sql.session.SessionSettings.OVERWRITE_MODE_PROPERTY;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.connect.plan.PlanErrors;
import io.willow.connect.plan.Sources;
import io.willow.plan.file.TableOptions;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TableScope;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.connect.proto.Command;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.WriteOperation;
import org.apache.spark.connect.proto.WriteOperation.SaveMode;
import org.apache.spark.connect.proto.WriteOperationV2;
import org.apache.spark.connect.proto.WriteOperationV2.Mode;
import org.jspecify.annotations.Nullable;

/**
 * Decides, before a write is logged, which rows of its table it replaces. The result is a command
 * that each driver plans alike, or an error if the writer contradicts the table.
 */
record WriteResolver(SessionQueries queries, SessionSettings settings) {
  private static final String ICEBERG = "iceberg";
  private static final String ICEBERG_MODE_OPTION = "overwrite-mode";
  private static final String DYNAMIC = "dynamic";

  Plan resolveWrite(Plan plan) {
    WriteOperationV2 tableWrite = plan.getCommand().getWriteOperationV2();
    if (tableWrite.getMode() == Mode.MODE_OVERWRITE
        && tableWrite.getOverwriteCondition().getLiteral().getBoolean()
        && hasDynamicIcebergOption(tableWrite.getOptionsMap())) {
      return toPlan(
          tableWrite.toBuilder().clearOverwriteCondition().setMode(Mode.MODE_OVERWRITE_PARTITIONS));
    }
    WriteOperation write = plan.getCommand().getWriteOperation();
    boolean isOverwrite = write.getMode() == SaveMode.SAVE_MODE_OVERWRITE;
    Plan resolved =
        switch (write.getTable().getSaveMethod()) {
          case TABLE_SAVE_METHOD_INSERT_INTO -> isOverwrite ? resolveInsert(write) : null;
          case TABLE_SAVE_METHOD_SAVE_AS_TABLE ->
              isOverwrite
                  ? resolveReplacement(write)
                  : write.getMode() == SaveMode.SAVE_MODE_APPEND ? resolveAppend(write) : null;
          default -> isOverwrite ? resolveSave(write) : null;
        };
    return resolved == null ? plan : resolved;
  }

  private static boolean hasDynamicIcebergOption(Map<String, String> options) {
    return DYNAMIC.equalsIgnoreCase(Sources.copyOptions(options).get(ICEBERG_MODE_OPTION));
  }

  private static @Nullable String findOption(WriteOperation write, String name) {
    return Sources.copyOptions(write.getOptionsMap()).get(name);
  }

  static @Nullable String findPath(WriteOperation write) {
    return write.hasPath() ? write.getPath() : findOption(write, "path");
  }

  private String getSessionMode() {
    return settings.findValue(OVERWRITE_MODE).orElse("static");
  }

  /** In Spark, only Iceberg's own option limits the overwrite of {@code save(table)}. */
  private static @Nullable Plan resolveSave(WriteOperation write) {
    if (!Sources.normalizeFormat(write.getSource()).equals(ICEBERG)
        || !(findPath(write) instanceof String table)
        || table.contains("/")) {
      return null;
    }
    if (hasDynamicIcebergOption(write.getOptionsMap())) {
      return toPlan(createTableWrite(write, table, Mode.MODE_OVERWRITE_PARTITIONS));
    }
    if (DYNAMIC.equalsIgnoreCase(findOption(write, OVERWRITE_MODE_PROPERTY))) {
      throw PlanErrors.createInvalid(
          "Spark ignores the option partitionOverwriteMode of an Iceberg writer, and deletes all partitions. Use overwritePartitions(), or remove the option");
    }
    WriteOperationV2.Builder overwrite = createTableWrite(write, table, Mode.MODE_OVERWRITE);
    overwrite.getOverwriteConditionBuilder().getLiteralBuilder().setBoolean(true);
    return toPlan(overwrite);
  }

  /** Spark's insertInto ignores a writer's overwrite mode, except for Iceberg's own option. */
  private @Nullable Plan resolveInsert(WriteOperation write) {
    boolean hasIcebergOption = hasDynamicIcebergOption(write.getOptionsMap());
    String mode = hasIcebergOption ? DYNAMIC : findOption(write, OVERWRITE_MODE_PROPERTY);
    if (mode == null) {
      return null;
    }
    TableDescription table =
        TableDescription.describeTable(queries, write.getTable().getTableName());
    String sparkMode =
        hasIcebergOption && table.format().equals(ICEBERG)
            ? DYNAMIC
            : table.properties().getOrDefault(OVERWRITE_MODE_PROPERTY, getSessionMode());
    if (table.isPartitioned() && !mode.equalsIgnoreCase(sparkMode)) {
      throw PlanErrors.createInvalid(
          "The option %s=%s would %s, because its insertInto follows the table's property or %s, which is %s. Change that instead"
              .formatted(
                  hasIcebergOption ? ICEBERG_MODE_OPTION : OVERWRITE_MODE_PROPERTY,
                  mode,
                  mode.equalsIgnoreCase(DYNAMIC)
                      ? "keep partitions that Spark deletes"
                      : "delete partitions that Spark keeps",
                  OVERWRITE_MODE,
                  sparkMode));
    }
    return toPlan(write.toBuilder().clearOptions().putOptions(OVERWRITE_MODE_PROPERTY, mode));
  }

  /** In append mode, saveAsTable inserts by name if the table exists, and otherwise creates it. */
  private @Nullable Plan resolveAppend(WriteOperation write) {
    String name = write.getTable().getTableName();
    if (!queries.hasTable(name)) {
      return null;
    }
    // INSERT BY NAME would fill a missing column with NULL.
    List<String> tableColumns = queries.describeQuery(SessionQueries.createTableRead(name)).names();
    List<String> columns = queries.describeQuery(write.getInput()).names();
    if (columns.size() < tableColumns.size()) {
      throw PlanErrors.createInvalid(
          "saveAsTable cannot append the columns %s to the table %s, which has %s"
              .formatted(columns, name, tableColumns));
    }
    if (write.hasSource() || findPath(write) != null || write.getPartitioningColumnsCount() > 0) {
      TableDescription table = TableDescription.describeTable(queries, name);
      // Spark ignores the format of an append to an Iceberg table.
      WriteOperation compared =
          table.format().equals(ICEBERG) ? write.toBuilder().clearSource().build() : write;
      if (findLayoutConflict(compared, table) instanceof String conflict) {
        throw PlanErrors.createInvalid(
            "saveAsTable cannot append to %s, because %s".formatted(name, conflict));
      }
    }
    return toPlan(createTableWrite(write, name, Mode.MODE_APPEND));
  }

  /** Compares the path, the format and the partition columns, as far as the writer has them. */
  private @Nullable String findLayoutConflict(WriteOperation write, TableDescription table) {
    if (findPath(write) instanceof String path
        && !(table.location() instanceof String location
            && normalizeLocation(location)
                .equals(normalizeLocation(settings.qualifyLocation(path))))) {
      return "the table's location is not " + path;
    }
    String format = Sources.normalizeFormat(write.getSource());
    if (!write.getSource().isEmpty()
        && !format.equals("hive")
        && table.location() != null
        && !format.equals(table.format())) {
      return "the table's format is %s, not %s".formatted(table.format(), format);
    }
    List<String> partitionColumns = write.getPartitioningColumnsList();
    return partitionColumns.isEmpty()
            || String.join("/", partitionColumns)
                .equalsIgnoreCase(String.join("/", table.partitionColumns()))
        ? null
        : "the table's partition columns are %s, not %s"
            .formatted(table.partitionColumns(), partitionColumns);
  }

  private static String normalizeLocation(String location) {
    return TableScope.formatPathName(location.replaceAll("(?<![:/])/(\\.?/)+", "/"))
        .replaceFirst("^s3[an]:", "s3:");
  }

  /**
   * In dynamic mode, Spark's saveAsTable keeps the other partitions at its path. That is an
   * overwrite of the existing table's partitions, provided that the table's definition stays.
   */
  private @Nullable Plan resolveReplacement(WriteOperation write) {
    String option = findOption(write, OVERWRITE_MODE_PROPERTY);
    if (!DYNAMIC.equalsIgnoreCase(option == null ? getSessionMode() : option)
        || write.getPartitioningColumnsCount() == 0
        || Sources.normalizeFormat(write.getSource()).equals(ICEBERG)
        || !(findPath(write) instanceof String path)) {
      return null;
    }
    String name = write.getTable().getTableName();
    if (!queries.hasTable(name)) {
      // A concurrent writer may create the table, and its partitions must stay too.
      return toPlan(write.toBuilder().setMode(SaveMode.SAVE_MODE_ERROR_IF_EXISTS));
    }
    TableDescription table = TableDescription.describeTable(queries, name);
    if (findDefinitionConflict(write, table) instanceof String conflict) {
      if (!hasDataFiles(path)) {
        return null;
      }
      throw PlanErrors.createInvalid(
          "With partitionOverwriteMode=dynamic, saveAsTable keeps the other partitions of %s, but %s. Alter the table first, or use the mode static to replace all rows"
              .formatted(name, conflict));
    }
    // As in Spark, the table has the option of its latest writer.
    String stored = table.properties().get(OVERWRITE_MODE_PROPERTY);
    if (option == null ? stored != null : !option.equalsIgnoreCase(stored)) {
      storeOverwriteMode(name, /* isDynamic= */ option != null);
    }
    return toPlan(createTableWrite(write, name, Mode.MODE_OVERWRITE_PARTITIONS));
  }

  /** Without this change, a later insertInto would replace other partitions than in Spark. */
  private void storeOverwriteMode(String table, boolean isDynamic) {
    String change =
        isDynamic ? "SET TBLPROPERTIES ('%s' = 'dynamic')" : "UNSET TBLPROPERTIES ('%s')";
    try {
      queries.executeInnerWrite(
          SessionQueries.toPlan(
              SessionQueries.createSql(
                  "ALTER TABLE "
                      + TableDescription.quoteName(table)
                      + " "
                      + change.formatted(OVERWRITE_MODE_PROPERTY))));
    } catch (RuntimeException e) {
      if (RpcException.findErrorCode(e) != ErrorCode.UNSUPPORTED) {
        throw e;
      }
      throw PlanErrors.createInvalid(
          "saveAsTable must change the stored option partitionOverwriteMode of %s, which its catalog does not support. Use writeTo(table).overwritePartitions()"
              .formatted(table));
    }
  }

  private @Nullable String findDefinitionConflict(WriteOperation write, TableDescription table) {
    if (findLayoutConflict(write, table) instanceof String conflict) {
      return conflict;
    }
    List<String> tableColumns =
        describeColumns(SessionQueries.createTableRead(write.getTable().getTableName()), table);
    List<String> columns = describeColumns(write.getInput(), table);
    if (!columns.equals(tableColumns)) {
      return "the table's columns are %s, not %s".formatted(tableColumns, columns);
    }
    Map<String, String> properties = new TreeMap<>();
    table
        .properties()
        .forEach((key, value) -> properties.put(TableOptions.getCanonicalName(key), value));
    for (Map.Entry<String, String> option : write.getOptionsMap().entrySet()) {
      String key = TableOptions.getCanonicalName(option.getKey());
      // The other formats describe themselves, so their options change no row.
      if (table.format().matches("csv|json|text")
          && !key.matches("(?i)path|compression|maxRecordsPerFile|" + OVERWRITE_MODE_PROPERTY)
          && !option.getValue().equalsIgnoreCase(properties.get(key))) {
        return "the table lacks the option %s=%s".formatted(option.getKey(), option.getValue());
      }
    }
    return null;
  }

  /** Returns the columns in the order that a table like {@code table} would give them. */
  private List<String> describeColumns(Relation query, TableDescription table) {
    List<String> partitionColumns =
        Lists.map(table.partitionColumns(), name -> name.toLowerCase(Locale.ROOT));
    return queries.describeQuery(query).fields().stream()
        .map(field -> new Field(field.name().toLowerCase(Locale.ROOT), field.type()))
        .sorted(Comparator.comparingInt(field -> partitionColumns.indexOf(field.name())))
        .map(Field::toString)
        .toList();
  }

  /** Returns a reader of all data files at {@code path}, whatever their format. */
  static Relation createRecursiveRead(String path) {
    Relation.Builder read = Relation.newBuilder();
    read.getReadBuilder()
        .getDataSourceBuilder()
        .setFormat("text")
        .putOptions("recursiveFileLookup", "true")
        .addPaths(path);
    return read.build();
  }

  private boolean hasDataFiles(String path) {
    try {
      queries.describeQuery(createRecursiveRead(path));
      return true;
    } catch (RuntimeException e) {
      if (!RpcException.isStatementError(e)) {
        throw e;
      }
      return RpcException.findErrorCode(e) != ErrorCode.FILE_NOT_FOUND;
    }
  }

  private static WriteOperationV2.Builder createTableWrite(
      WriteOperation write, String table, Mode mode) {
    return WriteOperationV2.newBuilder()
        .setInput(write.getInput())
        .setTableName(table)
        .setMode(mode);
  }

  private static Plan toPlan(WriteOperationV2.Builder write) {
    return Plan.newBuilder().setCommand(Command.newBuilder().setWriteOperationV2(write)).build();
  }

  private static Plan toPlan(WriteOperation.Builder write) {
    return Plan.newBuilder().setCommand(Command.newBuilder().setWriteOperation(write)).build();
  }
}
