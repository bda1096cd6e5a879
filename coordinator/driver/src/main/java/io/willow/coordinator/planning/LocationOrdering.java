package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.dependency.DependencyGraph;
import io.willow.coordinator.dependency.LocationIndex;
import io.willow.coordinator.dependency.LocationLock;
import io.willow.spi.FileConnector;
import io.willow.spi.RowScope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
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
          if (writers
              .index
              .findOverlapping(lock, other -> other.name().equals(lock.name()))
              .stream()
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
      return new WriterQueue(lock, nodes, new WriterSelector(nodes));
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
      return streamWriters().findAny().isEmpty();
    }

    boolean intersects(TableWriters writers) {
      return streamWriters().anyMatch(writers::contains);
    }

    private Stream<JobNode> streamWriters() {
      return selections.stream()
          .flatMap(
              selected ->
                  selected.values().stream()
                      .takeWhile(writer -> NameOrdering.isEarlierOrInSameFile(writer, reader)));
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

    boolean contains(JobNode node) {
      return selections.stream().anyMatch(selected -> selected.containsKey(node.index));
    }

    JobNode findFirst() {
      return selections.stream()
          .flatMap(selected -> selected.values().stream().limit(1))
          .min(Comparator.comparingInt(node -> node.index))
          .orElseThrow();
    }
  }

  /** Finds a run's writers by location. */
  private static final class LocationWriters {
    final LocationIndex<WriterQueue> index = new LocationIndex<>();
    private final Map<LocationLock, TableWriters> tableWriters = new HashMap<>();

    LocationWriters(List<JobNode> nodes) {
      for (JobNode node : nodes) {
        for (LocationLock lock : node.locationLocks) {
          if (lock.isWrite()) {
            index
                .computeIfAbsent(lock, () -> WriterQueue.create(lock))
                .nodes()
                .put(node.index, node);
          }
        }
      }
    }

    /** Returns the writers of the files of {@code read} before {@code reader} or in its file. */
    EarlierWriters findEarlierWriters(JobNode reader, LocationLock read) {
      return new EarlierWriters(
          reader,
          index.findOverlapping(read, _ -> true).stream()
              .map(queue -> queue.selectInputWriters(reader, read))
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

  /** Requires the edges by name. */
  static void addLocationEdges(List<JobNode> nodes) {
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
    nodes.forEach(node -> addAcyclicEdges(node, node.optionalWriters));
    nodes.forEach(node -> addAcyclicEdges(node, node.unrelatedWriters));
  }

  private static void addLocationWriter(
      JobNode writer, LocationLock lock, LocationWriters writers) {
    for (WriterQueue alias : writers.index.findAliases(lock)) {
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
    for (WriterQueue alias : writers.index.findAliases(lock)) {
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
  private static void addAcyclicEdges(JobNode node, List<NavigableMap<Integer, JobNode>> queues) {
    if (queues.isEmpty()) {
      return;
    }
    BitSet dependents = DependencyGraph.findDependents(node);
    for (NavigableMap<Integer, JobNode> queue : queues) {
      queue.descendingMap().values().stream()
          .filter(writer -> !dependents.get(writer.index))
          .findFirst()
          .ifPresent(writer -> writer.addSuccessor(node));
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
