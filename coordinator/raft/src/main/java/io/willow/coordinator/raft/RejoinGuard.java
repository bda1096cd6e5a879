package io.willow.coordinator.raft;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Raft safe when a coordinator restarts with an old or empty disk.
 *
 * <p>Raft assumes that a node remembers its votes and acknowledged entries, and a node cannot
 * detect that it has forgotten them. So after every start the node takes no part in the protocol
 * until a cluster majority that excludes it has reported its term and log. Every quorum that the
 * node once belonged to intersects that majority, so the reports bound what it may have forgotten.
 */
final class RejoinGuard {
  /** In a larger group a member can start without a given peer noticing, and needs no witness. */
  static final int WITNESSED_CLUSTER_SIZE = 3;

  private record Bounds(long minimumLeaderTerm, long minimumVoteTerm, TermIndex lastEntry) {}

  private final int clusterSize;
  private final boolean isForced;
  private volatile @Nullable Bounds bounds;
  private volatile boolean isClusterRestored;
  private volatile boolean isDiskCurrent;

  /** See {@link RaftNode.StartMode#FORCE_REJOIN} for {@code isForced}. */
  RejoinGuard(int clusterSize, boolean isForced) {
    this.isForced = isForced;
    this.clusterSize = clusterSize;
  }

  /**
   * Call if a peer has witnessed that the incarnation which closed the disk was the latest one. The
   * node has then forgotten nothing, and counts towards the majority that it waits for.
   */
  void markDiskCurrent() {
    isDiskCurrent = true;
  }

  /** Ends recovery and returns true if {@code received}, one per other peer, are sufficient. */
  boolean tryRecover(List<PeerStatus> received, PeerStatus own) {
    List<PeerStatus> reports = removeRefused(received, own);
    if (!areSufficient(reports, own, isForced)) {
      return false;
    }
    // The previous incarnation may have withheld its vote up to the stored term.
    long term = Math.max(findGreatestTerm(reports), isDiskCurrent ? own.term() : 0);
    // A peer that did not report may be a candidate for term + 1 and hold this node's vote.
    long voteTerm = term + (reports.size() == clusterSize - 1 ? 1 : 2);
    List<PeerStatus> statuses = Stream.concat(reports.stream(), Stream.of(own)).toList();
    isClusterRestored =
        statuses.stream().anyMatch(PeerStatus::isCopy)
            && reports.stream().noneMatch(PeerStatus::knowsLeader)
            && !isMajority(statuses, status -> !status.isCopy() && !status.hasLostLog());
    bounds = new Bounds(term, voteTerm, findGreatestEntry(reports));
    return true;
  }

  /**
   * Lowers the entry that candidates must have, and returns true, if the new reports are
   * sufficient. A reported entry may have been uncommitted, and its only copy lost since. Each
   * sufficient set of reports bounds what this node forgot before it started.
   */
  boolean tryLowerLastEntry(List<PeerStatus> received, PeerStatus own) throws IOException {
    List<PeerStatus> reports = removeRefused(received, own);
    if (!areSufficient(reports, own, /* trustsOperator= */ false)) {
      return false;
    }
    Bounds current = getBounds();
    TermIndex lastEntry = findGreatestEntry(reports);
    if (lastEntry.compareTo(current.lastEntry()) < 0) {
      bounds = new Bounds(current.minimumLeaderTerm(), current.minimumVoteTerm(), lastEntry);
    }
    return true;
  }

  /**
   * Returns whether the next leader's log may be from a backup. That is true on each member that
   * elects it, unless a majority has its original log.
   */
  boolean isClusterRestored() {
    return isClusterRestored;
  }

  boolean hasRecovered() {
    return bounds != null;
  }

  /** A refused peer takes no part in the protocol, so it counts as one that does not answer. */
  private List<PeerStatus> removeRefused(List<PeerStatus> reports, PeerStatus own) {
    return reports.stream().filter(peer -> !isRefused(peer, reports, own)).toList();
  }

  /** Returns whether {@code peer} is too far ahead of a majority to rejoin without an operator. */
  boolean isRefused(PeerStatus peer, List<PeerStatus> reports, PeerStatus own) {
    return !peer.hasRejoined()
        && !peer.hasLostLog()
        && isMajority(
            Stream.concat(reports.stream(), Stream.of(own)).toList(),
            status -> status.isTooOldToCompare(peer.history()));
  }

  private boolean areSufficient(List<PeerStatus> reports, PeerStatus own, boolean trustsOperator) {
    List<PeerStatus> statuses = Stream.concat(reports.stream(), Stream.of(own)).toList();
    if (isMajority(
        reports,
        report ->
            report.history().contradicts(own.history())
                || (!trustsOperator && report.isTooOldToCompare(own.history())))) {
      return false;
    }
    if (statuses.size() == clusterSize) {
      // Only a majority of intact logs is certain to include every committed entry. Lost votes do
      // not matter: every running candidate and the last term of every log are among the reports.
      return trustsOperator || isMajority(statuses, status -> !status.hasLostLog());
    }
    // A leader may still count this node's forgotten acknowledgement of an entry that only the
    // leader holds, so a live leader must be among the reports.
    long term = findGreatestTerm(reports);
    boolean isLeaderMissing =
        reports.stream().anyMatch(PeerStatus::knowsLeader)
            && reports.stream().noneMatch(report -> report.isLeader() && report.term() == term);
    Predicate<PeerStatus> isIntact = status -> !status.hasLostLog() && !status.hasLostVote();
    boolean countsItself = trustsOperator || (isDiskCurrent && !own.isCopy());
    return countsItself
        ? isMajority(statuses, isIntact)
        : isMajority(reports, isIntact) && !isLeaderMissing;
  }

  private boolean isMajority(List<PeerStatus> statuses, Predicate<PeerStatus> condition) {
    return statuses.stream().filter(condition).count() > clusterSize / 2;
  }

  private static long findGreatestTerm(List<PeerStatus> reports) {
    return reports.stream().mapToLong(PeerStatus::term).max().orElse(0);
  }

  private static TermIndex findGreatestEntry(List<PeerStatus> reports) {
    return reports.stream()
        .map(PeerStatus::lastEntry)
        .max(Comparator.naturalOrder())
        .orElse(PeerStatus.EMPTY_LOG);
  }

  /** Returns whether a log that ends at {@code lastEntry} includes all that was reported. */
  boolean isCaughtUp(TermIndex lastEntry) throws IOException {
    return lastEntry.compareTo(getBounds().lastEntry()) >= 0;
  }

  /** Throws unless this node may vote as requested. It applies to its own candidacy too. */
  void checkVote(long term, TermIndex candidateLastEntry, boolean isPreVote) throws IOException {
    Bounds current = getBounds();
    if (!isPreVote && term < current.minimumVoteTerm()) {
      throw new IOException(
          "This coordinator may have voted in term " + term + " before it restarted");
    }
    if (candidateLastEntry.compareTo(current.lastEntry()) < 0) {
      throw new IOException(
          "The candidate's last entry %s is behind the reported entry %s"
              .formatted(candidateLastEntry, current.lastEntry()));
    }
  }

  /** Throws unless this node may accept entries from the leader of {@code term}. */
  void checkLeader(long term) throws IOException {
    long minimumTerm = getBounds().minimumLeaderTerm();
    if (term < minimumTerm) {
      throw new IOException(
          "Leader term %d is behind the reported term %d".formatted(term, minimumTerm));
    }
  }

  private Bounds getBounds() throws IOException {
    Bounds current = bounds;
    if (current == null) {
      throw new IOException("This coordinator has not yet compared its log with a majority");
    }
    return current;
  }
}
