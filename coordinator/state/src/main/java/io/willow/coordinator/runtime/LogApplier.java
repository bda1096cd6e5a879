package io.willow.coordinator.runtime;

import io.willow.coordinator.state.ClusterState;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs the log's events in order, and spreads one with many steps over several turns of the loop.
 */
public final class LogApplier {
  private static final long MAX_TURN_MILLIS = 5;

  /** Lets a simulation, whose clock stands still during a turn, reach partly applied entries. */
  private static final int MAX_STEPS_PER_TURN = 1_024;

  private final EventLoop loop;
  private final ClusterState state;

  /** Omits the running event, so that its snapshot is garbage while its steps run. */
  private final Queue<Runnable> starts = new ArrayDeque<>();

  /** The first is that of the running event. */
  private final Queue<Runnable> completions = new ArrayDeque<>();

  public LogApplier(EventLoop loop, ClusterState state) {
    this.loop = loop;
    this.state = state;
  }

  /** Runs {@code start} after all earlier events, then the state's steps and {@code onComplete}. */
  public void addEvent(Runnable start, Runnable onComplete) {
    completions.add(onComplete);
    if (completions.size() == 1) {
      start.run();
      continueEvent();
    } else {
      starts.add(start);
    }
  }

  private void continueEvent() {
    long endMillis = loop.getElapsedMillis() + MAX_TURN_MILLIS;
    for (int stepCount = 0; !completions.isEmpty(); stepCount++) {
      if (state.hasSteps()) {
        if (stepCount >= MAX_STEPS_PER_TURN || loop.getElapsedMillis() > endMillis) {
          loop.execute(this::continueEvent);
          return;
        }
        state.runStep();
      } else {
        completions.element().run();
        completions.remove();
        if (!starts.isEmpty()) {
          starts.remove().run();
        }
      }
    }
  }
}
