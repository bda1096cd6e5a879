package io.willow.coordinator.state;

import io.willow.rpc.codec.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Compresses immutable records that are rarely read, in batches. A batch stays in memory while any
 * of its records is referenced, so one compressor should get records that expire in order.
 */
final class RecordCompressor<T> {
  private static final int BATCH_SIZE = 64;

  private static final class Batch<T> {
    volatile Supplier<List<T>> records;

    Batch(List<T> records) {
      this.records = () -> records;
    }
  }

  private final RecordCodec<T> codec;
  private List<T> openRecords = new CopyOnWriteArrayList<>();
  private Batch<T> openBatch = new Batch<>(openRecords);

  RecordCompressor(Class<T> type) {
    codec = RecordCodec.of(type);
  }

  /** Returns a supplier of a record that equals {@code record}. Any thread may call it. */
  Supplier<T> addRecord(T record) {
    Batch<T> batch = openBatch;
    int index = openRecords.size();
    openRecords.add(record);
    if (openRecords.size() == BATCH_SIZE) {
      batch.records = new CompressedRecords(compressRecords(openRecords));
      openRecords = new CopyOnWriteArrayList<>();
      openBatch = new Batch<>(openRecords);
    }
    return () -> batch.records.get().get(index);
  }

  private final class CompressedRecords implements Supplier<List<T>> {
    private final byte[] bytes;

    /** Lets a scan decode each batch once. */
    private WeakReference<List<T>> cache = new WeakReference<>(null);

    CompressedRecords(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    public synchronized List<T> get() {
      List<T> records = cache.get();
      if (records == null) {
        records = decompressRecords(bytes);
        cache = new WeakReference<>(records);
      }
      return records;
    }
  }

  private byte[] compressRecords(List<T> records) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(new DeflaterOutputStream(bytes))) {
      for (T record : records) {
        byte[] encoded = codec.encode(record);
        output.writeInt(encoded.length);
        output.write(encoded);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private List<T> decompressRecords(byte[] bytes) {
    List<T> records = new ArrayList<>(BATCH_SIZE);
    try (DataInputStream input =
        new DataInputStream(new InflaterInputStream(new ByteArrayInputStream(bytes)))) {
      while (records.size() < BATCH_SIZE) {
        records.add(codec.decode(input.readNBytes(input.readInt())));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return records;
  }
}
