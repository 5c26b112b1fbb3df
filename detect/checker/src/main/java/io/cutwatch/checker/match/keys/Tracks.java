package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Lists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.LongPredicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * For each process, flag and key, a <em>track</em> in scratch: the times at which it went up and
 * down, by turns. NULL stands for the track of a flag that was never raised.
 *
 * <p>A process's tracks of one flag are on a <em>shelf</em> of two linked lists: those that are up,
 * and (if asked for) those that are down, the last lowered first.
 */
public final class Tracks {
  private static final int LAST = Lists.HEADER_WORDS;
  private static final int TIMELINE = LAST + 1;
  private static final int GROUP = LAST + 2;
  private static final int NEXT = LAST + 3;

  /** The word that points to this track: a shelf's, or a neighbour's NEXT. */
  private static final int LINK = LAST + 4;

  static final int SUCCESSION = LAST + 5;
  public static final int WAITERS = LAST + 6;
  private static final int DEADLINE = LAST + 7;
  private static final int TRACK_WORDS = LAST + 8;

  private static final int UP = 0;
  private static final int DOWN = 1;

  private final RunIndex run;
  private final Scratch scratch;
  private final Allocator space;
  private final Groups groups;
  private final Lists times;
  private final HashIndex shelves;
  private final LongPredicate shelvesLowered;

  /** By flag, for those that have been asked for. */
  private final Int2ObjectHashMap<FlagHolders> holders = new Int2ObjectHashMap<>();

  /** {@code shelvesLowered} tests a group. */
  Tracks(Shard shard, Allocator space, Groups groups, LongPredicate shelvesLowered) {
    run = shard.run();
    this.space = space;
    this.groups = groups;
    this.shelvesLowered = shelvesLowered;
    scratch = shard.scratch();
    times = new Lists(scratch, space, Arena.TRACKS, 1);
    shelves = new HashIndex(scratch);
  }

  long findOrCreate(long group, int timeline) {
    long track = groups.track(group, timeline);
    if (track == NULL) {
      track = space.allocate(Arena.TRACKS, TRACK_WORDS);
      scratch.set(track + TIMELINE, timeline);
      scratch.set(track + GROUP, group);
      groups.addHolder(group, timeline, track);
    }
    return track;
  }

  /** For a track that is on no shelf. An end of 0 leaves it open. */
  void addInterval(long track, long start, long end, long deadline) {
    if (end == 0) {
      raise(track, start);
    } else {
      times.append(track, start);
      times.append(track, end);
      scratch.set(track + LAST, end);
      scratch.set(track + DEADLINE, deadline);
    }
  }

  void raise(long track, long time) {
    toggle(track, time, WallLimits.UNLIMITED);
  }

  public void toggle(long track, long time, long deadline) {
    scratch.set(track + DEADLINE, deadline);
    times.append(track, time);
    scratch.set(track + LAST, time);
    unlink(track);
    if (isUp(track) || shelvesLowered.test(group(track))) {
      link(shelfFor(track) + (isUp(track) ? UP : DOWN), track);
    }
  }

  /** Moves a track to another group, without its first times, which must be an even number. */
  void move(long track, long dropped, long group) {
    long moved = findOrCreate(group, (int) scratch.get(track + TIMELINE));
    for (long index = dropped; index < count(track); index++) {
      times.append(moved, time(track, index));
    }
    for (int word : new int[] {LAST, WAITERS, DEADLINE}) {
      scratch.set(moved + word, scratch.get(track + word));
    }
    long link = scratch.get(track + LINK);
    if (link != NULL) {
      point(moved + NEXT, next(track));
      point(link, moved);
    }
  }

  boolean isShelved(long track) {
    return scratch.get(track + LINK) != NULL;
  }

  /** Puts a track that is down, and on no shelf, in its place. */
  void shelve(long track) {
    long link = shelfFor(track) + DOWN;
    while (scratch.get(link) != NULL && lastTime(scratch.get(link)) > lastTime(track)) {
      link = scratch.get(link) + NEXT;
    }
    link(link, track);
  }

  /** Takes it off its shelf. */
  void unlink(long track) {
    long link = scratch.get(track + LINK);
    if (link != NULL) {
      point(link, next(track));
      scratch.set(track + LINK, NULL);
    }
  }

  private void link(long list, long track) {
    point(track + NEXT, scratch.get(list));
    point(list, track);
  }

  private void point(long link, long track) {
    scratch.set(link, track);
    if (track != NULL) {
      scratch.set(track + LINK, link);
    }
  }

  /** For a track that is about to go there. */
  private long shelfFor(long track) {
    int flag = groups.flag(group(track));
    FlagHolders ofFlag = holders.get(flag);
    if (ofFlag != null) {
      ofFlag.activate(timeline(track));
    }
    return shelf(timeline(track), flag);
  }

  FlagHolders holdersOf(int flag, Newcomer newcomer) {
    return holders.computeIfAbsent(flag, first -> new FlagHolders(run, flag, this, newcomer));
  }

  private long shelf(Timeline timeline, int flag) {
    // The mix is one to one, so equal hashes mean the same shelf.
    long hash = Hashes.mix((long) timeline.number() << Integer.SIZE | flag);
    long shelf = shelves.find(hash, any -> true);
    if (shelf == NULL) {
      shelf = scratch.allocate(Arena.INDEX, 2);
      shelves.add(hash, shelf);
    }
    return shelf;
  }

  public long firstUp(Timeline timeline, int flag) {
    return scratch.get(shelf(timeline, flag) + UP);
  }

  public long lastLowered(Timeline timeline, int flag) {
    return scratch.get(shelf(timeline, flag) + DOWN);
  }

  public long next(long track) {
    return scratch.get(track + NEXT);
  }

  public Timeline timeline(long track) {
    return run.numbered((int) scratch.get(track + TIMELINE));
  }

  public long group(long track) {
    return scratch.get(track + GROUP);
  }

  public boolean isUp(long track) {
    return count(track) % 2 == 1;
  }

  public long lastTime(long track) {
    return scratch.get(track + LAST);
  }

  /** See {@link Deadlines}. None of its intervals has a later one. */
  long deadline(long track) {
    return scratch.get(track + DEADLINE);
  }

  public long count(long track) {
    return track == NULL ? 0 : times.size(track);
  }

  public long time(long track, long index) {
    return times.get(track, index, 0);
  }

  /** How many of its first times pass a test that, once failed, no later time passes. */
  public long countWhile(long track, LongPredicate test) {
    return track == NULL ? 0 : times.countWhile(track, 0, test);
  }

  void save(Saver out) {
    shelves.save(out);
  }

  void load(Loader in) {
    shelves.load(in);
    holders.clear();
  }
}
