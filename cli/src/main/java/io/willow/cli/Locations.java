package io.willow.cli;

import java.nio.file.Path;

/** Resolves the file locations that users type. */
final class Locations {
  private Locations() {}

  /**
   * Nodes have another working directory, so a local path is made absolute. Other URIs than file:
   * are unchanged.
   */
  static String resolveLocation(String location) {
    String path = location.replaceFirst("^file:(?=/)(//(?=/))?(?!//)", "");
    return path.contains("://") ? path : Path.of(path).toAbsolutePath().toString();
  }
}
