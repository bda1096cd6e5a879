package io.willow.connector.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListingSketchTest {
  private static final int HASH_COUNT = 100_000;
  private static final long[] SKETCH = ListingSketch.createSketch(streamHashes(0, HASH_COUNT));

  @ParameterizedTest
  @CsvSource({"0,0", "0,1", "1,0", "0,3500", "1000,1000"})
  void findsTheRemovedAndAddedHashes(int removedCount, int addedCount) {
    assertThat(
            ListingSketch.findDifference(
                SKETCH, streamHashes(removedCount, HASH_COUNT + addedCount)))
        .contains(
            LongStream.concat(
                    streamHashes(0, removedCount),
                    streamHashes(HASH_COUNT, HASH_COUNT + addedCount))
                .boxed()
                .collect(Collectors.toSet()));
  }

  @Test
  void returnsNoPartOfADifferenceThatIsTooLarge() {
    assertThat(ListingSketch.findDifference(SKETCH, streamHashes(0, HASH_COUNT + 4500))).isEmpty();
  }

  private static LongStream streamHashes(int start, int end) {
    return LongStream.range(start, end).map(index -> ForeignLogs.hashName("file-" + index));
  }
}
