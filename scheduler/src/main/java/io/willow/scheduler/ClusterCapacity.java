package io.willow.scheduler;

/** The total resources of the workers that accept tasks. */
public record ClusterCapacity(int workerCount, int coreCount, long poolBytes) {}
