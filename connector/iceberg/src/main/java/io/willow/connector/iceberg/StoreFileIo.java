package io.willow.connector.iceberg;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.FileEntry;
import io.willow.filesystem.FileStore;
import io.willow.plan.DataFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/** Gives Iceberg's library the cluster's file access, and so its allowed paths and credentials. */
final class StoreFileIo implements FileIO {
  private static final long serialVersionUID = 1L;
  private static final int UNKNOWN_LENGTH = -1;

  /** Most manifests take one request. */
  private static final int READ_BYTES = 2 << 20;

  private final transient FileStore store;

  StoreFileIo(FileStore store) {
    this.store = store;
  }

  /** Converts a path in Iceberg's metadata, which Hadoop may have written as {@code file:/...}. */
  static String toLocation(String path) {
    String location = path.replaceFirst("^file:(//(?=/))?", "").replaceFirst("^s3[an]://", "s3://");
    if (!location.startsWith("/") && !location.startsWith("s3://")) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED, "Path " + path + " is neither absolute nor on S3");
    }
    return location;
  }

  /** Iceberg never changes a file, so it needs no version. */
  static DataFile toDataFile(ContentFile<?> file) {
    if (file.keyMetadata() != null
        || (file.format() != org.apache.iceberg.FileFormat.PARQUET
            && file.format() != org.apache.iceberg.FileFormat.PUFFIN)) {
      throw new WillowException(
          ErrorCode.UNSUPPORTED,
          "Only unencrypted Parquet files of Iceberg tables can be read, but not "
              + file.location());
    }
    String path = file.location();
    return new DataFile(
        path.startsWith("/") || path.startsWith("s3://") ? path : toLocation(path),
        file.fileSizeInBytes(),
        "");
  }

  FileStore getStore() {
    return store;
  }

  @Override
  public InputFile newInputFile(String path) {
    return new Input(path, UNKNOWN_LENGTH);
  }

  @Override
  public InputFile newInputFile(String path, long length) {
    return new Input(path, length);
  }

  @Override
  public OutputFile newOutputFile(String path) {
    return new Output(path);
  }

  @Override
  public void deleteFile(String path) {
    try {
      store.deleteFile(toLocation(path));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Map<String, String> properties() {
    return Map.of();
  }

  private final class Input implements InputFile {
    private final String path;
    private long length;

    Input(String path, long length) {
      this.path = path;
      this.length = length;
    }

    @Override
    public long getLength() {
      if (length == UNKNOWN_LENGTH && !exists()) {
        throw new WillowException(
            ErrorCode.FILE_NOT_FOUND, "Iceberg metadata file " + path + " does not exist");
      }
      return length;
    }

    @Override
    public boolean exists() {
      try {
        FileEntry entry = store.findEntry(toLocation(path));
        length = entry == null ? length : entry.length();
        return entry != null;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public SeekableInputStream newStream() {
      return new Reader(new DataFile(toLocation(path), getLength(), ""));
    }

    @Override
    public String location() {
      return path;
    }
  }

  private final class Reader extends SeekableInputStream {
    private final DataFile file;
    private final ByteBuffer buffer;
    private long bufferOffset;
    private long position;

    Reader(DataFile file) {
      this.file = file;
      buffer = ByteBuffer.allocate((int) Math.min(READ_BYTES, file.length())).limit(0);
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void seek(long newPosition) {
      position = newPosition;
    }

    @Override
    public int read() throws IOException {
      byte[] value = new byte[1];
      return read(value, 0, 1) < 0 ? -1 : value[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (position >= file.length()) {
        return length == 0 ? 0 : -1;
      }
      if (position < bufferOffset || position >= bufferOffset + buffer.limit()) {
        bufferOffset = position;
        try (var input = store.open(file)) {
          input.read(
              position,
              buffer.clear().limit((int) Math.min(buffer.capacity(), file.length() - position)));
        }
      }
      int start = (int) (position - bufferOffset);
      int count = Math.min(length, buffer.limit() - start);
      buffer.get(start, target, offset, count);
      position += count;
      return count;
    }
  }

  private final class Output implements OutputFile {
    private final String path;

    Output(String path) {
      this.path = path;
    }

    /** The library starts a new manifest at 8 MB, so a file is collected on the heap. */
    @Override
    public PositionOutputStream create() {
      return new PositionOutputStream() {
        private final ByteArrayOutputStream content = new ByteArrayOutputStream();
        private boolean isClosed;

        @Override
        public long getPos() {
          return content.size();
        }

        @Override
        public void write(int value) {
          content.write(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
          content.write(bytes, offset, length);
        }

        @Override
        public void close() throws IOException {
          if (!isClosed) {
            isClosed = true;
            store.writeFile(toLocation(path), new ByteArrayInputStream(content.toByteArray()));
          }
        }
      };
    }

    /** Every name that the library writes is unique. */
    @Override
    public PositionOutputStream createOrOverwrite() {
      return create();
    }

    @Override
    public String location() {
      return path;
    }

    @Override
    public InputFile toInputFile() {
      return newInputFile(path);
    }
  }
}
