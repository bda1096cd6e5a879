package io.willow.sql.parser;

import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.*;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** The clauses that say where and how a table's files are stored, in any order. */
final class TableClauses {
  /** Lower-case. */
  String format = "parquet";

  @Nullable String location;

  /** Those of OPTIONS and TBLPROPERTIES, with lower-case keys. */
  final Map<String, String> options = new TreeMap<>();

  final List<PartitionFieldContext> partitionFields = new ArrayList<>();
  private final ParseContext context;
  private final ConstantBuilder constants;

  /** Reads the clauses among the children of {@code statement}. */
  TableClauses(ParseContext context, ParserRuleContext statement) {
    this.context = context;
    this.constants = new ConstantBuilder(context);
    readChildren(statement);
    if (options.remove("path") instanceof String path) {
      location = path;
    }
  }

  private void readChildren(ParserRuleContext tree) {
    tree.getRuleContexts(ParserRuleContext.class).forEach(this::readClause);
  }

  private void readClause(ParserRuleContext tree) {
    switch (tree) {
      case CreateTableClausesContext _,
          CreateFileFormatContext _,
          PropertyListContext _,
          ExpressionPropertyListContext _ ->
          readChildren(tree);
      case TableProviderContext provider ->
          format = TableScope.joinName(context.readParts(provider.multipartIdentifier()));
      case GenericFileFormatContext _ -> format = context.readName(tree).toLowerCase(Locale.ROOT);
      case LocationSpecContext clause -> location = constants.readString(clause.stringLit());
      case PartitionFieldListContext list -> partitionFields.addAll(list.fields);
      case PropertyContext _, ExpressionPropertyContext _ -> readProperty(tree);
      case RowFormatDelimitedContext _ -> format = "textfile";
      case RowFormatSerdeContext _, TableFileFormatContext _, StorageHandlerContext _ ->
          throw context.createUnsupported(tree);
      case CollationSpecContext _ -> throw context.createUnsupported(tree, "A collation");
      // Willow chooses the layout of its own files, so buckets and clustering have no effect.
      default -> {}
    }
  }

  private void readProperty(ParserRuleContext tree) {
    ParserRuleContext value = tree.getRuleContext(ParserRuleContext.class, 1);
    options.put(
        readText(tree.getRuleContext(ParserRuleContext.class, 0)).toLowerCase(Locale.ROOT),
        value == null ? "" : readText(value));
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
