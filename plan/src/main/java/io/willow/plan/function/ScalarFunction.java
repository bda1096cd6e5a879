package io.willow.plan.function;

import static java.util.stream.Collectors.joining;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.EvaluationMode;
import io.willow.plan.function.Signature.Binding;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The table of scalar functions: SQL names, then {@link Signature}s. docs/functions.md describes
 * their behavior, which is that of Spark SQL in ANSI mode and UTC unless an {@link EvaluationMode}
 * applies.
 *
 * <p>A function without SQL names implements syntax. A function without signatures takes its result
 * type from the call. The evaluator casts arguments to the bound parameter types, and the result to
 * the type of the call.
 */
public enum ScalarFunction {
  // Logic and conditionals.
  AND("", "BOOLEAN... -> BOOLEAN"),
  OR("", "BOOLEAN... -> BOOLEAN"),
  NOT("", "BOOLEAN -> BOOLEAN"),
  /** Takes condition and result pairs, then an optional ELSE result. */
  CASE(""),
  COALESCE("coalesce nvl ifnull", "T... -> T"),
  IF("if iff", "BOOLEAN, T, T -> T"),
  NVL2("nvl2", "K, T, T -> T"),
  NULLIF("nullif", "T, K -> T"),
  GREATEST("greatest", "T... -> T"),
  LEAST("least", "T... -> T"),
  RAISE_ERROR("raise_error", "VARCHAR -> VARCHAR"),

  // Predicates.
  IS_NULL("isnull", "T -> BOOLEAN"),
  IS_NOT_NULL("isnotnull", "T -> BOOLEAN"),
  IS_TRUE("", "BOOLEAN -> BOOLEAN"),
  IS_FALSE("", "BOOLEAN -> BOOLEAN"),
  EQUAL("", "T, T -> BOOLEAN"),
  NOT_EQUAL("", "T, T -> BOOLEAN"),
  LESS_THAN("", "T, T -> BOOLEAN"),
  LESS_THAN_OR_EQUAL("", "T, T -> BOOLEAN"),
  GREATER_THAN("", "T, T -> BOOLEAN"),
  GREATER_THAN_OR_EQUAL("", "T, T -> BOOLEAN"),
  IS_DISTINCT_FROM("", "T, T -> BOOLEAN"),
  IS_NOT_DISTINCT_FROM("equal_null", "T, T -> BOOLEAN"),
  /** Takes the value, then the list. */
  IN("", "T, T... -> BOOLEAN"),
  /** Takes the value, the pattern and the escape character, which defaults to a backslash. */
  LIKE("", "VARCHAR, VARCHAR, VARCHAR? -> BOOLEAN"),
  ILIKE("", "VARCHAR, VARCHAR, VARCHAR? -> BOOLEAN"),

  /** A call with its {@link EvaluationMode}. */
  CONFIGURED(""),
  /** See {@link UserFunction}. It has no kernel. */
  USER_FUNCTION(""),

  // Casts to the type of the call.
  CAST(""),
  TRY_CAST(""),
  /** Keeps the bytes of a value, such as the microseconds of an interval, under another type. */
  REINTERPRET(""),

  // Arithmetic in the type of the call. Decimal operands keep their own precision and scale,
  // and the factor or divisor of an interval keeps its type.
  ADD(""),
  SUBTRACT(""),
  MULTIPLY(""),
  /** Truncates if the type of the call is an integer type. */
  DIVIDE(""),

  MODULO(""),
  NEGATE("negative", "N -> N"),
  /** Takes a number and an optional digit count; rounds half away from zero. */
  ROUND(""),
  /** Like ROUND, but rounds half to even. */
  BROUND(""),
  /** Like ROUND, but rounds toward zero. */
  TRUNCATE(""),
  /** Like ROUND, but rounds down. */
  FLOOR(""),
  /** Like ROUND, but rounds up. */
  CEIL(""),

  // Math.
  ABS("abs", "N -> N"),
  PMOD("pmod", "N, N -> N"),
  SIGN("sign signum", "DOUBLE -> DOUBLE"),
  SQRT("sqrt", "DOUBLE -> DOUBLE"),
  CBRT("cbrt", "DOUBLE -> DOUBLE"),
  EXP("exp", "DOUBLE -> DOUBLE"),
  EXPM1("expm1", "DOUBLE -> DOUBLE"),
  LN("ln", "DOUBLE -> DOUBLE"),
  LOG("log", "DOUBLE, DOUBLE? -> DOUBLE"),
  LOG2("log2", "DOUBLE -> DOUBLE"),
  LOG10("log10", "DOUBLE -> DOUBLE"),
  LOG1P("log1p", "DOUBLE -> DOUBLE"),
  POWER("power pow", "DOUBLE, DOUBLE -> DOUBLE"),
  SIN("sin", "DOUBLE -> DOUBLE"),
  COS("cos", "DOUBLE -> DOUBLE"),
  TAN("tan", "DOUBLE -> DOUBLE"),
  COT("cot", "DOUBLE -> DOUBLE"),
  ASIN("asin", "DOUBLE -> DOUBLE"),
  ACOS("acos", "DOUBLE -> DOUBLE"),
  ATAN("atan", "DOUBLE -> DOUBLE"),
  ATAN2("atan2", "DOUBLE, DOUBLE -> DOUBLE"),
  SINH("sinh", "DOUBLE -> DOUBLE"),
  COSH("cosh", "DOUBLE -> DOUBLE"),
  TANH("tanh", "DOUBLE -> DOUBLE"),
  HYPOT("hypot", "DOUBLE, DOUBLE -> DOUBLE"),
  DEGREES("degrees", "DOUBLE -> DOUBLE"),
  RADIANS("radians", "DOUBLE -> DOUBLE"),
  RINT("rint", "DOUBLE -> DOUBLE"),
  PI("pi", " -> DOUBLE"),
  IS_NAN("isnan", "DOUBLE -> BOOLEAN"),
  NANVL("nanvl", "DOUBLE, DOUBLE -> DOUBLE", "FLOAT, FLOAT -> FLOAT"),
  WIDTH_BUCKET("width_bucket", "DOUBLE, DOUBLE, DOUBLE, BIGINT -> BIGINT"),
  BITWISE_AND("bitand", "I, I -> I"),
  BITWISE_OR("bitor", "I, I -> I"),
  BITWISE_XOR("bitxor", "I, I -> I"),
  BITWISE_NOT("bitnot", "I -> I"),
  BIT_COUNT("bit_count", "BIGINT -> INTEGER"),
  SHIFT_LEFT("shiftleft", "INTEGER, INTEGER -> INTEGER", "BIGINT, INTEGER -> BIGINT"),
  SHIFT_RIGHT("shiftright", "INTEGER, INTEGER -> INTEGER", "BIGINT, INTEGER -> BIGINT"),
  SHIFT_RIGHT_UNSIGNED(
      "shiftrightunsigned", "INTEGER, INTEGER -> INTEGER", "BIGINT, INTEGER -> BIGINT"),

  // Strings.
  LENGTH("length char_length character_length len", "VARCHAR -> INTEGER", "BINARY -> INTEGER"),
  OCTET_LENGTH("octet_length", "VARCHAR -> INTEGER", "BINARY -> INTEGER"),
  UPPER("upper ucase", "VARCHAR -> VARCHAR"),
  LOWER("lower lcase", "VARCHAR -> VARCHAR"),
  INITCAP("initcap", "VARCHAR -> VARCHAR"),
  CONCAT("concat", "VARCHAR... -> VARCHAR", "BINARY... -> BINARY", "ARRAY<T>... -> ARRAY<T>"),
  /** Takes the separator, then strings and arrays of strings. */
  CONCAT_WS("concat_ws", "VARCHAR, ANY?... -> VARCHAR"),
  SUBSTRING(
      "substring substr",
      "VARCHAR, INTEGER, INTEGER? -> VARCHAR",
      "BINARY, INTEGER, INTEGER? -> BINARY"),
  SUBSTRING_INDEX("substring_index", "VARCHAR, VARCHAR, INTEGER -> VARCHAR"),
  LEFT("left", "VARCHAR, INTEGER -> VARCHAR"),
  RIGHT("right", "VARCHAR, INTEGER -> VARCHAR"),
  /** Takes the string, then the characters to remove, which default to a space. */
  TRIM("btrim", "VARCHAR, VARCHAR? -> VARCHAR"),
  /** As in Spark, LTRIM and RTRIM take the characters first if there are two arguments. */
  LTRIM("ltrim", "VARCHAR, VARCHAR? -> VARCHAR"),
  RTRIM("rtrim", "VARCHAR, VARCHAR? -> VARCHAR"),
  LPAD("lpad", "VARCHAR, INTEGER, VARCHAR? -> VARCHAR"),
  RPAD("rpad", "VARCHAR, INTEGER, VARCHAR? -> VARCHAR"),
  /** Takes the substring, the string and an optional start position. */
  POSITION("locate", "VARCHAR, VARCHAR, INTEGER? -> INTEGER"),
  INSTR("instr strpos", "VARCHAR, VARCHAR -> INTEGER"),
  STARTS_WITH("startswith starts_with", "VARCHAR, VARCHAR -> BOOLEAN"),
  ENDS_WITH("endswith ends_with", "VARCHAR, VARCHAR -> BOOLEAN"),
  CONTAINS("contains", "VARCHAR, VARCHAR -> BOOLEAN"),
  REPLACE("replace", "VARCHAR, VARCHAR, VARCHAR? -> VARCHAR"),
  /** Takes the string, the replacement, the position and an optional length. */
  OVERLAY("", "VARCHAR, VARCHAR, INTEGER, INTEGER? -> VARCHAR"),
  TRANSLATE("translate", "VARCHAR, VARCHAR, VARCHAR -> VARCHAR"),
  REPEAT("repeat", "VARCHAR, INTEGER -> VARCHAR"),
  SPACE("space", "INTEGER -> VARCHAR"),
  REVERSE("reverse", "VARCHAR -> VARCHAR", "ARRAY<T> -> ARRAY<T>"),
  SPLIT_PART("split_part", "VARCHAR, VARCHAR, INTEGER -> VARCHAR"),
  ASCII("ascii", "VARCHAR -> INTEGER"),
  CHR("chr char", "BIGINT -> VARCHAR"),
  SOUNDEX("soundex", "VARCHAR -> VARCHAR"),
  LEVENSHTEIN("levenshtein", "VARCHAR, VARCHAR -> INTEGER"),
  FORMAT_STRING("format_string printf", "VARCHAR, ANY?... -> VARCHAR"),
  FORMAT_NUMBER("format_number", "N, INTEGER -> VARCHAR", "N, VARCHAR -> VARCHAR"),
  /** Takes a string and a {@link NumberPattern}, which gives the type of the call. */
  TO_NUMBER(""),
  /** Takes a decimal and a {@link NumberPattern}. */
  NUMBER_TO_CHAR(""),
  /** Takes a CSV record and its separator, which is not empty. */
  SPLIT_CSV(""),
  /** Takes a field and the separator. */
  QUOTE_CSV("", "VARCHAR, VARCHAR -> VARCHAR"),
  MAKE_VALID_UTF8("make_valid_utf8", "VARCHAR -> VARCHAR"),
  PARSE_URL("parse_url", "VARCHAR, VARCHAR, VARCHAR? -> VARCHAR"),

  URL_ENCODE("url_encode", "VARCHAR -> VARCHAR"),
  URL_DECODE("url_decode", "VARCHAR -> VARCHAR"),
  /** Takes the constant names of a class and one of {@link JavaMethods}, then its arguments. */
  REFLECT("reflect java_method"),
  TRY_REFLECT("try_reflect"),

  // Regular expressions.
  REGEXP_LIKE("regexp_like regexp rlike", "VARCHAR, VARCHAR -> BOOLEAN"),
  REGEXP_EXTRACT("regexp_extract", "VARCHAR, VARCHAR, INTEGER? -> VARCHAR"),
  REGEXP_EXTRACT_ALL("regexp_extract_all", "VARCHAR, VARCHAR, INTEGER? -> ARRAY<VARCHAR>"),
  REGEXP_REPLACE("regexp_replace", "VARCHAR, VARCHAR, VARCHAR, INTEGER? -> VARCHAR"),
  REGEXP_COUNT("regexp_count", "VARCHAR, VARCHAR -> INTEGER"),
  REGEXP_INSTR("regexp_instr", "VARCHAR, VARCHAR -> INTEGER"),
  REGEXP_SUBSTR("regexp_substr", "VARCHAR, VARCHAR -> VARCHAR"),
  SPLIT("split", "VARCHAR, VARCHAR, INTEGER? -> ARRAY<VARCHAR>"),
  STR_TO_MAP("str_to_map", "VARCHAR, VARCHAR?, VARCHAR? -> MAP<VARCHAR,VARCHAR>"),

  // Hashes and encodings.
  MD5("md5", "BINARY -> VARCHAR"),
  SHA1("sha1 sha", "BINARY -> VARCHAR"),
  SHA2("sha2", "BINARY, INTEGER -> VARCHAR"),
  CRC32("crc32", "BINARY -> BIGINT"),
  MURMUR3("hash", "ANY... -> INTEGER"),
  XXHASH64("xxhash64", "ANY... -> BIGINT"),
  /** Takes a hash and the index bits of HyperLogLog; gives 64 times its register plus its rank. */
  REGISTER_ENTRY("", "BIGINT, INTEGER -> INTEGER"),
  /** Takes the distinct register entries of a group, and the index bits. */
  ESTIMATE_CARDINALITY("", "ARRAY<INTEGER>, INTEGER -> BIGINT"),
  /**
   * Applies a partition transform of Iceberg. Takes the value, the transform's name and its width.
   */
  PARTITION_TRANSFORM(""),
  /** Derives a number in [0, 1) from a hash of the arguments. */
  SEEDED_RANDOM("", "ANY... -> DOUBLE"),
  SEEDED_UUID("", "ANY... -> VARCHAR"),
  HEX("hex", "BINARY -> VARCHAR", "BIGINT -> VARCHAR"),
  CONV("conv", "VARCHAR, INTEGER, INTEGER -> VARCHAR"),
  ENCODE("encode", "VARCHAR, VARCHAR -> BINARY"),
  DECODE("decode", "BINARY, VARCHAR -> VARCHAR"),
  /**
   * Takes the input, the key, the mode, the padding, the initialization vector and the
   * authenticated data.
   */
  AES_ENCRYPT("", "BINARY, BINARY, VARCHAR, VARCHAR, BINARY, BINARY -> BINARY"),
  /** Like AES_ENCRYPT, but the vector is the start of the input. */
  AES_DECRYPT("", "BINARY, BINARY, VARCHAR, VARCHAR, BINARY -> BINARY"),
  UNHEX("unhex", "VARCHAR -> BINARY"),
  BASE64("base64", "BINARY -> VARCHAR"),
  UNBASE64("unbase64", "VARCHAR -> BINARY"),

  // Dates and times. A unit or field argument is a constant such as 'HOUR', in any letter case.

  YEAR("year", "DATE -> INTEGER"),
  QUARTER("quarter", "DATE -> INTEGER"),
  MONTH("month", "DATE -> INTEGER"),
  WEEK_OF_YEAR("weekofyear", "DATE -> INTEGER"),
  YEAR_OF_WEEK("", "DATE -> INTEGER"),
  DAY("day dayofmonth", "DATE -> INTEGER"),
  DAY_OF_WEEK("dayofweek", "DATE -> INTEGER"),
  WEEKDAY("weekday", "DATE -> INTEGER"),
  DAY_OF_YEAR("dayofyear", "DATE -> INTEGER"),
  HOUR("hour", "TIMESTAMP -> INTEGER", "TIMESTAMP_NTZ -> INTEGER"),
  MINUTE("minute", "TIMESTAMP -> INTEGER", "TIMESTAMP_NTZ -> INTEGER"),
  SECOND("second", "TIMESTAMP -> INTEGER", "TIMESTAMP_NTZ -> INTEGER"),
  /** Takes the unit, then the value. */
  DATE_TRUNC("date_trunc", "VARCHAR, TIMESTAMP -> TIMESTAMP"),
  TRUNC("trunc", "DATE, VARCHAR -> DATE"),
  DATE_ADD("date_add", "DATE, INTEGER -> DATE"),
  DATE_SUB("date_sub", "DATE, INTEGER -> DATE"),
  ADD_MONTHS("add_months", "DATE, INTEGER -> DATE"),
  /** Takes the unit (such as 'MICROSECOND' or 'MONTH'), the count and the timestamp. */
  TIMESTAMP_ADD(
      "",
      "VARCHAR, BIGINT, TIMESTAMP -> TIMESTAMP",
      "VARCHAR, BIGINT, TIMESTAMP_NTZ -> TIMESTAMP_NTZ"),
  /** Takes the unit, the start and the end; counts whole units. */
  TIMESTAMP_DIFF("", "VARCHAR, TIMESTAMP, TIMESTAMP -> BIGINT"),
  /** Takes the end, then the start. */
  DATE_DIFF("datediff date_diff", "DATE, DATE -> INTEGER"),
  MONTHS_BETWEEN("months_between", "TIMESTAMP, TIMESTAMP, BOOLEAN? -> DOUBLE"),
  LAST_DAY("last_day", "DATE -> DATE"),
  NEXT_DAY("next_day", "DATE, VARCHAR -> DATE"),
  MAKE_DATE("make_date", "INTEGER, INTEGER, INTEGER -> DATE"),
  MAKE_TIMESTAMP(
      "",
      "INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE, VARCHAR -> TIMESTAMP",
      "INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE -> TIMESTAMP_NTZ"),
  DATE_FORMAT("date_format", "TIMESTAMP, VARCHAR -> VARCHAR"),
  TO_DATE("", "VARCHAR, VARCHAR -> DATE"),
  TO_TIMESTAMP("", "VARCHAR, VARCHAR -> TIMESTAMP"),
  TO_TIMESTAMP_NTZ("", "VARCHAR, VARCHAR -> TIMESTAMP_NTZ"),
  UNIX_MILLIS("unix_millis", "TIMESTAMP -> BIGINT"),
  UNIX_MICROS("unix_micros", "TIMESTAMP -> BIGINT"),
  UNIX_DATE("unix_date", "DATE -> INTEGER"),
  FROM_UNIXTIME("from_unixtime", "BIGINT, VARCHAR? -> VARCHAR"),
  TIMESTAMP_SECONDS("timestamp_seconds", "N -> TIMESTAMP"),
  TIMESTAMP_MILLIS("timestamp_millis", "BIGINT -> TIMESTAMP"),
  TIMESTAMP_MICROS("timestamp_micros", "BIGINT -> TIMESTAMP"),
  DATE_FROM_UNIX_DATE("date_from_unix_date", "INTEGER -> DATE"),
  FROM_UTC_TIMESTAMP("from_utc_timestamp", "TIMESTAMP, VARCHAR -> TIMESTAMP"),
  TO_UTC_TIMESTAMP("to_utc_timestamp", "TIMESTAMP, VARCHAR -> TIMESTAMP"),

  // JSON.
  GET_JSON_OBJECT("get_json_object json_extract_string", "VARCHAR, VARCHAR -> VARCHAR"),
  JSON_ARRAY_LENGTH("json_array_length", "VARCHAR -> INTEGER"),
  JSON_OBJECT_KEYS("json_object_keys", "VARCHAR -> ARRAY<VARCHAR>"),
  /**
   * Parses a string as the nested type of the call. Except for {@code json_tuple}, it also takes
   * the patterns of DATE, TIMESTAMP and TIMESTAMP_NTZ, which are empty for the defaults, a list
   * such as {@code allowComments=true}, and whether an error fails the job.
   */
  FROM_JSON(""),
  /** Takes the value, the same patterns, and whether to omit NULL fields. */
  TO_JSON(""),
  /** Encodes a result row as a JSON array on one line. */
  JSON_ROW("", "ANY?... -> VARCHAR"),

  // XML. Each takes a document and an XPath expression.
  XPATH("xpath", "VARCHAR, VARCHAR -> ARRAY<VARCHAR>"),
  XPATH_STRING("xpath_string", "VARCHAR, VARCHAR -> VARCHAR"),
  XPATH_BOOLEAN("xpath_boolean", "VARCHAR, VARCHAR -> BOOLEAN"),
  XPATH_NUMBER("xpath_number xpath_double", "VARCHAR, VARCHAR -> DOUBLE"),

  // Structs, arrays and maps.
  /** Takes the fields of the call's struct type. */
  MAKE_STRUCT(""),
  /** Takes a struct and a constant zero-based field index. */
  GET_FIELD(""),
  MAKE_ARRAY("array", "T?... -> ARRAY<T>"),
  /** Takes alternating keys and values of the call's map type. */
  MAKE_MAP(""),
  /** Replaces each -0.0 in a nested value by 0.0, so that equal values have equal bytes. */
  NORMALIZE_ZEROS("", "T -> T"),
  /** The {@code []} operator. An array index is zero-based. */
  SUBSCRIPT("", "ARRAY<T>, INTEGER -> T", "MAP<K,V>, K -> V"),
  ELEMENT_AT("element_at", "ARRAY<T>, INTEGER -> T", "MAP<K,V>, K -> V"),
  TRY_ELEMENT_AT("try_element_at", "ARRAY<T>, INTEGER -> T", "MAP<K,V>, K -> V"),
  GET("get", "ARRAY<T>, INTEGER -> T"),
  SIZE("size cardinality array_size", "ARRAY<T> -> INTEGER", "MAP<K,V> -> INTEGER"),
  ARRAY_CONTAINS("array_contains", "ARRAY<T>, T -> BOOLEAN"),
  ARRAY_POSITION("array_position", "ARRAY<T>, T -> BIGINT"),
  ARRAY_MIN("array_min", "ARRAY<T> -> T"),
  ARRAY_MAX("array_max", "ARRAY<T> -> T"),
  ARRAY_JOIN("array_join", "ARRAY<VARCHAR>, VARCHAR, VARCHAR? -> VARCHAR"),
  ARRAY_APPEND("array_append", "ARRAY<T>, T -> ARRAY<T>"),
  ARRAY_REMOVE("array_remove", "ARRAY<T>, T -> ARRAY<T>"),
  ARRAY_COMPACT("array_compact", "ARRAY<T> -> ARRAY<T>"),
  ARRAY_DISTINCT("array_distinct", "ARRAY<T> -> ARRAY<T>"),
  ARRAY_UNION("array_union", "ARRAY<T>, ARRAY<T> -> ARRAY<T>"),
  ARRAY_INTERSECT("array_intersect", "ARRAY<T>, ARRAY<T> -> ARRAY<T>"),
  ARRAY_EXCEPT("array_except", "ARRAY<T>, ARRAY<T> -> ARRAY<T>"),
  ARRAYS_OVERLAP("arrays_overlap", "ARRAY<T>, ARRAY<T> -> BOOLEAN"),
  SORT_ARRAY("sort_array", "ARRAY<T>, BOOLEAN? -> ARRAY<T>"),
  ARRAY_SORT("array_sort", "ARRAY<T> -> ARRAY<T>"),
  SLICE("slice", "ARRAY<T>, INTEGER, INTEGER -> ARRAY<T>"),
  FLATTEN("flatten", "ARRAY<ARRAY<T>> -> ARRAY<T>"),
  SEQUENCE("sequence", "I, I, I? -> ARRAY<I>", "DATE, DATE -> ARRAY<DATE>"),
  /** Takes the start, the stop, and the months, days and microseconds of the step. */
  TIMESTAMP_SEQUENCE("", "TIMESTAMP, TIMESTAMP, BIGINT, BIGINT, BIGINT -> ARRAY<TIMESTAMP>"),
  ARRAY_REPEAT("array_repeat", "T, INTEGER -> ARRAY<T>"),
  /** Takes one array per field of the call's array of structs. */
  ARRAYS_ZIP(""),
  /** Keeps the elements or entries whose flag is true. */
  FILTER("", "ARRAY<T>, ARRAY<BOOLEAN> -> ARRAY<T>", "MAP<K,V>, ARRAY<BOOLEAN> -> MAP<K,V>"),
  /**
   * Takes an array and a LAMBDA of (position, element), or a map and one of (position, key, value).
   */
  TRANSFORM(""),
  /** Takes an array, the initial state and a LAMBDA of (state, element). */
  REDUCE(""),
  /** Takes LAMBDA_PARAMETERs, then the body. It occurs only as the last argument of a call. */
  LAMBDA(""),
  /** Takes a constant id, and refers to the innermost LAMBDA that declares an equal parameter. */
  LAMBDA_PARAMETER(""),
  MAP_KEYS("map_keys", "MAP<K,V> -> ARRAY<K>"),
  MAP_VALUES("map_values", "MAP<K,V> -> ARRAY<V>"),
  MAP_CONTAINS_KEY("map_contains_key", "MAP<K,V>, K -> BOOLEAN"),
  MAP_FROM_ARRAYS("map_from_arrays", "ARRAY<K>, ARRAY<V> -> MAP<K,V>"),
  /** Like MAP_FROM_ARRAYS, but a duplicate key keeps its first position and its last value. */
  MAP_OF_LAST_VALUES("", "ARRAY<K>, ARRAY<V> -> MAP<K,V>"),
  MAP_CONCAT("map_concat", "MAP<K,V>... -> MAP<K,V>");

  private final List<String> sqlNames;
  private final List<Signature> signatures;

  ScalarFunction(String sqlNames, String... signatures) {
    this.sqlNames = sqlNames.isEmpty() ? List.of() : List.of(sqlNames.split(" "));
    this.signatures = Arrays.stream(signatures).map(Signature::new).toList();
  }

  /** Returns the function that SQL calls {@code name}, in any letter case. */
  public static Optional<ScalarFunction> findBySqlName(String name) {
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    return Arrays.stream(values())
        .filter(value -> value.sqlNames.contains(lowerCaseName))
        .findAny();
  }

  /** Returns the lower-case names under which SQL calls this function. */
  public List<String> getSqlNames() {
    return sqlNames;
  }

  public List<Signature> getSignatures() {
    return signatures;
  }

  /** Returns the name to use in error messages. */
  public String displayName() {
    return sqlNames.isEmpty() ? name() : sqlNames.getFirst();
  }

  /**
   * Chooses the first signature among those with the cheapest implicit casts.
   *
   * @param argumentTypes with a null element for each untyped NULL literal
   * @throws WillowException if no signature accepts the arguments
   */
  public Binding bind(List<? extends @Nullable DataType> argumentTypes, boolean isAnsi) {
    Binding cheapest = null;
    for (Signature signature : signatures) {
      if (signature.bind(argumentTypes, isAnsi).orElse(null) instanceof Binding binding
          && (cheapest == null || binding.castCost() < cheapest.castCost())) {
        cheapest = binding;
      }
    }
    if (cheapest == null) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "Cannot call %s with argument types %s; expected %s"
              .formatted(
                  displayName(),
                  argumentTypes,
                  signatures.stream().map(Signature::toString).collect(joining(" or "))));
    }
    return cheapest;
  }
}
