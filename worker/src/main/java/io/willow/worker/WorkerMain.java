package io.willow.worker;

import io.willow.memory.MemoryConfig;
import io.willow.memory.MemoryPolicy;
import io.willow.memory.ProcessLimit;
import io.willow.plan.sizing.MemoryMinimums;
import io.willow.rpc.NodeConfig;
import io.willow.worker.disk.DataDisks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The worker process. It has no shutdown procedure: being killed at any instant is safe. */
public final class WorkerMain {
  private WorkerMain() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 1) {
      System.err.println("Usage: WorkerMain CONFIGURATION_FILE");
      System.exit(2);
    }
    NodeConfig config = NodeConfig.load(Path.of(arguments[0]));
    DataDisks disks =
        new DataDisks(config.listDataDirectories(), config.listUnmountedDirectories());
    var _ = new Worker(config, disks, createMemoryConfig(config, disks));
  }

  private static MemoryConfig createMemoryConfig(NodeConfig config, DataDisks disks) {
    int cores = Math.toIntExact(config.getLong("worker.cores"));
    long poolBytes = config.getLong("worker.pool.bytes");
    List<Path> spillDirectories = disks.listSpillDirectories();
    return MemoryConfig.builder(poolBytes, spillDirectories.getFirst())
        .spillDirectories(spillDirectories)
        .diskHealth(disks)
        .processLimit(
            new ProcessLimit(
                config.getLong("worker.memory.bytes"),
                config.getLong("worker.memory.slack-bytes", 0),
                Math.min(poolBytes, config.getLong("worker.pool.guaranteed-bytes", poolBytes)),
                reason -> ProcessReplacement.replaceJvm(Worker.getNodeDirectory(config), reason)))
        .cores(cores)
        .usefulShareBytes(MemoryMinimums.USEFUL_SHARE_BYTES)
        .taskSlots(
            Math.toIntExact(
                config.getLong(
                    "worker.task-slots", (long) MemoryConfig.DEFAULT_SLOTS_PER_CORE * cores)))
        .policy(
            MemoryPolicy.valueOf(config.memoryPolicy().toUpperCase(Locale.ROOT).replace('-', '_')))
        .spillBudgetBytes(
            config.getLong("worker.spill.budget-bytes", Long.MAX_VALUE) / spillDirectories.size())
        .spillBytesPerSecond(config.getLong("worker.spill.bytes-per-second", 0))
        .spillOperationsPerSecond(config.getLong("worker.spill.operations-per-second", 0))
        .watchdogTimeout(
            Duration.ofSeconds(
                config.getLong(
                    "worker.watchdog.timeout-seconds",
                    MemoryConfig.DEFAULT_WATCHDOG_TIMEOUT.toSeconds())))
        .stress(config.getBoolean("memory.stress"))
        .spillCodec(new Lz4SpillCodec())
        .build();
  }
}
