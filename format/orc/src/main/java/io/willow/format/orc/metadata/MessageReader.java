package io.willow.format.orc.metadata;

import io.willow.format.MalformedDataException;
import io.willow.format.orc.stream.OrcStream;
import java.io.IOException;
import org.apache.orc.protobuf.CodedInputStream;
import org.apache.orc.protobuf.Parser;
import org.apache.orc.protobuf.WireFormat;
import org.jspecify.annotations.Nullable;

/**
 * Walks over the fields of a protobuf message in a stream. Footers grow with the file, so only
 * their small parts are parsed whole, and only those that are needed.
 */
final class MessageReader {
  /** Above any type with its field names, and any statistics with truncated strings. */
  static final int MAX_MESSAGE_BYTES = 1 << 20;

  /** Reads at most the current field; one that it leaves is skipped. */
  @FunctionalInterface
  interface FieldVisitor {
    void visitField(int number, MessageReader field) throws IOException;
  }

  private final CodedInputStream input;
  private int tag;
  private boolean isConsumed;

  private MessageReader(CodedInputStream input) {
    this.input = input;
  }

  /** {@code subject} names the message in errors. */
  static void visitMessage(OrcStream stream, String subject, FieldVisitor visitor) {
    try {
      new MessageReader(CodedInputStream.newInstance(stream.asInputStream())).visitFields(visitor);
    } catch (IOException e) {
      throw new MalformedDataException("the " + subject + " is invalid: " + e.getMessage(), e);
    } finally {
      stream.release();
    }
  }

  private void visitFields(FieldVisitor visitor) throws IOException {
    while ((tag = input.readTag()) != 0) {
      isConsumed = false;
      visitor.visitField(WireFormat.getTagFieldNumber(tag), this);
      if (!isConsumed && !input.skipField(tag)) {
        throw new IOException("unexpected end of a group");
      }
    }
  }

  long readLong() throws IOException {
    consume(WireFormat.WIRETYPE_VARINT);
    return input.readRawVarint64();
  }

  byte[] readBytes() throws IOException {
    byte[] bytes = tryReadBytes(MAX_MESSAGE_BYTES);
    if (bytes == null) {
      throw new IOException("a field exceeds the limit of " + MAX_MESSAGE_BYTES + " bytes");
    }
    return bytes;
  }

  <T> T readMessage(Parser<T> parser) throws IOException {
    return parser.parseFrom(readBytes());
  }

  /** Skips a field of more than {@code maxBytes}, and then returns null. */
  byte @Nullable [] tryReadBytes(int maxBytes) throws IOException {
    consume(WireFormat.WIRETYPE_LENGTH_DELIMITED);
    int length = input.readRawVarint32();
    if (length > maxBytes) {
      input.skipRawBytes(length);
      return null;
    }
    return input.readRawBytes(length);
  }

  void visitNestedFields(FieldVisitor visitor) throws IOException {
    consume(WireFormat.WIRETYPE_LENGTH_DELIMITED);
    int outerLimit = input.pushLimit(input.readRawVarint32());
    new MessageReader(input).visitFields(visitor);
    input.popLimit(outerLimit);
  }

  private void consume(int wireType) throws IOException {
    if (WireFormat.getTagWireType(tag) != wireType) {
      throw new IOException(
          "field " + WireFormat.getTagFieldNumber(tag) + " has the wrong wire type");
    }
    isConsumed = true;
  }
}
