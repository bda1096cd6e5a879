package io.willow.runner;

import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.hive.ql.exec.UDF;
import org.apache.hadoop.hive.ql.udf.generic.GenericUDF;
import org.apache.hadoop.hive.ql.udf.generic.GenericUDTF;
import org.apache.hadoop.hive.serde2.objectinspector.ObjectInspector;
import org.apache.hadoop.hive.serde2.objectinspector.ObjectInspectorConverters;
import org.apache.hadoop.hive.serde2.objectinspector.PrimitiveObjectInspector;

/** Finds the fields in which a function could pass a value from one row to the next. */
final class MutableFields {
  private static final List<Class<?>> BASE_CLASSES =
      List.of(UDF.class, GenericUDF.class, GenericUDTF.class);

  /** These describe the types of arguments, so {@code initialize} may assign them. */
  private static final List<Class<?>> METADATA_TYPES =
      List.of(
          ObjectInspector.class,
          ObjectInspectorConverters.Converter.class,
          PrimitiveObjectInspector.PrimitiveCategory.class);

  private static final List<Class<?>> IMMUTABLE_TYPES =
      List.of(
          String.class,
          BigDecimal.class,
          BigInteger.class,
          Pattern.class,
          Charset.class,
          DateTimeFormatter.class);

  private MutableFields() {}

  /** Returns the name of such a field, which is qualified if it is in another class. */
  static Optional<String> findField(Class<?> functionClass) {
    List<Class<?>> classes =
        Stream.<Class<?>>iterate(functionClass, Objects::nonNull, Class::getSuperclass)
            .takeWhile(type -> type != Object.class && !BASE_CLASSES.contains(type))
            .toList();
    return findOwnField(classes).map(Field::getName).or(() -> StaticState.findField(classes));
  }

  private static Optional<Field> findOwnField(List<Class<?>> classes) {
    List<Field> candidates =
        classes.stream()
            .flatMap(type -> Stream.of(type.getDeclaredFields()))
            .filter(MutableFields::mayHoldState)
            .toList();
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    List<MethodFlow> methods = MethodFlow.analyzeRowMethods(classes);
    return candidates.stream()
        .filter(field -> !isReadOnly(field, methods) && !isBuffer(field, methods))
        .findFirst();
  }

  /** Returns whether only constructors and {@code initialize} can change the field's value. */
  private static boolean isReadOnly(Field field, List<MethodFlow> methods) {
    return methods.stream().noneMatch(method -> method.assignsField(field))
        && (isImmutable(field.getType())
            || (hasImmutableElements(field)
                && methods.stream().allMatch(method -> method.onlyLooksUpElements(field))));
  }

  /** Returns whether each call replaces the field's content before it uses any. */
  private static boolean isBuffer(Field field, List<MethodFlow> methods) {
    return methods.stream().noneMatch(method -> method.readsBeforeReset(field));
  }

  private static boolean hasImmutableElements(Field field) {
    return field.getGenericType() instanceof ParameterizedType collection
        ? Stream.of(collection.getActualTypeArguments())
            .allMatch(element -> element instanceof Class<?> type && isImmutable(type))
        : field.getType().isArray() && isImmutable(field.getType().getComponentType());
  }

  private static boolean isImmutable(Class<?> type) {
    return MethodType.methodType(type).unwrap().returnType().isPrimitive()
        || type.isEnum()
        || IMMUTABLE_TYPES.contains(type);
  }

  private static boolean mayHoldState(Field field) {
    Class<?> type = field.getType();
    Class<?> elementType = type.isArray() ? type.getComponentType() : type;
    if (METADATA_TYPES.stream().anyMatch(metadata -> metadata.isAssignableFrom(elementType))
        || type.getSimpleName().matches("Log|Logger")) {
      return false;
    }
    return !Modifier.isFinal(field.getModifiers()) || !isImmutable(type);
  }
}
