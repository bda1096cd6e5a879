package io.willow.rpc.codec;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Generates a random value of any type that the protocol uses, from its declaration. */
final class RandomValues {
  private static final int MAX_LIST_DEPTH = 6;

  private final Random random;
  private int listDepth;

  RandomValues(Random random) {
    this.random = random;
  }

  Object generateValue(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      // The limit ends the recursion of a record that has a list of its own type.
      int length = random.nextInt(++listDepth > MAX_LIST_DEPTH ? 1 : 4);
      List<Object> elements =
          Stream.generate(() -> generateValue(arguments[0])).limit(length).toList();
      listDepth--;
      if (generic.getRawType() == List.class) {
        return elements;
      }
      Map<Object, Object> map = new LinkedHashMap<>();
      elements.forEach(key -> map.put(key, generateValue(arguments[1])));
      return map;
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType == Object.class) {
      return switch (random.nextInt(5)) {
        case 0 -> List.of(generateValue(type));
        case 1 -> Map.of("key", generateValue(type));
        default -> generateScalar(pickElement(ScalarCodec.values()));
      };
    }
    if (rawType.isEnum()) {
      return pickElement(rawType.getEnumConstants());
    }
    if (rawType.isSealed()) {
      return generateValue(pickElement(rawType.getPermittedSubclasses()));
    }
    return rawType.isRecord()
        ? generateRecord(rawType)
        : generateScalar(ScalarCodec.findCodec(rawType));
  }

  private Object generateRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    while (true) {
      try {
        return type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
            .newInstance(
                Arrays.stream(components)
                    .map(component -> generateValue(component.getGenericType()))
                    .toArray());
      } catch (InvocationTargetException _) {
        // The constructor refused these values; draw others.
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(type.getName(), e);
      }
    }
  }

  private Object generateScalar(ScalarCodec codec) {
    long number = random.nextLong() >> random.nextInt(Long.SIZE);
    int length = random.nextInt(4);
    return switch (codec) {
      case BOOLEAN -> number < 0;
      case CHAR -> (char) number;
      case INT -> (int) number;
      case LONG -> number;
      case FLOAT -> random.nextFloat();
      case DOUBLE -> random.nextGaussian();
      case STRING -> "é世" + number;
      case BIG_INTEGER -> BigInteger.valueOf(number).pow(length);
      case BIG_DECIMAL -> BigDecimal.valueOf(number, length);
      case BYTE_ARRAY -> BigInteger.valueOf(number).toByteArray();
      case DATE -> LocalDate.ofEpochDay(random.nextInt());
      case DATE_TIME -> LocalDate.EPOCH.atStartOfDay().plusNanos(number);
      case INT_ARRAY -> random.ints(length).toArray();
      case LONG_ARRAY -> random.longs(length).toArray();
      case DOUBLE_ARRAY -> random.doubles(length).toArray();
    };
  }

  private <T> T pickElement(T[] elements) {
    return elements[random.nextInt(elements.length)];
  }
}
