package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * The intervals of a key that several processes hold at once, in the order of their rises. Such a
 * <em>hold</em> takes two words beside the last one, where a track for each holder would lie all
 * over the disk. Tracks are brought up to date in batches, or when something needs them.
 *
 * <p>The newest holds are <em>listed</em>: a newcomer compares itself with those. The others are
 * <em>retired</em>. Each of them ended before the log's <em>bound</em>, which is a point on some
 * timeline, or before a listed hold began.
 *
 * <p>The methods are about the log that was last {@link #select selected}.
 *
 * <pre>
 * header:  newest chunk, holds, first listed, first not in a track, open holds, bound,
 *          {@link Readers}' cover, first that it does not cover
 * chunk:   the chunk before, a spare word, then holds
 * hold:    {@link PackedPoint holder and start}, or 0 if it has moved; link, is in a track, end (0 if open)
 * </pre>
 */
final class HoldLog {
  static final int NEWEST_CHUNK = 0;
  private static final int COUNT = 1;
  private static final int FIRST_LISTED = 2;
  private static final int FIRST_PENDING = 3;
  private static final int OPEN = 4;
  private static final int BOUND = 5;
  private static final int COVER = 6;
  private static final int FIRST_UNCOVERED = 7;
  static final int HEADER_WORDS = 8;

  static final int CHUNK_WORDS = 32;
  private static final int PER_CHUNK = CHUNK_WORDS / 2 - 1;
  private static final long IN_TRACK = PackedPoint.of(1, 0);

  /** Bounds the work of one newcomer. */
  static final int MAX_LISTED = 4096;

  /** Bounds the work that an overlap has to catch up on. */
  private static final int MAX_PENDING = 8192;

  private static final int MAX_OPEN_GROUPS = 1 << 16;

  private final Scratch scratch;
  private final Allocator space;
  private final RunIndex run;
  private final Effort effort;
  private final Groups groups;
  private final Tracks tracks;
  private final Succession succession;

  /** The groups that have an open hold, since a restart must find them. */
  private final LongHashSet open = new LongHashSet();

  private long group;
  private long header;
  private long count;

  /** The selected log's chunks, newest first, as far as they have been needed. */
  private final LongArrayList chunks = new LongArrayList();

  HoldLog(Shard shard, Allocator space, Groups groups, Tracks tracks, Succession succession) {
    scratch = shard.scratch();
    effort = shard.effort();
    run = shard.run();
    this.space = space;
    this.groups = groups;
    this.tracks = tracks;
    this.succession = succession;
  }

  /** False if the group has no log. */
  boolean select(long newGroup) {
    group = newGroup;
    header = groups.holdLog(group);
    chunks.clear();
    count = header == NULL ? 0 : scratch.get(header + COUNT);
    return header != NULL;
  }

  /**
   * Creates and selects a log for a group whose tracks are up to date, listing the last interval of
   * each. False if there are too many.
   */
  boolean create(long newGroup) {
    if (groups.holders(newGroup) > MAX_LISTED / 2 || open.size() >= MAX_OPEN_GROUPS) {
      return false;
    }
    groups.setHoldLog(newGroup, space.allocate(Arena.NOTES, HEADER_WORDS));
    select(newGroup);
    if (groups.holders(group) > 0) {
      groups.forEachTrack(group, any -> true, this::listLastInterval);
    }
    return true;
  }

  private void listLastInterval(long track) {
    boolean up = tracks.isUp(track);
    long start = tracks.time(track, tracks.count(track) - (up ? 1 : 2));
    long end = up ? 0 : tracks.lastTime(track);
    append(PackedPoint.of(tracks.timeline(track).number(), start), IN_TRACK | end);
    countOpen(up ? 1 : 0);
  }

  /** Whether another hold may be added. If not, {@link #discard} the log. */
  boolean hasRoom() {
    return count - firstListed() < MAX_LISTED && (hasOpen() || open.size() < MAX_OPEN_GROUPS);
  }

  /** Leaves the group with tracks alone. */
  void discard() {
    enterInTracks();
    open.remove(group);
    groups.setHoldLog(group, NULL);
  }

  /** Adds an open hold, and returns its index. */
  long add(int holder, long start) {
    if (count - scratch.get(header + FIRST_PENDING) >= MAX_PENDING) {
      enterInTracks();
    }
    append(PackedPoint.of(holder, start), 0);
    countOpen(1);
    return count - 1;
  }

  private void append(long start, long end) {
    if (count % PER_CHUNK == 0) {
      long chunk = space.allocate(Arena.TURNS, CHUNK_WORDS);
      scratch.set(chunk, scratch.get(header + NEWEST_CHUNK));
      scratch.set(header + NEWEST_CHUNK, chunk);
      chunks.clear();
    }
    scratch.set(header + COUNT, ++count);
    long hold = address(count - 1);
    scratch.set(hold, start);
    scratch.set(hold + 1, end);
  }

  private void countOpen(long more) {
    long before = scratch.get(header + OPEN);
    scratch.set(header + OPEN, before + more);
    if (before == 0 && more > 0) {
      open.add(group);
    } else if (before + more == 0) {
      open.remove(group);
    }
  }

  private long address(long index) {
    int back = (int) ((count - 1) / PER_CHUNK - index / PER_CHUNK);
    for (int known = chunks.size(); known <= back; known++) {
      chunks.addLong(scratch.get(known == 0 ? header + NEWEST_CHUNK : chunks.getLong(known - 1)));
    }
    return chunks.getLong(back) + 2 + 2 * (index % PER_CHUNK);
  }

  /** Ends the holder's open hold. Returns true if that is all: its track need not be lowered. */
  boolean end(int holder, long time) {
    long unseen = scratch.get(header + OPEN);
    for (long index = count - 1; unseen > 0; index--) {
      long hold = address(index);
      long start = scratch.get(hold);
      long end = scratch.get(hold + 1);
      if (start != 0 && PackedPoint.time(end) == 0) {
        if (PackedPoint.timeline(start) == holder) {
          scratch.set(hold + 1, end | time);
          countOpen(-1);
          return (end & IN_TRACK) == 0;
        }
        unseen--;
      }
    }
    return false;
  }

  /** Ends the holder's holds in all logs, but not in its tracks. */
  void endAll(int holder, long time) {
    for (long each : openGroups()) {
      select(each);
      end(holder, time);
    }
  }

  boolean hasOpen() {
    return scratch.get(header + OPEN) > 0;
  }

  long count() {
    return count;
  }

  long firstListed() {
    return scratch.get(header + FIRST_LISTED);
  }

  /** No hold before this one may be open. */
  void retireBefore(long index) {
    scratch.set(header + FIRST_LISTED, index);
  }

  /** Makes a hold the newest, so that those after it can retire. */
  void moveToEnd(long index) {
    long hold = address(index);
    append(scratch.get(hold), scratch.get(hold + 1));
    scratch.set(hold, 0);
  }

  /** A {@link PackedPoint} word, or 0 if no retired hold relies on it. */
  long bound() {
    return scratch.get(header + BOUND);
  }

  void setBound(long point) {
    scratch.set(header + BOUND, point);
  }

  /**
   * A {@link PackedPoint} word, or 0, that follows the bound and all before {@link
   * #firstUncovered}.
   */
  long cover() {
    return scratch.get(header + COVER);
  }

  long firstUncovered() {
    return scratch.get(header + FIRST_UNCOVERED);
  }

  void setCover(long point, long firstUncovered) {
    scratch.set(header + COVER, point);
    scratch.set(header + FIRST_UNCOVERED, firstUncovered);
  }

  /** A {@link PackedPoint} word, or 0 if the hold has moved. */
  long startOf(long index) {
    return scratch.get(address(index));
  }

  /** A {@link PackedPoint} word, or 0 if the hold is open or has moved. */
  long endOf(long index) {
    long hold = address(index);
    long start = scratch.get(hold);
    long end = PackedPoint.time(scratch.get(hold + 1));
    return start == 0 || end == 0 ? 0 : PackedPoint.of(PackedPoint.timeline(start), end);
  }

  /** A number for {@link ChainCover}, at first 0. */
  int link(long index) {
    return PackedPoint.timeline(scratch.get(address(index) + 1)) >> 1;
  }

  void setLink(long index, int link) {
    long word = address(index) + 1;
    long old = scratch.get(word);
    scratch.set(word, (old & IN_TRACK) | PackedPoint.of(link << 1, PackedPoint.time(old)));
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
      tracks.addInterval(track, start, end);
    } else if (tracks.isUp(track) && end != 0) {
      tracks.toggle(track, end, 0);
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
    // Later ones that have gone leave blanks, so that links stay right.
    long[] words = new long[(int) (2 * (count - first))];
    for (int i = 0; i < words.length; i += 2) {
      words[i] = outlasts(first + i / 2, floor) ? startOf(first + i / 2) : 0;
      words[i + 1] = scratch.get(address(first + i / 2) + 1);
    }
    long old = header;
    open.remove(group);
    groups.setHoldLog(to, space.allocate(Arena.NOTES, HEADER_WORDS));
    select(to);
    for (int i = 0; i < words.length; i += 2) {
      append(words[i], words[i + 1]);
    }
    for (int index : new int[] {FIRST_LISTED, FIRST_PENDING, FIRST_UNCOVERED}) {
      scratch.set(header + index, Math.max(0, scratch.get(old + index) - first));
    }
    // The floor is a consistent cut, so all that precedes a point below it has gone too.
    setBound(isAbove(scratch.get(old + BOUND), floor) ? scratch.get(old + BOUND) : 0);
    scratch.set(header + COVER, scratch.get(old + COVER));
    countOpen(scratch.get(old + OPEN));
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
