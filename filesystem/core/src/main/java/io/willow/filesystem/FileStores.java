package io.willow.filesystem;

import static java.util.Objects.requireNonNull;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The registered file systems, by the scheme of a location. */
public final class FileStores {
  /** The scheme of locations that have none. */
  public static final String LOCAL_SCHEME = "file";

  private static final List<FileStoreFactory> FACTORIES =
      ServiceLoader.load(FileStoreFactory.class, FileStores.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .toList();

  private FileStores() {}

  public static List<FileStoreFactory> listFactories() {
    return FACTORIES;
  }

  /** An unknown scheme belongs to the local file system, which rejects it as a relative path. */
  public static FileStoreFactory getFactory(String location) {
    return findFactory(location) instanceof FileStoreFactory factory
        ? factory
        : requireNonNull(findFactory("/"), "The local file system is not on the class path");
  }

  private static @Nullable FileStoreFactory findFactory(String location) {
    String scheme =
        location.startsWith("/")
            ? LOCAL_SCHEME
            : location.substring(0, Math.max(0, location.indexOf(":/")));
    for (FileStoreFactory factory : FACTORIES) {
      if (factory.getSchemes().contains(scheme)) {
        return factory;
      }
    }
    return null;
  }

  public static StoreCapabilities getCapabilities(String location) {
    return getFactory(location).getCapabilities();
  }

  public static boolean isRemote(String location) {
    return getCapabilities(location).isRemote();
  }

  /** Returns whether {@code text} is an absolute path or a URI of a registered file system. */
  public static boolean isLocation(String text) {
    return findFactory(text) != null;
  }

  /**
   * Converts a URI that another engine has stored, such as {@code file:/data}, into a location.
   * Throws {@code UNSUPPORTED} if no file system has its scheme.
   */
  public static String toLocation(String uri) {
    if (findFactory(uri) instanceof FileStoreFactory factory
        && factory.toLocation(uri) instanceof String location
        && (location.startsWith("/") || isRemote(location))) {
      return location;
    }
    throw new WillowException(ErrorCode.UNSUPPORTED, describeInvalidLocation(uri));
  }

  public static String describeInvalidLocation(String location) {
    return FACTORIES.stream()
        .map(factory -> factory.getSchemes().getFirst())
        .filter(scheme -> !scheme.equals(LOCAL_SCHEME))
        .sorted()
        .collect(
            Collectors.joining(
                " or ",
                "The location '" + location + "' is neither an absolute path nor a URI of scheme ",
                ""));
  }
}
