package io.willow.coordinator.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one change of a leader's Raft configuration at a time. Thread-safe. */
final class VoterChanger {
  private static final Logger LOG = LoggerFactory.getLogger(VoterChanger.class);

  private static final Duration CONFIGURATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Executor executor;
  private final Predicate<String> acceptsEntries;
  private final BiPredicate<String, Voters> hasVoters;
  private final AtomicBoolean isChanging = new AtomicBoolean();

  /** {@code acceptsEntries} and {@code hasVoters} ask a peer, and may block. */
  VoterChanger(
      Executor executor, Predicate<String> acceptsEntries, BiPredicate<String, Voters> hasVoters) {
    this.executor = executor;
    this.acceptsEntries = acceptsEntries;
    this.hasVoters = hasVoters;
  }

  /** See {@link RaftNode#findVoterIds}. */
  @Nullable Set<String> findVoterIds(RaftServer.Division division) {
    if (isChanging.get() || !division.getInfo().isLeaderReady()) {
      return null;
    }
    RaftConfiguration configuration = division.getRaftConf();
    Voters voters = Voters.of(configuration);
    return voters.isJoint()
            || configuration.getLogEntryIndex() > division.getInfo().getLastAppliedIndex()
        ? null
        : voters.ids();
  }

  /** See {@link RaftNode#changeVoters}. */
  void changeVoters(RaftServer server, Set<String> currentIds, Map<String, String> addressesById) {
    if (!isChanging.compareAndSet(false, true)) {
      return;
    }
    executor.execute(
        () -> {
          try {
            // Ratis would send its snapshot to an absent member without pausing.
            if (addressesById.keySet().stream()
                .allMatch(id -> currentIds.contains(id) || acceptsEntries.test(id))) {
              RaftClientReply reply =
                  server.setConfiguration(createRequest(server, currentIds, addressesById));
              LOG.info(
                  "Changing the voters from {} to {}: {}",
                  currentIds,
                  addressesById.keySet(),
                  reply.isSuccess() ? "committed" : String.valueOf(reply.getException()));
              if (reply.isSuccess()) {
                waitForAddedVoters(currentIds, addressesById.keySet());
              }
            }
          } catch (IOException e) {
            LOG.warn("Cannot change the voters to {}: {}", addressesById.keySet(), e.toString());
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          } finally {
            isChanging.set(false);
          }
        });
  }

  /**
   * The previous voters can commit the change alone. Ratis lets an added member vote only after a
   * later request of the leader, so until then the loss of the leader may leave no majority.
   */
  private void waitForAddedVoters(Set<String> previousIds, Set<String> ids)
      throws InterruptedException {
    Voters expected = new Voters(ids, Set.of());
    long deadlineNanos = System.nanoTime() + CONFIGURATION_TIMEOUT.toNanos();
    while (!ids.stream().allMatch(id -> previousIds.contains(id) || hasVoters.test(id, expected))) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        LOG.warn("An added voter lacks the configuration {} after {}", ids, CONFIGURATION_TIMEOUT);
        return;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static SetConfigurationRequest createRequest(
      RaftServer server, Set<String> currentIds, Map<String, String> addressesById) {
    List<RaftPeer> peers =
        addressesById.entrySet().stream()
            .map(
                peer ->
                    RaftPeer.newBuilder().setId(peer.getKey()).setAddress(peer.getValue()).build())
            .toList();
    return new SetConfigurationRequest(
        ClientId.randomId(),
        server.getId(),
        RatisMember.GROUP_ID,
        /* callId= */ 1,
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(
                currentIds.stream().map(id -> RaftPeer.newBuilder().setId(id).build()).toList())
            .setListenersInCurrentConf(List.of())
            .setServersInNewConf(peers)
            .build());
  }
}
