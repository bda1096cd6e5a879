package io.willow.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lower-case names that a statement writes and reads.
 *
 * @param target null for a query
 * @param inputs the names in the statement's text, which may be views; the target of an INSERT is
 *     included only if the query reads it
 * @param newName the name that a renamed table gets
 */
public record StatementSummary(
    @Nullable String target,
    List<String> inputs,
    boolean isDrop,
    boolean createsView,
    @Nullable String newName) {
  /** The input of a statement that lists the catalog. No table can have this name. */
  public static final String CATALOG_LISTING = "$catalog";
}
