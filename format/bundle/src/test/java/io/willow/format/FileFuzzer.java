package io.willow.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.columnar.Batch;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.Hashing;
import io.willow.columnar.WillowException;
import io.willow.format.TestTables.Memory;
import io.willow.format.TestTables.Table;
import io.willow.memory.Scratch;
import io.willow.memory.ScratchExhaustedException;
import io.willow.memory.TaskContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Mutates a file and reads it. Each read must succeed, fail with a user error that names the file,
 * or ask for a larger scratch. The harness checks for leaks and for allocations beyond the grant.
 */
public final class FileFuzzer {
  private static final int SEED_COUNT = Integer.getInteger("willow.fuzz.seeds", 200);
  private static final byte[] SPECIAL_BYTES = {0, 1, -1, 127, -128, '"', ',', '\n', '{', '[', '-'};

  private FileFuzzer() {}

  /** Overwrites {@code file}; {@code relativeCost} divides the number of seeds. */
  public static void fuzzFile(Path file, Memory memory, int relativeCost) throws IOException {
    byte[] original = Files.readAllBytes(file);
    int rejectedCount =
        memory
            .newHarness(6 << 20)
            .call(
                task -> {
                  int count = 0;
                  for (int seed = 0; seed < SEED_COUNT / relativeCost; seed++) {
                    Files.write(file, mutate(original, new SplittableRandom(seed)));
                    count += isRejected(task, file, seed) ? 1 : 0;
                  }
                  return count;
                });
    assertThat(rejectedCount).isPositive();
  }

  private static boolean isRejected(TaskContext task, Path file, int seed) {
    try {
      Table table = TestTables.openTable(file);
      table.scan(task, ScanFilter.ALL_ROWS, batch -> touchValues(batch, task.scratch()));
      return false;
    } catch (WillowException | ScratchExhaustedException e) {
      if (e instanceof WillowException error && error.code() == ErrorCode.CORRUPT_FILE) {
        assertThat(error).as("seed=" + seed).hasMessageContaining(file.toString());
      }
      task.scratch().release(0);
      return true;
    } catch (IOException | RuntimeException e) {
      throw new AssertionError("Unclear error for seed=" + seed, e);
    }
  }

  private static void touchValues(Batch batch, Scratch scratch) {
    int[] columns = IntStream.range(0, batch.columnCount()).toArray();
    Hashing.hashColumns(batch, columns, scratch.allocate(8L * batch.rowCount()), scratch);
  }

  private static byte[] mutate(byte[] original, SplittableRandom random) {
    byte[] bytes = original.clone();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int index = random.nextInt(bytes.length);
      int length = Math.min(1 + random.nextInt(12), bytes.length - index);
      switch (random.nextInt(4)) {
        case 0 -> bytes[index] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bytes[index] = SPECIAL_BYTES[random.nextInt(SPECIAL_BYTES.length)];
        case 2 -> Arrays.fill(bytes, index, index + length, (byte) random.nextInt(-1, 1));
        default ->
            System.arraycopy(
                original, random.nextInt(bytes.length - length + 1), bytes, index, length);
      }
    }
    return random.nextInt(20) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
  }
}
