package io.willow.cli;

import java.nio.file.Path;

/** Resolves the file locations that users type. */
final class Locations {
  private Locations() {}

  /** Nodes have another working directory, so a local path is made absolute. URIs are unchanged. */
  static String resolveLocation(String location) {
    return location.contains("://") ? location : Path.of(location).toAbsolutePath().toString();
  }
}
