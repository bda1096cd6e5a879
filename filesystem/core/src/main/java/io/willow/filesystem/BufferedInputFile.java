package io.willow.filesystem;

import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A file of which one range is on the heap, so that the small reads of a footer or a header cost a
 * single request. For coordinators; tasks buffer in pool pages.
 */
public final class BufferedInputFile implements InputFile {
  private static final int REFILL_BYTES = 1 << 20;

  private final InputFile delegate;
  private final long length;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long bufferStart;

  private BufferedInputFile(InputFile delegate, long length) {
    this.delegate = delegate;
    this.length = length;
  }

  /** Opens {@code file}, and buffers up to {@code byteCount} from {@code start} if it is remote. */
  public static InputFile readRange(FileOpener opener, DataFile file, long start, int byteCount)
      throws IOException {
    InputFile input = opener.open(file);
    if (!input.isRemote()) {
      return input;
    }
    BufferedInputFile buffered = new BufferedInputFile(input, file.length());
    buffered.fillBuffer(start, byteCount);
    return buffered;
  }

  private void fillBuffer(long start, int byteCount) throws IOException {
    buffer = ByteBuffer.allocate((int) Math.min(byteCount, length - start));
    bufferStart = start;
    delegate.read(start, buffer);
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    int byteCount = target.remaining();
    if (position < bufferStart || position + byteCount > bufferStart + buffer.capacity()) {
      fillBuffer(position, Math.max(byteCount, REFILL_BYTES));
    }
    target.put(buffer.array(), (int) (position - bufferStart), byteCount);
  }

  @Override
  public void checkComplete() throws IOException {
    delegate.checkComplete();
  }

  @Override
  public void close() throws IOException {
    delegate.close();
  }
}
