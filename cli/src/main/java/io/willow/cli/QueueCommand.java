package io.willow.cli;

import io.willow.api.QueueStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "queue", description = "List queues and set their weights.")
final class QueueCommand {
  @Command(name = "list", description = "List the queues that have jobs or a weight.")
  void listQueues(@Mixin ClusterOption cluster, @Mixin JsonOption output) throws IOException {
    output.printValue(
        cluster.createClient().listQueues(),
        queues -> {
          TextTable table = new TextTable("queue", "weight", "running", "queued");
          queues.forEach(
              queue ->
                  table.addRow(
                      queue.name(),
                      queue.weight(),
                      queue.runningJobCount(),
                      queue.queuedJobCount()));
          System.out.print(table.render());
        });
  }

  @Command(name = "set", description = "Set a queue's weight. It applies to running jobs too.")
  void setWeight(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--weight",
              required = true,
              paramLabel = "N",
              description = "1 (default) to 1000.")
          int weight)
      throws IOException {
    cluster.createClient().setQueueWeight(name, new QueueStatus.Weight(weight));
  }
}
