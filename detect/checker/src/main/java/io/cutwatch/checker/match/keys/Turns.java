package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import io.cutwatch.history.HistoryDecoder;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/**
 * The intervals of a key whose holders are taking strict turns, before they go into tracks.
 *
 * <p>A watch for two holders of one key, by one flag or two, cannot match such an interval yet. So
 * the latest turn is kept in the key's group, earlier ones take a word each in its notes, and full
 * notes move to a chunk that is written in order. Tracks, which lie all over the disk, are brought
 * up to date in batches, or when something needs them.
 *
 * <pre>
 * in the group:    {@link PackedPoint latest holder and start}; turns so far, and its end (0 if open)
 * notes or chunk:  a word for {@link Groups}, earlier turns, the chunk before
 * earlier turn:    holder, length, time from its end to the next start
 * </pre>
 */
final class Turns {
  static final int WORDS = 2;
  private static final int LATEST = Groups.TURNS;
  private static final int COUNT_AND_END = Groups.TURNS + 1;

  private static final int PER_CHUNK = 14;
  private static final int CHUNK_BEFORE = 1 + PER_CHUNK;
  private static final int CHUNK_WORDS = CHUNK_BEFORE + 1;

  /** Most keys that repeat at all do so once or twice, so their first notes are short. */
  private static final int PER_SHORT_NOTES = 3;

  /** A turn that does not fit these goes straight into its track. */
  private static final int PAUSE_BITS = 28;

  private static final int LENGTH_BITS = HistoryDecoder.TIME_BITS - PAUSE_BITS;

  /** A holder that follows only on the wall clock may start at an earlier Lamport time. */
  private static final long LEAST_PAUSE = -(1L << (PAUSE_BITS - 1));

  /** Bounds the work that an overlap has to catch up on. */
  private static final int MAX_NOTED = 4096;

  private final RunIndex run;
  private final Scratch scratch;
  private final Allocator space;
  private final Groups groups;
  private final Tracks tracks;
  private final Succession succession;
  private final Deadlines deadlines;
  private final Clearings clearings;
  private final Newcomer newcomer;

  Turns(Shard shard, Tracking tracking) {
    run = shard.run();
    scratch = shard.scratch();
    space = tracking.space();
    groups = tracking.groups();
    tracks = tracking.tracks();
    succession = tracking.succession();
    deadlines = tracking.deadlines();
    clearings = tracking.clearings();
    newcomer = tracking.newcomer();
  }

  /**
   * Whether the newcomer is too late for every earlier holder.
   *
   * @param rivals whether an overlap with one of them could have been a match
   */
  boolean isNext(long group, boolean rivals) {
    if (count(group) == 0) {
      return succession.followsAll(group);
    }
    int holder = latestHolder(group);
    long end = latestEnd(group);
    if (end == 0 && newcomer.isPast(newcomer.deadlineOfLife(scratch.get(group + LATEST)))) {
      if (rivals) {
        newcomer.missed(group, holder, PackedPoint.time(scratch.get(group + LATEST)));
      }
      // Nobody has heard from the dead holder, so the newcomer must follow the one before.
      enterInTracks(group);
      return succession.followsAll(group);
    }
    boolean next =
        end != 0
            && deadlines.arePassed(group)
            && (deadlines.expire(group, deadlines.ofEnded(group)) || newcomer.follows(holder, end));
    if (next && rivals) {
      newcomer.missed(group, holder, end);
    }
    return next;
  }

  /** The same for a newcomer of another flag, whose own process does not count. */
  boolean followsOthers(long group) {
    boolean isLatest = count(group) > 0 && latestHolder(group) == newcomer.timeline();
    return isLatest ? deadlines.arePassed(group) : isNext(group, true);
  }

  /** For a newcomer that {@link #isNext}. */
  void begin(long group) {
    int count = count(group);
    if (count > 0 && !(count < MAX_NOTED && noteLatest(group, count - 1, newcomer.start()))) {
      enterInTracks(group);
      count = 0;
    }
    scratch.set(group + LATEST, PackedPoint.of(newcomer.timeline(), newcomer.start()));
    scratch.set(group + COUNT_AND_END, PackedPoint.of(count + 1, 0));
    deadlines.beginTurn(group);
  }

  /** The address at which {@link #begin} would note the latest turn, or NULL. */
  long predictNote(long group) {
    long notes = groups.peekRecord(group, Groups.NOTES);
    return notes == NULL
        ? NULL
        : notes + 1 + (PackedPoint.timeline(scratch.peek(group + COUNT_AND_END)) - 1) % PER_CHUNK;
  }

  /** Ends the latest turn, and returns true, if that is this holder's. */
  boolean end(long group, int holder, long time) {
    if (count(group) == 0 || latestHolder(group) != holder) {
      return false;
    }
    if (latestEnd(group) == 0) {
      scratch.set(group + COUNT_AND_END, scratch.get(group + COUNT_AND_END) | time);
    }
    return true;
  }

  boolean isHeldBy(long group, int holder) {
    return count(group) > 0 && latestHolder(group) == holder && latestEnd(group) == 0;
  }

  private int count(long group) {
    return PackedPoint.timeline(scratch.get(group + COUNT_AND_END));
  }

  private int latestHolder(long group) {
    return PackedPoint.timeline(scratch.get(group + LATEST));
  }

  private long latestEnd(long group) {
    long word = scratch.get(group + COUNT_AND_END);
    long latest = scratch.get(group + LATEST);
    long cleared = PackedPoint.time(word) == 0 ? clearings.firstAfter(latest) : 0;
    if (cleared != 0) {
      scratch.set(group + COUNT_AND_END, word | cleared);
      deadlines.end(group, clearings.lastWall(latest));
    }
    return PackedPoint.time(word) | cleared;
  }

  /** Makes the latest turn the earlier one of this number, and returns true, if it fits a word. */
  private boolean noteLatest(long group, int number, long nextStart) {
    long latest = scratch.get(group + LATEST);
    long end = latestEnd(group);
    long length = end - PackedPoint.time(latest);
    long pause = nextStart - end - LEAST_PAUSE;
    if (length >>> LENGTH_BITS != 0 || pause >>> PAUSE_BITS != 0) {
      return false;
    }
    scratch.set(
        notesWithRoom(group, number) + 1 + number % PER_CHUNK,
        PackedPoint.of(PackedPoint.timeline(latest), length << PAUSE_BITS | pause));
    return true;
  }

  private long notesWithRoom(long group, int number) {
    long notes = groups.record(group, Groups.NOTES);
    if (notes == NULL || number == PER_SHORT_NOTES) {
      long longer = space.allocate(Arena.NOTES, notes == NULL ? 1 + PER_SHORT_NOTES : CHUNK_WORDS);
      copy(notes + 1, longer + 1, number);
      groups.setRecord(group, Groups.NOTES, longer);
      return longer;
    }
    if (number > 0 && number % PER_CHUNK == 0) {
      long chunk = space.allocate(Arena.TURNS, CHUNK_WORDS);
      copy(notes, chunk, CHUNK_WORDS);
      scratch.set(notes + CHUNK_BEFORE, chunk);
    }
    return notes;
  }

  private void copy(long from, long to, int words) {
    for (int word = 0; word < words; word++) {
      scratch.set(to + word, scratch.get(from + word));
    }
  }

  /** Brings the group's tracks up to date, and returns whether they were not. */
  boolean enterInTracks(long group) {
    int count = group == NULL ? 0 : count(group);
    if (count == 0) {
      return false;
    }
    long[] starts = new long[count];
    long[] ends = new long[count];
    readTurns(group, starts, ends);
    int last = count - 1;
    if (last > 0) {
      enterEarlier(group, starts, ends, last);
    }
    long track = tracks.findOrCreate(group, PackedPoint.timeline(starts[last]));
    tracks.addInterval(
        track,
        PackedPoint.time(starts[last]),
        PackedPoint.time(ends[last]),
        deadlines.ofEnded(group));
    succession.admit(track);
    scratch.set(group + COUNT_AND_END, 0);
    return true;
  }

  private void enterEarlier(long group, long[] starts, long[] ends, int count) {
    long lastEnd = ends[count - 1];
    long deadline = deadlines.ofEndedBeforeTurn(group);
    // By holder and then by time, so that each track is fetched once.
    Arrays.sort(starts, 0, count);
    Arrays.sort(ends, 0, count);
    long track = NULL;
    for (int i = 0; i < count; i++) {
      int holder = PackedPoint.timeline(starts[i]);
      if (i == 0 || holder != PackedPoint.timeline(starts[i - 1])) {
        track = tracks.findOrCreate(group, holder);
        if (succession.lags(group)) {
          succession.admit(track);
        }
      }
      tracks.addInterval(track, PackedPoint.time(starts[i]), PackedPoint.time(ends[i]), deadline);
    }
    if (!succession.lags(group)) {
      succession.leaveOnly(
          groups.track(group, PackedPoint.timeline(lastEnd)), PackedPoint.time(lastEnd));
    }
  }

  /** Both are {@link PackedPoint} words. */
  private void readTurns(long group, long[] starts, long[] ends) {
    int last = starts.length - 1;
    starts[last] = scratch.get(group + LATEST);
    ends[last] = PackedPoint.of(latestHolder(group), latestEnd(group));
    long chunk = groups.record(group, Groups.NOTES);
    for (int i = last - 1; i >= 0; i--) {
      long turn = scratch.get(chunk + 1 + i % PER_CHUNK);
      long pause = LEAST_PAUSE + (turn & ((1L << PAUSE_BITS) - 1));
      ends[i] = PackedPoint.of(PackedPoint.timeline(turn), PackedPoint.time(starts[i + 1]) - pause);
      starts[i] = ends[i] - (PackedPoint.time(turn) >>> PAUSE_BITS);
      if (i > 0 && i % PER_CHUNK == 0) {
        chunk = scratch.get(chunk + CHUNK_BEFORE);
      }
    }
  }

  /** Whether the group has a turn that may not have ended by its holder's floor. */
  boolean outlast(long group, ToLongFunction<Timeline> floor) {
    int count = count(group);
    if (count > 1 && deadlines.apply()) {
      long[] ends = new long[count];
      readTurns(group, new long[count], ends);
      return Arrays.stream(ends).anyMatch(end -> outlasts(end, floor));
    }
    // The floor is a consistent cut, so it has all that an end in it follows.
    return count > 0 && outlasts(PackedPoint.of(latestHolder(group), latestEnd(group)), floor);
  }

  private boolean outlasts(long end, ToLongFunction<Timeline> floor) {
    long time = PackedPoint.time(end);
    return time == 0 || time > floor.applyAsLong(run.numbered(PackedPoint.timeline(end)));
  }

  /** Moves the turns to a new group, from the first that {@link #outlast}s the floor. */
  void move(long group, long to, ToLongFunction<Timeline> floor) {
    int count = count(group);
    long[] starts = new long[count];
    long[] ends = new long[count];
    readTurns(group, starts, ends);
    int first = 0;
    while (!outlasts(ends[first], floor)) {
      first++;
    }
    for (int i = first; i < count; i++) {
      if (i > first) {
        noteLatest(to, i - first - 1, PackedPoint.time(starts[i]));
      }
      scratch.set(to + LATEST, starts[i]);
      scratch.set(to + COUNT_AND_END, PackedPoint.of(i + 1 - first, PackedPoint.time(ends[i])));
    }
  }
}
