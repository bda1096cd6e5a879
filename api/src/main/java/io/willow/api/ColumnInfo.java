package io.willow.api;

/** A column with its SQL type name, such as {@code DECIMAL(12,2)}. */
public record ColumnInfo(String name, String type) {}
