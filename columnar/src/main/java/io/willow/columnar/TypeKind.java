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
  /** A local date and time, in microseconds since 1970-01-01 00:00. */
  TIMESTAMP_NTZ,
  /** An instant, in microseconds since 1970-01-01 00:00 UTC. Its text is in the session's zone. */
  TIMESTAMP,
  /** A number of months. */
  INTERVAL_YEAR_MONTH,
  /** A number of microseconds. */
  INTERVAL_DAY_TIME,
  ARRAY,
  STRUCT,
  MAP,
  /** A column type of a file that is not supported. A scan of such a column is refused. */
  UNREADABLE
}
