package io.willow.sql.parser;

import org.jspecify.annotations.Nullable;

/**
 * A statement with its session.
 *
 * @param session a query without rows, in the statement's text and session
 * @param formerSchemaKey if not null, the job must log its target's schema under this key, for the
 *     temporary views of later jobs
 */
public record ParsedStatement(
    Statement statement, ParsedQuery session, @Nullable String formerSchemaKey) {}
