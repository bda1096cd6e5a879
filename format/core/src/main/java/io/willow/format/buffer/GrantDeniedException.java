package io.willow.format.buffer;

/** A {@link Buffer} could not grow. It unwinds the decoders to the scan, which uses less memory. */
public final class GrantDeniedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  GrantDeniedException() {
    super(null, null, false, false);
  }
}
