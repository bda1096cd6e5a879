package io.willow.sql.syntax;

/** The operators of an {@link ExpressionNode.Operation}. */
public enum Operator {
  AND,
  OR,
  NOT,
  IS_NULL,
  IS_NOT_NULL,
  IS_TRUE,
  IS_FALSE,
  EQUAL,
  NOT_EQUAL,
  LESS_THAN,
  LESS_THAN_OR_EQUAL,
  GREATER_THAN,
  GREATER_THAN_OR_EQUAL,
  IS_DISTINCT_FROM,
  IS_NOT_DISTINCT_FROM,
  BETWEEN,
  /** The value, then the items of the list. */
  IN,
  /** The value, the pattern and optionally the escape character. */
  LIKE,
  ILIKE,
  RLIKE,
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  MODULO,
  INTEGER_DIVIDE,
  CONCAT,
  NEGATE,
  UNARY_PLUS,
  BITWISE_NOT,
  BITWISE_AND,
  BITWISE_OR,
  BITWISE_XOR,
  SHIFT_LEFT,
  SHIFT_RIGHT,
  SHIFT_RIGHT_UNSIGNED,
  SUBSCRIPT
}
