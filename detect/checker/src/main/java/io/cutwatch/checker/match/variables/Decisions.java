package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Decides the instances that a {@link Join} proposes, and keeps those that must wait. */
public interface Decisions {
  /** Returns whether the instance had been detected already. */
  boolean propose(Instance instance, Binding binding);

  /** Whether it has dealt with a proposal without the instance, which may be costly to make. */
  default boolean proposeBriefly(Binding binding) {
    return false;
  }

  /** The index has taken a rise, a fall, or a change that clears all flags. */
  default void took(Change change) {}

  /** Tries the pending instances that are due, and says whether the effort ran out first. */
  boolean retry();

  /** Drops any work in hand, which rests on where tracks lie and on the floor. */
  default void forgetUnfinished() {}

  RetryQueues retries();

  /** A track has gone down. */
  default void fell(long track) {
    retries().fell(track, (queues, pendingInstance) -> retries().makeReady(pendingInstance));
  }

  /** Whether the instance was proposed, and waits to be decided. */
  boolean isPending(Instance instance);

  /** In plain words; empty if nothing in particular. */
  String waitingFor();

  /**
   * Keeps what the instances that wait need. Returns for each process the time up to which its
   * starts can bring no further match, or null if there are too many to say.
   */
  @Nullable ToLongFunction<Timeline> need(TrimBounds bounds);

  /** Whether no instance waits for history, or for its turn. */
  boolean isIdle();

  /** As {@code Matcher.close}. */
  default void close() {}

  void save(Saver out);

  void load(Loader in);
}
