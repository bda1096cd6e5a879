package io.willow.format;

import static io.willow.format.RandomRows.assertSameRows;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.format.TestTables.Memory;
import io.willow.format.TestTables.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Each codec that ORC and Avro are written with. */
@ParameterizedClass
@CsvSource({
  "orc, none",
  "orc, zlib",
  "orc, snappy",
  "orc, lzo",
  "orc, lz4",
  "orc, zstd",
  "avro, uncompressed",
  "avro, deflate",
  "avro, snappy",
  "avro, zstandard",
  "avro, bzip2",
  "avro, xz"
})
record CodecTest(String format, String codec) {
  private Path writeFile(Path directory, Schema schema, List<List<Object>> rows)
      throws IOException {
    TestTables.writeRows(
        directory, Map.of("format", format, "compression", codec), schema, rows, Memory.MINIMUM);
    return Files.move(directory.resolve("part-00000.parquet"), directory.resolve("data." + format));
  }

  @Test
  void readsWhatItWrote(@TempDir Path directory) throws IOException {
    RandomRows random = new RandomRows(codec.hashCode());
    Schema schema = random.createSchema(2);
    List<List<Object>> rows = random.createRows(schema, 3_000);
    rows.getFirst()
        .set(
            schema.types().indexOf(DataType.VARCHAR),
            random.createRows(Schema.of(new Field("c", DataType.BIGINT)), 30_000).toString());

    Table table =
        TestTables.declareTable(
            writeFile(directory, schema, rows), Map.of("format", format), schema);

    assertSameRows(
        table.readRows(Memory.AMPLE, ScanFilter.ALL_ROWS, TestTables.SCRATCH_BYTES), rows);
  }

  /** Without compression, mutations reach the decoders of values and metadata. */
  @Test
  void rejectsCorruptFilesClearly(@TempDir Path directory) throws IOException {
    RandomRows random = new RandomRows(5);
    Schema schema = random.createSchema(5);
    List<List<Object>> rows = random.createRows(schema, 60);
    // Few distinct strings get a dictionary.
    rows.forEach(
        row ->
            row.set(schema.types().indexOf(DataType.VARCHAR), "a".repeat(rows.indexOf(row) % 20)));
    Path file = writeFile(directory, schema, rows);

    FileFuzzer.fuzzFile(file, Memory.AMPLE, codec.matches("none|uncompressed") ? 1 : 2);
  }
}
