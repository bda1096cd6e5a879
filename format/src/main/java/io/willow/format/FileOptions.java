package io.willow.format;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The options of an attach or import. Each overrides something that is otherwise detected. */
public record FileOptions(Map<String, String> values) {

  private static final Pattern COLUMN_TYPE =
      Pattern.compile("\\G([^:]+):\\s*(\\w+)(?:\\((\\d{1,2}),\\s*(\\d{1,2})\\))?\\s*(?:,|$)");

  public FileOptions {
    values = Map.copyOf(values);
    values.forEach(FileOptions::validateOption);
  }

  private static void validateOption(String name, String value) {
    Map<String, String> patterns =
        Map.ofEntries(
            Map.entry("format", "parquet|csv|json"),
            Map.entry("encoding", "\\p{Alnum}[\\w.-]*"),
            Map.entry("delimiter", "tab|[^\"\\r\\n]"),
            Map.entry("quoting", "doubled|backslash|none"),
            Map.entry("header", "true|false"),
            Map.entry("skip-lines", "\\d{1,6}"),
            Map.entry("null", ".*"),
            Map.entry("decimal", "point|comma"),
            Map.entry("date-order", "dmy|mdy"),
            Map.entry("types", ".+"),
            Map.entry("sample", "all"),
            Map.entry("unknown-keys", "ignore"),
            Map.entry("split", "false"));
    String pattern = patterns.get(name);
    if (pattern == null) {
      throw newOptionError(name, value, "the options are " + new TreeSet<>(patterns.keySet()));
    }
    if (!value.matches(pattern)) {
      throw newOptionError(name, value, "the value must match " + pattern);
    }
    if (name.equals("encoding") && !Charset.isSupported(value)) {
      throw newOptionError(name, value, "expected a character set such as windows-1252");
    }
  }

  public Optional<String> get(String name) {
    return Optional.ofNullable(values.get(name));
  }

  public boolean has(String name) {
    return values.containsKey(name);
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
      case "decimal()" ->
          DataType.decimal(Integer.parseInt(matcher.group(3)), Integer.parseInt(matcher.group(4)));
      default ->
          throw newOptionError(
              "types",
              matcher.group(),
              "the types are string, boolean, int, bigint, double, decimal(p,s), date, timestamp");
    };
  }

  private static WillowException newOptionError(String name, String value, String remedy) {
    return new WillowException(
        ErrorCode.INVALID_ARGUMENT, "Invalid option " + name + "=" + value + ": " + remedy);
  }
}
