package io.willow.coordinator.service;

import io.willow.api.ApiException;
import io.willow.api.CheckReport;
import io.willow.api.CheckReport.FileResult;
import io.willow.api.CheckReport.State;
import io.willow.api.CheckRequest;
import io.willow.api.RunRequest;
import io.willow.api.RunRequest.JobSource;
import io.willow.columnar.Schema;
import io.willow.coordinator.catalog.CatalogManager;
import io.willow.coordinator.planning.JobOrdering;
import io.willow.coordinator.planning.JobTextLimit;
import io.willow.coordinator.planning.PlannerSettings;
import io.willow.coordinator.planning.RunChecker;
import io.willow.coordinator.planning.RunParser;
import io.willow.coordinator.planning.SplitRun;
import io.willow.coordinator.request.Caller;
import io.willow.coordinator.request.EventLoopClient;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Identity;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.RunSpec;
import io.willow.coordinator.state.TableVersion;
import io.willow.coordinator.submission.DefinitionLoader;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Orders scripts as a submission does, and reports what a {@link RunChecker} finds. */
public record CheckService(
    EventLoopClient access,
    ClusterState state,
    DefinitionLoader definitions,
    CatalogManager catalogs,
    PlannerSettings settings) {
  private static final Pattern POSITION = Pattern.compile("At line \\d+, column \\d+: ");

  /** What follows the first clause is a remedy, or a list of alternatives. */
  private static final Pattern DETAILS = Pattern.compile("(?s)(\\. |; |\n).*");

  private static final Pattern PATH = Pattern.compile("(?<![\\w/])(\\w+://[^/\\s]*)?/[^\\s,'\\]]+");
  private static final String RUN_ID = "check";

  RequestVariables getVariables() {
    return new RequestVariables(catalogs.getStorage());
  }

  CheckReport checkJobs(CheckRequest request) {
    List<JobSource> sources = request.jobs();
    // The index makes each name, and so each file's key, unique.
    List<JobSource> indexedSources =
        IntStream.range(0, sources.size())
            .mapToObj(
                index ->
                    new JobSource(
                        index + "/" + sources.get(index).name(), sources.get(index).sql()))
            .toList();
    Map<String, String> parameters =
        getVariables().mergeVariables(request.variables(), request.parameters());
    Map<String, TableVersion> versions =
        access.readLatest(() -> listVersions(state.getCatalog().listTables()));
    SplitRun run =
        SplitRun.splitScripts(
            new RunRequest(RUN_ID, indexedSources, 0, 0, parameters), definitions::findNameKind);
    Map<String, RunChecker.Outcome> outcomes =
        JobTextLimit.callWithReservation(run.characterCount(), () -> checkRun(run, versions));
    Map<String, String> namesByKey = new LinkedHashMap<>();
    for (int index = 0; index < sources.size(); index++) {
      namesByKey.put(
          RunParser.formatFileKey(indexedSources.get(index).name()), sources.get(index).name());
    }
    return CheckReport.summarizeFiles(
        namesByKey.entrySet().stream()
            .map(file -> describeFile(file.getValue(), outcomes.get(file.getKey()), namesByKey))
            .toList());
  }

  /** Binds a query against the local state. */
  Schema describeQuery(Identity user, JobSpec query, Map<String, String> parameters) {
    JobSpec expanded = definitions.addQueryLocks(query);
    return access
        .callOnLoop(
            () ->
                new RunChecker(
                    catalogs,
                    settings,
                    RunSpec.createDefault(RUN_ID).withParameters(parameters).withOwner(user),
                    listVersions(
                        expanded.inputs().stream()
                            .map(state.getCatalog()::findTable)
                            .filter(Objects::nonNull)
                            .toList()),
                    state.getCatalog().listDatabases(),
                    state.getAccessState()))
        .describeQuery(expanded);
  }

  private Map<String, TableVersion> listVersions(Collection<TableVersion> tables) {
    Map<String, TableVersion> versions = new HashMap<>();
    for (TableVersion table : tables) {
      versions.put(table.name(), table);
      table
          .history()
          .forEach(
              id ->
                  versions.put(
                      TableVersion.formatHistoryKey(table.name(), id),
                      state.getCatalog().getVersion(id)));
    }
    return versions;
  }

  private Map<String, RunChecker.Outcome> checkRun(
      SplitRun run, Map<String, TableVersion> versions) {
    List<JobSpec> jobs =
        JobOrdering.orderForCheck(run, definitions::loadDefinitions).createSpecs(_ -> 0);
    RunSpec spec =
        RunSpec.createDefault(RUN_ID)
            .withParameters(run.request().parameters())
            .withOwner(Caller.getUser());
    try {
      return new RunChecker(
              catalogs,
              settings,
              spec,
              versions,
              access.callOnLoop(state.getCatalog()::listDatabases),
              access.callOnLoop(state::getAccessState))
          .checkJobs(jobs);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ApiException(ApiException.Kind.UNAVAILABLE, "The check was interrupted", e);
    }
  }

  private static FileResult describeFile(
      String name, RunChecker.@Nullable Outcome outcome, Map<String, String> namesByKey) {
    if (outcome == null) {
      return new FileResult(name, State.READY, null, null, null);
    }
    return outcome.error() instanceof String error
        ? new FileResult(name, State.BLOCKED, error, deriveCause(error), null)
        : new FileResult(name, State.SKIPPED, null, null, namesByKey.get(outcome.blockedFileKey()));
  }

  private static String deriveCause(String error) {
    String firstClause = DETAILS.matcher(POSITION.matcher(error).replaceAll("")).replaceFirst("");
    return PATH.matcher(firstClause)
        .replaceAll("$1/...")
        .replaceFirst("^Table (\\S+\\.)[^.\\s]+ (does not exist|already exists)", "Table $1* $2")
        .replaceFirst("^(Dependency cycle).*", "$1");
  }
}
