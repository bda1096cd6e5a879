package io.willow.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The payloads of {@link RaftRequest.Kind#GET_STATUS}. An incarnation is one start of a member. */
final class StatusExchange {
  private StatusExchange() {}

  record Request(long incarnation, String nodeId) {
    byte[] encode() {
      byte[] id = nodeId.getBytes(UTF_8);
      return ByteBuffer.allocate(Long.BYTES + id.length).putLong(incarnation).put(id).array();
    }

    static Request decode(byte[] bytes) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new Request(buffer.getLong(), UTF_8.decode(buffer).toString());
    }
  }

  /** {@code callerPredecessor} is the result of {@link PeerIncarnations#recordRequest}. */
  record Reply(long incarnation, long callerPredecessor, PeerStatus status) {
    byte[] encode() {
      byte[] encodedStatus = status.encode();
      return ByteBuffer.allocate(2 * Long.BYTES + encodedStatus.length)
          .putLong(incarnation)
          .putLong(callerPredecessor)
          .put(encodedStatus)
          .array();
    }

    static Reply decode(byte[] bytes) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new Reply(
          buffer.getLong(),
          buffer.getLong(),
          PeerStatus.decode(Arrays.copyOfRange(bytes, buffer.position(), bytes.length)));
    }
  }
}
