package io.willow.connector.hive;

import io.trino.hive.thrift.metastore.Table;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.spi.ExternalCatalog;
import io.willow.spi.ExternalView;
import io.willow.spi.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts views to and from the entries that Spark stores. */
final class ViewEntries {
  private static final String SETTING_PREFIX = "view.sqlConfig.";
  private static final String ANSI = "spark.sql.ansi.enabled";
  private static final String NAMESPACE_COUNT = "view.catalogAndNamespace.numParts";
  private static final String NAMESPACE_PREFIX = "view.catalogAndNamespace.part.";
  private static final String COLUMN_COUNT = "view.query.out.numCols";
  private static final String COLUMN_PREFIX = "view.query.out.col.";
  private static final String SCHEMA_MODE = "view.schemaMode";

  private ViewEntries() {}

  static boolean isView(Table table) {
    return table.getTableType().equals("VIRTUAL_VIEW");
  }

  /** What Spark calls its session catalog is {@code catalog} here. */
  static ExternalView readView(String catalog, Table table, @Nullable String defaultFileSystem) {
    Map<String, String> parameters = table.getParameters();
    if (parameters.containsKey("presto_view")
        || parameters.containsKey("table_type")
        || parameters.getOrDefault(SCHEMA_MODE, "").contains("EVOLUTION")
        || !table.isSetViewExpandedText()) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "View "
              + TableKey.fromTable(table)
              + " is a view of Trino or Iceberg, or has WITH SCHEMA EVOLUTION, which is not supported");
    }
    List<String> namespace = TableColumns.readList(parameters, NAMESPACE_COUNT, NAMESPACE_PREFIX);
    String database =
        namespace.isEmpty()
            ? HiveCatalog.formatDatabase(
                catalog, parameters.getOrDefault("view.default.database", table.getDbName()))
            : namespace.getFirst().equals(ExternalCatalog.DEFAULT_NAME)
                ? HiveCatalog.formatDatabase(catalog, namespace.getLast())
                : String.join(
                    ".",
                    namespace.size() == 1 ? List.of(namespace.getFirst(), "default") : namespace);
    // Spark 4 takes a view without this setting for one of an earlier release, which had no ANSI
    // mode.
    Map<String, String> settings =
        new TreeMap<>(
            Map.of(
                ANSI,
                Boolean.toString(
                    parameters.getOrDefault("spark.sql.create.version", "").startsWith("4."))));
    parameters.forEach(
        (key, value) -> {
          if (key.startsWith(SETTING_PREFIX)) {
            settings.put(key.substring(SETTING_PREFIX.length()), value);
          }
        });
    // Spark does not store it, so it is the reader's.
    settings.compute("fs.defaultFS", (_, _) -> defaultFileSystem);
    return new ExternalView(
        table.getViewExpandedText(),
        database.toLowerCase(Locale.ROOT),
        settings,
        TableColumns.readList(parameters, COLUMN_COUNT, COLUMN_PREFIX),
        TableColumns.readColumns(table, /* isDataSource= */ true).schema(),
        Map.of(),
        parameters.getOrDefault(SCHEMA_MODE, "BINDING").equals("BINDING"));
  }

  /** Replaces the definition in {@code table}. */
  static void writeView(String catalog, ExternalView view, Table table) {
    table.getParameters().keySet().removeIf(key -> key.startsWith("view."));
    table.setViewOriginalText(view.query());
    table.setViewExpandedText(view.query());
    Map<String, String> rules = new TreeMap<>();
    view.stringTypes()
        .forEach((column, type) -> rules.put(TableSpec.formatColumnProperty(column, "type"), type));
    TableColumns columns = new TableColumns(view.schema(), List.of(), rules);
    columns.writeSparkSchema(table);
    if (!view.schema().fields().stream().allMatch(column -> column.name().matches("\\w+"))) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "Each column of a view in a Hive Metastore needs a name of letters, digits and underscores, but they are "
              + view.schema().names());
    }
    table.setSd(
        StorageFormat.PLACEHOLDER.createDescriptor(
            columns.toHiveColumns(view.schema().fields()), null, Map.of()));
    List<String> namespace =
        new ArrayList<>(
            List.of((view.database().isEmpty() ? "default" : view.database()).split("\\.")));
    if (namespace.size() == 1) {
      if (!catalog.equals(ExternalCatalog.DEFAULT_NAME)) {
        throw new WillowException(
            ErrorCode.UNSUPPORTED,
            "Other engines resolve the names in a view within its metastore. Write USE %s.DATABASE before CREATE VIEW"
                .formatted(catalog));
      }
      namespace.addFirst(catalog);
    }
    namespace.set(
        0,
        namespace.getFirst().equals(catalog) ? ExternalCatalog.DEFAULT_NAME : namespace.getFirst());
    TableColumns.writeList(table, NAMESPACE_COUNT, NAMESPACE_PREFIX, namespace);
    TableColumns.writeList(table, COLUMN_COUNT, COLUMN_PREFIX, view.queryColumns());
    view.settings().forEach((key, value) -> table.putToParameters(SETTING_PREFIX + key, value));
    table.putToParameters(SCHEMA_MODE, "COMPENSATION");
  }
}
