package io.willow.coordinator.planning;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.state.Job;
import io.willow.coordinator.state.JobSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanningCrashesTest {
  @TempDir Path directory;

  /** Job 2 exhausts the heap. With the argument "true", job 1 is being planned at that time. */
  static final class CrashingPlanner {
    public static void main(String[] arguments) throws IOException {
      PlanningCrashes crashes = new PlanningCrashes(Path.of("."));
      Runnable planLargeJob = () -> crashes.callPlanner(createJob(2), () -> new long[1 << 28]);
      if (Boolean.parseBoolean(arguments[0])) {
        crashes.callPlanner(createJob(1), () -> CompletableFuture.runAsync(planLargeJob).join());
      } else {
        System.out.println(crashes.callPlanner(createJob(1), () -> "planned job 1"));
        planLargeJob.run();
      }
    }
  }

  @Test
  void onlyTheJobThatCrashesTheProcessAloneFails() throws IOException {
    assertThat(runPlanner(/* isConcurrent= */ true)).contains("OutOfMemory");
    assertThat(runPlanner(/* isConcurrent= */ false)).contains("planned job 1", "OutOfMemory");
    for (int restart = 0; restart < 2; restart++) {
      assertThat(runPlanner(/* isConcurrent= */ false))
          .contains("planned job 1", "crashed a coordinator twice")
          .doesNotContain("OutOfMemory");
    }
  }

  private String runPlanner(boolean isConcurrent) throws IOException {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx64m",
                "-XX:+CrashOnOutOfMemoryError",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=crash.log",
                "-cp",
                System.getProperty("java.class.path"),
                CrashingPlanner.class.getName(),
                Boolean.toString(isConcurrent))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  private static Job createJob(long id) {
    return new Job(
        id, "run", new JobSpec("job", new JobSpec.Sql(""), null, List.of(), 0), null, null, 7, 0);
  }
}
