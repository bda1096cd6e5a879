package io.willow.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.plan.node.PlanNode;
import io.willow.plan.node.Stage;
import io.willow.plan.node.StageOutput;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeepStageTest {
  @Test
  void findingNodesNeedsNoStackPerLevel() {
    PlanNode root = new PlanNode.Values(List.of(), List.of());
    for (int level = 0; level < 100_000; level++) {
      root = new PlanNode.Limit(root, level, 0);
    }
    List<PlanNode.Limit> limits =
        new Stage(0, root, new StageOutput.Single()).findNodes(PlanNode.Limit.class);

    assertThat(limits.size()).isEqualTo(100_000);
    assertThat(limits.getLast().limit()).isZero();
  }
}
