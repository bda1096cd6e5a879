package io.willow.coordinator.planning;

import io.willow.coordinator.state.JobSpec;
import io.willow.coordinator.state.LockPool;
import io.willow.spi.RowScope;
import io.willow.sql.DatabaseTargets;
import io.willow.sql.OrderingNames;
import io.willow.sql.StatementSummary;
import io.willow.sql.TargetFiles;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Orders the jobs of a run that use the same table name. {@link JobOrdering} has the rules. */
final class NameOrdering {

  /** Bounds the cost of proving that a reader uses none of the rows that its run writes. */
  private static final int MAX_COMPARED_WRITERS = 512;

  /** The entries of an edge in the sets of both of its jobs. */
  private static final long EDGE_BYTES = 112;

  private NameOrdering() {}

  static void addEdges(
      List<JobNode> nodes,
      Map<String, List<String>> earlierViewInputs,
      NameDefinitions definitions) {
    Map<String, NavigableMap<Integer, JobNode>> writersByTable = new HashMap<>();
    Map<String, List<String>> latestViewInputs = new HashMap<>(earlierViewInputs);
    Map<String, List<String>> namesByDropTarget =
        earlierViewInputs.keySet().stream()
            .filter(name -> !DatabaseTargets.isCreateTarget(name))
            .sorted()
            .collect(Collectors.groupingBy(DatabaseTargets::findDropTarget));
    Set<JobNode> ownRefreshes = findOwnRefreshes(nodes);
    Map<String, NavigableMap<Integer, JobNode>> refreshesByTable = new HashMap<>();
    for (JobNode node : nodes) {
      if (node.summary.isRefresh() && !ownRefreshes.contains(node)) {
        refreshesByTable.computeIfAbsent(node.name, _ -> new TreeMap<>()).put(node.index, node);
      }
      for (String target :
          node.summary.isRefresh()
              ? List.<String>of()
              : listWrittenNames(node, namesByDropTarget)) {
        NavigableMap<Integer, JobNode> writers =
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
    for (JobNode node : nodes) {
      if (DatabaseTargets.isCreateTarget(node.name)
          && writersByTable.get(DatabaseTargets.findDropTarget(node.name))
              instanceof NavigableMap<Integer, JobNode> drops) {
        insertAmongWriters(node, node.index, drops);
      }
    }
    for (JobNode refresh : ownRefreshes) {
      if (writersByTable.get(refresh.name) instanceof NavigableMap<Integer, JobNode> writers) {
        addReader(refresh, refresh.name, writers);
      }
    }
    refreshesByTable.forEach(
        (table, refreshes) ->
            addRefreshes(
                refreshes, writersByTable.getOrDefault(table, Collections.emptyNavigableMap())));
    addNameHolders(nodes);
    long sizeBytes = 0;
    for (JobNode reader : nodes) {
      JobSpec expanded =
          reader
              .createSpec()
              .expandViews(
                  name ->
                      writersByTable.get(name) instanceof NavigableMap<Integer, JobNode> writers
                              && writers.floorEntry(
                                      writers.containsKey(reader.index)
                                          ? reader.index - 1
                                          : findPosition(reader, name, writers))
                                  instanceof Map.Entry<Integer, JobNode> writer
                          ? writer.getValue().viewInputs.getOrDefault(name, List.of())
                          : earlierViewInputs.getOrDefault(name, List.of()));
      for (String input : expanded.inputs()) {
        NavigableMap<Integer, JobNode> writers = writersByTable.get(input);
        if (refreshesByTable.get(input) instanceof NavigableMap<Integer, JobNode> refreshes) {
          boolean precedesRemoval =
              writers != null
                  && isEarlierOrInSameFile(refreshes.firstEntry().getValue(), reader)
                  && writers.tailMap(reader.index, false).values().stream()
                      .anyMatch(NameOrdering::mayRemoveRows);
          reader.optionalWriters.add(
              precedesRemoval || (writers != null && keepsPosition(reader, writers))
                  ? refreshes.headMap(reader.index, false)
                  : refreshes);
          // The refresh may have added the rows that this reader saves before they are removed.
          if (precedesRemoval) {
            reader.fixedInputs.add(input);
          }
        }
        if (writers != null
            && !writers.containsKey(reader.index)
            && mayWriteRows(writers.values(), definitions.findReadScope(expanded, input))) {
          addReader(reader, input, writers);
          TargetFiles firstWrite = writers.firstEntry().getValue().summary.targetFiles();
          if (!keepsPosition(reader, writers)
              && !reader.fixedInputs.contains(input)
              && !firstWrite.equals(TargetFiles.OF_INSERT)
              && !input.contains("/")) {
            reader.redefinedInputs.add(input);
          }
        }
      }
      sizeBytes +=
          LockPool.estimateQueueBytes(expanded)
              + EDGE_BYTES * (reader.predecessors.size() + reader.successors.size());
      JobLockLimit.checkRunFits(sizeBytes);
    }
  }

  /** A reader stays before a final DROP anyway. */
  private static boolean mayRemoveRows(JobNode writer) {
    return !writer.summary.isDrop()
        && (writer.summary.overwrite() != null
            || !writer.summary.targetFiles().equals(TargetFiles.OF_INSERT));
  }

  /** A refresh writes no row, so it keeps its position among the writers only where it can. */
  private static void addRefreshes(
      NavigableMap<Integer, JobNode> refreshes, NavigableMap<Integer, JobNode> writers) {
    for (JobNode refresh : refreshes.values()) {
      refresh.optionalWriters.add(writers.headMap(refresh.index, false));
      refresh.optionalWriters.add(refreshes.headMap(refresh.index, false));
    }
    writers
        .values()
        .forEach(writer -> writer.optionalWriters.add(refreshes.headMap(writer.index, false)));
  }

  /**
   * Keeps the listed order of the jobs that share an {@link OrderingNames ordering name}, after all
   * edges that decide rows.
   */
  private static void addNameHolders(List<JobNode> nodes) {
    Map<String, NavigableMap<Integer, JobNode>> holdersByName = new HashMap<>();
    for (JobNode node : nodes) {
      for (String name : node.summary.ordering().awaited()) {
        if (holdersByName.get(name) instanceof NavigableMap<Integer, JobNode> holders) {
          node.unrelatedWriters.add(holders.headMap(node.index, false));
        }
      }
      for (String name : node.summary.ordering().held()) {
        holdersByName.computeIfAbsent(name, _ -> new TreeMap<>()).put(node.index, node);
      }
    }
  }

  /**
   * DROP DATABASE is ordered like a DROP of each used name in its database. Many files start with
   * the same CREATE DATABASE, which must not order them.
   */
  private static List<String> listWrittenNames(
      JobNode node, Map<String, List<String>> namesByDropTarget) {
    if (DatabaseTargets.isDropTarget(node.name)) {
      return namesByDropTarget.getOrDefault(node.name, List.of());
    }
    return DatabaseTargets.isCreateTarget(node.name) ? List.of() : node.listTargets();
  }

  /**
   * Returns the jobs that refresh a table's partitions for a later statement of their file. Many
   * files start that way, so as writers these jobs would put files that feed each other on a cycle.
   */
  private static Set<JobNode> findOwnRefreshes(List<JobNode> nodes) {
    Map<String, Set<String>> laterInputsByFile = new HashMap<>();
    Set<JobNode> refreshes = new LinkedHashSet<>();
    for (JobNode node : nodes.reversed()) {
      Set<String> laterInputs =
          laterInputsByFile.computeIfAbsent(node.file.key(), _ -> new HashSet<>());
      if (node.summary.isRefresh() && laterInputs.contains(node.name)) {
        refreshes.add(node);
      }
      laterInputs.addAll(node.summary.inputs());
    }
    return refreshes;
  }

  static boolean mayWriteRows(Collection<JobNode> writers, RowScope rows) {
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

  private static void addReader(
      JobNode reader, String input, NavigableMap<Integer, JobNode> writers) {
    int position = findPosition(reader, input, writers);
    NavigableMap<Integer, JobNode> preceding = writers.headMap(position, true);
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
  private static int findPosition(
      JobNode reader, String input, NavigableMap<Integer, JobNode> writers) {
    return reader.fixedInputs.contains(input) ? reader.index : findPosition(reader, writers);
  }

  static int findPosition(JobNode reader, NavigableMap<Integer, JobNode> writers) {
    if (keepsPosition(reader, writers)) {
      return reader.index;
    }
    if (reader.stopsAtHiddenWriter) {
      for (JobNode writer : writers.values()) {
        if (writer.isHiddenWriter) {
          return writer.index;
        }
      }
    }
    return writers.descendingMap().values().stream()
        .filter(writer -> !writer.summary.isDrop())
        .mapToInt(writer -> writer.index)
        .findFirst()
        .orElse(reader.index);
  }

  static boolean keepsPosition(JobNode reader, NavigableMap<Integer, JobNode> writers) {
    JobNode first = writers.firstEntry().getValue();
    // A DROP DATABASE that prepares the run leaves nothing to read before the next writer.
    if (DatabaseTargets.isDropTarget(first.name)
        && !first.file.key().equals(reader.file.key())
        && writers.higherEntry(first.index) instanceof Map.Entry<Integer, JobNode> next
        && first.index < reader.index) {
      first = next.getValue();
    }
    return isEarlierOrInSameFile(first, reader);
  }

  static boolean isEarlierOrInSameFile(JobNode writer, JobNode reader) {
    return writer.index <= reader.index || writer.file.key().equals(reader.file.key());
  }

  static void insertAmongWriters(
      JobNode node, int position, NavigableMap<Integer, JobNode> writers) {
    if (writers.floorEntry(position) instanceof Map.Entry<Integer, JobNode> previous) {
      previous.getValue().addSuccessor(node);
    }
    Map.Entry<Integer, JobNode> next = writers.higherEntry(position);
    while (next != null && next.getValue().isHiddenWriter) {
      next = writers.higherEntry(next.getKey());
    }
    if (next != null) {
      node.addSuccessor(next.getValue());
    }
  }
}
