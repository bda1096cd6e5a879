package io.willow.filesystem.hdfs;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Loads a module and its libraries. It shares only the JDK and Willow's classes with the node. */
final class IsolatedClassLoader extends URLClassLoader {
  static {
    registerAsParallelCapable();
  }

  private final String ownPackagePrefix;

  IsolatedClassLoader(Path libraryDirectory, String module, String ownPackage) throws IOException {
    super(module, new URL[0], getPlatformClassLoader());
    ownPackagePrefix = ownPackage + ".";
    for (Path jar : listJars(libraryDirectory, module)) {
      addURL(jar.toUri().toURL());
    }
  }

  /** A release lists its jars, because unpacking it leaves those of earlier releases. */
  private static List<Path> listJars(Path libraryDirectory, String module) throws IOException {
    Path directory = libraryDirectory.resolve(module);
    Path jarList = libraryDirectory.resolve(module + ".jars");
    try (Stream<Path> jars =
        Files.exists(jarList)
            ? Files.lines(jarList).map(directory::resolve)
            : Files.list(directory)) {
      return jars.sorted().toList();
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    return name.startsWith("io.willow.") && !name.startsWith(ownPackagePrefix)
        ? IsolatedClassLoader.class.getClassLoader().loadClass(name)
        : super.loadClass(name, resolve);
  }
}
