package io.cutwatch.checker.match;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * The intervals of a key whose holders are taking strict turns, before they go into tracks.
 *
 * <p>A watch for two holders of one key cannot match such an interval yet, so it is only noted in
 * the key's group, and full notes move to a chunk that is written in order. Tracks, which lie all
 * over the disk, are brought up to date in batches, or when something needs them.
 *
 * <pre>
 * in the group:  turns noted, newest chunk, the last few turns
 * chunk:         the chunk before, turns
 * turn:          {@link Heard holder and start}, end (or 0 while it is open)
 * </pre>
 */
final class Turns {
  private static final int PER_CHUNK = 7;
  private static final int TURN_WORDS = 2;
  static final int WORDS = 2 + PER_CHUNK * TURN_WORDS;

  private static final int COUNT = Groups.TURNS;
  private static final int CHUNK = Groups.TURNS + 1;
  private static final int LATEST = Groups.TURNS + 2;

  /** Bounds the work that an overlap has to catch up on. */
  private static final int MAX_NOTED = 1024;

  private static final int MAX_OPEN = 1 << 16;

  private final RunIndex run;
  private final Scratch scratch;
  private final Tracks tracks;
  private final Succession succession;
  private final Newcomer newcomer;

  /** The groups whose last turn is open, since a restart must find them. */
  private final LongHashSet open = new LongHashSet();

  Turns(RunIndex run, Tracks tracks, Succession succession, Newcomer newcomer) {
    this.run = run;
    this.tracks = tracks;
    this.succession = succession;
    this.newcomer = newcomer;
    scratch = run.scratch();
  }

  /** Notes the newcomer, and returns true, if it follows the end of every earlier holder. */
  boolean begin(long group, Timeline holder, long time) {
    if (scratch.get(group + COUNT) == MAX_NOTED) {
      enterInTracks(group);
    }
    long count = scratch.get(group + COUNT);
    boolean follows =
        count == 0 ? succession.followsAll(group) : followsTurn(turn(group, count - 1));
    if (!follows || open.size() == MAX_OPEN) {
      return false;
    }
    if (count > 0) {
      long before = turn(group, count - 1);
      newcomer.missed(group, Heard.timeline(scratch.get(before)), scratch.get(before + 1));
    }
    if (count > 0 && count % PER_CHUNK == 0) {
      moveToChunk(group);
    }
    scratch.set(turn(group, count), Heard.of(holder.number(), time));
    scratch.set(turn(group, count) + 1, 0);
    scratch.set(group + COUNT, count + 1);
    open.add(group);
    return true;
  }

  /** Ends the last turn, and returns true, if that is this holder's and open. */
  boolean end(long group, Timeline holder, long time) {
    long count = scratch.get(group + COUNT);
    if (count == 0 || Heard.timeline(scratch.get(turn(group, count - 1))) != holder.number()) {
      return false;
    }
    if (open.remove(group)) {
      scratch.set(turn(group, count - 1) + 1, time);
    }
    return true;
  }

  private boolean followsTurn(long turn) {
    long end = scratch.get(turn + 1);
    return end != 0 && newcomer.follows(run.numbered(Heard.timeline(scratch.get(turn))), end);
  }

  private static long turn(long group, long number) {
    return group + LATEST + TURN_WORDS * (number % PER_CHUNK);
  }

  private void moveToChunk(long group) {
    long chunk = scratch.allocate(Arena.TURNS, WORDS - 1);
    for (int word = 0; word < WORDS - 1; word++) {
      scratch.set(chunk + word, scratch.get(group + CHUNK + word));
    }
    scratch.set(group + CHUNK, chunk);
  }

  /** Brings the group's tracks up to date. */
  void enterInTracks(long group) {
    long count = group == NULL ? 0 : scratch.get(group + COUNT);
    if (count == 0) {
      return;
    }
    LongArrayList newestFirst = new LongArrayList();
    for (long chunk = group + CHUNK; chunk != NULL; chunk = scratch.get(chunk)) {
      newestFirst.addLong(chunk);
    }
    long track = NULL;
    long start = 0;
    for (int i = 0; i < count; i++) {
      long chunk = newestFirst.getLong(newestFirst.size() - 1 - i / PER_CHUNK);
      long turn = chunk + 1 + (long) TURN_WORDS * (i % PER_CHUNK);
      start = Heard.time(scratch.get(turn));
      track = tracks.findOrCreate(group, Heard.timeline(scratch.get(turn)));
      tracks.addInterval(track, start, scratch.get(turn + 1));
    }
    succession.leaveOnly(track, start);
    scratch.set(group + COUNT, 0);
    scratch.set(group + CHUNK, NULL);
    open.remove(group);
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
