package io.willow.function;

import io.willow.filesystem.FileStores;
import io.willow.plan.function.UserFunction;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A node's settings for user code.
 *
 * @param directory holds the node's copies of jars, and its children's temporary directories
 * @param python the command that starts Python
 * @param readablePaths what user code may read besides its runtime and its jars
 * @param secretPaths what it must never be able to read
 * @param storagePaths the local allowed paths, which it may read only through {@code readablePaths}
 */
public record FunctionConfig(
    boolean isAllowed,
    Path directory,
    Path libraryDirectory,
    String python,
    List<Path> readablePaths,
    List<Path> secretPaths,
    List<Path> storagePaths) {
  private static final List<String> SECRET_SETTINGS =
      List.of(
          "token.file",
          "data.dir",
          "worker.data-dirs",
          "tls.keystore",
          "https.keystore",
          "lineage.token-file",
          "hdfs.kerberos.keytab",
          "hdfs.kerberos.ticket-cache");

  public static final FunctionConfig DISABLED = read(Map.of());

  /** {@code properties} are those of a node. */
  public static FunctionConfig read(Map<String, String> properties) {
    Path nodeDirectory =
        Path.of(properties.getOrDefault("node.directory", properties.getOrDefault("data.dir", "")));
    return new FunctionConfig(
        Boolean.parseBoolean(properties.get("function.allow-user-code")),
        nodeDirectory.resolve("functions"),
        Path.of(properties.getOrDefault("library.directory", "")),
        properties.getOrDefault(
            "function.python",
            Objects.requireNonNullElse(System.getenv("PYSPARK_PYTHON"), "python3")),
        listPaths(properties, Stream.of("function.read-paths")),
        listPaths(
            properties,
            Stream.concat(
                SECRET_SETTINGS.stream(),
                FileStores.listFactories().stream()
                    .flatMap(factory -> factory.getCredentialFileSettings().stream()))),
        listPaths(properties, Stream.of("allowed.paths")).stream()
            .filter(Path::isAbsolute)
            .toList());
  }

  private static List<Path> listPaths(Map<String, String> properties, Stream<String> keys) {
    return keys.flatMap(key -> Stream.of(properties.getOrDefault(key, "").split(",")))
        .filter(path -> !path.isBlank())
        .map(path -> Path.of(path.strip()))
        .toList();
  }

  /** Throws unless this node may run the function {@code name}. */
  public void checkAllowed(String name) {
    if (!isAllowed) {
      throw UserFunction.createNotAllowedError(name);
    }
  }
}
