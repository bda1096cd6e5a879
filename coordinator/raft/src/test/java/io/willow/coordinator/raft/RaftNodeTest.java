package io.willow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs real Ratis servers on real disks, connected by direct calls. */
@Timeout(300)
class RaftNodeTest {
  private static final List<String> MEMBER_IDS = List.of("a", "b", "c");
  private static final String SNAPSHOT_HEADER = "snapshot of a set of strings\n";

  /** Only for calls to a closed server, so that a call that hangs otherwise fails its test. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private static final String ATTACHED_PREFIX = "attached-";
  private static final String DETACHMENT = "detach all";

  /** The replicated state is the set of appended strings. */
  private final class StringSet implements LogConsumer {
    /** A snapshot replaces the set, so that a test never reads a partly restored one. */
    volatile Set<String> values = ConcurrentHashMap.newKeySet();

    /** The values with {@link #ATTACHED_PREFIX} are in attachments, instead of in the snapshot. */
    final Set<String> attachmentIds = new LinkedHashSet<>();

    AttachmentStore attachments;

    @Override
    public void applyEntry(byte[] entry) {
      String value = new String(entry, StandardCharsets.UTF_8).strip();
      if (value.startsWith(ATTACHED_PREFIX)) {
        try {
          attachmentIds.add(attachments.writeFile(entry));
        } catch (IOException e) {
          assertThat(hasAttachmentFault).as("Cannot write an attachment: %s", e).isTrue();
          throw new UncheckedIOException(e);
        }
      } else if (value.equals(DETACHMENT)) {
        attachmentIds.clear();
        values.removeIf(other -> other.startsWith(ATTACHED_PREFIX));
      }
      values.add(value);
    }

    @Override
    public Supplier<SnapshotContent> captureSnapshot() {
      String text =
          SNAPSHOT_HEADER
              + Stream.concat(
                      values.stream().filter(value -> !value.startsWith(ATTACHED_PREFIX)),
                      attachmentIds.stream().map(id -> "#" + id))
                  .collect(Collectors.joining("\n"));
      List<String> ids = List.copyOf(attachmentIds);
      return () -> {
        encodingPermit.join();
        return new SnapshotContent(text.getBytes(StandardCharsets.UTF_8), ids);
      };
    }

    @Override
    public void restoreSnapshot(byte[] snapshot) {
      beforeRestore.run();
      Set<String> restoredValues = ConcurrentHashMap.newKeySet();
      attachmentIds.clear();
      for (String line : new String(snapshot, StandardCharsets.UTF_8).lines().skip(1).toList()) {
        if (line.startsWith("#")) {
          attachmentIds.add(line.substring(1));
          Path file = attachments.getPath(line.substring(1));
          restoredValues.add(assertDoesNotThrow(() -> Files.readString(file)).strip());
        } else {
          restoredValues.add(line);
        }
      }
      values = restoredValues;
    }

    @Override
    public boolean isSnapshotIntact(byte[] snapshot) {
      return new String(snapshot, StandardCharsets.UTF_8).startsWith(SNAPSHOT_HEADER);
    }

    @Override
    public void onLeaderChanged() {}
  }

  private record Member(RaftNode node, StringSet state) {}

  @TempDir Path directory;
  private final Map<String, Member> members = new ConcurrentHashMap<>();
  private volatile Predicate<RaftRequest> isBlockedFromIsolated = _ -> false;
  private volatile BiPredicate<String, RaftRequest> isDropped = (_, _) -> false;
  private final Set<String> startedIds = new HashSet<>();
  private RaftNode.StartMode restartMode = RaftNode.StartMode.REJOIN;
  private volatile CompletableFuture<Boolean> encodingPermit =
      CompletableFuture.completedFuture(true);
  private volatile Runnable beforeRestore = () -> {};
  private volatile RaftRequest lastSnapshotRequest;
  private final AtomicInteger attachmentPutCount = new AtomicInteger();
  private final Set<String> electionRequestTargetIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Set<String>> statusCallerIds = new ConcurrentHashMap<>();
  private volatile String isolatedId = "";
  private volatile String onlyCandidateId;

  /** What a starting member reads from its cluster directory. */
  private List<String> listedIds = MEMBER_IDS;

  private List<String> removedIds = List.of();

  private volatile Duration voteDelay = Duration.ZERO;
  private volatile boolean hasAttachmentFault;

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
    CompletableFuture<Throwable> secondInstallation = new CompletableFuture<>();
    beforeRestore =
        () ->
            secondInstallation.complete(
                catchThrowable(
                    () -> members.get(followerId).node().handleRequest(lastSnapshotRequest)));
    startMember(followerId, "empty");
    commitValue("after-erase", 0);
    beforeRestore = () -> {};
    assertThat(secondInstallation.getNow(null)).hasMessageContaining("still loading");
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedMembersDoNoHarmAndAnOldDiskFindsTheNewOnes(boolean missesLastMember)
      throws Exception {
    startAllMembers();
    for (int index = 0; index < 12; index++) {
      commitValue(ATTACHED_PREFIX + index, 400_000);
    }
    stopMember("a");
    copyDisk("a", "old-a");
    startMember("a", "a");
    joinMember("d", "a", "b", "c", "d");
    stopMember("b");
    setVoters("a", "c", "d");
    if (missesLastMember) {
      commitValue("before-removal", 0);
      stopMember("c");
      joinMember("e", "a", "c", "d", "e");
    } else {
      joinMember("e", "a", "c", "d", "e");
      commitValue("before-removal", 0);
      stopMember("c");
    }
    setVoters("a", "d", "e");
    commitValue("after-replacement", 0);
    assertThat(members.values()).allMatch(member -> member.state().values.size() == 14);

    // With its old disk, a forms a majority of the first voters with the two removed ones.
    stopMembers();
    startMember("b", "b");
    startMember("c", "c");
    startMember("a", "old-a");
    RaftNode oldNode = members.get("a").node();
    waitUntil(
        () ->
            String.valueOf(oldNode.getRejoinWaitReason())
                .contains("d does not answer" + (missesLastMember ? "." : ", e does not answer")));
    assertThat(members.values()).allMatch(member -> member.node().getLeaderId() == null);
    startMember("d", "d");
    startMember("e", "e");
    waitUntil(() -> members.get("a").state().values.contains("after-replacement"));
    stopMember("b");
    stopMember("c");
    commitValue("last", 0);

    assertThat(members.values()).allMatch(member -> member.state().values.size() == 15);
  }

  @Test
  void singleMemberGrowsToThreeAndItsOldDiskDoesNotElectItself() throws Exception {
    listedIds = List.of("a");
    startMember("a", "a");
    commitValue("first", 0);
    stopMember("a");
    copyDisk("a", "old-a");
    startMember("a", "a");
    joinMember("b", "a", "b");
    joinMember("c", "a", "b", "c");
    commitValue("second", 0);
    listedIds = MEMBER_IDS;
    stopMember("a");
    assertThat(findFiles("a", "mirror")).isEmpty();
    commitValue("third", 0);
    startMember("a", "old-a");
    commitValue("fourth", 0);

    assertThat(members.values())
        .allMatch(
            member -> member.state().values.equals(Set.of("first", "second", "third", "fourth")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryOfASingleMemberStopsWhenALaterVoterCalls(boolean restartsPeers) throws Exception {
    listedIds = List.of("a");
    startMember("a", "a");
    commitValue("first", 0);
    stopMember("a");
    copyDisk("a", "old-a");
    startMember("a", "a");
    joinMember("b", "a", "b");
    joinMember("c", "a", "b", "c");
    listedIds = MEMBER_IDS;
    stopMember("a");
    commitValue("second", 0);
    if (restartsPeers) {
      // They then have no leader, and only ask for the status of a.
      stopMembers();
      startMember("b", "b");
      startMember("c", "c");
    }

    listedIds = List.of("a");
    startMember("a", "old-a");
    Member rolledBack = members.get("a");
    waitUntil(rolledBack.node()::hasStopped);
    assertThat(rolledBack.node().getRejoinWaitReason())
        .startsWith("The directory of a is from before");

    stopMember("a");
    listedIds = MEMBER_IDS;
    startMember("a", "old-a");
    commitValue("third", 0);
    assertThat(members.values())
        .allMatch(member -> member.state().values.equals(Set.of("first", "second", "third")));
  }

  @Test
  void directoryOfASingleMemberStopsAlthoughThatMemberWasRemoved() throws Exception {
    listedIds = List.of("a");
    startMember("a", "a");
    commitValue("first", 0);
    stopMember("a");
    copyDisk("a", "old-a");
    startMember("a", "a");
    joinMember("b", "a", "b");
    setVoters("b");
    stopMembers();
    listedIds = List.of("b");
    removedIds = List.of("a");
    startMember("b", "b");
    commitValue("second", 0);

    listedIds = List.of("a");
    removedIds = List.of();
    startMember("a", "old-a");
    waitUntil(members.get("a").node()::hasStopped);
    assertThat(members.get("a").node().getRejoinWaitReason()).contains("before b was added");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasedFirstMemberDoesNotElectItselfWithAPartOfTheLog(boolean restarts) throws Exception {
    startErasedFirstMemberWithPartialLog();
    if (restarts) {
      stopMember("a");
      for (Path file : findFiles("empty", "raft-meta\\.conf")) {
        Files.delete(file);
      }
      startMember("a", "empty");
    }
    // Several election timeouts.
    for (int round = 0; round < 30; round++) {
      Thread.sleep(100);
      assertThat(members.get("a").node().getLeaderId()).isNotEqualTo("a");
    }

    isDropped = (_, _) -> false;
    commitValue("fourth", 0);
    assertThat(members.get("a").state().values).containsOnly("first", "second", "third", "fourth");
    waitUntil(
        () -> {
          String leaderId = waitForLeader();
          members.get(leaderId).node().transferLeadership("a");
          return leaderId.equals("a");
        });
  }

  @Test
  @ExpectedToFail("Ratis refuses a candidate that the configuration of a partial log does not name")
  void memberWithAPartOfTheLogVotesForItsIntactPeer() throws Exception {
    startErasedFirstMemberWithPartialLog();
    stopMember("c");
    RaftNode intactNode = members.get("b").node();
    waitUntil(() -> !getStatus(intactNode).isLeader());

    isDropped = (_, _) -> false;
    waitUntil(() -> getStatus(intactNode).isLeader(), Duration.ofSeconds(5));
  }

  /** Leaves {@link #isDropped} set, so that the log of "a" ends before "b" and "c" are added. */
  private void startErasedFirstMemberWithPartialLog() throws Exception {
    encodingPermit = new CompletableFuture<>(); // Without a snapshot, the whole log is copied.
    listedIds = List.of("a");
    startMember("a", "a");
    // No request has room for both large entries, so the first ends before the voters change.
    commitValue("first", 4 << 20);
    commitValue("second", 4 << 20);
    joinMember("b", "a", "b");
    joinMember("c", "a", "b", "c");
    listedIds = MEMBER_IDS;
    stopMember("a");
    commitValue("third", 0);
    AtomicBoolean hasSentFirstEntry = new AtomicBoolean();
    isDropped =
        (peerId, request) ->
            peerId.equals("a")
                && request.kind() == RaftRequest.Kind.APPEND_ENTRIES
                && (hasFirstEntry(request)
                    ? hasSentFirstEntry.getAndSet(true)
                    : hasSentFirstEntry.get());
    startMember("a", "empty");
    waitUntil(() -> getStatus(members.get("a").node()).lastEntry().getTerm() > 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void twoMembersElectALeaderAfterOneIsErased(String erasedId) throws Exception {
    listedIds = List.of("a");
    startMember("a", "a");
    commitValue("first", 0);
    joinMember("b", "a", "b");
    listedIds = List.of("a", "b");
    commitValue("second", 0);
    stopMember(erasedId);
    RaftNode intactNode = members.values().iterator().next().node();
    waitUntil(() -> !getStatus(intactNode).isLeader());

    startMember(erasedId, "empty");
    commitValue("third", 0);

    assertThat(members.values())
        .allMatch(member -> member.state().values.equals(Set.of("first", "second", "third")));
  }

  @Test
  void forcedMajorityWithEmptyDisksElectsTheRemainingLog() throws Exception {
    startAllMembers();
    commitValue("first", 0);
    stopMember("a");
    stopMember("b");
    waitUntil(() -> !getStatus(members.get("c").node()).isLeader());

    restartMode = RaftNode.StartMode.FORCE_REJOIN;
    startMember("a", "empty-a");
    startMember("b", "empty-b");
    commitValue("second", 0);

    assertThat(members.values())
        .allMatch(member -> member.state().values.equals(Set.of("first", "second")));
  }

  @Test
  void addedMemberVotesOnceTheChangeIsReportedAsComplete() throws Exception {
    listedIds = List.of("a");
    startMember("a", "a");
    commitValue("first", 0);
    joinMember("b", "a", "b");
    // For a second after the change starts, only a and b receive its entries.
    AtomicReference<Instant> dropDeadline = new AtomicReference<>();
    isDropped =
        (peerId, request) -> {
          if (!peerId.equals("c") || request.kind() != RaftRequest.Kind.APPEND_ENTRIES) {
            return false;
          }
          if (hasConfigurationOfThreeVoters(request)) {
            dropDeadline.compareAndSet(null, Instant.now().plusSeconds(1));
          }
          return dropDeadline.get() instanceof Instant deadline && Instant.now().isBefore(deadline);
        };
    joinMember("c", "a", "b", "c");

    stopMember("a");
    commitValue("second", 0);

    assertThat(members.get("c").state().values).containsOnly("first", "second");
  }

  @Test
  @ExpectedToFail(
      value = "Ratis lets an added member vote only after a later request of the leader",
      withExceptions = AssertionError.class)
  void thirdMemberVotesIfTheLeaderIsLostDuringItsAddition() throws Exception {
    onlyCandidateId = "a";
    listedIds = List.of("a");
    startMember("a", "a");
    commitValue("first", 0);
    joinMember("b", "a", "b");

    assertElectionAfterInterruptedAddition("c");
  }

  @Test
  @ExpectedToFail(
      value = "Ratis lets an added member vote only after a later request of the leader",
      withExceptions = AssertionError.class)
  void fourthMemberVotesIfTheLeaderIsLostDuringItsAddition() throws Exception {
    onlyCandidateId = "a";
    startAllMembers();
    commitValue("first", 0);

    assertElectionAfterInterruptedAddition("d");
  }

  /** The previous voters commit the addition alone, and then their leader "a" stops. */
  private void assertElectionAfterInterruptedAddition(String addedId) throws Exception {
    RaftNode leader = members.get("a").node();
    Set<String> previousIds = Set.copyOf(members.keySet());
    AtomicBoolean hasCommitted = new AtomicBoolean();
    isDropped =
        (peerId, request) -> {
          if (request.kind() != RaftRequest.Kind.APPEND_ENTRIES) {
            return false;
          }
          AppendEntriesRequestProto append =
              assertDoesNotThrow(() -> AppendEntriesRequestProto.parseFrom(request.payload()));
          // The final configuration follows the commit of the joint one.
          hasCommitted.compareAndSet(
              false,
              append.getEntriesList().stream()
                  .map(LogEntryProto::getConfigurationEntry)
                  .anyMatch(
                      voters ->
                          voters.getPeersCount() > previousIds.size()
                              && voters.getOldPeersCount() == 0));
          // This also holds for a request that is still in flight when "a" has stopped.
          return peerId.equals(addedId)
              && append.getServerRequest().getRequestorId().toStringUtf8().equals("a")
              && !append.getInitializing();
        };
    startedIds.add(addedId);
    startMember(addedId, addedId);
    Map<String, String> addresses =
        members.keySet().stream().collect(Collectors.toMap(id -> id, id -> id + "@host"));
    waitUntil(
        () -> {
          leader.changeVoters(previousIds, addresses);
          return hasCommitted.get();
        });
    stopMember("a");
    onlyCandidateId = null;

    waitUntil(
        () ->
            members.entrySet().stream()
                .anyMatch(member -> member.getKey().equals(member.getValue().node().getLeaderId())),
        Duration.ofSeconds(5));
  }

  @Test
  @ExpectedToFail(
      value = "After a crash, only both peers can confirm that a disk is current",
      withExceptions = AssertionError.class)
  void majorityCommitsAfterOneOfItsMembersCrashes() throws Exception {
    commitValueAndStopThirdMember();
    stopMember("b");
    for (Path marker : findFiles("b", "clean-shutdown")) {
      Files.delete(marker);
    }
    startMember("b", "b");

    waitUntil(members.get("b").node()::isCaughtUp, Duration.ofSeconds(5));
  }

  @Test
  @ExpectedToFail(
      value = "A leader that cannot repair a file of its snapshot remains the leader",
      withExceptions = AssertionError.class)
  void followerCatchesUpAlthoughAFileOfTheLeaderIsDamaged() throws Exception {
    onlyCandidateId = "a"; // An election for another reason would hide the bug.
    startAllMembers();
    commitAttachedValues(30);
    File segments = findAttachment("a", 0).getParent().resolveSibling("current").toFile();
    waitUntil(() -> Stream.of(segments.list()).noneMatch(name -> name.startsWith("log_0-")));
    stopMember("c");
    // Each member has its own files of the catalog's store, so no peer has this one.
    isDropped = (_, request) -> request.kind() == RaftRequest.Kind.GET_ATTACHMENT;
    Files.writeString(findAttachment("a", 0), "corrupt");
    startMember("c", "empty");

    waitUntil(() -> members.get("c").state().values.size() == 30, Duration.ofSeconds(5));
  }

  private static boolean hasConfigurationOfThreeVoters(RaftRequest request) {
    return assertDoesNotThrow(() -> AppendEntriesRequestProto.parseFrom(request.payload()))
        .getEntriesList()
        .stream()
        .anyMatch(entry -> entry.getConfigurationEntry().getPeersCount() == 3);
  }

  private static boolean hasFirstEntry(RaftRequest request) {
    return assertDoesNotThrow(() -> AppendEntriesRequestProto.parseFrom(request.payload()))
        .getEntriesList()
        .stream()
        .anyMatch(entry -> entry.getIndex() == 0);
  }

  @Test
  void memberThatMissedTheReplacementOfBothPeersRejoins() throws Exception {
    startAllMembers();
    commitValue("first", 0);
    stopMember("a");
    joinMember("d", "a", "b", "c", "d");
    setVoters("a", "c", "d");
    stopMember("b");
    listedIds = List.of("a", "c", "d");
    joinMember("e", "a", "c", "d", "e");
    setVoters("a", "d", "e");
    waitUntil(() -> members.get("d").node().getLeaderId() instanceof String id && !id.equals("c"));
    stopMember("c");
    listedIds = MEMBER_IDS;
    startMember("a", "a");
    commitValue("second", 0);

    assertThat(members.get("a").state().values).containsOnly("first", "second");
  }

  @Test
  void copyOfASingleMemberWaitsForLaterVotersBeforeItCommits() throws Exception {
    listedIds = List.of("a");
    startMember("a", "a");
    commitValue("first", 0);
    stopMember("a");
    copyDisk("a", "copy");
    long startNanos = System.nanoTime();
    startMember("a", "copy");
    commitValue("second", 0);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(RollbackDetector.CONTACT_TIMEOUT);
  }

  @Test
  void onlyVoterStopsForAnUnknownVoterOrAJoiningLeaderButNotForARemovedMember() {
    RollbackDetector detector =
        new RollbackDetector(
            () ->
                new RaftNode.Options(
                    "a",
                    List.of("a"),
                    List.of("b", "c"),
                    List.of("c"),
                    directory,
                    8,
                    RaftNode.StartMode.REJOIN));
    Voters voters = new Voters(Set.of("a"), Set.of());

    assertThat(catchThrowable(() -> detector.checkCaller("b", true, voters))).isNull();
    assertThat(catchThrowable(() -> detector.checkCaller("c", false, voters))).isNull();
    assertThat(detector.mayAppend()).isTrue();
    assertThat(catchThrowable(() -> detector.checkCaller("d", false, voters)))
        .hasMessageContaining("before d was added");
    assertThat(catchThrowable(() -> detector.checkCaller("c", true, voters)))
        .hasMessageContaining("before c was added");
    assertThat(detector.mayAppend()).isFalse();
  }

  @Test
  void deferredCandidateIsElectedOnlyAfterItsDelay() throws Exception {
    onlyCandidateId = "none";
    long startNanos = System.nanoTime();
    startAllMembers();
    RaftNode deferred = members.get("a").node();
    deferred.deferCandidacy(true);
    onlyCandidateId = "a";
    waitUntil(() -> "a".equals(deferred.getLeaderId()));

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(RaftNode.CANDIDACY_DELAY);
  }

  private void joinMember(String id, String... voterIds) throws Exception {
    startedIds.add(id);
    startMember(id, id);
    setVoters(voterIds);
    waitUntil(members.get(id).node()::isCaughtUp);
  }

  private void setVoters(String... ids) throws Exception {
    Map<String, String> addresses =
        Stream.of(ids).collect(Collectors.toMap(id -> id, id -> id + "@host"));
    waitUntil(
        () -> {
          for (Member member : members.values()) {
            if (member.node().findVoterIds() instanceof Set<String> voterIds) {
              if (voterIds.equals(addresses.keySet())) {
                return true;
              }
              member.node().changeVoters(voterIds, addresses);
            }
          }
          return false;
        });
  }

  @Test
  void memberWithACorruptFileRejoinsAsWithAnEmptyDisk() throws Exception {
    startAllMembers();
    for (String pattern : List.of("log_.*", "snapshot\\.[\\d_]+", "raft-meta\\.conf")) {
      for (int index = 0; index < 10; index++) {
        commitValue(pattern + index, 0);
      }
      stopMember("a");
      for (Path file : findFiles("a", pattern)) {
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, 10, 16, (byte) 7);
        Files.write(file, bytes);
      }
      startMember("a", "a");
      commitValue(pattern, 0);

      assertThat(members.get("a").state().values).isEqualTo(members.get("b").state().values);
    }
    while (Files.exists(directory.resolve("a-lost"))) {
      Thread.sleep(5);
    }
    assertThat(findFiles("", "a-corrupt-.*")).as("quarantined logs after recovery").hasSize(1);
  }

  @Test
  void corruptSnapshotIsDeletedOnceTheLogHasRecovered() throws Exception {
    startAllMembers();
    for (int index = 0; index < 10; index++) {
      commitValue("value-" + index, 0);
    }
    stopMember("a");
    for (Path snapshot : findFiles("a", "snapshot\\.[\\d_]+")) {
      Files.writeString(snapshot, "corrupt");
    }
    startMember("a", "a");
    commitValue("last", 0);

    assertThat(members.get("a").state().values).hasSize(11);
    File quarantine = directory.toFile().listFiles((_, name) -> name.startsWith("a-corrupt-"))[0];
    Instant deadline = Instant.now().plusSeconds(60);
    while (quarantine.list((_, name) -> name.startsWith("snapshot.")).length > 0) {
      assertThat(Instant.now()).as("the time with a corrupt snapshot").isBefore(deadline);
      Thread.sleep(20);
    }
  }

  @Test
  void entriesAreAppliedWhileASnapshotIsEncoded() throws Exception {
    encodingPermit = new CompletableFuture<>();
    startAllMembers();
    for (int index = 0; index < 20; index++) {
      commitValue("value-" + index, 100_000);
    }
    assertThat(findFiles("a", "snapshot\\..*")).isEmpty();
    encodingPermit.complete(true);
    Path snapshots = findFiles("a", "sm").getFirst();
    Instant deadline = Instant.now().plusSeconds(60);
    while (Stream.of(snapshots.toFile().list()).noneMatch(name -> name.endsWith(".md5"))) {
      assertThat(Instant.now()).as("the time without a snapshot").isBefore(deadline);
      Thread.sleep(20);
    }
    stopMembers();
    startAllMembers();
    commitValue("after-restart", 0);
    assertThat(members.values()).allMatch(member -> member.state().values.size() == 21);
  }

  @Test
  void malformedDigestOfAnOlderSnapshotIsDetected() throws Exception {
    startAllMembers();
    for (int index = 0; index < 10; index++) {
      commitValue("value-" + index, 0);
    }
    stopMember("a");
    Path snapshots = findFiles("a", "sm").getFirst();
    Files.createFile(snapshots.resolve("snapshot.1_1"));
    Files.writeString(snapshots.resolve("snapshot.1_1.md5"), "malformed");
    startMember("a", "a");
    commitValue("last", 0);

    assertThat(findFiles("", "a-corrupt-.*")).hasSize(1);
    assertThat(members.get("a").state().values).hasSize(11);
  }

  @Test
  void logThatIsCorruptBeforeTheSnapshotIsReplaced() throws Exception {
    startAllMembers();
    for (int index = 0; index < 20; index++) {
      commitValue("value-" + index, 0);
    }
    stopMember("a");
    Path segment = findFiles("a", "log_inprogress_.*").getFirst();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length / 4] ^= 1;
    Files.write(segment, bytes);
    startMember("a", "a");
    commitValue("last", 0);

    assertThat(members.get("a").state().values).hasSize(21);
  }

  @Test
  void invalidRoleInTheStoredConfigurationIsDetected() throws Exception {
    startAllMembers();
    commitValue("first", 0);
    stopMember("a");
    Path file = findFiles("a", "raft-meta\\.conf").getFirst();
    LogEntryProto.Builder entry = LogEntryProto.parseFrom(Files.readAllBytes(file)).toBuilder();
    entry.getConfigurationEntryBuilder().getPeersBuilder(0).setStartupRoleValue(66);
    Files.write(file, entry.build().toByteArray());
    startMember("a", "a");
    commitValue("second", 0);

    assertThat(members.get("a").state().values).containsOnly("first", "second");
  }

  @Test
  void tornLastWriteOnEveryMemberLosesNoCommit() throws Exception {
    startAllMembers();
    commitValue("first", 0);
    stopMembers();
    for (Path segment : findFiles("", "log_inprogress_.*")) {
      // The first 3 bytes of an entry of 100, in preallocated space.
      Files.write(
          segment, Arrays.copyOf(new byte[] {100, 1, 2, 3}, 4096), StandardOpenOption.APPEND);
    }
    startAllMembers();
    commitValue("second", 0);

    assertThat(members.values()).allMatch(member -> member.state().values.contains("first"));
  }

  /** The entry then extends into the preallocated space or past the end, as a torn one does. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void corruptLengthOfAnEarlierEntryIsNotATornWrite(int preallocatedBytes) throws Exception {
    startAllMembers();
    for (int index = 0; index < 3; index++) {
      commitValue("value-" + index, 0);
    }
    stopMember("a");
    Path segment = findFiles("a", "log_inprogress_.*").getFirst();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[SegmentedRaftLogFormat.getHeaderLength()] |= (byte) 0x80;
    Files.write(segment, Arrays.copyOf(bytes, bytes.length + preallocatedBytes));
    startMember("a", "a");

    assertThat(directory).isDirectoryContaining("glob:**/a-corrupt-*");
    commitValue("last", 0);
    assertThat(members.get("a").state().values).hasSize(4);
  }

  @Test
  void damagedMajorityWaitsAndKeepsItsValidEntriesWhenForced() throws Exception {
    startAllMembers();
    commitValue("first", 0);
    stopMembers();
    for (Path segment : findFiles("", "log_inprogress_.*")) {
      Files.write(segment, new byte[] {0, 0, 0, 1}, StandardOpenOption.APPEND);
    }
    startAllMembers();
    while (!members.get("a").node().getRejoinWaitReason().contains("c has lost its log")) {
      Thread.sleep(5);
    }
    stopMembers();
    restartMode = RaftNode.StartMode.FORCE_REJOIN;
    startAllMembers();
    commitValue("second", 0);

    assertThat(members.values()).allMatch(member -> member.state().values.contains("first"));
  }

  /** Ratis renames a file into place even if writing it has failed. */
  @ParameterizedTest
  @ValueSource(strings = {"raft-meta", "raft-meta\\.conf", "snapshot.*md5", "snapshot\\.[\\d_]+"})
  void fileThatAFullDiskEmptiedOnEveryMemberLosesNoCommit(String pattern) throws Exception {
    commitValuesAndStop(20);
    assertThat(findFiles("", pattern)).isNotEmpty();
    for (Path file : findFiles("", pattern)) {
      Files.write(file, new byte[0]);
    }

    assertValuesSurviveRestart(20);
  }

  @Test
  void logsThatWereQuarantinedForAnEmptyVoteAreRestored() throws Exception {
    commitValuesAndStop(3);
    for (String id : MEMBER_IDS) {
      Path vote = Files.write(findFiles(id, "raft-meta").getFirst(), new byte[0]);
      Files.writeString(
          directory.resolve(id + "-lost"), vote + " is corrupt (term or votedFor is invalid)\n");
      Files.move(directory.resolve(id), directory.resolve(id + "-corrupt-" + Instant.now()));
      Files.createDirectories(vote.getParent());
      Files.writeString(vote, "term=0\nvotedFor=\n");
    }

    assertValuesSurviveRestart(3);
  }

  @Test
  void receivedSnapshotThatWasNotInstalledDoesNotSupersedeTheLog() throws Exception {
    commitValuesAndStop(3);
    for (Path snapshots : findFiles("", "sm")) {
      Path received = Files.createDirectories(snapshots.resolveSibling("tmp/snapshot-request"));
      MD5FileUtil.computeAndSaveMd5ForFile(
          Files.writeString(received.resolve("snapshot.1_99"), SNAPSHOT_HEADER).toFile());
    }

    assertValuesSurviveRestart(3);
  }

  @Test
  void membersResumeAfterAFailedLogWrite() throws Exception {
    startAllMembers();
    commitValue("first", 700_000);
    // The next segment cannot be created, whatever its first index.
    List<Path> links = new ArrayList<>();
    for (Path logDirectory : findLogDirectories()) {
      for (int index = 1; index < 200; index++) {
        Path segment = logDirectory.resolve("log_inprogress_" + index);
        if (!Files.exists(segment)) {
          links.add(Files.createSymbolicLink(segment, directory.resolve("missing/file")));
        }
      }
    }
    waitUntil(
        () -> {
          members.get("a").node().append(() -> encodeValue("first", 700_000));
          return hasWaitReason("Cannot write");
        });
    for (Path link : links) {
      Files.deleteIfExists(link);
    }
    commitValue("second", 0);

    assertThat(members.values()).allMatch(member -> member.state().values.contains("first"));
  }

  @Test
  void membersElectALeaderAfterAFailedVoteWrite() throws Exception {
    startAllMembers();
    commitValue("first", 0);
    List<Path> links = new ArrayList<>();
    for (Path logDirectory : findLogDirectories()) {
      links.add(
          Files.createSymbolicLink(
              logDirectory.resolve("raft-meta.tmp"), directory.resolve("missing/file")));
    }
    isolatedId = waitForLeader();
    isBlockedFromIsolated = _ -> true;
    waitUntil(() -> hasWaitReason("Cannot write"));
    for (Path link : links) {
      Files.deleteIfExists(link);
    }
    isBlockedFromIsolated = _ -> false;
    commitValue("second", 0);

    assertThat(members.values()).allMatch(member -> member.state().values.contains("first"));
  }

  /** A member that reopens its log needs both peers, so it could not replace a failed leader. */
  @Test
  void pendingVoteWriteIsNotTakenForAFailedOne() throws Exception {
    onlyCandidateId = "none";
    startAllMembers();
    // Opening a FIFO for writing blocks until a reader opens it.
    Path fifo = findFiles("a", "current").getFirst().resolve("raft-meta.tmp");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    waitUntil(() -> !hasWaitReason(""));
    onlyCandidateId = "a";
    waitUntil(() -> getStatus(members.get("a").node()).term() > 0);
    try {
      for (int round = 0; round < 10; round++) {
        Thread.sleep(RaftNode.CHECK_INTERVAL);
        assertThat(hasWaitReason("Cannot write")).isFalse();
      }
    } finally {
      Files.readAllBytes(fifo);
    }
  }

  @Test
  void leaderWhoseLogStallsIsReplaced() throws Exception {
    CompletableFuture<Boolean> writePermit = new CompletableFuture<>();
    CodeInjectionForTesting.put(
        "SegmentedRaftLogWorker.runWorker",
        (id, _, _) -> !id.toString().equals("a") || writePermit.join());
    try {
      onlyCandidateId = "a";
      startAllMembers();
      assertThat(waitForLeader()).isEqualTo("a");
      onlyCandidateId = null;
      waitUntil(
          () -> {
            members.get("b").node().append(() -> encodeValue("first", 0));
            return members.get("b").state().values.contains("first");
          });
      assertThat(members.get("a").node().getRejoinWaitReason()).contains("does not respond");
    } finally {
      writePermit.complete(true);
    }
    commitValue("second", 0);
  }

  /** A member that was erased has applied none of the entries at which the two logs diverge. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberThatMissedARestoreIsRefused(boolean wasErased) throws Exception {
    commitValuesAndStop(1);
    copyDisk("a", "backup-a");
    copyDisk("b", "backup-b");
    for (int restart = 0; restart < 3; restart++) {
      startAllMembers();
      commitValue("abandoned-" + restart, 0);
      stopMembers();
    }
    if (wasErased) {
      commitPurgedValues();
      stopMember("c");
      FileUtils.deleteFully(directory.resolve("c"));
      startMember("c", "c");
      commitValue("after-erase", 0);
      waitUntil(() -> !Files.exists(directory.resolve("c-lost")));
      stopMembers();
    }
    restartMode = RaftNode.StartMode.FORCE_REJOIN;
    startMember("a", "backup-a");
    startMember("b", "backup-b");
    commitValue("after-restore", 0);
    stopMembers();
    restartMode = RaftNode.StartMode.REJOIN;
    startMember("a", "backup-a");
    startMember("b", "backup-b");
    startMember("c", "c");

    waitUntil(() -> members.get("b").state().values.contains("after-restore"));
    waitUntil(() -> hasWaitReason("Cannot verify its log: a has a different history"));
    assertThat(members.get("b").state().values).containsOnly("value-0", "after-restore");
  }

  @Test
  void memberThatWasNotRestoredDoesNotUndoTheRestore() throws Exception {
    commitValuesAndStop(1);
    copyDisk("a", "backup-a");
    copyDisk("b", "backup-b");
    startAllMembers();
    for (int index = 0; index < 20; index++) {
      commitValue("abandoned-" + index, 0);
    }
    stopMembers();

    startMember("a", "backup-a");
    startMember("b", "backup-b");
    startMember("c", "c");

    waitUntil(
        () ->
            hasWaitReason("Cannot verify its log: a has a much older log, b has a much older log"));
    waitUntil(() -> hasWaitReason("Cannot verify its log: c has a much newer log"));
    stopMember("c");
    startMember("c", "empty");
    commitValue("after-restore", 0);
    assertThat(members.get("c").state().values).containsOnly("value-0", "after-restore");
  }

  @Test
  void memberThatWasNotRestoredWaitsAlthoughAnotherWasDownSinceTheBackup() throws Exception {
    commitValuesAndStop(1);
    copyDisk("a", "backup-a");
    copyDisk("b", "backup-b");
    restartMode = RaftNode.StartMode.FORCE_REJOIN;
    startMember("a", "a");
    startMember("c", "c");
    commitValue("abandoned", 0);
    stopMembers();
    restartMode = RaftNode.StartMode.REJOIN;

    startMember("a", "backup-a");
    startMember("b", "backup-b");
    startMember("c", "c");

    waitUntil(() -> hasWaitReason("Cannot verify its log: a has a much older log, b has a much"));
    stopMember("c");
    startMember("c", "empty");
    commitValue("after-restore", 0);
    assertThat(members.get("c").state().values).containsOnly("value-0", "after-restore");
  }

  @Test
  void majorityCommitsAfterOneOfItsMembersRestarts() throws Exception {
    startAllMembers();
    commitValue("first", 0);
    stopMember("c");
    for (String id : List.of("b", "a", "b")) {
      waitUntil(() -> members.get(id).node().isCaughtUp());
      stopMember(id);
      startMember(id, id);
      commitValue("after-" + id + "-" + System.nanoTime(), 0);
    }
    assertThat(members.get("b").state().values).hasSize(4);
  }

  @Test
  void memberRestartsAlthoughItsWitnessDidNotAnswerAtItsShutdown() throws Exception {
    commitValueAndStopThirdMember();
    isDropped = (_, _) -> true;
    stopMember("b");
    isDropped = (_, _) -> false;
    startMember("b", "b");
    commitValue("third", 0);

    assertThat(members.get("b").state().values).containsOnly("first", "second", "third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberRestartsAfterAStartThatEndedBeforeItCaughtUp(boolean reachesWitness) throws Exception {
    commitValueAndStopThirdMember();
    stopMember("b");
    isDropped = (_, request) -> !reachesWitness || request.kind() != RaftRequest.Kind.GET_STATUS;
    startMember("b", "b");
    waitUntil(() -> !reachesWitness || getStatus(members.get("b").node()).hasRejoined());
    stopMember("b");
    isDropped = (_, _) -> false;
    startMember("b", "b");
    commitValue("third", 0);

    assertThat(members.get("b").state().values).containsOnly("first", "second", "third");
  }

  private void commitValueAndStopThirdMember() throws Exception {
    startAllMembers();
    commitValue("first", 0);
    waitUntil(() -> members.values().stream().allMatch(member -> member.node().isCaughtUp()));
    stopMember("c");
    commitValue("second", 0);
  }

  @Test
  void witnessLearnsOfAForcedStartThatItMissed() throws Exception {
    commitValueAndStopThirdMember();
    stopMember("b");
    copyDirectory("b", "snapshot");
    restartMode = RaftNode.StartMode.FORCE_REJOIN;
    startMember("c", "c");
    commitValue("third", 0);
    isolatedId = "a";
    isBlockedFromIsolated = _ -> true;
    startMember("b", "b");
    waitUntil(members.get("b").node()::isCaughtUp);
    Set<String> recordedIds =
        statusCallerIds.computeIfAbsent("a", _ -> ConcurrentHashMap.newKeySet());
    recordedIds.clear();
    isBlockedFromIsolated = _ -> false;
    waitUntil(() -> recordedIds.contains("b"));
    // Neither shutdown informs the witness, as after a crash.
    isDropped = (_, _) -> true;
    stopMember("c");
    stopMember("b");
    isDropped = (_, _) -> false;
    restartMode = RaftNode.StartMode.REJOIN;
    startMember("b", "snapshot");

    RaftNode outdated = members.get("b").node();
    waitUntil(
        () ->
            getStatus(outdated).hasRejoined()
                || String.valueOf(outdated.getRejoinWaitReason()).contains("c does not answer"));
    assertThat(getStatus(outdated).hasRejoined()).isFalse();
  }

  @Test
  void cleanlyStoppedDiskIsNotTrustedOnceALaterIncarnationHasRun() throws Exception {
    startAllMembers();
    commitValue("first", 0);
    waitUntil(() -> members.get("b").node().isCaughtUp());
    stopMember("b");
    assertThat(directory.resolve("b/clean-shutdown")).exists();
    startMember("b", "later");
    commitValue("second", 0);
    stopMember("c");
    stopMember("b");
    startMember("b", "b");

    waitUntil(
        () ->
            String.valueOf(members.get("b").node().getRejoinWaitReason())
                .contains("c does not answer"));
    assertThat(getStatus(members.get("b").node()).hasRejoined()).isFalse();
  }

  @Test
  void peerThatMissedAnIncarnationDoesNotVouchForAnOlderDisk() throws Exception {
    startAllMembers();
    commitValue("first", 0);
    waitUntil(() -> members.values().stream().allMatch(member -> member.node().isCaughtUp()));
    isolatedId = "a";
    isBlockedFromIsolated = _ -> true;
    stopMember("b");
    // Like a volume snapshot, the copy has no identity file that would reveal it.
    copyDirectory("b", "snapshot");
    startMember("b", "b");
    RaftNode restarted = members.get("b").node();
    waitUntil(
        () -> {
          restarted.append(() -> encodeValue("second", 0));
          return members.get("b").state().values.contains("second");
        });
    stopMember("c");
    stopMember("b");
    isBlockedFromIsolated = _ -> false;
    startMember("b", "snapshot");

    RaftNode outdated = members.get("b").node();
    waitUntil(
        () ->
            getStatus(outdated).hasRejoined()
                || String.valueOf(outdated.getRejoinWaitReason()).contains("c does not answer"));
    assertThat(getStatus(outdated).hasRejoined()).isFalse();
    startMember("c", "c");
    commitValue("third", 0);
    assertThat(members.values()).allMatch(member -> member.state().values.contains("second"));
  }

  private void copyDirectory(String sourceName, String targetName) throws IOException {
    for (Path file : findFiles(sourceName, "(?!identity).*")) {
      Files.copy(
          file,
          directory.resolve(targetName).resolve(directory.resolve(sourceName).relativize(file)));
    }
  }

  @Test
  void leaderIsElectedAlthoughStoringAVoteExceedsTheElectionTimeout() throws Exception {
    voteDelay = Duration.ofMillis(1_500);
    startAllMembers();
    commitValue("first", 0);

    stopMember(waitForLeader());
    commitValue("second", 0);

    assertThat(members.values()).allMatch(member -> member.state().values.size() == 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"current", "sm"})
  void singleMemberRecoversCorruptFilesFromItsMirror(String subdirectory) throws Exception {
    Path disk = directory.resolve("single");
    startSingleMember(disk, RaftNode.StartMode.BOOTSTRAP);
    for (int round = 1; round <= 3; round++) {
      // The large entries fill segments and cause snapshots, and the small ones follow them.
      for (int index = 0; index < 10; index++) {
        commitValue(round + "-" + index, index < 7 ? 400_000 : 0);
      }
      stopMember("a");
      for (Path file :
          RaftDirectory.listFiles(
              disk.resolve(RatisMember.GROUP_ID.getUuid().toString()).resolve(subdirectory),
              path -> SegmentFile.isSegment(path) || SnapshotFile.isSnapshot(path))) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[12] ^= 1;
        Files.write(file, bytes);
      }
      startSingleMember(disk, RaftNode.StartMode.REJOIN);
      commitValue("restarted-" + round, 0);
      assertThat(members.get("a").state().values).hasSize(11 * round);
    }
  }

  @Test
  void singleMemberRecoversAMissingLogDirectoryFromItsMirror() throws Exception {
    Path disk = directory.resolve("single");
    startSingleMember(disk, RaftNode.StartMode.BOOTSTRAP);
    // The second round has a snapshot.
    for (int round = 1; round <= 2; round++) {
      for (int index = 0; index < 3; index++) {
        commitValue(round + "-" + index, round == 2 ? 400_000 : 0);
      }
      stopMember("a");
      FileUtils.deleteFully(findLogDirectories().getFirst());
      startSingleMember(disk, RaftNode.StartMode.REJOIN);
      commitValue("restarted-" + round, 0);
      assertThat(members.get("a").state().values).hasSize(4 * round);
    }
  }

  @Test
  void leadershipGoesToTheNamedSuccessor() throws Exception {
    startAllMembers();
    Set<String> namedIds = new HashSet<>();
    for (int round = 0; round < 3; round++) {
      commitValue("value-" + round, 0);
      String successorId = findFollowers().getLast();
      namedIds.add(successorId);
      // If the successor's election fails, a third member can win. It then hands over in turn.
      waitUntil(
          () -> {
            members.forEach(
                (id, member) -> {
                  if (id.equals(member.node().getLeaderId()) && !id.equals(successorId)) {
                    member.node().transferLeadership(successorId);
                  }
                });
            return members.values().stream()
                .allMatch(member -> successorId.equals(member.node().getLeaderId()));
          });
      // Transfers to arbitrary members would also reach the successor in the end.
      assertThat(electionRequestTargetIds).isSubsetOf(namedIds);
    }
    assertThat(electionRequestTargetIds).isNotEmpty();
  }

  /** A failed election of the successor would let the third member win. */
  @Test
  void successorRequestsVotesInTheNextTermDuringTheFirstMembersHeadStart() throws Exception {
    onlyCandidateId = "a";
    startAllMembers();
    commitValue("first", 0);
    Set<Long> requestedTerms = ConcurrentHashMap.newKeySet();
    isDropped =
        (_, request) -> {
          if (request.kind() == RaftRequest.Kind.REQUEST_VOTE) {
            RequestVoteRequestProto vote =
                assertDoesNotThrow(() -> RequestVoteRequestProto.parseFrom(request.payload()));
            if (!vote.getPreVote()) {
              requestedTerms.add(vote.getCandidateTerm());
            }
          }
          return false;
        };
    onlyCandidateId = "b";
    RaftNode successor = members.get("b").node();
    long term = getStatus(successor).term();
    waitUntil(
        () -> {
          members.get("a").node().transferLeadership("b");
          return "b".equals(successor.getLeaderId());
        });

    assertThat(requestedTerms).contains(term + 1);
  }

  private void startSingleMember(Path disk, RaftNode.StartMode startMode) throws IOException {
    StringSet state = new StringSet();
    RaftNode node =
        new RaftNode(
            new RaftNode.Options("a", List.of("a"), disk, 8, startMode),
            (peerId, _) -> {
              throw new IOException(peerId + " is no member");
            },
            state);
    state.attachments = node.getAttachments();
    node.start();
    members.put("a", new Member(node, state));
  }

  @Test
  void singleMemberWaitsForItsUnmountedDisk() throws Exception {
    Path disk = directory.resolve("a");
    startSingleMember(disk, RaftNode.StartMode.BOOTSTRAP);
    RaftNode node = members.get("a").node();
    commitValue("first", 0);

    Path unmounted = Files.move(disk, directory.resolve("unmounted"));
    waitUntil(
        () -> {
          node.append(() -> encodeValue("unconfirmed", 0));
          return hasWaitReason("Cannot write its log: " + disk + " does not exist");
        });
    Files.move(unmounted, disk);

    commitValue("second", 0);
    assertThat(node.hasStopped()).isFalse();
  }

  @Test
  void followerGetsOnlyTheAttachmentsThatItLacks() throws Exception {
    startAllMembers();
    commitAttachedValues(30);
    String followerId = findFollowers().getFirst();
    stopMember(followerId);
    startMember(followerId, "empty");
    commitValue("after-erase", 0);
    assertThat(members.get(followerId).state().values).hasSize(31);
    assertThat(attachmentPutCount).hasValueGreaterThan(7);

    stopMember(followerId);
    attachmentPutCount.set(0);
    Files.writeString(findAttachment("empty", 0), "corrupt");
    startMember(followerId, "empty");
    commitValue("after-corruption", 0);

    assertThat(members.get(followerId).state().values).hasSize(32).contains(ATTACHED_PREFIX + 0);
    assertThat(attachmentPutCount).hasValue(1);
  }

  @Test
  void singleMemberRestoresAttachmentsFromItsMirrorAndDeletesUnusedOnes() throws Exception {
    Path disk = directory.resolve("a");
    startSingleMember(disk, RaftNode.StartMode.BOOTSTRAP);
    commitAttachedValues(30);
    stopMember("a");
    Files.writeString(findAttachment("a", 0), "corrupt");
    Files.delete(findAttachment("a", 1));
    // Like a power loss before the next snapshot; a replay of the log writes it again.
    Files.write(findAttachment("a", 29), new byte[0]);

    startSingleMember(disk, RaftNode.StartMode.REJOIN);
    commitValue("restarted", 0);
    assertThat(members.get("a").state().values).hasSize(31).contains(ATTACHED_PREFIX + 0);
    assertThat(findAttachment("a", 29))
        .hasBinaryContent(encodeValue(ATTACHED_PREFIX + 29, 400_000));

    commitValue(DETACHMENT, 0);
    for (int index = 0; Files.exists(findAttachment("a", 0)); index++) {
      assertThat(index).isLessThan(200);
      commitValue("later-" + index, 400_000);
    }
    stopMember("a");
    assertThat(findFiles("a", "\\p{XDigit}{64}")).isEmpty();
  }

  @Test
  void attachmentThatIsDamagedBeforeItsFirstSnapshotIsNotMirrored() throws Exception {
    Path disk = directory.resolve("a");
    startSingleMember(disk, RaftNode.StartMode.BOOTSTRAP);
    String value = ATTACHED_PREFIX + "small";
    encodingPermit = new CompletableFuture<>();
    commitValue(value, 0);
    AttachmentStore attachments = members.get("a").state().attachments;
    Files.writeString(attachments.getPath(AttachmentStore.computeId(encodeValue(value, 0))), "x");
    encodingPermit.complete(true);
    commitAttachedValues(30);
    stopMember("a");

    startSingleMember(disk, RaftNode.StartMode.REJOIN);
    commitValue("restarted", 0);
    assertThat(members.get("a").state().values).hasSize(32).contains(value);
  }

  @Test
  void lastMemberMirrorsItsLogAndAttachmentsWithoutARestart() throws Exception {
    startAllMembers();
    commitAttachedValues(12);
    setVoters("a", "b");
    stopMember("c");
    setVoters("a");
    stopMember("b");
    Path groupDirectory = findAttachment("a", 0).getParent().getParent();
    Path mirroredFile =
        groupDirectory.resolve("attachments-mirror").resolve(findAttachment("a", 0).getFileName());
    waitUntil(() -> Files.exists(groupDirectory.resolve("mirror")) && Files.exists(mirroredFile));
    commitValue("alone", 0);
    stopMember("a");
    Files.writeString(findAttachment("a", 0), "corrupt");
    FileUtils.deleteFully(groupDirectory.resolve("current"));
    FileUtils.deleteFully(groupDirectory.resolve("sm"));

    listedIds = List.of("a");
    startMember("a", "a");
    commitValue("restarted", 0);
    assertThat(members.get("a").state().values).hasSize(14).contains("alone", ATTACHED_PREFIX + 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400_000})
  void mirrorIsRebuiltAfterAFailedWrite(int paddingLength) throws Exception {
    Path disk = directory.resolve("a");
    startSingleMember(disk, RaftNode.StartMode.BOOTSTRAP);
    commitValue("first", paddingLength);
    Path mirror = findLogDirectories().getFirst().resolveSibling("mirror");
    Files.move(mirror, directory.resolve("removed-mirror"));
    commitValue("second", 0);
    waitUntil(() -> Files.exists(mirror));
    commitValue("third", 0);
    stopMember("a");
    FileUtils.deleteFully(findLogDirectories().getFirst());

    startSingleMember(disk, RaftNode.StartMode.REJOIN);
    commitValue("restarted", 0);
    assertThat(members.get("a").state().values)
        .containsOnly("first", "second", "third", "restarted");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void singleMemberKeepsItsLogIfItsStoredIdIsDamaged(int valueCount) throws Exception {
    Path disk = directory.resolve("a");
    startSingleMember(disk, RaftNode.StartMode.BOOTSTRAP);
    // With many values, the log's own configuration entry is purged.
    commitAttachedValues(valueCount);
    stopMember("a");
    Path file = findFiles("a", "raft-meta\\.conf").getFirst();
    LogEntryProto.Builder entry = LogEntryProto.parseFrom(Files.readAllBytes(file)).toBuilder();
    entry.getConfigurationEntryBuilder().getPeersBuilder(0).setId(ByteString.copyFromUtf8("e"));
    Files.write(file, entry.build().toByteArray());

    startSingleMember(disk, RaftNode.StartMode.REJOIN);
    commitValue("restarted", 0);
    assertThat(members.get("a").state().values).hasSize(valueCount + 1);
  }

  @Test
  void runningMemberReplacesADamagedAttachmentFromAPeerWithAnIntactCopy() throws Exception {
    startAllMembers();
    byte[] content = encodeValue(ATTACHED_PREFIX + "large", 3 << 20);
    commitValue(ATTACHED_PREFIX + "large", 3 << 20);
    String id = AttachmentStore.computeId(content);
    for (String memberId : List.of("a", "b")) {
      Files.writeString(members.get(memberId).state().attachments.getPath(id), "corrupt");
    }
    AttachmentStore attachments = members.get("a").state().attachments;
    attachments.repairFile(id);

    assertThat(attachments.getPath(id)).hasBinaryContent(content);
  }

  @Test
  void memberResumesAfterAFailedWriteOfAnAttachment() throws Exception {
    hasAttachmentFault = true;
    startSingleMember(directory.resolve("a"), RaftNode.StartMode.BOOTSTRAP);
    commitValue("first", 0);
    Path blocker = Files.createFile(findAttachment("a", 0).getParent());
    RaftNode node = members.get("a").node();
    waitUntil(
        () -> {
          node.append(() -> encodeValue(ATTACHED_PREFIX + 0, 0));
          return hasWaitReason("Cannot write");
        });
    Files.delete(blocker);
    commitValue("second", 0);

    assertThat(members.get("a").state().values).contains(ATTACHED_PREFIX + 0);
  }

  @Test
  void memberStopsAndReplaysItsLogIfANewAttachmentHasNoIntactCopy() throws Exception {
    hasAttachmentFault = true;
    encodingPermit = new CompletableFuture<>();
    isDropped = (_, request) -> request.kind() == RaftRequest.Kind.GET_ATTACHMENT;
    startAllMembers();
    commitAttachedValues(1);
    Files.writeString(findAttachment("a", 0), "corrupt");
    encodingPermit.complete(true);
    waitUntil(members.get("a").node()::hasStopped);
    assertThat(members.get("a").node().getRejoinWaitReason()).contains("has no intact copy");

    stopMember("a");
    startMember("a", "a");
    commitValue("restarted", 0);
    assertThat(findAttachment("a", 0)).hasBinaryContent(encodeValue(ATTACHED_PREFIX + 0, 400_000));
  }

  @Test
  void memberStopsIfTheAttachmentsOfItsStateAreErased() throws Exception {
    startAllMembers();
    commitAttachedValues(3);
    String followerId = findFollowers().getFirst();
    RaftNode erased = members.get(followerId).node();
    Files.move(directory.resolve(followerId), directory.resolve("erased"));
    waitUntil(
        () -> {
          members.values().forEach(member -> member.node().append(() -> encodeValue("next", 0)));
          return erased.hasStopped();
        });
    assertThat(erased.getRejoinWaitReason()).contains("was deleted while it was in use");

    stopMember(followerId);
    startMember(followerId, followerId);
    commitValue("last", 0);
    assertThat(members.get(followerId).state().values).contains(ATTACHED_PREFIX + 0);
  }

  private void commitAttachedValues(int count) throws InterruptedException {
    for (int index = 0; index < count; index++) {
      commitValue(ATTACHED_PREFIX + index, 400_000);
    }
  }

  private Path findAttachment(String diskName, int index) {
    return directory
        .resolve(diskName, RatisMember.GROUP_ID.getUuid().toString(), "attachments")
        .resolve(AttachmentStore.computeId(encodeValue(ATTACHED_PREFIX + index, 400_000)));
  }

  private void commitPurgedValues() throws Exception {
    startAllMembers();
    for (int index = 0; index < 30; index++) {
      commitValue("purged-" + index, 400_000);
    }
  }

  @Test
  void backupThatIsCopiedOverTheDirectoriesLosesNoCommit() throws Exception {
    commitValuesAndStop(1);
    for (String id : MEMBER_IDS) {
      copyDisk(id, "backup-" + id);
    }
    startAllMembers();
    commitValue("after-backup", 0);
    stopMembers();
    for (String id : MEMBER_IDS) {
      copyDisk("backup-" + id, id);
    }

    assertValuesSurviveRestart(2);
  }

  /** Redirecting a link hides the open files, as a mount does. */
  @Test
  void membersThatWaitForTheirLogsLoadThemAfterAMount() throws Exception {
    commitValuesAndStop(3);
    Path mountPoint = directory.resolve("mount");
    Files.createSymbolicLink(mountPoint, Files.createDirectory(directory.resolve("unmounted")));
    for (String id : MEMBER_IDS) {
      startMember(id, "mount/" + id);
    }
    waitUntil(() -> hasWaitReason("Cannot verify its log: a has lost its log"));
    Files.move(
        Files.createSymbolicLink(directory.resolve("link"), directory),
        mountPoint,
        StandardCopyOption.ATOMIC_MOVE);
    commitValue("after-mount", 0);

    assertThat(members.values()).allMatch(member -> member.state().values.size() == 4);
  }

  private void copyDisk(String sourceName, String targetName) throws IOException {
    for (Path file : findFiles(sourceName, ".*")) {
      Path target =
          directory.resolve(targetName).resolve(directory.resolve(sourceName).relativize(file));
      if (!Files.isDirectory(target)) {
        Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  @Test
  void leaderIsElectedAfterTheOnlyCopyOfAReportedEntryIsLost() throws Exception {
    startAllMembers();
    commitValue("first", 0);
    isolatedId = waitForLeader();
    isBlockedFromIsolated = _ -> true;
    RaftNode leader = members.get(isolatedId).node();
    long committedIndex = getLastIndex(leader);
    leader.append(() -> encodeValue("uncommitted", 0));
    waitUntil(() -> getLastIndex(leader) > committedIndex || leader.getLeaderId() == null);
    onlyCandidateId = "none";
    stopMembers();
    isBlockedFromIsolated = _ -> false;
    startAllMembers();
    waitUntil(() -> !hasWaitReason(""));
    stopMember(isolatedId);
    onlyCandidateId = null;
    startMember(isolatedId, "empty");
    commitValue("second", 0);

    assertThat(members.values()).allMatch(member -> member.state().values.contains("first"));
  }

  /** Ratis renames a file into place and syncs no directory, so a power loss could undo it. */
  @Test
  void directoriesAreSyncedAfterVotesLogWritesAndSnapshots(@TempDir Path outputDirectory)
      throws Exception {
    Path output = outputDirectory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
      recording.start();
      startAllMembers();
      for (int index = 0; findFiles("a", "snapshot.*md5").isEmpty() || index < 20; index++) {
        commitValue("value-" + index, 0);
      }
      for (int index = 0; index < 12; index++) {
        commitValue("purged-" + index, 400_000);
      }
      stopMember("a");
      FileUtils.deleteFully(directory.resolve("a"));
      startMember("a", "a");
      commitValue("after-erase", 0);
      stopMembers();
      recording.dump(output);
    }
    String names =
        RecordingFile.readAllEvents(output).stream()
            .filter(event -> Path.of(event.getString("path")).startsWith(directory.resolve("a")))
            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
            .map(event -> Path.of(event.getString("path")).getFileName().toString())
            .collect(Collectors.joining(" ", " ", " "));
    assertThat(names)
        .containsPattern(" raft-meta.tmp .*current ")
        .containsPattern(" snapshot\\S+md5.tmp .*sm ");
    assertThat(names)
        .as("a sync before the flush of a new segment")
        .contains(" current log_inprogress_");
    assertThat(RecordingFile.readAllEvents(output))
        .as("a sync before a received snapshot replaces the log")
        .anyMatch(event -> event.getString("path").matches(".*/snapshot-[^/]+/snapshot[\\d._]+"));
  }

  private void commitValuesAndStop(int valueCount) throws Exception {
    startAllMembers();
    for (int index = 0; index < valueCount; index++) {
      commitValue("value-" + index, 0);
    }
    stopMembers();
  }

  private void assertValuesSurviveRestart(int valueCount) throws Exception {
    startAllMembers();
    commitValue("after-restart", 0);
    assertThat(members.values()).allMatch(member -> member.state().values.size() == valueCount + 1);
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    waitUntil(condition, Duration.ofSeconds(60));
  }

  private static void waitUntil(Callable<Boolean> condition, Duration timeout) throws Exception {
    Instant deadline = Instant.now().plus(timeout);
    while (!condition.call()) {
      assertThat(Instant.now()).as("the time of the last poll").isBefore(deadline);
      Thread.sleep(20);
    }
  }

  private String waitForLeader() throws Exception {
    AtomicReference<String> leaderId = new AtomicReference<>();
    waitUntil(() -> leaderId.updateAndGet(_ -> members.get("a").node().getLeaderId()) != null);
    return leaderId.get();
  }

  private boolean hasWaitReason(String prefix) {
    return members.values().stream()
        .map(member -> member.node().getRejoinWaitReason())
        .anyMatch(reason -> reason != null && reason.startsWith(prefix));
  }

  private static long getLastIndex(RaftNode node) throws IOException {
    return getStatus(node).lastEntry().getIndex();
  }

  private static PeerStatus getStatus(RaftNode node) throws IOException {
    byte[] request = new StatusExchange.Request(1, "observer").encode();
    return StatusExchange.Reply.decode(
            node.handleRequest(new RaftRequest(RaftRequest.Kind.GET_STATUS, request)))
        .status();
  }

  private static byte[] encodeValue(String value, int paddingLength) {
    return (value + " ".repeat(paddingLength)).getBytes(StandardCharsets.UTF_8);
  }

  /** Does not list the files, which running members rename. */
  private List<Path> findLogDirectories() throws IOException {
    try (Stream<Path> paths = Files.walk(directory, 3)) {
      return paths.filter(path -> path.endsWith("current")).toList();
    }
  }

  private List<Path> findFiles(String diskName, String pattern) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve(diskName))) {
      return files.filter(file -> file.getFileName().toString().matches(pattern)).toList();
    }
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
              || (onlyCandidateId instanceof String candidateId
                  && !id.equals(candidateId)
                  && request.kind() == RaftRequest.Kind.REQUEST_VOTE)
              || ((id.equals(isolatedId) || peerId.equals(isolatedId))
                  && isBlockedFromIsolated.test(request))) {
            throw new IOException(peerId + " is unreachable");
          }
          if (isDropped.test(peerId, request)) {
            throw new IOException("the request to " + peerId + " is dropped");
          }
          if (request.kind() == RaftRequest.Kind.START_ELECTION) {
            electionRequestTargetIds.add(peerId);
          }
          if (request.kind() == RaftRequest.Kind.INSTALL_SNAPSHOT) {
            lastSnapshotRequest = request;
          }
          if (request.kind() == RaftRequest.Kind.PUT_ATTACHMENT
              && attachmentPutCount.incrementAndGet() % 7 == 0) {
            throw new IOException("the transfer is interrupted");
          }
          byte[] reply = callInterruptibly(peer.node(), request);
          if (request.kind() == RaftRequest.Kind.GET_STATUS) {
            statusCallerIds.computeIfAbsent(peerId, _ -> ConcurrentHashMap.newKeySet()).add(id);
          }
          if (request.kind() == RaftRequest.Kind.REQUEST_VOTE
              && !RequestVoteRequestProto.parseFrom(request.payload()).getPreVote()) {
            Uninterruptibles.sleepUninterruptibly(voteDelay);
          }
          return reply;
        };
    StringSet state = new StringSet();
    RaftNode node =
        new RaftNode(
            new RaftNode.Options(
                id,
                listedIds,
                removedIds,
                List.of(),
                directory.resolve(diskName),
                8,
                startedIds.add(id) ? RaftNode.StartMode.BOOTSTRAP : restartMode),
            transport,
            state);
    state.attachments = node.getAttachments();
    node.start();
    members.put(id, new Member(node, state));
  }

  /** A server that closes never completes its pending append. Any other call must return. */
  private static byte[] callInterruptibly(RaftNode node, RaftRequest request) throws IOException {
    RatisMember server = node.getMember();
    FutureTask<byte[]> call = new FutureTask<>(() -> node.handleRequest(request));
    Thread.startVirtualThread(call);
    try {
      while (true) {
        try {
          return call.get(CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          if (server.isClosed()) {
            throw new IOException(request.kind() + " timed out", e);
          }
        }
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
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
        members.values().iterator().next().node().append(() -> encodeValue(value, paddingLength));
      }
      Thread.sleep(5);
    }
  }
}
