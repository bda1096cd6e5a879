package io.willow.worker.shuffle.chunk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.lang.foreign.Arena;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentSymbolTablesTest {
  private static final int SCRATCH_BYTES = 1 << 20;
  private static final String URL_FORMAT = "https://example.com/catalog/item-%d?ref=search";
  private static final String MESSAGE_FORMAT = "ERROR in module %d: the connection timed out";

  private final Random random = new Random(1);

  @Test
  void reusesATableOnlyForStringsOfItsKindUntilItIsEvicted() {
    try (Arena arena = Arena.ofConfined()) {
      Scratch scratch = new Scratch(arena.allocate(SCRATCH_BYTES, 64).address(), SCRATCH_BYTES);
      RecentSymbolTables tables = new RecentSymbolTables(1);
      SymbolTable urlTable = selectTable(tables, URL_FORMAT, scratch);

      assertThat(selectTable(tables, URL_FORMAT, scratch)).isSameAs(urlTable);
      assertThat(selectTable(tables, MESSAGE_FORMAT, scratch)).isNotSameAs(urlTable);
      assertThat(selectTable(tables, URL_FORMAT, scratch)).isNotSameAs(urlTable);
    }
  }

  private SymbolTable selectTable(RecentSymbolTables tables, String format, Scratch scratch) {
    SymbolTableBuilder sample = new SymbolTableBuilder();
    for (int index = 0; index < 500; index++) {
      byte[] bytes = format.formatted(random.nextInt(100_000)).getBytes(UTF_8);
      long address = scratch.allocate(bytes.length);
      NativeMemory.copyFromArray(bytes, 0, address, bytes.length);
      sample.addSample(address, bytes.length);
    }
    return tables.findOrBuildTable(sample, scratch);
  }
}
