package io.willow.connector.iceberg;

import static io.willow.filesystem.FileStores.toLocation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileStore;
import io.willow.filesystem.FileStores;
import io.willow.plan.file.DataFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/** Gives Iceberg's library the cluster's file access, and so its allowed paths and credentials. */
final class StoreFileIo implements FileIO {
  private static final long serialVersionUID = 1L;
  private static final int UNKNOWN_LENGTH = -1;

  /** Most manifests take one request. */
  private static final int READ_BYTES = 10 << 20;

  private static final int LOCAL_READ_BYTES = 256 << 10;

  /** The library puts a random UUID in the name of a file that is never written again. */
  private static final Pattern UNIQUE_NAME =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}[^/]*$");

  private final transient FileStore store;

  /** Metadata files of a remote store. Each job would wait for a chain of them. */
  private final transient Cache<String, byte[]> contents =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
          .weigher((String _, byte[] content) -> content.length)
          .expireAfterAccess(Duration.ofMinutes(10))
          .build();

  StoreFileIo(FileStore store) {
    this.store = store;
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
    return new DataFile(toLocation(file.location()), file.fileSizeInBytes(), "");
  }

  private void cacheContent(String location, byte[] content) {
    if (FileStores.isRemote(location) && UNIQUE_NAME.matcher(location).find()) {
      contents.put(location, content);
    }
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
    contents.invalidate(toLocation(path));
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
    private final long length;
    private byte @Nullable [] content;

    Input(String path, long length) {
      this.path = path;
      this.length = length;
    }

    @Override
    public long getLength() {
      return length == UNKNOWN_LENGTH ? getContent().length : length;
    }

    @Override
    public boolean exists() {
      return findContent() != null;
    }

    private byte[] getContent() {
      if (!(findContent() instanceof byte[] found)) {
        throw new WillowException(
            ErrorCode.FILE_NOT_FOUND, "Iceberg metadata file " + path + " does not exist");
      }
      return found;
    }

    private byte @Nullable [] findContent() {
      String location = toLocation(path);
      content = content == null ? contents.getIfPresent(location) : content;
      if (content == null
          && ConcurrentIo.callUnchecked(() -> Optional.ofNullable(store.findContent(location)))
                  .orElse(null)
              instanceof byte[] read) {
        content = read;
        cacheContent(location, read);
      }
      return content;
    }

    @Override
    public SeekableInputStream newStream() {
      DataFile file = new DataFile(toLocation(path), getLength(), "");
      boolean isWhole =
          length == UNKNOWN_LENGTH
              || (length <= READ_BYTES && FileStores.isRemote(file.location()));
      return new Reader(
          file,
          isWhole
              ? ByteBuffer.wrap(getContent())
              : ByteBuffer.allocate(
                      (int)
                          Math.min(
                              FileStores.isRemote(file.location()) ? READ_BYTES : LOCAL_READ_BYTES,
                              length))
                  .limit(0));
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

    /** {@code buffer} has the start of the file. */
    Reader(DataFile file, ByteBuffer buffer) {
      this.file = file;
      this.buffer = buffer;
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
            byte[] bytes = content.toByteArray();
            store.writeFile(toLocation(path), new ByteArrayInputStream(bytes));
            cacheContent(toLocation(path), bytes);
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
