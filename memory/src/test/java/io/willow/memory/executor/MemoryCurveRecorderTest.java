package io.willow.memory.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.memory.MemoryCurve;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryCurveRecorderTest {
  @ParameterizedTest
  @ValueSource(longs = {1L << 20, 1L << 36})
  void recordsTheMaximumOfEachQuarterWhateverTheDuration(long unitNanos) {
    MemoryCurveRecorder recorder = new MemoryCurveRecorder();
    recorder.recordBytes(0, 10);
    recorder.recordBytes(5 * unitNanos, 90);
    recorder.recordBytes(6 * unitNanos, 40);
    recorder.recordBytes(11 * unitNanos, 5);
    assertThat(recorder.createCurve(16 * unitNanos - 1)).isEqualTo(new MemoryCurve(10, 90, 40, 5));
  }
}
