package io.willow.tests.random;

/** A column reference or another typed expression, as SQL. */
record Column(String sql, ValueType type) {}
