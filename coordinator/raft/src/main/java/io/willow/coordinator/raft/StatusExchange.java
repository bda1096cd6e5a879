package io.willow.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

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
  record Reply(long incarnation, long callerPredecessor, Voters voters, PeerStatus status) {
    byte[] encode() throws IOException {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      DataOutputStream output = new DataOutputStream(bytes);
      output.writeLong(incarnation);
      output.writeLong(callerPredecessor);
      voters.write(output);
      output.write(status.encode());
      return bytes.toByteArray();
    }

    static Reply decode(byte[] bytes) throws IOException {
      DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes));
      return new Reply(
          input.readLong(),
          input.readLong(),
          Voters.read(input),
          PeerStatus.decode(input.readAllBytes()));
    }
  }
}
