package io.willow.format.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.filesystem.InputFile;
import io.willow.filesystem.RangeInputStream;
import io.willow.format.MalformedDataException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/**
 * The start of a container file.
 *
 * @param metadata without the entries that no reader needs
 * @param sync the marker that follows the header and each block
 * @param length the offset of the first block
 */
record FileHeader(Map<String, String> metadata, byte[] sync, long length) {
  static final int SYNC_BYTES = 16;
  static final String SCHEMA_KEY = "avro.schema";
  static final String CODEC_KEY = "avro.codec";
  static final String SPARK_VERSION_KEY = "org.apache.spark.version";
  static final String SPARK_LEGACY_KEY = "org.apache.spark.legacyDateTime";
  static final String SPARK_ZONE_KEY = "org.apache.spark.timeZone";
  static final String HIVE_PROLEPTIC_KEY = "writer.proleptic";

  private static final byte[] MAGIC = {'O', 'b', 'j', 1};
  private static final int MAX_SHORT_ENTRY_BYTES = 4096;
  private static final Set<String> READ_KEYS =
      Set.of(
          SCHEMA_KEY,
          CODEC_KEY,
          SPARK_VERSION_KEY,
          SPARK_LEGACY_KEY,
          SPARK_ZONE_KEY,
          HIVE_PROLEPTIC_KEY);

  static FileHeader read(InputFile file, long fileBytes) {
    RangeInputStream stream = new RangeInputStream(file, 0, fileBytes);
    BinaryDecoder decoder = DecoderFactory.get().directBinaryDecoder(stream, null);
    Map<String, String> metadata = new HashMap<>();
    byte[] sync = new byte[SYNC_BYTES];
    try {
      if (!Arrays.equals(stream.readNBytes(MAGIC.length), MAGIC)) {
        throw new MalformedDataException("the file is not Avro: it does not start with Obj");
      }
      for (long count = decoder.readMapStart(); count != 0; count = decoder.mapNext()) {
        for (long index = 0; index < count; index++) {
          String key = readText(decoder, "a metadata key", MAX_SHORT_ENTRY_BYTES);
          if (READ_KEYS.contains(key)) {
            metadata.put(
                key,
                readText(
                    decoder,
                    key,
                    key.equals(SCHEMA_KEY) ? AvroSchemas.MAX_SCHEMA_BYTES : MAX_SHORT_ENTRY_BYTES));
          } else {
            decoder.skipBytes();
          }
        }
      }
      decoder.readFixed(sync);
    } catch (IOException | AvroRuntimeException | UnsupportedOperationException e) {
      throw new MalformedDataException("the header is truncated or invalid", e);
    }
    return new FileHeader(metadata, sync, stream.getConsumedBytes());
  }

  private static String readText(BinaryDecoder decoder, String subject, int maxBytes)
      throws IOException {
    long length = decoder.readLong();
    if (length < 0 || length > maxBytes) {
      throw new MalformedDataException(
          "%s has %d bytes; the limit is %d".formatted(subject, length, maxBytes));
    }
    byte[] bytes = new byte[(int) length];
    decoder.readFixed(bytes);
    return new String(bytes, UTF_8);
  }

  static byte[] encode(Map<String, String> metadata, byte[] sync) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
    try {
      encoder.writeFixed(MAGIC);
      encoder.setItemCount(metadata.size());
      for (Map.Entry<String, String> entry : metadata.entrySet()) {
        encoder.writeString(entry.getKey());
        encoder.writeString(entry.getValue());
      }
      encoder.writeMapEnd();
      encoder.writeFixed(sync);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  AvroCodec getCodec() {
    String name = metadata.getOrDefault(CODEC_KEY, "null");
    if (AvroCodec.findCodec(name) instanceof AvroCodec codec) {
      return codec;
    }
    throw new MalformedDataException("the codec " + name + " is not supported");
  }

  Schema getSchema() {
    return AvroSchemas.parseRecord(metadata.getOrDefault(SCHEMA_KEY, ""));
  }
}
