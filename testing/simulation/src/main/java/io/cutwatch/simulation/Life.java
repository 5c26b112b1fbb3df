package io.cutwatch.simulation;

import io.cutwatch.wire.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/** One run of a program, from its start to its death. Its tasks wait while it is paused. */
final class Life implements Loop {
  /** Thrown by a fake to end the program in the middle of what it is doing. */
  static final class Death extends Error {
    private static final long serialVersionUID = 1L;

    Death() {
      super(null, null, false, false);
    }
  }

  final String machine;

  private final Timeline time;
  private final Runnable onDeath;
  private final Queue<Runnable> held = new ArrayDeque<>();
  private boolean alive = true;
  private boolean paused;

  Life(String machine, Timeline time, Runnable onDeath) {
    this.machine = machine;
    this.time = time;
    this.onDeath = onDeath;
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  @Override
  public void after(long delayMillis, Runnable task) {
    time.after(delayMillis, () -> runNow(task));
  }

  void every(long millis, Runnable task) {
    after(
        millis,
        () -> {
          task.run();
          every(millis, task);
        });
  }

  void runNow(Runnable task) {
    if (paused) {
      held.add(task);
    } else if (alive) {
      try {
        task.run();
      } catch (Death death) {
        onDeath.run();
      }
    }
  }

  void setPaused(boolean pause) {
    paused = pause;
    while (!paused && !held.isEmpty()) {
      runNow(held.remove());
    }
  }

  void end() {
    alive = false;
  }

  boolean isAlive() {
    return alive;
  }

  boolean isRunning() {
    return alive && !paused;
  }
}
