package io.willow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.scheduler.AdaptiveSlicing.Divisibility;
import io.willow.scheduler.simulation.CostModel;
import io.willow.scheduler.simulation.ExchangeModel;
import io.willow.scheduler.simulation.JobModel;
import io.willow.scheduler.simulation.StageModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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

  private final List<String> warnings = new ArrayList<>();

  @Test
  void warnsOfJobsWithoutStagesAndOfARunThatSpilled(@TempDir Path directory) throws IOException {
    String report =
        "{spilled_bytes: 1, jobs: [{stages: %s}, {name: expired, started_task_count: 6}]}"
            .formatted(STAGES);
    SimulationInput.readJobs(
        Files.writeString(directory.resolve("report.json"), report), warnings::add);
    assertThat(warnings).hasSize(2);
    assertThat(warnings.getFirst()).startsWith("1 of 2 jobs are left out");
    assertThat(warnings.getLast()).contains("spilled");
  }

  @Test
  void readsStagesOfTheFirstReleaseAndLinksJobsByTable(@TempDir Path directory) throws IOException {
    String report =
        "{jobs: [{name: a, stages: %s}, {name: failed}, {name: b, inputs: [a, events], stages:"
            + " %s}]}";
    List<JobModel> jobs =
        SimulationInput.readJobs(
            Files.writeString(directory.resolve("report.json"), report.replace("%s", STAGES)),
            warnings::add);
    assertThat(jobs)
        .extracting(JobModel::predecessorIndexes)
        .containsExactly(List.of(), List.of(0));
    assertThat(jobs.getFirst().stages().getFirst().scanBytes()).isPositive();
    StageModel reduce = jobs.getFirst().stages().getLast();
    assertThat(reduce.exchanges())
        .containsExactly(new ExchangeModel.Shuffle(0, 8_000, 0, Divisibility.NONE));
    assertThat(reduce.meanTask().inputBytes()).isEqualTo(2_000);
  }

  @Test
  void findsAHotKeyThatEnlargedNoTask(@TempDir Path directory) throws IOException {
    String report =
        """
        {"jobs": [{"name": "a", "stages": [
          {"id": 3, "plan": "Output hash", "input_stage_ids": [], "finished_task_count": 2,
           "output_bytes": 8000,
           "usage": {"input_bytes": 9000, "scan_bytes": 9000, "mean_memory_bytes": [1, 1, 1, 1],
                     "median_partition_bytes": 450, "max_partition_bytes": 1250, "exchange_kinds": []}},
          {"id": 5, "plan": "Output table", "input_stage_ids": [3], "finished_task_count": 4,
           "usage": {"input_bytes": 8000, "max_task_input_bytes": 2000,
                     "mean_memory_bytes": [1, 1, 1, 1], "exchange_kinds": ["PROBE"]}}]}]}
        """;
    List<JobModel> jobs =
        SimulationInput.readJobs(
            Files.writeString(directory.resolve("report.json"), report), warnings::add);
    assertThat(warnings).isEmpty();
    assertThat(jobs.getFirst().stages().getLast().exchanges())
        .containsExactly(new ExchangeModel.Shuffle(0, 8_000, 800, Divisibility.PROBE));
  }

  @Test
  void omittedCostsKeepTheirDefaultsAndUnknownOnesAreRefused() {
    assertThat(SimulateCommand.parseCosts("{}")).isEqualTo(CostModel.DEFAULT);
    assertThat(SimulateCommand.parseCosts("{task_nanos: 7}").taskNanos()).isEqualTo(7);
    assertThatThrownBy(() -> SimulateCommand.parseCosts("{task_millis: 7}"))
        .hasMessageContainingAll("task_millis", "task_nanos");
  }

  @Test
  void refusesAWorkerWithoutCores(@TempDir Path directory) throws IOException {
    SimulateCommand command = new SimulateCommand();
    command.reportFile =
        Files.writeString(
            directory.resolve("report.json"), "{jobs: [{stages: %s}]}".formatted(STAGES));
    command.cores = 0;
    assertThatThrownBy(command::call).hasMessageContaining("--worker-cores");
  }

  @Test
  void namesAFileThatIsNoReport(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("jobs.sql"), "SELECT 1");
    assertThatThrownBy(() -> SimulationInput.readJobs(file, warnings::add))
        .hasMessageContaining("jobs.sql is not a run report");
  }
}
