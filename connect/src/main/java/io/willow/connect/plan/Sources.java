package io.willow.connect.plan;

import static io.willow.connect.plan.Syntax.NO_SPAN;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.connect.arrow.ArrowStreams;
import io.willow.connect.arrow.RowSet;
import io.willow.plan.file.TableOptions;
import io.willow.spi.TableSpec;
import io.willow.sql.logical.Lists;
import io.willow.sql.parser.TypeParser;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.FileTable;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.RelationNode.TableVersion;
import io.willow.sql.syntax.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.LocalRelation;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.Relation;

/** Translates the leaves of a plan: tables, files and the client's own rows. */
public record Sources(SessionSettings settings) {
  /** Iceberg's options that only tune a scan. */
  private static final String TUNING_OPTION =
      "(?i)split-size|lookback|file-open-cost|vectorization-enabled|batch-size|locality";

  /** Returns one relation for each path, or else the table. */
  List<RelationNode> translateRead(Span span, Relation relation) {
    List<RelationNode> tables = new ArrayList<>(translateRead(span, relation.getRead()));
    if (Annotation.LISTINGS.findValue(relation) instanceof String text) {
      String[] listings = text.split(",", -1);
      for (int index = 0; index < Math.min(listings.length, tables.size()); index++) {
        if (tables.get(index) instanceof FileTable table
            && !listings[index].equals(Annotation.NO_LISTING)) {
          tables.set(index, addOption(table, TableOptions.LISTING, listings[index]));
        }
      }
    }
    return tables;
  }

  /** Returns the files of each path of {@code read}, or nothing for a table. */
  public List<TableSpec> listFiles(Read read) {
    return translateRead(NO_SPAN, read).stream()
        .filter(FileTable.class::isInstance)
        .map(table -> ((FileTable) table).files())
        .toList();
  }

  static FileTable addOption(FileTable table, String name, String value) {
    TableSpec files = table.files();
    Map<String, String> options = copyOptions(files.properties());
    options.put(name, value);
    return new FileTable(
        table.span(),
        new TableSpec(files.schema(), List.of(), files.format(), files.location(), options, false));
  }

  private List<RelationNode> translateRead(Span span, Read read) {
    if (read.getIsStreaming()) {
      throw PlanErrors.createStreamingError();
    }
    if (read.hasNamedTable()) {
      return List.of(
          translateTable(
              span,
              read.getNamedTable().getUnparsedIdentifier(),
              read.getNamedTable().getOptionsMap()));
    }
    Read.DataSource source = read.getDataSource();
    String format = normalizeFormat(source.getFormat());
    Map<String, String> options = copyOptions(source.getOptionsMap());
    List<String> paths =
        Stream.concat(Stream.ofNullable(options.remove("path")), source.getPathsList().stream())
            .toList();
    if (format.equals("iceberg") && paths.size() == 1 && !paths.getFirst().contains("/")) {
      return List.of(translateTable(span, paths.getFirst(), options));
    }
    checkFileFormat(format);
    if (paths.isEmpty()) {
      throw PlanErrors.createInvalid("The reader has no path");
    }
    Schema schema = source.getSchema().isEmpty() ? Schema.of() : parseSchema(source.getSchema());
    return Lists.map(
        paths,
        path ->
            new FileTable(
                NO_SPAN,
                new TableSpec(schema, List.of(), format, resolveLocation(path), options, false)));
  }

  private RelationNode translateTable(Span span, String name, Map<String, String> givenOptions) {
    TableName table = new TableName(span, splitTableName(name));
    Map<String, String> options = copyOptions(givenOptions);
    options.keySet().removeIf(key -> key.matches(TUNING_OPTION));
    for (String key : List.of("versionAsOf", "snapshot-id", "branch", "tag", "timestampAsOf")) {
      if (options.size() == 1 && options.get(key) instanceof String value) {
        return new TableVersion(
            NO_SPAN, table, key.equals("timestampAsOf"), Syntax.createString(value));
      }
    }
    if (!options.isEmpty()) {
      throw PlanErrors.createUnsupported("Reading a table with the options " + options.keySet());
    }
    return table;
  }

  List<String> splitTableName(String name) {
    List<String> parts = ColumnReferences.splitName(name.strip());
    return TableScope.findFiles(parts) == null
        ? parts
        : List.of(parts.getFirst(), resolveLocation(parts.getLast()));
  }

  String resolveLocation(String path) {
    return TableScope.removeFileScheme(settings.qualifyLocation(path));
  }

  Schema parseSchema(String text) {
    DataType type = TypeParser.parseTypeOrSchema(text, settings);
    return type.kind() == TypeKind.STRUCT && !type.equals(DataType.VOID)
        ? new Schema(type.children())
        : Schema.of(new Field("value", type));
  }

  /** Returns a map that ignores the case of its keys. */
  public static Map<String, String> copyOptions(Map<String, String> options) {
    Map<String, String> copy = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    copy.putAll(options);
    return copy;
  }

  /** Returns the short name of a data source, which is {@code parquet} by default. */
  public static String normalizeFormat(String source) {
    return source.isEmpty()
        ? "parquet"
        : source
            .toLowerCase(Locale.ROOT)
            .replaceFirst(
                "^(com\\.databricks\\.spark|org\\.apache\\.spark\\.sql(\\.execution\\.datasources)?)\\.(\\w+)(\\.\\w+)?$",
                "$3");
  }

  static void checkFileFormat(String format) {
    if (!format.matches("parquet|orc|avro|csv|json|text")) {
      throw PlanErrors.createUnsupported("The data source " + format);
    }
  }

  /** The Arrow stream has the types, but only the declared schema has equal names and intervals. */
  RowSet readLocalRows(LocalRelation local) {
    if (!local.hasData()) {
      return new RowSet(
          local.hasSchema() ? parseSchema(local.getSchema()) : Schema.of(), List.of());
    }
    RowSet rows = ArrowStreams.readRows(local.getData());
    if (!local.hasSchema()) {
      return rows;
    }
    Schema declared = parseSchema(local.getSchema());
    if (!haveSameValues(
        DataType.struct(declared.fields()), DataType.struct(rows.schema().fields()))) {
      throw PlanErrors.createInvalid(
          "The local data has the columns %s, but its schema declares %s"
              .formatted(rows.schema(), declared));
    }
    return new RowSet(declared, rows.rows());
  }

  private static boolean haveSameValues(DataType declared, DataType actual) {
    if (actual.equals(DataType.VOID) || (declared.isTimestamp() && actual.isTimestamp())) {
      return true;
    }
    if (!declared.isNested()) {
      return declared.isInterval() ? declared.kind() == actual.kind() : declared.equals(actual);
    }
    int childCount = declared.children().size();
    return declared.kind() == actual.kind()
        && childCount == actual.children().size()
        && IntStream.range(0, childCount)
            .allMatch(index -> haveSameValues(declared.childType(index), actual.childType(index)));
  }
}
