package io.willow.coordinator.peer;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The names of the outside catalogs that each other coordinator last reported. They outlast a late
 * reply and the failure of that coordinator. Thread-safe.
 */
public final class PeerCatalogs {
  private final PeerNetwork peers;
  private final PeerReply.Catalogs own;
  private final Map<String, List<String>> namesByCoordinator = new ConcurrentSkipListMap<>();

  public PeerCatalogs(PeerNetwork peers, String ownId, List<String> ownNames) {
    this.peers = peers;
    own = new PeerReply.Catalogs(ownId, ownNames);
  }

  /** Blocks until the other coordinators have answered, or the broadcast has timed out. */
  public void exchangeNames() {
    peers
        .broadcastRequest(
            new PeerRequest.ExchangeCatalogs(own.coordinatorId(), own.names()),
            PeerReply.Catalogs.class)
        .forEach(reply -> namesByCoordinator.put(reply.coordinatorId(), reply.names()));
  }

  public PeerReply handleExchange(PeerRequest.ExchangeCatalogs request) {
    namesByCoordinator.put(request.coordinatorId(), request.names());
    return own;
  }

  /**
   * Returns the id of another coordinator that has {@code catalog}, after {@link #exchangeNames}.
   */
  public Optional<String> findCoordinator(String catalog) {
    exchangeNames();
    return namesByCoordinator.entrySet().stream()
        .filter(entry -> entry.getValue().contains(catalog))
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
