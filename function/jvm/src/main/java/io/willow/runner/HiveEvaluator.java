package io.willow.runner;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.hive.ql.exec.DefaultUDFMethodResolver;
import org.apache.hadoop.hive.ql.exec.UDF;
import org.apache.hadoop.hive.ql.metadata.HiveException;
import org.apache.hadoop.hive.ql.udf.generic.GenericUDF;
import org.apache.hadoop.hive.ql.udf.generic.GenericUDFUtils;
import org.apache.hadoop.hive.ql.udf.generic.GenericUDTF;
import org.apache.hadoop.hive.serde2.objectinspector.ConstantObjectInspector;
import org.apache.hadoop.hive.serde2.objectinspector.ObjectInspector;
import org.apache.hadoop.hive.serde2.objectinspector.ObjectInspectorFactory;
import org.apache.hadoop.hive.serde2.objectinspector.StructObjectInspector;
import org.apache.hadoop.hive.serde2.typeinfo.TypeInfo;
import org.apache.hadoop.hive.serde2.typeinfo.TypeInfoUtils;
import org.jspecify.annotations.Nullable;

/** Calls Hive's three kinds of function in the way that Spark does. */
abstract class HiveEvaluator implements Evaluator {
  final ObjectInspector[] inspectors;
  private final SqlType[] types;

  private HiveEvaluator(List<Argument> arguments) {
    inspectors =
        arguments.stream().map(HiveValues::createInspector).toArray(ObjectInspector[]::new);
    types = arguments.stream().map(Argument::type).toArray(SqlType[]::new);
  }

  static Evaluator create(Object instance, List<Argument> arguments) throws HiveException {
    return switch (instance) {
      case GenericUDF function -> new Generic(function, arguments);
      case GenericUDTF function -> new Table(function, arguments);
      default -> new Simple((UDF) instance, arguments);
    };
  }

  /** Replaces each of {@code arguments} by what its inspector expects. */
  final void convertArguments(@Nullable Object[] arguments) {
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] =
          inspectors[index] instanceof ConstantObjectInspector constant
              ? constant.getWritableConstantValue()
              : HiveValues.toHiveValue(types[index], arguments[index]);
    }
  }

  private static final class Simple extends HiveEvaluator {
    private final UDF function;
    private final Method method;
    private final GenericUDFUtils.ConversionHelper conversion;
    private final ObjectInspector resultInspector;

    Simple(UDF function, List<Argument> arguments) throws HiveException {
      super(arguments);
      this.function = function;
      method =
          resolveMethod(
              function,
              arguments.stream().map(argument -> HiveValues.toTypeInfo(argument.type())).toList());
      method.setAccessible(true);
      conversion = new GenericUDFUtils.ConversionHelper(method, inspectors);
      resultInspector =
          ObjectInspectorFactory.getReflectionObjectInspector(
              method.getGenericReturnType(), ObjectInspectorFactory.ObjectInspectorOptions.JAVA);
    }

    /**
     * Hive's resolver first registers all of Hive's functions, which takes 0.6 s and 20 MB. It is
     * needed only to rank several candidates.
     */
    private static Method resolveMethod(UDF function, List<TypeInfo> types) throws HiveException {
      if (function.getResolver().getClass() == DefaultUDFMethodResolver.class) {
        List<Method> methods =
            Stream.of(function.getClass().getMethods())
                .filter(method -> method.getName().equals("evaluate"))
                .toList();
        for (Method method : methods) {
          if (TypeInfoUtils.getParameterTypeInfos(method, types.size())
                  instanceof List<TypeInfo> parameters
              && (parameters.equals(types)
                  || (methods.size() == 1
                      && IntStream.range(0, types.size())
                          .allMatch(
                              index ->
                                  TypeInfoUtils.implicitConvertible(
                                      types.get(index), parameters.get(index)))))) {
            return method;
          }
        }
      }
      return function.getResolver().getEvalMethod(types);
    }

    @Override
    public SqlType getResultType() {
      return HiveValues.toSqlType(resultInspector);
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] arguments) throws Exception {
      convertArguments(arguments);
      return HiveValues.fromHiveValue(
          resultInspector, method.invoke(function, conversion.convertIfNecessary(arguments)));
    }
  }

  private static final class Generic extends HiveEvaluator {
    private final GenericUDF function;
    private final ObjectInspector resultInspector;
    private final GenericUDF.DeferredObject[] deferredArguments;

    Generic(GenericUDF function, List<Argument> arguments) throws HiveException {
      super(arguments);
      this.function = function;
      resultInspector = function.initialize(inspectors.clone());
      deferredArguments = new GenericUDF.DeferredObject[arguments.size()];
    }

    @Override
    public SqlType getResultType() {
      return HiveValues.toSqlType(resultInspector);
    }

    @Override
    public @Nullable Object evaluate(@Nullable Object[] arguments) throws HiveException {
      convertArguments(arguments);
      for (int index = 0; index < arguments.length; index++) {
        deferredArguments[index] = new GenericUDF.DeferredJavaObject(arguments[index]);
      }
      return HiveValues.fromHiveValue(resultInspector, function.evaluate(deferredArguments));
    }
  }

  /** Returns the rows that one input row generates as an array of structs. */
  private static final class Table extends HiveEvaluator {
    private final GenericUDTF function;
    private final StructObjectInspector rowInspector;
    private List<@Nullable Object> rows = new ArrayList<>();

    Table(GenericUDTF function, List<Argument> arguments) throws HiveException {
      super(arguments);
      this.function = function;
      rowInspector =
          function.initialize(
              ObjectInspectorFactory.getStandardStructObjectInspector(
                  IntStream.range(0, inspectors.length).mapToObj(index -> "_col" + index).toList(),
                  List.of(inspectors)));
      function.setCollector(row -> rows.add(HiveValues.fromHiveValue(rowInspector, row)));
    }

    @Override
    public SqlType getResultType() {
      return SqlType.createArray(HiveValues.toSqlType(rowInspector));
    }

    @Override
    public Object evaluate(@Nullable Object[] arguments) throws HiveException {
      convertArguments(arguments);
      function.process(arguments);
      List<@Nullable Object> generated = rows;
      rows = new ArrayList<>();
      return generated;
    }

    /** Such rows would depend on how the input is divided among tasks and processes. */
    @Override
    public void close() throws HiveException {
      function.close();
      if (!rows.isEmpty()) {
        throw new UnusableFunctionException(
            "A GenericUDTF that forwards rows in close() is not supported");
      }
    }
  }
}
