package io.willow.coordinator.planning;

import io.willow.coordinator.dependency.DependencyGraph;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.TextHash;
import io.willow.spi.RowScope;
import io.willow.sql.StatementSummary;
import io.willow.sql.parser.StatementTokens;
import io.willow.sql.script.Script;
import io.willow.sql.session.CacheOwner;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A job of a run while the run is ordered. */
final class JobNode extends DependencyGraph.Vertex<JobNode> {

  /**
   * {@code key} is unique in the run, even if {@code name} is not. After parsing, only a file with
   * a multi-insert keeps {@code sql} and {@code jobs}.
   */
  record SourceFile(String name, String key, String sql, List<Script.Job> jobs) {}

  SourceFile file;
  final String name;
  final long statementHash;

  StatementSummary summary;

  JobSpec.Statement statement;

  /** Unlike {@link #statement}, stays valid if the job is on a cycle. */
  JobSpec.Statement listedStatement;

  long inputBytes;
  long downstreamBytes;
  List<LocationLock> locationLocks = List.of();

  /** See {@link PartitionLocks.Selection}. */
  List<LocationLock> coveringLocks = List.of();

  /** The inputs, with those behind their views. */
  List<String> reachedInputs = List.of();

  /** Unlike the summary, omits the tables that the job also reads through a view. */
  Map<String, RowScope> readScopes = Map.of();

  /** The inputs that each of the job's targets has as a view afterwards. */
  Map<String, List<String>> viewInputs = Map.of();

  /** An earlier attempt has committed the job, so the loaded definitions include its changes. */
  boolean isCommitted;

  /**
   * See {@link RunParser#addHiddenWriters}. Such a job never writes, so no reader must precede it.
   */
  boolean isHiddenWriter;

  /** As a reader, the job moves no further than behind a hidden writer, and so is skipped. */
  boolean stopsAtHiddenWriter;

  boolean mayOverwriteDynamically;
  boolean keepsSubdirectories;

  /** The inputs whose files have a writer, under any name, before the job or in its file. */
  final Set<String> writtenInputs = new HashSet<>();

  /** The {@link #writtenInputs} among whose writers by name the job keeps its position. */
  final Set<String> fixedInputs = new HashSet<>();

  /** Sequences of writers of the job's input, which it follows as far as no cycle arises. */
  final List<NavigableMap<Integer, JobNode>> optionalWriters = new ArrayList<>();

  /**
   * Likewise, with a lower priority: these jobs may only create the job's directory, or change
   * grants.
   */
  final List<NavigableMap<Integer, JobNode>> unrelatedWriters = new ArrayList<>();

  /** Later writers, all of which the job must follow. */
  final List<JoinChains> requiredJoins = new ArrayList<>();

  /** Like {@link #optionalWriters}, for writers that are not ordered among themselves. */
  final List<JoinChains> optionalJoins = new ArrayList<>();

  /** Likewise for {@link #unrelatedWriters}, each with the index before which they count. */
  final Map<JoinChains, Integer> unrelatedJoinEnds = new LinkedHashMap<>();

  /** The inputs whose first writer is in a later file and is no INSERT, so it may create them. */
  final Set<String> redefinedInputs = new HashSet<>();

  /** The job of another file that creates the external database of this job's target. */
  @Nullable JobNode databaseCreator;

  JobNode(
      SourceFile file, String queryName, JobSpec.Statement statement, StatementSummary summary) {
    this.file = file;
    this.statement = statement;
    listedStatement = statement;
    this.summary = summary;
    name =
        CacheOwner.isCacheTable(summary.target())
            ? queryName
            : Objects.requireNonNullElse(summary.target(), queryName);
    statementHash =
        statement instanceof JobSpec.Sql(String text)
            ? TextHash.computeHash(StatementTokens.normalizeScript(text))
            : 0;
  }

  JobNode createJoin(int joinIndex) {
    JobNode join = new JobNode(file, name, new JobSpec.Invalid("", ""), summary);
    join.index = joinIndex;
    join.isJoin = true;
    return join;
  }

  String getName() {
    return name;
  }

  RowScope getReadScope(String input) {
    return readScopes.getOrDefault(input, RowScope.ALL);
  }

  /** Only an INSERT with a constant for each partition column writes a partition's own location. */
  boolean mayWriteRelocatedPartition() {
    return !(summary.overwrite() instanceof StatementSummary.Overwrite overwrite)
        || (overwrite.constantCount() > 0 && !overwrite.hasDynamicColumns());
  }

  List<String> listTargets() {
    return Stream.of(summary.target(), summary.newName())
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  JobSpec createSpec() {
    return createSpec(statement instanceof JobSpec.Invalid ? List.of() : summary.inputs());
  }

  JobSpec createSpec(List<String> inputs) {
    return new JobSpec(
        name,
        statement,
        summary.target(),
        databaseCreator == null || statement instanceof JobSpec.Invalid
            ? inputs
            : Stream.concat(inputs.stream(), Stream.of(databaseCreator.name)).toList(),
        downstreamBytes,
        new JobSpec.Locks(
            summary.readScopes(),
            summary.writeScope(),
            summary.newName(),
            Stream.concat(locationLocks.stream(), coveringLocks.stream()).toList(),
            summary.keepsRows() || mayOverwriteDynamically,
            summary.ordering()),
        new JobSpec.Origin(file.key(), statementHash, 0));
  }

  @Override
  protected JobNode getSelf() {
    return this;
  }
}
