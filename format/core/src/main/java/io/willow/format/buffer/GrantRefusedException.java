package io.willow.format.buffer;

/** A {@link Buffer} could not grow. It unwinds the decoders to the scan, which uses less memory. */
public final class GrantRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  GrantRefusedException() {
    super(null, null, false, false);
  }
}
