package io.willow.coordinator.dependency;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/** Operations on a graph whose edges say which job must precede which. */
public final class DependencyGraph {
  /** A job with its edges. */
  public abstract static class Vertex<V extends Vertex<V>> {
    public final Set<V> predecessors = new LinkedHashSet<>();
    public final Set<V> successors = new LinkedHashSet<>();

    /** The job's position in the listed order, which breaks ties. */
    public int index;

    /** It stands for edges from all its predecessors to all its successors, and is no job. */
    public boolean isJoin;

    protected abstract V getSelf();

    public void addSuccessor(V successor) {
      if (!successor.equals(this) && successor.predecessors.add(getSelf())) {
        successors.add(successor);
      }
    }
  }

  private DependencyGraph() {}

  /** A join comes first, so that it delays no job. */
  static <V extends Vertex<V>> Comparator<V> getReadyOrder() {
    return Comparator.comparingInt(vertex -> vertex.isJoin ? -1 : vertex.index);
  }

  /**
   * Empties the {@code predecessors} of all vertices. Each cycle is broken, and passed to {@code
   * onCycle} with each member before its predecessor.
   */
  public static <V extends Vertex<V>> List<V> sortTopologically(
      List<V> vertices, Consumer<List<V>> onCycle) {
    SequencedSet<V> unsorted = new LinkedHashSet<>(vertices);
    Queue<V> ready = new PriorityQueue<>(getReadyOrder());
    vertices.stream().filter(vertex -> vertex.predecessors.isEmpty()).forEach(ready::add);
    List<V> sorted = new ArrayList<>();
    while (!unsorted.isEmpty()) {
      while (ready.isEmpty()) {
        List<V> cycle = findCycle(unsorted.getFirst());
        breakCycle(cycle);
        onCycle.accept(cycle.stream().filter(member -> !member.isJoin).toList());
        cycle.stream().filter(member -> member.predecessors.isEmpty()).forEach(ready::add);
      }
      V vertex = ready.remove();
      unsorted.remove(vertex);
      sorted.add(vertex);
      for (V successor : vertex.successors) {
        if (successor.predecessors.remove(vertex) && successor.predecessors.isEmpty()) {
          ready.add(successor);
        }
      }
    }
    return sorted;
  }

  /** Follows unsorted predecessors from {@code start} to a cycle. */
  private static <V extends Vertex<V>> List<V> findCycle(V start) {
    Set<V> visited = new LinkedHashSet<>();
    V vertex = start;
    while (visited.add(vertex)) {
      vertex = vertex.predecessors.iterator().next();
    }
    List<V> path = List.copyOf(visited);
    return path.subList(path.indexOf(vertex), path.size());
  }

  /**
   * The edges in listed order stay, because they also order the jobs around the cycle. A join on a
   * cycle has no others.
   */
  private static <V extends Vertex<V>> void breakCycle(List<V> cycle) {
    for (int index = 0; index < cycle.size(); index++) {
      V member = cycle.get(index);
      V predecessor = cycle.get((index + 1) % cycle.size());
      if (predecessor.index > member.index && !predecessor.isJoin && !member.isJoin) {
        member.predecessors.remove(predecessor);
        predecessor.successors.remove(member);
      }
    }
  }

  /** Returns the indexes of {@code start} and of all vertices that follow it. */
  public static <V extends Vertex<V>> BitSet findDependents(V start) {
    BitSet dependents = new BitSet();
    Deque<V> pending = new ArrayDeque<>(List.of(start));
    while (!pending.isEmpty()) {
      V next = pending.remove();
      if (!dependents.get(next.index)) {
        dependents.set(next.index);
        pending.addAll(next.successors);
      }
    }
    return dependents;
  }
}
