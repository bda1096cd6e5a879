package io.willow.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** A stored snapshot, and the digest that Ratis expects beside it. */
record SnapshotFile(Path path) {
  static boolean isSnapshot(Path file) {
    return SimpleStateMachineStorage.SNAPSHOT_REGEX
        .matcher(file.getFileName().toString())
        .matches();
  }

  TermIndex getPosition() {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(path.toFile());
  }

  Path getDigestPath() {
    return MD5FileUtil.getDigestFileForFile(path.toFile()).toPath();
  }

  /** Returns null if the digest is missing or malformed. */
  @Nullable MD5Hash findDigest() {
    try {
      return MD5FileUtil.readStoredMd5ForFile(path.toFile());
    } catch (IOException malformed) {
      return null;
    }
  }

  boolean matchesDigest() throws IOException {
    return computeDigest().equals(findDigest());
  }

  /** Ratis's own method would publish an empty digest after a failed write. */
  MD5Hash writeDigest() throws IOException {
    MD5Hash digest = computeDigest();
    StorageSync.replaceFile(
        getDigestPath(), (digest + " *" + path.getFileName() + "\n").getBytes(UTF_8));
    return digest;
  }

  private MD5Hash computeDigest() throws IOException {
    return MD5Hash.newInstance(MD5FileUtil.newMD5().digest(Files.readAllBytes(path)));
  }
}
