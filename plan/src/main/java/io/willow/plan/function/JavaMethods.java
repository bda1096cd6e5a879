package io.willow.plan.function;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.IDN;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The static JDK methods that {@code reflect} may call. Each depends only on its arguments, so a
 * repeated task gives the same rows, and none reaches the worker's files, network or properties.
 */
public final class JavaMethods {
  private static final String INTEGER_METHODS =
      "bitCount compare compareUnsigned decode divideUnsigned highestOneBit lowestOneBit max min"
          + " numberOfLeadingZeros numberOfTrailingZeros remainderUnsigned reverse reverseBytes"
          + " rotateLeft rotateRight signum sum toBinaryString toHexString toOctalString toString"
          + " toUnsignedString valueOf";
  private static final String MATH_METHODS =
      "abs acos addExact asin atan atan2 cbrt ceil cos cosh exp expm1 floor floorDiv floorMod hypot"
          + " log log10 log1p max min multiplyExact pow rint round signum sin sinh sqrt"
          + " subtractExact tan tanh toDegrees toRadians";

  private static final Map<Class<?>, String> METHOD_NAMES =
      Map.ofEntries(
          Map.entry(URLDecoder.class, "decode"),
          Map.entry(URLEncoder.class, "encode"),
          Map.entry(IDN.class, "toASCII toUnicode"),
          Map.entry(UUID.class, "fromString"),
          Map.entry(Pattern.class, "quote"),
          Map.entry(String.class, "valueOf"),
          Map.entry(Boolean.class, "parseBoolean toString valueOf"),
          Map.entry(Integer.class, INTEGER_METHODS + " parseInt parseUnsignedInt toUnsignedLong"),
          Map.entry(Long.class, INTEGER_METHODS + " parseLong parseUnsignedLong"),
          Map.entry(
              Double.class,
              "compare doubleToLongBits isFinite isInfinite isNaN longBitsToDouble parseDouble"
                  + " toHexString toString valueOf"),
          Map.entry(Math.class, MATH_METHODS),
          Map.entry(StrictMath.class, MATH_METHODS));

  private static final Map<DataType, Class<?>> PARAMETER_CLASSES =
      Map.of(
          DataType.BOOLEAN, boolean.class,
          DataType.TINYINT, byte.class,
          DataType.SMALLINT, short.class,
          DataType.INTEGER, int.class,
          DataType.BIGINT, long.class,
          DataType.FLOAT, float.class,
          DataType.DOUBLE, double.class,
          DataType.VARCHAR, String.class);

  private JavaMethods() {}

  /**
   * As in Spark, an argument is never cast. Throws unless the method is listed and accepts them.
   */
  public static Method resolveMethod(
      String className, String methodName, List<DataType> argumentTypes) {
    String fullName = className + "." + methodName;
    Class<?> owner =
        METHOD_NAMES.entrySet().stream()
            .filter(entry -> entry.getKey().getName().equals(className))
            .filter(entry -> List.of(entry.getValue().split(" ")).contains(methodName))
            .map(Map.Entry::getKey)
            .findAny()
            .orElseThrow(
                () ->
                    new WillowException(
                        ErrorCode.UNSUPPORTED,
                        "reflect of %s is not supported; %s"
                            .formatted(
                                fullName,
                                fullName.equals("java.util.UUID.randomUUID")
                                    ? "use uuid()"
                                    : "it calls only a fixed list of pure JDK methods")));
    // Overloads that accept the same arguments, such as those of String.valueOf, agree.
    return Arrays.stream(owner.getMethods())
        .filter(method -> method.getName().equals(methodName))
        .filter(method -> Modifier.isStatic(method.getModifiers()))
        .filter(method -> acceptsArguments(method, argumentTypes))
        .findAny()
        .orElseThrow(
            () ->
                new WillowException(
                    ErrorCode.INVALID_QUERY,
                    "Cannot call %s with argument types %s".formatted(fullName, argumentTypes)));
  }

  private static boolean acceptsArguments(Method method, List<DataType> argumentTypes) {
    Class<?>[] parameters = method.getParameterTypes();
    return parameters.length == argumentTypes.size()
        && IntStream.range(0, parameters.length)
            .allMatch(
                index ->
                    PARAMETER_CLASSES.get(argumentTypes.get(index)) instanceof Class<?> expected
                        && (parameters[index] == expected || parameters[index] == Object.class));
  }
}
