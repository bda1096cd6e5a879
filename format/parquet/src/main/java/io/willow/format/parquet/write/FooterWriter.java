package io.willow.format.parquet.write;

import io.willow.format.buffer.PagedBytes;
import io.willow.format.parquet.FooterReader;
import io.willow.format.parquet.Thrift;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collections;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.TypeDefinedOrder;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;

/**
 * The end of a Parquet file, without the metadata of its row groups. That is encoded as each row
 * group ends and kept in {@link PagedBytes}, since as objects it could fill a small worker's heap.
 */
final class FooterWriter {
  private final ByteArrayOutputStream head = new ByteArrayOutputStream();
  private final ByteArrayOutputStream tail = new ByteArrayOutputStream();

  FooterWriter(FileSchema schema, long rowCount, int rowGroupCount) {
    RowGroup insertionPoint =
        new RowGroup() {
          @Override
          public void write(TProtocol protocol) {
            head.writeBytes(tail.toByteArray());
            tail.reset();
          }
        };
    ColumnOrder order = ColumnOrder.TYPE_ORDER(new TypeDefinedOrder());
    FileMetaData metadata =
        new FileMetaData(
                1,
                schema.getElements(),
                rowCount,
                Collections.nCopies(rowGroupCount, insertionPoint))
            .setKey_value_metadata(schema.getMetadata())
            .setCreated_by(schema.getWriterName())
            .setColumn_orders(Collections.nCopies(schema.getLeafPaths().size(), order));
    Thrift.encode(metadata::write, tail);
  }

  static byte[] encodeMagic() {
    return encodeInt(FooterReader.MAGIC);
  }

  /** Returns the bytes that precede the row groups' metadata. */
  byte[] encodeHead() {
    return head.toByteArray();
  }

  /** Returns the rest of the file after {@code rowGroupBytes} of row group metadata. */
  byte[] encodeTail(long rowGroupBytes) {
    int footerBytes = Math.toIntExact(head.size() + rowGroupBytes + tail.size());
    ByteBuffer bytes = ByteBuffer.allocate(tail.size() + 2 * Integer.BYTES);
    return bytes.put(tail.toByteArray()).put(encodeInt(footerBytes)).put(encodeMagic()).array();
  }

  private static byte[] encodeInt(int value) {
    return ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).putInt(value).array();
  }
}
