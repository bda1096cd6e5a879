package io.willow.coordinator.dependency;

import io.willow.coordinator.dependency.DependencyGraph.Vertex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Adds edges unless they close a cycle. One topological order proves that for most edges, which
 * saves a search of all jobs that follow. No other code may add edges meanwhile.
 */
public final class AcyclicEdges<V extends Vertex<V>> {
  private final int[] positionsByIndex;

  /** Has {@code p} if an edge leads from a position above {@code p} to one up to it. */
  private final BitSet crossedPositions = new BitSet();

  private @Nullable V searchedVertex;
  private BitSet dependents = new BitSet();

  /** Each of {@code vertices} must be at its index. They may have cycles. */
  public AcyclicEdges(List<V> vertices) {
    positionsByIndex = new int[vertices.size()];
    int[] waitCounts = vertices.stream().mapToInt(vertex -> vertex.predecessors.size()).toArray();
    Queue<V> ready = new PriorityQueue<>(DependencyGraph.getReadyOrder());
    vertices.stream().filter(vertex -> waitCounts[vertex.index] == 0).forEach(ready::add);
    List<V> sorted = new ArrayList<>();
    while (!ready.isEmpty()) {
      sorted.add(ready.remove());
      for (V successor : sorted.getLast().successors) {
        if (--waitCounts[successor.index] == 0) {
          ready.add(successor);
        }
      }
    }
    vertices.stream().filter(vertex -> waitCounts[vertex.index] > 0).forEach(sorted::add);
    for (int position = 0; position < sorted.size(); position++) {
      positionsByIndex[sorted.get(position).index] = position;
    }
    vertices.forEach(vertex -> vertex.successors.forEach(next -> recordEdge(vertex, next)));
  }

  /** Returns false, and adds nothing, if {@code predecessor} is or follows {@code vertex}. */
  public boolean tryAddEdge(V predecessor, V vertex) {
    // An edge into a vertex does not change its dependents, but may change those of any other.
    if (!vertex.equals(searchedVertex)) {
      searchedVertex = null;
    }
    int position = positionsByIndex[predecessor.index];
    if (position >= positionsByIndex[vertex.index] || crossedPositions.get(position)) {
      if (searchedVertex == null) {
        searchedVertex = vertex;
        dependents = DependencyGraph.findDependents(vertex);
      }
      if (dependents.get(predecessor.index)) {
        return false;
      }
    }
    predecessor.addSuccessor(vertex);
    recordEdge(predecessor, vertex);
    return true;
  }

  /** Adds an edge even if it closes a cycle. */
  public void addEdge(V predecessor, V vertex) {
    searchedVertex = null;
    predecessor.addSuccessor(vertex);
    recordEdge(predecessor, vertex);
  }

  private void recordEdge(V predecessor, V vertex) {
    int start = positionsByIndex[predecessor.index];
    int end = positionsByIndex[vertex.index];
    if (end < start) {
      crossedPositions.set(end, start);
    }
  }
}
