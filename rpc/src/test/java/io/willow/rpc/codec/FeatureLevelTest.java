package io.willow.rpc.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.Since;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two releases, of which the second has added declarations in a level after the supported ones. */
class FeatureLevelTest {
  private static final int OLD_LEVEL = FeatureLevels.SUPPORTED.min();
  private static final int NEW_LEVEL = 200;

  enum Unit {
    BYTES,
    @Since(NEW_LEVEL)
    ROWS
  }

  sealed interface Action {}

  record Scan(Unit unit) implements Action {}

  @Since(NEW_LEVEL)
  record Sample() implements Action {}

  record OldTask(int id, Action action) {}

  record NewTask(
      int id,
      @Since(NEW_LEVEL) long limit,
      @Since(NEW_LEVEL) String rack,
      @Since(NEW_LEVEL) List<String> tags,
      Action action) {}

  private static final RecordCodec<OldTask> OLD_CODEC = RecordCodec.of(OldTask.class);
  private static final RecordCodec<NewTask> NEW_CODEC = RecordCodec.of(NewTask.class);
  private static final Action SCAN = new Scan(Unit.BYTES);

  @Test
  void releasesExchangeValuesThatUseNothingNew() {
    OldTask oldTask = new OldTask(7, SCAN);
    NewTask newTask = new NewTask(7, 0, null, List.of(), SCAN);
    assertThat(NEW_CODEC.decode(OLD_CODEC.encode(oldTask, OLD_LEVEL), OLD_LEVEL))
        .isEqualTo(newTask);
    assertThat(OLD_CODEC.decode(NEW_CODEC.encode(newTask, OLD_LEVEL), OLD_LEVEL))
        .isEqualTo(oldTask);
    assertThat(OLD_CODEC.decode(NEW_CODEC.encode(newTask))).isEqualTo(oldTask);
  }

  static List<NewTask> listNewTasks() {
    return List.of(
        new NewTask(7, 1, null, List.of(), SCAN),
        new NewTask(7, 0, "", List.of(), SCAN),
        new NewTask(7, 0, null, List.of("a"), SCAN),
        new NewTask(7, 0, null, List.of(), new Sample()),
        new NewTask(7, 0, null, List.of(), new Scan(Unit.ROWS)));
  }

  @ParameterizedTest
  @MethodSource("listNewTasks")
  void newDeclarationIsNeverDroppedSilently(NewTask task) {
    assertThat(NEW_CODEC.decode(NEW_CODEC.encode(task, NEW_LEVEL), NEW_LEVEL)).isEqualTo(task);
    assertThatThrownBy(() -> NEW_CODEC.encode(task, OLD_LEVEL))
        .isInstanceOf(FeatureLevelException.class)
        .hasMessageContaining("needs feature level 200");
    assertThatThrownBy(() -> OLD_CODEC.decode(NEW_CODEC.encode(task)))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("has feature level 200");
  }
}
