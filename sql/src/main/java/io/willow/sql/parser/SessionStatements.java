package io.willow.sql.parser;

import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.*;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression.Literal;
import io.willow.sql.logical.IntervalLiteral;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.Session;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.TableScope;
import io.willow.sql.session.ViewColumns;
import io.willow.sql.syntax.QueryNode;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.misc.Interval;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser.IdentifierReferenceContext;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser.RefreshFunctionContext;
import org.jspecify.annotations.Nullable;

/** Applies the statements that start no job: they change the session, or Willow needs none. */
record SessionStatements(ParseContext context, Session session) {
  /** Attached files are listed by each job, and statistics come from their footers. */
  static boolean isMaintenance(ParserRuleContext tree) {
    return switch (tree) {
      case AnalyzeContext _,
          AnalyzeTablesContext _,
          RefreshTableContext _,
          UncacheTableContext _,
          RefreshFunctionContext _,
          ClearCacheContext _,
          CommentTableContext _,
          CommentNamespaceContext _ ->
          true;
      // The grammar takes any text as a path, including a further statement.
      case RefreshResourceContext refresh -> refresh.stringLit() != null || isSingleWord(refresh);
      // The grammar takes any text as the path, including a further statement.
      case ManageResourceContext resource ->
          getText(resource).matches("(?i)ADD\\s+JARS?\\s+(\\S+|'[^']*'|\"[^\"]*\")");
      case RepairTableContext repair -> repair.DROP() != null;
      // GrammarExtensions lets this statement stand in for WRITE ORDERED BY.
      case RecoverPartitionsContext recover ->
          recover.RECOVER().getText().equalsIgnoreCase("write");
      default -> false;
    };
  }

  private static String getText(ParserRuleContext tree) {
    return tree.start
        .getInputStream()
        .getText(Interval.of(tree.start.getStartIndex(), tree.stop.getStopIndex()));
  }

  /** Returns whether no whitespace separates the tokens after the first keyword. */
  private static boolean isSingleWord(ParserRuleContext tree) {
    return tree.start
        .getInputStream()
        .getText(Interval.of(tree.start.getStopIndex() + 1, tree.stop.getStopIndex()))
        .strip()
        .matches("\\S*");
  }

  /** Returns false, and changes nothing, if the statement is a job. */
  boolean tryApplyStatement(ParserRuleContext tree) {
    switch (tree) {
      case SetConfigurationContext _, SetQuotedConfigurationContext _ -> applySet(tree);
      case SetTimeZoneContext zone ->
          setVariable(tree, SessionSettings.TIME_ZONE, readTimeZone(zone));
      case ResetConfigurationContext _ when !isSingleWord(tree) ->
          throw createMissingSemicolonError(tree);
      case RefreshResourceContext _ when !isMaintenance(tree) ->
          throw createMissingSemicolonError(tree);
      case ResetConfigurationContext _, ResetQuotedConfigurationContext _ ->
          session.resetVariable(stripBackquotes(getTextAfterKeyword(tree)));
      case UseContext use -> useDatabase(use.identifierReference());
      case UseNamespaceContext use -> useDatabase(use.identifierReference());
      case CacheTableContext cache -> applyCache(cache);
      case UncacheTableContext uncache ->
          session.uncacheView(readCacheName(uncache.identifierReference()));
      case RefreshTableContext refresh ->
          session.refreshCaches(readCacheName(refresh.identifierReference()));
      case RefreshResourceContext refresh ->
          session.addCacheChange(
              CachedViews.ChangeKind.WRITE,
              TableScope.formatPathName(
                  context.resolveLocation(
                      refresh.stringLit() == null
                          ? getTextAfterKeyword(tree)
                          : new ConstantBuilder(context).readString(refresh.stringLit()))));
      case ManageResourceContext jar when isMaintenance(jar) ->
          session.addJar(
              getText(jar)
                  .replaceFirst("(?i)ADD\\s+JARS?\\s+", "")
                  .replaceFirst("(?s)^(['\"])(.*)\\1$", "$2"));
      case ClearCacheContext _ -> session.setCachedViews(CachedViews.EMPTY);
      case CreateViewContext view when view.TEMPORARY() != null -> createView(view);
      case CreateTempViewUsingContext view ->
          defineView(
              qualifyViewName(view.GLOBAL(), List.of(context.readName(view.tableIdentifier()))),
              new CreateBuilder(context, session).buildFileQuery(view));
      case AlterViewQueryContext view -> {
        String name = TableScope.joinName(context.readParts(view.identifierReference()));
        if (!getViews().containsKey(name)) {
          return false;
        }
        defineView(name, new QueryBuilder(context).buildQuery(view.query()));
      }
      case DropViewContext drop -> {
        return dropView(drop.identifierReference());
      }
      case DropTableContext drop -> {
        return dropView(drop.identifierReference());
      }
      default -> {
        if (!new DefinitionStatements(context, session).tryApplyStatement(tree)) {
          return isMaintenance(tree);
        }
      }
    }
    context.checkExtensionsAreUsed();
    return true;
  }

  private WillowException createMissingSemicolonError(ParserRuleContext tree) {
    return context.createError(
        ErrorCode.SYNTAX_ERROR,
        tree,
        "Syntax error: " + tree.start.getText() + " takes one name, and then a semicolon");
  }

  private void applySet(ParserRuleContext tree) {
    String[] parts = getTextAfterKeyword(tree).split("\\s*=\\s*", 2);
    // Without a value, SET only prints a setting.
    if (parts.length == 1 && parts[0].matches("[\\w.:-]*")) {
      return;
    }
    if (parts.length < 2 || !parts[0].matches("\\S+")) {
      throw context.createError(
          ErrorCode.SYNTAX_ERROR, tree, "Syntax error: expected SET name=value");
    }
    setVariable(tree, stripBackquotes(parts[0]), stripBackquotes(parts[1]));
  }

  private void setVariable(ParserRuleContext tree, String name, String value) {
    try {
      if (ViewColumns.parseSetting(name, value) instanceof ViewColumns.Change change) {
        session.addColumnChange(change);
      } else if (name.equals(CachedViews.SETTING)) {
        session.setCachedViews(CachedViews.parseValue(value));
      } else {
        session.setVariable(name, value);
      }
    } catch (WillowException refused) {
      throw context.createError(refused.code(), tree, String.valueOf(refused.getMessage()));
    }
  }

  private String getTextAfterKeyword(ParserRuleContext tree) {
    return context.source.text().substring(tree.start.getStopIndex() + 1).strip();
  }

  private static String stripBackquotes(String text) {
    return text.replaceFirst("(?s)^`([^`]*)`$", "$1");
  }

  private void useDatabase(IdentifierReferenceContext name) {
    session.useDatabase(context.readParts(name));
  }

  private void applyCache(CacheTableContext tree) {
    String name = TableScope.joinName(context.readParts(tree.identifierReference()));
    if (tree.query() != null) {
      defineView(name, new QueryBuilder(context).buildQuery(tree.query()));
    }
    session.cacheView(readCacheName(tree.identifierReference()), tree.LAZY() != null);
  }

  private String readCacheName(IdentifierReferenceContext tree) {
    return session.formatCacheName(context.readParts(tree));
  }

  private void createView(CreateViewContext tree) {
    List<String> parts = context.readParts(tree.identifierReference());
    if (parts.size() > 1) {
      throw context.createInvalid(tree, "The name of a temporary view cannot have a database");
    }
    String name = qualifyViewName(tree.GLOBAL(), parts);
    if (tree.REPLACE() == null && getViews().containsKey(name)) {
      throw context.createError(
          ErrorCode.TABLE_ALREADY_EXISTS,
          tree,
          "The temporary view " + name + " already exists. Write CREATE OR REPLACE");
    }
    QueryNode query = new QueryBuilder(context).buildQuery(tree.query());
    List<String> columns = new CreateBuilder(context, session).readViewColumns(tree);
    defineView(name, query, columns);
  }

  private static String qualifyViewName(@Nullable Object globalKeyword, List<String> parts) {
    return (globalKeyword == null ? "" : "global_temp.") + TableScope.joinName(parts);
  }

  private void defineView(String name, QueryNode query) {
    defineView(name, query, List.of());
  }

  private void defineView(String name, QueryNode query, List<String> columns) {
    session.defineView(
        name, query, columns, StatementTokens.normalizeScript(context.source.text().strip()));
  }

  private boolean dropView(IdentifierReferenceContext name) {
    return session.dropView(TableScope.joinName(context.readParts(name)));
  }

  private Map<String, ParsedQuery> getViews() {
    return session.getTableScope().temporaryViews();
  }

  private String readTimeZone(SetTimeZoneContext tree) {
    ConstantBuilder constants = new ConstantBuilder(context);
    if (tree.timezone() != null && tree.timezone().stringLit() != null) {
      return constants.readString(tree.timezone().stringLit());
    }
    if (tree.interval() != null
        && IntervalLiteral.parseInterval(constants.buildInterval(tree.interval()))
            instanceof Literal(Long microseconds, _)
        && microseconds % 1_000_000 == 0
        && Math.abs(microseconds / 1_000_000) <= ZoneOffset.MAX.getTotalSeconds()) {
      return ZoneOffset.ofTotalSeconds((int) (microseconds / 1_000_000)).getId();
    }
    throw context.createUnsupported(
        tree, "SET TIME ZONE without a quoted zone or an interval of at most 18 hours");
  }
}
