package io.willow.coordinator.state;

/** The rules under which a stored statement or view was written. The values are stored. */
public final class SemanticsVersion {
  /** Version 0.1. */
  public static final int FIRST_RELEASE = 1;

  /** The later releases before feature level 7. */
  public static final int BEFORE_LEVEL_7 = 2;

  /** Also every view from before level 8, whose text starts with any earlier rules that it has. */
  public static final int LEVEL_7 = 3;

  public static final int LEVEL_8 = 4;

  public static final int CURRENT = LEVEL_8;

  private SemanticsVersion() {}
}
