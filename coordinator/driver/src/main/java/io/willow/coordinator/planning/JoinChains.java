package io.willow.coordinator.planning;

import static java.util.Objects.requireNonNull;

import io.willow.coordinator.dependency.AcyclicEdges;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Orders a job after or before many unordered {@code jobs} with one edge. Thousands of users of a
 * table would otherwise each have an edge for every writer of a partition's directory.
 */
final class JoinChains {
  private final NavigableMap<Integer, JobNode> jobs;

  /** By the index of a job, the vertex that follows it and all earlier ones. */
  private final NavigableMap<Integer, JobNode> prefixJoins = new TreeMap<>();

  /** By the index of a job, the vertex that precedes it and all later ones. */
  private final NavigableMap<Integer, JobNode> suffixJoins = new TreeMap<>();

  /** Appends the joins to {@code vertices}, in which each vertex is at its index. */
  JoinChains(NavigableMap<Integer, JobNode> jobs, List<JobNode> vertices) {
    this.jobs = jobs;
    for (JobNode job : jobs.values()) {
      job.addSuccessor(appendJoin(prefixJoins, job, vertices));
      appendJoin(suffixJoins, job, vertices).addSuccessor(job);
    }
  }

  private static JobNode appendJoin(
      NavigableMap<Integer, JobNode> chain, JobNode job, List<JobNode> vertices) {
    JobNode join = job.createJoin(vertices.size());
    vertices.add(join);
    if (!chain.isEmpty()) {
      chain.lastEntry().getValue().addSuccessor(join);
    }
    chain.put(job.index, join);
    return join;
  }

  void followEarlierJobs(JobNode node) {
    if (prefixJoins.lowerEntry(node.index) instanceof Map.Entry<Integer, JobNode> join) {
      join.getValue().addSuccessor(node);
    }
  }

  void precedeLaterJobs(JobNode node) {
    if (suffixJoins.higherEntry(node.index) instanceof Map.Entry<Integer, JobNode> join) {
      node.addSuccessor(join.getValue());
    }
  }

  /** An edge that closes a cycle gets no join, since breaking the cycle may remove it. */
  void followAllJobs(JobNode node, AcyclicEdges<JobNode> edges) {
    if (!edges.tryAddEdge(prefixJoins.lastEntry().getValue(), node)) {
      jobs.values().forEach(job -> edges.addEdge(job, node));
    }
  }

  /** Makes {@code node} follow the jobs before {@code endIndex} that do not depend on it. */
  void followIndependentJobs(JobNode node, int endIndex, AcyclicEdges<JobNode> edges) {
    for (JobNode job : jobs.headMap(endIndex, false).descendingMap().values()) {
      if (edges.tryAddEdge(requireNonNull(prefixJoins.get(job.index)), node)) {
        return;
      }
      var _ = edges.tryAddEdge(job, node);
    }
  }
}
