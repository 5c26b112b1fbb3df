package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import io.cutwatch.history.HistoryDecoder;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongHashSet;

/**
 * The intervals of a key whose holders are taking strict turns, before they go into tracks.
 *
 * <p>A watch for two holders of one key, by one flag or two, cannot match such an interval yet. So
 * the latest turn is kept in the key's group, earlier ones take a word each in its notes, and full
 * notes move to a chunk that is written in order. Tracks, which lie all over the disk, are brought
 * up to date in batches, or when something needs them.
 *
 * <pre>
 * in the group:    turns so far, {@link PackedPoint latest holder and start}, its end (0 if open), notes
 * notes or chunk:  the chunk before, then earlier turns
 * earlier turn:    holder, length, time from its end to the next start
 * </pre>
 */
final class Turns {
  static final int WORDS = 4;
  private static final int COUNT = Groups.TURNS;
  private static final int LATEST = Groups.TURNS + 1;
  private static final int LATEST_END = Groups.TURNS + 2;
  private static final int NOTES = Groups.TURNS + 3;

  private static final int CHUNK_WORDS = 16;
  private static final int PER_CHUNK = CHUNK_WORDS - 1;

  /** A turn that does not fit these goes straight into its track. */
  private static final int PAUSE_BITS = 28;

  private static final int LENGTH_BITS = HistoryDecoder.TIME_BITS - PAUSE_BITS;

  /** Bounds the work that an overlap has to catch up on. */
  private static final int MAX_NOTED = 2048;

  private static final int MAX_OPEN = 1 << 16;

  private final RunIndex run;
  private final Scratch scratch;
  private final Allocator space;

  private final Tracks tracks;
  private final Succession succession;
  private final Newcomer newcomer;

  /** The groups whose last turn is open, since a restart must find them. */
  private final LongHashSet open = new LongHashSet();

  Turns(Shard shard, Allocator space, Tracks tracks, Succession succession, Newcomer newcomer) {
    run = shard.run();
    this.space = space;
    this.tracks = tracks;
    this.succession = succession;
    this.newcomer = newcomer;
    scratch = shard.scratch();
  }

  /**
   * Notes the newcomer, and returns true, if it follows the end of every earlier holder.
   *
   * @param rivals whether an overlap with one of them could have been a match
   */
  boolean begin(long group, int holder, long time, boolean rivals) {
    long count = scratch.get(group + COUNT);
    boolean follows = count == 0 ? succession.followsAll(group) : followsLatest(group, rivals);
    if (!follows || open.size() == MAX_OPEN) {
      return false;
    }
    if (count > 0 && !(count < MAX_NOTED && noteLatest(group, count - 1, time))) {
      enterInTracks(group);
      count = 0;
    }
    scratch.set(group + COUNT, count + 1);
    scratch.set(group + LATEST, PackedPoint.of(holder, time));
    scratch.set(group + LATEST_END, 0);
    open.add(group);
    return true;
  }

  /** The address at which {@link #begin} would note the latest turn, or else anything. */
  long predictNote(long group) {
    return scratch.peek(group + NOTES) + 1 + (scratch.peek(group + COUNT) - 1) % PER_CHUNK;
  }

  /** Ends the latest turn, and returns true, if that is this holder's. */
  boolean end(long group, int holder, long time) {
    if (scratch.get(group + COUNT) == 0
        || PackedPoint.timeline(scratch.get(group + LATEST)) != holder) {
      return false;
    }
    if (open.remove(group)) {
      scratch.set(group + LATEST_END, time);
    }
    return true;
  }

  /** Whether the newcomer, which is of another flag, follows the ends of all other holders. */
  boolean followsOthers(long group, int process) {
    if (scratch.get(group + COUNT) == 0) {
      return succession.followsAll(group);
    }
    return PackedPoint.timeline(scratch.get(group + LATEST)) == process
        || followsLatest(group, true);
  }

  private boolean followsLatest(long group, boolean rivals) {
    int holder = PackedPoint.timeline(scratch.get(group + LATEST));
    long end = scratch.get(group + LATEST_END);
    boolean follows = end != 0 && newcomer.follows(holder, end);
    if (follows && rivals) {
      newcomer.missed(group, holder, end);
    }
    return follows;
  }

  /** Makes the latest turn the earlier one of this number, and returns true, if it fits a word. */
  private boolean noteLatest(long group, long number, long nextStart) {
    long latest = scratch.get(group + LATEST);
    long end = scratch.get(group + LATEST_END);
    long length = end - PackedPoint.time(latest);
    long pause = nextStart - end;
    if (length >>> LENGTH_BITS != 0 || pause >>> PAUSE_BITS != 0) {
      return false;
    }
    long notes = scratch.get(group + NOTES);
    if (notes == NULL) {
      notes = space.allocate(Arena.NOTES, CHUNK_WORDS);
      scratch.set(group + NOTES, notes);
    } else if (number > 0 && number % PER_CHUNK == 0) {
      moveToChunk(notes);
    }
    scratch.set(
        notes + 1 + number % PER_CHUNK,
        PackedPoint.of(PackedPoint.timeline(latest), length << PAUSE_BITS | pause));
    return true;
  }

  private void moveToChunk(long notes) {
    long chunk = space.allocate(Arena.TURNS, CHUNK_WORDS);
    for (int word = 0; word < CHUNK_WORDS; word++) {
      scratch.set(chunk + word, scratch.get(notes + word));
    }
    scratch.set(notes, chunk);
  }

  /** Brings the group's tracks up to date, and returns whether they were not. */
  boolean enterInTracks(long group) {
    int count = group == NULL ? 0 : (int) scratch.get(group + COUNT);
    if (count == 0) {
      return false;
    }
    long[] starts = new long[count];
    long[] ends = new long[count];
    readTurns(group, starts, ends);
    long track = NULL;
    for (int i = 0; i < count; i++) {
      int holder = PackedPoint.timeline(starts[i]);
      if (i == 0 || holder != PackedPoint.timeline(starts[i - 1])) {
        track = tracks.findOrCreate(group, holder);
      }
      tracks.addInterval(track, PackedPoint.time(starts[i]), ends[i]);
      if (i == count - 2) {
        succession.leaveOnly(track, ends[i]);
      }
    }
    succession.admit(track);
    scratch.set(group + COUNT, 0);
    open.remove(group);
    return true;
  }

  /** Each start is a {@link PackedPoint} word, with its holder. */
  private void readTurns(long group, long[] starts, long[] ends) {
    int last = starts.length - 1;
    starts[last] = scratch.get(group + LATEST);
    ends[last] = scratch.get(group + LATEST_END);
    long chunk = scratch.get(group + NOTES);
    for (int i = last - 1; i >= 0; i--) {
      long turn = scratch.get(chunk + 1 + i % PER_CHUNK);
      ends[i] = PackedPoint.time(starts[i + 1]) - (turn & ((1L << PAUSE_BITS) - 1));
      starts[i] =
          PackedPoint.of(
              PackedPoint.timeline(turn), ends[i] - (PackedPoint.time(turn) >>> PAUSE_BITS));
      if (i % PER_CHUNK == 0) {
        chunk = scratch.get(chunk);
      }
    }
  }

  /** Whether the group has a turn that had not ended by its holder's floor. */
  boolean outlast(long group, ToLongFunction<Timeline> floor) {
    long latest = scratch.get(group + LATEST);
    return scratch.get(group + COUNT) > 0
        && outlasts(latest, scratch.get(group + LATEST_END), floor);
  }

  private boolean outlasts(long start, long end, ToLongFunction<Timeline> floor) {
    return end == 0 || end > floor.applyAsLong(run.numbered(PackedPoint.timeline(start)));
  }

  /** Moves the turns that {@link #outlast} the floor, which are the last, to a new group. */
  void move(long group, long to, ToLongFunction<Timeline> floor) {
    int count = (int) scratch.get(group + COUNT);
    long[] starts = new long[count];
    long[] ends = new long[count];
    readTurns(group, starts, ends);
    int first = count - 1;
    while (first > 0 && outlasts(starts[first - 1], ends[first - 1], floor)) {
      first--;
    }
    for (int i = first; i < count; i++) {
      if (i > first) {
        noteLatest(to, i - first - 1, PackedPoint.time(starts[i]));
      }
      scratch.set(to + LATEST, starts[i]);
      scratch.set(to + LATEST_END, ends[i]);
    }
    scratch.set(to + COUNT, count - first);
    if (open.remove(group)) {
      open.add(to);
    }
  }

  /** Puts every open turn into its track. */
  void enterOpen() {
    Arrays.stream(openGroups()).forEach(this::enterInTracks);
  }

  private long[] openGroups() {
    return open.stream().mapToLong(Long::longValue).toArray();
  }

  void save(Saver out) {
    out.put(openGroups(), open.size());
  }

  void load(Loader in) {
    Arrays.stream(in.nextLongs()).forEach(open::add);
  }
}
