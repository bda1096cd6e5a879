package io.willow.filesystem.local;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.OutputFile;
import io.willow.memory.DirectIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Fails the job whose output has filled a file system that the worker does not spill to. The
 * scheduler answers any other full disk by suspending jobs, which frees no space there.
 *
 * @param dataDirectories those of the worker; none on a coordinator, whose commits are retried
 */
record OutputSpace(List<Path> dataDirectories) {
  OutputFile createFile(Path path, ConcurrentIo.Call<OutputFile> creation) throws IOException {
    OutputFile file;
    try {
      file = creation.call();
    } catch (IOException e) {
      throw checkFailure(path, e);
    }
    return new OutputFile() {
      @Override
      public void write(ByteBuffer buffer, int length) throws IOException {
        try {
          file.write(buffer, length);
        } catch (IOException e) {
          throw checkFailure(path, e);
        }
      }

      @Override
      public void finish(long rowCount) throws IOException {
        try {
          file.finish(rowCount);
        } catch (IOException e) {
          throw checkFailure(path, e);
        }
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  private IOException checkFailure(Path path, IOException failure) throws IOException {
    if (!DirectIo.isDiskFull(failure) || dataDirectories.isEmpty()) {
      return failure;
    }
    Object device = findDevice(path);
    for (Path directory : dataDirectories) {
      if (findDevice(directory).equals(device)) {
        return failure;
      }
    }
    throw new WillowException(
        ErrorCode.LIMIT_EXCEEDED, "Cannot write " + path + ": its file system is full", failure);
  }

  private static Object findDevice(Path path) throws IOException {
    return Files.exists(path)
        ? Files.getAttribute(path, "unix:dev")
        : findDevice(requireNonNull(path.toAbsolutePath().getParent()));
  }
}
