package io.cutwatch.checker.match.holds;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.base.Base;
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
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch.Arena;
import io.cutwatch.watch.Name;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The table of a term with TWICE. For each key, it keeps the first two holds of each process for
 * the whole run, and needs none of their history. A watch that starts from a base first reads the
 * {@link TrimmedHolds}, which crowd their keys like any others.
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
  private final ToLongFunction<Timeline> indexedThrough;

  /** Null if the term's key has a variable. */
  private final @Nullable Key onlyKey;

  private final Pattern pattern;

  /** The arming has been through the base's cut, and has the detections and gaps of that. */
  private final boolean sawTrimmed;

  private @Nullable TrimmedHolds unread;
  private boolean isRereading;

  /** How many keys have two holds, and no text. */
  private long unnamed;

  /** Of the histories with trimmed holds, those whose cut the matcher may have yet to pass. */
  private final Queue<Long> unpassed = new ArrayDeque<>();

  /** Until it has passed them all, a sweep would see only some of the holds, so it gets none. */
  private boolean withheld;

  BegunHolds(Join.Context context, Atom atom, int ordinal) {
    super(context.watch(), atom, context.pattern().termOf(atom), ordinal);
    share = new Share(watch, context.pattern());
    indexedThrough = context.indexedThrough();
    onlyKey =
        !term.keyVariables().isEmpty()
            ? null
            : term.key() instanceof Name name ? Key.of(name.text()) : Key.NONE;
    Base base = watch.origin().base();
    pattern = context.pattern();
    sawTrimmed = base.covers(watch.assignment().arming());
    unread = new TrimmedHolds(base, term);
    unpassed.addAll(unread.histories());
    withheld = !unpassed.isEmpty();
    unread = withheld ? unread : null;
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
    return crowd(first, key);
  }

  /** Returns the key's crowd, which it has from its second hold on. */
  private long crowd(long first, Key key) {
    long second = scratch.get(first + NEXT);
    if (second != NULL && crowdAt(first) == NULL) {
      scratch.set(second + CROWD, crowded.add(key));
      unnamed--;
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
    unnamed += first != NULL && last == first ? 1 : 0;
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
      if (unread.advance()) {
        addTrimmed(unread.hold());
      } else {
        // A key's only hold with a text may have been read before its others.
        unread = unnamed > 0 && !isRereading ? new TrimmedHolds(watch.origin().base(), term) : null;
        isRereading = true;
      }
    }
    return isIdle();
  }

  private void addTrimmed(TrimmedHolds.@Nullable Hold hold) {
    if (hold != null
        && share.needs(atom.flag(), hold.route())
        && !watch.origin().endedBefore(hold.wall())) {
      long start = PackedPoint.of(run.timeline(hold.history()).number(), hold.time());
      long high = hold.printHigh();
      long low = hold.printLow();
      long first = add(firstOf(high, low), high, low, start, hold.position(), hold.wall());
      Key key = onlyKey == null ? hold.key() : onlyKey;
      if (key != null) {
        crowd(first, key);
      }
      if (key != null
          && onlyKey == null
          && !sawTrimmed
          && pattern.shapeOf(atom).lacksOnlyANumber(key, pattern.constraints())) {
        watch.keyGaps().trimmedKeyLacksANumber();
      }
    }
  }

  @Override
  boolean isIdle() {
    return unread == null;
  }

  @Override
  boolean mayRelease() {
    while (withheld && !unpassed.isEmpty() && hasPassedCut(run.timeline(unpassed.element()))) {
      unpassed.remove();
    }
    return withheld && unpassed.isEmpty();
  }

  private boolean hasPassedCut(Timeline process) {
    return indexedThrough.applyAsLong(process) >= watch.origin().floor(process);
  }

  @Override
  void release() {
    withheld = false;
    if (unnamed > 0 && !(sawTrimmed && pattern.allAtoms().count() == 1)) {
      watch.keyGaps().trimmedKeyLacksItsText();
    }
  }

  @Override
  public Map<Timeline, List<Lane>> of(String key) {
    List<Long> entries = new ArrayList<>();
    long first = withheld ? NULL : firstOf(Key.of(key));
    for (long entry = first; entry != NULL; entry = scratch.get(entry + NEXT)) {
      entries.add(entry);
    }
    entries.sort(Comparator.comparingLong(this::timeOf));
    Map<Timeline, List<Lane>> all = new HashMap<>();
    for (long entry : entries) {
      Timeline process = run.numbered(timelineOf(entry));
      List<Lane> own = all.computeIfAbsent(process, absent -> new ArrayList<>());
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
    out.put(isIdle()).put(withheld).put(unnamed);
  }

  @Override
  void load(Loader in) {
    super.load(in);
    unread = in.nextBoolean() ? null : unread;
    withheld = in.nextBoolean();
    unnamed = in.nextLong();
  }
}
