package io.willow.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.columnar.DataType;
import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryManager;
import io.willow.memory.SpillDiskFullException;
import io.willow.memory.TaskSpec;
import io.willow.plan.expression.Expression;
import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import io.willow.rpc.codec.RecordCodec;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordStoreTest {
  private static final int PLAN_BYTES = 1 << 20;

  @AutoClose private MemoryManager memory;
  private RecordStore store;

  @BeforeEach
  void createStore(@TempDir Path directory) {
    memory =
        MemoryManager.create(
            MemoryConfig.builder(8 * PLAN_BYTES, directory)
                .cores(1)
                .spillBudgetBytes(16 * PLAN_BYTES)
                .build());
    store = new RecordStore(memory, 2 * PLAN_BYTES);
  }

  private static Stage createStage(int id) {
    Expression.Literal text = new Expression.Literal(id + "x".repeat(PLAN_BYTES), DataType.VARCHAR);
    return new Stage(
        id,
        new PlanNode.Values(List.of(DataType.VARCHAR), List.of(List.of(text))),
        new StageOutput.Result());
  }

  private List<RecordStore.Entry<Stage>> addPlans(int planCount) {
    return IntStream.range(0, planCount)
        .mapToObj(id -> storeStage(store.createEntry(RecordCodec.of(Stage.class)), id))
        .toList();
  }

  private static RecordStore.Entry<Stage> storeStage(RecordStore.Entry<Stage> plan, int id) {
    plan.storeContent(RecordCodec.of(Stage.class).encode(createStage(id)));
    return plan;
  }

  @Test
  void plansBeyondTheHeapBudgetSpill() {
    List<RecordStore.Entry<Stage>> plans = addPlans(12);

    assertThat(memory.getStatistics().spill().spilledBytes()).isPositive();
    for (int id = 0; id < plans.size(); id++) {
      Stage stage =
          memory.<Stage>submit(TaskSpec.of("load", 0), plans.get(id)::loadValue).result().join();
      assertThat(stage).isEqualTo(createStage(id));
    }
    plans.forEach(RecordStore.Entry::close);
    assertThat(addPlans(1)).hasSize(1);
    assertThat(memory.getStatistics().pages().liveCount()).isZero();
  }

  @Test
  void decodedPlanIsNotRetained() {
    RecordStore.Entry<Stage> plan = addPlans(1).getFirst();
    WeakReference<Stage> decoded = new WeakReference<>(plan.loadValue());

    System.gc();

    assertThat(decoded.get()).isNull();
    assertThat(plan.loadValue()).isEqualTo(createStage(0));
  }

  @Test
  void planLostToAFullDiskCanBeStoredAgain() {
    List<RecordStore.Entry<Stage>> plans = addPlans(30);
    assertThatThrownBy(plans.get(29)::loadValue).isInstanceOf(SpillDiskFullException.class);

    plans.subList(0, 29).forEach(RecordStore.Entry::close);

    assertThat(storeStage(plans.get(29), 29).loadValue()).isEqualTo(createStage(29));
  }
}
