package io.willow.coordinator.raft;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Raft safe when a coordinator restarts with an old or empty disk.
 *
 * <p>Raft assumes that a node remembers its votes and acknowledged entries, and a node cannot
 * detect that it has forgotten them. So after every start the node takes no part in the protocol
 * until a cluster majority that excludes it has reported its term and log. Every quorum that the
 * node once belonged to intersects that majority, so the reports bound what it may have forgotten.
 *
 * <p>The voters are those of the most recent log among the reports. A majority of them has stored
 * any committed change of the voters, so that change is in a report too.
 */
final class RejoinGuard {
  /** In a larger group a member can start without a given peer noticing, and needs no witness. */
  static final int WITNESSED_CLUSTER_SIZE = 3;

  private record Bounds(long minimumLeaderTerm, long minimumVoteTerm, TermIndex lastEntry) {}

  private final boolean isForced;
  private volatile @Nullable Bounds bounds;
  private volatile boolean isClusterRestored;
  private volatile boolean isDiskCurrent;

  /** See {@link RaftNode.StartMode#FORCE_REJOIN} for {@code isForced}. */
  RejoinGuard(boolean isForced) {
    this.isForced = isForced;
  }

  /**
   * Call if a peer has witnessed that the incarnation which closed the disk was the latest one. The
   * node has then forgotten nothing, and counts towards the majority that it waits for.
   */
  void markDiskCurrent() {
    isDiskCurrent = true;
  }

  boolean isDiskCurrent() {
    return isDiskCurrent;
  }

  /** Ends recovery and returns true if the reports of each of the voter sets are sufficient. */
  boolean tryRecover(List<VoterReports> received) {
    List<VoterReports> sets = received.stream().map(VoterReports::removeRefused).toList();
    if (!sets.stream().allMatch(set -> areSufficient(set, isForced))) {
      return false;
    }
    List<PeerStatus> reports = listPeers(sets);
    // The previous incarnation may have withheld its vote up to the stored term.
    long term =
        Math.max(findGreatestTerm(reports), isDiskCurrent ? sets.getFirst().own().term() : 0);
    // A peer that did not report may be a candidate for term + 1 and hold this node's vote.
    long voteTerm = term + (sets.stream().allMatch(VoterReports::isComplete) ? 1 : 2);
    isClusterRestored =
        reports.stream().noneMatch(PeerStatus::knowsLeader)
            && sets.stream().anyMatch(RejoinGuard::mayElectCopy);
    bounds = new Bounds(term, voteTerm, findGreatestEntry(reports));
    return true;
  }

  /**
   * Lowers the entry that candidates must have, and returns true, if the new reports are
   * sufficient. A reported entry may have been uncommitted, and its only copy lost since. Each
   * sufficient set of reports bounds what this node forgot before it started.
   */
  boolean tryLowerLastEntry(List<VoterReports> received) throws IOException {
    List<VoterReports> sets = received.stream().map(VoterReports::removeRefused).toList();
    if (!sets.stream().allMatch(set -> areSufficient(set, /* trustsOperator= */ false))) {
      return false;
    }
    Bounds current = getBounds();
    TermIndex lastEntry = findGreatestEntry(listPeers(sets));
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

  private static List<PeerStatus> listPeers(List<VoterReports> sets) {
    return sets.stream().flatMap(set -> set.peers().stream()).toList();
  }

  private static boolean mayElectCopy(VoterReports set) {
    return set.listStatuses().stream().anyMatch(PeerStatus::isCopy)
        && !set.isMajority(set.listStatuses(), status -> !status.isCopy() && !status.hasLostLog());
  }

  private boolean areSufficient(VoterReports set, boolean trustsOperator) {
    List<PeerStatus> reports = set.peers();
    PeerStatus own = set.own();
    Predicate<PeerStatus> contradicts = report -> report.history().contradicts(own.history());
    if (set.intersectsEveryMajority(reports, contradicts)
        || set.isMajority(
            reports,
            contradicts.or(report -> !trustsOperator && report.isTooOldToCompare(own.history())))) {
      return false;
    }
    if (set.isComplete()) {
      // Every committed entry is in an intact log only if each majority has one. Lost votes do
      // not matter: every running candidate and the last term of every log are among the reports.
      return trustsOperator
          || set.intersectsEveryMajority(set.listStatuses(), status -> !status.hasLostLog());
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
        ? set.isMajority(set.listStatuses(), isIntact)
        : set.intersectsEveryMajority(reports, isIntact) && !isLeaderMissing;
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
