package io.willow.connector.iceberg;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.Tasks;

/**
 * Restores the tags and branches that another engine created during an expiry. A catalog drops the
 * references to removed snapshots, and a request cannot require that there are none.
 */
final class LostReferences {
  private static final int MAX_RETRIES = 10;

  private LostReferences() {}

  /** The expiry was planned on {@code base}, and the catalog answered it with {@code expired}. */
  static void restoreReferences(RestTableHandle handle, TableMetadata base, TableMetadata expired) {
    if (expired.previousFiles().isEmpty()
        || expired.previousFiles().getLast().file().equals(base.metadataFileLocation())) {
      return;
    }
    FileCleanup.readFile(
            () ->
                TableMetadataParser.read(handle.getIo(), expired.previousFiles().getLast().file()),
            /* isRequired= */ false)
        .forEach(
            previous -> {
              Map<String, SnapshotRef> lost = new TreeMap<>(previous.refs());
              lost.entrySet().removeAll(base.refs().entrySet());
              lost.keySet().removeAll(expired.refs().keySet());
              Tasks.foreach(lost.keySet())
                  .retry(MAX_RETRIES)
                  .run(name -> restoreReference(handle, previous, name));
            });
  }

  private static void restoreReference(
      RestTableHandle handle, TableMetadata previous, String name) {
    if (handle.catalog().findByUuid(handle.getName(), previous.uuid())
            instanceof TableOperations table
        && table.current().ref(name) == null) {
      TableMetadata current = table.current();
      SnapshotRef reference = previous.ref(name);
      TableMetadata.Builder restored = TableMetadata.buildFrom(current);
      if (current.snapshot(reference.snapshotId()) == null) {
        restored.addSnapshot(renumberSnapshot(previous.snapshot(reference.snapshotId()), current));
      }
      BranchRequirement.runCommit(
          current, () -> table.commit(current, restored.setRef(name, reference).build()));
    }
  }

  /** A catalog accepts only the next sequence number and row id. The manifests keep their own. */
  private static Snapshot renumberSnapshot(Snapshot snapshot, TableMetadata table) {
    ObjectNode json = JsonUtil.parse(SnapshotParser.toJson(snapshot), ObjectNode.class::cast);
    json.put("sequence-number", table.nextSequenceNumber());
    if (table.formatVersion() >= 3) {
      json.put("first-row-id", table.nextRowId()).put("added-rows", 0);
    }
    return SnapshotParser.fromJson(json.toString());
  }
}
