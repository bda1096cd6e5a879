package io.willow.coordinator.raft;

import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.LogProtoUtils;

/**
 * Pauses the elections of a follower whose partial copy of the log names it as the only voter. It
 * would request no vote, so the {@link RejoinGuard} would not see its candidacy. {@link
 * RaftDirectory} rejects such a log at a start.
 *
 * <p>Ratis never restarts an election that it skipped while paused. Call this class only around a
 * leader's request, which makes the node a follower again. Not thread-safe.
 */
final class ElectionGate {
  private final RaftServer server;
  private boolean isPaused;

  ElectionGate(RaftServer server) {
    this.server = server;
  }

  /** Call before Ratis receives {@code entries}. */
  void pauseIfOnlyVoter(List<LogEntryProto> entries) throws IOException {
    if (!isPaused
        && entries.stream()
            .filter(LogEntryProto::hasConfigurationEntry)
            .map(entry -> Voters.of(LogProtoUtils.toRaftConfiguration(entry)))
            .anyMatch(voters -> voters.electsWithoutVotes(server.getId().toString()))) {
      server.leaderElectionManagement(
          LeaderElectionManagementRequest.newPause(
              ClientId.randomId(), server.getId(), RatisMember.GROUP_ID, /* callId= */ 1));
      isPaused = true;
    }
  }

  /** Call once the log has every entry that the peers reported. */
  void resumeElections() throws IOException {
    server.leaderElectionManagement(
        LeaderElectionManagementRequest.newResume(
            ClientId.randomId(), server.getId(), RatisMember.GROUP_ID, /* callId= */ 1));
    isPaused = false;
  }

  boolean isPaused() {
    return isPaused;
  }
}
