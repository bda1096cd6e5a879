package io.willow.bench.roofline;

import io.airlift.compress.v3.zstd.ZstdNativeCompressor;
import io.airlift.compress.v3.zstd.ZstdNativeDecompressor;
import io.willow.api.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Times libzstd alone, on all cores, on the version 1 pages of the Parquet files in the arguments.
 * Prints one JSON line per column chunk.
 */
public final class CodecLimits {
  private static final int TRAILER_BYTES = 8;

  private record ChunkCost(
      String path,
      String column,
      long valueCount,
      long storedBytes,
      long pageBytes,
      long decompressNanos,
      long compressNanos) {}

  private CodecLimits() {}

  public static void main(String[] paths) {
    Arrays.stream(paths).parallel().forEach(CodecLimits::measureFile);
  }

  private static void measureFile(String path) {
    try {
      byte[] file = Files.readAllBytes(Path.of(path));
      int footerEnd = file.length - TRAILER_BYTES;
      int footerBytes = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(footerEnd);
      for (RowGroup group :
          Util.readFileMetaData(
                  new ByteArrayInputStream(file, footerEnd - footerBytes, footerBytes))
              .getRow_groups()) {
        for (ColumnChunk chunk : group.getColumns()) {
          System.out.println(Json.GSON.toJson(measureChunk(path, file, chunk.getMeta_data())));
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot read " + path, failure);
    }
  }

  private static ChunkCost measureChunk(String path, byte[] file, ColumnMetaData chunk)
      throws IOException {
    long offset =
        chunk.isSetDictionary_page_offset()
            ? chunk.getDictionary_page_offset()
            : chunk.getData_page_offset();
    ByteArrayInputStream pages =
        new ByteArrayInputStream(file, (int) offset, (int) chunk.getTotal_compressed_size());
    ZstdNativeCompressor compressor = new ZstdNativeCompressor(1);
    long decompressNanos = 0;
    long compressNanos = 0;
    while (pages.available() > 0) {
      PageHeader header = Util.readPageHeader(pages);
      byte[] stored = pages.readNBytes(header.getCompressed_page_size());
      byte[] page = new byte[header.getUncompressed_page_size()];
      byte[] output = new byte[compressor.maxCompressedLength(page.length)];
      decompressNanos +=
          measureCpuNanos(
              () ->
                  new ZstdNativeDecompressor()
                      .decompress(stored, 0, stored.length, page, 0, page.length));
      compressNanos +=
          measureCpuNanos(
              () -> compressor.compress(page, 0, page.length, output, 0, output.length));
    }
    return new ChunkCost(
        path,
        chunk.getPath_in_schema().getFirst(),
        chunk.getNum_values(),
        chunk.getTotal_compressed_size(),
        chunk.getTotal_uncompressed_size(),
        decompressNanos,
        compressNanos);
  }

  private static long measureCpuNanos(Runnable action) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    action.run();
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
  }
}
