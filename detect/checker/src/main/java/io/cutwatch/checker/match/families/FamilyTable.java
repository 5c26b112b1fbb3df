package io.cutwatch.checker.match.families;

import static io.cutwatch.checker.match.families.Entries.OPEN;
import static io.cutwatch.checker.match.families.Entries.TRACKED;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.Tracks;
import io.cutwatch.checker.match.pattern.Constraints;
import io.cutwatch.checker.match.pattern.Lookup;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.SemiSpaces;
import io.cutwatch.watch.Names;
import java.util.stream.IntStream;

/**
 * The families of one flag, for one choice of fixed parts. Another part, the token, gives each key
 * its <em>rank</em>: its number, or the least of all if it has none.
 *
 * <p>A key that is used once would take several hundred bytes of the {@link KeyIndex}. So an
 * interval whose rank is about its family's greatest is <em>deferred</em>: it has only its entry,
 * which a binary search finds, until something asks for the key's tracks.
 */
final class FamilyTable {
  /** A deferred entry is among so many from the first of its rank. */
  private static final int WINDOW = 32;

  final WatchContext watch;
  final KeyIndex index;
  final SemiSpaces spaces;
  final FamilyRows rows;
  final Entries entries;
  final Extremes extremes;
  private final Lookup lookup;
  private final Prefetch expected;
  private final int tokenPlace;
  private final boolean tokenIsOrdered;
  private final boolean isOnce;

  FamilyTable(WatchContext watch, KeyIndex index, Constraints constraints, Lookup lookup) {
    this.watch = watch;
    this.index = index;
    this.lookup = lookup;
    isOnce = lookup.atom().isOnce();
    Scratch scratch = watch.shard().scratch();
    expected = new Prefetch(scratch);
    spaces = new SemiSpaces(scratch);
    int[] free = IntStream.range(0, parts()).filter(place -> !lookup.fixes(place)).toArray();
    int[] ordered = lookup.orderedPlaces(constraints);
    entries = new Entries(scratch, spaces, lookup, ordered, watch.limits().hasSlack());
    tokenIsOrdered = ordered.length > 0;
    tokenPlace = tokenIsOrdered ? ordered[0] : free[0];
    extremes = new Extremes(scratch, watch.shard().effort(), spaces, entries, ordered);
    rows = new FamilyRows(scratch, spaces, lookup, entries.headerWords() + extremes.headerWords());
  }

  boolean serves(Lookup other) {
    return flag() == other.atom().flag()
        && parts() == other.shape().size()
        && lookup.fixedPlaces() == other.fixedPlaces()
        && lookup.fixesProcess() == other.fixesProcess();
  }

  int flag() {
    return lookup.atom().flag();
  }

  /** How many its keys have. */
  int parts() {
    return lookup.shape().size();
  }

  long rank(Key[] parts) {
    Key token = parts[tokenPlace];
    return tokenIsOrdered || token.number() >= 0 ? numberOf(token) : Long.MIN_VALUE;
  }

  /** The least of all for a part that is no whole number. */
  static long numberOf(Key part) {
    if (part.number() >= 0) {
      return part.number();
    }
    Long number = Names.wholeNumber(part.text());
    return number == null ? Long.MIN_VALUE : number;
  }

  /** Returns whether it has deferred the interval. If not, the index must be told of the rise. */
  boolean add(Change rise, Key[] parts, boolean mayDefer) {
    long family = rows.findOrCreate(rise.timeline(), parts);
    long rank = rank(parts);
    boolean defers = mayDefer && canDefer(family, rank);
    if (mayDefer && !defers && !endsWithTrackOf(family, parts)) {
      enter(family, parts);
      rows.noteTrack(family, rank);
    }
    long entry = entries.add(family, PackedPoint.of(rise.timeline(), rise.time()), parts, rank);
    if (!defers) {
      entries.setEnd(entry, TRACKED, WallLimits.UNLIMITED);
    }
    return defers;
  }

  /** If so, the key has nothing deferred. That is usual where many processes raise one key. */
  private boolean endsWithTrackOf(long family, Key[] parts) {
    long size = entries.size(family);
    long newest = size == 0 ? NULL : entries.at(family, size - 1);
    return newest != NULL && entries.end(newest) == TRACKED && entries.hasKey(newest, parts);
  }

  private boolean canDefer(long family, long rank) {
    long size = entries.size(family);
    return !rows.mayHaveTrack(family, rank)
        && (size < WINDOW
            || isBelow(family, size - 1, rank)
            || isBelow(family, size - WINDOW, rank));
  }

  private boolean isBelow(long family, long through, long rank) {
    return entries.greatestRank(entries.at(family, through)) < rank;
  }

  void expect(int timeline, Key[] parts) {
    expected.add(rows.hash(timeline, parts));
  }

  /** Loads the expected families, and their newest entries, into the processor's cache. */
  void prefetch() {
    rows.lookUp(expected);
    entries.prefetchNewest(expected);
    expected.clear();
  }

  /** Ends the interval, and returns true, if it is deferred. */
  boolean end(Change fall, Key[] parts) {
    long family = rows.find(fall.timeline(), parts);
    if (family == NULL) {
      return false;
    }
    boolean ended = false;
    long first = entries.firstFrom(family, rank(parts));
    for (long at = Math.min(entries.size(family), first + WINDOW) - 1; at >= first; at--) {
      long entry = entries.at(family, at);
      if (entries.timeline(entry) == fall.timeline()
          && entries.hasKey(entry, parts)
          && endOf(entry) == OPEN) {
        entries.setEnd(entry, fall.time(), watch.limits().deadlineOfEnd(fall.wall()));
        ended = true;
      }
    }
    return ended;
  }

  /** As {@link Entries#end}, but it knows of restarts and gaps. */
  long endOf(long entry) {
    long end = entries.end(entry);
    long cleared = end == OPEN && !isOnce ? index.clearings().firstAfter(entries.start(entry)) : 0;
    if (cleared == 0) {
      return end;
    }
    long wall = index.clearings().lastWall(entries.start(entry));
    entries.setEnd(entry, cleared, watch.limits().deadlineOfEnd(wall));
    return cleared;
  }

  /** Brings the tracks of one key up to date. */
  void enterInTracks(int timeline, Key[] parts) {
    long family = rows.find(timeline, parts);
    if (family != NULL) {
      enter(family, parts);
    }
  }

  private void enter(long family, Key[] parts) {
    long rank = rank(parts);
    long first = entries.firstFrom(family, rank);
    for (long at = first; at < Math.min(entries.size(family), first + WINDOW); at++) {
      long entry = entries.at(family, at);
      if (entries.end(entry) != TRACKED && entries.hasKey(entry, parts)) {
        long end = endOf(entry);
        index.addInterval(
            flag(), Key.ofParts(parts), entries.start(entry), end, entries.deadline(entry));
        entries.setEnd(entry, TRACKED, WallLimits.UNLIMITED);
        rows.noteTrack(family, rank);
      }
    }
  }

  boolean fixesProcess() {
    return lookup.fixesProcess();
  }

  Timeline holder(long entry) {
    return watch.run().numbered(entries.timeline(entry));
  }

  /** Of a tracked entry. NULL if the track was freed, or if a later entry stands for it. */
  long track(long entry, Key[] fixed) {
    Tracks tracks = index.tracks();
    long track =
        index.track(holder(entry), flag(), Key.ofParts(entries.parts(entry, fixed)).text());
    long count = tracks.count(track);
    boolean isLatest =
        count > 0
            && tracks.time(track, (count - 1) & ~1L) <= PackedPoint.time(entries.start(entry));
    return isLatest ? track : NULL;
  }
}
