package io.willow.rpc.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The codecs of primitives, strings, numbers and primitive arrays. */
enum ScalarCodec implements ValueCodec {
  BOOLEAN(boolean.class, Boolean.class),
  CHAR(char.class, Character.class),
  INT(int.class, Integer.class),
  LONG(long.class, Long.class),
  FLOAT(float.class, Float.class),
  DOUBLE(double.class, Double.class),
  STRING(String.class),
  BIG_INTEGER(BigInteger.class),
  BIG_DECIMAL(BigDecimal.class),
  BYTE_ARRAY(byte[].class),
  INT_ARRAY(int[].class),
  LONG_ARRAY(long[].class),
  DOUBLE_ARRAY(double[].class),
  DATE(LocalDate.class),
  DATE_TIME(LocalDateTime.class);

  private final List<Class<?>> types;

  ScalarCodec(Class<?>... types) {
    this.types = List.of(types);
  }

  static @Nullable ScalarCodec findCodec(Class<?> type) {
    for (ScalarCodec codec : values()) {
      if (codec.types.contains(type)) {
        return codec;
      }
    }
    return null;
  }

  @Override
  public void write(ByteWriter output, Object value) {
    switch (this) {
      case BOOLEAN -> output.writeByte((Boolean) value ? 1 : 0);
      case CHAR -> output.writeLong((Character) value);
      case INT, LONG -> output.writeLong(((Number) value).longValue());
      case FLOAT -> output.writeLong(Float.floatToRawIntBits((Float) value));
      case DOUBLE -> output.writeLong(Double.doubleToRawLongBits((Double) value));
      case STRING, DATE, DATE_TIME ->
          output.writeBytes(value.toString().getBytes(StandardCharsets.UTF_8));
      case BIG_INTEGER -> output.writeBytes(((BigInteger) value).toByteArray());
      case BIG_DECIMAL -> {
        output.writeBytes(((BigDecimal) value).unscaledValue().toByteArray());
        output.writeLong(((BigDecimal) value).scale());
      }
      case BYTE_ARRAY -> output.writeBytes((byte[]) value);
      case INT_ARRAY -> writeInts(output, (int[]) value);
      case LONG_ARRAY -> writeLongs(output, (long[]) value);
      case DOUBLE_ARRAY ->
          writeLongs(
              output,
              Arrays.stream((double[]) value).mapToLong(Double::doubleToRawLongBits).toArray());
    }
  }

  @Override
  public Object read(ByteReader input) {
    return switch (this) {
      case BOOLEAN -> input.readByte() != 0;
      case CHAR -> (char) input.readInt();
      case INT -> input.readInt();
      case LONG -> input.readLong();
      case FLOAT -> Float.intBitsToFloat(input.readInt());
      case DOUBLE -> Double.longBitsToDouble(input.readLong());
      case STRING -> new String(input.readBytes(), StandardCharsets.UTF_8);
      case DATE -> LocalDate.parse((String) STRING.read(input));
      case DATE_TIME -> LocalDateTime.parse((String) STRING.read(input));
      case BIG_INTEGER -> readBigInteger(input);
      case BIG_DECIMAL -> new BigDecimal(readBigInteger(input), input.readInt());
      case BYTE_ARRAY -> input.readBytes();
      case INT_ARRAY -> readInts(input);
      case LONG_ARRAY -> readLongs(input);
      case DOUBLE_ARRAY ->
          Arrays.stream(readLongs(input)).mapToDouble(Double::longBitsToDouble).toArray();
    };
  }

  private static BigInteger readBigInteger(ByteReader input) {
    byte[] bytes = input.readBytes();
    if (bytes.length == 0) {
      throw new MalformedMessageException("A BigInteger has length 0");
    }
    return new BigInteger(bytes);
  }

  private static void writeInts(ByteWriter output, int[] values) {
    output.writeLong(values.length);
    for (int value : values) {
      output.writeLong(value);
    }
  }

  private static void writeLongs(ByteWriter output, long[] values) {
    output.writeLong(values.length);
    for (long value : values) {
      output.writeLong(value);
    }
  }

  private static int[] readInts(ByteReader input) {
    int[] values = new int[input.readCount()];
    for (int index = 0; index < values.length; index++) {
      values[index] = input.readInt();
    }
    return values;
  }

  private static long[] readLongs(ByteReader input) {
    long[] values = new long[input.readCount()];
    for (int index = 0; index < values.length; index++) {
      values[index] = input.readLong();
    }
    return values;
  }
}
