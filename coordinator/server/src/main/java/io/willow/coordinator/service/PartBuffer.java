package io.willow.coordinator.service;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;

/**
 * Withholds one task's rows until all have arrived, because a recomputed part may order them
 * differently. A large part goes to a temporary file, and past it if the disk is nearly full.
 */
final class PartBuffer extends OutputStream {
  /** Each open result holds this much for as long as its client does not read. */
  private static final int MAX_HEAP_BYTES = 128 << 10;

  /** Left for the replicated log, which may share the disk. */
  private static final long RESERVED_DISK_BYTES = 1L << 30;

  private final OutputStream target;
  private final ByteArrayOutputStream tail = new ByteArrayOutputStream();
  private @Nullable FileChannel file;
  private boolean isForwarding;

  PartBuffer(OutputStream target) {
    this.target = target;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    tail.write(bytes, offset, length);
    if (tail.size() < MAX_HEAP_BYTES) {
      return;
    }
    if (isForwarding
        || new File(System.getProperty("java.io.tmpdir")).getUsableSpace() < RESERVED_DISK_BYTES) {
      forwardRows();
      return;
    }
    if (file == null) {
      file = FileChannel.open(Files.createTempFile("result", null), READ, WRITE, DELETE_ON_CLOSE);
    }
    tail.writeTo(Channels.newOutputStream(file));
    tail.reset();
  }

  /** Passes everything written so far to the target. */
  void forwardRows() throws IOException {
    isForwarding = true;
    if (file != null) {
      Channels.newInputStream(file.position(0)).transferTo(target);
      file.truncate(0);
    }
    tail.writeTo(target);
    tail.reset();
  }

  /** Returns whether the target may have received rows, so that the part cannot be read again. */
  boolean isForwarding() {
    return isForwarding;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
