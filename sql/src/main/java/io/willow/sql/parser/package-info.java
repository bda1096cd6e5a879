/** Turns SQL text into the syntax tree. No other package uses Spark's grammar or ANTLR. */
package io.willow.sql.parser;
