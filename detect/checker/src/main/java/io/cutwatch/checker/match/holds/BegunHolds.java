package io.cutwatch.checker.match.holds;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.base.TrimmedHolds;
import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.KeyPrint;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The table of a term with TWICE. For each key, it keeps the first two holds of each process for
 * the whole run, and needs none of their history. A watch that starts from a base first reads the
 * {@link TrimmedHolds}.
 */
final class BegunHolds extends HoldTable {
  private static final int PRINT_LOW = 0;

  /** A {@link PackedPoint}. */
  private static final int START = 1;

  /** Twice the position, plus 1 while its process has the flag raised. */
  private static final int POSITION = 2;

  private static final int WALL = 3;

  /** The key's next entry. Each but the first has one more word, for the key's crowd. */
  private static final int NEXT = 4;

  private static final int CROWD = 5;

  private final Share share;
  private @Nullable TrimmedHolds unread;

  BegunHolds(Join.Context context, Atom atom, int ordinal) {
    super(context.watch(), atom, context.pattern().termOf(atom), ordinal);
    share = new Share(watch, context.pattern());
    unread = watch.origin().base().isEmpty() ? null : new TrimmedHolds(watch.origin().base(), term);
  }

  @Override
  long take(Change change) {
    Key key = keyOf(change);
    long high = KeyPrint.high(key);
    long low = KeyPrint.low(key);
    long first = firstOf(high, low);
    if (!change.raises()) {
      setRaised(first, change.timeline(), false);
      return NULL;
    }
    // What is raised again after a gap may have been counted before it.
    if (!HoldChanges.begins(change)
        || change.process().breaks().isInGap(change.time())
        || (first != NULL && (crowded.isSettled(crowdAt(first)) || mayRepeat(first, change)))) {
      return NULL;
    }
    first =
        add(
            first,
            high,
            low,
            PackedPoint.of(change.timeline(), change.time()),
            change.position(),
            change.wall());
    setRaised(first, change.timeline(), true);
    long second = scratch.get(first + NEXT);
    if (second != NULL && crowdAt(first) == NULL) {
      scratch.set(second + CROWD, crowded.add(key, change));
    }
    return crowdAt(first);
  }

  /** A probe with too many true keys records a raise of one that it has forgotten. */
  private boolean mayRepeat(long first, Change raise) {
    long own = latestOf(first, raise.timeline());
    if (own == NULL || raise.hasValue() || isOverAllKeys() || timeOf(own) >= raise.time()) {
      return false;
    }
    Breaks breaks = raise.process().breaks();
    return breaks.lacksKeys(raise.time())
        || ((scratch.get(own + POSITION) & 1) != 0 && breaks.nextSplit(timeOf(own)) > raise.time());
  }

  private void setRaised(long first, int timeline, boolean raised) {
    long own = latestOf(first, timeline);
    if (own != NULL) {
      scratch.set(own + POSITION, (scratch.get(own + POSITION) & ~1L) | (raised ? 1 : 0));
    }
  }

  /** Holds may come in any order, and again. Returns the key's first entry. */
  private long add(long first, long high, long low, long start, long position, long wall) {
    long last = NULL;
    int own = 0;
    for (long entry = first; entry != NULL; entry = scratch.get(entry + NEXT)) {
      if (scratch.get(entry + START) == start) {
        return first;
      }
      own += timelineOf(entry) == PackedPoint.timeline(start) ? 1 : 0;
      last = entry;
    }
    long entry = own < 2 ? append(last, high, low) : latestOf(first, PackedPoint.timeline(start));
    if (own < 2 || PackedPoint.time(start) < timeOf(entry)) {
      scratch.set(entry + START, start);
      scratch.set(entry + POSITION, 2 * position);
      scratch.set(entry + WALL, wall);
    }
    return first == NULL ? entry : first;
  }

  private long append(long last, long high, long low) {
    long entry = scratch.allocate(Arena.GROUPS, last == NULL ? CROWD : CROWD + 1);
    scratch.set(entry + PRINT_LOW, low);
    if (last == NULL) {
      byKey.add(high, entry);
    } else {
      scratch.set(last + NEXT, entry);
    }
    return entry;
  }

  private long firstOf(long high, long low) {
    return byKey.find(high, entry -> scratch.get(entry + PRINT_LOW) == low);
  }

  private long firstOf(Key key) {
    return firstOf(KeyPrint.high(key), KeyPrint.low(key));
  }

  private long latestOf(long first, int timeline) {
    long latest = NULL;
    for (long entry = first; entry != NULL; entry = scratch.get(entry + NEXT)) {
      if (timelineOf(entry) == timeline && (latest == NULL || timeOf(entry) > timeOf(latest))) {
        latest = entry;
      }
    }
    return latest;
  }

  private int timelineOf(long entry) {
    return PackedPoint.timeline(scratch.get(entry + START));
  }

  private long timeOf(long entry) {
    return PackedPoint.time(scratch.get(entry + START));
  }

  private long crowdAt(long first) {
    long second = first == NULL ? NULL : scratch.get(first + NEXT);
    return second == NULL ? NULL : scratch.get(second + CROWD);
  }

  @Override
  long crowdOf(Key key) {
    return crowdAt(firstOf(key));
  }

  @Override
  boolean advance() {
    Effort effort = watch.shard().effort();
    while (unread != null && !effort.exhausted()) {
      effort.spend(Join.LOOKUP_EFFORT);
      if (!unread.advance()) {
        unread = null;
      } else {
        addTrimmed(unread.hold());
      }
    }
    return isIdle();
  }

  private void addTrimmed(TrimmedHolds.@Nullable Hold hold) {
    if (hold != null && share.needs(atom.flag(), hold.route())) {
      long start = PackedPoint.of(run.timeline(hold.history()).number(), hold.time());
      add(
          firstOf(hold.printHigh(), hold.printLow()),
          hold.printHigh(),
          hold.printLow(),
          start,
          hold.position(),
          hold.wall());
    }
  }

  @Override
  boolean isIdle() {
    return unread == null;
  }

  /**
   * A base has no key's text. So while a key waits for the other terms, one of its holds must stay.
   */
  @Override
  void keep(TrimBounds bounds) {
    for (long crowd = crowded.first();
        crowd != NULL && !watch.hasEnded();
        crowd = crowded.after(crowd)) {
      long hold = crowded.firstExcess(crowd);
      bounds.keep(
          run.numbered(PackedPoint.timeline(hold)),
          PackedPoint.time(hold) - 1,
          () -> term + " has held, and waits for the other terms");
    }
  }

  @Override
  public Map<Timeline, List<Lane>> of(String key) {
    List<Long> entries = new ArrayList<>();
    for (long entry = firstOf(Key.of(key)); entry != NULL; entry = scratch.get(entry + NEXT)) {
      entries.add(entry);
    }
    entries.sort(Comparator.comparingLong(this::timeOf));
    Map<Timeline, List<Lane>> all = new HashMap<>();
    for (long entry : entries) {
      Timeline process = run.numbered(timelineOf(entry));
      List<Lane> own = all.computeIfAbsent(process, first -> new ArrayList<>());
      EndlessHold.Start start = startOf(entry, own.size() + 1);
      own.add(
          new Lane(
              laneId(own.size()), through -> new EndlessHold(this, process, key, start, through)));
    }
    return all;
  }

  private EndlessHold.Start startOf(long entry, int number) {
    return new EndlessHold.Start(
        number, timeOf(entry), scratch.get(entry + POSITION) / 2, scratch.get(entry + WALL));
  }

  @Override
  int rowWords() {
    return CROWD;
  }

  @Override
  void save(Saver out) {
    super.save(out);
    out.put(isIdle());
  }

  @Override
  void load(Loader in) {
    super.load(in);
    unread = in.nextBoolean() ? null : unread;
  }
}
