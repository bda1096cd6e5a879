package io.willow.coordinator.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The immutable files that belong to snapshots, each named by the SHA-256 of its content. Snapshots
 * share them, so only the new ones are written or sent to a follower.
 *
 * <p>A file is synced only before the first snapshot that lists it. Until then, a replay of the log
 * writes it again. Thread-safe.
 */
public final class AttachmentStore {
  private static final Logger LOG = LoggerFactory.getLogger(AttachmentStore.class);

  private static final String PARTIAL_FILE_NAME = "partial";

  /** Covers the transfers of one catch-up. Later, silent damage is again worth a read. */
  private static final Duration VERIFICATION_LIFETIME = Duration.ofMinutes(10);

  private record Verification(long sizeBytes, FileTime modifiedTime, long timeNanos) {}

  private final Path directory;

  /** A single member's second copy, like its {@link LogMirror}. */
  private final Path mirrorDirectory;

  private volatile boolean isMirrored;
  private volatile @Nullable String blockingFailure;
  private volatile Function<String, byte @Nullable []> peerSource = _ -> null;

  /** The files of the latest loaded or encoded snapshot. */
  @GuardedBy("this")
  private Set<String> snapshotIds = Set.of();

  /** Written since the latest capture of a snapshot, so the state may use them. */
  @GuardedBy("this")
  private final Set<String> recentIds = new HashSet<>();

  /** Part of a snapshot that the leader is sending. */
  @GuardedBy("this")
  private final Set<String> reservedIds = new HashSet<>();

  /** By id, the number of running transfers to followers that include the file. */
  @GuardedBy("this")
  private final Map<String, Integer> transferCounts = new HashMap<>();

  /**
   * The files that a transfer has verified and synced. If each transfer read all files again, the
   * leader could purge the entries after its snapshot every time.
   */
  @GuardedBy("this")
  private final Map<String, Verification> verifications = new HashMap<>();

  /** Used by the state outside the order of the log. */
  @GuardedBy("this")
  private final Set<String> pinnedIds = new HashSet<>();

  @GuardedBy("this")
  private final Set<String> syncedIds = new HashSet<>();

  public AttachmentStore(RaftNode.Options options) {
    Path groupDirectory = options.directory().resolve(RatisMember.GROUP_ID.getUuid().toString());
    directory = groupDirectory.resolve("attachments");
    mirrorDirectory = groupDirectory.resolve("attachments-mirror");
    isMirrored = options.isOnlyMember();
  }

  void setMirrored(boolean isMirrored) {
    this.isMirrored = isMirrored;
  }

  /** {@code peerSource} returns the verified content of a file, or null, and may block. */
  void setPeerSource(Function<String, byte @Nullable []> peerSource) {
    this.peerSource = peerSource;
  }

  boolean isMirrored() {
    return isMirrored;
  }

  public static String computeId(byte[] content) {
    return HexFormat.of().formatHex(createDigest().digest(content));
  }

  static String computeId(Path file) throws IOException {
    MessageDigest digest = createDigest();
    try (InputStream input = new DigestInputStream(Files.newInputStream(file), digest)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every Java platform provides SHA-256", e);
    }
  }

  public Path getPath(String id) {
    return directory.resolve(id);
  }

  /** Call while an entry is applied. Returns the file's id. */
  public synchronized String writeFile(byte[] content) throws IOException {
    String id = computeId(content);
    // Replacing a synced file by an unsynced one would expose its snapshots to a power loss.
    if (!isIntact(directory, id)) {
      syncedIds.remove(id);
      replaceFile(directory, id, content);
    }
    recentIds.add(id);
    mirrorNewFile(id);
    return id;
  }

  /** Adds and pins {@code file}, which must never change and is on the same file system. */
  public String linkFile(Path file) throws IOException {
    String id = computeId(file);
    synchronized (this) {
      if (!isIntact(directory, id)) {
        syncedIds.remove(id);
        Files.move(
            Files.createLink(prepareTemporaryFile(directory), file), getPath(id), ATOMIC_MOVE);
      }
      pinnedIds.add(id);
      mirrorNewFile(id);
    }
    return id;
  }

  /** Without it, damage before the next snapshot would leave no intact copy to mirror. */
  @GuardedBy("this")
  private void mirrorNewFile(String id) {
    try {
      if (isMirrored && isDamaged(mirrorDirectory, id)) {
        syncedIds.remove(id);
        copyFile(getPath(id), mirrorDirectory);
      }
    } catch (IOException e) {
      LOG.warn("Cannot mirror {}; the next snapshot tries again: {}", getPath(id), e.toString());
    }
  }

  public synchronized void setPinnedFiles(List<String> ids) {
    pinnedIds.clear();
    pinnedIds.addAll(ids);
  }

  synchronized void retainSentFiles(List<String> ids) {
    ids.forEach(id -> transferCounts.merge(id, 1, Integer::sum));
  }

  synchronized void releaseSentFiles(List<String> ids) {
    ids.forEach(
        id -> transferCounts.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1));
  }

  /** Returns those of the leader's {@code ids} that it must send, and keeps the others. */
  synchronized List<String> reserveFiles(List<String> ids) throws IOException {
    reservedIds.addAll(ids);
    List<String> missingIds = new ArrayList<>();
    for (String id : ids) {
      if (isVerified(id)) {
        continue;
      }
      if (isIntact(directory, id)) {
        syncDirectory(directory, List.of(id));
        recordVerification(id);
      } else {
        missingIds.add(id);
      }
    }
    return missingIds;
  }

  @GuardedBy("this")
  private boolean isVerified(String id) throws IOException {
    return verifications.get(id) instanceof Verification last
        && System.nanoTime() - last.timeNanos() < VERIFICATION_LIFETIME.toNanos()
        && Files.exists(getPath(id))
        && Files.size(getPath(id)) == last.sizeBytes()
        && Files.getLastModifiedTime(getPath(id)).equals(last.modifiedTime());
  }

  @GuardedBy("this")
  private void recordVerification(String id) throws IOException {
    Path file = getPath(id);
    verifications.put(
        id, new Verification(Files.size(file), Files.getLastModifiedTime(file), System.nanoTime()));
  }

  /** A file arrives in order. Parts that two senders have mixed fail the check of its hash. */
  synchronized void receivePart(String id, long offset, ByteBuffer content, boolean isLast)
      throws IOException {
    createDirectory(directory);
    Path partial = directory.resolve(PARTIAL_FILE_NAME);
    if (offset == 0) {
      Files.deleteIfExists(partial);
    }
    try (FileChannel channel = FileChannel.open(partial, CREATE, WRITE)) {
      channel.position(offset);
      while (content.hasRemaining()) {
        channel.write(content);
      }
    }
    if (isLast) {
      if (!computeId(partial).equals(id)) {
        throw new IOException("The received content of the attachment " + id + " is corrupt");
      }
      StorageSync.syncPath(partial);
      Files.move(partial, getPath(id), ATOMIC_MOVE);
      syncDirectory(directory, List.of());
      recordVerification(id);
    }
  }

  synchronized void onSnapshotLoaded(Collection<String> ids) {
    ids.forEach(reservedIds::remove);
    snapshotIds = Set.copyOf(ids);
  }

  synchronized void onSnapshotEncoded(Collection<String> ids) {
    snapshotIds = Set.copyOf(ids);
  }

  /** Returns the files that the state may use. */
  synchronized List<String> listUsedIds() {
    return Stream.of(snapshotIds, recentIds, pinnedIds).flatMap(Set::stream).distinct().toList();
  }

  synchronized void onSnapshotCaptured() {
    snapshotIds = Set.copyOf(listUsedIds()); // Until the encoding tells which of them it needs.
    recentIds.clear();
  }

  /**
   * Makes the files durable, with their names. It throws if a new one is damaged or any is missing,
   * since the snapshot would replace the log entries that can write it again.
   */
  void syncFiles(List<String> ids) throws IOException {
    List<String> unsyncedIds =
        ids.stream().filter(id -> !isSynced(id) || Files.notExists(getPath(id))).toList();
    if (unsyncedIds.isEmpty()) {
      return;
    }
    boolean hasMirror = isMirrored;
    for (String id : unsyncedIds) {
      if (!tryRepairCopies(id, hasMirror)) {
        String reason = describeLoss(id);
        // A single member keeps running, since its state in memory may be the last copy.
        blockingFailure = hasMirror ? null : reason;
        throw new IOException(reason);
      }
    }
    syncDirectory(directory, unsyncedIds);
    if (hasMirror) {
      syncDirectory(mirrorDirectory, unsyncedIds);
    }
    synchronized (this) {
      syncedIds.addAll(unsyncedIds);
    }
  }

  private synchronized boolean isSynced(String id) {
    return syncedIds.contains(id);
  }

  /** Replaces each damaged or missing copy of the file from the mirror or a peer, or throws. */
  public void repairFile(String id) throws IOException {
    if (!tryRepairCopies(id, isMirrored)) {
      throw new IOException(describeLoss(id));
    }
  }

  private String describeLoss(String id) {
    return getPath(id) + " is missing or corrupt, and has no intact copy";
  }

  /** Returns why only a restart, which rebuilds the state, allows another snapshot, or null. */
  @Nullable String findBlockingFailure() {
    return blockingFailure;
  }

  /** Returns false if no copy is intact. */
  private boolean tryRepairCopies(String id, boolean hasMirror) throws IOException {
    if (isDamaged(directory, id)) {
      LOG.warn("{} is missing or corrupt", getPath(id));
      if (!isDamaged(mirrorDirectory, id)) {
        restoreFile(mirrorDirectory.resolve(id), directory);
      } else if (peerSource.apply(id) instanceof byte[] content) {
        synchronized (this) {
          replaceFile(directory, id, content);
          syncDirectory(directory, List.of(id));
        }
      } else {
        return false;
      }
    } else if (hasMirror && isDamaged(mirrorDirectory, id)) {
      restoreFile(getPath(id), mirrorDirectory);
    }
    return true;
  }

  private synchronized void restoreFile(Path file, Path parent) throws IOException {
    copyFile(file, parent);
    syncDirectory(parent, List.of(file.getFileName().toString()));
  }

  /** Returns whether all files are intact, after restoring damaged ones from the mirror. */
  public boolean tryRepairFiles(List<String> ids) throws IOException {
    for (String id : ids.parallelStream().filter(id -> isDamaged(directory, id)).toList()) {
      LOG.warn("{} is missing or corrupt", getPath(id));
      if (!isIntact(mirrorDirectory, id)) {
        return false;
      }
      restoreFile(mirrorDirectory.resolve(id), directory);
    }
    return true;
  }

  private static boolean isDamaged(Path parent, String id) {
    try {
      return !isIntact(parent, id);
    } catch (IOException unreadable) {
      return true;
    }
  }

  /** {@code storedIds} are the files of all stored snapshots, with the latest captured one. */
  public synchronized void deleteUnusedFiles(Set<String> storedIds) throws IOException {
    for (Path parent : List.of(directory, mirrorDirectory)) {
      for (Path file : RaftDirectory.listFiles(parent, _ -> true)) {
        String id = file.getFileName().toString();
        if (!storedIds.contains(id)
            && !recentIds.contains(id)
            && !reservedIds.contains(id)
            && !transferCounts.containsKey(id)
            && !pinnedIds.contains(id)) {
          verifications.remove(id);
          syncedIds.remove(id);
          Files.delete(file);
        }
      }
    }
  }

  private static boolean isIntact(Path parent, String id) throws IOException {
    try {
      return computeId(parent.resolve(id)).equals(id);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static void replaceFile(Path parent, String id, byte[] content) throws IOException {
    Files.move(Files.write(prepareTemporaryFile(parent), content), parent.resolve(id), ATOMIC_MOVE);
  }

  /** Throws unless the copy matches the name of {@code file}. */
  private static void copyFile(Path file, Path parent) throws IOException {
    Path copy = Files.copy(file, prepareTemporaryFile(parent));
    if (!computeId(copy).equals(file.getFileName().toString())) {
      throw new IOException(file + " is corrupt");
    }
    Files.move(copy, parent.resolve(file.getFileName()), ATOMIC_MOVE);
  }

  /** A leftover may be a link to another file, so it is never written. */
  private static Path prepareTemporaryFile(Path parent) throws IOException {
    createDirectory(parent);
    Path file = parent.resolve("temporary");
    Files.deleteIfExists(file);
    return file;
  }

  private static void createDirectory(Path path) throws IOException {
    if (Files.notExists(path)) {
      Files.createDirectory(path); // Not its parents, which would hide an unmounted disk.
    }
  }

  private static void syncDirectory(Path parent, List<String> ids) throws IOException {
    for (String id : ids) {
      StorageSync.syncPath(parent.resolve(id));
    }
    StorageSync.syncPath(parent);
    StorageSync.syncPath(parent.resolve(".."));
  }
}
