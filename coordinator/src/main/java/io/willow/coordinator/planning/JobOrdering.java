package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.api.RunRequest;
import io.willow.columnar.WillowException;
import io.willow.coordinator.state.Catalog;
import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LocationIndex;
import io.willow.coordinator.state.LocationLock;
import io.willow.spi.RowScope;
import io.willow.sql.StatementSummary;
import io.willow.sql.TargetFiles;
import io.willow.sql.parser.Script;
import io.willow.sql.statement.SqlPlanner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the statements of a run in a serial order that follows their table names and locations.
 *
 * <p>The writers of a table keep their listed order, and a reader keeps its position among them. A
 * reader listed before all of them runs after them instead, because files are listed by name and
 * not by dependency. That does not apply to a final DROP or to a writer from the reader's own file.
 * The statements of one file run one after another. The same rules order the jobs that reach
 * overlapping locations under different names, unless that contradicts the order by name.
 */
public final class JobOrdering {
  /** The assumed ratio of a table's decoded size to its stored size. */
  private static final int DECODED_SIZE_FACTOR = 3;

  private static final class Node {

    final String sourceName;
    final StatementSummary summary;
    final Set<Node> predecessors = new LinkedHashSet<>();
    final Set<Node> successors = new LinkedHashSet<>();
    int index;
    JobSpec.Statement statement;
    long inputBytes;

    /** The preceding statement of the same file. */
    @Nullable StatementSummary preceding;

    long downstreamBytes;

    List<LocationLock> locationLocks = List.of();

    Node(String sourceName, JobSpec.Statement statement, StatementSummary summary) {

      this.sourceName = sourceName;
      this.statement = statement;
      this.summary = summary;
    }

    String getName() {
      return Objects.requireNonNullElse(summary.target(), sourceName);
    }

    /** Reading what the preceding statement writes makes the job wait for it, and fail with it. */
    JobSpec createSpec() {
      Set<String> inputs = new LinkedHashSet<>(summary.inputs());
      Map<String, RowScope> readScopes = new HashMap<>(summary.readScopes());
      if (preceding != null
          && preceding.target() instanceof String target
          && !(target.equals(summary.target())
              && preceding.writeScope().mayOverlap(summary.writeScope()))) {
        RowScope written = preceding.writeScope();
        readScopes.put(
            target,
            inputs.add(target)
                ? written
                : written.merge(readScopes.getOrDefault(target, RowScope.ALL)));
      }
      return new JobSpec(
          getName(),
          statement,
          summary.target(),
          statement instanceof JobSpec.Invalid ? List.of() : List.copyOf(inputs),
          downstreamBytes,
          new JobSpec.Locks(readScopes, summary.writeScope(), summary.newName(), locationLocks));
    }

    void addSuccessor(Node successor) {
      if (successor != this && successor.predecessors.add(this)) {
        successors.add(successor);
      }
    }
  }

  private final List<Node> orderedNodes;

  private final Map<String, List<String>> earlierViewInputs;

  /** {@code definitionLoader} returns what earlier runs have put behind the given names. */
  public JobOrdering(RunRequest request, Function<List<String>, NameDefinitions> definitionLoader) {
    List<Node> nodes =
        request.jobs().parallelStream()
            .flatMap(
                source ->
                    PlanningHeap.SHARED
                        .callWithinBudget(
                            source.sql(), () -> parseScript(source, request.parameters()))
                        .stream())
            .toList();
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).index = index;
    }
    NameDefinitions definitions =
        definitionLoader.apply(
            nodes.stream()
                .flatMap(
                    node ->
                        Stream.concat(
                            node.summary.inputs().stream(),
                            Stream.ofNullable(node.summary.target())))
                .toList());
    earlierViewInputs = definitions.copyViewInputs();
    addEdges(nodes, definitions.copyViewInputs());
    List<Node> orderedByName = sortTopologically(nodes, JobOrdering::failCycle);
    // Any order that keeps the edges so far gives each job the same definitions.
    for (Node node : orderedByName) {
      node.locationLocks =
          definitions.addLocks(node.createSpec(), node.summary.targetFiles()).locks().locations();
      if (node.summary.createsView()) {
        definitions.defineView(node.getName(), node.summary.inputs());
      }
    }
    orderedNodes = sortByLocation(nodes, orderedByName);
  }

  private static List<Node> sortByLocation(List<Node> nodes, List<Node> orderedByName) {
    Map<Node, Integer> positions = new HashMap<>();
    orderedByName.forEach(node -> positions.put(node, positions.size()));
    for (Node node : nodes) {
      // Only the edges of a failed cycle lead backwards.
      node.successors.removeIf(successor -> isBefore(successor, node, positions));
      node.successors.forEach(successor -> successor.predecessors.add(node));
    }
    addLocationEdges(nodes);
    return sortTopologically(
        nodes,
        cycle -> {
          for (int index = 0; index < cycle.size(); index++) {
            Node node = cycle.get(index);
            Node predecessor = cycle.get((index + 1) % cycle.size());
            if (isBefore(node, predecessor, positions)) {
              node.predecessors.remove(predecessor);
              predecessor.successors.remove(node);
            }
          }
        });
  }

  private static boolean isBefore(Node left, Node right, Map<Node, Integer> positions) {
    return requireNonNull(positions.get(left)) < requireNonNull(positions.get(right));
  }

  private static void addLocationEdges(List<Node> nodes) {
    LocationIndex<NavigableMap<Integer, Node>> writers = new LocationIndex<>();
    for (Node node : nodes) {
      node.locationLocks.stream()
          .filter(LocationLock::isWrite)
          .forEach(lock -> writers.computeIfAbsent(lock, TreeMap::new).put(node.index, node));
    }
    for (Node node : nodes) {
      for (LocationLock lock : node.locationLocks) {
        for (NavigableMap<Integer, Node> alias : writers.findAliases(lock)) {
          if (lock.isWrite() || alias.containsKey(node.index)) {
            insertAmongWriters(node, node.index, alias);
          } else {
            addReader(node, alias);
          }
        }
      }
    }
  }

  private static List<Node> parseScript(
      RunRequest.JobSource source, Map<String, String> parameters) {
    List<Script.Job> jobs = Script.splitJobs(source.sql(), parameters);
    List<Node> nodes = new ArrayList<>();
    for (Script.Job job : jobs) {
      // A query, such as a data check, locks a name of its own for the next statement to wait on.
      String defaultTarget =
          nodes.size() + 1 < jobs.size() ? source.name() + ":" + (nodes.size() + 1) : null;
      Node node = parseNode(source.name(), job, defaultTarget, parameters);
      if (!nodes.isEmpty()) {
        nodes.getLast().addSuccessor(node);
        node.preceding = nodes.getLast().summary;
      }
      nodes.add(node);
    }
    return nodes;
  }

  private static Node parseNode(
      String sourceName,
      Script.Job job,
      @Nullable String defaultTarget,
      Map<String, String> parameters) {
    try {
      StatementSummary summary = SqlPlanner.summarizeStatement(job.sql(), parameters);
      return new Node(
          sourceName,
          new JobSpec.Sql(job.sql()),
          summary.target() != null
              ? summary
              : new StatementSummary(
                  defaultTarget,
                  summary.inputs(),
                  false,
                  false,
                  null,
                  summary.readScopes(),
                  RowScope.ALL,
                  TargetFiles.NONE));
    } catch (WillowException e) {
      return new Node(
          sourceName,
          new JobSpec.Invalid(job.sql(), String.valueOf(e.getMessage())),
          StatementSummary.ofTables(
              inferTarget(sourceName, job.statement()),
              List.of(),
              new TargetFiles(
                  LOCATION.matcher(job.statement()).results().map(match -> match.group(1)).toList(),
                  true,
                  true)));
    }
  }

  private static final Pattern TARGET =
      Pattern.compile(
          "(?i)\\b(?:table|view|into|overwrite|update|delete\\s+from)\\s+(?:table\\s+)?(?:if\\s+(?:not\\s+)?exists\\s+)?((?:`[^`]*+`|[\\p{L}\\w.\"])++)");

  private static final Pattern LOCATION =
      Pattern.compile("(?i)\\b(?:location|directory)\\s+['\"]([^'\"]++)");

  /** Finds the target of a statement that does not parse, so that its dependents are skipped. */
  private static String inferTarget(String sourceName, String statement) {
    Matcher matcher = TARGET.matcher(statement.replaceAll("--.*|(?s:/\\*.*?(?:\\*/|\\z))", " "));
    return (matcher.find() ? matcher.group(1).replaceAll("[`\"]", "") : sourceName)
        .toLowerCase(Locale.ROOT);
  }

  private static void addEdges(List<Node> nodes, Map<String, List<String>> viewInputs) {
    Map<String, NavigableMap<Integer, Node>> writersByTable = new HashMap<>();
    for (Node node : nodes) {
      for (String target :
          Stream.of(node.summary.target(), node.summary.newName())
              .filter(Objects::nonNull)
              .distinct()
              .toList()) {
        NavigableMap<Integer, Node> writers =
            writersByTable.computeIfAbsent(target, _ -> new TreeMap<>());
        if (!writers.isEmpty()) {
          writers.lastEntry().getValue().addSuccessor(node);
        }
        writers.put(node.index, node);
        if (node.summary.createsView()) {
          viewInputs.put(target, node.summary.inputs());
        }
      }
    }
    for (Node reader : nodes) {
      for (String input : Catalog.expandViews(reader.summary.inputs(), viewInputs)) {
        NavigableMap<Integer, Node> writers = writersByTable.get(input);
        if (writers != null && !input.equals(reader.summary.target())) {
          addReader(reader, writers);
        }
      }
    }
  }

  private static void addReader(Node reader, NavigableMap<Integer, Node> writers) {
    int position = reader.index;
    Node firstWriter = writers.firstEntry().getValue();
    if (position < firstWriter.index && !firstWriter.sourceName.equals(reader.sourceName)) {
      position =
          writers.descendingMap().values().stream()
              .filter(writer -> !writer.summary.isDrop())
              .mapToInt(writer -> writer.index)
              .findFirst()
              .orElse(position);
    }
    insertAmongWriters(reader, position, writers);
  }

  private static void insertAmongWriters(
      Node node, int position, NavigableMap<Integer, Node> writers) {
    if (writers.floorEntry(position) instanceof Map.Entry<Integer, Node> previous) {
      previous.getValue().addSuccessor(node);
    }
    if (writers.higherEntry(position) instanceof Map.Entry<Integer, Node> next) {
      node.addSuccessor(next.getValue());
    }
  }

  /** {@code cycleBreaker} gets nodes that each need the next one, and removes at least one edge. */
  private static List<Node> sortTopologically(List<Node> nodes, Consumer<List<Node>> cycleBreaker) {
    SequencedSet<Node> unsorted = new LinkedHashSet<>(nodes);
    Queue<Node> ready = new PriorityQueue<>(Comparator.comparingInt(node -> node.index));
    nodes.stream().filter(node -> node.predecessors.isEmpty()).forEach(ready::add);
    List<Node> sorted = new ArrayList<>();
    while (!unsorted.isEmpty()) {
      while (ready.isEmpty()) {
        List<Node> cycle = findCycle(unsorted.getFirst());
        cycleBreaker.accept(cycle);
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
    for (Node member : cycle) {
      member.predecessors.clear();
      if (member.statement instanceof JobSpec.Sql sql) {
        member.statement = new JobSpec.Invalid(sql.text(), error);
      }
    }
  }

  public static JobSpec.Locks createLocks(StatementSummary summary) {
    return new JobSpec.Locks(
        summary.readScopes(), summary.writeScope(), summary.newName(), List.of());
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
      if (node.summary.createsView()) {
        viewInputs.put(node.getName(), node.summary.inputs());
      }
    }
    return specs;
  }
}
