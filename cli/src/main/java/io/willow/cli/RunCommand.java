package io.willow.cli;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.willow.api.ApiException;
import io.willow.api.CoordinatorApi;
import io.willow.api.JobDetail;
import io.willow.api.JobState;
import io.willow.api.Json;
import io.willow.api.QueueStatus;
import io.willow.api.RunReport;
import io.willow.api.RunRequest;
import io.willow.client.WillowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    description = "Run jobs in dependency order and wait. Exits 0 only if every job committed.")
final class RunCommand implements Callable<Integer> {
  /** Long enough to outlast a restart of all coordinators. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(10);

  /** Each request waits for a log entry, which concurrent ones share. */
  private static final int CONCURRENT_DETAIL_REQUESTS = 16;

  @Mixin ClusterOption cluster = new ClusterOption();

  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description = "A job file, or a directory of .sql and .hql files.")
  List<Path> paths = new ArrayList<>();

  @Option(
      names = "--max-jobs",
      paramLabel = "N",
      description = "Most jobs that run at once. Default: admission control decides.")
  int maxJobs;

  @Option(names = "--priority", paramLabel = "N", description = "Higher runs first. Default: 0.")
  int priority;

  @Mixin SubstitutionOptions substitutions = new SubstitutionOptions();

  @Option(
      names = "--id",
      paramLabel = "KEY",
      description = "Idempotency key: repeating the command with it waits for the same run.")
  @Nullable String chosenId;

  @Option(
      names = "--retry-failed",
      description = "With --id: run again only the jobs of that run that did not commit.")
  boolean retriesFailed;

  @Option(
      names = "--queue",
      paramLabel = "NAME",
      description = "The queue whose share of the cluster the run uses. Default: default.")
  String queue = QueueStatus.DEFAULT_NAME;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      description =
          "Cancel the jobs that are unfinished at this time: 06:00, 2027-03-01T06:00[Z], or a duration.")
  @Nullable String deadline;

  @Option(
      names = "--job-timeout",
      paramLabel = "DURATION",
      description = "Cancel a job this long after its admission, such as 90s or 1h30m.")
  @Nullable String jobTimeout;

  @Option(names = "--report", paramLabel = "FILE", description = "Write a JSON report.")
  @Nullable Path reportFile;

  @Option(
      names = "--report-stages",
      description = "Add each job's stages to the report, for 'simulate'.")
  boolean reportsStages;

  @Override
  public Integer call() throws IOException {
    if (maxJobs < 0) {
      throw new IllegalArgumentException("--max-jobs must not be negative, got " + maxJobs);
    }
    if (reportFile != null) {
      Files.createDirectories(reportFile.toAbsolutePath().getParent());
    }
    if (retriesFailed && chosenId == null) {
      throw new IllegalArgumentException("--retry-failed needs the --id of the run");
    }
    String runId = chosenId == null ? UUID.randomUUID().toString() : chosenId;
    RunRequest request =
        new RunRequest(
            runId,
            SqlFiles.readJobs(paths),
            maxJobs,
            priority,
            substitutions.parameters,
            queue,
            deadline == null
                ? 0
                : TimeArguments.parseDeadline(deadline, ZonedDateTime.now(ZoneId.systemDefault()))
                    .toEpochMilli(),
            jobTimeout == null ? 0 : TimeArguments.parseDuration(jobTimeout).toMillis(),
            retriesFailed,
            substitutions.variables);
    WillowClient client = cluster.createClient(RETRY_TIMEOUT);
    WillowClient submissionClient = cluster.createClient(Duration.ofMinutes(1));
    if (retriesFailed) {
      awaitCurrentAttempt(submissionClient, runId);
    }
    System.err.printf("Submitting %d jobs as run %s%n", request.jobs().size(), runId);
    submissionClient.submitRun(request);
    // A coordinator keeps the stages of recent jobs only, so they are read as each job ends.
    Map<String, CompletableFuture<JobDetail>> details = new HashMap<>();
    ExecutorService executor =
        Executors.newFixedThreadPool(
            CONCURRENT_DETAIL_REQUESTS, Thread.ofPlatform().daemon().factory());
    RunReport report =
        RunProgress.awaitRun(
            client,
            runId,
            job -> {
              if (reportsStages) {
                details.put(
                    job.id(),
                    CompletableFuture.supplyAsync(() -> client.getJob(job.id()), executor));
              }
            });
    executor.shutdown();
    if (reportFile != null) {
      JsonObject json = Json.GSON.toJsonTree(report).getAsJsonObject();
      if (reportsStages) {
        for (JsonElement job : json.getAsJsonArray("jobs")) {
          JobDetail detail =
              joinDetail(
                  requireNonNull(details.get(job.getAsJsonObject().get("id").getAsString())));
          job.getAsJsonObject().add("inputs", Json.GSON.toJsonTree(detail.inputs()));
          job.getAsJsonObject().add("outputs", Json.GSON.toJsonTree(detail.outputs()));
          job.getAsJsonObject().add("stages", Json.GSON.toJsonTree(detail.stages()));
        }
      }
      Files.writeString(
          reportFile, Json.GSON.newBuilder().setPrettyPrinting().create().toJson(json) + "\n");
    }
    return RunProgress.countJobs(report, JobState.COMMITTED) == report.jobs().size() ? 0 : 1;
  }

  private static JobDetail joinDetail(CompletableFuture<JobDetail> detail) {
    try {
      return detail.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Only a finished run can be retried. An unknown id is submitted as a new run. */
  private static void awaitCurrentAttempt(CoordinatorApi client, String runId) {
    try {
      if (!client.getRun(runId, 0).finished()) {
        System.err.printf("Waiting for run %s to finish%n", runId);
        RunProgress.awaitRun(client, runId, _ -> {});
      }
    } catch (ApiException e) {
      if (e.getKind() != ApiException.Kind.NOT_FOUND) {
        throw e;
      }
    }
  }
}
