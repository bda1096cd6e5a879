package io.willow.coordinator.planning;

import io.willow.columnar.WillowException;
import io.willow.coordinator.planning.JobNode.SourceFile;
import io.willow.coordinator.state.JobSpec;
import io.willow.sql.StatementSummary;
import io.willow.sql.TargetFiles;
import io.willow.sql.script.Script;
import io.willow.sql.script.ScriptTargets;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.statement.SqlPlanner;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Turns the files of a run into jobs. An invalid statement becomes a job that fails. */
public final class RunParser {
  private RunParser() {}

  /** Returns the key of a file whose name is unique in its run. */
  public static String formatFileKey(String name) {
    return "'" + name + "'";
  }

  /** {@code inferredTargets} is empty if every statement is valid. */
  record ParsedFile(List<JobNode> nodes, List<ScriptTargets.Target> inferredTargets) {
    boolean hasMultiInsert() {
      return nodes.stream()
          .limit(1)
          .flatMap(node -> node.file.jobs().stream())
          .anyMatch(job -> job.getBranchCount() > 1);
    }
  }

  static ParsedFile parseScript(SourceFile file, Map<String, String> parameters) {
    List<Script.Job> jobs = file.jobs();
    List<JobNode> nodes = new ArrayList<>();
    for (Script.Job job : jobs) {
      String queryName =
          nodes.size() + 1 < jobs.size() ? file.name() + ":" + (nodes.size() + 1) : file.name();
      nodes.add(parseNode(file, queryName, job, parameters));
    }
    return new ParsedFile(
        nodes,
        nodes.stream().anyMatch(node -> node.statement instanceof JobSpec.Invalid)
            ? ScriptTargets.inferTargets(file.sql(), parameters)
            : List.of());
  }

  private static JobNode parseNode(
      SourceFile file, String queryName, Script.Job job, Map<String, String> parameters) {
    String sql = job.sql();
    try {
      StatementSummary summary = SqlPlanner.summarizeStatement(sql, parameters);
      if (summary.target() instanceof String target
          && CacheOwner.RUN.ownsTable(target)
          && !summary.isDrop()
          && !job.storesOwnCache()) {
        throw CacheOwner.createReservedNameError(target);
      }
      return new JobNode(file, queryName, new JobSpec.Sql(sql), summary);
    } catch (WillowException e) {
      JobSpec.Invalid statement = new JobSpec.Invalid(sql, String.valueOf(e.getMessage()));
      return ScriptTargets.inferTargets(sql, parameters).stream()
          .findFirst()
          .map(target -> createInvalidWriter(file, statement, target.name(), target.locations()))
          .orElseGet(() -> createInvalidWriter(file, statement, guessTarget(file), List.of()));
    }
  }

  /** A file is often named after the table that it writes. */
  private static String guessTarget(SourceFile file) {
    return file.name().substring(file.name().lastIndexOf('/') + 1).toLowerCase(Locale.ROOT);
  }

  private static JobNode createInvalidWriter(
      SourceFile file, JobSpec.Invalid statement, String target, List<String> locations) {
    return new JobNode(
        file,
        target,
        statement,
        StatementSummary.ofTables(target, List.of(), new TargetFiles(locations, true, true)));
  }

  /**
   * An unclosed quote, or a variable without a value, hides what a file writes. Adds a failed job
   * for each such table that the run may use, so that its readers are skipped.
   */
  static void addHiddenWriters(
      ParsedFile file, Set<String> reachedNames, NameDefinitions definitions) {
    for (JobNode node : List.copyOf(file.nodes())) {
      if (node.statement instanceof JobSpec.Invalid(_, String error)) {
        Set<String> written = new HashSet<>();
        file.nodes().forEach(writer -> written.addAll(writer.listTargets()));
        for (ScriptTargets.Target target : file.inferredTargets()) {
          List<String> names = target.selectNames(reachedNames);
          boolean hasFiles =
              !target.locations().isEmpty() || definitions.hasLocations(target.name());
          for (String name : names.isEmpty() && hasFiles ? List.of(target.name()) : names) {
            if (written.add(name)) {
              JobNode writer =
                  createInvalidWriter(
                      node.file, new JobSpec.Invalid("", error), name, target.locations());
              writer.isHiddenWriter = true;
              file.nodes().add(writer);
            }
          }
        }
        return;
      }
    }
  }
}
