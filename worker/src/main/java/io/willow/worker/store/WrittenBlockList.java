package io.willow.worker.store;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.control.WrittenBlock;
import io.willow.rpc.transport.Connection;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The files of one task attempt, in compressed pages: as objects, those of a task that writes many
 * partitions would fill a small worker's heap. Thread-safe, and fast in sequential order.
 */
public final class WrittenBlockList extends AbstractList<WrittenBlock> {
  private static final int PAGE_BLOCK_COUNT = 128;

  /** The list goes to the driver in one message. */
  private static final int MAX_ENCODED_BYTES = Connection.MAX_FRAME_BYTES / 2;

  private record BlockPage(List<WrittenBlock> blocks) {}

  private static final RecordCodec<BlockPage> CODEC = RecordCodec.of(BlockPage.class);

  private final List<byte[]> pages = new ArrayList<>();
  private final List<WrittenBlock> lastBlocks = new ArrayList<>();
  private List<WrittenBlock> decodedPage = List.of();
  private int decodedPageIndex = -1;
  private long encodedBytes;

  /** Returns whether further files should be added without optional detail. */
  public synchronized boolean isLarge() {
    return encodedBytes > MAX_ENCODED_BYTES / 4;
  }

  @Override
  public synchronized boolean add(WrittenBlock block) {
    lastBlocks.add(block);
    if (lastBlocks.size() == PAGE_BLOCK_COUNT) {
      byte[] encoded = CODEC.encode(new BlockPage(lastBlocks));
      encodedBytes += encoded.length;
      if (encodedBytes > MAX_ENCODED_BYTES) {
        throw new WillowException(
            ErrorCode.LIMIT_EXCEEDED,
            "One task has written %,d files, at least one for each partition. Partition the table by columns with fewer values"
                .formatted(size()));
      }
      ByteArrayOutputStream compressed = new ByteArrayOutputStream();
      try (OutputStream output = new DeflaterOutputStream(compressed)) {
        output.write(encoded);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      pages.add(compressed.toByteArray());
      lastBlocks.clear();
    }
    return true;
  }

  @Override
  public synchronized WrittenBlock get(int index) {
    int pageIndex = index / PAGE_BLOCK_COUNT;
    if (pageIndex >= pages.size()) {
      return lastBlocks.get(index - pages.size() * PAGE_BLOCK_COUNT);
    }
    if (pageIndex != decodedPageIndex) {
      try (InputStream input =
          new InflaterInputStream(new ByteArrayInputStream(pages.get(pageIndex)))) {
        decodedPage = CODEC.decode(input.readAllBytes()).blocks();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      decodedPageIndex = pageIndex;
    }
    return decodedPage.get(index % PAGE_BLOCK_COUNT);
  }

  @Override
  public synchronized int size() {
    return pages.size() * PAGE_BLOCK_COUNT + lastBlocks.size();
  }
}
