package io.willow.cli.launcher;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.util.List;

/** The conditions under which a host's nodes may start. */
record StartChecks(ClusterDirectory directory, String host, List<CoordinatorAddress> coordinators) {
  void checkHost() throws IOException {
    if (!ClusterDirectory.isLoopback(host)) {
      if (!directory.usesTls()) {
        throw new IOException(
            "host "
                + host
                + " needs TLS, but this cluster was created for loopback addresses; see 'willow"
                + " cluster init --help'");
      }
    } else if (coordinators.stream().allMatch(address -> isRemote(address.host()))) {
      String message =
          "the coordinators are on other hosts, which cannot reach workers at "
              + host
              + "; pass this host's address with --host";
      // Workers that have run under that address may hold the only copies of files.
      if (!Files.exists(directory.getBootstrapMarker())) {
        throw new IOException(message);
      }
      System.err.println("warning: " + message + ", after draining these workers.");
    }
  }

  private static boolean isRemote(String coordinatorHost) {
    try {
      return !ClusterDirectory.isLoopback(coordinatorHost);
    } catch (UnknownHostException _) {
      return true;
    }
  }

  /**
   * A copy of a cluster directory has the addresses and the token of the original, so its workers
   * would join the coordinators of whichever copy runs.
   */
  void checkPortsAreFree(CoordinatorAddress address) throws IOException {
    for (int port : List.of(address.rpcPort(), address.raftPort(), address.httpPort())) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(address.host(), port));
      } catch (BindException e) {
        throw new IOException(
            "%s cannot listen on %s:%d (%s). If a copy of %s runs, stop it first"
                .formatted(address.id(), address.host(), port, e.getMessage(), directory.path()),
            e);
      }
    }
  }

  /**
   * The other hosts' catalog would delete the copy's files of the tables that it has dropped since.
   */
  void checkIsNoCopy(NodeProcess worker) throws IOException {
    if (worker.findLastClusterDirectory().orElse(null) instanceof ClusterDirectory original
        && Files.exists(original.getNodesDirectory().resolve(worker.getId()))
        && !Files.isSameFile(original.path(), directory.path())
        && Files.isReadable(original.getTokenFile())
        && Files.mismatch(original.getTokenFile(), directory.getTokenFile()) < 0) {
      throw new IOException(
          "%1$s is a copy of %2$s, and the cluster would delete its files of dropped tables. To replace the original by it, first move %2$s aside"
              .formatted(directory.path(), original.path()));
    }
  }
}
