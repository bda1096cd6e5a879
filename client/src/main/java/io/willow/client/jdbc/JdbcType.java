package io.willow.client.jdbc;

import java.math.BigDecimal;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDateTime;

/** Maps Willow's types to JDBC's, and to the class that {@code getObject} returns. */
enum JdbcType {
  BOOLEAN(Types.BOOLEAN, 1, Boolean.class),
  TINYINT(Types.TINYINT, 3, Integer.class),
  SMALLINT(Types.SMALLINT, 5, Integer.class),
  INTEGER(Types.INTEGER, 10, Integer.class),
  BIGINT(Types.BIGINT, 19, Long.class),
  FLOAT(Types.REAL, 9, Float.class),
  DOUBLE(Types.DOUBLE, 17, Double.class),
  DECIMAL(Types.DECIMAL, 38, BigDecimal.class),
  VARCHAR(Types.VARCHAR, 8 << 20, String.class),
  BINARY(Types.VARBINARY, 8 << 20, byte[].class),
  DATE(Types.DATE, 10, java.sql.Date.class),
  TIMESTAMP(Types.TIMESTAMP, 26, Timestamp.class),
  /** A Timestamp cannot hold the local times that the JVM's zone skips. */
  TIMESTAMP_NTZ(Types.TIMESTAMP, 26, LocalDateTime.class),
  /** Intervals as Spark prints them; arrays, structs and maps as JSON text. */
  OTHER(Types.OTHER, 0, String.class);

  final int code;
  final int maxPrecision;
  final Class<?> javaClass;

  JdbcType(int code, int maxPrecision, Class<?> javaClass) {
    this.code = code;
    this.maxPrecision = maxPrecision;
    this.javaClass = javaClass;
  }
}
