package io.willow.coordinator.state;

import io.willow.rpc.codec.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The stored form of log entries and snapshots: a format version, then the gzipped record. */
public final class StateCodec<T> {
  public static final StateCodec<LogEntry> ENTRY = new StateCodec<>(LogEntry.class);
  public static final StateCodec<ClusterState.Snapshot> SNAPSHOT =
      new StateCodec<>(ClusterState.Snapshot.class);

  private final RecordCodec<T> codec;

  private StateCodec(Class<T> type) {
    codec = RecordCodec.of(type);
  }

  public byte[] encode(T value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes(
        ByteBuffer.allocate(Integer.BYTES).putInt(FormatHistory.CURRENT_VERSION).array());
    try (OutputStream body = new GZIPOutputStream(bytes)) {
      body.write(codec.encode(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public T decode(byte[] bytes) {
    var migrations = FormatHistory.getMigrations(ByteBuffer.wrap(bytes).getInt());
    try (InputStream body =
        new GZIPInputStream(
            new ByteArrayInputStream(bytes, Integer.BYTES, bytes.length - Integer.BYTES))) {
      return codec.decode(body.readAllBytes(), migrations);
    } catch (IOException e) {
      throw new UncheckedIOException("The replicated state is corrupt", e);
    }
  }

  /** Returns false for damaged or truncated bytes, which the checksum of gzip detects. */
  public boolean canDecode(byte[] bytes) {
    try {
      var _ = decode(bytes);
      return true;
    } catch (RuntimeException damaged) {
      return false;
    }
  }
}
