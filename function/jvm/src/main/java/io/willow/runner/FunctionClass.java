package io.willow.runner;

import java.lang.reflect.Constructor;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.hive.ql.udf.UDFType;
import org.jspecify.annotations.Nullable;

/** A user's class, and which of the supported interfaces it has. */
record FunctionClass(Class<?> type, Api api) {
  enum Api {
    HIVE,
    HIVE_TABLE,
    SPARK
  }

  private static final Set<String> AGGREGATE_SUPERTYPES =
      Set.of(
          "org.apache.hadoop.hive.ql.exec.UDAF",
          "org.apache.hadoop.hive.ql.udf.generic.GenericUDAFResolver",
          "org.apache.spark.sql.expressions.Aggregator",
          "org.apache.spark.sql.expressions.UserDefinedAggregateFunction");

  static FunctionClass loadClass(String name) {
    Class<?> type;
    try {
      type = Class.forName(name, false, ClassLoader.getSystemClassLoader());
    } catch (ClassNotFoundException e) {
      throw new UnusableFunctionException(
          "The class " + name + " is in none of the jars. Add ADD JAR or USING JAR");
    }
    Set<String> supertypes = streamSupertypes(type).map(Class::getName).collect(Collectors.toSet());
    if (!Collections.disjoint(supertypes, AGGREGATE_SUPERTYPES)) {
      throw new UnusableFunctionException(
          "The class " + name + " is a user-defined aggregate function, which is not supported");
    }
    if (type.getAnnotation(UDFType.class) instanceof UDFType traits && traits.stateful()) {
      throw new UnusableFunctionException(
          "The class %s is declared stateful, which is not supported, because its process can be replaced between two rows. Use a window function"
              .formatted(name));
    }
    if (supertypes.contains("org.apache.hadoop.hive.ql.udf.generic.GenericUDTF")) {
      return new FunctionClass(type, Api.HIVE_TABLE);
    }
    if (supertypes.contains("org.apache.hadoop.hive.ql.udf.generic.GenericUDF")
        || supertypes.contains("org.apache.hadoop.hive.ql.exec.UDF")) {
      return new FunctionClass(type, Api.HIVE);
    }
    if (SparkEvaluator.listInterfaces(type).isEmpty()) {
      throw new UnusableFunctionException(
          "The class %s is none of Hive's UDF, GenericUDF and GenericUDTF, or Spark's UDF0 to UDF22"
              .formatted(name));
    }
    return new FunctionClass(type, Api.SPARK);
  }

  private static Stream<Class<?>> streamSupertypes(Class<?> type) {
    return Stream.concat(
        Stream.of(type),
        Stream.concat(Stream.of(type.getInterfaces()), Stream.ofNullable(type.getSuperclass()))
            .flatMap(FunctionClass::streamSupertypes));
  }

  /** Hive's scalar base classes have the annotation, and pass it on. */
  boolean isDeterministic() {
    return type.getAnnotation(UDFType.class) instanceof UDFType traits && traits.deterministic();
  }

  void checkStateless() {
    if (MutableFields.findField(type).orElse(null) instanceof String field) {
      throw new UnusableFunctionException(
          "The class %s may keep state across rows in its field %s, but a function does not get its rows in the order or partitions of an earlier ORDER BY, SORT BY, DISTRIBUTE BY, CLUSTER BY or repartitioning. Use a window function such as row_number(). If no result depends on an earlier row, SET willow.function.stateless=true"
              .formatted(type.getName(), field));
    }
  }

  Evaluator createEvaluator(List<Evaluator.Argument> arguments, @Nullable SqlType declaredType)
      throws Exception {
    Constructor<?> constructor = type.getDeclaredConstructor();
    constructor.setAccessible(true);
    Object instance = constructor.newInstance();
    return api == Api.SPARK
        ? new SparkEvaluator(instance, arguments, declaredType)
        : HiveEvaluator.create(instance, arguments);
  }
}
