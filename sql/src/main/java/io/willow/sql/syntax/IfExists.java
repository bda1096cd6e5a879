package io.willow.sql.syntax;

/** What CREATE does if its target exists. */
public enum IfExists {
  FAIL,
  REPLACE,
  KEEP
}
