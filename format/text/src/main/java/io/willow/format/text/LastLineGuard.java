package io.willow.format.text;

import io.willow.filesystem.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Refuses an unterminated last line of a file that is still being written. HDFS lists such a file
 * with the length of its full blocks, so the line may be the first part of a record.
 */
final class LastLineGuard implements InputFile {
  private final InputFile delegate;
  private final long length;
  private boolean isChecked;

  LastLineGuard(InputFile delegate, long length) {
    this.delegate = delegate;
    this.length = length;
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    boolean readsLastByte = target.hasRemaining() && position + target.remaining() == length;
    delegate.read(position, target);
    if (readsLastByte && !isChecked && target.get(target.limit() - 1) != '\n') {
      delegate.checkComplete();
      isChecked = true;
    }
  }

  @Override
  public void close() throws IOException {
    delegate.close();
  }
}
