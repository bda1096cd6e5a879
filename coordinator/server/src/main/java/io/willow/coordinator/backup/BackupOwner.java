package io.willow.coordinator.backup;

import io.willow.coordinator.state.RestoreEpochs;
import io.willow.rpc.control.CatalogHistory;
import java.util.HexFormat;

/** The identity with which a cluster claims a location of backups. */
record BackupOwner(CatalogHistory history) {
  /** Tells a copy of a cluster's directories from the original. It is 0 for the latter. */
  long findUnconfirmedRestoreId() {
    return new RestoreEpochs(history.epochs()).findUnconfirmedRestoreId();
  }

  /** Only copies of the coordinators' disks share the first epoch. */
  long getClusterId() {
    return history.epochs().getFirst().id();
  }

  /** Returns the content of the file that marks a location as this cluster's. */
  String formatMarker() {
    long restoreId = findUnconfirmedRestoreId();
    return formatClusterLine() + (restoreId == 0 ? "" : "restored " + restoreId + "\n");
  }

  /** Returns whether {@code marker} is from this cluster, its original or one of their copies. */
  boolean hasClusterId(String marker) {
    return marker.startsWith(formatClusterLine());
  }

  private String formatClusterLine() {
    return "cluster " + HexFormat.of().toHexDigits(getClusterId()) + "\n";
  }
}
