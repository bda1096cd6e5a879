package io.willow.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.LongBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;

class OffHeapLinkedMapTest {
  @Test
  void matchesABoundedLinkedHashMap() {
    int maxSize = 512;
    OffHeapLinkedMap map = new OffHeapLinkedMap(maxSize, 2);
    SequencedMap<Long, LongBuffer> expected = new LinkedHashMap<>();
    Random random = new Random(1);
    for (int step = 0; step < 50_000; step++) {
      long key = random.nextLong(-maxSize, maxSize);
      assertThat(map.findValue(key)).isEqualTo(expected.get(key));
      long[] value = {step, random.nextLong()};
      map.putValue(key, value);
      expected.putLast(key, LongBuffer.wrap(value));
      if (expected.size() > maxSize) {
        expected.pollFirstEntry();
      }
    }

    Map<Long, LongBuffer> actual = new LinkedHashMap<>();
    map.forEachEntry(actual::put);
    assertThat(actual).containsExactlyEntriesOf(expected);
  }
}
