package io.willow.coordinator.driver.preparation;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.plan.file.DataFile;
import io.willow.plan.file.ScanSplit;
import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.scheduler.ClusterCapacity;
import io.willow.scheduler.TaskSlice;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitListTest {
  private static ScanSplit createSplit(int index) {
    return ScanSplit.ofFile(
        new DataFile("/events/day=" + index / 100 + "/" + Integer.hashCode(index * 7919), 500, ""));
  }

  private static SplitList createList(int splitCount) {
    return SplitList.collect(
        IntStream.range(0, splitCount).mapToObj(SplitListTest::createSplit).iterator());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16, 17, 16_385, 300_001})
  void tasksGetEverySplitOnceInBoundedAssignments(int splitCount) {
    SplitList splits = createList(splitCount);
    PreparedStage stage =
        new PreparedStage(
            0,
            new byte[0],
            "",
            PreparedStage.Output.SINGLE,
            List.of(new PreparedStage.Scan(0, splits)),
            List.of(),
            List.of(List.of()),
            _ -> 0,
            false,
            false,
            false,
            null);
    int nextIndex = 0;
    for (TaskSlice slice :
        stage.limitAssignments(
            List.of(new TaskSlice.Splits(0, splits.getGroupCount(), 0)),
            new ClusterCapacity(1, 1, 1L << 30),
            new BitSet())) {
      TaskSlice.Splits range = (TaskSlice.Splits) slice;
      List<ScanSplit> assigned = splits.readGroups(range.first(), range.end()).decodeSplits();
      assertThat(splits.decodeGroups(range.first(), range.end())).isEqualTo(assigned);
      assertThat(assigned.size()).isLessThan(2_000);
      assertThat(range.inputBytes()).isEqualTo(assigned.size() * (500L + (128 << 10)));
      assertThat(assigned)
          .isEqualTo(
              IntStream.range(nextIndex, nextIndex + assigned.size())
                  .mapToObj(SplitListTest::createSplit)
                  .toList());
      nextIndex += assigned.size();
    }
    assertThat(nextIndex).isEqualTo(splitCount);
  }

  @Test
  void filesNeedNoCutWhileTwoWorkersHoldAllOfThem() {
    List<String> holders = List.of("a b c", "a b d", "a d e", "d e f", "d e a", "x y z");
    SortedMap<Integer, BlockId> blockIds = new TreeMap<>();
    for (int file = 0; file < holders.size(); file++) {
      blockIds.put(10 * file, new BlockId(new TaskAttemptId(1, 0, 0, 0), file));
    }

    BitSet starts =
        BlockAlignment.findColocatedStarts(
            blockIds, id -> List.of(holders.get(id.fileIndex()).split(" ", -1)));

    assertThat(starts.stream()).containsExactly(10, 30, 40);
  }

  @Test
  void fingerprintFollowsTheContent() {
    assertThat(createList(100).getFingerprint())
        .isEqualTo(createList(100).getFingerprint())
        .isNotEqualTo(createList(101).getFingerprint());
  }
}
