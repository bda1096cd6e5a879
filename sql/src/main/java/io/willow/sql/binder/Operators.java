package io.willow.sql.binder;

import static io.willow.sql.logical.Expressions.createCall;
import static io.willow.sql.logical.Expressions.createCast;
import static io.willow.sql.logical.Expressions.requireValue;
import static java.util.Objects.requireNonNull;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.TypeKind;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import io.willow.plan.Expression.Call;
import io.willow.plan.ScalarFunction;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlLikeOperator;
import org.jspecify.annotations.Nullable;

/** Binds the operators of Calcite's grammar. */
record Operators(ExpressionBinder binder) {
  private static final int MAX_LIST_SIZE = 100_000;

  Expression bindOperator(SqlCall call) {
    return switch (call.getKind()) {
      case AND, OR ->
          createCall(
              ScalarFunction.valueOf(call.getKind().name()),
              Lists.map(
                  flattenOperands(call), operand -> requireBoolean(binder.bindOperand(operand))));
      case NOT, IS_NULL, IS_NOT_NULL, IS_TRUE, IS_FALSE ->
          createCall(ScalarFunction.valueOf(call.getKind().name()), bindOperands(call));
      case IS_NOT_TRUE -> negateIf(true, createCall(ScalarFunction.IS_TRUE, bindOperands(call)));
      case IS_NOT_FALSE -> negateIf(true, createCall(ScalarFunction.IS_FALSE, bindOperands(call)));
      case EQUALS,
          NOT_EQUALS,
          LESS_THAN,
          LESS_THAN_OR_EQUAL,
          GREATER_THAN,
          GREATER_THAN_OR_EQUAL,
          IS_DISTINCT_FROM,
          IS_NOT_DISTINCT_FROM ->
          createCall(getComparison(call.getKind()), Interval.toComparables(bindOperands(call)));
      case BETWEEN -> {
        List<Expression> operands = Interval.toComparables(bindOperands(call));
        yield negateIf(
            ((SqlBetweenOperator) call.getOperator()).isNegated(),
            createCall(
                ScalarFunction.AND,
                createCall(ScalarFunction.GREATER_THAN_OR_EQUAL, operands.get(0), operands.get(1)),
                createCall(ScalarFunction.LESS_THAN_OR_EQUAL, operands.get(0), operands.get(2))));
      }
      case IN, NOT_IN ->
          negateIf(
              call.getKind() == SqlKind.NOT_IN,
              createCall(
                  ScalarFunction.IN,
                  Lists.map(
                      Lists.concat(List.of(call.<SqlNode>operand(0)), requireList(call.operand(1))),
                      binder::bindOperand)));
      case LIKE, RLIKE -> bindPatternMatch(call);
      case PLUS ->
          bindMarkedOperator(
              call,
              ScalarFunction.ADD,
              "$concat",
              (left, right) -> createCall(ScalarFunction.CONCAT, left, right));
      case MINUS -> bindArithmetic(ScalarFunction.SUBTRACT, call);
      case TIMES -> bindArithmetic(ScalarFunction.MULTIPLY, call);
      case MOD -> bindArithmetic(ScalarFunction.MODULO, call);
      case DIVIDE ->
          bindMarkedOperator(
              call, ScalarFunction.DIVIDE, "$div", Arithmetic::createIntegerDivision);
      case MINUS_PREFIX -> bindPrefixMinus(call);
      case PLUS_PREFIX -> {
        Expression operand = binder.bindOperand(call.operand(0));
        yield operand.type().equals(DataType.VARCHAR)
            ? createCast(operand, DataType.DOUBLE)
            : operand;
      }
      case CASE -> bindCase((SqlCase) call);
      case DOT ->
          NestedValues.createFieldAccess(
              binder.bindOperand(call.operand(0)), call.operand(1).toString());
      case ITEM ->
          call.operand(1) instanceof SqlCall index && FunctionCalls.getName(index).equals("$cast")
              ? FunctionCalls.createCheckedCast(
                  binder.bindOperand(call.operand(0)), binder.bindOperand(index.operand(0)).type())
              : createSubscript(bindOperands(call));
      case ROW -> NestedValues.bindNamedFields(call, binder);
      default -> {
        if (!FunctionCalls.getName(call).equals("<<")) {
          throw Errors.createUnsupported(call);
        }
        yield BitwiseOperators.bindChain(call, binder);
      }
    };
  }

  /** Returns whether {@code node} is a name or call by which the parser marks Spark's syntax. */
  static boolean isMarker(SqlNode node, String marker) {
    return node instanceof SqlIdentifier name
        ? name.names.equals(List.of(marker))
        : node instanceof SqlCall call && call.getOperator().getName().equals(marker);
  }

  /**
   * Binds {@code a op marker op b} with {@code marked}, and a plain {@code a op b} as arithmetic.
   */
  private Expression bindMarkedOperator(
      SqlCall call, ScalarFunction plain, String marker, BinaryOperator<Expression> marked) {
    if (call.operand(0) instanceof SqlCall left
        && left.getKind() == call.getKind()
        && isMarker(left.operand(1), marker)) {
      return marked.apply(binder.bindOperand(left.operand(0)), binder.bindOperand(call.operand(1)));
    }
    return bindArithmetic(plain, call);
  }

  private static Expression createSubscript(List<Expression> operands) {
    return requireValue(operands.getFirst()).type().kind() == TypeKind.STRUCT
        ? NestedValues.createFieldAccess(
            operands.getFirst(), FunctionCalls.requireConstantString(operands.getLast()))
        : createCall(ScalarFunction.SUBSCRIPT, operands);
  }

  private Expression bindPrefixMinus(SqlCall call) {
    Expression operand = binder.bindOperand(call.operand(0));
    if (binder.environment.source().getFirstToken(call).text().equals("~")) {
      return createCall(ScalarFunction.BITWISE_NOT, operand);
    }
    return Interval.find(operand) instanceof Interval interval
        ? interval.negate().toExpression()
        : createCall(ScalarFunction.NEGATE, operand);
  }

  static ScalarFunction getComparison(SqlKind kind) {
    return ScalarFunction.valueOf(kind.name().replace("EQUALS", "EQUAL"));
  }

  static Expression negateIf(boolean negated, Expression predicate) {
    return negated ? createCall(ScalarFunction.NOT, predicate) : predicate;
  }

  static Expression requireBoolean(Expression condition) {
    if (!condition.type().equals(DataType.BOOLEAN) && !condition.equals(Expressions.UNTYPED_NULL)) {
      throw Errors.createInvalid(
          "A condition must be BOOLEAN, got " + requireValue(condition).type());
    }
    return createCast(condition, DataType.BOOLEAN);
  }

  static List<SqlNode> listRowFields(SqlNode node) {
    return node.getKind() == SqlKind.ROW ? ((SqlCall) node).getOperandList() : List.of(node);
  }

  /** A chain of thousands of ANDs or ORs is a left-deep tree, so it is walked without recursion. */
  static List<SqlNode> flattenOperands(SqlCall call) {
    if (!call.isA(Set.of(SqlKind.AND, SqlKind.OR))) {
      return call.getOperandList();
    }
    Deque<SqlNode> operands = new ArrayDeque<>(call.getOperandList());
    while (operands.getFirst().getKind() == call.getKind()) {
      ((SqlCall) operands.removeFirst()).getOperandList().reversed().forEach(operands::addFirst);
    }
    return List.copyOf(operands);
  }

  private List<Expression> bindOperands(SqlCall call) {
    return Lists.map(call.getOperandList(), binder::bindOperand);
  }

  private Expression bindArithmetic(ScalarFunction function, SqlCall call) {
    return bindNumbers(call, (left, right) -> Arithmetic.createOperation(function, left, right));
  }

  /** Binds a function that types its operands like an operator, or returns null for another one. */
  @Nullable Expression bindArithmeticFunction(SqlCall call) {
    String name = FunctionCalls.getName(call);
    return switch (name) {
      case "mod" -> bindArithmetic(ScalarFunction.MODULO, call);
      case "pmod" -> bindNumbers(call, Arithmetic::createPositiveModulo);
      case "try_mod", "try_divide" ->
          bindNumbers(
              call,
              (left, right) ->
                  Arithmetic.createNullOnZeroDivisor(
                      name.equals("try_mod") ? ScalarFunction.MODULO : ScalarFunction.DIVIDE,
                      left,
                      right));
      case "try_add", "try_subtract", "try_multiply" -> {
        ScalarFunction function =
            ScalarFunction.valueOf(name.substring("try_".length()).toUpperCase(Locale.ROOT));
        yield bindNumbers(
            call, (left, right) -> Arithmetic.createNullOnOverflow(function, left, right));
      }
      default -> null;
    };
  }

  private Expression bindNumbers(SqlCall call, BinaryOperator<Expression> operation) {
    List<Expression> values = bindOperands(call);
    Errors.checkArgumentCount(FunctionCalls.getName(call), values, 2, 2);
    IntFunction<Expression> getOperand =
        index ->
            isWrittenLiteral(call.operand(index))
                ? Arithmetic.narrowLiteral(values.get(index), values.get(1 - index))
                : values.get(index);
    return operation.apply(getOperand.apply(0), getOperand.apply(1));
  }

  private boolean isWrittenLiteral(SqlNode node) {
    return node instanceof SqlCall call
        ? binder.environment.source().findConstant(call) != null
            || (call.getKind() == SqlKind.MINUS_PREFIX && isWrittenLiteral(call.operand(0)))
        : node instanceof SqlLiteral;
  }

  private Expression bindPatternMatch(SqlCall call) {
    SqlLikeOperator like = (SqlLikeOperator) call.getOperator();
    if (call.getKind() == SqlKind.RLIKE) {
      return negateIf(like.isNegated(), RegexLookarounds.createMatch(bindOperands(call)));
    }
    ScalarFunction function = like.isCaseSensitive() ? ScalarFunction.LIKE : ScalarFunction.ILIKE;
    boolean matchesAll = isMarker(call.operand(1), "$all");
    if (!matchesAll && !isMarker(call.operand(1), "$any")) {
      return negateIf(like.isNegated(), createCall(function, bindOperands(call)));
    }
    Expression value = binder.bindOperand(call.operand(0));
    return createCall(
        matchesAll ? ScalarFunction.AND : ScalarFunction.OR,
        Lists.map(
            bindOperands(call.operand(1)),
            pattern -> negateIf(like.isNegated(), createCall(function, value, pattern))));
  }

  private static List<SqlNode> requireList(SqlNode node) {
    if (!(node instanceof SqlNodeList list)) {
      throw Errors.createInvalid("IN needs a list or a subquery");
    }
    if (list.size() > MAX_LIST_SIZE) {
      throw new WillowException(
          ErrorCode.LIMIT_EXCEEDED,
          "An IN list has more than " + MAX_LIST_SIZE + " items; join a table instead");
    }
    return list;
  }

  private Expression bindCase(SqlCase call) {
    return createCase(
        Lists.map(
            call.getWhenOperands(), condition -> requireBoolean(binder.bindOperand(condition))),
        Lists.map(
            Lists.concat(call.getThenOperands(), List.of(requireNonNull(call.getElseOperand()))),
            binder::bindOperand));
  }

  /** The last of {@code results} applies if no condition holds. */
  static Expression createCase(List<Expression> conditions, List<Expression> results) {
    DataType type = Expressions.findCommonType(results);
    List<Expression> arguments = new ArrayList<>();
    for (int index = 0; index < conditions.size(); index++) {
      arguments.add(conditions.get(index));
      arguments.add(createCast(results.get(index), type));
    }
    arguments.add(createCast(results.getLast(), type));
    return new Call(ScalarFunction.CASE, arguments, type);
  }
}
