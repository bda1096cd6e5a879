package io.willow.format;

import static java.util.Map.entry;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.TableOptions;
import java.nio.charset.Charset;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The validated options of a table of files, by lower-case name.
 *
 * <p>There are two dialects. {@code table attach} detects what its options leave open, and refuses
 * a value that does not fit. SQL has Spark's options and defaults, and detects nothing.
 */
public record FileOptions(SortedMap<String, String> values) {
  public static final String FORMAT = "format";

  /** An option of a scan, with a line for each column that has a DEFAULT. */
  public static final String COLUMNS_WITH_DEFAULT = "columns-with-default";

  /** Present in the options of a table that SQL has defined. */
  public static final String SPARK_DIALECT = "spark-dialect";

  public static final String PARTITION_INFERENCE =
      "spark.sql.sources.partitioncolumntypeinference.enabled";

  /** Infers partition types as version 0.1 did, for the paths in its views and jobs. */
  public static final String FIRST_RELEASE_PARTITIONS = "first-release-partitions";

  /** The start of the options that give the CHAR type that Spark has recorded for a column. */
  public static final String STRING_TYPE_PREFIX = "string-type.";

  private static final String TIMESTAMP_TYPE = "spark.sql.timestamptype";
  private static final String FLAG = "(?i)true|false";
  private static final String OFF = "(?i)false";
  private static final String ANY = "(?s).*";

  /** Hive splits at one byte, so a byte outside ASCII would split the characters of UTF-8. */
  private static final String HIVE_SEPARATOR = "(?s)(?!-\\d)\\p{ASCII}.*";

  /** The pattern of each option's values. */
  private static final Map<String, String> COMMON_OPTIONS =
      Map.ofEntries(
          entry("sample", "all"),
          entry("unknown-keys", "ignore"),
          entry("mode", "(?i)permissive|dropmalformed|failfast"),
          entry("columnnameofcorruptrecord", ".+"),
          entry("multiline", FLAG),
          entry("basepath", ".+"),
          entry("pathglobfilter", ".+"),
          entry("recursivefilelookup", FLAG),
          entry("mergeschema", FLAG),
          entry("binaryasstring", FLAG),
          entry("encoding", "\\p{Alnum}[\\w.-]*"),
          entry("header", FLAG));

  private static final Map<String, String> ATTACH_OPTIONS =
      Map.ofEntries(
          entry(FORMAT, "parquet|csv|json"),
          entry("delimiter", "tab|[^\"\\r\\n]"),
          entry("quoting", "doubled|backslash|none"),
          entry("repeated-header", "skip|keep"),
          entry("skip-lines", "\\d{1,6}"),
          entry("null", ".*"),
          entry("decimal", "point|comma"),
          entry("date-order", "dmy|mdy"),
          entry("types", ".+"),
          entry("split", "false"));

  /** An option whose other values would change the result allows only its default. */
  private static final Map<String, String> SPARK_OPTIONS =
      Map.ofEntries(
          entry(FORMAT, "parquet|csv|json|text|textfile|opencsv"),
          entry("separatorchar", "(?s).+"),
          entry("quotechar", "(?s).+"),
          entry("escapechar", "(?s).+"),
          entry(PARTITION_INFERENCE, FLAG),
          entry(FIRST_RELEASE_PARTITIONS, FLAG),
          entry(TIMESTAMP_TYPE, "(?i)timestamp_[ln]tz"),
          entry("serialization.format", "(?s).+"),
          entry("serialization.last.column.takes.rest", OFF),
          entry("compression", ANY),
          entry("extension", "[a-zA-Z]{3}"),
          entry("quoteall", FLAG),
          entry("escapequotes", FLAG),
          entry("sep", "(?s).+"),
          entry("quote", ".?"),
          entry("escape", ".?"),
          entry("chartoescapequoteescaping", "."),
          entry("comment", ".?"),
          entry("inferschema", FLAG),
          entry("preferdate", FLAG),
          entry("ignoreleadingwhitespace", FLAG),
          entry("ignoretrailingwhitespace", FLAG),
          entry("nullvalue", ANY),
          entry("emptyvalue", ANY),
          entry("nanvalue", ANY),
          entry("positiveinf", ANY),
          entry("negativeinf", ANY),
          entry("dateformat", ".+"),
          entry("timestampformat", ".+"),
          entry("timestampntzformat", ".+"),
          entry("timezone", ".+"),
          entry(
              "unescapedquotehandling",
              "(?i)stop_at_closing_quote|back_to_delimiter|stop_at_delimiter|skip_value|raise_error"),
          entry("primitivesasstring", FLAG),
          entry("allowcomments", FLAG),
          entry("allowunquotedfieldnames", FLAG),
          entry("allowsinglequotes", FLAG),
          entry("allownumericleadingzeros", FLAG),
          entry("allownonnumericnumbers", FLAG),
          entry("allowbackslashescapinganycharacter", FLAG),
          entry("allowunquotedcontrolchars", FLAG),
          entry("field.delim", HIVE_SEPARATOR),
          entry("collection.delim", HIVE_SEPARATOR),
          entry("mapkey.delim", HIVE_SEPARATOR),
          entry("escape.delim", HIVE_SEPARATOR),
          entry("serialization.null.format", ANY),
          entry("skip.header.line.count", "\\d{1,6}"),
          entry("skip.footer.line.count", "0"),
          entry("serialization.escape.crlf", FLAG),
          entry("textinputformat.record.delimiter", "\r?\n"),
          entry("parquet.column.index.access", OFF),
          entry("hive.lazysimple.extended_boolean_literal", OFF),
          entry("linesep", "\r?\n"),
          entry("locale", "(?i)en([-_]US)?"),
          entry("enforceschema", "(?i)true"),
          entry("wholetext", OFF),
          entry("enabledatetimeparsingfallback", OFF),
          entry("timestamp.formats", ""),
          entry("case.insensitive", FLAG),
          entry("prefersdecimal", OFF),
          entry("infertimestamp", OFF),
          entry("dropfieldifallnull", OFF),
          entry("datetimerebasemode", "(?i)corrected"),
          entry("int96rebasemode", "(?i)corrected"),
          entry("singlevariantcolumn", ""),
          entry("modifiedbefore", ""),
          entry("modifiedafter", ""));

  /** Allows one more extension, that of a codec. */
  private static final Pattern TEXT_EXTENSION =
      Pattern.compile("(?i)\\.(?:([ctp]sv|tab|tbl|txt)|jsonl?|ndjson)(?:\\.(?!parq)\\w+)?$");

  private static final Pattern COLUMN_TYPE =
      Pattern.compile("\\G([^:]+):\\s*(\\w+)(?:\\((\\d{1,2}),\\s*(\\d{1,2})\\))?\\s*(?:,|$)");

  /** Returns options that were validated earlier, and perhaps extended by schema inference. */
  public static FileOptions of(Map<String, String> values) {
    return new FileOptions(Collections.unmodifiableSortedMap(new TreeMap<>(values)));
  }

  /** Validates the options of an attach or an import. */
  public static FileOptions parseAttachOptions(Map<String, String> options) {
    Map<String, String> values = new HashMap<>();
    options.forEach(
        (name, value) -> {
          String key = name.toLowerCase(Locale.ROOT);
          String pattern = ATTACH_OPTIONS.getOrDefault(key, COMMON_OPTIONS.get(key));
          if (pattern == null) {
            Set<String> names = new TreeSet<>(ATTACH_OPTIONS.keySet());
            names.addAll(COMMON_OPTIONS.keySet());
            throw newOptionError(name, value, "the options are " + names);
          }
          values.put(key, validateValue(key, value, pattern));
        });
    return of(values);
  }

  /** Validates the OPTIONS and TBLPROPERTIES of a table. As in Spark, other keys have no effect. */
  public static FileOptions parseSparkOptions(Map<String, String> options) {
    Map<String, String> values = new HashMap<>(Map.of(SPARK_DIALECT, "true"));
    new TreeMap<>(options)
        .forEach(
            (name, value) -> {
              String key = TableOptions.getCanonicalName(name);
              String pattern = SPARK_OPTIONS.getOrDefault(key, COMMON_OPTIONS.get(key));
              if (pattern != null) {
                values.put(key, validateValue(key, value, pattern));
              }
            });
    return of(values);
  }

  private static String validateValue(String name, String value, String pattern) {
    if (!value.matches(pattern)) {
      throw newOptionError(
          name,
          value,
          pattern.isEmpty()
              ? "the option is not supported"
              : "the supported values match "
                  + pattern.replaceFirst("^\\(\\?.\\)", "").replace("\r?\n", "\\r?\\n"));
    }
    if (name.equals("encoding") && !Charset.isSupported(value)) {
      throw newOptionError(name, value, "expected a character set such as windows-1252");
    }
    return value;
  }

  public Optional<String> get(String name) {
    return Optional.ofNullable(values.get(name));
  }

  public boolean has(String name) {
    return values.containsKey(name);
  }

  public boolean getFlag(String name, boolean defaultValue) {
    return get(name).map(Boolean::valueOf).orElse(defaultValue);
  }

  public String getFormat() {
    return get(FORMAT).orElseThrow();
  }

  public boolean isParquet() {
    return getFormat().equals("parquet");
  }

  /** Returns these options with the format that the names of {@code files} show, if none is set. */
  public FileOptions withFormatOf(List<DataFile> files) {
    if (has(FORMAT)) {
      return this;
    }
    DataFile first = files.getFirst();
    for (DataFile file : files) {
      if (!getFormatByExtension(file).equals(getFormatByExtension(first))) {
        throw new WillowException(
            ErrorCode.INVALID_ARGUMENT,
            "%s and %s have different formats; move one away, or set option format or pathGlobFilter"
                .formatted(first.location(), file.location()));
      }
    }
    return withDefaults(Map.of(FORMAT, getFormatByExtension(first)));
  }

  /** Hive and Impala write Parquet files without an extension. */
  private static String getFormatByExtension(DataFile file) {
    Matcher matcher = TEXT_EXTENSION.matcher(file.location());
    return !matcher.find() ? "parquet" : matcher.group(1) == null ? "json" : "csv";
  }

  public FileOptions without(String name) {
    Map<String, String> others = new HashMap<>(values);
    others.remove(name);
    return of(others);
  }

  /** Returns the type that is inferred for a timestamp without a zone. */
  public DataType getTimestampType() {
    return get(TIMESTAMP_TYPE).filter("timestamp_ntz"::equalsIgnoreCase).isPresent()
        ? DataType.TIMESTAMP_NTZ
        : DataType.TIMESTAMP;
  }

  public boolean isSparkDialect() {
    return has(SPARK_DIALECT);
  }

  /** Returns these options with {@code defaults} for those that are not set. */
  public FileOptions withDefaults(Map<String, String> defaults) {
    Map<String, String> merged = new HashMap<>(defaults);
    merged.putAll(values);
    return of(merged);
  }

  /** Parses {@code types=name:type,...} into types by lower-case column name. */
  public Map<String, DataType> getColumnTypes() {
    String text = get("types").orElse("").toLowerCase(Locale.ROOT);
    Map<String, DataType> types = new HashMap<>();
    Matcher matcher = COLUMN_TYPE.matcher(text);
    for (int end = 0; end < text.length(); end = matcher.end()) {
      if (!matcher.find()) {
        throw newOptionError("types", text, "expected name:type,name:type");
      }
      types.put(matcher.group(1).strip(), parseType(matcher));
    }
    return types;
  }

  private static DataType parseType(Matcher matcher) {
    return switch (matcher.group(2) + (matcher.group(3) == null ? "" : "()")) {
      case "string", "varchar" -> DataType.VARCHAR;
      case "boolean" -> DataType.BOOLEAN;
      case "int", "integer" -> DataType.INTEGER;
      case "bigint" -> DataType.BIGINT;
      case "double" -> DataType.DOUBLE;
      case "date" -> DataType.DATE;
      case "timestamp" -> DataType.TIMESTAMP;
      case "timestamp_ntz" -> DataType.TIMESTAMP_NTZ;
      case "decimal()" ->
          DataType.decimal(Integer.parseInt(matcher.group(3)), Integer.parseInt(matcher.group(4)));
      default ->
          throw newOptionError(
              "types",
              matcher.group(),
              "the types are string, boolean, int, bigint, double, decimal(p,s), date, timestamp");
    };
  }

  public static WillowException newOptionError(String name, String value, String remedy) {
    return new WillowException(
        ErrorCode.INVALID_ARGUMENT, "Invalid option " + name + "=" + value + ": " + remedy);
  }

  public static WillowException newMissingDefaultError(String column) {
    return new WillowException(
        ErrorCode.UNSUPPORTED,
        "Reading the DEFAULT of column %s from files that may lack it is not supported; drop the table, which keeps its files, create it without the default, and use coalesce"
            .formatted(column));
  }
}
