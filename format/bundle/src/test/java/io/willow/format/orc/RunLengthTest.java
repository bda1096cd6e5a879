package io.willow.format.orc;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.filesystem.InputFile;
import io.willow.filesystem.Prefetcher.Range;
import io.willow.filesystem.local.LocalInputFile;
import io.willow.format.TestTables;
import io.willow.format.buffer.BufferAllocator;
import io.willow.format.codec.BlockCodec;
import io.willow.format.orc.stream.ChunkReader;
import io.willow.format.orc.stream.IntegerDecoder;
import io.willow.format.orc.stream.OrcStream;
import io.willow.memory.NativeMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The examples of the ORC specification, which cover the runs that Willow does not write. */
class RunLengthTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "false, 610007, 7 7 7",
    "false, 61ff64, 100 99 98",
    "false, fb020306070b, 2 3 6 7 11",
    "true, 0a2710, 10000 10000 10000 10000 10000",
    "true, 5e035ca1ab1edeadbeef, 23713 43806 57005 48879",
    "true, 8e132b2107d01e00147028323c46505a646e78828c96a0aab4befce8, 2030 2000 2020 1000000 2040 2050 2060",
    "true, c609020222424246, 2 3 5 7 11 13 17 19 23 29"
  })
  void decodesIntegers(boolean isVersion2, String hex, String expected) throws IOException {
    byte[] bytes = HexFormat.of().parseHex(hex);
    Path path = Files.write(directory.resolve("stream"), bytes);
    long[] values = new long[expected.split(" ").length];

    try (InputFile file = TestTables.createStore(directory).open(LocalInputFile.describe(path));
        BufferAllocator allocator = BufferAllocator.createUnpooled()) {
      OrcStream stream =
          new ChunkReader(file, BlockCodec.NONE, 1 << 16, allocator)
              .openStream(new Range(0, bytes.length));
      long address =
          new IntegerDecoder(stream, allocator.newBuffer(), false, isVersion2).take(values.length);
      NativeMemory.copyToArray(address, values, 0, values.length);
    }

    assertThat(values)
        .containsExactly(Arrays.stream(expected.split(" ")).mapToLong(Long::parseLong).toArray());
  }
}
