package io.willow.sql.session;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.function.UserFunction;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The settings under which a statement runs user code. */
public final class FunctionSettings {
  /** The locations of ADD JAR, separated by commas. */
  public static final String JARS = "willow.function.jars";

  /** Identifies a Spark Connect session, whose jobs share child processes as they do in Spark. */
  public static final String SESSION_ID = "willow.function.sessionId";

  static final String MEMORY = "willow.function.memory";
  static final String TIMEOUT = "willow.function.timeout";

  /**
   * Lets a function with a mutable field or closure, such as a {@code SimpleDateFormat} or a cache,
   * read sorted or repartitioned rows. It is off because a function that does use earlier rows
   * would return other values than in Spark, without an error. Turn it on for a script whose
   * functions depend only on their arguments. See journal/user-functions.md, "State across rows".
   */
  static final String STATELESS = "willow.function.stateless";

  /** A size in mebibytes or gibibytes. */
  static final String MEMORY_PATTERN = "[1-9]\\d{0,5}[mg]b?";

  /** A number of seconds, minutes or hours. */
  static final String TIMEOUT_PATTERN = "[1-9]\\d{0,5}(s|min|h)?";

  private FunctionSettings() {}

  public static List<String> listJars(SessionSettings settings) {
    return settings.findValue(JARS).stream()
        .flatMap(jars -> Stream.of(jars.split(",")))
        .map(String::strip)
        .filter(jar -> !jar.isEmpty())
        .distinct()
        .toList();
  }

  public static UserFunction.Settings readSettings(
      SessionSettings settings, String timeZone, String userName) {
    String memory = settings.findValue(MEMORY).orElse("0m").toLowerCase(Locale.ROOT);
    String timeout = settings.findValue(TIMEOUT).orElse("5min").toLowerCase(Locale.ROOT);
    return new UserFunction.Settings(
        timeZone,
        parseAmount(memory) << (memory.contains("g") ? 30 : 20),
        parseAmount(timeout) * (timeout.endsWith("h") ? 3600 : timeout.endsWith("min") ? 60 : 1),
        userName);
  }

  /** Returns whether the user asserts that no result of a function depends on an earlier row. */
  public static boolean areFunctionsStateless(SessionSettings settings) {
    return Boolean.parseBoolean(settings.findValue(STATELESS).orElse("false"));
  }

  private static long parseAmount(String quantity) {
    return Long.parseLong(quantity.replaceAll("\\D", ""));
  }

  /** Throws if {@code name} is one of these settings and {@code value} is malformed. */
  static void checkSetting(String name, String value) {
    boolean isMemory = name.equals(MEMORY);
    if ((isMemory || name.equals(TIMEOUT))
        && !value.toLowerCase(Locale.ROOT).matches(isMemory ? MEMORY_PATTERN : TIMEOUT_PATTERN)) {
      throw new WillowException(
          ErrorCode.INVALID_QUERY,
          "%s=%s is invalid; expected a value such as %s"
              .formatted(name, value, isMemory ? "512m or 2g" : "30s, 10min or 1h"));
    }
  }
}
