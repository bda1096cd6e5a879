package io.willow.cli.launcher;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;

/** The installed files of a node's JVM. */
public record NodeProgram(String module, String mainClass) {
  public static final NodeProgram COORDINATOR =
      new NodeProgram("willow-coordinator", "io.willow.coordinator.CoordinatorMain");
  public static final NodeProgram WORKER =
      new NodeProgram("willow-worker", "io.willow.worker.WorkerMain");

  public static Path getLibraryDirectory() {
    return Path.of(System.getProperty("willow.lib"));
  }

  Path getJarDirectory() {
    return getLibraryDirectory().resolve(module);
  }

  /** Returns the path of the ahead-of-time cache, which is valid for one JDK build only. */
  Path getAotCacheFile() {
    return getLibraryDirectory().resolve(module + "-" + Runtime.version() + ".aot");
  }

  /** Returns whether the ahead-of-time cache exists and is newer than every jar. */
  public boolean hasCurrentAotCache() throws IOException {
    if (!Files.exists(getAotCacheFile())) {
      return false;
    }
    FileTime cacheTime = Files.getLastModifiedTime(getAotCacheFile());
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(getJarDirectory())) {
      for (Path jar : jars) {
        if (Files.getLastModifiedTime(jar).compareTo(cacheTime) > 0) {
          return false;
        }
      }
    }
    return true;
  }

  static List<Path> listProgramDirectories() {
    return List.of(getLibraryDirectory(), Path.of(System.getProperty("willow.home"), "bin"));
  }
}
