package io.cutwatch.checker;

import java.util.List;

/** Runs a checker's tasks, which may run in any order or at once. */
public interface TaskRunner {
  /** Runs every task on the caller's thread. */
  TaskRunner INLINE = inOrder(1);

  /** The most tasks that it is worth dividing work into. */
  int parallelism();

  /** Returns once all have ended. If any throws, so does this. */
  void runAll(List<? extends Runnable> tasks);

  /** The same for the tasks that match: the work that more shares would divide. */
  default void runShards(List<? extends Runnable> tasks) {
    runAll(tasks);
  }

  /** Has work divided so many ways, and runs it all on the caller's thread. */
  static TaskRunner inOrder(int parallelism) {
    return new TaskRunner() {
      @Override
      public int parallelism() {
        return parallelism;
      }

      @Override
      public void runAll(List<? extends Runnable> tasks) {
        tasks.forEach(Runnable::run);
      }
    };
  }
}
