package io.willow.tests;

import io.willow.cli.launcher.PortAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Ports for test servers that bind later, which an outgoing connection cannot take meanwhile. */
public final class TestPorts {
  private TestPorts() {}

  public static int allocatePort() {
    try {
      return new PortAllocator().allocatePort();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
