package io.willow.coordinator.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Names the incarnation whose final state a Raft directory holds. A backup has it too. */
record ShutdownMarker(Path directory) {
  private Path getFile() {
    return directory.resolve("clean-shutdown");
  }

  void writeIncarnation(long incarnation) throws IOException {
    StorageSync.replaceFile(getFile(), Long.toString(incarnation).getBytes(ISO_8859_1));
  }

  /** Deletes the marker, and returns its incarnation or {@link PeerIncarnations#NONE}. */
  long takeIncarnation() throws IOException {
    if (!Files.exists(getFile())) {
      return PeerIncarnations.NONE;
    }
    String text = Files.readString(getFile(), ISO_8859_1);
    Files.delete(getFile());
    return text.matches("\\d{1,18}") ? Long.parseLong(text) : PeerIncarnations.NONE;
  }
}
