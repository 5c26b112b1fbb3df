package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.model.Gap;
import org.jspecify.annotations.Nullable;

/**
 * Whether a head lasted long enough on the wall clock.
 *
 * @param awaited for LATE, the history that must say more
 * @param sighting for LATE, the time at which that process must be seen alive, if that would do
 * @param gap for LOST. Null if the cause is lost history, which is a gap of the whole run
 * @param takeover for NO, the end of the life that the latest start is only taken to follow
 */
record Lasted(
    Answer answer,
    @Nullable Timeline awaited,
    @Nullable Reading sighting,
    @Nullable Gap gap,
    @Nullable Reading takeover) {
  static final Lasted YES = new Lasted(Answer.YES, null, null, null, null);
  static final Lasted NO = new Lasted(Answer.NO, null, null, null, null);

  static Lasted awaiting(Timeline history) {
    return new Lasted(Answer.LATE, history, null, null, null);
  }

  static Lasted awaiting(Reading sighting) {
    return new Lasted(Answer.LATE, sighting.process(), sighting, null, null);
  }

  static Lasted unknown(@Nullable Gap gap) {
    return new Lasted(Answer.LOST, null, null, gap, null);
  }

  static Lasted takenOverAfter(Reading lastSeen) {
    return new Lasted(Answer.NO, null, null, null, lastSeen);
  }

  /** For a head that must pass both tests. */
  Lasted and(Lasted other) {
    return other.weight() > weight() ? other : this;
  }

  private int weight() {
    return switch (answer) {
      case YES -> 0;
      case LOST -> 1;
      case LATE -> 2;
      case NO -> takeover == null ? 4 : 3;
    };
  }
}
