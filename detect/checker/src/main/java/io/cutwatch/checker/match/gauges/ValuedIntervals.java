package io.cutwatch.checker.match.gauges;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.derived.Sought;
import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.variables.Join;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The intervals of a local part, where each new value of a paired gauge starts another. They can be
 * limited to those that start early enough, and to those whose values make the comparison hold.
 */
final class ValuedIntervals implements SeekableIntervals {
  private final KeyIndex index;
  private final Effort effort;
  private final Pairing pairing;
  private final ValueTracks tracks;
  private final TrackedIntervals flags;
  private final long floor;

  /** None, one, or the left and then the right. */
  private final long[] paired;

  private Predicate<Intervals> isEarly = any -> true;
  private @Nullable Sought sought;
  private long from;
  private boolean searched;
  private boolean found;
  private long start;
  private long end;

  ValuedIntervals(Join.Context context, Pairing pairing, List<Literal> part, long through) {
    this.pairing = pairing;
    index = context.index();
    effort = context.watch().shard().effort();
    tracks = pairing.tracks();
    Timeline process = part.get(0).process();
    flags = new TrackedIntervals(part, index, through);
    floor = context.watch().origin().floor(process);
    paired = pairing.tracksIn(part);
  }

  /**
   * Starts afresh, without the intervals that end by this time, or from the first that is not
   * early.
   */
  void limit(long time, Predicate<Intervals> early) {
    isEarly = early;
    sought = null;
    moveTo(time);
  }

  /** For a part with one paired gauge. It lasts until the next {@link #limit}. */
  void keepOnly(Sought values) {
    sought = values;
    searched = false;
  }

  @Override
  public long from() {
    return from;
  }

  @Override
  public void moveTo(long time) {
    from = Math.max(time, Math.min(floor, through()));
    searched = false;
  }

  @Override
  public TrackedIntervals.Lack lack() {
    return flags.lack();
  }

  @Override
  public long lastChange(LongPredicate test) {
    long last = flags.lastChange(test);
    for (long track : paired) {
      long count = track == NULL ? 0 : tracks.countWhile(track, test);
      last =
          count > 0 && count > tracks.first(track)
              ? Math.max(last, tracks.time(track, count - 1))
              : last;
    }
    return last;
  }

  @Override
  public boolean findHead() {
    if (!searched) {
      searched = true;
      long held =
          LongStream.of(paired).anyMatch(track -> track == NULL) ? Breaks.NEVER : notBefore(from);
      while (held != from && held != Breaks.NEVER) {
        from = held;
        held = notBefore(from);
      }
      found = held == from;
    }
    return found;
  }

  /** As in {@link TrackedIntervals}. */
  private long notBefore(long time) {
    effort.spend(Join.LOOKUP_EFFORT);
    flags.moveTo(time);
    if (!flags.findHead()) {
      return Breaks.NEVER;
    }
    long now = Math.max(time, flags.start());
    start = flags.start();
    end = flags.isOpen() ? Breaks.NEVER : flags.end();
    for (long track : paired) {
      long entry = tracks.indexAt(track, now);
      start = Math.max(start, tracks.time(track, entry));
      end = Math.min(end, tracks.end(track, entry));
    }
    if (!isEarly.test(this)) {
      return Breaks.NEVER;
    }
    if (paired.length == 2) {
      return pairing.sought(Pairing.RIGHT, value()).has(valueOf(paired[1])) ? time : end;
    }
    return sought == null || sought.has(value()) ? time : nextWith(sought, now);
  }

  private long nextWith(Sought values, long now) {
    long entry = tracks.indexAt(paired[0], now);
    return pairing.last(paired[0], values) < entry
        ? Breaks.NEVER
        : tracks.time(paired[0], tracks.next(paired[0], entry, values));
  }

  /** That of its first paired gauge, in the head. */
  long value() {
    return valueOf(paired[0]);
  }

  private long valueOf(long track) {
    return tracks.value(track, tracks.indexAt(track, start));
  }

  @Override
  public void passOpen() {
    found = false;
    flags.passOpen();
  }

  @Override
  public void drop() {
    moveTo(end);
  }

  @Override
  public void dropThrough(long time) {
    moveTo(Math.max(end, Math.min(time, through())));
  }

  /** Within each interval of the flags, the values are counted and not visited. */
  @Override
  public long number() {
    var spare = new TrackedIntervals(literals(), index, through());
    long count = startsAtDeath() && start >= floor ? 1 : 0;
    spare.moveTo(floor);
    while (spare.findHead() && spare.start() <= start) {
      effort.spend(Join.LOOKUP_EFFORT);
      count += spare.start() > floor && !spare.startsAtDeath() ? 1 : 0;
      count += newValues(Math.max(floor, spare.start()), Math.min(start, spare.end() - 1));
      if (spare.isOpen()) {
        break;
      }
      spare.drop();
    }
    return count;
  }

  private long newValues(long after, long through) {
    long count = 0;
    long lastSet = 0;
    for (long track : after < through ? paired : new long[0]) {
      long last = tracks.indexAt(track, through);
      // Only one gauge that is on both sides is set on both at once.
      count += tracks.time(track, last) == lastSet ? 0 : last - tracks.indexAt(track, after);
      lastSet = tracks.time(track, last);
    }
    return count;
  }

  @Override
  public boolean isNumberedFromFloor() {
    return true;
  }

  @Override
  public Map<String, Long> values() {
    return index.valuesOf(literals(), start);
  }

  @Override
  public Timeline timeline() {
    return flags.timeline();
  }

  @Override
  public List<Literal> literals() {
    return flags.literals();
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public boolean startsAtDeath() {
    return flags.startsAtDeath();
  }

  @Override
  public long lastFall() {
    return flags.lastFall();
  }

  @Override
  public long firstUpOn(Timeline namesake, long time) {
    return flags.firstUpOn(namesake, time);
  }

  @Override
  public long throughOn(Timeline namesake) {
    return flags.throughOn(namesake);
  }

  @Override
  public long end() {
    return isOpen() ? through() + 1 : end;
  }

  @Override
  public boolean isOpen() {
    return end > through();
  }

  @Override
  public long through() {
    return flags.through();
  }
}
