package io.willow.coordinator.backup;

import io.willow.coordinator.state.BackupTable;
import io.willow.rpc.control.CatalogHistory;
import java.util.HexFormat;

/**
 * The identity with which a cluster claims a location of backups.
 *
 * @param unconfirmedRestoreMillis see {@link BackupTable#getUnconfirmedRestoreMillis}. It tells a
 *     copy of a cluster's directories from the original
 */
record BackupOwner(CatalogHistory history, long unconfirmedRestoreMillis) {
  /** Only copies of the coordinators' disks share the first epoch. */
  long getClusterId() {
    return history.epochs().getFirst().id();
  }

  /** Returns the content of the file that marks a location as this cluster's. */
  String formatMarker() {
    return formatClusterLine()
        + (unconfirmedRestoreMillis == 0 ? "" : "restored " + unconfirmedRestoreMillis + "\n");
  }

  /** Returns whether {@code marker} is from this cluster, its original or one of their copies. */
  boolean hasClusterId(String marker) {
    return marker.startsWith(formatClusterLine());
  }

  private String formatClusterLine() {
    return "cluster " + HexFormat.of().toHexDigits(getClusterId()) + "\n";
  }
}
