package io.willow.connector.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitLeaseTest {
  @Test
  void holderThatHangsStopsNoOtherCommit(@TempDir Path root) throws IOException {
    FileStore store = ExternalStorage.ofDirectory(root);
    try (CommitLease hanging = CommitLease.acquire(store, root.toString());
        CommitLease next = CommitLease.acquire(store, root.toString())) {
      assertThat(hanging.hasWaited()).isFalse();
      assertThat(next.hasWaited()).isTrue();
    }
  }
}
