package io.willow.coordinator.peer;

import io.willow.coordinator.raft.RaftRequest;

/** A request on a coordinator's peer port. */
public sealed interface PeerRequest {
  record Raft(RaftRequest request) implements PeerRequest {}

  /** Answered by {@link PeerReply.Readiness}. */
  record CheckReady() implements PeerRequest {}

  /** Asks for the progress of every job that the coordinator drives. */
  record ListProgress() implements PeerRequest {}

  /** Asks for one job's progress with its stages. */
  record GetProgress(long jobId) implements PeerRequest {}
}
