package io.willow.rpc.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerEvent;
import io.willow.rpc.data.DataRequest;
import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCodecTest {
  private static final int SEED_COUNT = Integer.getInteger("willow.fuzz.seeds", 1000);
  private static final int MUTATIONS_PER_SEED = 20;
  private static final int LEVEL = FeatureLevels.SUPPORTED.max();

  public record Scalars(
      float single,
      double wide,
      BigDecimal decimal,
      BigInteger integer,
      double[] doubles,
      Object any) {}

  record Chain(Chain next, List<String> names) {}

  @ParameterizedTest
  @ValueSource(classes = {WorkerCommand.class, WorkerEvent.class, DataRequest.class, Scalars.class})
  <T> void decodesWhatItEncoded(Class<T> type) {
    RecordCodec<T> codec = RecordCodec.of(type);
    RandomValues values = new RandomValues(new Random(1));
    for (int index = 0; index < 200; index++) {
      T expected = type.cast(values.generateValue(type));
      assertThat(codec.decode(codec.encode(expected)))
          .usingRecursiveComparison()
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {WorkerCommand.class, WorkerEvent.class, DataRequest.class})
  <T> void decodesOrRefusesMutatedMessages(Class<T> type) {
    RecordCodec<T> codec = RecordCodec.of(type);
    int refusalCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      byte[] original = codec.encode(type.cast(new RandomValues(random).generateValue(type)));
      for (int mutation = 0; mutation < MUTATIONS_PER_SEED; mutation++) {
        byte[] mutated =
            Arrays.copyOf(
                original,
                random.nextInt(4) == 0 ? 1 + random.nextInt(2 * original.length) : original.length);
        mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
        Throwable failure = catchThrowable(() -> codec.decode(mutated));
        if (failure != null) {
          assertThat(failure).as("seed %d", seed).isInstanceOf(MalformedMessageException.class);
          refusalCount++;
        }
      }
    }
    assertThat(refusalCount).isPositive();
  }

  @Test
  void keepsNullComponentsAndElements() {
    RecordCodec<Chain> codec = RecordCodec.of(Chain.class);
    Chain expected = new Chain(new Chain(null, null), Arrays.asList("a", null));
    assertThat(codec.decode(codec.encode(expected))).isEqualTo(expected);
  }

  @Test
  void refusesDeepNesting() {
    byte[] bytes = new byte[1_000_000];
    Arrays.fill(bytes, (byte) 1);
    assertThatThrownBy(() -> RecordCodec.of(Chain.class).decode(bytes, LEVEL))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("nested deeper");
  }

  @Test
  void refusesCountAboveRemainingBytes() {
    ByteWriter output = new ByteWriter(LEVEL);
    output.writeLong(Integer.MAX_VALUE);
    assertThatThrownBy(() -> RecordCodec.of(long[].class).decode(output.toByteArray(), LEVEL))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("count=2147483647");
  }

  record SizeV1(int kilobytes) {}

  record Size(long bytes, String unit) {}

  record SizesV1(List<SizeV1> sizes, String suffix) {}

  record Sizes(List<Size> sizes, String suffix) {}

  @Test
  void migrationDecodesNestedRecordOfEarlierVersion() {
    byte[] bytes =
        RecordCodec.of(SizesV1.class).encode(new SizesV1(List.of(new SizeV1(2)), "end"), LEVEL);
    var migration =
        new RecordMigration<>(
            Size.class, SizeV1.class, old -> new Size(old.kilobytes() * 1024L, "B"));

    assertThat(
            RecordCodec.of(Sizes.class)
                .readValue(
                    new ByteArrayInputStream(bytes),
                    LEVEL,
                    Map.of(Size.class, migration),
                    SharedRecords.NONE))
        .isEqualTo(new Sizes(List.of(new Size(2048, "B")), "end"));
  }
}
