package io.willow.sql.parser;

import static io.willow.sql.parser.ParseContext.getSpan;
import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.*;

import io.willow.columnar.ErrorCode;
import io.willow.plan.expression.Expression.Literal;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.Alias;
import io.willow.sql.syntax.ExpressionNode.AnyComparison;
import io.willow.sql.syntax.ExpressionNode.Case;
import io.willow.sql.syntax.ExpressionNode.Cast;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.Exists;
import io.willow.sql.syntax.ExpressionNode.FieldAccess;
import io.willow.sql.syntax.ExpressionNode.Lambda;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.ExpressionNode.Row;
import io.willow.sql.syntax.ExpressionNode.ScalarSubquery;
import io.willow.sql.syntax.ExpressionNode.Star;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.SortItem;
import io.willow.sql.syntax.Span;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser;
import org.jspecify.annotations.Nullable;

/** Builds the syntax tree of an expression from its parse tree. */
record ExpressionBuilder(ParseContext context) {
  private static final int MAX_CHAIN_OPERANDS = 10_000;
  private static final int MAX_LIST_SIZE = 100_000;

  ExpressionNode buildExpression(ParserRuleContext tree) {
    Span span = getSpan(tree);
    return switch (tree) {
      case ExpressionContext expression ->
          expression.children == null
              ? new ConstantBuilder(context).buildLiteralToken(expression)
              : buildExpression(expression.booleanExpression());
      case PredicatedContext predicated ->
          predicated.predicate() == null
              ? buildExpression(predicated.valueExpression())
              : buildPredicate(
                  span, buildExpression(predicated.valueExpression()), predicated.predicate());
      case ValueExpressionDefaultContext value -> buildPrimary(value.primaryExpression());
      case PrimaryExpressionContext primary -> buildPrimary(primary);
      case NamedExpressionContext named -> buildNamed(named);
      case LogicalNotContext not -> negateIf(true, span, buildExpression(not.booleanExpression()));
      case LogicalBinaryContext chain -> buildChain(chain);
      case ExistsContext exists -> new Exists(span, buildQuery(exists.query()));
      case ComparisonContext comparison -> buildComparison(comparison);
      case ArithmeticUnaryContext unary ->
          buildOperation(tree, getPrefixOperator(unary.operator), List.of(unary.valueExpression()));
      case ArithmeticBinaryContext binary ->
          buildOperation(tree, getInfixOperator(binary.operator), binary.valueExpression());
      case ShiftExpressionContext shift ->
          buildOperation(
              tree, getInfixOperator(shift.shiftOperator().start), shift.valueExpression());
      case FunctionArgumentContext argument when argument.expression() != null ->
          buildExpression(argument.expression());
      case FunctionArgumentContext _ -> throw context.createUnsupported(tree, "A named argument");
      default -> throw context.createUnsupported(tree);
    };
  }

  List<ExpressionNode> buildExpressions(List<? extends ParserRuleContext> trees) {
    return Lists.map(trees, this::buildExpression);
  }

  @Nullable ExpressionNode buildOptional(@Nullable ParserRuleContext tree) {
    return tree == null ? null : buildExpression(tree);
  }

  /** Returns the text of a literal or parameter, or of a concatenation of them. */
  String buildConstantText(ParserRuleContext tree) {
    String text = formatConstant(buildExpression(tree));
    if (text == null) {
      throw context.createInvalid(tree, "Expected a constant, got " + context.getText(tree));
    }
    return text;
  }

  private static @Nullable String formatConstant(ExpressionNode node) {
    return switch (node) {
      case Constant(_, Literal(Object value, _)) when value != null -> value.toString();
      case Cast cast -> formatConstant(cast.value());
      case Operation(_, Operator operator, List<ExpressionNode> operands)
          when operator == Operator.CONCAT
              && formatConstant(operands.getFirst()) instanceof String left
              && formatConstant(operands.getLast()) instanceof String right ->
          left + right;
      default -> null;
    };
  }

  List<SortItem> buildSortItems(List<SortItemContext> items) {
    return Lists.map(
        items,
        item ->
            new SortItem(
                buildExpression(item.expression()),
                item.DESC() != null,
                item.nullOrder == null ? item.DESC() == null : item.FIRST() != null));
  }

  private ExpressionNode buildPrimary(PrimaryExpressionContext tree) {
    Span span = getSpan(tree);
    return switch (tree) {
      case ConstantDefaultContext constant ->
          new ConstantBuilder(context).buildConstant(constant.constant());
      // As in Spark, a column hides CURRENT_DATE and the like.
      case ColumnReferenceContext _, CurrentLikeContext _ ->
          new ColumnName(span, List.of(context.readName(tree)));
      case DereferenceContext access -> {
        ExpressionNode base = buildPrimary(access.base);
        String field = context.readName(access.fieldName);
        yield base instanceof ColumnName name
            ? new ColumnName(span, Lists.concat(name.parts(), List.of(field)))
            : new FieldAccess(span, base, field);
      }
      case SubscriptContext item ->
          buildOperation(tree, Operator.SUBSCRIPT, List.of(item.value, item.index));
      case ParenthesizedExpressionContext inner -> buildExpression(inner.expression());
      case RowConstructorContext row -> new Row(span, buildExpressions(row.namedExpression()));
      case SubqueryExpressionContext query -> new ScalarSubquery(span, buildQuery(query.query()));
      case StarContext star -> buildStar(star);
      case SearchedCaseContext branches ->
          buildCase(span, null, branches.whenClause(), branches.elseExpression);
      case SimpleCaseContext branches ->
          buildCase(span, branches.value, branches.whenClause(), branches.elseExpression);
      case CastContext cast ->
          buildCast(span, cast.expression(), cast.dataType(), cast.TRY_CAST() != null);
      case CastByColonContext cast ->
          buildCast(span, cast.primaryExpression(), cast.dataType(), /* isTry= */ false);
      case LambdaContext lambda ->
          new Lambda(
              span, context.readNames(lambda.identifier()), buildExpression(lambda.expression()));
      case SemiStructuredExtractContext _ ->
          throw context.createUnsupported(tree, "The VARIANT path operator ':'");
      default -> new CallBuilder(context, this).buildCall(tree);
    };
  }

  private ExpressionNode buildNamed(NamedExpressionContext tree) {
    ExpressionNode value = buildExpression(tree.expression());
    List<String> names =
        tree.name != null
            ? List.of(context.readName(tree.name))
            : context.readNames(tree.identifierList());
    if (context.settings.hasRegexColumnNames()
        && names.isEmpty()
        && value instanceof ColumnName name
        && tree.stop.getText().startsWith("`")) {
      return new Star(
          name.span(),
          name.parts().subList(0, name.parts().size() - 1),
          List.of(),
          name.parts().getLast());
    }
    return names.isEmpty() ? value : new Alias(getSpan(tree), value, names);
  }

  private ExpressionNode buildStar(StarContext tree) {
    return new Star(
        getSpan(tree),
        tree.qualifiedName() == null
            ? List.of()
            : context.readNames(tree.qualifiedName().identifier()),
        tree.exceptClause() == null
            ? List.of()
            : Lists.map(tree.exceptClause().exceptCols.multipartIdentifier(), context::readParts));
  }

  private ExpressionNode buildCast(
      Span span, ParserRuleContext value, DataTypeContext type, boolean isTry) {
    return new Cast(span, buildExpression(value), new TypeParser(context).readType(type), isTry);
  }

  private ExpressionNode buildCase(
      Span span,
      @Nullable ExpressionContext operand,
      List<WhenClauseContext> branches,
      @Nullable ExpressionContext otherwise) {
    return new Case(
        span,
        buildOptional(operand),
        Lists.map(branches, branch -> buildExpression(branch.condition)),
        Lists.map(branches, branch -> buildExpression(branch.result)),
        otherwise == null
            ? new Constant(span, Expressions.UNTYPED_NULL)
            : buildExpression(otherwise));
  }

  /** A chain of thousands of ANDs or ORs is a left-deep tree, so it is walked without recursion. */
  private ExpressionNode buildChain(LogicalBinaryContext tree) {
    List<BooleanExpressionContext> operands = new ArrayList<>();
    BooleanExpressionContext rest = tree;
    while (rest instanceof LogicalBinaryContext link
        && link.operator.getType() == tree.operator.getType()) {
      operands.add(link.right);
      rest = link.left;
    }
    operands.add(rest);
    if (operands.size() > MAX_CHAIN_OPERANDS) {
      throw context.createError(
          ErrorCode.LIMIT_EXCEEDED,
          tree,
          "An expression chains more than " + MAX_CHAIN_OPERANDS + " conditions");
    }
    return buildOperation(tree, getInfixOperator(tree.operator), operands.reversed());
  }

  private ExpressionNode buildComparison(ComparisonContext tree) {
    Token symbol = tree.comparisonOperator().start;
    Operator comparison = getInfixOperator(symbol);
    ParserRuleContext quantifier =
        context.parseExtension(
            GrammarExtensions.Kind.QUANTIFIER, symbol, SqlBaseParser::identifier);
    if (quantifier == null) {
      return buildOperation(tree, comparison, tree.valueExpression());
    }
    if (!(buildExpression(tree.right) instanceof ScalarSubquery subquery)) {
      throw context.createInvalid(tree.right, "ANY and ALL need a subquery");
    }
    // x < ALL (query) is NOT (x >= ANY (query)).
    boolean isAll = quantifier.start.getType() == ALL;
    return negateIf(
        isAll,
        getSpan(tree),
        new AnyComparison(
            getSpan(tree),
            buildExpression(tree.left),
            isAll ? negateComparison(comparison) : comparison,
            subquery.query()));
  }

  private static Operator negateComparison(Operator comparison) {
    return switch (comparison) {
      case EQUAL -> Operator.NOT_EQUAL;
      case NOT_EQUAL -> Operator.EQUAL;
      case LESS_THAN -> Operator.GREATER_THAN_OR_EQUAL;
      case LESS_THAN_OR_EQUAL -> Operator.GREATER_THAN;
      case GREATER_THAN -> Operator.LESS_THAN_OR_EQUAL;
      default -> Operator.LESS_THAN;
    };
  }

  private ExpressionNode buildPredicate(Span span, ExpressionNode value, PredicateContext tree) {
    boolean negated = tree.errorCapturingNot() != null;
    if (tree.query() != null) {
      return negateIf(
          negated, span, new AnyComparison(span, value, Operator.EQUAL, buildQuery(tree.query())));
    }
    List<ExpressionContext> items = tree.expression();
    if (items.size() > MAX_LIST_SIZE) {
      throw context.createError(
          ErrorCode.LIMIT_EXCEEDED,
          tree,
          "An IN list has more than " + MAX_LIST_SIZE + " items; join a table instead");
    }
    List<ExpressionNode> operands = new ArrayList<>(List.of(value));
    operands.addAll(buildExpressions(items.isEmpty() ? tree.valueExpression() : items));
    if (tree.escapeChar != null) {
      String escape = new ConstantBuilder(context).readString(tree.escapeChar);
      operands.add(new Constant(span, Expressions.createString(escape)));
    }
    return switch (tree.kind.getType()) {
      case NULL, UNKNOWN ->
          new Operation(span, negated ? Operator.IS_NOT_NULL : Operator.IS_NULL, operands);
      case DISTINCT ->
          new Operation(
              span, negated ? Operator.IS_NOT_DISTINCT_FROM : Operator.IS_DISTINCT_FROM, operands);
      default ->
          tree.quantifier != null
              ? buildQuantifiedLike(span, operands, tree)
              : negateIf(negated, span, new Operation(span, getInfixOperator(tree.kind), operands));
    };
  }

  /** {@code operands} are the value and the patterns. */
  private ExpressionNode buildQuantifiedLike(
      Span span, List<ExpressionNode> operands, PredicateContext tree) {
    if (operands.size() == 1) {
      throw context.createInvalid(tree, "LIKE ANY and LIKE ALL need at least one pattern");
    }
    return new Operation(
        span,
        tree.ALL() != null ? Operator.AND : Operator.OR,
        Lists.map(
            operands.subList(1, operands.size()),
            pattern ->
                negateIf(
                    tree.errorCapturingNot() != null,
                    span,
                    new Operation(
                        span,
                        getInfixOperator(tree.kind),
                        List.of(operands.getFirst(), pattern)))));
  }

  private static ExpressionNode negateIf(boolean negated, Span span, ExpressionNode predicate) {
    return negated ? new Operation(span, Operator.NOT, List.of(predicate)) : predicate;
  }

  private ExpressionNode buildOperation(
      ParserRuleContext tree, Operator operator, List<? extends ParserRuleContext> operands) {
    return new Operation(getSpan(tree), operator, buildExpressions(operands));
  }

  private QueryNode buildQuery(QueryContext tree) {
    return new QueryBuilder(context).buildQuery(tree);
  }

  private static Operator getPrefixOperator(Token symbol) {
    return switch (symbol.getType()) {
      case MINUS -> Operator.NEGATE;
      case PLUS -> Operator.UNARY_PLUS;
      default -> Operator.BITWISE_NOT;
    };
  }

  private static Operator getInfixOperator(Token symbol) {
    return switch (symbol.getType()) {
      case EQ -> Operator.EQUAL;
      case NSEQ -> Operator.IS_NOT_DISTINCT_FROM;
      case NEQ, NEQJ -> Operator.NOT_EQUAL;
      case LT -> Operator.LESS_THAN;
      case LTE -> Operator.LESS_THAN_OR_EQUAL;
      case GT -> Operator.GREATER_THAN;
      case GTE -> Operator.GREATER_THAN_OR_EQUAL;
      case PLUS -> Operator.ADD;
      case MINUS -> Operator.SUBTRACT;
      case ASTERISK -> Operator.MULTIPLY;
      case SLASH -> Operator.DIVIDE;
      case PERCENT -> Operator.MODULO;
      case DIV -> Operator.INTEGER_DIVIDE;
      case CONCAT_PIPE -> Operator.CONCAT;
      case AMPERSAND -> Operator.BITWISE_AND;
      case PIPE -> Operator.BITWISE_OR;
      case HAT -> Operator.BITWISE_XOR;
      case SHIFT_LEFT -> Operator.SHIFT_LEFT;
      case SHIFT_RIGHT -> Operator.SHIFT_RIGHT;
      case SHIFT_RIGHT_UNSIGNED -> Operator.SHIFT_RIGHT_UNSIGNED;
      case AND -> Operator.AND;
      case OR -> Operator.OR;
      case BETWEEN -> Operator.BETWEEN;
      case IN -> Operator.IN;
      case LIKE -> Operator.LIKE;
      case ILIKE -> Operator.ILIKE;
      case RLIKE -> Operator.RLIKE;
      case TRUE -> Operator.IS_TRUE;
      case FALSE -> Operator.IS_FALSE;
      default -> throw new IllegalArgumentException("Not an operator: " + symbol.getText());
    };
  }
}
