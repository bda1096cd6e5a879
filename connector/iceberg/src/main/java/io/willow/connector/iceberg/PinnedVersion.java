package io.willow.connector.iceberg;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** The version of a REST catalog's table that a job has first read, for its later drivers. */
record PinnedVersion(String uuid, long snapshotId, int schemaId, String metadataLocation) {
  private static final long NO_SNAPSHOT = -1;

  static PinnedVersion of(TableMetadata table) {
    return new PinnedVersion(
        String.valueOf(table.uuid()),
        table.currentSnapshot() == null ? NO_SNAPSHOT : table.currentSnapshot().snapshotId(),
        table.currentSchemaId(),
        String.valueOf(table.metadataFileLocation()));
  }

  /** The text is stored in the log. */
  String encode() {
    return uuid + " " + snapshotId + " " + schemaId + " " + metadataLocation;
  }

  static PinnedVersion decode(String text) {
    String[] fields = text.split(" ", 4);
    return new PinnedVersion(
        fields[0], Long.parseLong(fields[1]), Integer.parseInt(fields[2]), fields[3]);
  }

  TableMetadata loadMetadata(RestTableHandle handle) {
    TableMetadata current = handle.findMetadata();
    if (current != null && equals(of(current))) {
      return current;
    }
    try {
      return TableMetadataParser.read(handle.getIo(), metadataLocation);
    } catch (WillowException unreadable) {
      // Catalogs may delete old metadata files long before their snapshots expire, or hide them.
      if (current == null
          || !uuid.equals(current.uuid())
          || schemaId != current.currentSchemaId()
          || (snapshotId != NO_SNAPSHOT && current.snapshot(snapshotId) == null)) {
        throw new WillowException(
            ErrorCode.FILE_CHANGED,
            "Iceberg table %s no longer has the version that the job has started to read: %s"
                .formatted(handle.getName(), unreadable.getMessage()),
            unreadable);
      }
      TableMetadata.Builder rewound = TableMetadata.buildFrom(current);
      return (snapshotId == NO_SNAPSHOT
              ? rewound.removeRef(SnapshotRef.MAIN_BRANCH)
              : rewound.setBranchSnapshot(snapshotId, SnapshotRef.MAIN_BRANCH))
          .discardChanges()
          .withMetadataLocation(current.metadataFileLocation())
          .build();
    }
  }
}
