package io.willow.sql.parser;

import static io.willow.sql.logical.Expressions.createString;
import static io.willow.sql.parser.ParseContext.getSpan;
import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.*;

import io.willow.sql.logical.Lists;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.FunctionCall;
import io.willow.sql.syntax.ExpressionNode.Row;
import io.willow.sql.syntax.QueryNode.InlineTable;
import io.willow.sql.syntax.RelationNode;
import io.willow.sql.syntax.RelationNode.AliasedRelation;
import io.willow.sql.syntax.RelationNode.JoinKind;
import io.willow.sql.syntax.RelationNode.JoinedRelation;
import io.willow.sql.syntax.RelationNode.Pivot;
import io.willow.sql.syntax.RelationNode.Sample;
import io.willow.sql.syntax.RelationNode.TableFunction;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.RelationNode.TableVersion;
import io.willow.sql.syntax.RelationNode.Unpivot;
import io.willow.sql.syntax.Span;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser;
import org.jspecify.annotations.Nullable;

/** Builds the syntax tree of a FROM clause from its parse tree. */
record RelationBuilder(ParseContext context, ExpressionBuilder expressions) {
  /** As in Spark, a comma has the precedence of JOIN. */
  RelationNode buildFrom(FromClauseContext tree) {
    List<RelationContext> items = tree.relation();
    RelationNode relation = buildRelation(items.getFirst());
    for (RelationContext item : items.subList(1, items.size())) {
      RelationNode right = buildPrimary(item.relationPrimary());
      relation = addExtensions(createCrossJoin(relation, right, item.LATERAL() != null), item);
    }
    relation = addLateralViews(relation, tree.lateralView());
    relation = tree.pivotClause() == null ? relation : buildPivot(relation, tree.pivotClause());
    return tree.unpivotClause() == null ? relation : buildUnpivot(relation, tree.unpivotClause());
  }

  private RelationNode buildRelation(RelationContext tree) {
    return addExtensions(buildPrimary(tree.relationPrimary()), tree);
  }

  private RelationNode addExtensions(RelationNode input, RelationContext tree) {
    RelationNode relation = input;
    for (RelationExtensionContext extension : tree.relationExtension()) {
      relation =
          extension.joinRelation() != null
              ? buildJoin(relation, extension.joinRelation())
              : extension.pivotClause() != null
                  ? buildPivot(relation, extension.pivotClause())
                  : buildUnpivot(relation, extension.unpivotClause());
    }
    return relation;
  }

  RelationNode addLateralViews(RelationNode input, List<LateralViewContext> views) {
    RelationNode relation = input;
    for (LateralViewContext view : views) {
      Span span = getSpan(view);
      String name = TableScope.joinName(context.readNames(view.qualifiedName().identifier()));
      FunctionCall call =
          new FunctionCall(
              span,
              view.OUTER() == null || name.endsWith("_outer") ? name : name + "_outer",
              expressions.buildExpressions(view.expression()));
      RelationNode generated =
          new AliasedRelation(
              span,
              new TableFunction(span, call),
              context.readName(view.tblName),
              context.readNames(view.colName));
      relation = createCrossJoin(relation, generated, /* isLateral= */ true);
    }
    return relation;
  }

  private static RelationNode createCrossJoin(
      RelationNode left, RelationNode right, boolean isLateral) {
    return new JoinedRelation(
        right.span(), JoinKind.INNER, left, right, isLateral, false, List.of(), null);
  }

  private RelationNode buildJoin(RelationNode left, JoinRelationContext tree) {
    JoinTypeContext type = tree.joinType();
    JoinKind kind =
        switch (type.getChildCount() == 0 ? INNER : type.start.getType()) {
          case LEFT, SEMI, ANTI ->
              type.SEMI() != null
                  ? JoinKind.SEMI
                  : type.ANTI() != null ? JoinKind.ANTI : JoinKind.LEFT;
          case RIGHT -> JoinKind.RIGHT;
          case FULL -> JoinKind.FULL;
          default -> JoinKind.INNER;
        };
    JoinCriteriaContext criteria = tree.joinCriteria();
    return new JoinedRelation(
        getSpan(tree),
        kind,
        left,
        buildPrimary(tree.right),
        tree.LATERAL() != null,
        tree.NATURAL() != null,
        criteria == null ? List.of() : context.readNames(criteria.identifierList()),
        criteria == null ? null : expressions.buildOptional(criteria.booleanExpression()));
  }

  private RelationNode buildPrimary(ParserRuleContext tree) {
    context.refuseIfPresent(tree.getRuleContext(WatermarkClauseContext.class, 0), "WATERMARK");
    RelationNode relation =
        switch (tree) {
          case TableNameContext table -> buildTableName(table);
          case AliasedQueryContext query -> new QueryBuilder(context).buildQuery(query.query());
          case AliasedRelationContext nested -> buildRelation(nested.relation());
          case InlineTableDefault2Context values -> buildInlineTable(values.inlineTable());
          case TableValuedFunctionContext function -> buildPrimary(function.functionTable());
          case FunctionTableContext function -> buildTableFunction(function);
          default -> throw context.createUnsupported(tree);
        };
    return addAlias(
        addSample(relation, tree.getRuleContext(SampleContext.class, 0)),
        tree.getRuleContext(TableAliasContext.class, 0));
  }

  private RelationNode buildTableName(TableNameContext tree) {
    context.refuseIfPresent(tree.optionsClause(), "WITH options after a table name");
    Span span = getSpan(tree);
    TableName table = new TableName(span, context.readParts(tree.identifierReference()));
    TemporalClauseContext clause = tree.temporalClause();
    if (clause == null) {
      return table;
    }
    if (clause.timestamp != null) {
      return new TableVersion(
          span, table, /* isTimestamp= */ true, expressions.buildExpression(clause.timestamp));
    }
    StringLitContext name = clause.version().stringLit();
    String version =
        name == null ? clause.version().getText() : new ConstantBuilder(context).readString(name);
    return new TableVersion(
        span, table, /* isTimestamp= */ false, new Constant(span, createString(version)));
  }

  private RelationNode buildTableFunction(FunctionTableContext tree) {
    List<ExpressionNode> arguments =
        Lists.map(
            tree.functionTableArgument(),
            argument -> {
              context.refuseIfPresent(
                  argument.functionTableReferenceArgument(), "A TABLE argument");
              return expressions.buildExpression(argument.functionArgument());
            });
    String name = new CallBuilder(context, expressions).readFunctionName(tree.funcName);
    return new TableFunction(getSpan(tree), new FunctionCall(getSpan(tree), name, arguments));
  }

  RelationNode buildInlineTable(InlineTableContext tree) {
    return addAlias(
        new InlineTable(getSpan(tree), expressions.buildExpressions(tree.expression())),
        tree.tableAlias());
  }

  RelationNode addAlias(RelationNode input, @Nullable TableAliasContext alias) {
    return alias == null || alias.strictIdentifier() == null
        ? input
        : new AliasedRelation(
            input.span(),
            input,
            context.readName(alias.strictIdentifier()),
            context.readNames(alias.identifierList()));
  }

  private RelationNode addSample(RelationNode input, @Nullable SampleContext tree) {
    if (tree == null) {
      return input;
    }
    ConstantBuilder constants = new ConstantBuilder(context);
    double fraction =
        switch (tree.sampleMethod()) {
          case SampleByPercentileContext percent when percent.negativeSign != null -> -1;
          case SampleByPercentileContext percent ->
              (percent.integerValue() != null
                      ? (double) constants.readLong(percent.integerValue())
                      : Double.parseDouble(percent.DECIMAL_VALUE().getText()))
                  / 100;
          case SampleByBucketContext bucket when bucket.ON() == null ->
              (double) constants.readLong(bucket.numerator)
                  / constants.readLong(bucket.denominator);
          case null, default ->
              throw context.createUnsupported(tree, "TABLESAMPLE by rows, bytes or a column");
        };
    if (!(fraction >= 0 && fraction <= 1)) {
      throw context.createInvalid(tree, "TABLESAMPLE needs 0 to 100 percent");
    }
    return new Sample(
        getSpan(tree), input, fraction, tree.seed == null ? null : constants.readLong(tree.seed));
  }

  private RelationNode buildPivot(RelationNode input, PivotClauseContext tree) {
    RelationNode pivot =
        new Pivot(
            getSpan(tree),
            input,
            expressions.buildExpressions(tree.aggregates.namedExpression()),
            Lists.map(
                tree.pivotColumn().identifiers,
                name -> new ColumnName(getSpan(name), List.of(context.readName(name)))),
            Lists.map(
                tree.pivotValues,
                value -> addName(expressions.buildExpression(value.expression()), value)));
    IdentifierContext alias =
        context.parseExtension(
            GrammarExtensions.Kind.PIVOT_ALIAS, tree.stop, SqlBaseParser::identifier);
    return alias == null
        ? pivot
        : new AliasedRelation(getSpan(tree), pivot, context.readName(alias), List.of());
  }

  private RelationNode buildUnpivot(RelationNode input, UnpivotClauseContext tree) {
    ParserRuleContext operator = tree.operator.getRuleContext(ParserRuleContext.class, 0);
    List<ParserRuleContext> sources =
        Lists.concat(
            List.<ParserRuleContext>copyOf(
                operator.getRuleContexts(UnpivotColumnAndAliasContext.class)),
            operator.getRuleContexts(UnpivotColumnSetContext.class));
    RelationNode unpivot =
        new Unpivot(
            getSpan(tree),
            input,
            context.readNames(operator.getRuleContexts(UnpivotValueColumnContext.class)),
            context.readName(operator.getRuleContext(UnpivotNameColumnContext.class, 0)),
            Lists.map(sources, this::buildUnpivotSource),
            tree.nullOperator != null && tree.nullOperator.INCLUDE() != null);
    return tree.errorCapturingIdentifier() == null
        ? unpivot
        : new AliasedRelation(
            getSpan(tree), unpivot, context.readName(tree.errorCapturingIdentifier()), List.of());
  }

  private ExpressionNode buildUnpivotSource(ParserRuleContext tree) {
    ExpressionNode columns =
        new Row(
            getSpan(tree),
            Lists.map(
                tree.getRuleContexts(UnpivotColumnContext.class),
                column ->
                    new ColumnName(
                        getSpan(column), context.readParts(column.multipartIdentifier()))));
    UnpivotAliasContext alias = tree.getRuleContext(UnpivotAliasContext.class, 0);
    return alias == null ? columns : addName(columns, alias);
  }

  /** Applies the alias that is a child of {@code owner}, if there is one. */
  private ExpressionNode addName(ExpressionNode value, ParserRuleContext owner) {
    ParserRuleContext name = owner.getRuleContext(ErrorCapturingIdentifierContext.class, 0);
    return name == null ? value : new Alias(getSpan(owner), value, List.of(context.readName(name)));
  }
}
