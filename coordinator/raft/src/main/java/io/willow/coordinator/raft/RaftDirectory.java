package io.willow.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.willow.filesystem.DirectoryIdentity;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs Ratis's files before it opens them, and remembers across restarts what was lost. Damage
 * to one file never discards valid entries that remain usable without it.
 */
final class RaftDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDirectory.class);

  /** The causes of a loss after which a wholly quarantined directory may have an intact log. */
  private static final Pattern AUXILIARY_FILE_CAUSE =
      Pattern.compile("/(raft-meta|raft-meta\\.conf|snapshot\\.[\\d_]+) is corrupt");

  private final RaftNode.Options options;
  private final Predicate<byte[]> isSnapshotIntact;
  private final Path directory;
  private final Path logDirectory;
  private final Path snapshotDirectory;
  private final Path voteFile;
  private final LogMirror mirror;
  private final AppliedIndexFile appliedIndex;
  private final DirectoryIdentity identity;
  private final Path lossMarker;
  private final Path voteLossMarker;
  private final String quarantinePrefix;
  private final Path quarantine;
  private volatile boolean isLost;
  private volatile boolean isVoteLost;
  private volatile boolean isCopy;
  private volatile long initialLogTerm;
  private volatile List<LogEntryProto> initialConfigurations = List.of();
  private long initialLogIndex = -1;

  RaftDirectory(RaftNode.Options options, Predicate<byte[]> isSnapshotIntact) {
    this(options, isSnapshotIntact, null);
  }

  /** With a {@code mirrorDirectory}, the instance serves only to check the files in there. */
  private RaftDirectory(
      RaftNode.Options options,
      Predicate<byte[]> isSnapshotIntact,
      @Nullable Path mirrorDirectory) {
    this.options = options;
    this.isSnapshotIntact = isSnapshotIntact;
    directory = options.directory();
    Path groupDirectory = directory.resolve(RatisMember.GROUP_ID.getUuid().toString());
    logDirectory =
        requireNonNullElse(
            mirrorDirectory, groupDirectory.resolve(RaftStorageDirectory.CURRENT_DIR_NAME));
    snapshotDirectory =
        requireNonNullElse(
            mirrorDirectory, groupDirectory.resolve(RaftStorageDirectory.STATE_MACHINE_DIR_NAME));
    mirror = new LogMirror(groupDirectory);
    voteFile = logDirectory.resolve("raft-meta");
    appliedIndex = new AppliedIndexFile(directory);
    identity = new DirectoryIdentity(directory);
    lossMarker = Path.of(directory + "-lost");
    voteLossMarker = Path.of(directory + "-vote-lost");
    quarantinePrefix = directory + "-corrupt-";
    quarantine = Path.of(quarantinePrefix + Instant.now());
  }

  /** Leaves the directory either valid or absent. Corrupt files are quarantined. */
  void prepareFiles() throws IOException {
    repairFiles();
    if (options.isOnlyMember()) {
      mirror.startFrom(listLogFiles(), initialLogIndex);
    } else {
      mirror.deleteMirror();
    }
    // The markers describe what was opened, even if another disk is mounted over them later.
    isLost = Files.exists(lossMarker);
    isVoteLost = Files.exists(voteLossMarker);
    loadIdentity();
  }

  private void loadIdentity() throws IOException {
    Files.createDirectories(directory);
    if (options.startMode() == RaftNode.StartMode.RESTORED) {
      identity.markCopy();
    }
    isCopy = identity.isCopy();
    if (!isCopy) {
      identity.markOriginal(); // A new inode also reveals a backup that is copied over this one.
    }
  }

  /** Returns whether the log is from a backup, and has not been continued since. */
  boolean isCopy() {
    return isCopy;
  }

  void markOriginal() {
    if (isCopy) {
      identity.markOriginal();
      isCopy = false;
    }
  }

  /** Returns the term of the last entry that {@link #prepareFiles} found, or 0. */
  long getInitialLogTerm() {
    return initialLogTerm;
  }

  /** Returns the configuration entries that {@link #prepareFiles} found in the log. */
  List<LogEntryProto> listInitialConfigurations() {
    return initialConfigurations;
  }

  private void repairFiles() throws IOException {
    restoreQuarantinedLog();
    if (options.isOnlyMember()
        && Files.exists(mirror.getDirectory())
        && (mirror.isRestoring() || !hasEntries() || !createStrictChecker(null).tryPrepareLog())) {
      restoreFromMirror();
    }
    if (listFiles(logDirectory, _ -> true).isEmpty() && !hasEntries()) {
      if (options.startMode() != RaftNode.StartMode.BOOTSTRAP) {
        markLost(directory + " is missing", /* keepsEntries= */ false);
      }
      return;
    }
    initialConfigurations = prepareLog();
    if (!prepareMembers(initialConfigurations)) {
      // The repair of the log may have created the first quarantine.
      Path target = Path.of(quarantinePrefix + Instant.now());
      LOG.warn("Moved {} to {}", directory, Files.move(directory, target));
      initialConfigurations = List.of();
      initialLogTerm = 0;
      initialLogIndex = -1;
      return;
    }
    prepareVote(initialLogTerm);
  }

  LogMirror getMirror() {
    return mirror;
  }

  /** Returns a view of the log, or of {@code mirrorDirectory}, that accepts no loss of entries. */
  private RaftDirectory createStrictChecker(@Nullable Path mirrorDirectory) {
    return new RaftDirectory(
        options.withStartMode(RaftNode.StartMode.REJOIN), isSnapshotIntact, mirrorDirectory);
  }

  /** Does nothing if the mirror is damaged or empty. */
  private void restoreFromMirror() throws IOException {
    RaftDirectory copy = createStrictChecker(mirror.getDirectory());
    if (!copy.tryPrepareLog() || !copy.hasEntries()) {
      return;
    }
    LOG.warn("Restoring the log from {}", mirror.getDirectory());
    mirror.markRestoring();
    for (Path file : listLogFiles()) {
      quarantineFile(file);
    }
    Files.createDirectories(logDirectory);
    Files.createDirectories(snapshotDirectory);
    for (Path file : copy.listLogFiles()) {
      Path target = SegmentFile.isSegment(file) ? logDirectory : snapshotDirectory;
      StorageSync.syncPath(Files.copy(file, target.resolve(file.getFileName())));
    }
    StorageSync.syncPath(logDirectory);
    StorageSync.syncPath(snapshotDirectory);
  }

  private boolean tryPrepareLog() {
    try {
      prepareLog();
      return true;
    } catch (IOException e) {
      LOG.warn("The log in {} is unusable: {}", logDirectory, e.getMessage());
      return false;
    }
  }

  /** Returns the segments, the snapshots and their digests. */
  private List<Path> listLogFiles() throws IOException {
    List<Path> files = new ArrayList<>(listFiles(logDirectory, SegmentFile::isSegment));
    files.addAll(
        listFiles(
            snapshotDirectory,
            file ->
                SnapshotFile.isSnapshot(file) || file.toString().endsWith(MD5FileUtil.MD5_SUFFIX)));
    return files;
  }

  /** Returns the configuration entries that remain, oldest first. */
  private List<LogEntryProto> prepareLog() throws IOException {
    List<SnapshotFile> snapshots = listSnapshots();
    SnapshotFile latest = findIntactSnapshot(snapshots);
    long snapshotIndex = latest == null ? -1 : latest.getPosition().getIndex();
    List<SegmentFile> segments = prepareSegments(snapshotIndex, snapshots);
    for (SnapshotFile snapshot : snapshots) {
      // If even an old snapshot's digest is malformed, Ratis starts as if it had no snapshot.
      if (snapshot.getPosition().getIndex() > snapshotIndex || snapshot.findDigest() == null) {
        quarantineFile(snapshot.path());
        Files.deleteIfExists(snapshot.getDigestPath());
      }
    }
    initialLogTerm =
        segments.stream()
            .mapToLong(SegmentFile::getLastTerm)
            .reduce(latest == null ? 0 : latest.getPosition().getTerm(), Math::max);
    initialLogIndex =
        segments.stream().mapToLong(SegmentFile::getLastIndex).reduce(snapshotIndex, Math::max);
    return segments.stream().flatMap(file -> file.listConfigurationEntries().stream()).toList();
  }

  /** Returns whether the log is known to lack entries that this node may have acknowledged. */
  boolean isLost() {
    return isLost;
  }

  /** Returns whether the path leads to another directory than the one whose log is lost. */
  synchronized boolean isReplaced() {
    return isLost && Files.notExists(lossMarker);
  }

  /** Returns whether the stored term may be lower than one in which this node has voted. */
  boolean isVoteLost() {
    return isVoteLost;
  }

  /** Returns whether {@link #markRecovered} has something to remove. */
  boolean wasDamaged() {
    return isLost() || isVoteLost() || Files.exists(quarantine);
  }

  /**
   * The recovered log supersedes the quarantined ones, unless the recovery was forced. The latest
   * of them stays for diagnosis, without its corrupt snapshots, each as large as the catalog.
   */
  synchronized void markRecovered() throws IOException {
    if (options.startMode() != RaftNode.StartMode.FORCE_REJOIN) {
      for (Path path : listQuarantines().reversed().stream().skip(1).toList()) {
        FileUtils.deleteFully(path);
      }
      for (Path latest : listQuarantines()) {
        for (Path snapshot : listFiles(latest, SnapshotFile::isSnapshot)) {
          Files.delete(snapshot);
        }
      }
    }
    Files.deleteIfExists(lossMarker);
    Files.deleteIfExists(voteLossMarker);
    isLost = false;
    isVoteLost = false;
    syncParent();
  }

  /** Earlier releases quarantined the whole directory for any file that a full disk had emptied. */
  private void restoreQuarantinedLog() throws IOException {
    List<Path> quarantines = listQuarantines();
    if (!Files.exists(lossMarker)
        || hasEntries()
        || quarantines.isEmpty()
        || !Files.exists(quarantines.getLast().resolve(directory.relativize(logDirectory)))
        || !AUXILIARY_FILE_CAUSE
            .matcher(new String(Files.readAllBytes(lossMarker), UTF_8))
            .find()) {
      return;
    }
    LOG.warn("Restoring {} from {}", directory, quarantines.getLast());
    writeMarker(voteLossMarker, directory + " was restored");
    FileUtils.deleteFully(directory);
    Files.move(quarantines.getLast(), directory);
    syncParent();
    Files.delete(lossMarker);
  }

  private boolean hasEntries() throws IOException {
    return !listFiles(logDirectory, SegmentFile::isSegment).isEmpty()
        || !listFiles(snapshotDirectory, SnapshotFile::isSnapshot).isEmpty();
  }

  /**
   * Returns false if the log belongs to other members. Ratis uses the latest among {@code
   * loggedEntries} and the stored configuration, and without any the members of the options.
   */
  private boolean prepareMembers(List<LogEntryProto> loggedEntries) throws IOException {
    Files.deleteIfExists(logDirectory.resolve("raft-meta.bootstrap"));
    Path file = logDirectory.resolve("raft-meta.conf");
    LogEntryProto stored = Files.exists(file) ? parseConfiguration(Files.readAllBytes(file)) : null;
    List<LogEntryProto> entries = new ArrayList<>(loggedEntries);
    if (stored == null || isDamaged(stored, loggedEntries)) {
      Files.deleteIfExists(file);
    } else {
      entries.add(stored);
    }
    LogEntryProto latest =
        entries.stream().max(Comparator.comparingLong(LogEntryProto::getIndex)).orElse(null);
    // A log that elects its node without any peer would fork a cluster that has grown since.
    if (latest != null
        && (!hasKnownMembers(latest)
            || (getVoters(latest).electsWithoutVotes(options.nodeId())
                && !options.isOnlyMember()))) {
      markLost(
          "%s is corrupt (it lists %s, expected %s)"
              .formatted(file, getVoters(latest).getAllIds(), options.memberIds()),
          /* keepsEntries= */ false);
      return false;
    }
    return true;
  }

  /**
   * The {@code stored} configuration has no checksum. If the log has none to compare it with, the
   * number of its voters tells a damaged id from the log of another group.
   */
  private boolean isDamaged(LogEntryProto stored, List<LogEntryProto> loggedEntries) {
    if (hasKnownMembers(stored)) {
      return loggedEntries.stream()
          .anyMatch(
              entry ->
                  entry.getIndex() == stored.getIndex()
                      && !entry.getConfigurationEntry().equals(stored.getConfigurationEntry()));
    }
    return !loggedEntries.isEmpty() || getVoters(stored).ids().size() == options.memberIds().size();
  }

  /** The configuration may be older or newer than the options. */
  private boolean hasKnownMembers(LogEntryProto entry) {
    // Only a changed configuration has addresses, and each repeats its id.
    return Stream.concat(
                entry.getConfigurationEntry().getPeersList().stream(),
                entry.getConfigurationEntry().getOldPeersList().stream())
            .allMatch(peer -> peer.getAddress().startsWith(peer.getId().toStringUtf8() + "@"))
        || getVoters(entry).getAllIds().stream()
            .allMatch(id -> options.memberIds().contains(id) || options.otherIds().contains(id));
  }

  private static Voters getVoters(LogEntryProto entry) {
    return Voters.of(LogProtoUtils.toRaftConfiguration(entry));
  }

  /** Returns null if {@code bytes} are malformed or name no voter. */
  private static @Nullable LogEntryProto parseConfiguration(byte[] bytes) {
    try {
      LogEntryProto entry = LogEntryProto.parseFrom(bytes);
      return getVoters(entry).ids().isEmpty() ? null : entry;
    } catch (IOException | IllegalArgumentException | IllegalStateException malformed) {
      return null;
    }
  }

  /** Returns the installed snapshots, newest first. */
  private List<SnapshotFile> listSnapshots() throws IOException {
    // A crash between the two renames that install a received snapshot leaves no directory.
    Files.createDirectories(snapshotDirectory);
    return listFiles(snapshotDirectory, SnapshotFile::isSnapshot).stream()
        .map(SnapshotFile::new)
        .sorted(Comparator.comparing(SnapshotFile::getPosition).reversed())
        .toList();
  }

  private @Nullable SnapshotFile findIntactSnapshot(List<SnapshotFile> snapshots)
      throws IOException {
    for (SnapshotFile snapshot : snapshots) {
      SnapshotContent content = SnapshotContent.decode(Files.readAllBytes(snapshot.path()));
      if (!new AttachmentStore(options).tryRepairFiles(content.attachmentIds())) {
        continue;
      }
      if (snapshot.matchesDigest()) {
        return snapshot;
      }
      if (isSnapshotIntact.test(content.state())) {
        LOG.warn("Replaced the digest of {} with {}", snapshot.path(), snapshot.writeDigest());
        return snapshot;
      }
    }
    return null;
  }

  /**
   * Keeps and returns the consecutive segments that continue the snapshot at {@code snapshotIndex}.
   */
  private List<SegmentFile> prepareSegments(long snapshotIndex, List<SnapshotFile> snapshots)
      throws IOException {
    List<SegmentFile> segments = listDistinctSegments();
    List<SegmentFile> usable = new ArrayList<>();
    long lastIndex = snapshotIndex;
    String lossCause = null;
    for (SegmentFile segment : segments) {
      if (segment.firstIndex > lastIndex + 1) {
        lossCause =
            "The entries from index %d up to %s are missing".formatted(lastIndex + 1, segment.path);
        break;
      }
      if (lastIndex > snapshotIndex && segment.firstIndex <= lastIndex) {
        lossCause = segment.path + " overlaps the preceding segment";
        break;
      }
      if (!usable.isEmpty() && usable.getLast().getLastIndex() + 1 != segment.firstIndex) {
        usable.clear(); // The snapshot covers the gap.
      }
      usable.add(segment);
      lastIndex = Math.max(lastIndex, segment.getLastIndex());
      if (segment.isCorruptAfter(snapshotIndex)) {
        lossCause = segment.describeCorruption();
        break;
      }
    }
    if (!usable.isEmpty() && usable.getLast().getLastIndex() < snapshotIndex) {
      usable.clear(); // Ratis cannot append to a log that ends before the snapshot.
    }
    if (!snapshots.isEmpty() && lastIndex < snapshots.getFirst().getPosition().getIndex()) {
      lossCause = snapshots.getFirst().path() + " is corrupt";
    } else if (lossCause == null && lastIndex < appliedIndex.readHistory().getLastIndex()) {
      lossCause =
          "The log in %s ends at index %d, before the committed index %d"
              .formatted(logDirectory, lastIndex, appliedIndex.readHistory().getLastIndex());
    }
    if (lossCause != null) {
      markLost(lossCause, /* keepsEntries= */ lastIndex >= 0);
      // The valid entries also stay in place, in case every other log is damaged too.
      for (SegmentFile segment : segments) {
        Files.copy(segment.path, createQuarantinePath(segment.path));
      }
    }
    for (SegmentFile segment : segments.reversed()) {
      if (usable.contains(segment)) {
        segment.truncateInvalidTail(segment.equals(usable.getLast()));
      } else {
        Files.delete(segment.path);
      }
    }
    return usable;
  }

  /** A backup that is copied over the directory brings back a segment that was closed since. */
  private List<SegmentFile> listDistinctSegments() throws IOException {
    List<SegmentFile> segments = new ArrayList<>();
    for (Path file : listFiles(logDirectory, SegmentFile::isSegment)) {
      segments.add(new SegmentFile(file));
    }
    // The sort is stable, and the name of a closed segment precedes that of an open one.
    segments.sort(Comparator.comparingLong(segment -> segment.firstIndex));
    List<SegmentFile> distinct = new ArrayList<>();
    for (SegmentFile segment : segments) {
      if (!distinct.isEmpty() && segment.isPrefixOf(distinct.getLast())) {
        quarantineFile(segment.path);
      } else {
        distinct.add(segment);
      }
    }
    return distinct;
  }

  /**
   * Replaces an invalid or outdated vote with one that grants no other member a vote in {@code
   * lastLogTerm}.
   */
  private void prepareVote(long lastLogTerm) throws IOException {
    if (!Files.exists(voteFile) || !isValidVote(Files.readAllBytes(voteFile), lastLogTerm)) {
      LOG.warn("{} is corrupt; continuing from term {} of the log", voteFile, lastLogTerm);
      writeMarker(voteLossMarker, voteFile + " is corrupt");
      Files.createDirectories(logDirectory);
      StorageSync.replaceFile(
          voteFile,
          ("term=" + lastLogTerm + "\nvotedFor=" + options.nodeId() + "\n").getBytes(UTF_8));
    }
  }

  private static boolean isValidVote(byte[] bytes, long lastLogTerm) throws IOException {
    Properties vote = new Properties();
    try {
      vote.load(new ByteArrayInputStream(bytes));
    } catch (IllegalArgumentException malformed) {
      return false;
    }
    String term = vote.getProperty("term", "");
    return term.matches("\\d{1,18}")
        && Long.parseLong(term) >= lastLogTerm
        && vote.containsKey("votedFor");
  }

  private void markLost(String cause, boolean keepsEntries) throws IOException {
    if (options.isOnlyMember()
        && !(options.startMode() == RaftNode.StartMode.FORCE_REJOIN && keepsEntries)) {
      throw new IOException(
          cause
              + ", and there is no other coordinator to recover the catalog from."
              + " Restore it from a backup, or "
              + (keepsEntries
                  ? "restart it with --force-rejoin and lose the later commits"
                  : "create a new cluster"));
    }
    LOG.warn("{}; the log will be copied from the other coordinators", cause);
    writeMarker(lossMarker, cause);
    appliedIndex.deleteFile();
  }

  private void writeMarker(Path marker, String cause) throws IOException {
    Files.createDirectories(directory.getParent());
    StorageSync.replaceFile(marker, (cause + "\n").getBytes(UTF_8));
    syncParent();
  }

  private void syncParent() throws IOException {
    StorageSync.syncPath(requireNonNull(directory.getParent()));
  }

  private void quarantineFile(Path file) throws IOException {
    LOG.warn("Moved the corrupt {} to {}", file, Files.move(file, createQuarantinePath(file)));
  }

  private Path createQuarantinePath(Path file) throws IOException {
    return Files.createDirectories(quarantine).resolve(file.getFileName());
  }

  /** Returns the quarantines, oldest first. */
  private List<Path> listQuarantines() throws IOException {
    return listFiles(
        requireNonNull(directory.getParent()),
        path -> path.toString().startsWith(quarantinePrefix));
  }

  static List<Path> listFiles(Path parent, Predicate<Path> filter) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.filter(filter).sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }
}
