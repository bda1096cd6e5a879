package io.willow.worker.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WrittenBlockListTest {
  private static WrittenBlock createBlock(int index) {
    return new WrittenBlock(
        new BlockId(new TaskAttemptId(7, 1, 0, 1L << 32), index),
        900 + index,
        1,
        Map.of("id", Integer.toString(index)),
        List.of("worker-1", "worker-2"));
  }

  @Test
  void keepsTheFilesOfFiftyThousandPartitions() {
    List<WrittenBlock> expected =
        IntStream.range(0, 50_000).mapToObj(WrittenBlockListTest::createBlock).toList();
    WrittenBlockList blocks = new WrittenBlockList();
    expected.forEach(blocks::add);
    assertThat(blocks.equals(expected)).isTrue();
  }

  @Test
  void refusesMoreFilesThanOneMessageHolds() {
    WrittenBlockList blocks = new WrittenBlockList();
    assertThatThrownBy(
            () ->
                IntStream.range(0, 1_000_000)
                    .mapToObj(WrittenBlockListTest::createBlock)
                    .forEach(blocks::add))
        .hasMessageContaining("Partition the table by columns with fewer values");
  }
}
