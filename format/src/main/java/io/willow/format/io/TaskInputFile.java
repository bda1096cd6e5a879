package io.willow.format.io;

import io.willow.memory.TaskContext;
import io.willow.plan.DataFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An input file whose blocking calls give up the task's core. */
public final class TaskInputFile implements InputFile {
  private final TaskContext task;
  private final InputFile delegate;

  public TaskInputFile(TaskContext task, FileOpener opener, DataFile file) throws IOException {
    this.task = task;
    delegate = task.callBlocking(() -> opener.open(file));
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    task.callBlocking(
        () -> {
          delegate.read(position, target);
          return target;
        });
  }

  @Override
  public boolean tryReadCached(long position, long address, int length) throws IOException {
    return delegate.tryReadCached(position, address, length);
  }

  @Override
  public void close() throws IOException {
    delegate.close();
  }
}
