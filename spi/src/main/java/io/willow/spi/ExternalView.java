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
 */
public record ExternalView(
    String query,
    String database,
    Map<String, String> settings,
    List<String> queryColumns,
    Schema schema) {}
