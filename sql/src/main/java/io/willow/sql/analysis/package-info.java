/** Derives the read and write sets of statements, by which their jobs are ordered. */
package io.willow.sql.analysis;
