package io.willow.sql.parser;

import static io.willow.sql.parser.ParseContext.getSpan;
import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.*;

import io.willow.sql.logical.Lists;
import io.willow.sql.session.ParsedQuery;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.GroupingSets;
import io.willow.sql.syntax.ExpressionNode.Row;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.CommonTable;
import io.willow.sql.syntax.QueryNode.GroupBy;
import io.willow.sql.syntax.QueryNode.InlineTable;
import io.willow.sql.syntax.QueryNode.OrderedQuery;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.QueryNode.SetOperation;
import io.willow.sql.syntax.QueryNode.With;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.SortItem;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.WindowDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser;
import org.jspecify.annotations.Nullable;

/** Builds the syntax tree of a query from its parse tree. */
final class QueryBuilder {
  private final ParseContext context;
  private final ExpressionBuilder expressions;
  private final RelationBuilder relations;

  QueryBuilder(ParseContext context) {
    this.context = context;
    this.expressions = new ExpressionBuilder(context);
    this.relations = new RelationBuilder(context, expressions);
  }

  QueryNode buildQuery(QueryContext tree) {
    QueryOrganizationContext organization = tree.queryOrganization();
    return addCommonTables(
        tree.ctes(),
        addOrganization(buildTerm(tree.queryTerm(), organization.windowClause()), organization));
  }

  QueryNode addCommonTables(@Nullable CtesContext tree, QueryNode body) {
    if (tree == null) {
      return body;
    }
    if (tree.RECURSIVE() != null) {
      throw context.createUnsupported(tree, "WITH RECURSIVE");
    }
    List<CommonTable> tables = new ArrayList<>();
    for (NamedQueryContext item : tree.namedQuery()) {
      String name = TableScope.joinName(List.of(context.readName(item.name)));
      if (tables.stream().anyMatch(table -> table.name().equals(name))) {
        throw context.createInvalid(item, "WITH defines " + name + " twice");
      }
      tables.add(
          new CommonTable(name, context.readNames(item.columnAliases), buildQuery(item.query())));
    }
    return new With(getSpan(tree), tables, body);
  }

  /** {@code trailingWindows} is a WINDOW clause after ORDER BY. */
  private QueryNode buildTerm(
      QueryTermContext tree, @Nullable WindowClauseContext trailingWindows) {
    return switch (tree) {
      case QueryTermDefaultContext term -> buildPrimary(term.queryPrimary(), trailingWindows);
      case SetOperationContext operation ->
          new SetOperation(
              getSpan(tree),
              switch (operation.operator.getType()) {
                case UNION -> SetOperation.Kind.UNION;
                case INTERSECT -> SetOperation.Kind.INTERSECT;
                default -> SetOperation.Kind.EXCEPT;
              },
              operation.setQuantifier() != null && operation.setQuantifier().ALL() != null,
              buildTerm(operation.left, trailingWindows),
              buildTerm(operation.right, trailingWindows));
      default -> throw context.createUnsupported(tree, "The pipe operator |>");
    };
  }

  private QueryNode buildPrimary(
      QueryPrimaryContext tree, @Nullable WindowClauseContext trailingWindows) {
    return switch (tree) {
      case QueryPrimaryDefaultContext primary -> {
        ParserRuleContext select = primary.querySpecification();
        FromClauseContext from = select.getRuleContext(FromClauseContext.class, 0);
        yield buildSelect(select, from == null ? null : relations.buildFrom(from), trailingWindows);
      }
      case FromStmtContext statement -> buildFromFirst(statement.fromStatement());
      case TableContext table ->
          Select.createAll(
              new TableName(getSpan(table), context.readParts(table.identifierReference())));
      case InlineTableDefault1Context values -> {
        RelationNode table = relations.buildInlineTable(values.inlineTable());
        yield table instanceof QueryNode query ? query : Select.createAll(table);
      }
      case SubqueryContext subquery -> buildQuery(subquery.query());
      default -> throw context.createUnsupported(tree);
    };
  }

  private QueryNode buildFromFirst(FromStatementContext tree) {
    context.refuseIfPresent(tree.fromStatementBody(1), "FROM with several SELECT clauses");
    return tree.fromStatementBody().isEmpty()
        ? Select.createAll(relations.buildFrom(tree.fromClause()))
        : buildFromBody(tree.fromStatementBody(0), tree.fromClause());
  }

  QueryNode buildFromBody(FromStatementBodyContext tree, FromClauseContext clause) {
    RelationNode from = relations.buildFrom(clause);
    if (tree.getParent() instanceof MultiInsertQueryBodyContext) {
      from = new RelationNode.SharedRelation(from.span(), from);
    }
    QueryOrganizationContext organization = tree.queryOrganization();
    return addOrganization(buildSelect(tree, from, organization.windowClause()), organization);
  }

  /** {@code tree} is one of the two rules that have the clauses of a SELECT as children. */
  private QueryNode buildSelect(
      ParserRuleContext tree,
      @Nullable RelationNode from,
      @Nullable WindowClauseContext trailingWindows) {
    context.refuseIfPresent(
        tree.getRuleContext(TransformClauseContext.class, 0), "TRANSFORM with a script");
    SelectClauseContext select = tree.getRuleContext(SelectClauseContext.class, 0);
    HavingClauseContext having = tree.getRuleContext(HavingClauseContext.class, 0);
    List<LateralViewContext> views = tree.getRuleContexts(LateralViewContext.class);
    Span span = getSpan(tree);
    Map<String, WindowDefinition> windows = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    addWindows(trailingWindows, windows);
    addWindows(tree.getRuleContext(WindowClauseContext.class, 0), windows);
    return new Select(
        span,
        select.setQuantifier() != null && select.setQuantifier().DISTINCT() != null,
        expressions.buildExpressions(select.namedExpressionSeq().namedExpression()),
        views.isEmpty()
            ? from
            : relations.addLateralViews(
                from != null ? from : new InlineTable(span, List.of(new Row(span, List.of()))),
                views),
        buildWhere(tree.getRuleContext(WhereClauseContext.class, 0)),
        buildGroupBy(tree.getRuleContext(AggregationClauseContext.class, 0)),
        having == null ? null : expressions.buildExpression(having.booleanExpression()),
        windows,
        buildQualify(tree));
  }

  @Nullable ExpressionNode buildWhere(@Nullable WhereClauseContext tree) {
    return tree == null ? null : expressions.buildExpression(tree.booleanExpression());
  }

  private @Nullable ExpressionNode buildQualify(ParserRuleContext select) {
    for (ParserRuleContext clause : select.getRuleContexts(ParserRuleContext.class)) {
      if (context.parseExtension(
              GrammarExtensions.Kind.QUALIFY, clause.stop, SqlBaseParser::expression)
          instanceof ExpressionContext condition) {
        return expressions.buildExpression(condition);
      }
    }
    return null;
  }

  private void addWindows(
      @Nullable WindowClauseContext tree, Map<String, WindowDefinition> windows) {
    for (NamedWindowContext item :
        tree == null ? List.<NamedWindowContext>of() : tree.namedWindow()) {
      String name = context.readName(item.name);
      WindowDefinition window =
          new CallBuilder(context, expressions).buildWindow(item.windowSpec());
      if (windows.put(name, window) != null) {
        throw context.createInvalid(item, "Window " + name + " is defined twice");
      }
    }
  }

  private GroupBy buildGroupBy(@Nullable AggregationClauseContext tree) {
    if (tree == null) {
      return GroupBy.NONE;
    }
    List<ExpressionNode> keys =
        Lists.concat(
            Lists.map(tree.groupingExpressionsWithGroupingAnalytics, this::buildGroupItem),
            expressions.buildExpressions(tree.groupingExpressions));
    if (tree.kind == null) {
      return new GroupBy(keys, List.of());
    }
    GroupingSets.Kind kind = getGroupingKind(tree.kind.getType());
    boolean listsSets = kind == GroupingSets.Kind.SETS;
    List<ExpressionNode> elements =
        listsSets ? Lists.map(tree.groupingSet(), this::buildGroupItem) : keys;
    return new GroupBy(
        List.of(new GroupingSets(getSpan(tree), kind, elements)), listsSets ? keys : List.of());
  }

  private ExpressionNode buildGroupItem(ParserRuleContext tree) {
    return switch (tree) {
      case GroupingAnalyticsContext _ ->
          new GroupingSets(
              getSpan(tree),
              getGroupingKind(tree.start.getType()),
              Lists.map(tree.getRuleContexts(ParserRuleContext.class), this::buildGroupItem));
      case GroupingSetContext set when set.LEFT_PAREN() != null ->
          new Row(getSpan(tree), expressions.buildExpressions(set.expression()));
      case ExpressionContext _ -> expressions.buildExpression(tree);
      default -> buildGroupItem(tree.getRuleContext(ParserRuleContext.class, 0));
    };
  }

  private static GroupingSets.Kind getGroupingKind(int tokenType) {
    return switch (tokenType) {
      case ROLLUP -> GroupingSets.Kind.ROLLUP;
      case CUBE -> GroupingSets.Kind.CUBE;
      default -> GroupingSets.Kind.SETS;
    };
  }

  private QueryNode addOrganization(QueryNode input, QueryOrganizationContext tree) {
    if (!tree.order.isEmpty()
        && !(tree.clusterBy.isEmpty() && tree.distributeBy.isEmpty() && tree.sort.isEmpty())) {
      throw context.createInvalid(
          tree, "ORDER BY cannot be combined with CLUSTER BY, DISTRIBUTE BY or SORT BY");
    }
    // A total order by the keys clusters the rows and sorts each task's rows.
    List<ExpressionNode> layoutKeys = expressions.buildExpressions(tree.distributeBy);
    // No function reads the rows that an INSERT writes.
    boolean isRepartitioned =
        !(tree.getParent().getParent() instanceof SingleInsertQueryContext
                || tree.getParent().getParent() instanceof MultiInsertQueryBodyContext)
            && ((!layoutKeys.isEmpty() && layoutKeys.stream().allMatch(Constant.class::isInstance))
                || (context.source.text().contains("/*+") && hasRepartitionHint(tree.getParent())));
    if (layoutKeys.stream().allMatch(Constant.class::isInstance)
        || layoutKeys.stream().anyMatch(ParsedQuery::callsRand)) {
      // Such keys only control Spark's file count.
      layoutKeys = List.of();
    }
    List<SortItem> order =
        Lists.concat(
            Lists.map(
                Lists.concat(layoutKeys, expressions.buildExpressions(tree.clusterBy)),
                SortItem::createAscending),
            expressions.buildSortItems(tree.sortItem()));
    return order.isEmpty() && tree.limit == null && tree.offset == null && !isRepartitioned
        ? input
        : new OrderedQuery(
            getSpan(tree),
            input,
            order,
            expressions.buildOptional(tree.limit),
            expressions.buildOptional(tree.offset),
            isRepartitioned);
  }

  /** Searches the SELECT clauses of one query, but not those of its subqueries. */
  private boolean hasRepartitionHint(ParserRuleContext tree) {
    return tree instanceof SelectClauseContext select
        ? SqlLexer.hasRepartitionHint(
            context
                .source
                .text()
                .substring(
                    select.SELECT().getSymbol().getStopIndex() + 1,
                    select.namedExpressionSeq().start.getStartIndex()))
        : tree.getRuleContexts(ParserRuleContext.class).stream()
            .filter(
                child ->
                    child instanceof QueryTermContext
                        || child instanceof QueryPrimaryDefaultContext
                        || child instanceof QuerySpecificationContext
                        || child instanceof SelectClauseContext)
            .anyMatch(this::hasRepartitionHint);
  }
}
