/** The signatures of the built-in functions, and type coercion. */
package io.willow.plan.function;
