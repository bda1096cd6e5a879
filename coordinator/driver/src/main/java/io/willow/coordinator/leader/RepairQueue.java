package io.willow.coordinator.leader;

import io.willow.rpc.BlockId;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;

/** The blocks that may need a copy, ordered by the smallest failure that would lose them. */
final class RepairQueue {
  /** Bounds the work of one round for each urgency, when most blocks cannot be copied now. */
  private static final int MAX_DEFERRALS_PER_ROUND = 256;

  /** The most urgent comes first. */
  enum Urgency {
    SINGLE_COPY,
    SINGLE_RACK,
    BELOW_TARGET
  }

  private final Map<Urgency, SequencedSet<BlockId>> blockIds = new EnumMap<>(Urgency.class);

  RepairQueue() {
    for (Urgency urgency : Urgency.values()) {
      blockIds.put(urgency, new LinkedHashSet<>());
    }
  }

  int size() {
    return blockIds.values().stream().mapToInt(SequencedSet::size).sum();
  }

  /** A block that is already queued keeps its position, unless its urgency has changed. */
  void addBlock(BlockId blockId, Urgency urgency) {
    blockIds.forEach(
        (queueUrgency, queue) -> {
          if (queueUrgency == urgency) {
            queue.add(blockId);
          } else {
            queue.remove(blockId);
          }
        });
  }

  /**
   * Removes at most {@code maxCount} blocks of each urgency. Those that {@code handler} refuses are
   * queued again behind the others of their urgency.
   */
  void pollBlocks(int maxCount, Predicate<BlockId> handler) {
    for (SequencedSet<BlockId> queue : blockIds.values()) {
      List<BlockId> deferred = new ArrayList<>();
      for (int count = 0;
          count < maxCount && !queue.isEmpty() && deferred.size() < MAX_DEFERRALS_PER_ROUND;
          count++) {
        BlockId blockId = queue.removeFirst();
        if (!handler.test(blockId)) {
          deferred.add(blockId);
        }
      }
      queue.addAll(deferred);
    }
  }
}
