package io.willow.exec.function.encoding;

import io.willow.columnar.DataType;
import io.willow.columnar.Decimals;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.TypeKind;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.ParsedArgument;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.exec.function.runtime.Utf8;
import io.willow.memory.NativeMemory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.function.ToLongFunction;

/** The partition transforms of the Iceberg specification. Timestamps count in UTC. */
final class PartitionTransforms {
  private static final int EPOCH_YEAR = 1970;
  private static final long MICROS_PER_HOUR = 3_600_000_000L;
  private static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

  private PartitionTransforms() {}

  static RowFunction create(BoundCall bound) {
    DataType type = bound.getArgumentType(0);
    ParsedArgument<RowFunction> transform =
        new ParsedArgument<>(1, name -> createTransform(name, type));
    return call -> transform.get(call).compute(call);
  }

  private static RowFunction createTransform(String name, DataType type) {
    ToLongFunction<Invocation> days =
        type.isTimestamp()
            ? call -> Math.floorDiv(call.getLong(0), MICROS_PER_DAY)
            : call -> call.getLong(0);
    return switch (name) {
      case "YEAR" ->
          call ->
              call.setInteger(LocalDate.ofEpochDay(days.applyAsLong(call)).getYear() - EPOCH_YEAR);
      case "MONTH" ->
          call -> {
            LocalDate date = LocalDate.ofEpochDay(days.applyAsLong(call));
            call.setInteger(12L * (date.getYear() - EPOCH_YEAR) + date.getMonthValue() - 1);
          };
      case "DAY" -> call -> call.setInteger(days.applyAsLong(call));
      case "HOUR" -> call -> call.setInteger(Math.floorDiv(call.getLong(0), MICROS_PER_HOUR));
      case "BUCKET" ->
          call -> call.setInteger((hashValue(call, type) & Integer.MAX_VALUE) % call.getInt(2));
      case "TRUNCATE" -> call -> truncateValue(call, type, call.getInt(2));
      default -> throw new IllegalArgumentException("Unknown partition transform " + name);
    };
  }

  private static int hashValue(Invocation call, DataType type) {
    if (type.isDecimal()) {
      byte[] bytes = Decimals.read(type, call.getAddress(0)).unscaledValue().toByteArray();
      NativeMemory.copyFromArray(bytes, 0, call.getBuffer().getSlot(), bytes.length);
      return Murmur3.hashBytes(call.getBuffer().getSlot(), bytes.length);
    }
    return type.physicalType() == PhysicalType.VIEW
        ? Murmur3.hashBytes(call.getData(0), call.getLength(0))
        : Murmur3.hashLong(call.getLong(0));
  }

  private static void truncateValue(Invocation call, DataType type, int width) {
    if (type.isDecimal()) {
      // The result may have one more digit than the type, so it is given as text.
      BigInteger unscaled = Decimals.read(type, call.getAddress(0)).unscaledValue();
      call.setString(
          new BigDecimal(unscaled.subtract(unscaled.mod(BigInteger.valueOf(width))), type.scale())
              .toPlainString());
    } else if (type.isInteger()) {
      // Wraps around below the type's least value, as Iceberg's library does.
      long truncated = call.getLong(0) - Math.floorMod(call.getLong(0), width);
      call.setInteger(type.kind() == TypeKind.BIGINT ? truncated : (int) truncated);
    } else {
      call.setSlice(0, 0, Utf8.skipCharacters(call.getData(0), call.getLength(0), 0, width));
    }
  }
}
