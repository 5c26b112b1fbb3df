package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.derived.LocalTest;
import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.scratch.Scratch;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The intervals of a local part, worked out from its flags' tracks, from any time on. */
public class TrackedIntervals implements SeekableIntervals {
  /** Why there is no head. */
  public enum Lack {
    /** A flag that must be up is down. Its rise will propose the instance again. */
    RISE,
    /** A flag that must be down is up: see {@link #blockingTrack}. */
    FALL,
    /** The history is in a gap. */
    KNOWLEDGE
  }

  /** For each term at each time that is tried: a search of its track from the end. */
  static final int TERM_EFFORT = 200;

  /** A search tries so many times before it spends effort, or pauses. */
  private static final int FREE_TRIES = 64;

  private final Timeline timeline;
  private final Breaks breaks;
  private final KeyIndex index;
  private final Tracks tracks;
  private final List<Literal> literals;
  private final long[] trackOf;
  private final long through;

  private long from;
  private boolean searched;
  private boolean found;
  private boolean atDeath;
  private @Nullable Effort pace;
  private boolean paused;
  private long start;
  private long end;
  private Lack lack = Lack.RISE;
  private long blockingTrack = Scratch.NULL;

  /** The tracks have every change up to {@code through}. */
  public TrackedIntervals(List<Literal> literals, KeyIndex index, long through) {
    this.literals = literals;
    this.index = index;
    tracks = index.tracks();
    this.through = through;
    timeline = literals.get(0).process();
    breaks = timeline.breaks();
    trackOf = new long[literals.size()];
    for (int i = 0; i < trackOf.length; i++) {
      trackOf[i] = index.track(timeline, literals.get(i).flag(), literals.get(i).key());
    }
  }

  @Override
  public long from() {
    return from;
  }

  @Override
  public void paceBy(Effort effort) {
    pace = effort;
  }

  /** To go on, {@link #resume}. */
  @Override
  public boolean isPaused() {
    return paused;
  }

  @Override
  public void resume() {
    if (paused) {
      moveTo(from);
    }
  }

  @Override
  public void moveTo(long time) {
    from = time;
    paused = false;
    searched = false;
  }

  @Override
  public long lastChange(LongPredicate test) {
    long last = 0;
    for (long track : trackOf) {
      long count = tracks.countWhile(track, test);
      last = count == 0 ? last : Math.max(last, tracks.time(track, count - 1));
    }
    return last;
  }

  @Override
  public boolean findHead() {
    if (!searched) {
      searched = true;
      atDeath = false;
      long held = from;
      long tries = 0;
      do {
        from = held;
        if (++tries > index.thresholds().cap(FREE_TRIES) && mustPause()) {
          paused = true;
          found = false;
          return false;
        }
        held = notBefore(from);
        atDeath = held != from && startsAtDeathBefore(held);
      } while (held != from && held != Breaks.NEVER && !atDeath);
      found = held == from || atDeath;
      start = atDeath ? Math.min(through, held - 1) : start;
      end = atDeath ? held : end;
    }
    return found;
  }

  /** For a part that is false until this time, or for good. */
  private boolean startsAtDeathBefore(long time) {
    WallLimits limits = index.limits();
    if (time != Breaks.NEVER) {
      return time <= through
          && limits.seesDeathBefore(timeline, time)
          && holdsWithoutGauges(time - 1);
    }
    return limits.seesGaugesDie()
        ? timeline.hasEnded() && through == timeline.known() && holdsWithoutGauges(through)
        : index.outages().startsAtDeath(literals, through);
  }

  /** A death lowers no flag, but neither does it start a part that needs one raised. */
  private boolean holdsWithoutGauges(long time) {
    for (int i = 0; i < trackOf.length; i++) {
      Literal term = literals.get(i);
      if (!term.negated()
          || (!LocalTest.isNamed(term.flagName())
              && tracks.countWhile(trackOf[i], toggled -> toggled <= time) % 2 == 1)) {
        return false;
      }
    }
    return !breaks.isInGap(time) && !hasHiddenTerm(time);
  }

  /**
   * A time, from this one, before which the part cannot hold. If that is the time itself, the part
   * holds there, and the interval's start and end have been set.
   */
  private long notBefore(long time) {
    start = breaks.lastSplit(time);
    end = breaks.nextSplit(time);
    long earliest = time;
    if (breaks.isInGap(time) || hasHiddenTerm(time)) {
      earliest = end <= through ? end : Breaks.NEVER;
      lack = Lack.KNOWLEDGE;
    }
    for (int i = 0; i < trackOf.length; i++) {
      long track = trackOf[i];
      long passed = tracks.countWhile(track, toggled -> toggled <= time);
      long next = passed < tracks.count(track) ? tracks.time(track, passed) : Breaks.NEVER;
      boolean negated = literals.get(i).negated();
      if ((passed % 2 == 1) != negated) {
        start = passed == 0 ? start : Math.max(start, tracks.time(track, passed - 1));
        end = Math.min(end, next);
      } else if (next != Breaks.NEVER) {
        earliest = Math.max(earliest, next);
      } else if (negated) {
        earliest = next;
        lack = Lack.FALL;
        blockingTrack = track;
      } else {
        lack = Lack.RISE;
        return next;
      }
    }
    return earliest;
  }

  private boolean hasHiddenTerm(long time) {
    return breaks.lacksKeys(time) && literals.stream().anyMatch(term -> term.isHiddenAt(time));
  }

  private boolean mustPause() {
    if (pace == null) {
      return false;
    }
    pace.spend((long) TERM_EFFORT * trackOf.length);
    return pace.exhausted();
  }

  @Override
  public Lack lack() {
    return lack;
  }

  /** Whether it has no head, and only a rise can give it one. */
  public boolean needsARise() {
    return !findHead() && lack == Lack.RISE;
  }

  public long blockingTrack() {
    return blockingTrack;
  }

  @Override
  public Timeline timeline() {
    return timeline;
  }

  @Override
  public List<Literal> literals() {
    return literals;
  }

  @Override
  public Map<String, Long> values() {
    return index.valuesOf(literals, start);
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public boolean startsAtDeath() {
    return found && atDeath;
  }

  @Override
  public long lastFall() {
    long last = 0;
    for (long track : trackOf) {
      long passed = tracks.countWhile(track, toggled -> toggled <= start);
      if (passed > 0) {
        last = Math.max(last, passed % 2 == 1 ? start + 1 : tracks.time(track, passed - 1));
      }
    }
    return last;
  }

  @Override
  public long firstUpOn(Timeline namesake, long time) {
    long first = Breaks.NEVER;
    for (Literal literal : literals) {
      long track = index.track(namesake, literal.flag(), literal.key());
      long passed = tracks.countWhile(track, toggled -> toggled <= time);
      if (passed % 2 == 1) {
        return time;
      }
      first = passed < tracks.count(track) ? Math.min(first, tracks.time(track, passed)) : first;
    }
    return first;
  }

  @Override
  public long throughOn(Timeline namesake) {
    return index.through(namesake);
  }

  @Override
  public long end() {
    return isOpen() ? through + 1 : end;
  }

  @Override
  public boolean isOpen() {
    return end > through;
  }

  @Override
  public void drop() {
    moveTo(end);
  }

  @Override
  public void dropThrough(long time) {
    moveTo(Math.max(end, Math.min(time, through)));
  }

  @Override
  public void passOpen() {
    found = false;
    lack = Lack.RISE;
  }

  @Override
  public long through() {
    return paused ? from - 1 : through;
  }

  /**
   * The number counts only the intervals that start after the floor, since older ones get freed.
   */
  @Override
  public long number() {
    long floor = index.floor(timeline);
    if (trackOf.length == 1 && !literals.get(0).negated() && breaks.firstHole() > start) {
      return risesBy(Math.max(floor, start)) - risesBy(floor);
    }
    return index
        .numbering()
        .of(
            literals,
            floor,
            atDeath ? start + 1 : start,
            new TrackedIntervals(literals, index, through));
  }

  @Override
  public boolean isNumberedFromFloor() {
    return true;
  }

  private long risesBy(long latest) {
    return (tracks.countWhile(trackOf[0], time -> time <= latest) + 1) / 2;
  }
}
