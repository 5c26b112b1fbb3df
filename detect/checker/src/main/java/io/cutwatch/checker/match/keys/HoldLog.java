package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;

/**
 * The intervals of a key of which a watch wants three holders or more, in the order of their rises.
 * Such a <em>hold</em> takes two words beside the last one, where a track for each holder would lie
 * all over the disk. Tracks are brought up to date in batches, or when something needs them.
 *
 * <p>A {@link ChainCover} counts the holders. The newest holds are <em>listed</em>, and every open
 * one is among them.
 *
 * <p>The methods are about the log that was last {@link #select selected}.
 *
 * <pre>
 * header:  a word for {@link Groups}, newest chunk, holds, first listed, first not in a track, open holds,
 *          {@link Clearings} seen, the record of its {@link ChainCover}
 * chunk:   the chunk before, the nearest before it that may have an open hold, then holds
 * hold:    {@link PackedPoint holder and start}, or 0 if it has gone; is in a track,
 *          end (0 if open); with deadlines, a point that follows all that it stands for
 * </pre>
 */
final class HoldLog {
  private static final int NEWEST_CHUNK = 1;
  private static final int COUNT = 2;
  private static final int FIRST_LISTED = 3;
  private static final int FIRST_PENDING = 4;
  private static final int OPEN = 5;
  private static final int CLEARINGS = 6;
  private static final int CHAINS = 7;
  private static final int HEADER_WORDS = CHAINS + ChainCover.WORDS;

  private static final int OPEN_CHUNK_BEFORE = 1;
  private static final int FIRST_HOLD = 2;

  private static final int PREDECESSOR = 2;

  private static final int CHUNK_SHIFT = 4;
  private static final int PER_CHUNK = 1 << CHUNK_SHIFT;
  private static final long IN_TRACK = PackedPoint.of(1, 0);

  /** Bounds the work of one newcomer. */
  static final int MAX_LISTED = 4096;

  /** A watch for more holders than this gets no cover, since they would not fit the list. */
  static final int MAX_COUNTED = MAX_LISTED / 4;

  /** So many holds stay listed besides two for each that is open, so that those seldom move. */
  private static final int SPARE_LISTED = 8;

  /** Bounds the work that an overlap has to catch up on. */
  private static final int MAX_PENDING = 8192;

  private final Scratch scratch;
  private final Allocator space;
  private final RunIndex run;
  private final Effort effort;
  private final Groups groups;
  private final Tracks tracks;
  private final Succession succession;

  private final Deadlines deadlines;
  private final Clearings clearings;
  private final Newcomer newcomer;
  private final ChainCover chains;
  private final int holdWords;

  private long group;
  private long header;
  private long count;

  /** The selected log's chunks, newest first, as far as they have been needed. */
  private final LongArrayList chunks = new LongArrayList();

  HoldLog(WatchContext watch, Tracking tracking) {
    Shard shard = watch.shard();
    scratch = shard.scratch();
    effort = shard.effort();
    run = shard.run();
    space = tracking.space();
    groups = tracking.groups();
    tracks = tracking.tracks();
    succession = tracking.succession();
    deadlines = tracking.deadlines();
    clearings = tracking.clearings();
    newcomer = tracking.newcomer();
    chains = new ChainCover(watch, newcomer, space, new Open());
    holdWords = deadlines.apply() ? 3 : 2;
  }

  /** False if the group has no log. */
  boolean select(long newGroup) {
    group = newGroup;
    header = groups.record(group, Groups.HOLD_LOG);
    if (header == NULL) {
      return false;
    }
    chunks.clear();
    count = scratch.get(header + COUNT);
    chains.select(header + CHAINS);
    if (scratch.get(header + CLEARINGS) != clearings.count()) {
      scratch.set(header + CLEARINGS, clearings.count());
      endCleared();
    }
    return true;
  }

  private void endCleared() {
    for (long index = count - 1; index >= firstListed() && hasOpen(); index--) {
      long start = startOf(index);
      long cleared = start == 0 || endOf(index) != 0 ? 0 : clearings.firstAfter(start);
      if (cleared != 0) {
        close(address(index), cleared, deadlines.end(group, clearings.lastWall(start)));
      }
    }
  }

  /**
   * Creates and selects a log for a group whose tracks are up to date, listing the last interval of
   * each. False if there are too many.
   */
  boolean create(long newGroup) {
    if (groups.holders(newGroup) > MAX_LISTED / 2) {
      return false;
    }
    groups.setRecord(newGroup, Groups.HOLD_LOG, space.allocate(Arena.NOTES, HEADER_WORDS));
    select(newGroup);
    if (groups.holders(group) > 0) {
      groups.forEachTrack(group, any -> true, this::listLastInterval);
    }
    return true;
  }

  private void listLastInterval(long track) {
    if (deadlines.expire(group, newcomer.deadlineOf(track))) {
      return;
    }
    boolean up = tracks.isUp(track);
    long start = tracks.time(track, tracks.count(track) - (up ? 1 : 2));
    append(PackedPoint.of(tracks.timeline(track).number(), start), IN_TRACK);
    countOpen(1);
    if (!up) {
      close(address(count - 1), tracks.lastTime(track), deadlines.ofEnded(group));
    }
  }

  /** Whether another hold may be added. If not, {@link #discard} the log. */
  boolean hasRoom() {
    return count - firstListed() < MAX_LISTED;
  }

  /** Leaves the group with tracks alone. */
  void discard() {
    enterInTracks();
    groups.setRecord(group, Groups.HOLD_LOG, NULL);
  }

  /** Adds an open hold of a process that has none, and returns its index. */
  private long add(int holder, long start) {
    if (count - scratch.get(header + FIRST_PENDING) >= MAX_PENDING) {
      enterInTracks();
    }
    append(PackedPoint.of(holder, start), 0);
    countOpen(1);
    return count - 1;
  }

  /** Adds the newcomer. Returns true if it is in no set of so many overlapping holds. */
  boolean addNewcomer(int holders) {
    boolean tooFew = chains.add(holders);
    setPredecessor(add(newcomer.timeline(), newcomer.start()), chains.predecessor());
    long first = firstListed();
    for (; count - first > 2 * scratch.get(header + OPEN) + SPARE_LISTED; first++) {
      if (isOpen(first)) {
        moveToEnd(first);
      }
    }
    scratch.set(header + FIRST_LISTED, first);
    return tooFew;
  }

  private boolean isOpen(long index) {
    return startOf(index) != 0 && endOf(index) == 0;
  }

  private void append(long start, long end) {
    if (count % PER_CHUNK == 0) {
      long chunk = space.allocate(Arena.TURNS, FIRST_HOLD + PER_CHUNK * holdWords);
      scratch.set(chunk, scratch.get(header + NEWEST_CHUNK));
      scratch.set(chunk + OPEN_CHUNK_BEFORE, scratch.get(chunk));
      scratch.set(header + NEWEST_CHUNK, chunk);
      chunks.clear();
    }
    scratch.set(header + COUNT, ++count);
    long hold = address(count - 1);
    scratch.set(hold, start);
    scratch.set(hold + 1, end);
  }

  private void countOpen(long more) {
    scratch.set(header + OPEN, scratch.get(header + OPEN) + more);
  }

  private long address(long index) {
    int back = (int) (((count - 1) >> CHUNK_SHIFT) - (index >> CHUNK_SHIFT));
    for (int known = chunks.size(); known <= back; known++) {
      chunks.addLong(scratch.get(known == 0 ? header + NEWEST_CHUNK : chunks.getLong(known - 1)));
    }
    return inChunk(chunks.getLong(back), index);
  }

  private long inChunk(long chunk, long index) {
    return chunk + FIRST_HOLD + holdWords * (index & (PER_CHUNK - 1));
  }

  /** Ends the holder's open hold. Returns true if that is all: its track need not be lowered. */
  boolean end(int holder, long time, long deadline) {
    long hold = openHoldOf(holder);
    if (hold == NULL) {
      return false;
    }
    close(hold, time, deadline);
    return (scratch.get(hold + 1) & IN_TRACK) == 0;
  }

  boolean isHeldBy(int holder) {
    return openHoldOf(holder) != NULL;
  }

  /** Its address, or NULL. Later calls skip the full chunks in which this one finds none open. */
  private long openHoldOf(int holder) {
    long later = NULL;
    long chunk = scratch.get(header + NEWEST_CHUNK);
    for (long unseen = scratch.get(header + OPEN); unseen > 0; ) {
      boolean needed = later == NULL;
      long hold = inChunk(chunk, later == NULL ? count - 1 : PER_CHUNK - 1);
      for (; unseen > 0 && hold >= inChunk(chunk, 0); hold -= holdWords) {
        long start = scratch.get(hold);
        if (start != 0 && PackedPoint.time(scratch.get(hold + 1)) == 0) {
          if (PackedPoint.timeline(start) == holder) {
            return hold;
          }
          unseen--;
          needed = true;
        }
      }
      later = needed ? chunk : later;
      chunk = scratch.get(chunk + OPEN_CHUNK_BEFORE);
      if (!needed) {
        scratch.set(later + OPEN_CHUNK_BEFORE, chunk);
      }
    }
    return NULL;
  }

  private void close(long hold, long time, long deadline) {
    scratch.set(hold + 1, scratch.get(hold + 1) | time);
    countOpen(-1);
    long predecessor = deadlines.apply() ? scratch.get(hold + PREDECESSOR) : 0;
    chains.end(scratch.get(hold), time, predecessor, deadline);
  }

  /** All that the hold stands for ended before this {@link PackedPoint}. */
  private void setPredecessor(long index, long point) {
    if (deadlines.apply()) {
      scratch.set(address(index) + PREDECESSOR, point);
    }
  }

  private boolean hasOpen() {
    return scratch.get(header + OPEN) > 0;
  }

  private long firstListed() {
    return scratch.get(header + FIRST_LISTED);
  }

  /** Makes a hold the newest, so that those after it can retire. */
  private void moveToEnd(long index) {
    long hold = address(index);
    appendCopy(hold);
    scratch.set(hold, 0);
  }

  private void appendCopy(long hold) {
    append(0, 0);
    long copy = address(count - 1);
    for (int word = 0; word < holdWords; word++) {
      scratch.set(copy + word, scratch.get(hold + word));
    }
  }

  /** A {@link PackedPoint} word, or 0 if the hold has moved. */
  private long startOf(long index) {
    return scratch.get(address(index));
  }

  /** A {@link PackedPoint} word, or 0 if the hold is open or has moved. */
  private long endOf(long index) {
    long hold = address(index);
    long start = scratch.get(hold);
    long end = PackedPoint.time(scratch.get(hold + 1));
    return start == 0 || end == 0 ? 0 : PackedPoint.of(PackedPoint.timeline(start), end);
  }

  /** Brings the group's tracks up to date. */
  void enterInTracks() {
    long first = scratch.get(header + FIRST_PENDING);
    if (first == count) {
      return;
    }
    long[] starts = new long[(int) (count - first)];
    long[] ends = new long[starts.length];
    int pending = 0;
    for (long index = first; index < count; index++) {
      long hold = address(index);
      if (scratch.get(hold) != 0 && (scratch.get(hold + 1) & IN_TRACK) == 0) {
        scratch.set(hold + 1, scratch.get(hold + 1) | IN_TRACK);
        starts[pending] = scratch.get(hold);
        ends[pending++] = endOf(index);
      }
    }
    scratch.set(header + FIRST_PENDING, count);
    effort.spend((long) Join.LOOKUP_EFFORT * pending);
    // Sorted by holder and then by time, so that each track is fetched once.
    Arrays.sort(starts, 0, pending);
    Arrays.sort(ends, 0, pending);
    long track = NULL;
    for (int i = 0, next = 0; i < pending; i++) {
      int holder = PackedPoint.timeline(starts[i]);
      if (i == 0 || holder != PackedPoint.timeline(starts[i - 1])) {
        track = tracks.findOrCreate(group, holder);
        succession.admit(track);
      }
      while (next < pending && (ends[next] == 0 || ends[next] <= starts[i])) {
        next++;
      }
      boolean ended = next < pending && PackedPoint.timeline(ends[next]) == holder;
      enter(track, PackedPoint.time(starts[i]), ended ? PackedPoint.time(ends[next]) : 0);
    }
  }

  /** A faulty history may raise a flag that is up. That starts no interval. */
  private void enter(long track, long start, long end) {
    if (!tracks.isUp(track) && start > tracks.lastTime(track)) {
      tracks.addInterval(track, start, end, deadlines.ofEnded(group));
    } else if (tracks.isUp(track) && end != 0) {
      tracks.toggle(track, end, deadlines.ofEnded(group));
    }
  }

  /** Whether a hold that is not in a track had not ended by its holder's floor. */
  boolean outlasts(ToLongFunction<Timeline> floor) {
    for (long index = count - 1; index >= scratch.get(header + FIRST_PENDING); index--) {
      if (outlasts(index, floor)) {
        return true;
      }
    }
    return false;
  }

  private boolean outlasts(long index, ToLongFunction<Timeline> floor) {
    return startOf(index) != 0 && (endOf(index) == 0 || isAbove(endOf(index), floor));
  }

  private boolean isAbove(long point, ToLongFunction<Timeline> floor) {
    return PackedPoint.time(point) > floor.applyAsLong(run.numbered(PackedPoint.timeline(point)));
  }

  /** Moves the log to a new group, without the holds that had ended by the floor. */
  void move(long to, ToLongFunction<Timeline> floor) {
    long first = Math.min(firstListed(), scratch.get(header + FIRST_PENDING));
    while (first < count && !outlasts(first, floor)) {
      first++;
    }
    long[] holds = LongStream.range(first, count).map(this::address).toArray();
    // Later ones that have gone leave blanks, so that the header's indices stay right.
    for (int i = 0; i < holds.length; i++) {
      if (!outlasts(first + i, floor)) {
        scratch.set(holds[i], 0);
      }
    }
    long old = header;
    groups.setRecord(to, Groups.HOLD_LOG, space.allocate(Arena.NOTES, HEADER_WORDS));
    select(to);
    Arrays.stream(holds).forEach(this::appendCopy);
    for (int index : new int[] {FIRST_LISTED, FIRST_PENDING}) {
      scratch.set(header + index, Math.max(0, scratch.get(old + index) - first));
    }
    countOpen(scratch.get(old + OPEN));
    chains.select(old + CHAINS);
    chains.moveTo(header + CHAINS);
  }

  void save(Saver out) {
    chains.save(out);
  }

  void load(Loader in) {
    chains.load(in);
  }

  /** They have predecessors only where deadlines apply. */
  private final class Open implements OpenHolds {
    @Override
    public int count() {
      return (int) scratch.get(header + OPEN);
    }

    @Override
    public void replacePredecessor(int timeline, long former, long other) {
      long hold = deadlines.apply() ? openHoldOf(timeline) : NULL;
      if (hold != NULL && scratch.get(hold + PREDECESSOR) == former) {
        scratch.set(hold + PREDECESSOR, other);
      }
    }

    /** Only those of the dead, which leave the log. */
    @Override
    public int excuse(LongPredicate start, LongConsumer predecessors) {
      for (long index = deadlines.apply() ? firstListed() : count; index < count; index++) {
        if (isOpen(index) && deadlines.expire(group, newcomer.deadlineOfLife(startOf(index)))) {
          enterInTracks();
          predecessors.accept(scratch.get(address(index) + PREDECESSOR));
          scratch.set(address(index), 0);
          countOpen(-1);
        }
      }
      return 0;
    }

    @Override
    public void missed(long start, long end) {
      newcomer.missed(group, PackedPoint.timeline(end), PackedPoint.time(end));
    }
  }
}
