package io.willow.format.parquet.read;

import io.willow.columnar.StringView;
import io.willow.format.MalformedDataException;
import io.willow.format.buffer.Buffer;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.buffer.ByteWindow;
import io.willow.format.parquet.ColumnNode.Leaf;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;

/** Creates the decoder for each page of one column, and owns the buffers that they reuse. */
final class ValueDecoders {
  private final Type type;
  private final int width;
  private final Buffer suffixLengths;
  private final Buffer prefixLengths;
  private final Buffer strings;

  ValueDecoders(Leaf leaf, BufferAllocator allocator) {
    type = leaf.storedType();
    width = leaf.storedWidth();
    suffixLengths = allocator.newBuffer();
    prefixLengths = allocator.newBuffer();
    strings = allocator.newBuffer();
  }

  /** Returns a decoder for {@code input}, which holds at most {@code maxCount} values. */
  ValueDecoder newDecoder(Encoding encoding, ByteWindow input, int maxCount) {
    if (encoding == Encoding.PLAIN) {
      return switch (type) {
        case BOOLEAN -> new PlainBooleanDecoder(input);
        case BYTE_ARRAY -> new PlainStringDecoder(input, maxCount);
        default -> new PlainFixedWidthDecoder(input, width);
      };
    }
    if (encoding == Encoding.RLE && type == Type.BOOLEAN) {
      input.readInt();
      RleDecoder runs = new RleDecoder(input, 1);
      return (count, scratch) -> unpackBooleans(runs.readBitmap(count, scratch), 0, count, scratch);
    }
    if (encoding == Encoding.DELTA_BINARY_PACKED && (type == Type.INT32 || type == Type.INT64)) {
      return new DeltaIntegerDecoder(input, width);
    }
    if (encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY && type == Type.BYTE_ARRAY) {
      return new DeltaStringDecoder(input, maxCount, null, suffixLengths, strings);
    }
    if (encoding == Encoding.DELTA_BYTE_ARRAY
        && (type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY)) {
      ValueDecoder views =
          new DeltaStringDecoder(input, maxCount, prefixLengths, suffixLengths, strings);
      return type == Type.BYTE_ARRAY ? views : new FixedLengthAdapter(views, width);
    }
    if (encoding == Encoding.BYTE_STREAM_SPLIT && type != Type.BYTE_ARRAY && type != Type.BOOLEAN) {
      return new ByteStreamSplitDecoder(input, width);
    }
    throw new MalformedDataException("the encoding " + encoding + " is not supported for " + type);
  }

  private static long unpackBooleans(long bits, long first, int count, Scratch scratch) {
    long target = scratch.allocate(count + 8L);
    BitUnpacker.unpackBooleans(bits, first, count, target);
    return target;
  }

  private record PlainFixedWidthDecoder(ByteWindow input, int width) implements ValueDecoder {
    @Override
    public int prepare(int maxCount) {
      return Math.clamp(PageReader.WINDOW_BYTES / width, 1, maxCount);
    }

    @Override
    public long decode(int count, Scratch scratch) {
      return input.take((long) count * width);
    }
  }

  private static final class PlainBooleanDecoder implements ValueDecoder {
    private final ByteWindow input;
    private long nextIndex;

    PlainBooleanDecoder(ByteWindow input) {
      this.input = input;
    }

    @Override
    public long decode(int count, Scratch scratch) {
      nextIndex += count;
      return unpackBooleans(input.peek((nextIndex + 7) / 8), nextIndex - count, count, scratch);
    }
  }

  private static final class ByteStreamSplitDecoder implements ValueDecoder {
    private final int width;
    private final long streamBytes;
    private final ByteWindow firstStream;

    ByteStreamSplitDecoder(ByteWindow input, int width) {
      this.width = width;
      streamBytes = input.getRemainingBytes() / width;
      firstStream = new ByteWindow(input.take(streamBytes * width), streamBytes);
    }

    @Override
    public long decode(int count, Scratch scratch) {
      long source = firstStream.take(count);
      long target = scratch.allocate((long) count * width);
      for (int stream = 0; stream < width; stream++) {
        scatterBytes(source + stream * streamBytes, count, target + stream);
      }
      return target;
    }

    private void scatterBytes(long source, int count, long target) {
      for (int index = 0; index < count; index++) {
        NativeMemory.putByte(target + (long) index * width, NativeMemory.getByte(source + index));
      }
    }
  }

  /** Turns string views into the PLAIN layout of FIXED_LEN_BYTE_ARRAY. */
  private record FixedLengthAdapter(ValueDecoder views, int width) implements ValueDecoder {
    @Override
    public int prepare(int maxCount) {
      return views.prepare(maxCount);
    }

    @Override
    public long decode(int count, Scratch scratch) {
      long view = views.decode(count, scratch);
      long target = scratch.allocate((long) count * width);
      for (int index = 0; index < count; index++, view += StringView.BYTES) {
        if (StringView.length(view) != width) {
          throw new MalformedDataException(
              "a value has " + StringView.length(view) + " bytes, but its type has " + width);
        }
        NativeMemory.copy(StringView.dataAddress(view), target + (long) index * width, width);
      }
      return target;
    }
  }
}
