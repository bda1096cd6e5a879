package io.willow.coordinator.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names the incarnation whose final state a Raft directory holds. A backup has it too.
 *
 * @param witnessId the only peer that may confirm that no later incarnation has run. If either peer
 *     could, one would admit the directory, and the other an older copy of it afterwards
 */
record ShutdownMarker(long incarnation, String witnessId) {
  private static final String FILE_NAME = "clean-shutdown";
  private static final Pattern CONTENT = Pattern.compile("([1-9]\\d{0,17}) (.+)");

  /** A lost marker only delays the next start, so a slow sync must not prevent it. */
  void writeFile(Path directory) throws IOException {
    Path temporaryFile = directory.resolve(FILE_NAME + ".tmp");
    Files.writeString(temporaryFile, incarnation + " " + witnessId, ISO_8859_1);
    Files.move(temporaryFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  static void deleteFile(Path directory) throws IOException {
    Files.deleteIfExists(directory.resolve(FILE_NAME));
  }

  /** Returns the marker of {@code directory} if it is valid. */
  static @Nullable ShutdownMarker readFile(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return null;
    }
    Matcher content = CONTENT.matcher(Files.readString(file, ISO_8859_1));
    return content.matches()
        ? new ShutdownMarker(Long.parseLong(content.group(1)), content.group(2))
        : null;
  }
}
