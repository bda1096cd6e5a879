package io.willow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AttachmentTransferTest {
  @TempDir Path directory;
  private final List<String> ids = new ArrayList<>();
  private AttachmentStore leader;
  private AttachmentStore follower;

  @BeforeEach
  void createStores() throws IOException {
    leader = createStore("a");
    follower = createStore("b");
    for (byte index = 0; index < 10; index++) {
      ids.add(leader.writeFile(new byte[] {index}));
    }
    leader.onSnapshotCaptured();
  }

  @Test
  void laterSnapshotsOfTheLeaderDeleteNoFileOfARunningTransfer() throws IOException {
    new AttachmentTransfer(
            leader,
            (_, request) -> {
              leader.deleteUnusedFiles(Set.of());
              return handleRequest(request);
            })
        .sendFiles("b", ids);

    assertThat(ids).allMatch(id -> Files.exists(follower.getPath(id)));
    leader.deleteUnusedFiles(Set.of());
    assertThat(ids).noneMatch(id -> Files.exists(leader.getPath(id)));
  }

  @Test
  void nextTransferReadsOnlyTheFilesThatHaveChanged() throws IOException {
    AttachmentTransfer sender = new AttachmentTransfer(leader, (_, call) -> handleRequest(call));
    sender.sendFiles("b", ids);
    follower.onSnapshotLoaded(ids);
    // Only a read finds this change.
    Path unread = follower.getPath(ids.get(0));
    var modifiedTime = Files.getLastModifiedTime(unread);
    Files.setLastModifiedTime(Files.write(unread, new byte[] {-1}), modifiedTime);
    Files.write(follower.getPath(ids.get(1)), new byte[] {-1, -1});
    Files.delete(follower.getPath(ids.get(2)));

    assertThat(follower.reserveFiles(ids)).containsExactly(ids.get(1), ids.get(2));
  }

  private byte[] handleRequest(RaftRequest request) throws IOException {
    AttachmentTransfer receiver = new AttachmentTransfer(follower, null);
    if (request.kind() == RaftRequest.Kind.RESERVE_ATTACHMENTS) {
      return receiver.handleReservation(request.payload());
    }
    receiver.handlePart(request.payload());
    return new byte[0];
  }

  private AttachmentStore createStore(String nodeId) throws IOException {
    Path nodeDirectory = directory.resolve(nodeId);
    Files.createDirectories(nodeDirectory.resolve(RatisMember.GROUP_ID.getUuid().toString()));
    return new AttachmentStore(
        new RaftNode.Options(
            nodeId, List.of("a", "b", "c"), nodeDirectory, 8, RaftNode.StartMode.BOOTSTRAP));
  }
}
