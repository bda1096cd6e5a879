package io.willow.columnar;

/** A SQL type without its parameters. */
public enum TypeKind {
  BOOLEAN,
  TINYINT,
  SMALLINT,
  INTEGER,
  BIGINT,
  FLOAT,
  DOUBLE,
  DECIMAL,
  VARCHAR,
  BINARY,
  DATE,
  /** Microsecond precision. The session time zone is UTC, so instants and local times coincide. */
  TIMESTAMP,
  ARRAY,
  STRUCT,
  MAP
}
