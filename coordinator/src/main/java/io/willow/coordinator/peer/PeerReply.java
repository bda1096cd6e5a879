package io.willow.coordinator.peer;

import io.willow.coordinator.driver.JobProgress;
import java.util.List;

/** The answer to a {@link PeerRequest}. */
public sealed interface PeerReply {
  record Raft(byte[] payload) implements PeerReply {}

  record Ready(String coordinatorId) implements PeerReply {}

  record Progress(List<JobProgress> jobs) implements PeerReply {}

  record Failure(String message) implements PeerReply {}
}
