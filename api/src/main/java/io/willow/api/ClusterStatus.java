package io.willow.api;

import java.util.List;

/** Every node that has joined, and the number of stored files that await repair. */
public record ClusterStatus(List<NodeStatus> nodes, long underReplicatedFileCount) {}
