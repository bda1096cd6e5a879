package io.willow.coordinator;

import io.willow.coordinator.raft.AttachmentStore;
import io.willow.coordinator.runtime.StateCodec;
import io.willow.coordinator.state.BlobReader;
import io.willow.coordinator.state.BlobTable;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Command;
import io.willow.coordinator.state.DiskStore;
import io.willow.coordinator.state.JobPage;
import io.willow.coordinator.state.LogEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;

/** Keeps the content of the {@link BlobTable} as attachments of the Raft snapshots. */
record AttachedBlobs(AttachmentStore attachments) implements BlobReader {
  /** Call before {@code entry} is applied, off the event loop. */
  void writeBlobs(LogEntry entry) {
    try {
      for (Command command : entry.commands()) {
        if (command instanceof Command.PutBlob put) {
          attachments.writeFile(put.content());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<String> listIds(ClusterState.Snapshot snapshot) {
    return Stream.concat(
            snapshot.jobs().blobs().stream().map(BlobTable.Blob::id),
            snapshot.catalog().blocks().listStoreFiles().stream().map(DiskStore.File::id))
        .distinct()
        .toList();
  }

  @Override
  public JobPage readJobPage(String id) throws IOException {
    return StateCodec.JOB_PAGE.decode(readBlob(id));
  }

  @Override
  public ClusterState.Snapshot readSnapshot(List<String> ids) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (String id : ids) {
      bytes.writeBytes(readBlob(id));
    }
    return StateCodec.SNAPSHOT.decode(bytes.toByteArray());
  }

  @Override
  public byte[] readBlob(String id) throws IOException {
    repairBlob(id);
    return Files.readAllBytes(attachments.getPath(id));
  }

  @Override
  public void repairBlob(String id) throws IOException {
    attachments.repairFile(id);
  }

  @Override
  public byte[] readRange(String id, int offset, int maxLength) throws IOException {
    try (InputStream input = Files.newInputStream(attachments.getPath(id))) {
      input.skipNBytes(offset);
      return input.readNBytes(maxLength);
    }
  }
}
