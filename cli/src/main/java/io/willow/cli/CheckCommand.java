package io.willow.cli;

import static java.util.Objects.requireNonNullElse;

import io.willow.api.CheckReport;
import io.willow.api.CheckReport.FileResult;
import io.willow.api.CheckReport.State;
import io.willow.api.CheckRequest;
import io.willow.api.Json;
import io.willow.api.RunRequest.JobSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description =
        "Report which jobs would run, and what blocks the rest. Runs and changes nothing.",
    exitCodeOnExecutionException = 2,
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {"0:Every file is ready.", "1:A file is blocked.", "2:The check failed."})
final class CheckCommand implements Callable<Integer> {
  @Mixin ClusterOption cluster = new ClusterOption();
  @Mixin SubstitutionOptions substitutions = new SubstitutionOptions();
  @Mixin JsonOption output = new JsonOption();

  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description = "A job file, or a directory of .sql and .hql files.")
  List<Path> paths = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    SqlFiles.Listing listing = SqlFiles.listFiles(paths);
    listing.formatWarnings().forEach(System.err::println);
    List<JobSource> jobs = new ArrayList<>();
    List<FileResult> unreadableFiles = new ArrayList<>();
    for (SqlFiles.JobFile file : listing.jobs()) {
      try {
        jobs.add(file.readSource());
      } catch (IOException failure) {
        unreadableFiles.add(
            new FileResult(
                file.name(),
                State.BLOCKED,
                WillowCommand.describeFailure(failure),
                "The file cannot be read as UTF-8 text",
                null));
      }
    }
    List<FileResult> files =
        new ArrayList<>(
            cluster
                .createClient()
                .checkJobs(
                    new CheckRequest(jobs, substitutions.parameters, substitutions.variables))
                .files());
    files.addAll(unreadableFiles);
    CheckReport report = CheckReport.summarizeFiles(files);
    output.printValue(report, CheckCommand::printReport);
    return report.readyCount() == files.size() ? 0 : 1;
  }

  /** The counts come last, where a terminal still shows them after thousands of files. */
  private static void printReport(CheckReport report) {
    TextTable files = new TextTable("STATE", "FILE", "REASON");
    for (FileResult file : report.files()) {
      files.addRow(
          Json.formatEnum(file.state()),
          file.name(),
          file.blockedBy() == null
              ? requireNonNullElse(file.error(), "")
              : "Depends on " + file.blockedBy());
    }
    System.out.println(files.render());
    if (!report.blockers().isEmpty()) {
      TextTable blockers = new TextTable("BLOCKED", "SKIPPED", "CAUSE");
      report
          .blockers()
          .forEach(
              blocker ->
                  blockers.addRow(blocker.blockedCount(), blocker.skippedCount(), blocker.cause()));
      System.out.println(blockers.render());
    }
    System.out.printf(
        "%d of %d files are ready, %d blocked, %d skipped%n",
        report.readyCount(), report.files().size(), report.blockedCount(), report.skippedCount());
  }
}
