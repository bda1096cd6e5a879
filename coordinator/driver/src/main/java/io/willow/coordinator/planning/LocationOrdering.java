package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.dependency.AcyclicEdges;
import io.willow.coordinator.dependency.LocationIndex;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.FileConnector;
import io.willow.spi.RowScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the jobs of a run that reach the same files under different names.
 *
 * <p>Two jobs write one table if their locations are equal, or one writes a partition directory
 * that the other may write too. Such writers keep their listed order. A reader stays before a later
 * writer if its input has a writer of that table before it or in its file. Otherwise it moves
 * behind that writer. A move may close a cycle only if the input certainly has that writer and no
 * earlier one; in other cases the listed position is valid too.
 *
 * <p>An overwrite that deletes a plain subdirectory precedes its later writers, and follows its
 * earlier readers if the run has written it.
 */
final class LocationOrdering {
  private LocationOrdering() {}

  /**
   * Fills {@link JobNode#writtenInputs} and {@link JobNode#fixedInputs}. Returns whether any exist.
   */
  static boolean markWrittenInputs(List<JobNode> nodes) {
    LocationWriters writers = new LocationWriters(nodes);
    for (JobNode node : nodes) {
      for (LocationLock lock : node.locationLocks) {
        if (lock.isWrite() || node.redefinedInputs.contains(lock.name())) {
          continue;
        }
        EarlierWriters earlierWriters = writers.findEarlierWriters(node, lock);
        if (!earlierWriters.isEmpty()) {
          node.writtenInputs.add(lock.name());
          if (writers.findOverlaps(lock).ownQueues.stream()
              .anyMatch(queue -> earlierWriters.intersects(writers.findTableWriters(queue)))) {
            node.fixedInputs.add(lock.name());
          }
        }
      }
    }
    return nodes.stream().anyMatch(node -> !node.writtenInputs.isEmpty());
  }

  /** The jobs that write one location under one name, which orders them, by index. */
  private record WriterQueue(
      LocationLock lock, NavigableMap<Integer, JobNode> nodes, WriterSelector selector) {
    static WriterQueue create(LocationLock lock) {
      NavigableMap<Integer, JobNode> nodes = new TreeMap<>();
      return new WriterQueue(
          lock, nodes, new WriterSelector(nodes, node -> node.summary.writeScope()));
    }

    /** Returns the jobs that may write {@code rows} at the first location of {@code overlap}. */
    NavigableMap<Integer, JobNode> selectWriters(
        LocationLock.@Nullable Overlap overlap, RowScope rows) {
      if (overlap == null || !overlap.ownRows().mayOverlap(rows)) {
        return Collections.emptyNavigableMap();
      }
      return selector.selectWriters(overlap.otherRows());
    }

    NavigableMap<Integer, JobNode> selectInputWriters(JobNode reader, LocationLock read) {
      return selectWriters(read.findOverlap(lock), reader.getReadScope(read.name()));
    }

    /**
     * Returns the jobs that write the same table as {@code writer} does at the first location of
     * {@code overlap}.
     */
    NavigableMap<Integer, JobNode> selectTableWriters(
        JobNode writer, LocationLock.@Nullable Overlap overlap) {
      return selectWriters(
          overlap != null && overlap.isOneTable() ? overlap : null, writer.summary.writeScope());
    }

    /** Returns the jobs that delete the files at {@code inner}, which is a plain subdirectory. */
    Stream<JobNode> selectDeleters(LocationLock inner) {
      boolean isUnionOutput = inner.location().contains("/" + FileConnector.UNION_DIRECTORY_PREFIX);
      // No table name has a slash.
      return inner.findOverlap(lock) instanceof LocationLock.Overlap overlap
              && overlap.isInner()
              && !overlap.isOneTable()
              && (overlap.isInPartition() || lock.name().contains("/"))
          ? selectWriters(overlap, RowScope.ALL).values().stream()
              .filter(
                  node -> !node.summary.keepsRows() && (isUnionOutput || !node.keepsSubdirectories))
          : Stream.of();
    }
  }

  /** Those of {@code selections} that precede {@code reader} or are in its file. */
  private record EarlierWriters(JobNode reader, List<NavigableMap<Integer, JobNode>> selections) {
    boolean isEmpty() {
      return selections.stream()
          .allMatch(selected -> selected.isEmpty() || !isEarlier(selected.firstEntry().getValue()));
    }

    boolean intersects(TableWriters writers) {
      return selections.stream()
          .anyMatch(
              selected ->
                  writers.selections.stream().anyMatch(other -> haveCommonWriter(selected, other)));
    }

    /** Stops at the end of the shorter one's earlier writers. */
    private boolean haveCommonWriter(Map<Integer, JobNode> left, Map<Integer, JobNode> right) {
      Iterator<JobNode> rightWriters = right.values().iterator();
      for (JobNode writer : left.values()) {
        if (!isEarlier(writer)
            || !rightWriters.hasNext()
            || !(rightWriters.next() instanceof JobNode other && isEarlier(other))) {
          return false;
        }
        if (right.containsKey(writer.index) || left.containsKey(other.index)) {
          return true;
        }
      }
      return false;
    }

    private boolean isEarlier(JobNode writer) {
      return NameOrdering.isEarlierOrInSameFile(writer, reader);
    }
  }

  /** A union of selections, which copies only the small ones. */
  private static final class TableWriters {
    private static final int MAX_COPIED_WRITERS = 16;

    private final NavigableMap<Integer, JobNode> copiedWriters = new TreeMap<>();
    private final List<NavigableMap<Integer, JobNode>> selections =
        new ArrayList<>(List.of(copiedWriters));

    void addWriters(NavigableMap<Integer, JobNode> selected) {
      if (selected.size() <= MAX_COPIED_WRITERS) {
        copiedWriters.putAll(selected);
      } else {
        selections.add(selected);
      }
    }

    boolean hasOneWriter() {
      return selections.size() == 1 && copiedWriters.size() == 1;
    }

    JobNode findFirst() {
      return selections.stream()
          .flatMap(selected -> selected.values().stream().limit(1))
          .min(Comparator.comparingInt(node -> node.index))
          .orElseThrow();
    }
  }

  /** The writers of files of one lock. */
  private static final class Overlaps {
    final List<WriterQueue> ownQueues = new ArrayList<>();

    /** Omits the queues of {@link #partitionWriters}. */
    final List<WriterQueue> aliasQueues = new ArrayList<>();

    /** Each is the only writer of a partition's directory, under another name, and no DROP. */
    final NavigableMap<Integer, JobNode> partitionWriters = new TreeMap<>();

    private final Map<JobNode, WriterQueue> partitionQueues = new HashMap<>();
    private final WriterSelector selector;
    private @Nullable JoinChains joins;
    private @Nullable Boolean hasUniformWriters;

    /** Unless the lock {@code isShared} by several jobs, joins would save no edge. */
    Overlaps(LocationLock lock, List<WriterQueue> queues, boolean isShared) {
      Map<JobNode, RowScope> partitions = new HashMap<>();
      for (WriterQueue queue : queues) {
        JobNode writer = queue.nodes().firstEntry().getValue();
        if (queue.lock().name().equals(lock.name())) {
          ownQueues.add(queue);
        } else if (isShared
            && queue.nodes().size() == 1
            && !writer.summary.isDrop()
            && !partitions.containsKey(writer)
            && lock.findOverlap(queue.lock()) instanceof LocationLock.Overlap overlap
            && overlap.isOneTable()
            && overlap.isInPartition()
            && !overlap.isInner()) {
          partitions.put(writer, overlap.ownRows());
          partitionWriters.put(writer.index, writer);
          partitionQueues.put(writer, queue);
        } else {
          aliasQueues.add(queue);
        }
      }
      selector =
          new WriterSelector(partitionWriters, writer -> requireNonNull(partitions.get(writer)));
    }

    NavigableMap<Integer, JobNode> selectPartitionWriters(RowScope rows) {
      return selector.selectWriters(rows);
    }

    /** Returns the {@link #aliasQueues}, and the queues of {@code selected} partition writers. */
    List<WriterQueue> listAliasQueues(Map<Integer, JobNode> selected) {
      return Stream.concat(
              aliasQueues.stream(),
              selected.values().stream().map(writer -> requireNonNull(partitionQueues.get(writer))))
          .toList();
    }

    /**
     * Returns whether a reader of all {@link #partitionWriters} treats the later ones alike: each
     * is the only writer of its files, and certainly an input.
     */
    boolean hasUniformWriters(LocationLock lock, LocationWriters writers) {
      if (hasUniformWriters == null) {
        hasUniformWriters =
            partitionQueues.entrySet().stream()
                .allMatch(
                    entry ->
                        writers.findTableWriters(entry.getValue()).hasOneWriter()
                            && isFirstLocation(entry.getKey(), entry.getValue().lock())
                            && entry.getKey().summary.writeScope().equals(RowScope.ALL)
                            && requireNonNull(lock.findOverlap(entry.getValue().lock())).isExact());
      }
      return hasUniformWriters;
    }

    JoinChains getJoins(List<JobNode> vertices) {
      if (joins == null) {
        joins = new JoinChains(partitionWriters, vertices);
      }
      return joins;
    }
  }

  /** Finds a run's writers by location. */
  private static final class LocationWriters {
    final LocationIndex<WriterQueue> index = new LocationIndex<>();
    private final Map<LocationLock, TableWriters> tableWriters = new HashMap<>();

    private final Map<LocationLock, Integer> holderCounts = new HashMap<>();
    private final Map<LocationLock, Overlaps> overlapsByLock = new HashMap<>();

    /** The jobs, and then the joins. */
    final List<JobNode> vertices;

    LocationWriters(List<JobNode> nodes) {
      vertices = new ArrayList<>(nodes);
      for (JobNode node : nodes) {
        for (LocationLock lock : node.locationLocks) {
          holderCounts.merge(lock, 1, Integer::sum);
          if (lock.isWrite()) {
            index
                .computeIfAbsent(lock, () -> WriterQueue.create(lock))
                .nodes()
                .put(node.index, node);
          }
        }
      }
    }

    Overlaps findOverlaps(LocationLock lock) {
      return holderCounts.getOrDefault(lock, 0) > 1
          ? overlapsByLock.computeIfAbsent(
              lock,
              _ -> new Overlaps(lock, index.findOverlapping(lock, _ -> true), /* isShared= */ true))
          : new Overlaps(lock, index.findOverlapping(lock, _ -> true), /* isShared= */ false);
    }

    /** Returns the writers of the files of {@code read} before {@code reader} or in its file. */
    EarlierWriters findEarlierWriters(JobNode reader, LocationLock read) {
      Overlaps overlaps = findOverlaps(read);
      return new EarlierWriters(
          reader,
          Stream.concat(
                  Stream.concat(overlaps.ownQueues.stream(), overlaps.aliasQueues.stream())
                      .map(queue -> queue.selectInputWriters(reader, read)),
                  Stream.of(overlaps.selectPartitionWriters(reader.getReadScope(read.name()))))
              .toList());
    }

    /** Returns whether {@code queue} deletes a subdirectory that is written for {@code reader}. */
    boolean deletesEarlierOutput(WriterQueue queue, JobNode reader, LocationLock read) {
      return queue.selectDeleters(read).findAny().isPresent()
          && index.findOverlapping(read, _ -> true).stream()
              .filter(inner -> NameOrdering.keepsPosition(reader, inner.nodes()))
              .anyMatch(inner -> queue.selectDeleters(inner.lock()).findAny().isPresent());
    }

    /** The writers of one table keep their order even if their partitions differ. */
    boolean hasEarlierTableWriter(WriterQueue queue, JobNode reader) {
      return NameOrdering.isEarlierOrInSameFile(findTableWriters(queue).findFirst(), reader);
    }

    /** Returns the jobs that write the same table as a job of {@code queue}, under any name. */
    TableWriters findTableWriters(WriterQueue queue) {
      return tableWriters.computeIfAbsent(
          queue.lock(),
          lock -> {
            TableWriters writers = new TableWriters();
            for (WriterQueue other : index.findOverlapping(lock, _ -> true)) {
              LocationLock.Overlap overlap = lock.findOverlap(other.lock());
              // Every job of the queue selects either the same writers or none.
              queue.nodes().values().stream()
                  .map(writer -> other.selectTableWriters(writer, overlap))
                  .filter(selected -> !selected.isEmpty())
                  .findFirst()
                  .ifPresent(writers::addWriters);
            }
            return writers;
          });
    }
  }

  /** Requires the edges by name. Returns {@code nodes}, and then the joins between them. */
  static List<JobNode> addLocationEdges(List<JobNode> nodes) {
    LocationWriters writers = new LocationWriters(nodes);
    for (JobNode node : nodes) {
      for (LocationLock lock : node.locationLocks) {
        if (lock.isWrite()) {
          addLocationWriter(node, lock, writers);
        } else {
          addLocationReader(node, lock, writers);
        }
      }
    }
    AcyclicEdges<JobNode> edges = new AcyclicEdges<>(writers.vertices);
    nodes.forEach(node -> node.requiredJoins.forEach(joins -> joins.followAllJobs(node, edges)));
    for (JobNode node : nodes) {
      addAcyclicEdges(node, node.optionalWriters, edges);
      node.optionalJoins.forEach(
          joins -> joins.followIndependentJobs(node, Integer.MAX_VALUE, edges));
    }
    for (JobNode node : nodes) {
      addAcyclicEdges(node, node.unrelatedWriters, edges);
      node.unrelatedJoinEnds.forEach((joins, end) -> joins.followIndependentJobs(node, end, edges));
    }
    return writers.vertices;
  }

  /**
   * Adds the edges that joins can stand for, and returns the queues for which the caller adds them.
   * Both ways order the jobs alike.
   */
  private static List<WriterQueue> joinPartitionWriters(
      JobNode node, LocationLock lock, RowScope rows, LocationWriters writers) {
    Overlaps overlaps = writers.findOverlaps(lock);
    if (overlaps.partitionWriters.isEmpty()) {
      return overlaps.aliasQueues;
    }
    JoinChains joins = overlaps.getJoins(writers.vertices);
    NavigableMap<Integer, JobNode> selected = overlaps.selectPartitionWriters(rows);
    if (selected.size() < overlaps.partitionWriters.size()) {
      node.unrelatedJoinEnds.put(joins, lock.isWrite() ? node.index : Integer.MAX_VALUE);
      return overlaps.listAliasQueues(selected);
    }
    joins.followEarlierJobs(node);
    if (lock.isWrite()) {
      joins.precedeLaterJobs(node);
      return overlaps.aliasQueues;
    }
    if (!overlaps.hasUniformWriters(lock, writers)) {
      return overlaps.listAliasQueues(selected.tailMap(node.index, true));
    }
    boolean mustMove =
        writers.findEarlierWriters(node, lock).isEmpty() && isFirstLocation(node, lock);
    (mustMove ? node.requiredJoins : node.optionalJoins).add(joins);
    return overlaps.aliasQueues;
  }

  private static void addLocationWriter(
      JobNode writer, LocationLock lock, LocationWriters writers) {
    for (WriterQueue alias :
        joinPartitionWriters(writer, lock, writer.summary.writeScope(), writers)) {
      NavigableMap<Integer, JobNode> selected =
          alias.selectTableWriters(writer, lock.findOverlap(alias.lock()));
      NameOrdering.insertAmongWriters(writer, writer.index, selected);
      alias
          .selectDeleters(lock)
          .filter(deleter -> deleter.index < writer.index && !readsDirectory(deleter, lock))
          .forEach(deleter -> deleter.addSuccessor(writer));
      if (selected.size() < alias.nodes().size()) {
        writer.unrelatedWriters.add(alias.nodes().headMap(writer.index, false));
      }
    }
  }

  private static void addLocationReader(
      JobNode reader, LocationLock lock, LocationWriters writers) {
    EarlierWriters earlierWriters = writers.findEarlierWriters(reader, lock);
    for (WriterQueue alias :
        joinPartitionWriters(reader, lock, reader.getReadScope(lock.name()), writers)) {
      NavigableMap<Integer, JobNode> selected = alias.selectInputWriters(reader, lock);
      if (selected.isEmpty()) {
        reader.unrelatedWriters.add(
            alias.nodes().headMap(NameOrdering.findPosition(reader, alias.nodes()), true));
      } else if (NameOrdering.keepsPosition(reader, selected)
          || writers.deletesEarlierOutput(alias, reader, lock)
          || (!reader.redefinedInputs.contains(lock.name())
              && earlierWriters.intersects(writers.findTableWriters(alias)))) {
        NameOrdering.insertAmongWriters(reader, reader.index, selected);
      } else if (earlierWriters.isEmpty()
          && !writers.hasEarlierTableWriter(alias, reader)
          && isFirstLocation(reader, lock)
          && isFirstLocation(selected.firstEntry().getValue(), alias.lock())
          && requireNonNull(lock.findOverlap(alias.lock())).isExact()
          && NameOrdering.mayWriteRows(selected.values(), reader.getReadScope(lock.name()))) {
        NameOrdering.insertAmongWriters(
            reader, NameOrdering.findPosition(reader, selected), selected);
      } else {
        int position = NameOrdering.findPosition(reader, selected);
        reader.optionalWriters.add(selected.headMap(position, true));
        // Only final drops follow the position, and they would leave nothing to read.
        if (!PartitionLocks.isAlias(lock)
            && !reader.redefinedInputs.contains(lock.name())
            && requireNonNull(lock.findOverlap(alias.lock())).isExact()) {
          NameOrdering.insertAmongWriters(reader, position, selected.tailMap(position, false));
        }
      }
    }
  }

  /**
   * Makes {@code node} follow the last job of each of {@code queues} that does not depend on it.
   */
  private static void addAcyclicEdges(
      JobNode node, List<NavigableMap<Integer, JobNode>> queues, AcyclicEdges<JobNode> edges) {
    for (NavigableMap<Integer, JobNode> queue : queues) {
      for (JobNode writer : queue.descendingMap().values()) {
        if (edges.tryAddEdge(writer, node)) {
          break;
        }
      }
    }
  }

  /** The other locations of a name hold single partitions, which the job may not use. */
  private static boolean isFirstLocation(JobNode node, LocationLock lock) {
    return !PartitionLocks.isAlias(lock)
        && node.locationLocks.stream()
            .filter(other -> other.name().equals(lock.name()) && other.isWrite() == lock.isWrite())
            .limit(1)
            .allMatch(lock::equals);
  }

  /** An overwrite that loads a subdirectory follows its writer, like any reader. */
  private static boolean readsDirectory(JobNode node, LocationLock directory) {
    return node.locationLocks.stream()
        .anyMatch(
            lock ->
                !lock.isWrite() && (lock.location() + "/").startsWith(directory.location() + "/"));
  }
}
