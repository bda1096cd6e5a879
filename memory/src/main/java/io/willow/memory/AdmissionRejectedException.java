package io.willow.memory;

/** A minimum reservation exceeds what the pool can guarantee. */
public final class AdmissionRejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public AdmissionRejectedException(String name, long minimumBytes, long availableBytes) {
    super(
        "%s needs minimumBytes=%d but the pool can guarantee %d; enlarge the pool by at least %d bytes"
            .formatted(name, minimumBytes, availableBytes, minimumBytes - availableBytes));
  }
}
