package io.willow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs real Ratis servers on real disks, connected by direct calls. */
class RaftNodeTest {
  private static final List<String> MEMBER_IDS = List.of("a", "b", "c");

  /** The replicated state is the set of appended strings. */
  private static final class StringSet implements LogConsumer {
    final Set<String> values = ConcurrentHashMap.newKeySet();

    @Override
    public void applyEntry(byte[] entry) {
      values.add(new String(entry, StandardCharsets.UTF_8).strip());
    }

    @Override
    public byte[] createSnapshot() {
      return String.join("\n", values).getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public void restoreSnapshot(byte[] snapshot) {
      values.clear();
      new String(snapshot, StandardCharsets.UTF_8).lines().forEach(values::add);
    }

    @Override
    public void onLeaderChanged() {}
  }

  private record Member(RaftNode node, StringSet state) {}

  @TempDir Path directory;
  private final Map<String, Member> members = new ConcurrentHashMap<>();
  private volatile Predicate<RaftRequest> isBlockedFromIsolated = _ -> false;
  private volatile String isolatedId = "";

  @AfterEach
  void stopMembers() throws IOException {
    for (String id : List.copyOf(members.keySet())) {
      stopMember(id);
    }
  }

  @Test
  void emptyDiskCatchesUpFromSnapshotAndWholeClusterRestarts() throws Exception {
    startAllMembers();
    // Large entries fill several segments, so that the start of the log is purged.
    for (int index = 0; index < 40; index++) {
      commitValue("value-" + index, 400_000);
    }
    String followerId = findFollowers().getFirst();
    stopMember(followerId);
    startMember(followerId, "empty");
    commitValue("after-erase", 0);
    assertThat(members.get(followerId).state().values).hasSize(41);

    stopMembers();
    // The follower returns to its first disk, which is now out of date.
    startAllMembers();
    commitValue("after-restart", 0);
    assertThat(members.values()).allMatch(member -> member.state().values.size() == 42);
  }

  /**
   * An entry is on the leader and on one follower. That follower loses its disk, and the leader is
   * cut off. Plain Raft would let the two nodes without the entry elect a leader and overwrite it.
   */
  @Test
  void erasedFollowerDoesNotElectLeaderThatLacksCommittedEntry() throws Exception {
    startAllMembers();
    commitValue("first", 0);
    List<String> followerIds = findFollowers();
    isolatedId = members.get(followerIds.getFirst()).node().getLeaderId();
    stopMember(followerIds.getFirst());
    commitValue("second", 0);
    isBlockedFromIsolated = request -> request.kind() != RaftRequest.Kind.GET_STATUS;
    stopMember(followerIds.getLast());
    startMember(followerIds.getLast(), "empty");
    startMember(followerIds.getFirst(), followerIds.getFirst());
    for (int round = 0; round < 30; round++) {
      Thread.sleep(100);
      assertThat(followerIds).noneMatch(id -> id.equals(members.get(id).node().getLeaderId()));
    }

    isBlockedFromIsolated = _ -> false;
    commitValue("third", 0);
    assertThat(members.values())
        .allMatch(member -> member.state().values.equals(Set.of("first", "second", "third")));
  }

  private void startAllMembers() throws IOException {
    for (String id : MEMBER_IDS) {
      startMember(id, id);
    }
  }

  private void startMember(String id, String diskName) throws IOException {
    PeerTransport transport =
        (peerId, request) -> {
          Member peer = members.get(peerId);
          if (peer == null
              || ((id.equals(isolatedId) || peerId.equals(isolatedId))
                  && isBlockedFromIsolated.test(request))) {
            throw new IOException(peerId + " is unreachable");
          }
          return peer.node().handleRequest(request);
        };
    StringSet state = new StringSet();
    RaftNode node =
        new RaftNode(
            new RaftNode.Options(id, MEMBER_IDS, directory.resolve(diskName), 8), transport, state);
    node.start();
    members.put(id, new Member(node, state));
  }

  private void stopMember(String id) throws IOException {
    members.remove(id).node().close();
  }

  private List<String> findFollowers() {
    return MEMBER_IDS.stream()
        .filter(id -> !id.equals(members.get(id).node().getLeaderId()))
        .toList();
  }

  /** Appends until every running member has applied the value. */
  private void commitValue(String value, int paddingLength) throws InterruptedException {
    for (int round = 0;
        !members.values().stream().allMatch(member -> member.state().values.contains(value));
        round++) {
      assertThat(round).as("polls for " + value).isLessThan(6_000);
      if (round % 50 == 0) {
        members
            .values()
            .iterator()
            .next()
            .node()
            .append((value + " ".repeat(paddingLength)).getBytes(StandardCharsets.UTF_8));
      }
      Thread.sleep(5);
    }
  }
}
