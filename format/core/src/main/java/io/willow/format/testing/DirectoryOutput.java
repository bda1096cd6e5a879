package io.willow.format.testing;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.filesystem.OutputFile;
import io.willow.filesystem.OutputFileFactory;
import io.willow.format.HivePartitions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;

/** Writes files to a plain directory, for tests and benchmarks. Name order is creation order. */
public final class DirectoryOutput implements OutputFileFactory {
  private final Path root;
  private int fileCount;

  public DirectoryOutput(Path root) {
    this.root = root;
  }

  @Override
  public OutputFile create(Map<String, String> partitionValues) throws IOException {
    Path directory = root;
    for (Map.Entry<String, String> entry : partitionValues.entrySet()) {
      directory =
          directory.resolve(
              HivePartitions.formatPath(
                  List.of(new Field(entry.getKey(), DataType.VARCHAR)),
                  Map.of(HivePartitions.toKey(entry.getKey()), entry.getValue()),
                  ZoneOffset.UTC));
    }
    Path path =
        Files.createDirectories(directory).resolve("part-%05d.parquet".formatted(fileCount++));
    FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    return new OutputFile() {
      @Override
      public void write(ByteBuffer buffer, int length) throws IOException {
        buffer.limit(length);
        while (buffer.hasRemaining()) {
          channel.write(buffer);
        }
      }

      @Override
      public void finish(long rowCount) throws IOException {
        channel.close();
      }

      @Override
      public void close() throws IOException {
        if (channel.isOpen()) {
          channel.close();
          Files.delete(path);
        }
      }
    };
  }
}
