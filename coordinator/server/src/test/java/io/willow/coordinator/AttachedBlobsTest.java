package io.willow.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.raft.AttachmentStore;
import io.willow.coordinator.raft.RaftNode;
import io.willow.coordinator.state.JobSpec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AttachedBlobsTest {
  @Test
  void damagedBlobIsRepairedWhenItIsRead(@TempDir Path directory) throws IOException {
    AttachmentStore store =
        new AttachmentStore(
            new RaftNode.Options("a", List.of("a"), directory, 8, RaftNode.StartMode.BOOTSTRAP));
    Files.createDirectories(store.getPath("id").getParent());
    byte[] content =
        new DeflaterInputStream(new ByteArrayInputStream("SELECT 1".getBytes(UTF_8)))
            .readAllBytes();
    String id = store.writeFile(content);
    AttachedBlobs blobs = new AttachedBlobs(store);

    Files.writeString(store.getPath(id), "corrupt");
    assertThat(new JobSpec.StoredSql(id, 0, content.length).readSql(blobs).text())
        .isEqualTo("SELECT 1");
    Files.delete(store.getPath(id));
    assertThat(blobs.readBlob(id)).isEqualTo(content);
  }
}
