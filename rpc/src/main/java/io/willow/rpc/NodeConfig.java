package io.willow.rpc;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one node process, read from the properties file that the launcher writes.
 *
 * @param host the address that the node binds and advertises
 * @param memoryPolicy {@code elastic}, {@code shrink-all}, {@code peak}, {@code equal-share} or
 *     {@code kill}
 * @param tlsKeystore a PKCS12 file with the cluster's key and certificate, or null for no TLS
 * @param properties every key in the file, including those of a single role
 */
public record NodeConfig(
    String nodeId,
    String host,
    Path dataDirectory,
    Path tokenFile,
    int rpcPort,
    List<CoordinatorAddress> coordinators,
    List<String> allowedPaths,
    String memoryPolicy,
    @Nullable Path tlsKeystore,
    Map<String, String> properties) {

  public static NodeConfig load(Path file) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    }
    Map<String, String> values = new HashMap<>();
    properties.stringPropertyNames().forEach(key -> values.put(key, properties.getProperty(key)));
    return parse(values);
  }

  public static NodeConfig parse(Map<String, String> properties) {
    String nodeId = getRequired(properties, "node.id");
    String keystore = properties.getOrDefault("tls.keystore", "");
    return new NodeConfig(
        nodeId,
        getRequired(properties, "node.host"),
        Path.of(getRequired(properties, "data.dir")),
        Path.of(getRequired(properties, "token.file")),
        Math.toIntExact(parseLong(properties, "rpc.port")),
        splitList(getRequired(properties, "coordinators")).stream()
            .map(CoordinatorAddress::parse)
            .toList(),
        splitList(properties.getOrDefault("allowed.paths", "")),
        properties.getOrDefault("memory.policy", "elastic"),
        keystore.isEmpty() ? null : Path.of(keystore),
        Map.copyOf(properties));
  }

  /** Returns a worker's data directories, one per disk. */
  public List<Path> listDataDirectories() {
    String directories = properties.get("worker.data-dirs");
    return directories == null
        ? List.of(dataDirectory)
        : splitList(directories).stream().map(Path::of).toList();
  }

  /** Returns the data directories whose file system was not mounted when the worker started. */
  public List<Path> listUnmountedDirectories() {
    return splitList(properties.getOrDefault("worker.unmounted-dirs", "")).stream()
        .map(Path::of)
        .toList();
  }

  public Properties toProperties() {
    Properties result = new Properties();
    result.putAll(properties);
    return result;
  }

  public String readToken() throws IOException {
    return Files.readString(tokenFile).strip();
  }

  /** Returns the value of a required integer key. */
  public long getLong(String key) {
    return parseLong(properties, key);
  }

  public long getLong(String key, long defaultValue) {
    return properties.containsKey(key) ? getLong(key) : defaultValue;
  }

  /** Returns whether {@code key} is present and {@code true}. */
  public boolean getBoolean(String key) {
    return Boolean.parseBoolean(properties.get(key));
  }

  private static String getRequired(Map<String, String> properties, String key) {
    String value = properties.get(key);
    if (value == null) {
      throw new IllegalArgumentException("The node configuration has no key " + key);
    }
    return value;
  }

  private static long parseLong(Map<String, String> properties, String key) {
    String value = getRequired(properties, key);
    try {
      return Long.parseLong(value.strip());
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(key + "=" + value + " is not an integer", e);
    }
  }

  private static List<String> splitList(String text) {
    return Arrays.stream(text.split(","))
        .map(String::strip)
        .filter(item -> !item.isEmpty())
        .toList();
  }
}
