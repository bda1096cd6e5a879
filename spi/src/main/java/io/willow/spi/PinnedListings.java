package io.willow.spi;

/** The directory listings that one job has read, which its later drivers restore. Thread-safe. */
public interface PinnedListings {
  /** Returns the text for {@link FileConnector#restoreListings}, which is stored in the log. */
  String encodeListings();

  /** Returns whether an entry that an earlier driver has listed has changed or gone. */
  boolean isOutdated();
}
