package io.willow.sql.parser;

import io.willow.sql.session.Session;
import io.willow.sql.session.ViewColumns;
import io.willow.sql.syntax.Statement;
import org.jspecify.annotations.Nullable;

/** The statement of a job, with the session that the statements before it have set up. */
public record ParsedStatement(Statement statement, Session session) {
  /**
   * Returns the key under which the job must log its target's schema for the temporary views of
   * later jobs, or null.
   */
  public @Nullable String findFormerSchemaKey() {
    return session.findReplacement(statement) instanceof ViewColumns.Replacement replacement
        ? replacement.schemaKey()
        : null;
  }
}
