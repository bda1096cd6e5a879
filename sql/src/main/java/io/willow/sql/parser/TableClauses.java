package io.willow.sql.parser;

import static io.willow.sql.syntax.ColumnRules.TABLE_COMMENT;
import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.*;

import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.spi.PartitionField;
import io.willow.spi.TableSpec;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.ColumnRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser.RowFormatContext;
import org.jspecify.annotations.Nullable;

/** Reads the clauses that say what a table's columns are and how its files are stored. */
final class TableClauses {
  /** Without a location, all but the last are stored as Willow's own Parquet files. */
  private static final Set<String> FORMATS =
      Set.of(
          "",
          "parquet",
          "orc",
          "avro",
          "csv",
          "json",
          "text",
          "textfile",
          "opencsv",
          "sequencefile",
          "iceberg");

  /** The formats of Hive's serializer and input format classes, by a part of their names. */
  private static final Map<String, String> HIVE_CLASS_FORMATS =
      Map.of(
          ".parquet.",
          "parquet",
          ".orc.",
          "orc",
          ".avro.",
          "avro",
          "hcatalog.data.JsonSerDe",
          "json",
          "serde2.JsonSerDe",
          "json",
          ".LazySimpleSerDe",
          "textfile",
          ".OpenCSVSerde",
          "opencsv",
          ".TextInputFormat",
          "textfile",
          ".SequenceFileInputFormat",
          "sequencefile");

  /** The serializer's properties by the lower-case options of {@code USING hive}. */
  private static final Map<String, String> HIVE_DELIMITERS =
      Map.of(
          "fielddelim",
          "field.delim",
          "escapedelim",
          "escape.delim",
          "collectiondelim",
          "collection.delim",
          "mapkeydelim",
          "mapkey.delim",
          "linedelim",
          "line.delim");

  private final ParseContext context;
  private final ConstantBuilder constants;
  private final ColumnDefinitions definitions;
  private final List<Field> columns = new ArrayList<>();
  private final List<PartitionField> partitionFields = new ArrayList<>();
  private final Map<String, String> properties = new TreeMap<>();
  private String format = "";
  private boolean isHiveTable;
  private @Nullable String location;
  private List<String> bucketColumns = List.of();

  private TableClauses(ParseContext context) {
    this.context = context;
    this.constants = new ConstantBuilder(context);
    this.definitions = new ColumnDefinitions(context, properties);
  }

  /** Reads the clauses among the children of {@code statement}, in any order. */
  static TableSpec readSpec(ParseContext context, ParserRuleContext statement, boolean hasQuery) {
    return readSpec(context, statement, hasQuery, "");
  }

  /** Reads the clauses of a statement that creates the table {@code target}. */
  static TableSpec readSpec(
      ParseContext context, ParserRuleContext statement, boolean hasQuery, String target) {
    TableClauses clauses = new TableClauses(context);
    clauses.readChildren(statement);
    for (String key : List.copyOf(clauses.properties.keySet())) {
      if (key.equalsIgnoreCase("path")) {
        clauses.location = clauses.properties.remove(key);
      }
    }
    if (clauses.format.equals("iceberg")
        && clauses.properties.remove(TABLE_COMMENT) instanceof String comment) {
      clauses.properties.put("comment", comment);
    }
    // Spark refuses more columns in Iceberg.
    if (clauses.bucketColumns.size() == 1
        && (clauses.format.equals("iceberg") || TableScope.hasCatalog(target))) {
      clauses.properties.put(TableSpec.CLUSTERED_BY, clauses.bucketColumns.getFirst());
    }
    if (clauses.location != null && !hasQuery && clauses.columns.isEmpty()) {
      clauses.properties.putAll(context.settings.listFileOptions(clauses.format));
    }
    boolean hasHiveSyntax =
        clauses.isHiveTable
            || (clauses.format.isEmpty() && context.settings.createsHiveTablesByDefault());
    boolean isHiveTable = hasHiveSyntax && !TableScope.hasCatalog(target);
    if (isHiveTable && clauses.format.isEmpty() && clauses.location != null) {
      clauses.readHiveOptions(statement);
      if (clauses.format.isEmpty() && (hasQuery || !clauses.columns.isEmpty())) {
        clauses.setStoredFormat(
            context.settings.findValue("hive.default.fileformat").orElse("textfile"));
      }
    }
    if (isHiveTable && clauses.format.equals("avro") && clauses.location != null) {
      clauses.properties.putIfAbsent("avro.hive-serde", "true");
    }
    // Spark's Hive tables keep the partitions that receive no rows, whatever the session's mode.
    if (isHiveTable
        && (!clauses.partitionFields.isEmpty()
            || (clauses.isHiveTable && statement instanceof CreateTableLikeContext))
        && !clauses.format.equals("iceberg")) {
      clauses.properties.putIfAbsent(SessionSettings.OVERWRITE_MODE_PROPERTY, "dynamic");
    }

    if (!FORMATS.contains(clauses.format)) {
      throw context.createUnsupported(statement, "The table format " + clauses.format);
    }
    return new TableSpec(
        new Schema(clauses.columns),
        clauses.partitionFields,
        clauses.format,
        clauses.location == null ? null : context.resolveLocation(clauses.location),
        clauses.properties,
        hasQuery,
        hasHiveSyntax,
        !clauses.bucketColumns.isEmpty(),
        statement instanceof CreateTableContext create
            && create.createTableHeader().EXTERNAL() != null);
  }

  static Map<String, String> readProperties(ParseContext context, PropertyListContext list) {
    TableClauses clauses = new TableClauses(context);
    clauses.readChildren(list);
    return clauses.properties;
  }

  private void readChildren(ParserRuleContext tree) {
    tree.getRuleContexts(ParserRuleContext.class).forEach(this::readClause);
  }

  private void readClause(ParserRuleContext tree) {
    isHiveTable |= tree instanceof CreateFileFormatContext || tree instanceof RowFormatContext;
    switch (tree) {
      case CreateTableClausesContext _,
          CreateFileFormatContext _,
          PropertyListContext _,
          ExpressionPropertyListContext _,
          TableElementListContext _,
          TableElementContext _,
          ColTypeListContext _,
          PartitionFieldListContext _ ->
          readChildren(tree);
      case ColDefinitionContext _, ColTypeContext _ -> columns.add(definitions.readColumn(tree));
      case TableConstraintDefinitionContext constraint ->
          definitions.checkConstraint(constraint, constraint.tableConstraint().checkConstraint());
      case PartitionColumnContext column -> {
        columns.add(definitions.readColumn(column.colType()));
        partitionFields.add(PartitionField.ofColumn(columns.getLast().name()));
      }
      case PartitionTransformContext field ->
          partitionFields.add(readTransform(context, field.transform()));
      case TableProviderContext provider -> {
        String name = TableScope.joinName(context.readParts(provider.multipartIdentifier()));
        isHiveTable |= name.equals("hive");
        format =
            name.equals("hive")
                ? format
                : name.replaceFirst(
                    "^(com\\.databricks\\.spark|org\\.apache\\.spark\\.sql(\\.execution\\.datasources)?)\\.(\\w+)(\\.\\w+)?$",
                    "$3");
      }
      case GenericFileFormatContext _ -> setStoredFormat(context.readName(tree));
      case TableFileFormatContext classes -> setStoredFormat(findHiveFormat(classes.inFmt));
      case RowFormatSerdeContext serializer -> {
        format = findHiveFormat(serializer.name);
        if (format.equals("json")) {
          properties.put("case.insensitive", "true");
        }
        readChildren(tree);
      }
      case RowFormatDelimitedContext delimiters -> readDelimiters(delimiters);
      case LocationSpecContext clause -> location = constants.readString(clause.stringLit());
      case CommentSpecContext comment ->
          properties.put(TABLE_COMMENT, constants.readString(comment.stringLit()));
      case PropertyContext _, ExpressionPropertyContext _ -> readProperty(tree);
      case BucketSpecContext buckets ->
          bucketColumns = context.readNames(buckets.identifierList().identifierSeq().ident);
      case StorageHandlerContext _ -> throw context.createUnsupported(tree, "STORED BY");
      case CollationSpecContext _ -> throw context.createUnsupported(tree, "A collation");
      // Willow chooses the layout of the files, so skew and clustering have no effect.
      default -> {}
    }
  }

  private void readHiveOptions(ParserRuleContext statement) {
    new TreeMap<>(properties)
        .forEach(
            (name, value) -> {
              String key = name.toLowerCase(Locale.ROOT);
              switch (key) {
                case "fileformat" -> setStoredFormat(value);
                case "inputformat" -> setStoredFormat(findHiveFormat(value, statement));
                case "serde" -> format = findHiveFormat(value, statement);
                default -> {
                  if (HIVE_DELIMITERS.get(key) instanceof String property) {
                    properties.remove(name);
                    properties.put(property, value);
                  }
                }
              }
            });
  }

  /** A serializer such as JsonSerDe says more about a text file than STORED AS does. */
  private void setStoredFormat(String name) {
    String stored =
        name.toLowerCase(Locale.ROOT).replaceFirst("^(parquet|orc|avro|json)file$", "$1");
    format = stored.equals("textfile") && !format.isEmpty() ? format : stored;
  }

  private String findHiveFormat(StringLitContext className) {
    return findHiveFormat(constants.readString(className), className);
  }

  private String findHiveFormat(String name, ParserRuleContext tree) {
    return HIVE_CLASS_FORMATS.entrySet().stream()
        .filter(entry -> name.contains(entry.getKey()))
        .map(Map.Entry::getValue)
        .sorted()
        .findFirst()
        .orElseThrow(() -> context.createUnsupported(tree, "The Hive class " + name));
  }

  private void readDelimiters(RowFormatDelimitedContext tree) {
    format = "textfile";
    putString("field.delim", tree.fieldsTerminatedBy);
    putString("escape.delim", tree.escapedBy);
    putString("collection.delim", tree.collectionItemsTerminatedBy);
    putString("mapkey.delim", tree.keysTerminatedBy);
    putString("line.delim", tree.linesSeparatedBy);
    putString("serialization.null.format", tree.nullDefinedAs);
  }

  private void putString(String key, @Nullable StringLitContext value) {
    if (value != null) {
      properties.put(key, constants.readString(value));
    }
  }

  static PartitionField readTransform(ParseContext context, TransformContext tree) {
    if (tree instanceof IdentityTransformContext identity) {
      return PartitionField.ofColumn(readPath(context, identity.qualifiedName()));
    }
    ApplyTransformContext call = (ApplyTransformContext) tree;
    String name = context.readName(call.transformName).toLowerCase(Locale.ROOT);
    PartitionField.Transform transform =
        switch (name) {
          case "identity" -> PartitionField.Transform.IDENTITY;
          case "year", "years" -> PartitionField.Transform.YEAR;
          case "month", "months" -> PartitionField.Transform.MONTH;
          case "day", "days", "date" -> PartitionField.Transform.DAY;
          case "hour", "hours", "date_hour" -> PartitionField.Transform.HOUR;
          case "bucket" -> PartitionField.Transform.BUCKET;
          case "truncate" -> PartitionField.Transform.TRUNCATE;
          default -> throw context.createUnsupported(tree, "The partition transform " + name);
        };
    List<TransformArgumentContext> paths =
        Lists.filter(call.argument, argument -> argument.qualifiedName() != null);
    List<TransformArgumentContext> widths =
        Lists.filter(call.argument, argument -> argument.getText().matches("[1-9]\\d{0,8}"));
    int widthCount = name.equals("bucket") || name.equals("truncate") ? 1 : 0;
    if (paths.size() != 1
        || widths.size() != widthCount
        || call.argument.size() != widthCount + 1) {
      throw context.createInvalid(
          tree,
          name + " needs " + (widthCount == 1 ? "a positive integer and " : "") + "one column");
    }
    return new PartitionField(
        readPath(context, paths.getFirst().qualifiedName()),
        transform,
        widths.isEmpty() ? 0 : Integer.parseInt(widths.getFirst().getText()));
  }

  private static String readPath(ParseContext context, QualifiedNameContext path) {
    return String.join(".", context.readNames(path.identifier()));
  }

  private void readProperty(ParserRuleContext tree) {
    String key = readText(tree.getRuleContext(ParserRuleContext.class, 0));
    if (key.toLowerCase(Locale.ROOT).startsWith(ColumnRules.PROPERTY_PREFIX)) {
      throw context.createInvalid(tree, "The property " + key + " is reserved");
    }
    if (key.equalsIgnoreCase(SessionSettings.OVERWRITE_MODE_PROPERTY)) {
      key = SessionSettings.OVERWRITE_MODE_PROPERTY;
    }
    ParserRuleContext value = tree.getRuleContext(ParserRuleContext.class, 1);
    boolean isTableComment =
        key.equalsIgnoreCase("comment")
            && tree instanceof PropertyContext
            && tree.getParent().getParent().getToken(TBLPROPERTIES, 0) != null;
    properties.put(isTableComment ? TABLE_COMMENT : key, value == null ? "" : readText(value));
  }

  private String readText(ParserRuleContext tree) {
    return switch (tree) {
      case ExpressionContext _ -> new ExpressionBuilder(context).buildConstantText(tree);
      case StringLitContext string -> constants.readString(string);
      case SingleStringLitContext string -> constants.readString(string);
      case PropertyKeyContext key ->
          String.join(".", context.readNames(key.errorCapturingIdentifier()));
      default ->
          tree.getRuleContext(ParserRuleContext.class, 0) instanceof ParserRuleContext child
              ? readText(child)
              : tree.getText();
    };
  }
}
