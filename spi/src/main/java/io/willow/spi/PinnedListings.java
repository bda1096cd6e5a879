package io.willow.spi;

import java.util.Optional;

/** The directory listings that one job has read, which its later drivers restore. Thread-safe. */
public interface PinnedListings {
  /** Returns the text for {@link FileConnector#restoreListings}, which is stored in the log. */
  String encodeListings();

  /**
   * Returns the listings with which the planned job must be planned again, if it read more than its
   * earlier driver.
   */
  Optional<? extends PinnedListings> findSketchedSnapshot();

  /** Returns whether an entry that an earlier driver has listed has changed or gone. */
  boolean isOutdated();
}
