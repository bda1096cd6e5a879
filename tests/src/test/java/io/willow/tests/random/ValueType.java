package io.willow.tests.random;

/** The type families that the generator distinguishes. */
enum ValueType {
  BOOLEAN,
  INTEGER,
  DECIMAL,
  /** Small multiples of 1/8, whose sums are exact in any order. */
  DOUBLE,
  STRING,
  DATE,
  TIMESTAMP
}
