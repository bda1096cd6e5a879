package io.willow.cli;

import io.willow.api.ExportRequest;
import io.willow.api.Json;
import io.willow.api.RunIds;
import io.willow.api.TableInfo;
import io.willow.api.TableSource;
import io.willow.cli.launcher.ByteSizes;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "table", description = "Attach, import, export and inspect tables.")
final class TableCommand {
  /** The arguments that attach and import share. */
  static final class SourceArguments {
    @Parameters(index = "0", paramLabel = "NAME")
    String name = "";

    @Parameters(
        index = "1",
        paramLabel = "PATH",
        description = "A file, a directory or an s3:// or hdfs:// URI.")
    String path = "";

    @Option(
        names = "--option",
        paramLabel = "KEY=VALUE",
        description = "A format option; see docs/files.md.")
    Map<String, String> options = new LinkedHashMap<>();

    @Option(names = "--replace", description = "Replace an existing table of this name.")
    boolean replace;

    TableSource toTableSource() {
      return new TableSource(
          RunIds.generateId(), name, Locations.resolveLocation(path), options, replace);
    }
  }

  @Command(name = "attach", description = "Query a file or directory in place.")
  void attachTable(@Mixin ClusterOption cluster, @Mixin SourceArguments source) throws IOException {
    printAddedTable(cluster.createClient().attachTable(source.toTableSource()));
  }

  @Command(name = "import", description = "Copy a file or directory into the replicated store.")
  void importTable(@Mixin ClusterOption cluster, @Mixin SourceArguments source) throws IOException {
    printAddedTable(cluster.createClient().importTable(source.toTableSource()));
  }

  @Command(name = "export", description = "Write files whose name order is the row order.")
  void exportTable(
      @Mixin ClusterOption cluster,
      @Parameters(index = "0", paramLabel = "NAME") String name,
      @Parameters(index = "1", paramLabel = "DIR") String directory,
      @Option(
              names = "--partitioned",
              description = "Write a name=value directory for each partition.")
          boolean isPartitioned,
      @Option(
              names = "--format",
              paramLabel = "FORMAT",
              defaultValue = "parquet",
              description = "parquet (the default), orc or avro.")
          String format)
      throws IOException {
    cluster
        .createClient()
        .exportTable(
            new ExportRequest(
                RunIds.generateId(),
                name,
                Locations.resolveLocation(directory),
                isPartitioned,
                format));
  }

  @Command(name = "list", description = "List tables and views.")
  void listTables(@Mixin ClusterOption cluster, @Mixin JsonOption output) throws IOException {
    output.printValue(
        cluster.createClient().listTables("%", /* includesColumns= */ output.json),
        tables -> {
          TextTable text = new TextTable("table", "kind", "rows", "size", "files");
          tables.forEach(
              table ->
                  text.addRow(
                      table.name(),
                      Json.formatEnum(table.kind()),
                      table.rowCount(),
                      ByteSizes.formatSize(table.sizeBytes()),
                      table.fileCount()));
          System.out.print(text.render());
        });
  }

  @Command(name = "describe", description = "Show a table's columns.")
  void describeTable(
      @Mixin ClusterOption cluster,
      @Mixin JsonOption output,
      @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    output.printValue(
        cluster.createClient().getTable(name),
        table -> {
          System.out.println(formatSummary(table));
          Optional.ofNullable(table.definition()).ifPresent(System.out::println);
          TextTable text = new TextTable("column", "type");
          table
              .columns()
              .forEach(
                  column ->
                      text.addRow(
                          column.name(),
                          column.type()
                              + (table.partitionColumns().contains(column.name())
                                  ? " (partition)"
                                  : "")));
          System.out.print(text.render());
        });
  }

  private static void printAddedTable(TableInfo table) {
    table.warnings().forEach(warning -> System.err.println("warning: " + warning));
    if (!table.columns().isEmpty()) {
      System.err.println(formatSummary(table));
    }
  }

  private static String formatSummary(TableInfo table) {
    return String.format(
        Locale.ROOT,
        "%s: %s, %,d rows, %s in %d files",
        table.name(),
        Json.formatEnum(table.kind()),
        table.rowCount(),
        ByteSizes.formatSize(table.sizeBytes()),
        table.fileCount());
  }
}
