package io.willow.sql.parser;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.session.CachedViews;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.Session;
import io.willow.sql.session.SessionSettings;
import io.willow.sql.session.Variables;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.Statement;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser;

/** Parses SQL with Spark's own grammar. */
public final class StatementParser {
  private StatementParser() {}

  /** Parses the text of a {@link Script.Job}. */
  public static ParsedStatement parseStatement(String sql, Map<String, String> parameters) {
    Variables.checkSettings(parameters);
    return parseScript(sql, new Session(SessionSettings.addFormerDefaults(parameters)));
  }

  /** Parses the text of a stored view. */
  public static ParsedQuery parseView(String sql) {
    ParsedStatement parsed = parseScript(sql, new Session(SessionSettings.STORED_VIEW_DEFAULTS));
    return parsed.session().wrapQuery(requireNonNull(parsed.statement().query()));
  }

  /** Parses an expression without parameters, under the default settings. */
  public static ExpressionNode parseExpression(String text) {
    ParseContext context = new ParseContext(text, SessionSettings.DEFAULT, Map.of());
    ExpressionNode expression =
        new ExpressionBuilder(context)
            .buildExpression(context.parseText(SqlBaseParser::expression));
    context.checkExtensionsAreUsed();
    return expression;
  }

  /** Returns whether {@code text} can follow ORDER BY, and has no further clause. */
  public static boolean isSortKeyList(String text) {
    ParseContext context = new ParseContext("ORDER BY " + text, SessionSettings.DEFAULT, Map.of());
    var clauses = context.parseText(SqlBaseParser::queryOrganization);
    return !clauses.order.isEmpty() && clauses.order.getLast().stop.equals(clauses.stop);
  }

  private static ParsedStatement parseScript(String sql, Session session) {
    List<StatementSplitter.Part> parts = StatementSplitter.splitStatements(sql);
    boolean hasMaintenance = false;
    for (StatementSplitter.Part part : parts) {
      ParseContext context = ParseContext.beginStatement(part.formatAtPosition(), session);
      ParserRuleContext tree = parseTree(context);
      if (session.getCachedViews().findTarget() instanceof CachedViews.Entry cache
          && part.equals(parts.getLast())) {
        TableName view = new TableName(ParseContext.getSpan(tree), cache.listNameParts());
        return new ParsedStatement(
            new Statement.StoreCache(cache.table(), Select.createAll(view)), session);
      }
      if (!new SessionStatements(context, session).tryApplyStatement(tree)) {
        if (!part.equals(parts.getLast())) {
          throw new WillowException(
              ErrorCode.LIMIT_EXCEEDED,
              "The script is too long to be split into jobs; divide it into several files");
        }
        Statement statement = new StatementBuilder(context, session).buildStatement(tree);
        context.checkExtensionsAreUsed();
        return new ParsedStatement(statement, session);
      }
      hasMaintenance |=
          SessionStatements.isMaintenance(tree) || tree instanceof SqlBaseParser.CacheTableContext;
    }
    if (!hasMaintenance) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "SET, USE and temporary views last until the end of their script, and no statement"
              + " follows");
    }
    return parseScript("SELECT '' AS result LIMIT 0", session);
  }

  static ParserRuleContext parseTree(ParseContext context) {
    return context
        .parseText(SqlBaseParser::singleStatement)
        .getRuleContext(ParserRuleContext.class, 0);
  }

  /** Returns the string for which {@code name} stands, if it {@link ParsedQuery#mayBeString}. */
  public static String readAsString(ParsedQuery query, ExpressionNode.ColumnName name) {
    return new ConstantBuilder(new ParseContext("", query.getSettings(), Map.of()))
        .decodeString(query.getText().substring(name.span().start(), name.span().end()));
  }
}
