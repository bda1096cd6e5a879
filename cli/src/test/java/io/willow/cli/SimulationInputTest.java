package io.willow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.scheduler.simulation.JobModel;
import io.willow.scheduler.simulation.StageModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulationInputTest {
  /** The fields that release 0.1.0 wrote, which include no {@code usage}. */
  private static final String STAGES =
      """
      [{"id": 0, "plan": "Output hash [0]\\n  Scan events", "input_stage_ids": [],
        "finished_task_count": 2, "cpu_seconds": 2, "output_bytes": 8000},
       {"id": 1, "plan": "Output table [a]\\n  Exchange", "input_stage_ids": [0],
        "finished_task_count": 4, "cpu_seconds": 1, "output_bytes": 100}]
      """;

  @Test
  void readsStagesOfTheFirstReleaseAndLinksJobsByTable(@TempDir Path directory) throws IOException {
    String report =
        "{jobs: [{name: a, stages: %s}, {name: failed}, {name: b, inputs: [a, events], stages:"
            + " %s}]}";
    List<JobModel> jobs =
        SimulationInput.readJobs(
            Files.writeString(directory.resolve("report.json"), report.replace("%s", STAGES)));
    assertThat(jobs)
        .extracting(JobModel::predecessorIndexes)
        .containsExactly(List.of(), List.of(0));
    assertThat(jobs.getFirst().stages())
        .extracting(StageModel::source)
        .containsExactly(StageModel.Source.SCAN, StageModel.Source.PARTITIONS);
    assertThat(jobs.getFirst().stages().getLast().meanInputBytes()).isEqualTo(2_000);
  }

  @Test
  void namesAFileThatIsNoReport(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("jobs.sql"), "SELECT 1");
    assertThatThrownBy(() -> SimulationInput.readJobs(file))
        .hasMessageContaining("jobs.sql is not a run report");
  }
}
