package io.willow.format.parquet;

import io.willow.format.MalformedDataException;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Thrift's compact protocol, with limits that keep corrupt metadata from exhausting the heap. */
public final class Thrift {
  static final int MAX_NESTING_DEPTH = 32;
  private static final int MAX_STRING_BYTES = 16 << 20;
  private static final int MAX_LIST_SIZE = 1 << 20;

  static {
    TProtocolUtil.setMaxSkipDepth(MAX_NESTING_DEPTH);
  }

  private Thrift() {}

  /** Reads or writes Thrift values. */
  @FunctionalInterface
  public interface ProtocolAction {
    void run(TProtocol protocol) throws TException;
  }

  /** Decodes at most {@code maxBytes}; {@code subject} names the structure in errors. */
  public static void decode(
      String subject, InputStream input, long maxBytes, ProtocolAction action) {
    try {
      action.run(
          new TruncatingProtocol(
              input, Math.min(maxBytes, MAX_STRING_BYTES), Math.min(maxBytes, MAX_LIST_SIZE)));
    } catch (TException e) {
      throw new MalformedDataException("corrupt Parquet " + subject + ": " + e.getMessage(), e);
    }
  }

  /** Skips a struct of a protocol that {@link #decode} made. */
  static void skipStruct(TProtocol protocol) throws TException {
    ((TruncatingProtocol) protocol).skipStruct();
  }

  public static byte[] encode(ProtocolAction action) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    encode(action, output);
    return output.toByteArray();
  }

  public static void encode(ProtocolAction action, ByteArrayOutputStream output) {
    try {
      action.run(new TCompactProtocol(new TIOStreamTransport(output)));
    } catch (TException e) {
      throw new IllegalStateException("Cannot encode Parquet metadata", e);
    }
  }
}
