package io.willow.coordinator.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The starts of the other members that this process has witnessed, in order. In a group of three, a
 * start takes part only once both peers or the witness of its {@link ShutdownMarker} have replied,
 * so the witness of an incarnation sees the next one that takes part. It is never stored, since a
 * restart leaves a gap. Thread-safe.
 */
final class PeerIncarnations {
  static final long NONE = 0;

  private final Map<String, List<Long>> incarnationsByPeer = new HashMap<>();

  /** Records a starting peer, and returns its previous incarnation or {@link #NONE}. */
  synchronized long recordRequest(String peerId, long incarnation) {
    List<Long> known = incarnationsByPeer.computeIfAbsent(peerId, _ -> new ArrayList<>());
    if (!known.contains(incarnation)) {
      known.add(incarnation);
    }
    return known.size() > 1 && known.getLast() == incarnation ? known.get(known.size() - 2) : NONE;
  }

  /** A reply may be handled after the request of a later start, so it can only begin a sequence. */
  synchronized void recordReply(String peerId, long incarnation) {
    incarnationsByPeer.putIfAbsent(peerId, new ArrayList<>(List.of(incarnation)));
  }
}
