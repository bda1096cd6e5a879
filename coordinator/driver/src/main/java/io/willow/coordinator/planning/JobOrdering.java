package io.willow.coordinator.planning;

import io.willow.coordinator.dependency.DependencyGraph;
import io.willow.coordinator.planning.RunParser.ParsedFile;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LockPool;
import io.willow.coordinator.state.RetrySelection;
import io.willow.coordinator.state.TableDefinition;
import io.willow.spi.TableRecord;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.StatementSummary;
import io.willow.sql.TargetFiles;
import io.willow.sql.script.Script;
import io.willow.sql.script.ScriptTargets;
import io.willow.sql.statement.SqlPlanner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Puts the statements of a run in a serial order that follows their table names and locations.
 *
 * <p>The writers of a table keep their listed order, and a reader keeps its position among them. A
 * reader listed before all of them runs after them instead, because files are listed by name and
 * not by dependency. That does not apply to a final DROP or to a writer from the reader's own file.
 * An initial DROP DATABASE of another file does not count as a writer. The statements of one file
 * run one after another. {@link LocationOrdering} applies these rules to the files behind the
 * names.
 */
public final class JobOrdering {
  /** The assumed ratio of a table's decoded size to its stored size. */
  private static final int DECODED_SIZE_FACTOR = 3;

  private final List<JobNode> orderedNodes;

  /** Also has the joins. */
  private final List<JobNode> orderedVertices;

  private final Map<String, List<String>> earlierViewInputs;

  /**
   * {@code definitionLoader} returns what earlier runs have put behind the given names. {@code
   * committedFinder} returns the indexes of the jobs that earlier attempts have committed.
   */
  public JobOrdering(
      ParsedRun run,
      Function<List<String>, NameDefinitions> definitionLoader,
      Function<List<JobSpec>, BitSet> committedFinder) {
    this(run, definitionLoader, committedFinder, /* addsHiddenWriters= */ true);
  }

  /**
   * A file whose target is a variable without a value may write any table. A run must assume that,
   * but in a check it would hide the results of all other files.
   */
  public static JobOrdering orderForCheck(
      SplitRun run, Function<List<String>, NameDefinitions> definitionLoader) {
    return new JobOrdering(
        ParsedRun.parseRun(run),
        definitionLoader,
        _ -> new BitSet(),
        /* addsHiddenWriters= */ false);
  }

  private JobOrdering(
      ParsedRun run,
      Function<List<String>, NameDefinitions> definitionLoader,
      Function<List<JobSpec>, BitSet> committedFinder,
      boolean addsHiddenWriters) {
    List<ParsedFile> files = run.files;
    Set<String> usedNames = new TreeSet<>();
    files.stream()
        .flatMap(file -> file.nodes().stream())
        .forEach(
            node -> {
              usedNames.addAll(node.summary.inputs());
              usedNames.addAll(node.listTargets());
            });
    NameDefinitions definitions =
        definitionLoader.apply(
            Stream.concat(
                    usedNames.stream(),
                    files.stream()
                        .flatMap(file -> file.inferredTargets().stream())
                        .map(ScriptTargets.Target::name))
                .toList());
    resolveImpliedInputs(files, definitions);
    earlierViewInputs = definitions.copyViewInputs();
    Set<String> reachedNames = Catalog.expandViews(usedNames, earlierViewInputs);
    List<JobNode> nodes = new ArrayList<>();
    for (ParsedFile file : files) {
      if (addsHiddenWriters) {
        RunParser.addHiddenWriters(file, reachedNames, definitions);
      }
      for (JobNode node : file.nodes()) {
        node.index = nodes.size();
        node.keepsSubdirectories =
            node.summary.overwrite() != null
                && definitions.findStoredTable(node.name) instanceof TableDefinition table
                && table.findRecord() instanceof TableRecord record
                && definitions.keepsSubdirectories(record);
        node.mayOverwriteDynamically =
            node.summary.overwrite() instanceof StatementSummary.Overwrite overwrite
                && OverwriteModes.mayBeDynamic(overwrite, definitions.findStoredTable(node.name));
        nodes.add(node);
      }
    }
    findDatabaseCreators(nodes, definitions);
    List<JobSpec> listedJobs = nodes.stream().map(JobNode::createSpec).toList();
    committedFinder.apply(listedJobs).stream()
        .forEach(index -> nodes.get(index).isCommitted = true);
    orderByName(nodes, definitions.copyDefinitions());
    PartitionLocks partitionLocks = definitions.getPartitionLocks();
    if (partitionLocks.loadRequestedScopes()) {
      // The first pass completes the write locks, which select the read locks of the second.
      orderByName(nodes, definitions.copyDefinitions());
      partitionLocks.addWriteLocks(nodes.stream().flatMap(node -> node.locationLocks.stream()));
      orderByName(nodes, definitions.copyDefinitions());
    }
    // Readers listed after a hidden writer stay in place, so earlier ones that pass them can close
    // a cycle.
    if (nodes.stream().anyMatch(node -> node.isHiddenWriter)
        && nodes.stream().anyMatch(node -> !node.statement.equals(node.listedStatement))) {
      nodes.forEach(node -> node.stopsAtHiddenWriter = true);
      orderByName(nodes, definitions.copyDefinitions());
    }
    if (orderInsertClauses(files, run.parameters)) {
      resolveImpliedInputs(files, definitions);
      nodes.sort(Comparator.comparingInt(node -> node.index));
      orderByName(nodes, definitions.copyDefinitions());
    }
    // Only an order gives the jobs their locations, and those can revoke a reader's move.
    if (LocationOrdering.markWrittenInputs(nodes)) {

      orderByName(nodes, definitions);
    }
    orderedVertices =
        DependencyGraph.sortTopologically(
            LocationOrdering.addLocationEdges(nodes), JobOrdering::failCycle);
    orderedNodes = orderedVertices.stream().filter(vertex -> !vertex.isJoin).toList();
  }

  /**
   * A metastore refuses a table without a database, so its writers follow the first CREATE
   * DATABASE, unless their own file has one. A later one counts only at the start of its file,
   * where it cannot close a cycle.
   */
  private static void findDatabaseCreators(List<JobNode> nodes, NameDefinitions definitions) {
    Map<String, List<JobNode>> creatorsByTarget =
        nodes.stream()
            .filter(node -> DatabaseTargets.isCreateTarget(node.name))
            .collect(Collectors.groupingBy(node -> node.name));
    for (JobNode node : nodes) {
      if (definitions.lacksDatabase(node.name)
          && creatorsByTarget.get(DatabaseTargets.findCreateTarget(node.name))
              instanceof List<JobNode> creators
          && creators.stream().noneMatch(creator -> creator.file.key().equals(node.file.key()))) {
        JobNode first = creators.getFirst();
        if (first.index < node.index
            || !nodes.get(first.index - 1).file.key().equals(first.file.key())) {
          node.databaseCreator = first;
        }
      }
    }
  }

  /** Returns whether any multi-insert has changed. Its jobs must have their locks. */
  private static boolean orderInsertClauses(
      List<ParsedFile> files, Map<String, String> parameters) {
    boolean hasChanged = false;
    for (ParsedFile file : files) {
      List<Script.Job> jobs = file.nodes().getFirst().file.jobs();
      for (int start = 0; start < jobs.size(); start += jobs.get(start).getBranchCount()) {
        int end = start + jobs.get(start).getBranchCount();
        hasChanged |=
            end > start + 1
                && orderInsertClauses(
                    file.nodes().subList(start, end), jobs.subList(start, end), parameters);
      }
    }
    return hasChanged;
  }

  private static boolean orderInsertClauses(
      List<JobNode> nodes, List<Script.Job> jobs, Map<String, String> parameters) {
    int firstIndex = nodes.getFirst().index;
    List<JobNode> invalidNodes =
        nodes.stream().filter(node -> node.listedStatement instanceof JobSpec.Invalid).toList();
    BranchOrder order =
        BranchOrder.orderBranches(
            nodes.stream()
                .map(
                    node ->
                        new JobSpec(
                            node.name,
                            node.statement,
                            node.summary.target(),
                            node.reachedInputs,
                            0,
                            new JobSpec.Locks(
                                node.readScopes,
                                node.summary.writeScope(),
                                null,
                                node.locationLocks)))
                .toList(),
            Stream.concat(nodes.stream().filter(node -> node.isCommitted), invalidNodes.stream())
                .map(node -> node.index - firstIndex)
                .distinct()
                .toList());
    boolean hasChanged = false;
    for (int position = 0; position < nodes.size(); position++) {
      JobNode node = nodes.get(order.indexes().get(position));
      if (node.index == firstIndex + position && position != order.checkPosition()) {
        continue;
      }
      hasChanged = true;
      node.index = firstIndex + position;
      if (invalidNodes.isEmpty()) {
        String sql = order.formatJob(jobs, position);
        node.listedStatement = new JobSpec.Sql(sql);
        node.summary =
            PlanningHeap.SHARED.callWithinBudget(
                sql, () -> SqlPlanner.summarizeStatement(sql, parameters));
      }
    }
    return hasChanged;
  }

  /** Replaces the edges by those of files and table names, and derives the location locks. */
  private void orderByName(List<JobNode> nodes, NameDefinitions definitions) {
    JobNode previous = null;
    for (JobNode node : nodes) {
      node.statement = node.listedStatement;
      node.predecessors.clear();
      node.successors.clear();
      if (previous != null && previous.file.key().equals(node.file.key())) {
        previous.addSuccessor(node);
      }
      // The hidden writers of a file have no order among themselves.
      previous = node.isHiddenWriter ? previous : node;
    }
    for (JobNode node : nodes) {
      if (node.databaseCreator != null) {
        node.databaseCreator.addSuccessor(node);
      }
    }
    NameOrdering.addEdges(nodes, earlierViewInputs, definitions);
    long lockBytes = 0;
    // Any order that keeps the edges so far gives each job the same definitions.
    for (JobNode node : DependencyGraph.sortTopologically(nodes, JobOrdering::failCycle)) {
      // A job on a cycle keeps its read locks, because they may show that the cycle is false.
      JobSpec job = node.createSpec(node.summary.inputs());
      TargetFiles files = node.summary.targetFiles();
      JobSpec locked =
          definitions.deriveLocks(
              job, files, node.mayWriteRelocatedPartition(), node.summary.keepsRows());
      lockBytes += LockPool.estimateQueueBytes(locked);
      JobLockLimit.checkRunFits(lockBytes);
      node.coveringLocks = definitions.createCoveringLocks(locked);
      if (!node.isCommitted) {
        definitions.applyDefinitions(job, files);
      }
      node.locationLocks = locked.locks().locations();
      node.reachedInputs = locked.inputs();
      node.readScopes = locked.locks().readScopes();
      node.viewInputs.forEach(definitions::defineView);
      node.successors.forEach(successor -> successor.predecessors.add(node));
    }
  }

  /** A reader of the table {@code sales.history} does not depend on a table {@code sales}. */
  private static void resolveImpliedInputs(List<ParsedFile> files, NameDefinitions definitions) {
    List<JobNode> nodes = files.stream().flatMap(file -> file.nodes().stream()).toList();
    Set<String> writtenNames = new HashSet<>();
    nodes.forEach(node -> writtenNames.addAll(node.listTargets()));
    for (JobNode node : nodes) {
      node.summary =
          node.summary.resolveImpliedInputs(
              name -> writtenNames.contains(name) || definitions.isStored(name));
    }
  }

  private static void failCycle(List<JobNode> cycle) {
    String error =
        "Dependency cycle: "
            + cycle.stream()
                .limit(20)
                .map(member -> member.getName() + " needs ")
                .collect(Collectors.joining())
            + (cycle.size() > 20 ? "..." : cycle.getFirst().getName());
    for (JobNode member : cycle) {
      if (member.statement instanceof JobSpec.Sql sql) {
        member.statement = new JobSpec.Invalid(sql.text(), error);
      } else if (member.statement instanceof JobSpec.StoredSql) {
        member.statement = new JobSpec.Invalid("", error);
      }
    }
  }

  public static JobSpec.Locks createLocks(StatementSummary summary) {
    return new JobSpec.Locks(
        summary.readScopes(),
        summary.writeScope(),
        summary.newName(),
        List.of(),
        summary.keepsRows(),
        summary.ordering());
  }

  /** Returns the names whose size {@link #createSpecs} asks for. */
  public List<String> listInputs() {
    return orderedNodes.stream()
        .flatMap(node -> node.summary.inputs().stream())
        .distinct()
        .toList();
  }

  /** Returns the ordered jobs. A table that the run creates is assumed as large as its inputs. */
  public List<JobSpec> createSpecs(ToLongFunction<String> storedTableBytes) {
    Map<String, Long> createdTableBytes = new HashMap<>();
    for (JobNode node : orderedNodes) {
      node.inputBytes =
          node.summary.inputs().stream()
              .mapToLong(
                  input ->
                      createdTableBytes.getOrDefault(
                          input, DECODED_SIZE_FACTOR * storedTableBytes.applyAsLong(input)))
              .max()
              .orElse(0);
      createdTableBytes.put(node.getName(), node.inputBytes);
    }
    for (JobNode node : orderedVertices.reversed()) {
      node.downstreamBytes =
          node.successors.stream()
              .mapToLong(
                  successor ->
                      (successor.isJoin ? 0 : 1 + successor.inputBytes) + successor.downstreamBytes)
              .max()
              .orElse(0);
    }
    // A job must lock the tables behind its views as they are defined at its position in the order.
    Map<String, List<String>> viewInputs = new HashMap<>(earlierViewInputs);
    List<JobSpec> specs = new ArrayList<>();
    for (JobNode node : orderedNodes) {
      specs.add(node.createSpec().expandViews(name -> viewInputs.getOrDefault(name, List.of())));
      viewInputs.putAll(node.viewInputs);
    }
    return RetrySelection.linkPredecessors(specs);
  }
}
