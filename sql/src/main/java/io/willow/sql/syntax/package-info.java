/**
 * The syntax tree of a statement, which the parser builds and the binder reads. Maps that have
 * nodes as keys compare them by identity, since the hash code of a record visits its whole subtree.
 */
package io.willow.sql.syntax;
