package io.willow.format.avro;

import static io.willow.format.RandomRows.assertSameRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.columnar.Schema;
import io.willow.columnar.TypeKind;
import io.willow.format.FileFuzzer;
import io.willow.format.FileOptions;
import io.willow.format.ScanFilter;
import io.willow.format.TestTables;
import io.willow.format.TestTables.Memory;
import io.willow.format.TestTables.Table;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.apache.avro.file.Codec;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks against the Avro library's own writer and reader. In the JSON, ' stands for a quote. */
class AvroScanTest {
  @TempDir Path directory;

  private static String formatRecord(String fields) {
    return ("{'type': 'record', 'name': 'r', 'fields': [" + fields + "]}").replace('\'', '"');
  }

  private Path writeFile(String fields, CodecFactory codec, List<String> records)
      throws IOException {
    org.apache.avro.Schema schema = new org.apache.avro.Schema.Parser().parse(formatRecord(fields));
    Path file = directory.resolve("data.avro");
    try (DataFileWriter<Object> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      writer.setCodec(codec).setSyncInterval(8 << 20).create(schema, file.toFile());
      for (String record : records) {
        writer.append(
            new GenericDatumReader<>(schema)
                .read(null, DecoderFactory.get().jsonDecoder(schema, record.replace('\'', '"'))));
      }
    }
    return file;
  }

  private Path writeFile(String fields, String... records) throws IOException {
    return writeFile(fields, CodecFactory.nullCodec(), List.of(records));
  }

  private List<List<Object>> readWithSchema(Path file, String fields) throws IOException {
    Map<String, String> options =
        Map.of("format", "avro", "avro.schema.literal", formatRecord(fields));
    AvroFormat format = new AvroFormat();
    Schema columns =
        format.findStatedColumns(
            format.resolveOptions(
                FileOptions.parseSparkOptions(options), TestTables.createStore(directory)),
            Schema.of());
    return TestTables.declareTable(file, options, columns).readRows();
  }

  @Test
  void readsUnionsEnumsAndFixedValuesAsSparkDoes() throws IOException {
    Path file =
        writeFile(
            """
            {'name': 'number', 'type': ['int', 'null', 'long']}, {'name': 'either', 'type': ['null', 'string', {'type': 'array', 'items': 'int'}]},
            {'name': 'color', 'type': {'type': 'enum', 'name': 'e', 'symbols': ['RED', 'A_RATHER_LONG_SYMBOL']}},
            {'name': 'price', 'type': {'type': 'fixed', 'name': 'f', 'size': 2, 'logicalType': 'decimal', 'precision': 4, 'scale': 1}},
            {'name': 'nothing', 'type': 'null'}
            """,
            "{'number': {'int': -1}, 'either': {'string': 'a'}, 'color': 'RED', 'price': '\\u00ff\\u00fe', 'nothing': null}",
            "{'number': {'long': 2}, 'either': {'array': [3]}, 'color': 'A_RATHER_LONG_SYMBOL', 'price': '\\u0001\\u0000', 'nothing': null}");
    Table table = TestTables.openTable(file);

    assertThat(table.schema())
        .hasToString(
            "[number BIGINT, either STRUCT<member0 VARCHAR, member1 ARRAY<INTEGER>>, color VARCHAR, price DECIMAL(4,1), nothing VARCHAR]");
    assertThat(table.readRows())
        .containsExactly(
            Arrays.asList(-1L, Arrays.asList("a", null), "RED", new BigDecimal("-0.2"), null),
            Arrays.asList(
                2L,
                Arrays.asList(null, List.of(3)),
                "A_RATHER_LONG_SYMBOL",
                new BigDecimal("25.6"),
                null));
    FileFuzzer.fuzzFile(file, Memory.AMPLE, 1);
  }

  @Test
  void appliesTheDefaultsAliasesAndUnionsOfTheTablesSchema() throws IOException {
    Path file =
        writeFile(
            """
            {'name': 'old', 'type': 'int'}, {'name': 'either', 'type': ['string', 'int']}, {'name': 'micros', 'type': 'long'},
            {'name': 'color', 'type': {'type': 'enum', 'name': 'e', 'symbols': ['REMOVED']}},
            {'name': 'nested', 'type': {'type': 'record', 'name': 'n', 'fields': [{'name': 'a', 'type': 'int'}]}}
            """,
            "{'old': 1, 'either': {'int': 2}, 'micros': 1000000, 'color': 'REMOVED', 'nested': {'a': 3}}");

    assertThat(
            readWithSchema(
                file,
                """
                {'name': 'renamed', 'aliases': ['old'], 'type': 'float'}, {'name': 'either', 'type': ['long', 'boolean', 'string']},
                {'name': 'micros', 'type': {'type': 'long', 'logicalType': 'timestamp-micros'}},
                {'name': 'color', 'type': {'type': 'enum', 'name': 'e', 'symbols': ['OTHER'], 'default': 'OTHER'}},
                {'name': 'nested', 'type': ['null', {'type': 'record', 'name': 'n', 'fields': [
                  {'name': 'b', 'type': 'string', 'default': 'a default of some length'}, {'name': 'a', 'type': 'long'}]}]},
                {'name': 'tags', 'type': {'type': 'map', 'values': 'int'}, 'default': {'k': 4}},
                {'name': 'optional', 'type': ['null', 'int'], 'default': null}
                """))
        .containsExactly(
            Arrays.asList(
                1f,
                Arrays.asList(2L, null, null),
                LocalDateTime.parse("1970-01-01T00:00:01"),
                "OTHER",
                List.of("a default of some length", 3L),
                Map.of("k", 4),
                null));
  }

  @Test
  void readsTheColumnsBesideARecursiveOne() throws IOException {
    Path file =
        writeFile(
            "{'name': 'next', 'type': ['null', 'r']}, {'name': 'id', 'type': 'int'}",
            "{'next': {'r': {'next': null, 'id': 2}}, 'id': 1}");

    assertThat(TestTables.openTable(file).schema().field(0).type().kind())
        .isEqualTo(TypeKind.UNREADABLE);
    assertThat(readWithSchema(file, "{'name': 'id', 'type': 'int'}")).containsExactly(List.of(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "deflate", "snappy", "zstandard"})
  void readsBlocksAboveItsMemoryIncrementally(String codec) throws IOException {
    Schema schema = Schema.of(new Field("text", DataType.VARCHAR));
    String text =
        new SplittableRandom(1)
            .longs(400_000)
            .mapToObj(Long::toHexString)
            .collect(Collectors.joining());
    List<List<Object>> rows =
        List.of(List.of("a"), List.of(text), List.of("b".repeat(5 << 20)), List.of("c"));
    Map<String, String> options = Map.of("format", "avro", "compression", codec);
    TestTables.writeRows(directory, options, schema, rows, Memory.MINIMUM);

    assertSameRows(
        TestTables.declareTable(directory, options, schema)
            .readRows(Memory.MINIMUM, ScanFilter.ALL_ROWS, TestTables.SCRATCH_BYTES),
        rows);
  }

  @Test
  void rejectsCorruptLargeBlocksClearly() throws IOException {
    List<String> records =
        new SplittableRandom(1).longs(40_000).mapToObj("{'id': %d}"::formatted).toList();

    FileFuzzer.fuzzFile(
        writeFile("{'name': 'id', 'type': 'long'}", CodecFactory.deflateCodec(1), records),
        Memory.MINIMUM,
        2);
  }

  @Test
  void writesInTheTablesSchema() throws IOException {
    String literal =
        formatRecord(
            """
            {'name': 'absent', 'type': ['int', 'null']}, {'name': 'Id', 'type': 'long'},
            {'name': 'color', 'type': {'type': 'enum', 'name': 'e', 'symbols': ['RED', 'BLUE']}}
            """);
    Map<String, String> options =
        Map.of("format", "avro", "compression", "deflate", "avroSchema", literal);
    Schema columns =
        Schema.of(new Field("color", DataType.VARCHAR), new Field("id", DataType.INTEGER));

    TestTables.writeRows(directory, options, columns, List.of(List.of("BLUE", 1)), Memory.AMPLE);

    try (DataFileReader<Object> reader =
        new DataFileReader<>(
            directory.resolve("part-00000.parquet").toFile(), new GenericDatumReader<>())) {
      assertThat(reader.next()).hasToString("{\"absent\": null, \"Id\": 1, \"color\": \"BLUE\"}");
    }
    Path other = directory.resolve("other");
    assertThatThrownBy(
            () ->
                TestTables.writeRows(
                    other, options, columns, List.of(List.of("PINK", 1)), Memory.AMPLE))
        .hasMessageContaining("Column color has the value 'PINK'");
    assertThatThrownBy(
            () ->
                TestTables.writeRows(
                    other, options, columns, List.of(Arrays.asList("RED", null)), Memory.AMPLE))
        .hasMessageContaining("no NULL in column id");
  }

  @Test
  void appliesAnAliasBeforeAReusedName() throws IOException {
    Path file = writeFile("{'name': 'price', 'type': 'int'}", "{'price': 2}");
    String fields =
        "{'name': 'net', 'aliases': ['price'], 'type': 'int'}, {'name': 'price', 'type': ['null', 'int'], 'default': null}";

    assertThat(readWithSchema(file, fields)).containsExactly(Arrays.asList(2, null));
    assertThat(
            TestTables.declareTable(
                    file,
                    Map.of("format", "avro", "avroSchema", formatRecord(fields)),
                    Schema.of(new Field("price", DataType.INTEGER)))
                .readRows())
        .containsExactly(Arrays.asList((Object) null));
  }

  private static String formatMember(String name) {
    return "{'type': 'record', 'name': '%s', 'fields': [{'name': 'n', 'type': 'int'}]}"
        .formatted(name);
  }

  @Test
  void resolvesUnionMembersByAliasAndPromotion() throws IOException {
    Path file =
        writeFile(
            "{'name': 'a', 'type': [%s, 'int']}, {'name': 'b', 'type': 'int'}, {'name': 'c', 'type': ['string', 'int']}"
                .formatted(formatMember("click")),
            "{'a': {'click': {'n': 1}}, 'b': 2, 'c': {'string': 'x'}}");

    assertThat(
            readWithSchema(
                file,
                "{'name': 'a', 'type': [%s, 'int']}, {'name': 'b', 'type': ['double', 'string']}, {'name': 'c', 'type': 'string'}"
                    .formatted(formatMember("tap', 'aliases': ['click'], 'doc': '"))))
        .containsExactly(List.of(Arrays.asList(List.of(1), null), Arrays.asList(2.0, null), "x"));
  }

  @Test
  void refusesARecordThatTheTablesUnionLacks() throws IOException {
    Path file =
        writeFile(
            "{'name': 'a', 'type': [%s, %s]}"
                .formatted(formatMember("payment"), formatMember("refund")),
            "{'a': {'refund': {'n': 1}}}");

    assertThatThrownBy(
            () -> readWithSchema(file, "{'name': 'a', 'type': " + formatMember("payment") + "}"))
        .hasMessageContaining(file.toString());
  }

  @Test
  void ignoresAnInvalidDefaultThatNoFileNeeds() throws IOException {
    Path file = writeFile("{'name': 'a', 'type': ['null', 'long']}", "{'a': {'long': 1}}");

    assertThat(readWithSchema(file, "{'name': 'a', 'type': ['null', 'long'], 'default': 'null'}"))
        .containsExactly(List.of(1L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"xz", "zstandard"})
  void readsABlockThatStatesALargeWindow(String codec) throws IOException {
    List<Long> values = new SplittableRandom(1).longs(70_000).boxed().toList();
    Path file =
        writeFile(
            "{'name': 'id', 'type': 'long'}",
            codec.equals("xz") ? CodecFactory.xzCodec(7) : new LargeWindowCodec().toFactory(),
            values.stream().map("{'id': %d}"::formatted).toList());

    assertSameRows(
        TestTables.openTable(file)
            .readRows(Memory.MINIMUM, ScanFilter.ALL_ROWS, TestTables.SCRATCH_BYTES),
        values.stream().map(List::<Object>of).toList());
  }

  /** Writes uncompressed zstd blocks in a frame with the window of level 12, which is 4 MB. */
  private static final class LargeWindowCodec extends Codec {
    CodecFactory toFactory() {
      return new CodecFactory() {
        @Override
        protected Codec createInstance() {
          return LargeWindowCodec.this;
        }
      };
    }

    @Override
    public String getName() {
      return "zstandard";
    }

    @Override
    public ByteBuffer compress(ByteBuffer data) {
      ByteBuffer frame = ByteBuffer.allocate(2 * data.remaining()).order(ByteOrder.LITTLE_ENDIAN);
      frame.putInt(0xFD2FB528).put((byte) 0).put((byte) 0x60);
      for (int start = data.position(), length; start < data.limit(); start += length) {
        length = Math.min(data.limit() - start, 128 << 10);
        int header = length << 3 | (start + length == data.limit() ? 1 : 0);
        frame.putShort((short) header).put((byte) (header >> 16)).put(data.slice(start, length));
      }
      return frame.flip();
    }

    @Override
    public ByteBuffer decompress(ByteBuffer data) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof LargeWindowCodec;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }
}
