package io.willow.sql.parser;

import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.*;

import io.willow.spi.TableSpec;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.Session;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.IfExists;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.RelationNode.FileTable;
import io.willow.sql.syntax.Statement;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;

/** Builds CREATE TABLE and CREATE VIEW. */
record CreateBuilder(ParseContext context, Session session) {
  /** {@code tree} is a CREATE VIEW or an ALTER VIEW ... AS. */
  Statement buildView(ParserRuleContext tree) {
    String name =
        resolveName(context.readParts(tree.getRuleContext(IdentifierReferenceContext.class, 0)));
    QueryContext body = tree.getRuleContext(QueryContext.class, 0);
    // The text is parsed again by each job that reads the view, whose parameters must not apply.
    ParseContext isolated = context.withoutParameters();
    QueryNode query = new QueryBuilder(isolated).buildQuery(body);
    if (session.wrapQuery(query).readsTemporaryView()) {
      throw context.createInvalid(
          tree, "The view " + name + " is stored, so it cannot read a temporary view");
    }
    String database = session.getTableScope().database();
    boolean isAlter = tree instanceof AlterViewQueryContext;
    return new Statement.CreateView(
        name,
        isAlter ? IfExists.REPLACE : readIfExists(tree),
        (database.isEmpty() ? "" : "USE " + TableScope.quoteName(database) + "; ")
            + context.settings.formatViewPrefix(),
        context.source.text().substring(body.start.getStartIndex()).strip(),
        tree instanceof CreateViewContext view ? readViewColumns(view) : List.of(),
        isAlter,
        query);
  }

  List<String> readViewColumns(CreateViewContext tree) {
    context.refuseIfPresent(tree.collationSpec(0), "A collation");
    for (SchemaBindingContext binding : tree.schemaBinding()) {
      if (binding.EVOLUTION() != null && binding.TYPE() == null) {
        throw context.createUnsupported(binding, "WITH SCHEMA EVOLUTION");
      }
    }
    return tree.identifierCommentList() == null
        ? List.of()
        : Lists.map(
            tree.identifierCommentList().identifierComment(),
            column -> context.readName(column.identifier()));
  }

  /** Returns the query of {@code USING format OPTIONS (path '...')}. */
  QueryNode buildFileQuery(CreateTempViewUsingContext tree) {
    TableSpec files = TableClauses.readSpec(context, tree, /* hasQuery= */ false);
    if (files.location() == null) {
      throw context.createInvalid(tree, "Expected OPTIONS (path '...')");
    }
    return QueryNode.Select.createAll(new FileTable(ParseContext.getSpan(tree), files));
  }

  Statement buildTableLike(CreateTableLikeContext tree) {
    List<String> source = context.readNames(tree.source.errorCapturingIdentifier());
    if (session.getTableScope().isTemporaryView(source)) {
      throw context.createUnsupported(tree.source, "CREATE TABLE LIKE a temporary view");
    }
    return new Statement.CreateTableLike(
        resolveName(context.readNames(tree.target.errorCapturingIdentifier())),
        readIfExists(tree),
        resolveName(source),
        TableClauses.readSpec(context, tree, /* hasQuery= */ false));
  }

  /** {@code tree} is a CREATE TABLE or a REPLACE TABLE, which have the same clauses. */
  Statement buildTable(ParserRuleContext tree) {
    ParserRuleContext header = tree.getRuleContext(ParserRuleContext.class, 0);
    if (header.getToken(TEMPORARY, 0) != null) {
      throw context.createUnsupported(header, "CREATE TEMPORARY TABLE");
    }
    QueryContext query = tree.getRuleContext(QueryContext.class, 0);
    String target =
        resolveName(context.readParts(header.getRuleContext(IdentifierReferenceContext.class, 0)));
    TableSpec spec = TableClauses.readSpec(context, tree, query != null, target);
    if (query != null
        ? spec.schema().size() > 0
        : spec.schema().size() == 0 && spec.location() == null) {
      throw context.createInvalid(tree, "CREATE TABLE needs either column definitions or a query");
    }
    return new Statement.CreateTable(
        target,
        readIfExists(header),
        spec,
        query == null ? null : new QueryBuilder(context).buildQuery(query));
  }

  private static IfExists readIfExists(ParserRuleContext header) {
    return header.getToken(REPLACE, 0) != null
        ? IfExists.REPLACE
        : header.getToken(EXISTS, 0) != null ? IfExists.KEEP : IfExists.FAIL;
  }

  private String resolveName(List<String> parts) {
    return session.getTableScope().resolveName(parts);
  }
}
