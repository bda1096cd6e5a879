package io.willow.coordinator.state;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** Reads the content of the blobs in the {@link BlobTable}, on any thread. */
public interface BlobReader {
  /** For a state that never gets a {@link Command.PutBlob}. */
  BlobReader NONE =
      new BlobReader() {
        @Override
        public byte[] readRange(String id, int offset, int maxLength) throws IOException {
          throw new NoSuchFileException(id);
        }

        @Override
        public JobPage readJobPage(String id) throws IOException {
          throw new NoSuchFileException(id);
        }

        @Override
        public ClusterState.Snapshot readSnapshot(List<String> ids) throws IOException {
          throw new NoSuchFileException(ids.toString());
        }
      };

  /** Returns fewer than {@code maxLength} bytes only at the end of the blob. */
  byte[] readRange(String id, int offset, int maxLength) throws IOException;

  JobPage readJobPage(String id) throws IOException;

  /** Decodes the concatenation of the blobs {@code ids}. */
  ClusterState.Snapshot readSnapshot(List<String> ids) throws IOException;

  /** Replaces the blob's file if it is damaged. Call before a failed range is read again. */
  default void repairBlob(String id) throws IOException {}

  default byte[] readBlob(String id) throws IOException {
    return readRange(id, 0, LogEntry.MAX_COMMAND_BYTES);
  }
}
