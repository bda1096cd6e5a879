package io.willow.format.parquet;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * Keeps only a prefix of each binary value. Statistics and key-value metadata can have megabytes,
 * which Thrift would load onto the heap even to skip them. Bounds that long are never used.
 */
final class TruncatingProtocol extends TCompactProtocol {
  private static final int MAX_RETAINED_BYTES = 16 << 10;

  private final ThriftSkipper skipper;

  TruncatingProtocol(InputStream input, long maxStringBytes, long maxListSize) throws TException {
    super(new TIOStreamTransport(input), maxStringBytes, maxListSize);
    this.skipper = new ThriftSkipper(input);
  }

  /** The transport has no buffer, so it continues where the skipper stops. */
  void skipStruct() throws TException {
    try {
      skipper.skipStruct(Thrift.MAX_NESTING_DEPTH);
    } catch (IOException e) {
      throw new TException(e.getMessage(), e);
    }
  }

  @Override
  public ByteBuffer readBinary() throws TException {
    // The length is a plain varint, so this reverses the zigzag decoding of readI32.
    int decoded = readI32();
    long remainingBytes = Integer.toUnsignedLong((decoded << 1) ^ (decoded >> 31));
    byte[] prefix = readChunk(remainingBytes);
    for (remainingBytes -= prefix.length; remainingBytes > 0; ) {
      remainingBytes -= readChunk(remainingBytes).length;
    }
    return ByteBuffer.wrap(prefix);
  }

  @Override
  protected void skipBinary() throws TException {
    readBinary();
  }

  private byte[] readChunk(long maxBytes) throws TException {
    byte[] chunk = new byte[(int) Math.min(maxBytes, MAX_RETAINED_BYTES)];
    getTransport().readAll(chunk, 0, chunk.length);
    return chunk;
  }
}
