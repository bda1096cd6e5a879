package io.willow.coordinator.runtime;

import io.willow.columnar.Schema;
import io.willow.coordinator.state.BackupPart;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.JobPage;
import io.willow.coordinator.state.LogEntry;
import io.willow.coordinator.state.Segment;
import io.willow.coordinator.state.SegmentPage;
import io.willow.coordinator.state.SnapshotCompactor;
import io.willow.coordinator.state.migration.FormatHistory;
import io.willow.rpc.codec.FeatureLevels;
import io.willow.rpc.codec.RecordCodec;
import io.willow.rpc.codec.SharedRecords;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The stored form of log entries and snapshots: the feature level, then the gzipped record. */
public final class StateCodec<T> {
  public static final StateCodec<LogEntry> ENTRY = new StateCodec<>(LogEntry.class, Set.of());

  public static final StateCodec<JobPage> JOB_PAGE = new StateCodec<>(JobPage.class, Set.of());

  public static final StateCodec<BackupPart> BACKUP_PART =
      new StateCodec<>(BackupPart.class, Set.of());

  /** The retained versions of a table have mostly the same segments and schema. */
  public static final StateCodec<ClusterState.Snapshot> SNAPSHOT =
      new StateCodec<>(
          ClusterState.Snapshot.class,
          Set.of(Segment.Snapshot.class, SegmentPage.class, Schema.class));

  private static final int FIRST_VERSION_WITH_REFERENCES = 7;

  private final RecordCodec<T> codec;
  private final Set<Class<?>> sharedTypes;

  private StateCodec(Class<T> type, Set<Class<?>> sharedTypes) {
    this.sharedTypes = sharedTypes;
    codec = RecordCodec.of(type);
  }

  /** Encodes at the highest level, which is only safe for bytes that no other node reads. */
  public byte[] encode(T value) {
    return encode(value, FeatureLevels.SUPPORTED.max());
  }

  public byte[] encode(T value, int featureLevel) {
    if (featureLevel > FeatureLevels.SUPPORTED.max()) {
      // Other nodes would decode these bytes with declarations that this release lacks.
      throw new IllegalArgumentException(
          "Cannot write feature level %d; this release supports %s"
              .formatted(featureLevel, FeatureLevels.SUPPORTED));
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(featureLevel).array());
    try (OutputStream body = new FastGzipStream(bytes)) {
      codec.writeValue(
          value, featureLevel, body, new SharedRecords(sharedTypes, /* hasReferences= */ true));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public T decode(byte[] bytes) {
    return decode(bytes, new SnapshotCompactor());
  }

  public T decode(byte[] bytes, SnapshotCompactor compactor) {
    int version = readVersion(bytes);
    var migrations = FormatHistory.getMigrations(version);
    try (InputStream body = openBody(bytes)) {
      return codec.readValue(
          body,
          version,
          migrations,
          new SharedRecords(
              sharedTypes,
              version >= FIRST_VERSION_WITH_REFERENCES,
              sharedTypes.isEmpty() ? Set.of() : SnapshotCompactor.TYPES,
              compactor,
              sharedTypes.isEmpty() ? Map.of() : SnapshotCompactor.LIST_BUILDERS));
    } catch (IOException e) {
      throw new UncheckedIOException("The replicated state is corrupt", e);
    }
  }

  public static int readVersion(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getInt();
  }

  /** Returns false for damaged or truncated bytes. */
  public boolean canDecode(byte[] bytes) {
    try (InputStream body = openBody(bytes)) {
      body.transferTo(OutputStream.nullOutputStream()); // Verifies the checksum of gzip.
      var _ = decode(bytes);
      return true;
    } catch (IOException | RuntimeException damaged) {
      return false;
    }
  }

  /** The default level takes three times as long, for a fifth less. */
  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  private static InputStream openBody(byte[] bytes) throws IOException {
    return new GZIPInputStream(
        new ByteArrayInputStream(bytes, Integer.BYTES, bytes.length - Integer.BYTES));
  }
}
