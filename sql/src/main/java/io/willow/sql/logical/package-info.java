/**
 * The logical plan, and the rewrites that express subqueries, grouping sets and DISTINCT through
 * its nodes.
 */
package io.willow.sql.logical;
