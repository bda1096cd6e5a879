package io.willow.filesystem;

import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import io.willow.memory.TaskContext;
import io.willow.plan.file.DataFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An input file whose blocking calls give up the task's core. */
public final class TaskInputFile implements InputFile {
  private final TaskContext task;
  private final InputFile delegate;
  private final long fileBytes;

  /** The end of the file, of which readers request the length of the footer and then the footer. */
  private @Nullable ByteBuffer tail;

  public TaskInputFile(TaskContext task, FileOpener opener, DataFile file) throws IOException {
    this.task = task;
    fileBytes = file.length();
    delegate =
        opener.mayBlockOnOpen(file)
            ? task.callBlocking(() -> opener.open(file))
            : opener.open(file);
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    if (target.hasArray() && tryReadThroughScratch(position, target)) {
      return;
    }
    long tailStart = Math.max(0, fileBytes - delegate.getMinReadBytes());
    if (position < tailStart
        || position >= fileBytes
        || position + target.remaining() > fileBytes) {
      readBlocking(position, target);
      return;
    }
    if (tail == null) {
      ByteBuffer buffer = ByteBuffer.allocate((int) (fileBytes - tailStart));
      readBlocking(tailStart, buffer);
      tail = buffer;
    }
    target.put(tail.slice((int) (position - tailStart), target.remaining()));
  }

  private void readBlocking(long position, ByteBuffer target) throws IOException {
    CompletableFuture<Boolean> started = delegate.tryStartRead(position, target.slice());
    if (started != null && task.awaitUninterruptibly(started)) {
      target.position(target.limit());
      return;
    }
    task.callBlocking(
        () -> {
          delegate.read(position, target);
          return target;
        });
  }

  private boolean tryReadThroughScratch(long position, ByteBuffer target) throws IOException {
    Scratch scratch = task.scratch();
    int length = target.remaining();
    if (length > scratch.availableBytes()) {
      return false;
    }
    long mark = scratch.mark();
    long address = scratch.allocate(length);
    boolean isCached = tryReadCached(position, address, length);
    if (isCached) {
      target.put(NativeMemory.asByteBuffer(address, length));
    }
    scratch.release(mark);
    return isCached;
  }

  @Override
  public boolean tryReadCached(long position, long address, int length) throws IOException {
    return delegate.tryReadCached(position, address, length);
  }

  @Override
  public void checkComplete() throws IOException {
    task.callBlocking(
        () -> {
          delegate.checkComplete();
          return true;
        });
  }

  @Override
  public String getChangeToken() {
    return delegate.getChangeToken();
  }

  @Override
  public int getPreferredReadBytes() {
    return delegate.getPreferredReadBytes();
  }

  @Override
  public void close() throws IOException {
    delegate.close();
  }
}
