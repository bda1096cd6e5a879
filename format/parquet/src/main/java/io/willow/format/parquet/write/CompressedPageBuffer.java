package io.willow.format.parquet.write;

import io.willow.format.buffer.FileSink;
import io.willow.format.buffer.PagedBytes;
import io.willow.format.codec.Zstd;
import io.willow.format.parquet.Thrift;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.Reservation;
import io.willow.memory.Scratch;
import java.util.zip.CRC32;
import org.apache.parquet.format.PageHeader;

/**
 * Compresses the pages of a row group into spillable memory. They arrive with the columns
 * interleaved, while the file needs each column's pages together.
 */
final class CompressedPageBuffer implements AutoCloseable {
  /** The most bytes of values that a column buffers for one page. */
  static final int MAX_VALUE_BYTES = 128 << 10;

  /** The most entries, NULLs included, in one page. */
  static final int MAX_ENTRIES = 16 << 10;

  static final int WORKSPACE_BYTES = 1 << 20;

  /** Values, two kinds of levels, and the worst expansion by their encodings. */
  private static final int MAX_BODY_BYTES = MAX_VALUE_BYTES + 2 * MAX_ENTRIES + (8 << 10);

  private static final int COMPRESSION_LEVEL = 1;

  /** A page in the buffer. Its header follows its body, because it contains the body's size. */
  record BufferedPage(long offset, int bodyBytes, int headerBytes, int uncompressedBodyBytes) {}

  private final Reservation reservation;
  private final Page workspace;
  private final PagedBytes buffer;
  private final long body;

  private final long compressed;
  private final long compressedCapacity = Zstd.getMaxCompressedLength(MAX_BODY_BYTES);
  private final long context;
  private final CRC32 checksum = new CRC32();
  private int pageCount;
  private long pageOffset;
  private long uncompressedBytes;

  CompressedPageBuffer(Reservation reservation, int pageBytes) {
    this.reservation = reservation;
    buffer = new PagedBytes(reservation, pageBytes);
    workspace = reservation.allocate(WORKSPACE_BYTES);
    Scratch arena = new Scratch(workspace.address(), WORKSPACE_BYTES);
    body = arena.allocate(MAX_BODY_BYTES);
    compressed = arena.allocate(compressedCapacity);

    long contextBytes = arena.availableBytes();
    context = Zstd.initCompressor(arena.allocate(contextBytes), contextBytes);
  }

  /** Returns the buffer in which a page's body is encoded. */
  long getBodyAddress() {
    return body;
  }

  /** Returns memory for {@link #MAX_ENTRIES} longs, valid until the body is appended. */
  long getTemporaryAddress() {
    return compressed;
  }

  /** Adds bytes to the current page. A large body becomes a sequence of zstd frames. */
  void appendBody(long address, long bytes) {
    for (long done = 0; done < bytes; done += MAX_BODY_BYTES) {
      long count = Math.min(MAX_BODY_BYTES, bytes - done);
      long frameBytes =
          Zstd.compress(
              context, address + done, count, compressed, compressedCapacity, COMPRESSION_LEVEL);
      checksum.update(NativeMemory.asByteBuffer(compressed, (int) frameBytes));
      buffer.append(compressed, frameBytes);
    }
    uncompressedBytes += bytes;
  }

  /** Completes {@code header} with the current page's sizes and checksum, and stores it. */
  BufferedPage finishPage(PageHeader header) {
    int bodyBytes = Math.toIntExact(buffer.getLength() - pageOffset);
    header.setCompressed_page_size(bodyBytes);
    header.setUncompressed_page_size(Math.toIntExact(uncompressedBytes));
    header.setCrc((int) checksum.getValue());
    int headerBytes = buffer.append(Thrift.encode(header::write));
    BufferedPage page =
        new BufferedPage(pageOffset, bodyBytes, headerBytes, (int) uncompressedBytes);
    pageOffset = buffer.getLength();
    uncompressedBytes = 0;
    checksum.reset();
    pageCount++;
    return page;
  }

  long getBufferedBytes() {
    return buffer.getLength();
  }

  int getPageCount() {
    return pageCount;
  }

  void copyPage(BufferedPage page, FileSink file) {
    file.write(buffer, page.offset + page.bodyBytes, page.headerBytes);
    file.write(buffer, page.offset, page.bodyBytes);
  }

  void clear() {
    buffer.close();
    pageOffset = 0;
    pageCount = 0;
  }

  @Override
  public void close() {
    clear();
    reservation.free(workspace);
  }
}
