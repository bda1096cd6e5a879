package io.willow.filesystem.minicluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.apache.hadoop.hdfs.MiniDFSNNTopology;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.protocol.NamenodeProtocols;
import org.apache.hadoop.minikdc.MiniKdc;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.kerby.KOptions;
import org.apache.kerby.kerberos.kerb.KrbException;
import org.apache.kerby.kerberos.kerb.client.KrbClient;
import org.apache.kerby.kerberos.kerb.client.KrbOption;
import org.jspecify.annotations.Nullable;

/**
 * Runs two NameNodes of the nameservice {@code lake}, DataNodes and optionally a KDC, until its
 * input ends. {@link HdfsTestCluster} describes the arguments and the files for clients.
 *
 * <p>Each line of input is one of the commands of {@link #executeCommand}. The output has a line
 * {@code ok} or {@code error: ...} for the start and for each command.
 */
public final class HdfsServers {
  private static final String NAMESERVICE = "lake";
  private static final List<String> NAME_NODE_IDS = List.of("nn1", "nn2");

  private final Path directory;

  private final Configuration clientConfiguration = new Configuration(false);
  private final @Nullable MiniKdc kdc;
  private final MiniDFSCluster cluster;
  private int activeIndex;

  private HdfsServers(Path directory, Map<String, String> options) throws Exception {
    this.directory = directory;

    int dataNodeCount = Integer.parseInt(options.getOrDefault("data-nodes", "3"));
    clientConfiguration.setInt("dfs.replication", Math.min(3, dataNodeCount));
    Configuration configuration = new HdfsConfiguration();
    kdc =
        Boolean.parseBoolean(options.get("kerberos"))
            ? startKdc(configuration, options.getOrDefault("ticket-seconds", "86400"))
            : null;
    // These users have no accounts on the host.
    configuration.set("hadoop.user.group.static.mapping.overrides", "willow=;hdfs=;");
    configuration.setLong("dfs.namenode.fs-limits.min-block-size", 0);
    configuration.setLong("dfs.heartbeat.interval", 1);
    configuration.setLong("dfs.ha.tail-edits.period", 1);
    configuration.setLong("dfs.ha.log-roll.period", -1);
    configuration.setBoolean("dfs.ha.standby.checkpoints", false);
    configuration.setBoolean("dfs.namenode.redundancy.considerLoad", false);
    options.forEach(clientConfiguration::set);
    clientConfiguration.forEach(entry -> configuration.set(entry.getKey(), entry.getValue()));
    UserGroupInformation.setConfiguration(configuration);
    MiniDFSNNTopology.NSConf nameservice = new MiniDFSNNTopology.NSConf(NAMESERVICE);
    NAME_NODE_IDS.forEach(id -> nameservice.addNN(new MiniDFSNNTopology.NNConf(id)));
    cluster =
        new MiniDFSCluster.Builder(configuration, directory.resolve("dfs").toFile())
            .nnTopology(new MiniDFSNNTopology().addNameservice(nameservice))
            .numDataNodes(dataNodeCount)
            .storagesPerDatanode(1)
            .build();
    cluster.waitActive();
    cluster.transitionToActive(activeIndex);
    setPermission("/", "777");
    writeClientFiles();
    if (kdc != null) {
      // For Hadoop's own programs, through KRB5CCNAME.
      writeTicketCache(directory.resolve("willow.ccache"), 86_400);
    }
  }

  private MiniKdc startKdc(Configuration serverConfiguration, String ticketSeconds)
      throws Exception {
    Properties settings = MiniKdc.createConf();
    settings.setProperty(MiniKdc.KDC_BIND_ADDRESS, "127.0.0.1");
    settings.setProperty(MiniKdc.MAX_TICKET_LIFETIME, ticketSeconds);
    MiniKdc server =
        new MiniKdc(settings, Files.createDirectories(directory.resolve("kdc")).toFile());
    server.start();
    File keytab = directory.resolve("hdfs.keytab").toFile();
    server.createPrincipal(keytab, "hdfs/localhost", "HTTP/localhost");
    server.createPrincipal(directory.resolve("willow.keytab").toFile(), "willow");
    Files.copy(server.getKrb5conf().toPath(), directory.resolve("krb5.conf"));
    for (String role : List.of("namenode", "datanode")) {
      clientConfiguration.set(
          "dfs." + role + ".kerberos.principal", "hdfs/localhost@" + server.getRealm());
      serverConfiguration.set("dfs." + role + ".keytab.file", keytab.toString());
    }
    serverConfiguration.set(
        "dfs.web.authentication.kerberos.principal", "HTTP/localhost@" + server.getRealm());
    serverConfiguration.setBoolean("dfs.block.access.token.enable", true);
    serverConfiguration.setBoolean("ignore.secure.ports.for.testing", true);
    clientConfiguration.set("hadoop.security.authentication", "kerberos");
    clientConfiguration.set("dfs.data.transfer.protection", "authentication");
    return server;
  }

  private void writeClientFiles() throws IOException {
    clientConfiguration.set("fs.defaultFS", "hdfs://" + NAMESERVICE);
    clientConfiguration.set("dfs.nameservices", NAMESERVICE);
    clientConfiguration.set("dfs.ha.namenodes." + NAMESERVICE, String.join(",", NAME_NODE_IDS));
    clientConfiguration.set(
        "dfs.client.failover.proxy.provider." + NAMESERVICE,
        "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider");
    for (int index = 0; index < NAME_NODE_IDS.size(); index++) {
      clientConfiguration.set(
          "dfs.namenode.rpc-address." + NAMESERVICE + "." + NAME_NODE_IDS.get(index),
          "localhost:" + cluster.getNameNodePort(index));
    }
    Path configurationDirectory = Files.createDirectories(directory.resolve("conf"));
    for (String name : List.of("core-site.xml", "hdfs-site.xml")) {
      Configuration part = new Configuration(false);
      for (Map.Entry<String, String> entry : clientConfiguration) {
        if (entry.getKey().startsWith("dfs.") == name.startsWith("hdfs")) {
          part.set(entry.getKey(), entry.getValue());
        }
      }
      try (OutputStream output = Files.newOutputStream(configurationDirectory.resolve(name))) {
        part.writeXml(output);
      }
    }
  }

  /** Returns the text after {@code ok}. */
  private String executeCommand(List<String> words) throws Exception {
    switch (words.getFirst()) {
      case "deactivate" -> cluster.transitionToStandby(activeIndex);
      case "activate" -> cluster.transitionToActive(activeIndex);
      case "failover" -> {
        cluster.transitionToStandby(activeIndex);
        activeIndex = 1 - activeIndex;
        cluster.transitionToActive(activeIndex);
      }
      case "restart-active" -> {
        cluster.shutdownNameNode(activeIndex);
        activeIndex = 1 - activeIndex;
        cluster.transitionToActive(activeIndex);
        cluster.restartNameNode(1 - activeIndex, /* waitActive= */ false);
      }
      case "restart-data-node" -> {
        cluster.restartDataNode(0, /* keepPort= */ true);
        cluster.waitActive();
      }
      case "port" -> {
        return Integer.toString(cluster.getNameNodePort(Integer.parseInt(words.get(1))));
      }
      case "chmod" -> setPermission(words.get(2), words.get(1));
      case "corrupt" -> corruptReplicas(words.get(1), Integer.parseInt(words.get(2)));
      case "kinit" -> writeTicketCache(Path.of(words.get(1)), Integer.parseInt(words.get(2)));
      case "delete-replicas" ->
          cluster.corruptBlockOnDataNodesByDeletingBlockFile(
              cluster
                  .getNameNodeRpc(activeIndex)
                  .getBlockLocations(words.get(1), 0, 1)
                  .get(0)
                  .getBlock());
      case "mode" -> {
        return cluster
            .getNameNodeRpc(activeIndex)
            .getFileInfo(words.get(1))
            .getPermission()
            .toString();
      }
      case "snapshot" -> {
        cluster.getNameNodeRpc(activeIndex).allowSnapshot(words.get(1));
        return cluster.getNameNodeRpc(activeIndex).createSnapshot(words.get(1), "snapshot");
      }
      case "quota" -> limitNewEntries(words.get(1), Integer.parseInt(words.get(2)));
      case "space-quota" -> setSpaceQuota(words.get(1), Long.parseLong(words.get(2)));
      case "write-open" -> writeOpenFile(words.get(1), HexFormat.of().parseHex(words.get(2)));
      default -> throw new IllegalArgumentException("Unknown command " + words);
    }
    return "";
  }

  private void setPermission(String path, String octalMode) throws IOException {
    cluster.getNameNodeRpc(activeIndex).setPermission(path, new FsPermission(octalMode));
  }

  private void limitNewEntries(String path, int count) throws IOException {
    NamenodeProtocols nameNode = cluster.getNameNodeRpc(activeIndex);
    nameNode.setQuota(
        path,
        nameNode.getQuotaUsage(path).getFileAndDirectoryCount() + count,
        HdfsConstants.QUOTA_DONT_SET,
        /* type= */ null);
  }

  private void setSpaceQuota(String path, long sizeBytes) throws IOException {
    cluster
        .getNameNodeRpc(activeIndex)
        .setQuota(path, HdfsConstants.QUOTA_DONT_SET, sizeBytes, /* type= */ null);
  }

  private void writeOpenFile(String path, byte[] content) throws IOException {
    FSDataOutputStream output =
        cluster.getFileSystem(activeIndex).create(new org.apache.hadoop.fs.Path(path));
    output.write(content);
    output.hflush();
  }

  /** Inverts the first byte of the file on {@code replicaCount} DataNodes. */
  private void corruptReplicas(String path, int replicaCount) throws IOException {
    LocatedBlock block = cluster.getNameNodeRpc(activeIndex).getBlockLocations(path, 0, 1).get(0);
    for (int index = 0; index < replicaCount; index++) {
      Path file = cluster.getBlockFile(index, block.getBlock()).toPath();
      byte[] content = Files.readAllBytes(file);
      content[0] = (byte) ~content[0];
      Files.write(file, content);
    }
  }

  private void writeTicketCache(Path file, int lifetimeSeconds) throws KrbException {
    KrbClient client = new KrbClient();
    client.setKdcHost("127.0.0.1");
    client.setKdcTcpPort(requireNonNull(kdc).getPort());
    client.setAllowUdp(false);
    client.setKdcRealm(kdc.getRealm());
    client.init();
    KOptions request = new KOptions();
    request.add(KrbOption.CLIENT_PRINCIPAL, "willow@" + kdc.getRealm());
    request.add(KrbOption.USE_KEYTAB, true);
    request.add(KrbOption.KEYTAB_FILE, directory.resolve("willow.keytab").toFile());
    request.add(KrbOption.LIFE_TIME, lifetimeSeconds);
    client.storeTicket(client.requestTgt(request), file.toFile());
  }

  /** Arguments: {@code DIRECTORY [KEY=VALUE]...}. */
  public static void main(String[] arguments) throws Exception {
    PrintStream replies = System.out;
    System.setOut(System.err);
    Logger.getLogger("").setLevel(Level.WARNING);
    try {
      Map<String, String> options =
          Arrays.stream(arguments)
              .skip(1)
              .map(argument -> argument.split("=", 2))
              .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
      HdfsServers servers = new HdfsServers(Path.of(arguments[0]).toAbsolutePath(), options);
      replies.println("ok");
      BufferedReader commands = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line; (line = commands.readLine()) != null; ) {
        replies.println("ok " + servers.executeCommand(List.of(line.split(" "))));
      }
    } catch (Throwable e) {
      Logger.getLogger("").log(Level.SEVERE, "The servers stop", e);
      replies.println("error: " + e);
    }
    Runtime.getRuntime().halt(0);
  }
}
