package io.willow.sql.parser;

/**
 * A statement and the session that it was parsed in.
 *
 * @param session an empty query, from which {@link ParsedQuery#withRoot} derives others
 */
public record ParsedStatement(Statement statement, ParsedQuery session) {}
