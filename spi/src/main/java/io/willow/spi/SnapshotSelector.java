package io.willow.spi;

import java.time.Instant;

/** Names an earlier state of a table. */
public sealed interface SnapshotSelector {
  /** VERSION AS OF: a snapshot id, or the name of an Iceberg tag or branch. */
  record Version(String version) implements SnapshotSelector {}

  /** TIMESTAMP AS OF: the snapshot that was current at {@code time}. */
  record Timestamp(Instant time) implements SnapshotSelector {}
}
