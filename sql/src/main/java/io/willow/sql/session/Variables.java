package io.willow.sql.session;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.syntax.SourceText;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The values of {@code ${name}}. A variable is plain text, as in Spark. A parameter must not add
 * syntax, so a value that could stays a {@link #PARAMETER_REFERENCE} until its position in a
 * statement is known, also when SET copies it into a variable.
 */
public final class Variables {
  /** Group 1 is the name of a parameter. */
  public static final Pattern PARAMETER_REFERENCE =
      Pattern.compile("\\$\\{willow\\.parameter:([^\\s{}]+)}");

  /** Prefixes the parameters of a run that hold the variables of its request. */
  private static final String REQUEST_PREFIX = "willow.variable.";

  private static final String NAMESPACE = "(?:(?:hivevar|hiveconf|sparkconf|spark):)?";
  private static final Pattern REFERENCE = Pattern.compile("\\$\\{" + NAMESPACE + "([^\\s{}]+)}");
  private static final Pattern SIMPLE_VALUE = Pattern.compile("\\w++(?:[.-]\\w++)*+");
  private static final int MAX_REFERENCE_DEPTH = 100;

  private final Map<String, String> parameters;
  private final Map<String, String> values = new HashMap<>();

  Variables(Map<String, String> parameters) {
    this.parameters = parameters;
    parameters.forEach(
        (name, value) -> {
          if (name.startsWith(REQUEST_PREFIX)) {
            values.put(normalizeName(name.substring(REQUEST_PREFIX.length())), value);
          }
        });
  }

  /** Returns one map, so that a run's fingerprint and its retries cover both. */
  public static Map<String, String> mergeIntoParameters(
      Map<String, String> variables, Map<String, String> parameters) {
    Map<String, String> merged = new HashMap<>(parameters);
    variables.forEach((name, value) -> merged.put(REQUEST_PREFIX + name, value));
    return merged;
  }

  /** Throws if one of a run's parameters or variables is a setting with an unsupported value. */
  public static void checkSettings(Map<String, String> parameters) {
    new Variables(parameters).resolveSettings().forEach(SessionSettings::checkParameter);
  }

  private static String normalizeName(String name) {
    return SessionSettings.getCurrentName(name.replaceFirst(NAMESPACE, ""));
  }

  void setValue(String name, String value) {
    if (PARAMETER_REFERENCE.matcher(name).find()) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY, "A parameter in the name of a variable must be a name");
    }
    String key = normalizeName(name);
    SessionSettings.checkSetting(key, insertParameters(value));
    values.put(key, value);
  }

  /** An empty {@code name} removes all variables. */
  void removeValue(String name) {
    values.keySet().removeIf(key -> name.isEmpty() || key.equals(name));
  }

  @Nullable String findValue(String name) {
    return values.getOrDefault(name, parameters.get(name));
  }

  /** Returns the variables over the parameters, since either may be a setting. */
  Map<String, String> resolveSettings() {
    Map<String, String> settings = new HashMap<>(parameters);
    values.forEach((name, value) -> settings.put(name, insertParameters(value)));
    return settings;
  }

  public String getParameter(String name) {
    if (parameters.get(name) instanceof String value) {
      return value;
    }
    throw new WillowException(
        ErrorCode.INVALID_QUERY,
        "The variable ${%1$s} has no value; pass --define %1$s=VALUE or --param %1$s=VALUE"
            .formatted(name));
  }

  /** Replaces each {@link #PARAMETER_REFERENCE} of a text that is not run as SQL. */
  public String insertParameters(String text) {
    return replaceMatches(PARAMETER_REFERENCE, text, match -> getParameter(match.group(1)));
  }

  /** Replaces each {@code ${name}} by its value or by a {@link #PARAMETER_REFERENCE}. */
  public String expandReferences(String text) {
    return expandReferences(text, new HashMap<>(), 0);
  }

  private String expandReferences(String text, Map<String, String> expandedValues, int depth) {
    return replaceMatches(
        REFERENCE,
        text,
        match -> {
          String name = match.group(1);
          if (PARAMETER_REFERENCE.matcher(match.group()).matches()) {
            return match.group();
          }
          if (values.get(name) instanceof String value) {
            return expandVariable(name, value, expandedValues, depth);
          }
          if (!parameters.containsKey(name)
              && text.lastIndexOf("/*+", match.start()) > text.lastIndexOf("*/", match.start())) {
            return ""; // No hint changes a result.
          }
          String value = getParameter(name);
          return SIMPLE_VALUE.matcher(value).matches() ? value : "${willow.parameter:" + name + "}";
        });
  }

  /** As in Spark, the value of a request's variable may refer to other variables. */
  private String expandVariable(
      String name, String value, Map<String, String> expandedValues, int depth) {
    if (depth == MAX_REFERENCE_DEPTH) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "The variable ${%s} refers to itself, or through more than %d other variables"
              .formatted(name, MAX_REFERENCE_DEPTH));
    }
    String expanded = expandedValues.get(name);
    if (expanded == null) {
      expanded = expandReferences(value, expandedValues, depth + 1);
      expandedValues.put(name, expanded);
    }
    return expanded;
  }

  /** Variables can double each other, so the length is checked after each replacement. */
  public static String replaceMatches(
      Pattern pattern, String text, Function<MatchResult, String> replacer) {
    if (!text.contains("${")) {
      return text;
    }
    StringBuilder result = new StringBuilder();
    Matcher matcher = pattern.matcher(text);
    while (matcher.find()) {
      matcher.appendReplacement(result, Matcher.quoteReplacement(replacer.apply(matcher)));
      if (result.length() > SourceText.MAX_CHARACTERS) {
        throw new WillowException(
            ErrorCode.LIMIT_EXCEEDED,
            "The statement is too long with its variables substituted; the limit is "
                + SourceText.MAX_CHARACTERS);
      }
    }
    return matcher.appendTail(result).toString();
  }
}
