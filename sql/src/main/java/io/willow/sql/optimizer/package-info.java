/**
 * Size estimates and the rewrites of the logical plan. Estimates choose among plans with equal
 * results.
 */
package io.willow.sql.optimizer;
