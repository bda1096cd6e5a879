package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.api.RunRequest;
import io.willow.columnar.WillowException;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.RetrySelection;
import io.willow.coordinator.state.TableDefinition;
import io.willow.coordinator.state.TextHash;
import io.willow.spi.RowScope;
import io.willow.spi.TableRecord;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.StatementSummary;
import io.willow.sql.TargetFiles;
import io.willow.sql.parser.StatementTokens;
import io.willow.sql.script.Script;
import io.willow.sql.script.ScriptTargets;
import io.willow.sql.session.CacheOwner;
import io.willow.sql.statement.SqlPlanner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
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
 * The statements of one file run one after another. {@link LocationOrdering} applies these rules to
 * the files behind the names.
 */
public final class JobOrdering {
  /** The assumed ratio of a table's decoded size to its stored size. */
  private static final int DECODED_SIZE_FACTOR = 3;

  /** Bounds the cost of proving that a reader uses none of the rows that its run writes. */
  private static final int MAX_COMPARED_WRITERS = 512;

  /** {@code key} is unique in the run, even if {@code name} is not. */
  record SourceFile(String name, String key, String sql, List<Script.Job> jobs) {}

  static final class Node {
    final SourceFile file;
    final String name;
    final long statementHash;
    final Set<Node> predecessors = new LinkedHashSet<>();
    final Set<Node> successors = new LinkedHashSet<>();
    StatementSummary summary;
    int index;
    JobSpec.Statement statement;

    /** Unlike {@link #statement}, stays valid if the job is on a cycle. */
    JobSpec.Statement listedStatement;

    long inputBytes;
    long downstreamBytes;
    List<LocationLock> locationLocks = List.of();

    /** The inputs, with those behind their views. */
    List<String> reachedInputs = List.of();

    /** Unlike the summary, omits the tables that the job also reads through a view. */
    Map<String, RowScope> readScopes = Map.of();

    /** The inputs that each of the job's targets has as a view afterwards. */
    Map<String, List<String>> viewInputs = Map.of();

    /** An earlier attempt has committed the job, so the loaded definitions include its changes. */
    boolean isCommitted;

    boolean mayOverwriteDynamically;
    boolean keepsSubdirectories;

    /** The inputs whose files have a writer, under any name, before the job or in its file. */
    final Set<String> writtenInputs = new HashSet<>();

    /** The {@link #writtenInputs} among whose writers by name the job keeps its position. */
    final Set<String> fixedInputs = new HashSet<>();

    /** Sequences of writers of the job's input, which it follows as far as no cycle arises. */
    final List<NavigableMap<Integer, Node>> optionalWriters = new ArrayList<>();

    /** Likewise, with a lower priority: these writers may only create the job's directory. */
    final List<NavigableMap<Integer, Node>> unrelatedWriters = new ArrayList<>();

    /** The inputs whose first writer is in a later file and is no INSERT, so it may create them. */
    final Set<String> redefinedInputs = new HashSet<>();

    Node(SourceFile file, String queryName, JobSpec.Statement statement, StatementSummary summary) {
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

    String getName() {
      return name;
    }

    RowScope getReadScope(String input) {
      return readScopes.getOrDefault(input, RowScope.ALL);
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
          inputs,
          downstreamBytes,
          new JobSpec.Locks(
              summary.readScopes(),
              summary.writeScope(),
              summary.newName(),
              locationLocks,
              summary.keepsRows() || mayOverwriteDynamically),
          new JobSpec.Origin(file.key(), statementHash, 0));
    }

    void addSuccessor(Node successor) {
      if (successor != this && successor.predecessors.add(this)) {
        successors.add(successor);
      }
    }
  }

  private final List<Node> orderedNodes;

  private final Map<String, List<String>> earlierViewInputs;

  /**
   * {@code definitionLoader} returns what earlier runs have put behind the given names. {@code
   * committedFinder} returns the indexes of the jobs that earlier attempts have committed.
   */
  public JobOrdering(
      SplitRun run,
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
        run, definitionLoader, _ -> new BitSet(), /* addsHiddenWriters= */ false);
  }

  private JobOrdering(
      SplitRun run,
      Function<List<String>, NameDefinitions> definitionLoader,
      Function<List<JobSpec>, BitSet> committedFinder,
      boolean addsHiddenWriters) {
    List<ParsedFile> files =
        listFiles(run).parallelStream()
            .map(
                file ->
                    PlanningHeap.SHARED.callWithinBudget(
                        file.sql(), () -> parseScript(file, run.request().parameters())))
            .toList();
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
    List<Node> nodes = new ArrayList<>();
    for (ParsedFile file : files) {
      if (addsHiddenWriters) {
        addHiddenWriters(file, reachedNames, definitions);
      }
      for (Node node : file.nodes()) {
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
    List<JobSpec> listedJobs = nodes.stream().map(Node::createSpec).toList();
    committedFinder.apply(listedJobs).stream()
        .forEach(index -> nodes.get(index).isCommitted = true);
    orderByName(nodes, definitions.copyDefinitions());
    if (orderBranches(files, run.request().parameters())) {
      resolveImpliedInputs(files, definitions);
      nodes.sort(Comparator.comparingInt(node -> node.index));
      orderByName(nodes, definitions.copyDefinitions());
    }
    // Only an order gives the jobs their locations, and those can revoke a reader's move.
    if (LocationOrdering.markWrittenInputs(nodes)) {

      orderByName(nodes, definitions);
    }
    LocationOrdering.addLocationEdges(nodes);
    orderedNodes = sortTopologically(nodes);
  }

  /** Returns whether any multi-insert has changed. Its jobs must have their locks. */
  private static boolean orderBranches(List<ParsedFile> files, Map<String, String> parameters) {
    boolean hasChanged = false;
    for (ParsedFile file : files) {
      List<Script.Job> jobs = file.nodes().getFirst().file.jobs();
      for (int start = 0; start < jobs.size(); start += jobs.get(start).getBranchCount()) {
        int end = start + jobs.get(start).getBranchCount();
        hasChanged |=
            end > start + 1
                && orderBranches(
                    file.nodes().subList(start, end), jobs.subList(start, end), parameters);
      }
    }
    return hasChanged;
  }

  private static boolean orderBranches(
      List<Node> nodes, List<Script.Job> jobs, Map<String, String> parameters) {
    int firstIndex = nodes.getFirst().index;
    List<Node> invalidNodes =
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
      Node node = nodes.get(order.indexes().get(position));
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
  private void orderByName(List<Node> nodes, NameDefinitions definitions) {
    for (Node node : nodes) {
      node.statement = node.listedStatement;
      node.predecessors.clear();
      node.successors.clear();
      if (node.index > 0 && nodes.get(node.index - 1).file.key().equals(node.file.key())) {
        nodes.get(node.index - 1).addSuccessor(node);
      }
    }
    addEdges(nodes, earlierViewInputs, definitions);
    // Any order that keeps the edges so far gives each job the same definitions.
    for (Node node : sortTopologically(nodes)) {
      // A job on a cycle keeps its read locks, because they may show that the cycle is false.
      JobSpec job = node.createSpec(node.summary.inputs());
      TargetFiles files = node.summary.targetFiles();
      JobSpec locked =
          node.isCommitted ? definitions.deriveLocks(job, files) : definitions.addLocks(job, files);
      node.locationLocks = locked.locks().locations();
      node.reachedInputs = locked.inputs();
      node.readScopes = locked.locks().readScopes();
      node.viewInputs.forEach(definitions::defineView);
      node.successors.forEach(successor -> successor.predecessors.add(node));
    }
  }

  /** A reader of the table {@code sales.history} does not depend on a table {@code sales}. */
  private static void resolveImpliedInputs(List<ParsedFile> files, NameDefinitions definitions) {
    List<Node> nodes = files.stream().flatMap(file -> file.nodes().stream()).toList();
    Set<String> writtenNames = new HashSet<>();
    nodes.forEach(node -> writtenNames.addAll(node.listTargets()));
    for (Node node : nodes) {
      node.summary =
          node.summary.resolveImpliedInputs(
              name -> writtenNames.contains(name) || definitions.isStored(name));
    }
  }

  /** Returns the key of a file whose name is unique in its run. */
  public static String formatFileKey(String name) {
    return "'" + name + "'";
  }

  private static List<SourceFile> listFiles(SplitRun run) {
    RunRequest request = run.request();
    Map<String, Long> counts =
        request.jobs().stream()
            .collect(Collectors.groupingBy(RunRequest.JobSource::name, Collectors.counting()));
    Map<String, Integer> occurrences = new HashMap<>();
    List<SourceFile> files = new ArrayList<>();
    for (RunRequest.JobSource source : request.jobs()) {
      long count = requireNonNull(counts.get(source.name()));
      String suffix =
          count == 1
              ? ""
              : " (" + occurrences.merge(source.name(), 1, Integer::sum) + " of " + count + ")";
      files.add(
          new SourceFile(
              source.name(),
              formatFileKey(source.name()) + suffix,
              source.sql(),
              run.scripts().get(files.size())));
    }
    return files;
  }

  /** {@code inferredTargets} is empty if every statement is valid. */
  private record ParsedFile(List<Node> nodes, List<ScriptTargets.Target> inferredTargets) {}

  private static ParsedFile parseScript(SourceFile file, Map<String, String> parameters) {
    List<Script.Job> jobs = file.jobs();
    List<Node> nodes = new ArrayList<>();
    for (Script.Job job : jobs) {
      String queryName =
          nodes.size() + 1 < jobs.size() ? file.name() + ":" + (nodes.size() + 1) : file.name();
      nodes.add(parseNode(file, queryName, job.sql(), parameters));
    }
    return new ParsedFile(
        nodes,
        nodes.stream().anyMatch(node -> node.statement instanceof JobSpec.Invalid)
            ? ScriptTargets.inferTargets(file.sql(), parameters)
            : List.of());
  }

  private static Node parseNode(
      SourceFile file, String queryName, String sql, Map<String, String> parameters) {
    try {
      return new Node(
          file, queryName, new JobSpec.Sql(sql), SqlPlanner.summarizeStatement(sql, parameters));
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

  private static Node createInvalidWriter(
      SourceFile file, JobSpec.Invalid statement, String target, List<String> locations) {
    return new Node(
        file,
        target,
        statement,
        StatementSummary.ofTables(target, List.of(), new TargetFiles(locations, true, true)));
  }

  /**
   * An unclosed quote, or a variable without a value, hides what a file writes. Adds a failed job
   * for each such table that the run may use, so that its readers are skipped.
   */
  private static void addHiddenWriters(
      ParsedFile file, Set<String> reachedNames, NameDefinitions definitions) {
    for (Node node : List.copyOf(file.nodes())) {
      if (node.statement instanceof JobSpec.Invalid(_, String error)) {
        Set<String> written = new HashSet<>();
        file.nodes().forEach(writer -> written.addAll(writer.listTargets()));
        for (ScriptTargets.Target target : file.inferredTargets()) {
          List<String> names = target.selectNames(reachedNames);
          boolean hasFiles =
              !target.locations().isEmpty() || definitions.hasLocations(target.name());
          for (String name : names.isEmpty() && hasFiles ? List.of(target.name()) : names) {
            if (written.add(name)) {
              file.nodes()
                  .add(
                      createInvalidWriter(
                          node.file, new JobSpec.Invalid("", error), name, target.locations()));
            }
          }
        }
        return;
      }
    }
  }

  private static void addEdges(
      List<Node> nodes, Map<String, List<String>> earlierViewInputs, NameDefinitions definitions) {
    Map<String, NavigableMap<Integer, Node>> writersByTable = new HashMap<>();
    Map<String, List<String>> latestViewInputs = new HashMap<>(earlierViewInputs);
    Set<Node> ownRefreshes = findOwnRefreshes(nodes);
    for (Node node : nodes) {
      for (String target :
          ownRefreshes.contains(node)
              ? List.<String>of()
              : listWrittenNames(node, earlierViewInputs.keySet())) {
        NavigableMap<Integer, Node> writers =
            writersByTable.computeIfAbsent(target, _ -> new TreeMap<>());
        if (!writers.isEmpty()) {
          writers.lastEntry().getValue().addSuccessor(node);
        }
        writers.put(node.index, node);
      }
      node.viewInputs =
          node.isCommitted
              ? node.listTargets().stream()
                  .collect(
                      Collectors.toMap(
                          name -> name, name -> earlierViewInputs.getOrDefault(name, List.of())))
              : deriveViewInputs(node.summary, latestViewInputs);
      latestViewInputs.putAll(node.viewInputs);
    }
    for (Node node : nodes) {
      if (DatabaseTargets.isCreateTarget(node.name)
          && writersByTable.get(DatabaseTargets.findDropTarget(node.name))
              instanceof NavigableMap<Integer, Node> drops) {
        insertAmongWriters(node, node.index, drops);
      }
    }
    for (Node refresh : ownRefreshes) {
      if (writersByTable.get(refresh.name) instanceof NavigableMap<Integer, Node> writers) {
        addReader(refresh, refresh.name, writers);
      }
    }
    for (Node reader : nodes) {
      JobSpec expanded =
          reader
              .createSpec()
              .expandViews(
                  name ->
                      writersByTable.get(name) instanceof NavigableMap<Integer, Node> writers
                              && writers.floorEntry(
                                      writers.containsKey(reader.index)
                                          ? reader.index - 1
                                          : findPosition(reader, name, writers))
                                  instanceof Map.Entry<Integer, Node> writer
                          ? writer.getValue().viewInputs.getOrDefault(name, List.of())
                          : earlierViewInputs.getOrDefault(name, List.of()));
      for (String input : expanded.inputs()) {
        NavigableMap<Integer, Node> writers = writersByTable.get(input);
        if (writers != null
            && !writers.containsKey(reader.index)
            && mayWriteRows(writers.values(), definitions.findReadScope(expanded, input))) {
          addReader(reader, input, writers);
          TargetFiles firstWrite = writers.firstEntry().getValue().summary.targetFiles();
          if (!keepsPosition(reader, writers)
              && !firstWrite.equals(TargetFiles.OF_INSERT)
              && !input.contains("/")) {
            reader.redefinedInputs.add(input);
          }
        }
      }
    }
  }

  /**
   * DROP DATABASE is ordered like a DROP of each of its {@code usedNames}. Many files start with
   * the same CREATE DATABASE, which must not order them.
   */
  private static List<String> listWrittenNames(Node node, Set<String> usedNames) {
    if (DatabaseTargets.isDropTarget(node.name)) {
      return usedNames.stream()
          .filter(
              name ->
                  !DatabaseTargets.isCreateTarget(name)
                      && DatabaseTargets.findDropTarget(name).equals(node.name))
          .sorted()
          .toList();
    }
    return DatabaseTargets.isCreateTarget(node.name) ? List.of() : node.listTargets();
  }

  /**
   * Returns the jobs that refresh a table's partitions for a later statement of their file. Many
   * files start that way, so as writers these jobs would put files that feed each other on a cycle.
   */
  private static Set<Node> findOwnRefreshes(List<Node> nodes) {
    Map<String, Set<String>> laterInputsByFile = new HashMap<>();
    Set<Node> refreshes = new LinkedHashSet<>();
    for (Node node : nodes.reversed()) {
      Set<String> laterInputs =
          laterInputsByFile.computeIfAbsent(node.file.key(), _ -> new HashSet<>());
      if (node.summary.isRefresh() && laterInputs.contains(node.name)) {
        refreshes.add(node);
      }
      laterInputs.addAll(node.summary.inputs());
    }
    return refreshes;
  }

  static boolean mayWriteRows(Collection<Node> writers, RowScope rows) {
    return writers.size() > MAX_COMPARED_WRITERS
        || writers.stream().anyMatch(writer -> writer.summary.writeScope().mayOverlap(rows));
  }

  /** CREATE VIEW IF NOT EXISTS may leave either definition, and a rename moves one. */
  private static Map<String, List<String>> deriveViewInputs(
      StatementSummary summary, Map<String, List<String>> viewInputs) {
    if (!(summary.target() instanceof String target)) {
      return Map.of();
    }
    Set<String> inputs = new TreeSet<>(summary.createsView() ? summary.inputs() : List.of());
    if (summary.targetFiles().keepsLocations()) {
      inputs.addAll(viewInputs.getOrDefault(target, List.of()));
    }
    return summary.newName() instanceof String newName && !newName.equals(target)
        ? Map.of(target, List.of(), newName, List.copyOf(inputs))
        : Map.of(target, List.copyOf(inputs));
  }

  private static void addReader(Node reader, String input, NavigableMap<Integer, Node> writers) {
    int position = findPosition(reader, input, writers);
    NavigableMap<Integer, Node> preceding = writers.headMap(position, true);
    // Optional edges are added after the locks are derived, so they must not change a definition.
    if (reader.writtenInputs.contains(input)
        && position > reader.index
        && preceding.values().stream()
            .allMatch(writer -> writer.summary.targetFiles().equals(TargetFiles.OF_INSERT))) {
      reader.optionalWriters.add(preceding);
      insertAmongWriters(reader, position, writers.tailMap(position, false));
    } else {
      insertAmongWriters(reader, position, writers);
    }
  }

  /** Returns the index up to which {@code writers} precede {@code reader}. */
  private static int findPosition(Node reader, String input, NavigableMap<Integer, Node> writers) {
    return reader.fixedInputs.contains(input) ? reader.index : findPosition(reader, writers);
  }

  static int findPosition(Node reader, NavigableMap<Integer, Node> writers) {
    if (keepsPosition(reader, writers)) {
      return reader.index;
    }
    return writers.descendingMap().values().stream()
        .filter(writer -> !writer.summary.isDrop())
        .mapToInt(writer -> writer.index)
        .findFirst()
        .orElse(reader.index);
  }

  static boolean keepsPosition(Node reader, NavigableMap<Integer, Node> writers) {
    return isEarlierOrInSameFile(writers.firstEntry().getValue(), reader);
  }

  static boolean isEarlierOrInSameFile(Node writer, Node reader) {
    return writer.index <= reader.index || writer.file.key().equals(reader.file.key());
  }

  static void insertAmongWriters(Node node, int position, NavigableMap<Integer, Node> writers) {
    if (writers.floorEntry(position) instanceof Map.Entry<Integer, Node> previous) {
      previous.getValue().addSuccessor(node);
    }
    if (writers.higherEntry(position) instanceof Map.Entry<Integer, Node> next) {
      node.addSuccessor(next.getValue());
    }
  }

  /** Fails the jobs on each cycle, and empties the {@code predecessors} of all nodes. */
  private static List<Node> sortTopologically(List<Node> nodes) {
    SequencedSet<Node> unsorted = new LinkedHashSet<>(nodes);
    Queue<Node> ready = new PriorityQueue<>(Comparator.comparingInt(node -> node.index));
    nodes.stream().filter(node -> node.predecessors.isEmpty()).forEach(ready::add);
    List<Node> sorted = new ArrayList<>();
    while (!unsorted.isEmpty()) {
      while (ready.isEmpty()) {
        List<Node> cycle = findCycle(unsorted.getFirst());
        failCycle(cycle);
        cycle.stream().filter(member -> member.predecessors.isEmpty()).forEach(ready::add);
      }
      Node node = ready.remove();
      unsorted.remove(node);
      sorted.add(node);
      for (Node successor : node.successors) {
        if (successor.predecessors.remove(node) && successor.predecessors.isEmpty()) {
          ready.add(successor);
        }
      }
    }
    return sorted;
  }

  /** Follows unsorted predecessors from {@code start} to a cycle. */
  private static List<Node> findCycle(Node start) {
    Set<Node> visited = new LinkedHashSet<>();
    Node node = start;
    while (visited.add(node)) {
      node = node.predecessors.iterator().next();
    }
    List<Node> path = List.copyOf(visited);
    return path.subList(path.indexOf(node), path.size());
  }

  private static void failCycle(List<Node> cycle) {
    String error =
        "Dependency cycle: "
            + cycle.stream()
                .limit(20)
                .map(member -> member.getName() + " needs ")
                .collect(Collectors.joining())
            + (cycle.size() > 20 ? "..." : cycle.getFirst().getName());
    for (int index = 0; index < cycle.size(); index++) {
      Node member = cycle.get(index);
      Node predecessor = cycle.get((index + 1) % cycle.size());
      // The edges in listed order stay, because they also order the jobs around the cycle.
      if (predecessor.index > member.index) {
        member.predecessors.remove(predecessor);
        predecessor.successors.remove(member);
      }
      if (member.statement instanceof JobSpec.Sql sql) {
        member.statement = new JobSpec.Invalid(sql.text(), error);
      }
    }
  }

  public static JobSpec.Locks createLocks(StatementSummary summary) {
    return new JobSpec.Locks(
        summary.readScopes(),
        summary.writeScope(),
        summary.newName(),
        List.of(),
        summary.keepsRows());
  }

  /** Returns the ordered jobs. A table that the run creates is assumed as large as its inputs. */
  public List<JobSpec> createSpecs(ToLongFunction<String> storedTableBytes) {
    Map<String, Long> createdTableBytes = new HashMap<>();
    for (Node node : orderedNodes) {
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
    for (Node node : orderedNodes.reversed()) {
      node.downstreamBytes =
          node.successors.stream()
              .mapToLong(successor -> 1 + successor.inputBytes + successor.downstreamBytes)
              .max()
              .orElse(0);
    }
    // A job must lock the tables behind its views as they are defined at its position in the order.
    Map<String, List<String>> viewInputs = new HashMap<>(earlierViewInputs);
    List<JobSpec> specs = new ArrayList<>();
    for (Node node : orderedNodes) {
      specs.add(node.createSpec().expandViews(name -> viewInputs.getOrDefault(name, List.of())));
      viewInputs.putAll(node.viewInputs);
    }
    return RetrySelection.linkPredecessors(specs);
  }
}
