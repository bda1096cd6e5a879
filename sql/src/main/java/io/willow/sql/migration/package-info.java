/**
 * Rewrites the views and jobs of earlier semantics versions to current SQL. No other package knows
 * those versions' rules. docs/stored-formats.md lists them.
 */
package io.willow.sql.migration;
