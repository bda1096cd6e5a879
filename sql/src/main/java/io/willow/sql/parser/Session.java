package io.willow.sql.parser;

import static java.util.stream.Collectors.joining;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The variables, settings, current database and temporary views that apply to a statement. */
final class Session {
  private static final String NAMESPACE = "(?:(?:hivevar|hiveconf|sparkconf|spark):)?";
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{" + NAMESPACE + "([\\w.]+)}");
  private static final String OVERWRITE_MODE = "spark.sql.sources.partitionOverwriteMode";
  private static final String QUOTED_IDENTIFIERS = "spark.sql.ansi.doubleQuotedIdentifiers";
  private static final String RAW_STRINGS = "spark.sql.parser.escapedStringLiterals";
  private static final String MAP_KEY_POLICY = "spark.sql.mapKeyDedupPolicy";
  private static final String IGNORE_NULL_FIELDS = "spark.sql.jsonGenerator.ignoreNullFields";

  private final Map<String, String> parameters;
  private final Map<String, String> variables = new HashMap<>();
  private final Map<String, ParsedQuery> temporaryViews = new HashMap<>();
  private String database = "";

  Session(Map<String, String> parameters) {
    this.parameters = parameters;
  }

  Map<String, String> getParameters() {
    return parameters;
  }

  /**
   * As in Spark, a temporary view keeps its database, but sees later definitions of other views.
   */
  TableScope getTableScope() {
    return new TableScope(database, temporaryViews);
  }

  void useDatabase(String name) {
    database = name.equals("default") ? "" : name;
  }

  void setVariable(String name, String value) {
    variables.put(name.replaceFirst(NAMESPACE, ""), value);
  }

  /** Returns false for a setting that changes results in a way that Willow does not implement. */
  static boolean supportsSetting(String name, String value) {
    String supportedValues =
        switch (name) {
          case "spark.sql.session.timeZone" -> "(Etc/)?(UTC|GMT)|Z|[+-]00:00";
          case "spark.sql.ansi.enabled",
              "spark.sql.decimalOperations.allowPrecisionLoss",
              "spark.sql.chunkBase64String.enabled",
              "spark.sql.groupByOrdinal",
              "spark.sql.json.enablePartialResults",
              "spark.sql.orderByOrdinal",
              "spark.sql.variable.substitute" ->
              "true";
          case "spark.sql.ansi.relationPrecedence",
              "spark.sql.caseSensitive",
              "spark.sql.function.concatBinaryAsString",
              "spark.sql.parquet.binaryAsString",
              "spark.sql.parser.quotedRegexColumnNames",
              RAW_STRINGS ->
              "false";
          case "spark.sql.columnNameOfCorruptRecord" -> "_corrupt_record";
          case OVERWRITE_MODE -> "static|dynamic";
          default -> name.startsWith("spark.sql.legacy.") ? "false|corrected|exception" : ".*";
        };
    return value.matches("(?is)" + supportedValues);
  }

  FunctionSettings getFunctionSettings() {
    return new FunctionSettings(
        hasSetting(MAP_KEY_POLICY, "last_win"), !hasSetting(IGNORE_NULL_FIELDS, "false"));
  }

  /** Parses all remaining tokens. */
  ParsedQuery parseQuery(TokenStream tokens) {
    return new DialectTranslator(tokens, parameters, this).parseQuery();
  }

  boolean overwritesStatically() {
    return hasSetting(OVERWRITE_MODE, "static");
  }

  private boolean hasSetting(String name, String value) {
    return value.equalsIgnoreCase(variables.getOrDefault(name, parameters.get(name)));
  }

  /** Returns the statements with which a stored view's text keeps its meaning in later jobs. */
  String formatViewPrefix() {
    return Stream.of(
            Map.entry(QUOTED_IDENTIFIERS, "false"),
            Map.entry(RAW_STRINGS, "false"),
            Map.entry(IGNORE_NULL_FIELDS, "false"),
            Map.entry(MAP_KEY_POLICY, "last_win"))
        .filter(setting -> hasSetting(setting.getKey(), setting.getValue()))
        .map(setting -> "SET " + setting.getKey() + "=" + setting.getValue() + "; ")
        .collect(
            joining("", database.isEmpty() ? "" : "USE " + Token.quoteName(database) + "; ", ""));
  }

  /** Substitutes the variables of a statement and tokenizes it. */
  TokenStream tokenizeStatement(String text) {
    StringBuilder result = new StringBuilder();
    Matcher matcher = VARIABLE.matcher(text);
    // Variables can double each other. TokenStream reports a text that has grown too long.
    while (result.length() <= TokenStream.MAX_STATEMENT_CHARACTERS && matcher.find()) {
      matcher.appendReplacement(result, Matcher.quoteReplacement(getVariable(matcher.group(1))));
    }
    return new TokenStream(
        matcher.appendTail(result).toString(),
        new QuoteRules(hasSetting(QUOTED_IDENTIFIERS, "false"), hasSetting(RAW_STRINGS, "false")));
  }

  /** Substitution is textual, so a parameter is restricted to characters that cannot add syntax. */
  private String getVariable(String name) {
    String value = variables.getOrDefault(name, parameters.get(name));
    if (value == null) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The variable ${%s} has no value; pass --param %s=VALUE".formatted(name, name));
    }
    if (!variables.containsKey(name) && !value.matches("\\w++(?:[.-]\\w++)*+")) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The value of ${%s} must be a name, number or date; write :%s for other text"
              .formatted(name, name));
    }
    return value;
  }
}
