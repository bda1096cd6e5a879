package io.willow.exec.stage;

/** Discards a run of a whole stage, so that its task runs as {@link io.willow.plan.node.Phase}s. */
public final class DivisionRequiredException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DivisionRequiredException() {
    super(null, null, false, false);
  }
}
