package io.willow.format;

import static java.util.Map.entry;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Schema;
import io.willow.columnar.WillowException;
import io.willow.plan.file.DataFile;
import io.willow.plan.file.FormatSettings;
import io.willow.plan.file.NestedChars;
import io.willow.plan.file.TableOptions;
import java.nio.charset.Charset;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** The start of a scan's options with the values of those defaults, as partition values. */
  public static final String DEFAULT_VALUE_PREFIX = "default-value.";

  /** Present in the options of a table that SQL has defined. */
  public static final String SPARK_DIALECT = "spark-dialect";

  /** Present in the options of a table whose columns are not inferred. */
  public static final String DECLARED_COLUMNS = "declared-columns";

  public static final String PARTITION_INFERENCE =
      "spark.sql.sources.partitioncolumntypeinference.enabled";

  /** Infers partition types as version 0.1 did, for the paths in its views and jobs. */
  public static final String FIRST_RELEASE_PARTITIONS = "first-release-partitions";

  /** The start of the options that give the CHAR type that Spark has recorded for a column. */
  public static final String STRING_TYPE_PREFIX = "string-type.";

  /** Precedes the name of a column with {@link NestedChars}. */
  public static final String NESTED_CHARS_PREFIX = "nested-chars.";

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
          entry(FORMAT, joinFormatNames(Format::getAttachableNames)),
          entry("delimiter", "tab|[^\"\\r\\n]"),
          entry("quoting", "doubled|backslash|backslash-quotes|none"),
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
          entry(FORMAT, joinFormatNames(Format::getNames)),
          entry("separatorchar", "(?s).+"),
          entry("quotechar", "(?s).+"),
          entry("escapechar", "(?s).+"),
          entry(PARTITION_INFERENCE, FLAG),
          entry(FIRST_RELEASE_PARTITIONS, FLAG),
          entry(TableOptions.MARKS_UNKNOWN_TYPES, FLAG),
          entry(TIMESTAMP_TYPE, "(?i)timestamp_[ln]tz"),
          entry(TableOptions.HIVE_TEXT_ZONE, ".+"),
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
          String pattern = findPattern(ATTACH_OPTIONS, key);
          if (pattern == null) {
            Set<String> names = new TreeSet<>(ATTACH_OPTIONS.keySet());
            names.addAll(COMMON_OPTIONS.keySet());
            Formats.listFormats()
                .forEach(format -> names.addAll(format.getOptionPatterns().keySet()));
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
              String pattern = findPattern(SPARK_OPTIONS, key);
              // An option prevails over the session's setting, whose name sorts after it.
              if (pattern != null && !(name.startsWith("spark.sql.") && values.containsKey(key))) {
                values.put(key, validateValue(key, value, pattern));
              }
            });
    return of(values);
  }

  /**
   * Throws if a table's {@code properties} make a format's library return or write other rows. This
   * is apart from parsing, so that a table that already has such a property can be altered.
   */
  public static void checkFormatSettings(Map<String, String> properties) {
    properties.forEach(
        (name, value) -> {
          if (FormatSettings.findPropertyValues(name) instanceof String pattern) {
            var _ = validateValue(name, value, pattern);
          }
        });
  }

  /** Returns whether {@link #parseSparkOptions} takes {@code name} for an option. */
  public static boolean isSparkOption(String name) {
    return findPattern(SPARK_OPTIONS, TableOptions.getCanonicalName(name)) != null;
  }

  private static String joinFormatNames(Function<Format, List<String>> names) {
    return Formats.listFormats().stream()
        .map(names)
        .flatMap(List::stream)
        .sorted()
        .collect(Collectors.joining("|"));
  }

  private static @Nullable String findPattern(Map<String, String> dialectOptions, String key) {
    return Stream.concat(
            Stream.of(dialectOptions, COMMON_OPTIONS),
            Formats.listFormats().stream().map(Format::getOptionPatterns))
        .map(patterns -> patterns.get(key))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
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

  public Format getFileFormat() {
    return Formats.getFormat(getFormat());
  }

  public boolean isSelfDescribing() {
    return getFileFormat() instanceof SelfDescribingFormat;
  }

  /** Returns the name of the column that receives the text of a malformed record. */
  public String getCorruptColumnName() {
    return get("columnnameofcorruptrecord").orElse("_corrupt_record");
  }

  public Schema removeCorruptColumn(Schema columns) {
    String name = getCorruptColumnName();
    return new Schema(
        columns.fields().stream().filter(field -> !field.name().equalsIgnoreCase(name)).toList());
  }

  /** Returns these options with the format that the names of {@code files} show, if none is set. */
  public FileOptions withFormatOf(List<DataFile> files) {
    if (has(FORMAT)) {
      return this;
    }
    DataFile first = files.getFirst();
    for (DataFile file : files) {
      if (!Formats.detectName(file).equals(Formats.detectName(first))) {
        throw new WillowException(
            ErrorCode.INVALID_ARGUMENT,
            "%s and %s have different formats; move one away, or set option format or pathGlobFilter"
                .formatted(first.location(), file.location()));
      }
    }
    return withDefaults(Map.of(FORMAT, Formats.detectName(first)));
  }

  /** Adds the CHAR and VARCHAR types that a file has recorded, by column name. */
  public FileOptions withStringTypes(Map<String, String> types) {
    Map<String, String> defaults = new HashMap<>();
    types.forEach((column, type) -> defaults.put(STRING_TYPE_PREFIX + column, type));
    return defaults.isEmpty() ? this : withDefaults(defaults);
  }

  public FileOptions withNestedChars(String column, NestedChars chars) {
    String text = chars.formatLengths();
    return text.isEmpty() ? this : withDefaults(Map.of(NESTED_CHARS_PREFIX + column, text));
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

  /** Returns the type that is inferred for a column without values, instead of {@code usual}. */
  public DataType getUnknownType(DataType usual) {
    return getFlag(TableOptions.MARKS_UNKNOWN_TYPES, false) ? DataType.BINARY : usual;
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
