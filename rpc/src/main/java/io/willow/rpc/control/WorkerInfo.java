package io.willow.rpc.control;

import io.willow.rpc.WorkerAddress;

/**
 * What is constant about one worker process.
 *
 * @param incarnation random for each process; shuffle output does not outlive it, blocks do
 * @param maxMinimumBytes the largest task minimum that the worker can admit
 */
public record WorkerInfo(
    WorkerAddress address,
    long incarnation,
    long pid,
    String dataDirectory,
    int cores,
    int taskSlots,
    long memoryBytes,
    long poolBytes,
    int pageBytes,
    long maxMinimumBytes) {
  public String id() {
    return address.id();
  }
}
