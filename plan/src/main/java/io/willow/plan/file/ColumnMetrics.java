package io.willow.plan.file;

import org.jspecify.annotations.Nullable;

/**
 * The statistics of a primitive column, outside arrays and maps, in a written file. A bound is a
 * Long (integers, booleans, days, microseconds), a BigDecimal or a byte array, and null if unknown.
 */
public record ColumnMetrics(
    int fieldId, long sizeBytes, long nullCount, @Nullable Object min, @Nullable Object max) {}
