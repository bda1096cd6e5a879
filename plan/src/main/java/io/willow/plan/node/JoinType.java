package io.willow.plan.node;

/** Which rows a join emits, named by the role of the preserved input. */
public enum JoinType {
  INNER,
  PROBE_OUTER,
  BUILD_OUTER,
  FULL_OUTER,
  PROBE_SEMI,
  PROBE_ANTI,
  BUILD_SEMI,
  BUILD_ANTI,
  /** Emits each probe row once, with a non-null mark that tells whether it has a match. */
  MARK;

  /** Returns whether every task may join its probe rows with a copy of the whole build input. */
  public boolean allowsBroadcast() {
    return this != BUILD_OUTER && this != FULL_OUTER && this != BUILD_SEMI && this != BUILD_ANTI;
  }

  /** Returns whether an output row has columns of both inputs. */
  public boolean emitsPairs() {
    return this == INNER || this == PROBE_OUTER || this == BUILD_OUTER || this == FULL_OUTER;
  }

  /** Returns the type that gives the same rows when the inputs change roles. */
  public JoinType swapInputs() {
    return switch (this) {
      case INNER, FULL_OUTER -> this;
      case PROBE_OUTER -> BUILD_OUTER;
      case BUILD_OUTER -> PROBE_OUTER;
      case PROBE_SEMI -> BUILD_SEMI;
      case BUILD_SEMI -> PROBE_SEMI;
      case PROBE_ANTI -> BUILD_ANTI;
      case BUILD_ANTI -> PROBE_ANTI;
      case MARK -> throw new IllegalStateException("a mark join cannot swap its inputs");
    };
  }
}
