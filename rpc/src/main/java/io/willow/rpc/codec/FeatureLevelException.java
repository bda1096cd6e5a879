package io.willow.rpc.codec;

/** A value uses something that was added after the feature level of its encoding. */
public final class FeatureLevelException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  private final int requiredLevel;

  FeatureLevelException(Object declaration, int requiredLevel, int level) {
    super(
        "%s needs feature level %d, but is encoded at level %d"
            .formatted(declaration, requiredLevel, level));
    this.requiredLevel = requiredLevel;
  }

  int getRequiredLevel() {
    return requiredLevel;
  }
}
