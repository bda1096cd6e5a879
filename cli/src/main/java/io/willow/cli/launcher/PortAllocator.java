package io.willow.cli.launcher;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Picks free ports below the kernel's ephemeral range, so that no outgoing connection takes the
 * port of a node that is restarting.
 */
final class PortAllocator {
  private static final int FIRST_PORT = 10_000;
  private static final int LAST_PORT = 15_999;

  private final Deque<Integer> candidates;

  PortAllocator(List<CoordinatorAddress> coordinators) {
    List<Integer> ports =
        new ArrayList<>(IntStream.rangeClosed(FIRST_PORT, LAST_PORT).boxed().toList());
    coordinators.forEach(
        address ->
            ports.removeAll(List.of(address.rpcPort(), address.raftPort(), address.httpPort())));
    // Clusters that start at the same time must not probe the same sequence.
    Collections.shuffle(ports);
    candidates = new ArrayDeque<>(ports);
  }

  int allocatePort() throws IOException {
    while (!candidates.isEmpty()) {
      int port = candidates.remove();
      if (isFree(port)) {
        return port;
      }
    }
    throw new IOException("no port from " + FIRST_PORT + " to " + LAST_PORT + " is free");
  }

  private static boolean isFree(int port) throws IOException {
    try (Socket socket = new Socket()) {
      socket.bind(new InetSocketAddress(port));
      return true;
    } catch (BindException inUse) {
      return false;
    }
  }
}
