package io.willow.coordinator.state;

import io.willow.rpc.codec.RecordCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The stored form of log entries and snapshots: a format version, then the encoded record. */
public final class StateCodec<T> {
  public static final StateCodec<LogEntry> ENTRY = new StateCodec<>(LogEntry.class);
  public static final StateCodec<ClusterState.Snapshot> SNAPSHOT =
      new StateCodec<>(ClusterState.Snapshot.class);

  /** Increase this when the components of a record reachable from either root type change. */
  private static final int FORMAT_VERSION = 1;

  private final RecordCodec<T> codec;

  private StateCodec(Class<T> type) {
    codec = RecordCodec.of(type);
  }

  public byte[] encode(T value) {
    byte[] body = codec.encode(value);
    return ByteBuffer.allocate(Integer.BYTES + body.length)
        .putInt(FORMAT_VERSION)
        .put(body)
        .array();
  }

  public T decode(byte[] bytes) {
    int version = ByteBuffer.wrap(bytes).getInt();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "The replicated state has format version %d, but this release reads version %d"
              .formatted(version, FORMAT_VERSION));
    }
    return codec.decode(Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length));
  }
}
