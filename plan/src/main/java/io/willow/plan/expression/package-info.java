/** Typed expressions and their analyses. */
package io.willow.plan.expression;
