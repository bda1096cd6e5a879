package io.willow.connector.directory;

import org.junit.jupiter.api.io.TempDir;
import java.nio.file.Path;
import java.io.IOException;
import io.willow.filesystem.ExternalStorage;
import io.willow.filesystem.FileStore;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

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
