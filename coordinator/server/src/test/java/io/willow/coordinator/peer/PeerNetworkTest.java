package io.willow.coordinator.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.rpc.CoordinatorAddress;
import io.willow.rpc.KnownCoordinators;
import io.willow.rpc.NodeConfig;
import io.willow.rpc.transport.RpcServer;
import io.willow.rpc.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class PeerNetworkTest {
  @Test
  @ExpectedToFail(
      value = "The status takes a coordinator that answers after 500 ms for one that is down",
      withExceptions = AssertionError.class)
  void busyCoordinatorIsReportedAsUp(@TempDir Path directory) throws IOException {
    NodeConfig config =
        new NodeConfig(
            "c1",
            "127.0.0.1",
            directory,
            directory,
            0,
            List.of(),
            List.of(),
            "elastic",
            null,
            Map.of());
    CompletableFuture<PeerReply> reply = new CompletableFuture<>();
    PeerReply ready = new PeerReply.Readiness("c2", null);
    try (Transport transport = new Transport("token", null)) {
      PeerNetwork peers = new PeerNetwork(transport, "c1", new KnownCoordinators(config));
      try (RpcServer server =
          peers.listen(
              "127.0.0.1", 0, _ -> reply.completeOnTimeout(ready, 2, TimeUnit.SECONDS).join())) {
        int port = server.getPort();
        peers.addPeer(new CoordinatorAddress("c2", "127.0.0.1", port, port, port).toString());

        List<PeerReply.Readiness> replies =
            peers.broadcastRequest(new PeerRequest.CheckReady(), PeerReply.Readiness.class);

        reply.complete(ready);
        assertThat(replies).hasSize(1);
      }
    }
  }
}
