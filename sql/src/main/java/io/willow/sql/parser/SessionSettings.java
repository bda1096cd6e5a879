package io.willow.sql.parser;

import static java.util.stream.Collectors.joining;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.EvaluationMode;
import io.willow.plan.ReadSettings;
import io.willow.sql.logical.Dialect;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The Spark settings that apply to a statement: those of SET, over the run's parameters. A setting
 * that changes results is either applied or refused.
 */
public record SessionSettings(Map<String, String> values) {
  static final SessionSettings DEFAULT = new SessionSettings(Map.of());

  static final String TIME_ZONE = "spark.sql.session.timeZone";
  private static final String ANSI = "spark.sql.ansi.enabled";
  private static final String ALLOW_PRECISION_LOSS =
      "spark.sql.decimalOperations.allowPrecisionLoss";
  private static final String SIZE_OF_NULL = "spark.sql.legacy.sizeOfNull";
  private static final String TIMESTAMP_TYPE = "spark.sql.timestampType";
  private static final String TIME_PARSER_POLICY = "spark.sql.legacy.timeParserPolicy";
  private static final String DATETIME_REBASE_MODE = "spark.sql.parquet.datetimeRebaseModeInRead";
  private static final String INT96_REBASE_MODE = "spark.sql.parquet.int96RebaseModeInRead";
  public static final String OVERWRITE_MODE = "spark.sql.sources.partitionOverwriteMode";
  private static final String QUOTED_IDENTIFIERS = "spark.sql.ansi.doubleQuotedIdentifiers";
  private static final String RAW_STRINGS = "spark.sql.parser.escapedStringLiterals";
  private static final String CHAR_AS_STRING = "spark.sql.legacy.charVarcharAsString";
  private static final String FIRST_RELEASE_VIEW = "willow.firstReleaseView";
  private static final String MAP_KEY_POLICY = "spark.sql.mapKeyDedupPolicy";
  private static final String IGNORE_NULL_FIELDS = "spark.sql.jsonGenerator.ignoreNullFields";

  /**
   * The quoting rules of a view whose text sets none, as version 0.1 stored it: {@code "text"} is a
   * column if one has that name, and an unknown escape keeps its backslash.
   */
  private static final String LENIENT = "lenient";

  static final Map<String, String> STORED_VIEW_DEFAULTS =
      Map.of(QUOTED_IDENTIFIERS, LENIENT, RAW_STRINGS, LENIENT, FIRST_RELEASE_VIEW, "true");

  /** The settings that a stored view keeps if they are set. */
  private static final List<String> VIEW_SETTINGS =
      List.of(
          IGNORE_NULL_FIELDS,
          MAP_KEY_POLICY,
          TIME_ZONE,
          ANSI,
          TIMESTAMP_TYPE,
          TIME_PARSER_POLICY,
          ALLOW_PRECISION_LOSS,
          SIZE_OF_NULL);

  private static final List<String> FILE_SETTINGS =
      List.of(
          "spark.sql.sources.partitionColumnTypeInference.enabled",
          "spark.sql.parquet.mergeSchema");

  public SessionSettings {
    values = Map.copyOf(values);
  }

  /** Refuses a value that changes results in a way that Willow does not implement. */
  static void checkSetting(String name, String value) {
    if (name.equals(TIME_ZONE)) {
      Dialect.checkTimeZone(value);
    }
    if (!value.matches("(?is)" + getSupportedValues(name))) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "The setting %s=%s changes results, and is not supported".formatted(name, value));
    }
  }

  /** Statements are first parsed without the cluster's defaults, so those cannot change syntax. */
  public static void checkClusterDefault(String name, String value) {
    checkSetting(name, value);
    if (name.equals(QUOTED_IDENTIFIERS)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, name + " can be set only for a run or a script");
    }
  }

  private static String getSupportedValues(String name) {
    return switch (name) {
      case TIMESTAMP_TYPE -> "timestamp_[ln]tz";
      case TIME_PARSER_POLICY -> "corrected|legacy|exception";
      case DATETIME_REBASE_MODE, INT96_REBASE_MODE -> "corrected|legacy|exception";
      case "spark.sql.storeAssignmentPolicy" -> "ansi";
      case "spark.sql.parquet.int96AsTimestamp",
          "spark.sql.parquet.inferTimestampNTZ.enabled",
          "spark.sql.chunkBase64String.enabled",
          "spark.sql.groupByOrdinal",
          "spark.sql.groupByAliases",
          "spark.sql.readSideCharPadding",
          "spark.sql.defaultColumn.enabled",
          "spark.sql.defaultColumn.useNullsForMissingDefaultValues",
          "spark.sql.json.enableExactStringParsing",
          "spark.sql.lateralColumnAlias.enableImplicitResolution",
          "spark.sql.json.enablePartialResults",
          "spark.sql.orderByOrdinal",
          "spark.sql.variable.substitute" ->
          "true";
      case "spark.sql.ansi.relationPrecedence",
          "spark.sql.parquet.int96TimestampConversion",
          "spark.sql.caseSensitive",
          "spark.sql.charAsVarchar",
          "spark.sql.preserveCharVarcharTypeInfo",
          "spark.sql.function.eltOutputAsString",
          "spark.sql.files.ignoreCorruptFiles",
          "spark.sql.files.ignoreMissingFiles",
          "spark.sql.files.ignoreInvalidPartitionPaths",
          "spark.sql.parquet.fieldId.read.enabled",
          "spark.sql.parquet.ignoreVariantAnnotation",
          "spark.sql.function.concatBinaryAsString",
          "spark.sql.parquet.binaryAsString",
          "spark.sql.parser.quotedRegexColumnNames",
          RAW_STRINGS ->
          "false";
      case QUOTED_IDENTIFIERS,
          IGNORE_NULL_FIELDS,
          ANSI,
          ALLOW_PRECISION_LOSS,
          SIZE_OF_NULL,
          CHAR_AS_STRING ->
          "true|false";
      // Written files state their calendar, so Spark reads the same values in each mode.
      case "spark.sql.parquet.datetimeRebaseModeInWrite",
          "spark.sql.parquet.int96RebaseModeInWrite" ->
          "corrected|exception|legacy";
      case "spark.sql.binaryOutputStyle" -> "";
      case "spark.sql.defaultCatalog" -> "spark_catalog";
      case "spark.sql.sources.default" -> "parquet";
      case MAP_KEY_POLICY -> "exception|last_win";
      case "spark.sql.columnNameOfCorruptRecord" -> "_corrupt_record";
      case OVERWRITE_MODE -> "static|dynamic";
      default -> name.startsWith("spark.sql.legacy.") ? "false|corrected|exception" : ".*";
    };
  }

  public Optional<String> findValue(String name) {
    return Optional.ofNullable(values.get(name));
  }

  private boolean hasValue(String name, String value) {
    return value.equalsIgnoreCase(values.get(name));
  }

  public Dialect createDialect(Instant startTime) {
    String timeZone = values.getOrDefault(TIME_ZONE, EvaluationMode.UTC);
    return new Dialect(
        !hasValue(ANSI, "false"),
        timeZone,
        getTimestampType(),
        hasValue(TIME_PARSER_POLICY, "legacy"),
        !hasValue(ALLOW_PRECISION_LOSS, "false"),
        startTime.truncatedTo(ChronoUnit.MILLIS),
        new ReadSettings(
            timeZone, getRebaseMode(DATETIME_REBASE_MODE), getRebaseMode(INT96_REBASE_MODE)));
  }

  private ReadSettings.RebaseMode getRebaseMode(String name) {
    return ReadSettings.RebaseMode.valueOf(
        values.getOrDefault(name, "corrected").toUpperCase(Locale.ROOT));
  }

  /** Returns whether {@code size(NULL)} is -1. */
  public boolean hasLegacySizeOfNull() {
    return hasValue(ANSI, "false") && !hasValue(SIZE_OF_NULL, "false");
  }

  DataType getTimestampType() {
    return hasValue(TIMESTAMP_TYPE, "timestamp_ntz") ? DataType.TIMESTAMP_NTZ : DataType.TIMESTAMP;
  }

  /** Returns whether a duplicate map key takes its last value instead of failing. */
  public boolean keepsLastMapValue() {
    return hasValue(MAP_KEY_POLICY, "last_win");
  }

  /** Returns the default of the option {@code ignoreNullFields} of {@code to_json}. */
  public boolean omitsNullJsonFields() {
    return !hasValue(IGNORE_NULL_FIELDS, "false");
  }

  boolean ignoresStringLengths() {
    return hasValue(CHAR_AS_STRING, "true");
  }

  /** Returns the settings that apply to reading files without a table, under lower-case names. */
  public Map<String, String> listFileOptions() {
    return FILE_SETTINGS.stream()
        .filter(values::containsKey)
        .collect(Collectors.toMap(name -> name.toLowerCase(Locale.ROOT), values::get));
  }

  boolean doubleQuotesAreNames() {
    return hasValue(QUOTED_IDENTIFIERS, "true") || unknownQuotedNamesAreStrings();
  }

  boolean unknownQuotedNamesAreStrings() {
    return hasValue(QUOTED_IDENTIFIERS, LENIENT);
  }

  /**
   * Returns whether the text is a view that version 0.1 stored. There, an expression without an
   * alias is named like {@code _c0}, and {@code default.t} is another table than {@code t}.
   */
  public boolean isInFirstReleaseView() {
    return hasValue(FIRST_RELEASE_VIEW, "true");
  }

  boolean keepsUnknownEscapes() {
    return hasValue(RAW_STRINGS, LENIENT);
  }

  /** Returns the statements with which a stored view's text keeps its meaning in later jobs. */
  String formatViewPrefix() {
    return "SET %s=%s; SET %s=false; SET %s=false; "
            .formatted(QUOTED_IDENTIFIERS, doubleQuotesAreNames(), RAW_STRINGS, FIRST_RELEASE_VIEW)
        + VIEW_SETTINGS.stream()
            .filter(values::containsKey)
            .map(name -> "SET " + name + "=" + values.get(name) + "; ")
            .collect(joining());
  }
}
