package io.willow.sql.statement;

import static io.willow.sql.logical.Expressions.createLong;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression.Literal;
import io.willow.spi.PartitionField;
import io.willow.spi.TableCapability;
import io.willow.spi.TableSnapshot;
import io.willow.spi.TableSpec;
import io.willow.sql.CatalogEntry;
import io.willow.sql.PlanningContext;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.logical.TypeNames;
import io.willow.sql.parser.StatementParser;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.ColumnRules;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.Row;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.GroupBy;
import io.willow.sql.syntax.QueryNode.InlineTable;
import io.willow.sql.syntax.QueryNode.OrderedQuery;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.AliasedRelation;
import io.willow.sql.syntax.SortItem;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.Statement.InspectCatalog;
import io.willow.sql.syntax.Statement.InspectTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Expresses SHOW and DESCRIBE as queries with Spark's columns. */
record InspectionPlanner(PlanningContext context, ParsedQuery session) {
  private static final Span NO_SPAN = new Span(0, 0);
  private static final List<String> DESCRIBE_COLUMNS = List.of("col_name", "data_type", "comment");

  /**
   * The characters that the name of a partition's directory escapes, with the percent sign first.
   */
  private static final String ESCAPED_CHARACTERS = "%\"#'*/:=?\\{[]^";

  ParsedQuery createQuery(InspectCatalog listing) {
    List<String> names =
        context.listEntries().entrySet().stream()
            .filter(entry -> listing.kind() != InspectCatalog.Kind.SHOW_VIEWS || entry.getValue())
            .map(Map.Entry::getKey)
            .filter(name -> TableScope.getDatabase(name).equals(listing.database()))
            .sorted()
            .toList();
    if (listing.kind() == InspectCatalog.Kind.SHOW_TABLES
        || listing.kind() == InspectCatalog.Kind.SHOW_TABLE_EXTENDED) {
      names = Lists.union(names, context.listExternalTables(listing.database()));
    } else if (listing.kind() == InspectCatalog.Kind.SHOW_VIEWS) {
      names = Lists.union(names, context.listExternalViews(listing.database()));
    }
    return switch (listing.kind()) {
      case SHOW_DATABASES ->
          createRows(
              List.of("namespace"),
              Stream.concat(
                      context.listExternalDatabases().stream(),
                      Stream.concat(Stream.of(""), context.listDatabases().keySet().stream())
                          .map(TableScope::formatDatabase))
                  .filter(
                      name ->
                          listing.database().isEmpty() || name.startsWith(listing.database() + "."))
                  .map(
                      name ->
                          listing.database().isEmpty()
                              ? name
                              : name.substring(listing.database().length() + 1))
                  .filter(name -> matchesPattern(name, listing.pattern()))
                  .distinct()
                  .sorted()
                  .map(List::of)
                  .toList());
      case SHOW_TABLES, SHOW_TABLE_EXTENDED -> listNames("tableName", names, listing);
      case SHOW_VIEWS -> listNames("viewName", names, listing);
      case DESCRIBE_DATABASE, DESCRIBE_DATABASE_EXTENDED -> describeDatabase(listing);
    };
  }

  private ParsedQuery describeDatabase(InspectCatalog listing) {
    String database = listing.database();
    Map<String, String> stored = context.listDatabases().get(database);
    if (stored == null
        && !database.isEmpty()
        && !context.listExternalDatabases().contains(database)) {
      throw new WillowException(
          ErrorCode.TABLE_NOT_FOUND, "Database " + database + " does not exist");
    }
    Map<String, String> properties = new TreeMap<>(stored == null ? Map.of() : stored);
    String[] nameParts =
        TableScope.formatFullName(TableScope.formatDatabase(database) + ".table").split("\\.", -1);
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("Catalog Name", nameParts[0]));
    rows.add(List.of("Namespace Name", nameParts[nameParts.length - 2]));
    for (String key : List.of("Comment", "Location", "Owner")) {
      if (properties.remove(key.toLowerCase(Locale.ROOT)) instanceof String value) {
        rows.add(List.of(key, value));
      }
    }
    if (listing.kind() == InspectCatalog.Kind.DESCRIBE_DATABASE_EXTENDED) {
      List<String> pairs =
          Lists.map(
              properties.entrySet(), entry -> "(" + entry.getKey() + "," + entry.getValue() + ")");
      rows.add(List.of("Properties", pairs.isEmpty() ? "" : "(" + String.join(", ", pairs) + ")"));
    }
    return createRows(List.of("info_name", "info_value"), rows);
  }

  private ParsedQuery listNames(String nameColumn, List<String> names, InspectCatalog listing) {
    List<List<?>> rows = new ArrayList<>();
    for (String name : names) {
      rows.add(
          List.of(
              TableScope.formatDatabase(listing.database()),
              name.substring(name.lastIndexOf('.') + 1),
              false));
    }
    session.getScope().temporaryViews().keySet().stream()
        .filter(name -> !name.contains("."))
        .sorted()
        .forEach(name -> rows.add(List.of("", name, true)));
    rows.removeIf(row -> !matchesPattern(row.get(1).toString(), listing.pattern()));
    if (listing.kind() != InspectCatalog.Kind.SHOW_TABLE_EXTENDED) {
      return createRows(List.of("namespace", nameColumn, "isTemporary"), rows);
    }
    return createRows(
        List.of("namespace", nameColumn, "isTemporary", "information"),
        Lists.map(
            rows,
            row -> {
              String name = row.get(1).toString();
              String information =
                  Boolean.TRUE.equals(row.get(2))
                      ? "Table: " + name + "\nType: VIEW\n"
                      : formatInformation(
                          listing.database().isEmpty() ? name : listing.database() + "." + name);
              return List.of(row.get(0), name, row.get(2), information);
            }));
  }

  /** A table that cannot be read must not hide the others from a listing. */
  private String formatInformation(String name) {
    StringBuilder text = new StringBuilder();
    BiConsumer<String, String> lineWriter =
        (key, value) -> text.append(key).append(": ").append(value).append('\n');
    describeName(name).forEach(lineWriter);
    try {
      QueryNode query =
          Select.createAll(
              new RelationNode.TableName(NO_SPAN, TableScope.createAbsoluteParts(name)));
      TableSnapshot.Metadata table =
          describeInput(new InspectTable(InspectTable.Kind.DESCRIBE, name, query));
      describeStorage(table, name).forEach(lineWriter);
      lineWriter.accept(
          "Schema",
          TypeNames.formatTree(DataType.struct(table.schema().fields()), Integer.MAX_VALUE));
    } catch (WillowException unreadable) {
      // An external catalog's table may be managed.
      lineWriter.accept(
          "Type",
          context.listEntries().get(name) instanceof Boolean isView
              ? (isView ? "VIEW" : "EXTERNAL")
              : "UNKNOWN");
      lineWriter.accept("Error", String.valueOf(unreadable.getMessage()));
    }
    return text.toString();
  }

  private static Map<String, String> describeName(String name) {
    String fullName = TableScope.formatFullName(name);
    Map<String, String> details = new LinkedHashMap<>();
    details.put("Catalog", fullName.substring(0, fullName.indexOf('.')));
    details.put(
        "Database", fullName.substring(fullName.indexOf('.') + 1, fullName.lastIndexOf('.')));
    details.put("Table", fullName.substring(fullName.lastIndexOf('.') + 1));
    return details;
  }

  private Map<String, String> describeStorage(TableSnapshot.Metadata table, String name) {
    Map<String, String> details = new LinkedHashMap<>();
    if (context.findEntry(name).orElse(null) instanceof CatalogEntry.View) {
      details.put("Type", "VIEW");
      return details;
    }
    boolean isManaged =
        table.directoryFormat() == null || table.hasCapability(TableCapability.OWNED_DIRECTORY);
    details.put("Type", isManaged ? "MANAGED" : "EXTERNAL");
    details.put("Statistics", table.sizeBytes() + " bytes, " + table.rowCount() + " rows");
    for (String key : List.of("Comment", "Location", "Provider")) {
      if (findClause(table, key) instanceof String value) {
        details.put(key, value);
      }
    }
    details.putIfAbsent("Provider", "parquet");
    details.put("Table Properties", listUserProperties(table).entrySet().toString());
    return details;
  }

  /** {@code *} matches any text, and {@code |} separates alternatives. */
  static boolean matchesPattern(String name, String pattern) {
    for (String alternative : pattern.toLowerCase(Locale.ROOT).split("\\|")) {
      String[] pieces = alternative.strip().split("\\*", -1);
      int offset = name.startsWith(pieces[0]) ? pieces[0].length() : -1;
      for (int index = 1; offset >= 0 && index < pieces.length - 1; index++) {
        int start = name.indexOf(pieces[index], offset);
        offset = start < 0 ? -1 : start + pieces[index].length();
      }
      if (offset >= 0
          && (pieces.length == 1
              ? offset == name.length()
              : name.substring(offset).endsWith(pieces[pieces.length - 1]))) {
        return true;
      }
    }
    return false;
  }

  ParsedQuery createQuery(InspectTable inspection) {
    TableSnapshot.Metadata table = describeInput(inspection);
    return switch (inspection.kind()) {
      case DESCRIBE -> createRows(DESCRIBE_COLUMNS, describeColumns(table));
      case DESCRIBE_EXTENDED ->
          createRows(
              DESCRIBE_COLUMNS,
              Lists.concat(describeColumns(table), describeDetails(table, inspection.table())));
      case SHOW_COLUMNS ->
          createRows(List.of("col_name"), Lists.map(table.schema().names(), List::of));
      case SHOW_PROPERTIES ->
          createRows(
              List.of("key", "value"),
              Lists.map(
                  listUserProperties(table).entrySet(),
                  entry -> List.of(entry.getKey(), entry.getValue())));
      case SHOW_CREATE_TABLE ->
          createRows(
              List.of("createtab_stmt"),
              List.of(List.of(formatDefinition(table, inspection.table()))));
      case SHOW_PARTITIONS ->
          listPartitions(table, session.withRoot(selectPartitionRows(table, inspection)));
    };
  }

  /** A view or a query is described like a table that has only columns. */
  private TableSnapshot.Metadata describeInput(InspectTable inspection) {
    if (inspection.table() instanceof String name
        && context.findEntry(name).orElse(null) instanceof CatalogEntry.Table) {
      return context.getMetadata(name);
    }
    Schema schema =
        JobPlanner.getSchema(
            new JobPlanner(context).bindQuery(session.withRoot(inspection.query())));
    return new TableSnapshot.Metadata(schema, List.of(), 0, 0, false, Map.of());
  }

  private static List<List<?>> describeColumns(TableSnapshot.Metadata table) {
    List<List<?>> rows = new ArrayList<>();
    table.schema().fields().forEach(column -> rows.add(describeColumn(table, column)));
    List<PartitionField> fields = table.partitionFields();
    List<String> identities = PartitionField.listIdentityColumns(fields);
    if (identities.size() < fields.size() || !table.schema().names().containsAll(identities)) {
      rows.addAll(List.of(List.of("", "", ""), List.of("# Partitioning", "", "")));
      fields.forEach(
          field -> rows.add(List.of("Part " + fields.indexOf(field), field.toString(), "")));
    } else if (!fields.isEmpty()) {
      rows.addAll(
          List.of(
              List.of("# Partition Information", "", ""),
              List.of("# col_name", "data_type", "comment")));
      identities.forEach(
          name ->
              rows.add(describeColumn(table, table.schema().field(table.schema().indexOf(name)))));
    }
    List<List<?>> defaults = new ArrayList<>();
    for (Field column : table.schema().fields()) {
      if (getRules(table, column).defaultValue() instanceof String value) {
        defaults.add(List.of(column.name(), formatType(table, column), value));
      }
    }
    if (!defaults.isEmpty()) {
      rows.addAll(List.of(List.of("", "", ""), List.of("# Column Default Values", "", "")));
    }
    return Lists.concat(rows, defaults);
  }

  private static List<?> describeColumn(TableSnapshot.Metadata table, Field column) {
    return Arrays.asList(
        column.name(), formatType(table, column), getRules(table, column).comment());
  }

  private List<List<?>> describeDetails(TableSnapshot.Metadata table, @Nullable String name) {
    if (name == null) {
      return List.of();
    }
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("", "", ""));
    rows.add(List.of("# Detailed Table Information", "", ""));
    rows.add(List.of("Name", TableScope.formatFullName(name), ""));
    describeName(name).forEach((key, value) -> rows.add(List.of(key, value, "")));
    describeStorage(table, name).forEach((key, value) -> rows.add(List.of(key, value, "")));
    return rows;
  }

  private String formatDefinition(TableSnapshot.Metadata table, @Nullable String name) {
    if (name == null || !(context.findEntry(name).orElse(null) instanceof CatalogEntry.Table)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "SHOW CREATE TABLE of a view is not supported");
    }
    Map<String, String> properties = table.properties();
    List<String> lines = new ArrayList<>();
    lines.add(
        "CREATE TABLE "
            + Arrays.stream(name.split("\\."))
                .map(TableScope::quoteName)
                .collect(Collectors.joining("."))
            + formatList(
                Lists.map(table.schema().fields(), column -> formatColumn(table, column))));
    lines.add("USING " + properties.getOrDefault("provider", "parquet"));
    if (!table.partitionFields().isEmpty()) {
      lines.add(
          "PARTITIONED BY"
              + formatList(Lists.map(table.partitionFields(), PartitionField::toString)));
    }
    // A LOCATION would make a managed table external.
    for (String key :
        table.hasCapability(TableCapability.OWNED_DIRECTORY)
            ? List.of("comment")
            : List.of("comment", "location")) {
      if (findClause(table, key) instanceof String value) {
        boolean needsScheme =
            key.equals("location") && !session.getSettings().qualifyLocation(value).equals(value);
        lines.add(
            key.toUpperCase(Locale.ROOT) + " " + quoteString((needsScheme ? "file:" : "") + value));
      }
    }
    List<String> entries =
        Lists.map(
            listUserProperties(table).entrySet(),
            entry -> quoteString(entry.getKey()) + " = " + quoteString(entry.getValue()));
    if (!entries.isEmpty()) {
      lines.add("TBLPROPERTIES" + formatList(entries));
    }
    return String.join("\n", lines);
  }

  /** Returns the property that the clause COMMENT, LOCATION or USING sets. */
  private static @Nullable String findClause(TableSnapshot.Metadata table, String name) {
    return table
        .properties()
        .get(
            name.equalsIgnoreCase("comment")
                ? ColumnRules.TABLE_COMMENT
                : name.toLowerCase(Locale.ROOT));
  }

  private static String formatColumn(TableSnapshot.Metadata table, Field column) {
    ColumnRules rules = getRules(table, column);
    return TableScope.quoteName(column.name())
        + " "
        + formatType(table, column)
        + (rules.isRequired() ? " NOT NULL" : "")
        + (rules.defaultValue() == null ? "" : " DEFAULT " + rules.defaultValue())
        + (rules.comment() == null ? "" : " COMMENT " + quoteString(rules.comment()));
  }

  private static String formatList(List<String> items) {
    return " (\n  " + String.join(",\n  ", items) + ")";
  }

  private static String quoteString(String text) {
    return "'" + text.replace("\\", "\\\\").replace("'", "\\'") + "'";
  }

  private static String formatType(TableSnapshot.Metadata table, Field column) {
    return Objects.toString(getRules(table, column).length(), TypeNames.formatType(column.type()));
  }

  private static ColumnRules getRules(TableSnapshot.Metadata table, Field column) {
    return ColumnRules.readProperties(table.properties(), column.name());
  }

  private static Map<String, String> listUserProperties(TableSnapshot.Metadata table) {
    Map<String, String> properties = new TreeMap<>(table.properties());
    properties
        .keySet()
        .removeIf(
            key ->
                key.startsWith(ColumnRules.PROPERTY_PREFIX)
                    || key.equals(ColumnRules.TABLE_COMMENT)
                    || key.equals(TableSpec.OPTION_KEYS)
                    || key.matches("location|provider"));
    return properties;
  }

  /**
   * Returns a query with the partition columns, and at least one row for each selected partition.
   */
  private static QueryNode selectPartitionRows(
      TableSnapshot.Metadata table, InspectTable inspection) {
    return table.hasCapability(TableCapability.REGISTERED_PARTITIONS)
            && inspection.query() instanceof Select rows
        ? Select.createAll(
                new RelationNode.TableName(
                    NO_SPAN,
                    Lists.concat(
                        TableScope.createAbsoluteParts(requireNonNull(inspection.table())),
                        List.of("partitions"))))
            .withWhere(requireNonNull(rows.where()))
        : inspection.query();
  }

  private static ParsedQuery listPartitions(TableSnapshot.Metadata table, ParsedQuery rows) {
    List<String> columns = PartitionField.listIdentityColumns(table.partitionFields());
    if (columns.isEmpty() || columns.size() < table.partitionFields().size()) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, "SHOW PARTITIONS needs a table that is partitioned by columns");
    }
    List<ExpressionNode> keys = Lists.map(columns, name -> new ColumnName(NO_SPAN, List.of(name)));
    String path =
        String.join(" || '/' || ", Lists.map(columns, InspectionPlanner::formatDirectoryName));
    ExpressionNode name =
        new Alias(NO_SPAN, StatementParser.parseExpression(path), List.of("partition"));
    Select partitions =
        new Select(
            NO_SPAN,
            false,
            List.of(name),
            rows.getRoot(),
            null,
            new GroupBy(keys, List.of()),
            null,
            Map.of(),
            null);
    return rows.withRoot(sortByColumn(partitions, "partition"));
  }

  /** Returns the SQL expression for {@code column=value}. */
  private static String formatDirectoryName(String column) {
    String value = "CAST(" + TableScope.quoteName(column) + " AS STRING)";
    for (String character : ESCAPED_CHARACTERS.split("")) {
      value =
          "replace(%s, %s, '%%%02X')"
              .formatted(value, quoteString(character), character.codePointAt(0));
    }
    return quoteString(column + "=") + " || coalesce(" + value + ", '__HIVE_DEFAULT_PARTITION__')";
  }

  /**
   * Returns a query of {@code rows}, in their order. Their values are strings, booleans or null.
   */
  ParsedQuery createRows(List<String> columns, List<? extends List<?>> rows) {
    List<ExpressionNode> values = new ArrayList<>();
    // VALUES needs a row, so an empty result is one that WHERE removes.
    for (List<?> row : rows.isEmpty() ? List.of(columns) : rows) {
      List<ExpressionNode> fields = new ArrayList<>();
      for (Object value : row) {
        fields.add(
            new Constant(
                NO_SPAN,
                new Literal(
                    value, value instanceof Boolean ? DataType.BOOLEAN : DataType.VARCHAR)));
      }
      fields.add(new Constant(NO_SPAN, createLong(values.size())));
      values.add(new Row(NO_SPAN, fields));
    }
    RelationNode table =
        new AliasedRelation(
            NO_SPAN,
            new InlineTable(NO_SPAN, values),
            "",
            Lists.concat(columns, List.of("position")));
    Select select =
        Select.create(
                NO_SPAN, Lists.map(columns, name -> new ColumnName(NO_SPAN, List.of(name))), table)
            .withWhere(
                new Constant(NO_SPAN, rows.isEmpty() ? Expressions.FALSE : Expressions.TRUE));
    return session.withRoot(sortByColumn(select, "position"));
  }

  private static QueryNode sortByColumn(QueryNode query, String column) {
    return new OrderedQuery(
        NO_SPAN,
        query,
        List.of(SortItem.createAscending(new ColumnName(NO_SPAN, List.of(column)))),
        null,
        null);
  }
}
