package io.willow.filesystem.local;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.filesystem.ConcurrentIo;
import io.willow.filesystem.FileStores;
import io.willow.filesystem.StoreContext;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The credentials, node data and programs that no allowed path exposes to jobs. */
final class ProtectedPaths {
  /** Settings whose values are paths, separated by commas. A final {@code *} matches any suffix. */
  private static final List<String> SETTINGS =
      List.of(
          "protected.paths",
          "token.file",
          "tls.keystore",
          "node.directory",
          "data.dir",
          "worker.data-dirs");

  private final List<String> prefixes;

  ProtectedPaths(StoreContext context) {
    Stream<String> credentialSettings =
        FileStores.listFactories().stream()
            .flatMap(factory -> factory.getCredentialFileSettings().stream());
    prefixes =
        Stream.concat(
                Stream.concat(SETTINGS.stream(), credentialSettings)
                    .flatMap(key -> context.listValues(key).stream()),
                Stream.of("/proc", System.getProperty("java.home")))
            .filter(path -> !path.isBlank())
            .map(ProtectedPaths::resolvePrefix)
            .toList();
  }

  private static String resolvePrefix(String path) {
    String realPath =
        ConcurrentIo.callUnchecked(() -> LocalFileStore.resolveLinks(Path.of(path))).toString();
    return realPath.endsWith("*") ? realPath.substring(0, realPath.length() - 1) : realPath + "/";
  }

  void checkUnprotected(Path realPath) {
    if (prefixes.stream().anyMatch((realPath + "/")::startsWith)) {
      throw new WillowException(
          ErrorCode.PERMISSION_DENIED,
          "Path "
              + realPath
              + " holds the cluster's own credentials, data or programs, which jobs cannot use");
    }
  }
}
