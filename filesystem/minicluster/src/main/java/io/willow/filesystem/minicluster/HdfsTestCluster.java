package io.willow.filesystem.minicluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * HDFS with high availability in a child process, which ends with this one. The caller needs no
 * Hadoop classes. Anyone may write to the root directory.
 */
public final class HdfsTestCluster implements AutoCloseable {
  public static final String ROOT = "hdfs://lake";
  public static final String PRINCIPAL = "willow@EXAMPLE.COM";

  private final Path directory;
  private final Process process;
  private final BufferedReader replies;
  private final Writer commands;

  /**
   * Starts the servers in an empty {@code directory}, and waits until they accept requests.
   *
   * @param options {@code kerberos=true}, {@code ticket-seconds=86400}, {@code data-nodes=3}, or a
   *     {@code KEY=VALUE} of Hadoop
   */
  public HdfsTestCluster(Path directory, String... options) throws IOException {
    this.directory = directory.toAbsolutePath();
    process =
        createProcessBuilder(Files.createDirectories(this.directory), List.of(options))
            .redirectError(directory.resolve("servers.log").toFile())
            .start();
    replies = process.inputReader(UTF_8);
    commands = process.outputWriter(UTF_8);
    var _ = readReply();
  }

  private static ProcessBuilder createProcessBuilder(Path directory, List<String> options)
      throws IOException {
    Path classes =
        Path.of(
            URI.create(
                HdfsTestCluster.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toString()));
    List<String> command = new ArrayList<>();
    try (InputStream libraries =
        requireNonNull(HdfsTestCluster.class.getResourceAsStream("/minicluster.classpath"))) {
      command.addAll(
          List.of(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-Xmx1g",
              "-XX:+UseSerialGC",
              "-Djava.io.tmpdir=" + directory,
              "-Dhadoop.tmp.dir=" + directory,
              "-cp",
              classes + ":" + new String(libraries.readAllBytes(), UTF_8).strip(),
              HdfsTestCluster.class.getPackageName() + ".HdfsServers",
              directory.toString()));
    }
    command.addAll(options);
    return new ProcessBuilder(command).directory(directory.toFile());
  }

  /** Returns the value for {@code HADOOP_CONF_DIR}. */
  public Path getConfigurationDirectory() {
    return directory.resolve("conf");
  }

  public Path getKerberosConfiguration() {
    return directory.resolve("krb5.conf");
  }

  /** Returns the keytab of {@link #PRINCIPAL}, who is no superuser. */
  public Path getKeytab() {
    return directory.resolve("willow.keytab");
  }

  /** Returns the settings with which a node of Willow uses these servers. */
  public Map<String, String> getNodeSettings() {
    Map<String, String> settings = new HashMap<>();
    settings.put("hdfs.conf-dir", getConfigurationDirectory().toString());
    if (Files.exists(getKeytab())) {
      settings.put("hdfs.kerberos.config", getKerberosConfiguration().toString());
      settings.put("hdfs.kerberos.principal", PRINCIPAL);
      settings.put("hdfs.kerberos.keytab", getKeytab().toString());
    }
    return settings;
  }

  /** Swaps the active and the standby NameNode. */
  public void failOver() {
    executeCommand("failover");
  }

  /** Leaves both NameNodes in standby, until {@link #reactivateNameNode}. */
  public void deactivateNameNode() {
    executeCommand("deactivate");
  }

  public void reactivateNameNode() {
    executeCommand("activate");
  }

  /** Stops the active NameNode, activates the other, and starts the first again as the standby. */
  public void restartActiveNameNode() {
    executeCommand("restart-active");
  }

  /** Interrupts the reads and write pipelines of one DataNode. */
  public void restartDataNode() {
    executeCommand("restart-data-node");
  }

  /** {@code index} is 0 for the NameNode that is active first, or 1. */
  public int getNameNodePort(int index) {
    return Integer.parseInt(executeCommand("port " + index));
  }

  public void setPermission(String location, String octalMode) {
    executeCommand("chmod " + octalMode + " " + location.replace(ROOT, ""));
  }

  /** Deletes the first block of a file from the DataNodes' disks. */
  public void deleteReplicas(String location) {
    executeCommand("delete-replicas " + location.replace(ROOT, ""));
  }

  /** Returns the mode in a form such as {@code rwxr-xr-x}. */
  public String getPermission(String location) {
    return executeCommand("mode " + location.replace(ROOT, ""));
  }

  public void createSnapshot(String location) {
    executeCommand("snapshot " + location.replace(ROOT, ""));
  }

  /** Sets a name quota that allows {@code count} more files and directories. */
  public void limitNewEntries(String location, int count) {
    executeCommand("quota " + location.replace(ROOT, "") + " " + count);
  }

  public void setSpaceQuota(String location, long sizeBytes) {
    executeCommand("space-quota " + location.replace(ROOT, "") + " " + sizeBytes);
  }

  /** Creates a file, flushes {@code text} and leaves it open, as a log collector does. */
  public void writeOpenFile(String location, String text) {
    executeCommand(
        "write-open %s %s"
            .formatted(location.replace(ROOT, ""), HexFormat.of().formatHex(text.getBytes(UTF_8))));
  }

  /** Changes a byte in {@code replicaCount} replicas of the file's first block. */
  public void corruptFile(String location, int replicaCount) {
    executeCommand("corrupt " + location.replace(ROOT, "") + " " + replicaCount);
  }

  /** Acts like {@code kinit} for {@link #PRINCIPAL}. */
  public void writeTicketCache(Path file, Duration lifetime) {
    executeCommand("kinit " + file + " " + lifetime.toSeconds());
  }

  private synchronized String executeCommand(String command) {
    try {
      commands.append(command).append('\n').flush();
      return readReply();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String readReply() throws IOException {
    String reply = String.valueOf(replies.readLine());
    if (!reply.startsWith("ok")) {
      throw new IOException(reply + "\n" + Files.readString(directory.resolve("servers.log")));
    }
    return reply.substring(2).strip();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  /** Runs the servers until this process ends. The arguments are those of the constructor. */
  public static void main(String[] arguments) throws IOException {
    try (HdfsTestCluster cluster =
        new HdfsTestCluster(
            Path.of(arguments[0]), Arrays.copyOfRange(arguments, 1, arguments.length))) {
      System.out.println("--allow-path=" + ROOT);
      cluster
          .getNodeSettings()
          .forEach((key, value) -> System.out.println("--set=" + key + "=" + value));
      System.out.println("ready");
      cluster.process.onExit().join();
    }
  }
}
