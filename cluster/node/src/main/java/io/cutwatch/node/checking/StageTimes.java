package io.cutwatch.node.checking;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/** Adds up the time of a checker's tasks, by their kind. For that checker's thread alone. */
public final class StageTimes {
  private static final class Stage {
    long elapsedNanos;
    long allNanos;
    long longestNanos;
  }

  private final Map<Class<?>, Stage> stages = new LinkedHashMap<>();

  /**
   * A batch has ended, of whose time the tasks of this kind get their part. The longest is what
   * they would take with threads to spare.
   */
  void add(Class<?> kind, long elapsedNanos, long allNanos, long longestNanos) {
    Stage stage = stages.computeIfAbsent(kind, first -> new Stage());
    stage.elapsedNanos += elapsedNanos;
    stage.allNanos += allNanos;
    stage.longestNanos += longestNanos;
  }

  /** The part of the batches' time so far that went to this task's kind. */
  long elapsedNanos(Runnable task) {
    Stage stage = stages.get(task.getClass());
    return stage == null ? 0 : stage.elapsedNanos;
  }

  /** Divides so much time among the stages and the rest, in units of so many nanoseconds. */
  public String describe(long totalNanos, double unitNanos) {
    var text = new StringJoiner("; ");
    long restNanos = totalNanos;
    for (var each : stages.entrySet()) {
      Stage stage = each.getValue();
      restNanos -= stage.elapsedNanos;
      text.add(
          String.format(
              Locale.ROOT,
              "%s %.0f (all %.0f, longest %.0f)",
              each.getKey().getSimpleName().replaceFirst("[$].*", ""),
              stage.elapsedNanos / unitNanos,
              stage.allNanos / unitNanos,
              stage.longestNanos / unitNanos));
    }
    return text.add(String.format(Locale.ROOT, "the rest %.0f", restNanos / unitNanos)).toString();
  }

  void clear() {
    stages.clear();
  }
}
