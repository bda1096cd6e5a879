package io.willow.memory;

/** A spilled page is unreadable or fails its checksum. Its content must be recomputed. */
public final class PageLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public PageLostException(Throwable cause) {
    super("Cannot read a spilled page: " + cause.getMessage(), cause);
  }
}
