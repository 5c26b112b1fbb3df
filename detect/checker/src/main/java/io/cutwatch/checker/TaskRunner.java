package io.cutwatch.checker;

import java.util.ArrayList;
import java.util.List;

/** Runs a checker's tasks, which may run in any order or at once. */
public interface TaskRunner {
  /** Runs every task on the caller's thread. */
  TaskRunner INLINE = inOrder(1);

  /** The most tasks that it is worth dividing work into. */
  int parallelism();

  /** Returns once all have ended. If any throws, so does this. */
  void runAll(List<? extends Runnable> tasks);

  /** The same for the tasks that match, which more shares would divide, and others beside them. */
  default void runShards(List<? extends Runnable> shards, List<Runnable> beside) {
    List<Runnable> all = new ArrayList<>(shards);
    all.addAll(beside);
    runAll(all);
  }

  /**
   * Whether the next pass is to be encoded beside the shards, and taken in a step later. That fills
   * idle threads, but a little history is matched sooner without it.
   *
   * @param isBehind the shards have a new pass to match, and more than another is unread
   */
  default boolean encodesAhead(boolean isBehind) {
    return isBehind && parallelism() > 1;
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
