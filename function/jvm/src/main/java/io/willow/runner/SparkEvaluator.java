package io.willow.runner;

import io.willow.runner.SqlType.Kind;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Period;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.expressions.GenericRow;
import org.jspecify.annotations.Nullable;
import scala.collection.mutable.ArraySeq;
import scala.jdk.javaapi.CollectionConverters;

/** Calls an implementation of Spark's {@code UDF0} to {@code UDF22}. */
final class SparkEvaluator implements Evaluator {
  private static final String INTERFACE_PREFIX = "org.apache.spark.sql.api.java.UDF";

  private static final Map<Class<?>, SqlType> RESULT_TYPES =
      Map.ofEntries(
          Map.entry(Boolean.class, SqlType.of(Kind.BOOLEAN)),
          Map.entry(Byte.class, SqlType.of(Kind.TINYINT)),
          Map.entry(Short.class, SqlType.of(Kind.SMALLINT)),
          Map.entry(Integer.class, SqlType.of(Kind.INTEGER)),
          Map.entry(Long.class, SqlType.of(Kind.BIGINT)),
          Map.entry(Float.class, SqlType.of(Kind.FLOAT)),
          Map.entry(Double.class, SqlType.of(Kind.DOUBLE)),
          Map.entry(BigDecimal.class, SqlType.createDecimal(38, 18)),
          Map.entry(BigInteger.class, SqlType.createDecimal(38, 0)),
          Map.entry(String.class, SqlType.of(Kind.VARCHAR)),
          Map.entry(byte[].class, SqlType.of(Kind.BINARY)),
          Map.entry(java.sql.Date.class, SqlType.of(Kind.DATE)),
          Map.entry(LocalDate.class, SqlType.of(Kind.DATE)),
          Map.entry(java.sql.Timestamp.class, SqlType.of(Kind.TIMESTAMP)),
          Map.entry(Instant.class, SqlType.of(Kind.TIMESTAMP)),
          Map.entry(LocalDateTime.class, SqlType.of(Kind.TIMESTAMP_NTZ)),
          Map.entry(Period.class, SqlType.of(Kind.INTERVAL_YEAR_MONTH)),
          Map.entry(Duration.class, SqlType.of(Kind.INTERVAL_DAY_TIME)));

  private final Object function;
  private final Method method;
  private final SqlType[] types;
  private final SqlType resultType;

  SparkEvaluator(Object function, List<Argument> arguments, @Nullable SqlType declaredType) {
    this.function = function;
    types = arguments.stream().map(Argument::type).toArray(SqlType[]::new);
    List<Class<?>> interfaces = listInterfaces(function.getClass());
    method =
        interfaces.stream()
            .map(type -> type.getMethods()[0])
            .filter(call -> call.getParameterCount() == types.length)
            .findFirst()
            .orElseThrow(
                () ->
                    new UnusableFunctionException(
                        "A %s cannot take %d arguments"
                            .formatted(interfaces.getFirst().getSimpleName(), types.length)));
    resultType = declaredType != null ? declaredType : inferType(findReturnType());
  }

  /** Returns those of Spark's function interfaces that {@code type} implements. */
  static List<Class<?>> listInterfaces(Class<?> type) {
    return type.getName().startsWith(INTERFACE_PREFIX)
        ? List.of(type)
        : Stream.concat(Stream.of(type.getInterfaces()), Stream.ofNullable(type.getSuperclass()))
            .flatMap(parent -> listInterfaces(parent).stream())
            .toList();
  }

  private Type findReturnType() {
    return Stream.of(function.getClass().getMethods())
        .filter(call -> call.getName().equals("call") && call.getParameterCount() == types.length)
        .min(Comparator.comparing(Method::isBridge))
        .orElseThrow()
        .getGenericReturnType();
  }

  private static SqlType inferType(Type type) {
    if (type instanceof Class<?> plain) {
      if (RESULT_TYPES.get(MethodType.methodType(plain).wrap().returnType())
          instanceof SqlType known) {
        return known;
      }
      if (plain.isArray()) {
        return SqlType.createArray(inferType(plain.getComponentType()));
      }
    } else if (type instanceof ParameterizedType generic
        && generic.getRawType() instanceof Class<?> raw) {
      Type[] parts = generic.getActualTypeArguments();
      if (Map.class.isAssignableFrom(raw) || scala.collection.Map.class.isAssignableFrom(raw)) {
        return SqlType.createMap(inferType(parts[0]), inferType(parts[1]));
      }
      if (Collection.class.isAssignableFrom(raw)
          || scala.collection.Seq.class.isAssignableFrom(raw)) {
        return SqlType.createArray(inferType(parts[0]));
      }
    }
    throw new UnusableFunctionException(
        "The result class %s has no SQL type. Declare one with registerJavaFunction"
            .formatted(type.getTypeName()));
  }

  @Override
  public SqlType getResultType() {
    return resultType;
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] arguments) throws Exception {
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] = toSparkValue(types[index], arguments[index]);
    }
    return fromSparkValue(resultType, method.invoke(function, arguments));
  }

  private static @Nullable Object toSparkValue(SqlType type, @Nullable Object value) {
    if (value == null || type.children().isEmpty()) {
      return value;
    }
    Object converted = Containers.mapElements(type, value, SparkEvaluator::toSparkValue);
    return switch (type.kind()) {
      case ARRAY -> ArraySeq.make(((List<?>) converted).toArray());
      case MAP ->
          scala.collection.immutable.Map$.MODULE$.from(
              CollectionConverters.asScala((Map<?, ?>) converted));
      default -> new NamedRow(((List<?>) converted).toArray(), type.names());
    };
  }

  /** It has no schema, whose string type would need Spark's collation libraries. */
  private static final class NamedRow extends GenericRow {
    private static final long serialVersionUID = 1;

    private final transient List<String> names;

    NamedRow(Object[] values, List<String> names) {
      super(values);
      this.names = names;
    }

    @Override
    public int fieldIndex(String name) {
      if (!names.contains(name)) {
        throw new IllegalArgumentException("The field " + name + " is not among " + names);
      }
      return names.indexOf(name);
    }
  }

  private static @Nullable Object fromSparkValue(SqlType type, @Nullable Object value) {
    if (value == null || type.children().isEmpty()) {
      return value instanceof scala.math.BigDecimal decimal ? decimal.bigDecimal() : value;
    }
    Object container =
        switch (value) {
          case Map<?, ?> _, Iterable<?> _ -> value;
          case scala.collection.Map<?, ?> map -> CollectionConverters.asJava(map);
          case scala.collection.Iterable<?> items -> CollectionConverters.asJava(items);
          case Row row -> CollectionConverters.asJava(row.toSeq());
          default ->
              IntStream.range(0, Array.getLength(value))
                  .mapToObj(index -> Array.get(value, index))
                  .toList();
        };
    return Containers.mapElements(type, container, SparkEvaluator::fromSparkValue);
  }
}
