package io.willow.cli.launcher;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The inclusive range of feature levels that the nodes of this installation support. */
public record ReleaseLevels(int min, int max) {
  /** Asks the jars that a node would load, which are not on the command line's class path. */
  public static ReleaseLevels load() throws IOException {
    List<URL> urls = new ArrayList<>();
    for (Path jar : NodeProgram.WORKER.listJars()) {
      urls.add(jar.toUri().toURL());
    }
    try (URLClassLoader loader = new URLClassLoader(urls.toArray(URL[]::new), null)) {
      Class<?> type = loader.loadClass("io.willow.rpc.codec.FeatureLevels");
      Object levels = type.getField("SUPPORTED").get(null);
      return new ReleaseLevels(
          (int) type.getMethod("min").invoke(levels), (int) type.getMethod("max").invoke(levels));
    } catch (ReflectiveOperationException e) {
      throw new IOException(
          "the installation in " + NodeProgram.getLibraryDirectory() + " is damaged: " + e, e);
    }
  }

  /** Throws unless nodes of this release can join a cluster at {@code activeLevel}. */
  void checkSupports(int activeLevel) throws IOException {
    if (activeLevel < min || activeLevel > max) {
      throw new IOException(
          "this release supports feature levels %d to %d, but the cluster is at level %d. %s"
              .formatted(
                  min,
                  max,
                  activeLevel,
                  activeLevel < min
                      ? "Upgrade to the releases in between first, or stop all nodes for this upgrade"
                      : "Its data is in a later format, so use a later release"));
    }
  }
}
