/** Turns a logical plan into stages: operators, exchanges and column pruning. */
package io.willow.sql.physical;
