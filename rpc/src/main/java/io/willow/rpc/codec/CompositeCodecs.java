package io.willow.rpc.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the codec of a record, sealed interface, enum or collection from its declaration. */
final class CompositeCodecs {
  private static final ClassValue<ValueCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected ValueCodec computeValue(Class<?> type) {
          return createCodec(type);
        }
      };

  private CompositeCodecs() {}

  static ValueCodec getCodec(Type type) {
    if (type instanceof Class<?> rawType) {
      return CODECS.get(rawType);
    }
    if (type instanceof ParameterizedType generic) {
      Type rawType = generic.getRawType();
      Type[] arguments = generic.getActualTypeArguments();
      if (rawType == List.class || rawType == Set.class) {
        return new CollectionCodec(getCodec(arguments[0]), rawType == Set.class);
      }
      if (rawType == Map.class) {
        return new MapCodec(getCodec(arguments[0]), getCodec(arguments[1]));
      }
    }
    throw new IllegalArgumentException("RecordCodec does not support type " + type);
  }

  private static ValueCodec createCodec(Class<?> type) {
    ScalarCodec scalar = ScalarCodec.findCodec(type);
    if (scalar != null) {
      return scalar;
    }
    if (type == Object.class) {
      return new ObjectCodec();
    }
    if (type.isEnum()) {
      return new EnumCodec(type);
    }
    if (type.isRecord()) {
      return new ComponentsCodec(type);
    }
    if (type.isSealed()) {
      return new VariantCodec(type);
    }
    throw new IllegalArgumentException("RecordCodec does not support type " + type.getName());
  }

  /**
   * Alternatives are tagged by the hash of their {@link Tags name}, so adding or reordering them is
   * safe.
   */
  private static final class TagTable<T> {
    private final Class<?> owner;
    private final Map<Integer, T> alternatives = new HashMap<>();

    TagTable(Class<?> owner) {
      this.owner = owner;
    }

    void addAlternative(String name, T alternative) {
      T previous = alternatives.put(name.hashCode(), alternative);
      if (previous != null && !previous.equals(alternative)) {
        throw new IllegalArgumentException(
            previous + " and " + alternative + " have the same tag; rename one");
      }
    }

    T readAlternative(ByteReader input) {
      int tag = input.readInt();
      T alternative = alternatives.get(tag);
      if (alternative == null) {
        throw new MalformedMessageException(
            owner.getSimpleName() + " has no alternative with tag " + tag);
      }
      return alternative;
    }
  }

  private static final class EnumCodec implements ValueCodec {
    private final TagTable<Object> constants;

    private final int[] tagsByOrdinal;
    private final int[] levelsByOrdinal;

    EnumCodec(Class<?> type) {
      constants = new TagTable<>(type);
      tagsByOrdinal = new int[type.getEnumConstants().length];
      levelsByOrdinal = new int[tagsByOrdinal.length];
      for (Object value : type.getEnumConstants()) {
        Enum<?> constant = (Enum<?>) value;
        String tag = Tags.getTag(constant);
        constants.addAlternative(tag, constant);
        tagsByOrdinal[constant.ordinal()] = tag.hashCode();
        levelsByOrdinal[constant.ordinal()] = Tags.getLevel(constant);
      }
    }

    @Override
    public void write(ByteWriter output, Object value) {
      int ordinal = ((Enum<?>) value).ordinal();
      output.checkLevel(value, levelsByOrdinal[ordinal]);
      output.writeLong(tagsByOrdinal[ordinal]);
    }

    @Override
    public Object read(ByteReader input) {
      return constants.readAlternative(input);
    }
  }

  private static final class VariantCodec implements ValueCodec {
    private static final class Variant {
      final Class<?> type;
      final int tag;

      /** Resolved on first use, so that a process reflects only on the variants that it meets. */
      private volatile @Nullable ValueCodec codec;

      Variant(Class<?> type) {
        this.type = type;
        tag = Tags.getTag(type).hashCode();
      }

      ValueCodec getCodec() {
        ValueCodec resolved = codec;
        if (resolved == null) {
          resolved = CODECS.get(type);
          codec = resolved;
        }
        return resolved;
      }

      @Override
      public String toString() {
        return type.toString();
      }
    }

    private final TagTable<Variant> variants;
    private final Map<Class<?>, Variant> variantsByType = new HashMap<>();

    VariantCodec(Class<?> type) {
      variants = new TagTable<>(type);
      addVariants(type);
    }

    private void addVariants(Class<?> type) {
      for (Class<?> variant : type.getPermittedSubclasses()) {
        if (variant.isInterface() && variant.isSealed()) {
          addVariants(variant);
        } else {
          variants.addAlternative(
              Tags.getTag(variant), variantsByType.computeIfAbsent(variant, Variant::new));
        }
      }
    }

    @Override
    public void write(ByteWriter output, Object value) {
      Class<?> type =
          value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
      Variant variant = requireNonNull(variantsByType.get(type));
      output.writeLong(variant.tag);
      variant.getCodec().write(output, value);
    }

    @Override
    public Object read(ByteReader input) {
      return variants.readAlternative(input).getCodec().read(input);
    }
  }

  private static final class ComponentsCodec implements ValueCodec {
    /** {@code absentValue} stands for the component in bytes of a level below {@code level}. */
    private record Component(
        Field field,
        boolean isPrimitive,
        ValueCodec codec,
        int level,
        @Nullable Object absentValue) {}

    private final Class<?> type;
    private final int level;
    private final Constructor<?> constructor;

    /** Resolved on first use, because a record may contain its own type. */
    private volatile Component @Nullable [] components;

    ComponentsCodec(Class<?> type) {
      this.type = type;
      level = Tags.getLevel(type);
      try {
        constructor =
            type.getDeclaredConstructor(
                Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new));
      } catch (NoSuchMethodException e) {
        throw new LinkageError(type + " has no canonical constructor", e);
      }
      constructor.setAccessible(true);
    }

    private Component[] getComponents() throws NoSuchFieldException {
      Component[] resolved = components;
      if (resolved == null) {
        resolved = new Component[constructor.getParameterCount()];
        int index = 0;
        for (RecordComponent component : type.getRecordComponents()) {
          var field = type.getDeclaredField(component.getName());
          field.setAccessible(true);
          resolved[index++] =
              new Component(
                  field,
                  field.getType().isPrimitive(),
                  getCodec(component.getGenericType()),
                  Tags.getLevel(component),
                  getAbsentValue(field.getType()));
        }
        components = resolved;
      }
      return resolved;
    }

    private static @Nullable Object getAbsentValue(Class<?> type) {
      return type.isPrimitive()
          ? Array.get(Array.newInstance(type, 1), 0)
          : Map.of(List.class, List.of(), Set.class, Set.of(), Map.class, Map.of()).get(type);
    }

    @Override
    public void write(ByteWriter output, Object value) {
      output.checkLevel(type, level);
      if (output.sharedRecords.isShared(type)
          && output.sharedRecords.tryWriteReference(output, value)) {
        return;
      }
      output.enterNested();
      try {
        for (Component component : getComponents()) {
          if (component.level > output.level) {
            if (!Objects.equals(component.field.get(value), component.absentValue)) {
              output.checkLevel(component.field, component.level);
            }
          } else if (component.isPrimitive && component.codec == ScalarCodec.LONG) {
            output.writeLong(component.field.getLong(value));
          } else if (component.isPrimitive) {
            component.codec.write(output, component.field.get(value));
          } else {
            component.codec.writeNullable(output, component.field.get(value));
          }
        }
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("Cannot read the components of " + type, e);
      }
      output.exitNested();
    }

    @Override
    public Object read(ByteReader input) {
      return input.sharedRecords.isShared(type)
          ? input.sharedRecords.readRecord(type, input, () -> readComponents(input))
          : readComponents(input);
    }

    private Object readComponents(ByteReader input) {
      RecordMigration<?, ?> migration = input.findMigration(type);
      if (migration != null) {
        return migration.read(input);
      }
      input.enterNested();
      try {
        @Nullable Object[] arguments = new Object[constructor.getParameterCount()];
        int index = 0;
        for (Component component : getComponents()) {
          if (component.level > input.level) {
            arguments[index++] = component.absentValue;
            continue;
          }
          boolean isPresent = component.isPrimitive || input.readByte() != 0;
          arguments[index++] = isPresent ? component.codec.read(input) : null;
        }
        input.exitNested();
        return constructor.newInstance(arguments);
      } catch (InvocationTargetException e) {
        throw new MalformedMessageException(
            "Invalid " + type.getSimpleName() + ": " + e.getCause(), e.getCause());
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("Cannot construct " + type, e);
      }
    }
  }

  record CollectionCodec(ValueCodec elementCodec, boolean isSet) implements ValueCodec {
    @Override
    public void write(ByteWriter output, Object value) {
      Collection<?> elements = (Collection<?>) value;
      output.writeLong(elements.size());
      for (Object element : elements) {
        elementCodec.writeNullable(output, element);
      }
    }

    @Override
    public Object read(ByteReader input) {
      if (!isSet
          && elementCodec instanceof ComponentsCodec records
          && input.sharedRecords.findListBuilder(records.type)
              instanceof SharedRecords.ListBuilder builder) {
        return builder.buildList(input.readCount(), () -> elementCodec.readNullable(input));
      }
      List<@Nullable Object> elements = new ArrayList<>();
      for (int remaining = input.readCount(); remaining > 0; remaining--) {
        elements.add(elementCodec.readNullable(input));
      }
      return isSet
          ? Collections.unmodifiableSet(new LinkedHashSet<>(elements))
          : Collections.unmodifiableList(elements);
    }
  }

  record MapCodec(ValueCodec keyCodec, ValueCodec valueCodec) implements ValueCodec {
    @Override
    public void write(ByteWriter output, Object value) {
      Map<?, ?> map = (Map<?, ?>) value;
      output.writeLong(map.size());
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        keyCodec.writeNullable(output, entry.getKey());
        valueCodec.writeNullable(output, entry.getValue());
      }
    }

    @Override
    public Object read(ByteReader input) {
      Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
      for (int remaining = input.readCount(); remaining > 0; remaining--) {
        map.put(keyCodec.readNullable(input), valueCodec.readNullable(input));
      }
      return map.isEmpty() ? Map.of() : Collections.unmodifiableMap(map);
    }
  }
}
