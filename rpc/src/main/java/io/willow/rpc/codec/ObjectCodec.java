package io.willow.rpc.codec;

import java.util.List;
import java.util.Map;

/** Encodes a component declared as {@code Object}: a scalar, or a list or map of such objects. */
record ObjectCodec() implements ValueCodec {
  private static final int LIST_TAG = -1;
  private static final int MAP_TAG = -2;
  private static final List<ScalarCodec> SCALARS = List.of(ScalarCodec.values());

  @Override
  public void write(ByteWriter output, Object value) {
    int tag =
        switch (value) {
          case List<?> _ -> LIST_TAG;
          case Map<?, ?> _ -> MAP_TAG;
          default -> getScalarTag(value.getClass());
        };
    output.writeByte(tag);
    output.enterNested();
    getCodec(tag).write(output, value);
    output.exitNested();
  }

  @Override
  public Object read(ByteReader input) {
    input.enterNested();
    Object value = getCodec(input.readByte()).read(input);
    input.exitNested();
    return value;
  }

  private static int getScalarTag(Class<?> type) {
    ScalarCodec scalar = ScalarCodec.findCodec(type);
    if (scalar == null) {
      throw new IllegalArgumentException("RecordCodec does not support an Object of " + type);
    }
    return scalar.ordinal();
  }

  private ValueCodec getCodec(int tag) {
    if (tag < MAP_TAG || tag >= SCALARS.size()) {
      throw new MalformedMessageException("An Object has the unknown tag " + tag);
    }
    return switch (tag) {
      case LIST_TAG -> new CompositeCodecs.CollectionCodec(this, false);
      case MAP_TAG -> new CompositeCodecs.MapCodec(this, this);
      default -> SCALARS.get(tag);
    };
  }
}
