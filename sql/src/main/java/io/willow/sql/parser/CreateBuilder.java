package io.willow.sql.parser;

import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.*;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.Field;
import io.willow.sql.PlannedStatement.IfExists;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;

/** Builds CREATE TABLE and CREATE VIEW. */
record CreateBuilder(ParseContext context, Session session) {
  Statement buildView(CreateViewContext tree) {
    String name = resolveNewName(context.readParts(tree.identifierReference()));
    // The text is parsed again by each job that reads the view, whose parameters must not apply.
    ParseContext withoutParameters = context.withoutParameters();
    ParsedQuery query =
        new ParsedQuery(
            new QueryBuilder(withoutParameters).buildQuery(tree.query()),
            context,
            session.getTableScope());
    if (query.readsTemporaryView()) {
      throw context.createInvalid(
          tree, "The view " + name + " is stored, so it cannot read a temporary view");
    }
    String database = session.getTableScope().database();
    return new Statement.CreateView(
        name,
        readIfExists(tree),
        (database.isEmpty() ? "" : "USE " + TableScope.quoteName(database) + "; ")
            + context.settings.formatViewPrefix(),
        context.source.text().substring(tree.query().start.getStartIndex()).strip(),
        readViewColumns(tree),
        query);
  }

  List<String> readViewColumns(CreateViewContext tree) {
    context.refuseIfPresent(tree.collationSpec(0), "A collation");
    return tree.identifierCommentList() == null
        ? List.of()
        : Lists.map(
            tree.identifierCommentList().identifierComment(),
            column -> context.readName(column.identifier()));
  }

  /** Returns the query of {@code USING format OPTIONS (path '...')}. */
  QueryNode buildFileQuery(CreateTempViewUsingContext tree) {
    context.refuseIfPresent(tree.colTypeList(), "A column list in a view of files");
    TableClauses clauses = new TableClauses(context, tree);
    return QueryNode.Select.createAll(
        new TableName(
            ParseContext.getSpan(tree), List.of("parquet", getParquetLocation(tree, clauses))));
  }

  Statement buildTableLike(CreateTableLikeContext tree) {
    context.refuseIfPresent(tree.locationSpec(0), "Writing to a LOCATION");
    return new Statement.CreateTableLike(
        resolveNewName(readParts(tree.target)),
        readIfExists(tree),
        session.getTableScope().resolveName(readParts(tree.source)));
  }

  private List<String> readParts(TableIdentifierContext name) {
    return context.readNames(name.errorCapturingIdentifier());
  }

  /** {@code tree} is a CREATE TABLE or a REPLACE TABLE, which have the same clauses. */
  Statement buildTable(ParserRuleContext tree) {
    ParserRuleContext header = tree.getRuleContext(ParserRuleContext.class, 0);
    if (header.getToken(TEMPORARY, 0) != null) {
      throw context.createUnsupported(header, "CREATE TEMPORARY TABLE");
    }
    String name =
        resolveNewName(
            context.readParts(header.getRuleContext(IdentifierReferenceContext.class, 0)));
    TableClauses clauses = new TableClauses(context, tree);
    List<Field> columns = new ArrayList<>();
    if (tree.getRuleContext(TableElementListContext.class, 0)
        instanceof TableElementListContext list) {
      list.tableElement().forEach(element -> columns.add(readColumn(element)));
    }
    List<String> partitionColumns = new ArrayList<>();
    for (PartitionFieldContext field : clauses.partitionFields) {
      if (field instanceof PartitionColumnContext column) {
        columns.add(new TypeParser(context).readField(column.colType()));
        partitionColumns.add(columns.getLast().name());
      } else if (field.start.equals(field.stop)) {
        partitionColumns.add(context.readName(field));
      } else {
        throw context.createUnsupported(field, "A partition transform");
      }
    }
    QueryContext query = tree.getRuleContext(QueryContext.class, 0);
    if (clauses.location != null) {
      context.refuseIfPresent(query, "Writing to a LOCATION");
      return new Statement.AttachTable(
          name, readIfExists(header), columns, getParquetLocation(tree, clauses));
    }
    if (columns.isEmpty() == (query == null)) {
      throw context.createInvalid(tree, "CREATE TABLE needs either column definitions or a query");
    }
    return new Statement.CreateTable(
        name,
        readIfExists(header),
        columns,
        partitionColumns,
        query == null
            ? null
            : new ParsedQuery(
                new QueryBuilder(context).buildQuery(query), context, session.getTableScope()));
  }

  private Field readColumn(TableElementContext element) {
    context.refuseIfPresent(element.tableConstraintDefinition(), "A table constraint");
    ColDefinitionContext column = element.colDefinition();
    for (ColDefinitionOptionContext option : column.colDefinitionOption()) {
      context.refuseIfPresent(option.defaultExpression(), "DEFAULT");
      context.refuseIfPresent(option.generationExpression(), "A generated column");
      context.refuseIfPresent(option.columnConstraintDefinition(), "A column constraint");
    }
    return new TypeParser(context).readField(column);
  }

  private String getParquetLocation(ParserRuleContext tree, TableClauses clauses) {
    if (clauses.location == null) {
      throw context.createInvalid(tree, "Expected OPTIONS (path '...')");
    }
    if (!clauses.format.equals("parquet")) {
      throw context.createError(
          ErrorCode.UNSUPPORTED,
          tree,
          "SQL can name only Parquet files, not "
              + clauses.format
              + ". Use 'table attach' for CSV and JSON");
    }
    for (String name : clauses.options.keySet()) {
      if (name.matches("pathglobfilter|modifiedbefore|modifiedafter|basepath")) {
        throw context.createUnsupported(tree, "The option " + name);
      }
    }
    return clauses.location;
  }

  private static IfExists readIfExists(ParserRuleContext header) {
    return header.getToken(REPLACE, 0) != null
        ? IfExists.REPLACE
        : header.getToken(EXISTS, 0) != null ? IfExists.KEEP : IfExists.FAIL;
  }

  /** A temporary view does not hide the name of a new table. */
  private String resolveNewName(List<String> parts) {
    return new TableScope(session.getTableScope().database(), Map.of()).resolveName(parts);
  }
}
