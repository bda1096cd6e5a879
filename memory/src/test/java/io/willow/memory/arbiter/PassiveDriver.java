package io.willow.memory.arbiter;

/** The driver of a task whose every step the test performs itself. */
final class PassiveDriver implements TaskDriver {
  @Override
  public void dispatch() {}

  @Override
  public void signal() {}
}
