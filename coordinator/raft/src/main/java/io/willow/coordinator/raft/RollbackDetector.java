package io.willow.coordinator.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the directory of an only voter predates the addition of other voters. Such a node
 * has no peer to ask, so the {@link RejoinGuard} admits it. The evidence is a request from a voter
 * that the directory does not name; see journal/bugs/single-coordinator-rollback.md. Thread-safe.
 */
final class RollbackDetector {
  /** Exceeds an election and a connection attempt. A leader and a waiting member call sooner. */
  static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(3);

  private final Supplier<RaftNode.Options> currentOptions;
  private volatile long firstAppendNanos = System.nanoTime();
  private volatile @Nullable String reason;

  RollbackDetector(Supplier<RaftNode.Options> currentOptions) {
    this.currentOptions = currentOptions;
  }

  /** Gives any later voters {@link #CONTACT_TIMEOUT} to call before this node appends an entry. */
  void delayAppends() {
    firstAppendNanos = System.nanoTime() + CONTACT_TIMEOUT.toNanos();
  }

  boolean mayAppend() {
    return reason == null && System.nanoTime() - firstAppendNanos >= 0;
  }

  /**
   * Throws if {@code callerId}, a voter according to its own log, proves a rollback. A member that
   * has missed its removal is among the other ids of the options, and proves nothing. One that is
   * being added can have a configuration that this node did not store before a crash, but it cannot
   * lead without this node.
   */
  void checkCaller(String callerId, boolean isLeader, Voters ownVoters) throws IOException {
    Set<String> voterIds = ownVoters.getAllIds();
    if (voterIds.size() > 1 || voterIds.contains(callerId)) {
      return;
    }
    RaftNode.Options options = currentOptions.get();
    if (voterIds.contains(options.nodeId())
        && options.isOnlyMember()
        && (!options.otherIds().contains(callerId)
            || (isLeader && options.joiningIds().contains(callerId)))) {
      reason =
          "The directory of %s is from before %s was added to the cluster, so it must not run as the only coordinator. Copy the files 'coordinators' and 'coordinator-urls' from the host of %s, and start it again. To return the cluster to this directory instead, first stop all other coordinators"
              .formatted(options.nodeId(), callerId, callerId);
      throw new IOException(reason);
    }
  }

  /** Returns the instructions for the operator once a rollback is proved, and otherwise null. */
  @Nullable String findReason() {
    return reason;
  }
}
