package io.willow.tests.hive;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A Hive Metastore 2.3.10 process on loopback, from the jars of PySpark, with an in-memory Derby
 * database. It needs the system properties {@code willow.home}, {@code willow.spark.python} and
 * {@code willow.spark.java-home}.
 */
public final class MetastoreServer implements AutoCloseable {
  private static final Map<String, String> DEFAULT_SETTINGS =
      Map.of(
          "javax.jdo.option.ConnectionURL", "jdbc:derby:memory:metastore;create=true",
          "hive.metastore.schema.verification", "false",
          "datanucleus.schema.autoCreateAll", "true",
          "datanucleus.connectionPoolingType", "HikariCP");

  private final Process process;
  private final int port;
  private final String warehouse;

  /**
   * Returns once the server accepts requests.
   *
   * @param logDirectory receives {@code metastore.log}
   * @param warehouse the URI beneath which databases and managed tables are created
   * @param settings further Hive and Hadoop settings, such as those of HDFS or Kerberos
   */
  public MetastoreServer(
      Path logDirectory, String warehouse, Map<String, String> settings, String... jvmOptions)
      throws IOException {
    this(2, logDirectory, warehouse, settings, jvmOptions);
  }

  /** The releases 3 and 4 also need the system property {@code willow.metastores}. */
  MetastoreServer(
      int release,
      Path logDirectory,
      String warehouse,
      Map<String, String> settings,
      String... jvmOptions)
      throws IOException {
    this.warehouse = warehouse;
    List<String> command = new ArrayList<>();
    command.add(System.getProperty("willow.spark.java-home") + "/bin/java");
    command.addAll(List.of("-Xmx2g", "-XX:+UseSerialGC", "-cp", getClassPath(release)));
    command.addAll(List.of(jvmOptions));
    command.add(
        "%s/tests/src/test/resources/%sMetastoreLauncher.java"
            .formatted(System.getProperty("willow.home"), release == 2 ? "" : "Standalone"));
    command.add("release=" + release);
    Map<String, String> allSettings = new HashMap<>(DEFAULT_SETTINGS);
    allSettings.put("hive.metastore.warehouse.dir", warehouse);
    allSettings.putAll(settings);
    allSettings.forEach((name, value) -> command.add(name + "=" + value));
    Path log = Files.createDirectories(logDirectory).resolve("metastore.log");
    process =
        new ProcessBuilder(command)
            .directory(logDirectory.toFile())
            .redirectError(log.toFile())
            .start();
    if (!(process
            .inputReader()
            .lines()
            .filter(line -> line.matches("\\d+"))
            .findFirst()
            .orElse(null)
        instanceof String portText)) {
      throw new IOException("The metastore did not start: " + Files.readString(log));
    }
    port = Integer.parseInt(portText);
    // The server would block once its log messages have filled the pipe.
    Thread.startVirtualThread(() -> process.inputReader().lines().forEach(_ -> {}));
  }

  private static String getClassPath(int release) throws IOException {
    if (release == 2) {
      return findSparkJars() + "/*";
    }
    try (Stream<Path> jars = Files.list(findSparkJars())) {
      return jars.filter(jar -> jar.getFileName().toString().startsWith("hadoop-client-"))
              .map(jar -> jar + ":")
              .collect(Collectors.joining())
          + "%s/%d/*".formatted(System.getProperty("willow.metastores"), release);
    }
  }

  static Path findSparkJars() throws IOException {
    Path environment = Path.of(System.getProperty("willow.spark.python")).getParent().getParent();
    try (Stream<Path> libraries = Files.list(environment.resolve("lib"))) {
      return libraries
          .map(library -> library.resolve("site-packages/pyspark/jars"))
          .filter(Files::isDirectory)
          .findFirst()
          .orElseThrow();
    }
  }

  public int getPort() {
    return port;
  }

  public String getUri() {
    return "thrift://127.0.0.1:" + port;
  }

  /** Returns the settings with which Spark uses this metastore as its session catalog. */
  public Map<String, String> getSparkSettings() {
    return Map.of(
        "spark.sql.catalogImplementation",
        "hive",
        "spark.hadoop.hive.metastore.uris",
        getUri(),
        "spark.hadoop.hive.exec.dynamic.partition.mode",
        "nonstrict",
        "spark.sql.warehouse.dir",
        warehouse);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  /** Serves a metastore in the directory {@code arguments[0]} until standard input ends. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]).toAbsolutePath();
    try (MetastoreServer server =
        new MetastoreServer(directory, "file:" + directory.resolve("warehouse"), Map.of())) {
      System.out.println(server.getUri());
      System.in.transferTo(OutputStream.nullOutputStream());
    }
  }
}
