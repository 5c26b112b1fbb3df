package io.cutwatch.checker.match.families;

import static io.cutwatch.checker.match.families.Skips.NO_POINT;
import static io.cutwatch.checker.match.families.Skips.TOO_EARLY;
import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.Tracks;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.KeyShape;
import io.cutwatch.checker.match.pattern.Lookup;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.history.HistoryFormat;
import java.util.Arrays;

/**
 * Goes through one family, newest first, for the intervals that may overlap the newcomer and whose
 * keys may meet the watch's conjuncts. It passes over the others in stretches: see {@link Skips}.
 */
public final class FamilySearch {
  private static final long NO_DEADLINE = Long.MIN_VALUE;
  private static final int VISIT_EFFORT = 3;
  private static final int SEARCHES_SHARED = 256;

  private final FamilyTable table;
  private final Entries entries;
  private final Lookup lookup;
  private final Filter[] filters;
  private final Skips skips;
  private final Newcomer newcomer;
  private final Effort effort;
  private final Key[] fixed;
  private final Extremes.Limits limits = this::areOutside;
  private final int visitsToSort;

  private long family;
  private long left;
  private long entry;
  private long visitsBeforeSorting;

  /** The last point that the newcomer was shown to follow. */
  private long followed;

  /** A point that follows all such points, and that the newcomer follows or is. */
  private long witness;

  /** For so many more searches, it seeks a witness that others than the newcomer will follow. */
  private int sharing;

  private boolean hasMissed;

  FamilySearch(Pattern pattern, Lookup lookup, FamilyTable table) {
    this.table = table;
    this.lookup = lookup;
    entries = table.entries;
    filters = Filter.allOf(pattern, lookup, table);
    skips = new Skips(table.watch.shard().scratch());
    newcomer = table.index.newcomer();
    effort = table.watch.shard().effort();
    visitsToSort = table.watch.run().thresholds().shortcuts().visitsToSort();
    fixed = new Key[lookup.shape().size()];
    Arrays.fill(fixed, Key.NONE);
  }

  /** For an atom of the lookup's term. Returns false if what the lookup fixes is not known. */
  boolean begin(Atom atom, Known known) {
    int timeline = fix(atom, known);
    if (timeline < 0) {
      return false;
    }
    family = table.rows.find(timeline, fixed);
    left = entries.size(family);
    followed = NO_POINT;
    witness = NO_POINT;
    sharing = Math.max(0, sharing - 1);
    hasMissed = false;
    visitsBeforeSorting = visitsToSort;
    skips.forgetStretch();
    if (left > 0) {
      long newest = entries.at(family, left - 1);
      for (Filter filter : filters) {
        filter.aim(known, newest);
      }
    }
    return true;
  }

  /** Sets the fixed parts. Returns the timeline, if that is fixed; or -1 if anything is unknown. */
  private int fix(Atom atom, Known known) {
    KeyShape shape = lookup.shape();
    for (int places = lookup.fixedPlaces(); places != 0; places &= places - 1) {
      int place = Integer.numberOfTrailingZeros(places);
      int variable = shape.variableAt(place);
      Key part = variable == NO_VARIABLE ? shape.constantAt(place) : known.key(variable);
      if (part == null) {
        return -1;
      }
      fixed[place] = part;
    }
    if (!lookup.fixesProcess()) {
      return 0;
    }
    Timeline process =
        atom.process() != null ? atom.process() : known.process(atom.processVariable());
    return process == null ? -1 : process.number();
  }

  public boolean isFinished() {
    return left == 0;
  }

  /** Visits one entry, and returns whether that is a find. */
  public boolean step() {
    effort.spend(VISIT_EFFORT);
    if (visitsBeforeSorting-- <= 0 && table.extremes.catchUp(family)) {
      visitsBeforeSorting = Long.MAX_VALUE;
      if (!table.extremes.mayHaveAny(family, limits)) {
        left = 0;
        return false;
      }
    }
    entry = entries.at(family, left - 1);
    // Asking in the order that goes on with the stretch keeps stretches long.
    boolean out =
        skips.reason() == TOO_EARLY
            ? skipEarly() || passEarly() || skipFiltered() || passFiltered()
            : skipFiltered() || skipEarly() || passFiltered() || passEarly();
    if (!out || left == 0) {
      skips.endStretch(left);
    }
    left -= out ? 0 : 1;
    return !out;
  }

  private boolean areOutside(int place, long least, long most) {
    for (Filter filter : filters) {
      if (filter.limits(place) && filter.excludes(least, most)) {
        return true;
      }
    }
    return false;
  }

  /** Of the last find. */
  public Timeline holder() {
    return table.holder(entry);
  }

  public String key() {
    return Key.ofParts(entries.parts(entry, fixed)).text();
  }

  private boolean skipFiltered() {
    for (Filter filter : filters) {
      long greatest = filter.greatestThrough(entry);
      if (filter.excludes(Long.MIN_VALUE, greatest)) {
        return moveTo(0, filter.reason, Long.MIN_VALUE, greatest);
      }
    }
    int reason = skips.reasonAt(entry);
    for (Filter filter : filters) {
      if (filter.reason == reason && filter.excludes(skips.lowAt(entry), skips.highAt(entry))) {
        return moveTo(skips.leftAt(entry), reason, skips.lowAt(entry), skips.highAt(entry));
      }
    }
    return false;
  }

  private boolean passFiltered() {
    for (Filter filter : filters) {
      if (filter.reason == skips.reason() && pass(filter)) {
        return true;
      }
    }
    for (Filter filter : filters) {
      if (pass(filter)) {
        return true;
      }
    }
    return false;
  }

  private boolean pass(Filter filter) {
    long measure = filter.measure(entry);
    return filter.excludes(measure, measure) && moveTo(left - 1, filter.reason, measure, measure);
  }

  private boolean skipEarly() {
    if (skips.reasonAt(entry) != TOO_EARLY) {
      return false;
    }
    long point = skips.lowAt(entry);
    long deadline = skips.highAt(entry);
    if (deadline != NO_DEADLINE && !newcomer.isPast(deadline)) {
      return false;
    }
    if (point != NO_POINT && !follows(point)) {
      sharing = SEARCHES_SHARED;
      return false;
    }
    return moveTo(skips.leftAt(entry), TOO_EARLY, point == NO_POINT ? NO_POINT : witness, deadline);
  }

  private boolean passEarly() {
    long end = table.endOf(entry);
    if (end != Entries.TRACKED) {
      long own = end == Entries.OPEN ? WallLimits.UNLIMITED : entries.deadline(entry);
      return passEnded(
          end, newcomer.isPast(own) ? own : newcomer.deadlineOfLife(entries.start(entry)));
    }
    long track = table.track(entry, fixed);
    if (track == NULL) {
      return moveTo(left - 1, TOO_EARLY, NO_POINT, NO_DEADLINE);
    }
    Tracks tracks = table.index.tracks();
    return passEnded(
        tracks.isUp(track) ? Entries.OPEN : tracks.lastTime(track), newcomer.deadlineOf(track));
  }

  private boolean passEnded(long end, long deadline) {
    boolean isPast = newcomer.isPast(deadline);
    if (end == Entries.OPEN) {
      if (isPast) {
        noteMiss(PackedPoint.time(entries.start(entry)));
      }
      return isPast && moveTo(left - 1, TOO_EARLY, NO_POINT, deadline);
    }
    if (isPast || follows(PackedPoint.of(entries.timeline(entry), end))) {
      noteMiss(end);
      return moveTo(
          left - 1, TOO_EARLY, isPast ? NO_POINT : witness, isPast ? deadline : NO_DEADLINE);
    }
    return table.watch.limits().excludesEnd(holder(), end, HistoryFormat.NO_WALL)
        && moveTo(left - 1, TOO_EARLY, NO_POINT, NO_DEADLINE);
  }

  /** The first interval that came too early has passed the filters, and so came closest. */
  private void noteMiss(long end) {
    if (!hasMissed) {
      hasMissed = true;
      table
          .index
          .lastMiss()
          .missed(
              newcomer.point(),
              table.flag(),
              entries.parts(entry, fixed),
              PackedPoint.of(entries.timeline(entry), end));
    }
  }

  /** A skip's point is often just before an end on its process, and then needs no search. */
  private boolean follows(long point) {
    if (followed != NO_POINT
        && PackedPoint.timeline(point) == PackedPoint.timeline(followed)
        && PackedPoint.time(point) <= PackedPoint.time(followed)) {
      return true;
    }
    if (sharing == 0 || witness == NO_POINT || !plainlyFollows(witness, point)) {
      if (!newcomer.follows(point)) {
        return false;
      }
      witness = sharing > 0 && witness == NO_POINT ? point : newcomer.point();
    }
    followed = point;
    return true;
  }

  private boolean plainlyFollows(long later, long earlier) {
    RunIndex run = table.watch.run();
    return table
        .watch
        .handoffs()
        .plainlyFollows(
            run.numbered(PackedPoint.timeline(later)), PackedPoint.time(later),
            run.numbered(PackedPoint.timeline(earlier)), PackedPoint.time(earlier));
  }

  /** Rules out the entries from the present one down, until so many are left. Always true. */
  private boolean moveTo(long remaining, int reason, long low, long high) {
    skips.ruleOut(entry, left, reason, low, high);
    left = remaining;
    return true;
  }
}
