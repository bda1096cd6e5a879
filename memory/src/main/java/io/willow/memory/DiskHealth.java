package io.willow.memory;

import java.nio.file.Path;

/** Connects the spill store to an outside monitor of its disks. Thread-safe; never blocks. */
public interface DiskHealth {
  /** Without a monitor, a disk is skipped only from a failed write until space on it is freed. */
  DiskHealth UNMONITORED =
      new DiskHealth() {
        @Override
        public boolean isUsable(Path spillDirectory) {
          return true;
        }

        @Override
        public void reportError(Path spillDirectory) {}
      };

  boolean isUsable(Path spillDirectory);

  /** Called after a read or a write failed, for any reason. */
  void reportError(Path spillDirectory);
}
