package io.willow.format.parquet.write;

import io.willow.format.buffer.PagedBytes;
import io.willow.format.buffer.RangeCopier;
import io.willow.format.io.OutputFile;
import io.willow.memory.NativeMemory;
import io.willow.memory.Page;
import io.willow.memory.TaskContext;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Collects a file's bytes into large aligned writes, during which the task gives up its core. */
final class FileSink implements AutoCloseable {
  @FunctionalInterface
  private interface FileAction {
    void run() throws IOException;
  }

  private final TaskContext task;
  private final OutputFile file;
  private final Page buffer;
  private int bufferedBytes;
  private long position;

  FileSink(TaskContext task, OutputFile file, Page buffer) {
    this.task = task;
    this.file = file;
    this.buffer = buffer;
  }

  long position() {
    return position;
  }

  void write(PagedBytes source, long offset, long bytes) {
    writeRange(bytes, (done, target, count) -> source.read(offset + done, target, count));
  }

  void write(byte[] source) {
    writeRange(
        source.length,
        (done, target, count) ->
            NativeMemory.copyFromArray(source, (int) done, target, (int) count));
  }

  private void writeRange(long bytes, RangeCopier source) {
    for (long done = 0; done < bytes; ) {
      if (bufferedBytes == buffer.sizeBytes()) {
        runBlocking(this::flushBuffer);
      }
      int count = (int) Math.min(bytes - done, buffer.sizeBytes() - bufferedBytes);
      source.copyRange(done, buffer.address() + bufferedBytes, count);
      bufferedBytes += count;
      done += count;
    }
    position += bytes;
  }

  private void flushBuffer() throws IOException {
    int paddingBytes = -bufferedBytes & (OutputFile.BLOCK_BYTES - 1);
    NativeMemory.fill(buffer.address() + bufferedBytes, paddingBytes, (byte) 0);
    file.write(
        NativeMemory.asByteBuffer(buffer.address(), bufferedBytes + paddingBytes), bufferedBytes);
    bufferedBytes = 0;
  }

  void finish(long rowCount) {
    runBlocking(
        () -> {
          flushBuffer();
          file.finish(rowCount);
        });
  }

  @Override
  public void close() {
    runBlocking(file::close);
  }

  private void runBlocking(FileAction action) {
    try {
      task.callBlocking(
          () -> {
            action.run();
            return file;
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
