package io.willow.memory;

/**
 * A read-only standard page whose content is read from short ranges of spilled pages, so that a
 * reader of those ranges does not load the whole pages.
 *
 * <p>Add all ranges first, then prefetch or pin it. The sources must not be modified; pinning fails
 * once one of them is freed. Their checksums cover whole pages and are not verified, so the ranges
 * need checksums of their own. It owns no disk space, and freeing it is optional.
 */
public interface GatherPage extends Page {
  /** The result of {@link #tryAddRange} if the caller has to read the range in another way. */
  int NOT_ADDED = -1;

  /**
   * Adds {@code length} bytes at {@code offset} of {@code source}, and returns their offset in this
   * page. Returns {@link #NOT_ADDED} if they do not fit, or if {@code source} is resident,
   * compressed or on another disk than the earlier ranges.
   */
  int tryAddRange(Page source, int offset, int length);
}
