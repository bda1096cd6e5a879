package io.willow.format.parquet;

import static io.willow.format.TestTables.openTable;

import io.willow.format.DuckDb;
import io.willow.format.FileFuzzer;
import io.willow.format.TestTables.Memory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParquetFuzzTest {
  private static final String QUERY = ParquetCopyTest.ALL_TYPES.replace("ROW_COUNT", "150");

  @TempDir Path directory;

  /** Without compression, mutations reach the value decoders. */
  @ParameterizedTest
  @CsvSource({
    "uncompressed, V1",
    "uncompressed, V2",
    "snappy, V1",
    "gzip, V2",
    "lz4_raw, V1",
    "brotli, V1"
  })
  void rejectsCorruptFilesClearly(String codec, String version) throws Exception {
    FileFuzzer.fuzzFile(writeFile(QUERY, codec, version), Memory.AMPLE, 1);
  }

  @ParameterizedTest
  @CsvSource({"snappy", "zstd"})
  void rejectsCorruptStreamedPagesClearly(String codec) throws Exception {
    String query = "SELECT repeat(md5(i::VARCHAR), 200) FROM range(1400) t(i)";
    FileFuzzer.fuzzFile(writeFile(query, codec, "V1"), Memory.MINIMUM, 4);
  }

  @Test
  void rejectsCorruptFilesOfItsOwnClearly() throws Exception {
    openTable(writeFile(QUERY, "zstd", "V1")).copyTo(directory.resolve("copy"), Memory.AMPLE);
    FileFuzzer.fuzzFile(directory.resolve("copy/part-00000.parquet"), Memory.AMPLE, 1);
  }

  private Path writeFile(String query, String codec, String version) throws Exception {
    Path file = directory.resolve("seed.parquet");
    DuckDb.execute(
        "COPY (%s) TO '%s' (COMPRESSION %s, PARQUET_VERSION %s)"
            .formatted(query, file, codec, version));
    return file;
  }
}
