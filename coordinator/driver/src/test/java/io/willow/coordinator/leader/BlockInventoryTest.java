package io.willow.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.coordinator.membership.WorkerChannel;
import io.willow.coordinator.membership.WorkerRegistry;
import io.willow.coordinator.membership.WorkerSession;
import io.willow.coordinator.runtime.BackgroundQueue;
import io.willow.coordinator.runtime.ThreadEventLoop;
import io.willow.coordinator.state.ClusterState;
import io.willow.coordinator.state.Manifest;
import io.willow.coordinator.state.StateBuilder;
import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import io.willow.rpc.control.WorkerCommand;
import io.willow.rpc.control.WorkerInfo;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BlockInventoryTest implements WorkerRegistry.Listener, WorkerChannel {
  @AutoClose private final ThreadEventLoop loop = new ThreadEventLoop(Throwable::printStackTrace);
  private final List<WorkerCommand> commands = new ArrayList<>();
  private final StateBuilder builder = new StateBuilder();
  private BlockInventory inventory;

  @BeforeEach
  void startListing() {
    builder.commitChange("t", StateBuilder.CREATE, 1);
    ClusterState state = builder.getState();
    SplittableRandom random = new SplittableRandom(1);
    WorkerRegistry workers = new WorkerRegistry(loop, random, state.getMembers(), this);
    inventory = new BlockInventory(loop, new BackgroundQueue(loop), state, null, workers, random);
    workers.openSession(
        new WorkerInfo(new WorkerAddress("w1", "host", 1), 1, 1, "", 1, 1, 1, 1, 1, 1), this);
    assertThat(commands).hasAtLeastOneElementOfType(WorkerCommand.ListBlocks.class);
  }

  @Test
  void listingKeepsNoManifest() {
    assertThat(countKeptManifests(inventory::onFilesCommitted)).isZero();
  }

  @Test
  void largeDropKeepsOnlyItsFirstManifests() {
    assertThat(
            countKeptManifests(manifest -> inventory.onFilesUnreferenced(manifest, new BitSet())))
        .isBetween(1L, 50L);
  }

  @Test
  void dropOfManyPartitionsDeletesAllTheirFiles() {
    List<BlockId> blockIds = builder.commitChange("wide", StateBuilder.CREATE, 4_000);
    Manifest manifest =
        builder.getState().getCatalog().getBlocks().findEntry(blockIds.getFirst()).manifest();
    for (int index = 0; index < blockIds.size(); index++) {
      BitSet partitionFiles = new BitSet();
      partitionFiles.set(index);
      inventory.onFilesUnreferenced(manifest, partitionFiles);
    }

    inventory.onTick();

    assertThat(commands).contains(new WorkerCommand.DeleteBlocks(blockIds));
  }

  /** Passes 100 manifests of 4,000 files, to which nothing else refers. */
  private static long countKeptManifests(Consumer<Manifest> consumer) {
    List<WeakReference<Manifest>> references = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      references.add(passManifest(consumer));
    }
    System.gc();
    return references.stream().filter(reference -> !reference.refersTo(null)).count();
  }

  private static WeakReference<Manifest> passManifest(Consumer<Manifest> consumer) {
    StateBuilder otherState = new StateBuilder();
    BlockId blockId = otherState.commitChange("t", StateBuilder.CREATE, 4_000).getFirst();
    Manifest manifest =
        otherState.getState().getCatalog().getBlocks().findEntry(blockId).manifest();
    consumer.accept(manifest);
    return new WeakReference<>(manifest);
  }

  @Override
  public void onWorkerAvailable(WorkerSession worker) {
    inventory.onWorkerAvailable(worker);
  }

  @Override
  public void onWorkerUnavailable(WorkerSession worker) {}

  @Override
  public void onWorkerSlow(WorkerSession worker) {}

  @Override
  public void send(WorkerCommand command) {
    commands.add(command);
  }

  @Override
  public void close() {}
}
