package io.willow.sql.parser;

import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.*;

import io.willow.plan.Expression;
import io.willow.sql.logical.Expressions;
import io.willow.sql.parser.Statement.InsertMode;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.QueryNode;
import java.util.LinkedHashMap;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Builds the statement of a job from its parse tree. */
record StatementBuilder(ParseContext context, Session session) {
  Statement buildStatement(ParserRuleContext tree) {
    CreateBuilder creations = new CreateBuilder(context, session);
    return switch (tree) {
      case StatementDefaultContext select ->
          new Statement.Select(wrapQuery(new QueryBuilder(context).buildQuery(select.query())));
      case ExplainContext explain -> buildExplain(explain);
      case DmlStatementContext change -> buildChange(change);
      case CreateTableContext _, ReplaceTableContext _ -> creations.buildTable(tree);
      case CreateTableLikeContext like -> creations.buildTableLike(like);
      case CreateViewContext view -> creations.buildView(view);
      case DropTableContext drop ->
          new Statement.Drop(
              readTarget(drop.identifierReference()), /* view= */ false, drop.EXISTS() != null);
      case DropViewContext drop ->
          new Statement.Drop(
              readTarget(drop.identifierReference()), /* view= */ true, drop.EXISTS() != null);
      case TruncateTableContext truncate ->
          new Statement.DeletePartitions(
              readTarget(truncate.identifierReference()),
              readPartitionConstants(truncate.partitionSpec(), /* allowsDynamicColumns= */ false));
      case DropTablePartitionsContext drop -> {
        context.refuseIfPresent(drop.partitionSpec(1), "Dropping several partitions at once");
        yield new Statement.DeletePartitions(
            readTarget(drop.identifierReference()),
            readPartitionConstants(drop.partitionSpec(0), /* allowsDynamicColumns= */ false));
      }
      case FailNativeCommandContext command ->
          throw context.createUnsupported(
              tree, context.getText(command.unsupportedHiveNativeCommands()));
      case CreateVariableContext _ -> throw context.createUnsupported(tree, "DECLARE");
      case VisitExecuteImmediateContext _ ->
          throw context.createUnsupported(tree, "EXECUTE IMMEDIATE");
      default -> throw context.createUnsupported(tree);
    };
  }

  private Statement buildExplain(ExplainContext tree) {
    Statement explained = buildStatement(tree.getRuleContext(ParserRuleContext.class, 0));
    if (explained.query() == null || explained instanceof Statement.Explain) {
      throw context.createUnsupported(tree, "EXPLAIN of a statement without a query");
    }
    return new Statement.Explain(explained, tree.getChild(1).getText().equalsIgnoreCase("analyze"));
  }

  private Statement buildChange(DmlStatementContext tree) {
    QueryBuilder queries = new QueryBuilder(context);
    return switch (tree.dmlStatementNoWith()) {
      case SingleInsertQueryContext insert ->
          buildInsert(
              insert.insertInto(),
              queries.addCommonTables(tree.ctes(), queries.buildQuery(insert.query())));
      case MultiInsertQueryContext insert -> {
        context.refuseIfPresent(insert.multiInsertQueryBody(1), "FROM with several INSERT clauses");
        MultiInsertQueryBodyContext body = insert.multiInsertQueryBody(0);
        QueryNode query = queries.buildFromBody(body.fromStatementBody(), insert.fromClause());
        yield buildInsert(body.insertInto(), queries.addCommonTables(tree.ctes(), query));
      }
      default -> throw context.createUnsupported(tree.dmlStatementNoWith());
    };
  }

  private Statement buildInsert(InsertIntoContext tree, QueryNode query) {
    if (!(tree instanceof InsertIntoTableContext || tree instanceof InsertOverwriteTableContext)) {
      throw context.createUnsupported(tree);
    }
    context.refuseIfPresent(
        tree.getRuleContext(OptionsClauseContext.class, 0), "WITH options after a table name");
    context.refuseIfPresent(
        tree.getRuleContext(ErrorCapturingNotContext.class, 0), "INSERT with IF NOT EXISTS");
    return new Statement.Insert(
        readTarget(tree.getRuleContext(IdentifierReferenceContext.class, 0)),
        tree instanceof InsertIntoTableContext
            ? InsertMode.APPEND
            : context.settings.overwritesStatically()
                ? InsertMode.STATIC_OVERWRITE
                : InsertMode.DYNAMIC_OVERWRITE,
        readPartitionConstants(
            tree.getRuleContext(PartitionSpecContext.class, 0), /* allowsDynamicColumns= */ true),
        context.readNames(tree.getRuleContext(IdentifierListContext.class, 0)),
        /* byName= */ tree.getToken(NAME, 0) != null,
        wrapQuery(query));
  }

  private Map<String, Expression> readPartitionConstants(
      @Nullable PartitionSpecContext tree, boolean allowsDynamicColumns) {
    Map<String, Expression> constants = new LinkedHashMap<>();
    if (tree != null) {
      for (PartitionValContext item : tree.partitionVal()) {
        String column = context.readName(item.identifier());
        if (item.constant() != null) {
          constants.put(column, readPartitionValue(item.constant()));
        } else if (!allowsDynamicColumns || item.DEFAULT() != null) {
          throw context.createInvalid(item, "The partition column " + column + " needs a constant");
        }
      }
    }
    return constants;
  }

  private Expression readPartitionValue(ConstantContext tree) {
    return switch (new ConstantBuilder(context).buildConstant(tree)) {
      case ExpressionNode.Constant constant -> constant.literal();
      case ExpressionNode.Cast(_, ExpressionNode.Constant text, var type, _) ->
          Expressions.createCast(text.literal(), type);
      default -> throw context.createUnsupported(tree, "An interval as a partition value");
    };
  }

  /** Reads the name of a table to change, which a temporary view must not hide. */
  private String readTarget(IdentifierReferenceContext tree) {
    TableScope scope = session.getTableScope();
    String name = scope.resolveName(context.readParts(tree));
    if (scope.temporaryViews().containsKey(name)) {
      throw context.createInvalid(tree, name + " is a temporary view");
    }
    return name;
  }

  private ParsedQuery wrapQuery(QueryNode query) {
    return new ParsedQuery(query, context, session.getTableScope());
  }
}
