package io.willow.client.jdbc;

import java.math.BigDecimal;
import java.sql.Timestamp;
import java.sql.Types;
import java.util.Base64;
import java.util.function.Function;

/** Maps Willow's types to JDBC's, and parses a value's text into the matching Java object. */
enum JdbcType {
  BOOLEAN(Types.BOOLEAN, 1, Boolean.class, Boolean::valueOf),
  TINYINT(Types.TINYINT, 3, Integer.class, Integer::valueOf),
  SMALLINT(Types.SMALLINT, 5, Integer.class, Integer::valueOf),
  INTEGER(Types.INTEGER, 10, Integer.class, Integer::valueOf),
  BIGINT(Types.BIGINT, 19, Long.class, Long::valueOf),
  FLOAT(Types.REAL, 9, Float.class, Float::valueOf),
  DOUBLE(Types.DOUBLE, 17, Double.class, Double::valueOf),
  DECIMAL(Types.DECIMAL, 38, BigDecimal.class, BigDecimal::new),
  VARCHAR(Types.VARCHAR, 8 << 20, String.class, text -> text),
  BINARY(Types.VARBINARY, 8 << 20, byte[].class, Base64.getDecoder()::decode),
  DATE(Types.DATE, 10, java.sql.Date.class, java.sql.Date::valueOf),
  TIMESTAMP(Types.TIMESTAMP, 26, Timestamp.class, Timestamp::valueOf),
  TIMESTAMP_NTZ(Types.TIMESTAMP, 26, Timestamp.class, Timestamp::valueOf),
  /** Arrays, structs and maps, as JSON text. */
  OTHER(Types.OTHER, 0, String.class, text -> text);

  final int code;
  final int maxPrecision;
  final Class<?> javaClass;
  final Function<String, Object> parser;

  JdbcType(int code, int maxPrecision, Class<?> javaClass, Function<String, Object> parser) {
    this.code = code;
    this.maxPrecision = maxPrecision;
    this.javaClass = javaClass;
    this.parser = parser;
  }
}
