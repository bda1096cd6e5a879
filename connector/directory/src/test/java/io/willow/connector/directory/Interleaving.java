package io.willow.connector.directory;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Runs two actions one at a time, and switches between them at points that a seed selects. */
final class Interleaving {
  private static final int MEAN_STEPS_PER_TURN = 10;

  private final List<Semaphore> turns = List.of(new Semaphore(1), new Semaphore(0));

  // Guarded by the turn.
  private final SplittableRandom random;
  private int runningIndex;
  private boolean hasActionEnded;

  Interleaving(long seed) {
    random = new SplittableRandom(seed);
  }

  void runActions(Runnable first, Runnable second) {
    CompletableFuture.allOf(startAction(0, first), startAction(1, second)).join();
  }

  /** May run the other action for some steps before it returns. */
  void yieldTurn() {
    int index = runningIndex;
    if (!hasActionEnded && random.nextInt(MEAN_STEPS_PER_TURN) == 0) {
      turns.get(1 - index).release();
      awaitTurn(index);
    }
  }

  private CompletableFuture<Void> startAction(int index, Runnable action) {
    return CompletableFuture.runAsync(
        () -> {
          awaitTurn(index);
          try {
            action.run();
          } finally {
            hasActionEnded = true;
            turns.get(1 - index).release();
          }
        },
        Thread::startVirtualThread);
  }

  private void awaitTurn(int index) {
    turns.get(index).acquireUninterruptibly();
    runningIndex = index;
  }
}
