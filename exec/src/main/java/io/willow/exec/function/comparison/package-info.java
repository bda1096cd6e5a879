/** Comparison and {@code IN} predicates. */
package io.willow.exec.function.comparison;
