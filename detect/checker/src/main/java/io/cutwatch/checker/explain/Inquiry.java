package io.cutwatch.checker.explain;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.model.Insight;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A question to a checker's index. It changes no answer, and is answered in short slices between
 * the checker's own steps, so that it delays no detection by more than one slice.
 */
public abstract class Inquiry {
  /** About two milliseconds. */
  public static final long EFFORT_PER_STEP = 400_000;

  /** For all of one inquiry's searches. What they have not found by then is left out. */
  static final long SEARCH_EFFORT = 24_000_000;

  private final Effort effort;
  private final Deque<BooleanSupplier> tasks = new ArrayDeque<>();
  private @Nullable Insight answer;
  private long effortSpent;

  Inquiry(Effort effort) {
    this.effort = effort;
  }

  /** Does a slice of work. False if it has its answer, or must wait for history to be read. */
  public final boolean step() {
    if (answer != null || !isReady()) {
      return false;
    }
    long before = effort.total();
    while (!tasks.isEmpty() && effort.total() - before < EFFORT_PER_STEP) {
      if (!tasks.element().getAsBoolean()) {
        tasks.remove();
      }
    }
    effortSpent += effort.total() - before;
    return !tasks.isEmpty();
  }

  /** In all its steps so far. */
  public final long effortSpent() {
    return effortSpent;
  }

  /** Null until the answer is known. */
  public final @Nullable Insight answer() {
    return answer;
  }

  final Effort effort() {
    return effort;
  }

  abstract boolean isReady();

  /** Adds a task that is called again for as long as it returns true. */
  final void repeat(BooleanSupplier task) {
    tasks.add(task);
  }

  final void once(Runnable task) {
    repeat(
        () -> {
          task.run();
          return false;
        });
  }

  final void conclude(Insight insight) {
    answer = insight;
  }
}
