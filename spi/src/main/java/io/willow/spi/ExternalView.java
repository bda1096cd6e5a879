package io.willow.spi;

import io.willow.columnar.Schema;
import java.util.List;
import java.util.Map;

/**
 * A view as Spark stores it.
 *
 * @param database the resolved qualifier of the names in {@code query} that have none
 * @param settings the Spark settings under which the view was created
 * @param queryColumns the name in {@code query} of each column of {@code schema}; empty if they are
 *     matched by position
 * @param stringTypes the CHAR and VARCHAR types of a new view, by column name
 * @param bindsSchema whether a column of {@code query} may only be widened to its type in {@code
 *     schema}
 */
public record ExternalView(
    String query,
    String database,
    Map<String, String> settings,
    List<String> queryColumns,
    Schema schema,
    Map<String, String> stringTypes,
    boolean bindsSchema) {}
