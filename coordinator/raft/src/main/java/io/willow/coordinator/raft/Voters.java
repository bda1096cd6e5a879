package io.willow.coordinator.raft;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;

/**
 * The ids in a Raft configuration. While it is joint, a quorum needs a majority of both sets;
 * otherwise {@code previousIds} is empty.
 */
record Voters(Set<String> ids, Set<String> previousIds) {
  static Voters of(RaftConfiguration configuration) {
    return new Voters(
        collectIds(configuration.getCurrentPeers()), collectIds(configuration.getPreviousPeers()));
  }

  private static Set<String> collectIds(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> peer.getId().toString()).collect(Collectors.toSet());
  }

  boolean isJoint() {
    return !previousIds.isEmpty();
  }

  /**
   * Returns whether Ratis lets {@code nodeId} win an election without any vote. It also does so
   * while the second voter is being added.
   */
  boolean electsWithoutVotes(String nodeId) {
    return (isJoint() ? previousIds : ids).equals(Set.of(nodeId));
  }

  /** Returns each set of which a quorum needs a majority. */
  List<Set<String>> listSets() {
    return isJoint() ? List.of(ids, previousIds) : List.of(ids);
  }

  Set<String> getAllIds() {
    Set<String> allIds = new TreeSet<>(ids);
    allIds.addAll(previousIds);
    return allIds;
  }

  void write(DataOutput output) throws IOException {
    output.writeUTF(String.join("\n", ids));
    output.writeUTF(String.join("\n", previousIds));
  }

  static Voters read(DataInput input) throws IOException {
    return new Voters(
        input.readUTF().lines().collect(Collectors.toSet()),
        input.readUTF().lines().collect(Collectors.toSet()));
  }
}
