package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Remembers the last near miss of a watch with variables: only where it was, since the tracks keep
 * its intervals.
 */
public final class LastMiss {
  private static final int CHANGES_BACK = 6;
  private static final int INTERVALS_PER_PART = 5;

  private static final Key[] NO_PARTS = {};

  private final RunIndex run;
  private final Groups groups;

  /** The newcomer's timeline and time. */
  private int riser;

  private long riseTime;

  /**
   * What the newcomer missed: one holder of a group's key, or else the other parts of an instance.
   */
  private long group = NULL;

  /** In place of a group: the flag, and the parts of a key that may have none. Else empty. */
  private int flag;

  private Key[] parts = NO_PARTS;
  private int holder;
  private long holderEnd;
  private List<Literal> literals = List.of();

  LastMiss(RunIndex run, Groups groups) {
    this.run = run;
    this.groups = groups;
  }

  /** A rise came too late for a holder. Of several holders, the last to let go came closest. */
  void missed(int process, long time, long missedGroup, int missedHolder, long end) {
    if (missedHolder != process && (end > holderEnd || time != riseTime || process != riser)) {
      riser = process;
      riseTime = time;
      group = missedGroup;
      parts = NO_PARTS;
      holder = missedHolder;
      holderEnd = end;
    }
  }

  /** The same for a key of a family. The rise and the end are {@link PackedPoint} words. */
  public void missed(long rise, int missedFlag, Key[] missedParts, long end) {
    if (PackedPoint.timeline(rise) != PackedPoint.timeline(end) && PackedPoint.time(rise) > 0) {
      riser = PackedPoint.timeline(rise);
      riseTime = PackedPoint.time(rise);
      group = NULL;
      flag = missedFlag;
      parts = missedParts;
      holder = PackedPoint.timeline(end);
      holderEnd = PackedPoint.time(end);
    }
  }

  /** A group has moved, or with NULL has been freed. */
  void moved(long from, long to) {
    if (group == from) {
      group = to;
      literals = List.of();
    }
  }

  /** These terms, of an instance that a rise proposed, ran out of intervals. */
  public void starved(List<Literal> terms, long time) {
    riseTime = time;
    group = NULL;
    parts = NO_PARTS;
    literals = terms;
  }

  /** A few intervals of each part around the miss. */
  public List<KeptInterval> intervals(
      Pattern pattern, KeyIndex index, ToLongFunction<Timeline> indexedThrough) {
    List<KeptInterval> found = new ArrayList<>();
    boolean ofAKey = group != NULL || parts.length > 0;
    if (ofAKey && riseTime <= index.floor(run.numbered(riser))) {
      return found;
    }
    for (List<Literal> part :
        new Instance(ofAKey ? holderAndNewcomer(pattern) : literals).parts()) {
      Timeline process = part.get(0).process();
      var intervals = new TrackedIntervals(part, index, indexedThrough.applyAsLong(process));
      intervals.moveTo(
          part.stream().mapToLong(literal -> shortlyBefore(index, literal)).max().orElseThrow());
      for (int left = INTERVALS_PER_PART;
          left > 0 && intervals.findHead() && !intervals.startsAtDeath();
          left--) {
        found.add(KeptInterval.ofHead(intervals, index.outages()));
        if (intervals.isOpen()) {
          break;
        }
        intervals.drop();
      }
    }
    return found;
  }

  private List<Literal> holderAndNewcomer(Pattern pattern) {
    Literal held =
        group == NULL
            ? literal(run.numbered(holder), false, flag, Key.ofParts(parts).text())
            : literal(run.numbered(holder), false, groups.flag(group), groups.key(group));
    Timeline process = run.numbered(riser);
    long position = process.positionAt(riseTime);
    if (position == 0) {
      return besideANot(held, process, pattern);
    }
    var event = new EventCursor(process, position - 1);
    if (event.flag() != FlagNames.NONE
        && HistoryFormat.isGaugeFlag(run.flagNames().name(event.flag()))) {
      return pattern
          .allAtoms()
          .filter(atom -> pattern.applies(atom, process) && isDerivedFrom(event.flag(), atom))
          .findFirst()
          .map(
              atom ->
                  List.of(held, literal(process, atom.negated(), atom.flag(), event.key().text())))
          .orElse(List.of());
    }
    if (event.flag() != FlagNames.NONE) {
      return List.of(held, literal(process, !event.raises(), event.flag(), event.key().text()));
    }
    return besideANot(held, process, pattern);
  }

  /**
   * A restart or the end of a gap starts the intervals of terms with NOT, and a death an outage.
   */
  private List<Literal> besideANot(Literal held, Timeline process, Pattern pattern) {
    return pattern
        .allAtoms()
        .filter(atom -> atom.negated() && pattern.termOf(atom).appliesTo(process.process()))
        .filter(atom -> atom.keyVariable() >= Atom.NO_VARIABLE)
        .findFirst()
        .map(
            atom ->
                List.of(
                    held, literal(process, true, atom.flag(), keyOf(pattern.termOf(atom), held))))
        .orElse(List.of());
  }

  private boolean isDerivedFrom(int gauge, Atom atom) {
    return DerivedFlag.isDerived(atom.flagName())
        && FlagNames.isKeyed(gauge) == FlagNames.isKeyed(atom.flag())
        && HistoryFormat.gaugeFlag(DerivedFlag.shownName(atom.flagName()))
            .equals(run.flagNames().name(gauge));
  }

  private static String keyOf(Term term, Literal held) {
    if (term.key() instanceof Name key) {
      return key.text();
    }
    return term.key() == null ? "" : held.key();
  }

  private Literal literal(Timeline process, boolean negated, int number, String key) {
    return new Literal(process, negated, number, run.flagNames().name(number), key);
  }

  private long shortlyBefore(KeyIndex index, Literal literal) {
    Tracks tracks = index.tracks();
    long own = index.track(literal.process(), literal.flag(), literal.key());
    long changes = tracks.countWhile(own, time -> time <= riseTime);
    return changes < CHANGES_BACK ? 0 : tracks.time(own, changes - CHANGES_BACK);
  }

  void save(Saver out) {
    out.put(flag).put(parts.length);
    Arrays.stream(parts).forEach(part -> out.put(part.text()));
    out.put(riser).put(riseTime).put(group).put(holder).put(holderEnd).put(literals.size());
    for (Literal literal : literals) {
      out.put(literal.process().number()).put(literal.negated());
      out.put(literal.flag()).put(literal.key());
    }
  }

  void load(Loader in) {
    flag = in.nextInt();
    parts = new Key[in.nextInt()];
    Arrays.setAll(parts, place -> Key.of(in.nextText()));
    riser = in.nextInt();
    riseTime = in.nextLong();
    group = in.nextLong();
    holder = in.nextInt();
    holderEnd = in.nextLong();
    literals = new ArrayList<>();
    for (int left = in.nextInt(); left > 0; left--) {
      literals.add(
          literal(run.numbered(in.nextInt()), in.nextBoolean(), in.nextInt(), in.nextText()));
    }
  }
}
