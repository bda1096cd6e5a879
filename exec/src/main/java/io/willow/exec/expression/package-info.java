/**
 * Vectorized expression evaluation. An expression is normalized, then compiled to a tree of nodes
 * that each process a whole batch. Conditional operators narrow the batch's selection, so an
 * operand is computed, and can fail, only for the rows that need it.
 *
 * <p>Evaluators belong to one task. They allocate in its scratch arena, which the caller releases
 * after each batch.
 */
package io.willow.exec.expression;
