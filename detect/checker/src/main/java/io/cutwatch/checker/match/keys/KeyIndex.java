package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Outages;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.JoinPlan;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.SemiSpaces;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The on-disk index of a pattern with variables: who held which key, and when. */
public final class KeyIndex {
  /** Keeps intervals that the index has not been told of. */
  public interface Backlog {
    /** Must {@link #addInterval} those of this key, on this process or else on all. */
    void enter(@Nullable Timeline process, int flag, Key key);
  }

  private final Columns columns = new Columns();
  private final Groups groups;
  private final Tracks tracks;
  private final LastMiss lastMiss;
  private final Newcomer newcomer;
  private final Succession succession;
  private final Deadlines deadlines;
  private final Clearings clearings;
  private final Turns turns;
  private final CountedHolds counted;
  private final BatchRows batch;
  private final Origin origin;
  private final Outages outages;
  private final WallLimits limits;
  private final ToLongFunction<Timeline> indexedThrough;
  private final KeyCollector collector;
  private final Numbering numbering;
  private final Thresholds thresholds;
  private BiFunction<List<Literal>, Long, Map<String, Long>> values = (part, start) -> Map.of();
  private Backlog backlog = (process, flag, key) -> {};

  /** Whether joins go through a process's keys. A crowded key then has tracks alone. */
  private final boolean needsShelves;

  /**
   * {@code negated} are the flags under NOT. {@code gated}: a {@code Gate} needs to see every
   * overlap of terms that share a variable.
   */
  public KeyIndex(
      WatchContext watch,
      JoinPlan plan,
      BitSet negated,
      boolean gated,
      ToLongFunction<Timeline> indexedThrough) {
    this.indexedThrough = indexedThrough;
    outages = watch.outages();
    limits = watch.limits();
    Shard shard = watch.shard();
    origin = watch.origin();
    thresholds = shard.run().thresholds();
    numbering = new Numbering(shard.effort(), thresholds);
    var spaces = new SemiSpaces(shard.scratch());
    columns.arrange(plan, gated);
    groups = new Groups(shard.scratch(), spaces, columns, watch.limits().setDeadlines());
    batch = new BatchRows(shard.scratch(), columns, groups);

    needsShelves = plan.choosesKeys();
    tracks = new Tracks(shard, spaces, groups, this::shelvesLowered);
    lastMiss = new LastMiss(shard.run(), groups);
    newcomer = new Newcomer(watch, tracks, lastMiss, shard.absentees());
    deadlines = new Deadlines(shard.scratch(), watch.limits(), newcomer);
    clearings = new Clearings(shard.run());
    succession = new Succession(shard, groups, tracks, deadlines, newcomer);
    var tracking = new Tracking(spaces, groups, tracks, succession, deadlines, clearings, newcomer);
    turns = new Turns(shard, tracking);
    counted = new CountedHolds(watch, tracking, turns);
    var parts =
        new KeyCollector.Parts(
            spaces, groups, tracks, turns, counted, succession, lastMiss, newcomer);
    collector = new KeyCollector(shard.run(), parts, negated, origin::floor);
  }

  /** Whether, in a correct program, no {@link #raise} of the flag need return a track. */
  public boolean expectsTurns(int flag) {
    return columns.of(flag).hasRivals;
  }

  private boolean shelvesLowered(long group) {
    return needsShelves && (groups.isCrowded(group) || !groups.column(group).hasRivals);
  }

  /** Loads what these changes will need into the processor's cache, many misses at a time. */
  public void prefetch(Change[] changes) {
    batch.find(changes);
  }

  /** Makes this rise the newcomer. Returns its track, or NULL if it can complete no match. */
  public long raise(Change rise) {
    Column column = columns.of(rise.flag());
    newcomer.arrive(rise);
    long row = batch.rowOf(rise, column);
    row = row == NULL ? groups.createRow(column, rise.key()) : row;
    long group = groups.use(row, column);
    long track;
    if (isRepeat(group)) {
      return NULL;
    } else if (!column.hasRivals || shelvesLowered(group)) {
      track = raiseInTrack(group, column);
      if (track != NULL && followsAny(column.twins, column, row, rise.key())) {
        succession.advance(track);
        return NULL;
      }
    } else if (column.holdersNeeded > 0 && counted.selectWithRoom(group)) {
      track = raiseAmongCounted(group, column);
    } else {
      track = takesTurn(row, column, rise.key()) ? NULL : raiseInTrack(group, column);
    }
    if (track != NULL && column.isCompared) {
      groups.markCrowded(group);
      if (needsShelves) {
        columns.compared().forEach(each -> shelveRivals(groups.find(each.flag, rise.key())));
      }
    }
    return track;
  }

  /** A further thread's hold repeats the raise, and so does a probe that has forgotten the key. */
  private boolean isRepeat(long group) {
    return counted.select(group)
        ? counted.isHeldBy(newcomer.timeline())
        : turns.isHeldByNewcomer(group);
  }

  /** Returns false, and adds no turn, unless the newcomer is shown to complete no match. */
  private boolean takesTurn(long row, Column column, Key key) {
    long group = groups.group(row, column);
    boolean leads;
    boolean passes;
    if (column.isOfReaders(thresholds.scoreOfReaders())) {
      // The writers come first: who follows their last end is then known to follow the cover.
      passes = followsAny(column.twins, column, row, key);
      leads = passes && turns.isPlainlyNext(group);
      column.countRise(turns.hasOpen(group));
    } else {
      leads = turns.isNext(group, column.rivalsItself);
      passes =
          (leads && followsEach(column.otherRivals, column, row, key))
              || followsAny(column.twins, column, row, key);
      column.countRise(!leads);
    }
    if (passes) {
      turns.begin(group, leads);
    }
    return passes;
  }

  private long raiseInTrack(long group, Column column) {
    turns.giveWay(group);
    long track = tracks.findOrCreate(group, newcomer.timeline());
    if (tracks.isUp(track)) {
      return NULL;
    }
    tracks.raise(track, newcomer.start());
    if (column.isContested) {
      succession.admit(track);
    }
    return track;
  }

  /** Of a match's intervals on one key, the last to rise overlaps the others, and comes here. */
  private void shelveRivals(long group) {
    if (group == NULL || !groups.column(group).hasRivals) {
      return;
    }
    if (counted.select(group)) {
      counted.discard();
    }
    turns.enterInTracks(group);
    groups.markCrowded(group);
    succession.forEachRival(
        group,
        any -> true,
        track -> {
          if (!tracks.isShelved(track) && newcomer.mayOverlap(track)) {
            tracks.shelve(track);
          }
        });
    succession.markIfCrowded(group);
  }

  private long raiseAmongCounted(long group, Column column) {
    if (counted.addNewcomer(column.holdersNeeded) && deadlines.arePassed(group)) {
      return NULL;
    }
    counted.enterInTracks();
    return groups.track(group, newcomer.timeline());
  }

  private void enterInTracks(long group) {
    if (group != NULL && counted.select(group)) {
      counted.enterInTracks();
    } else {
      turns.enterInTracks(group);
    }
  }

  /** Whether the newcomer, which is of another flag, follows the ends of all other holders. */
  private boolean followsHolders(Column column, Column own, long ownRow, Key key) {
    long group =
        groups.inUse(column.row == own.row ? ownRow : groups.findRow(column, key, NULL), column);
    // Nothing lists the active holders of a flag that is not contested.
    return group == NULL
        || (column.isContested && groups.counted(group) == NULL && turns.followsOthers(group));
  }

  private boolean followsAny(Column[] others, Column own, long ownRow, Key key) {
    for (Column other : others) {
      if (followsHolders(other, own, ownRow, key)) {
        return true;
      }
    }
    return false;
  }

  private boolean followsEach(Column[] others, Column own, long ownRow, Key key) {
    for (Column other : others) {
      if (!followsHolders(other, own, ownRow, key)) {
        return false;
      }
    }
    return true;
  }

  /** Tells {@code fell} of the track, if it was up. */
  public void lower(Change fall, LongConsumer fell) {
    int process = fall.timeline();
    Column column = columns.of(fall.flag());
    long group = groups.inUse(batch.rowOf(fall, column), column);
    if (group == NULL) {
      return;
    }
    long time = fall.time();
    long deadline = deadlines.end(group, fall.wall());
    boolean isCounted = counted.select(group);
    if (!(isCounted ? counted.end(process, time, deadline) : turns.end(group, process, time))) {
      long track = groups.track(group, process);
      if (tracks.isUp(track)) {
        tracks.toggle(track, time, deadline);
        fell.accept(track);
      }
    }
  }

  public void lowerAll(Change clearing, int flag, LongConsumer fell) {
    Timeline process = clearing.process();
    clearings.add(process.number(), clearing.time(), clearing.wall());
    for (long up = tracks.firstUp(process, flag); up != NULL; up = tracks.firstUp(process, flag)) {
      tracks.toggle(up, clearing.time(), deadlines.end(tracks.group(up), clearing.wall()));
      fell.accept(up);
    }
  }

  /** False only if the key has never had enough holders at once for a match. */
  private boolean mayHaveEnoughHolders(long group, int flag) {
    return group != NULL && (!columns.of(flag).rivalsOnlyItself() || groups.isCrowded(group));
  }

  /** Whether a rise may be compared with the flag's other holders, so that none can be put off. */
  public boolean comparesHoldersOf(int flag) {
    return columns.of(flag).isCompared;
  }

  public void beforeUse(Backlog kept) {
    backlog = kept;
  }

  private long upToDate(@Nullable Timeline process, int flag, Key key) {
    backlog.enter(process, flag, key);
    return groups.find(flag, key);
  }

  /** The start is a {@link PackedPoint}. An end of 0 leaves it open. */
  public void addInterval(int flag, Key key, long start, long end, long deadline) {
    Column column = columns.of(flag);
    long row = groups.findRow(column, key, NULL);
    long group = groups.use(row == NULL ? groups.createRow(column, key) : row, column);
    long track = tracks.findOrCreate(group, PackedPoint.timeline(start));
    // The rise of a flag that is up is no event.
    if (!tracks.isUp(track) && tracks.lastTime(track) <= PackedPoint.time(start)) {
      tracks.addInterval(track, PackedPoint.time(start), end, deadline);
      succession.admit(track);
    }
  }

  public Clearings clearings() {
    return clearings;
  }

  /** NULL if the process has never raised it. */
  public long track(Timeline process, int flag, String key) {
    long group = upToDate(process, flag, Key.of(key));
    enterInTracks(group);
    return groups.track(group, process.number());
  }

  /** For a flag that has tracks alone. */
  public void forEachTrack(int flag, String key, LongConsumer action) {
    long group = groups.find(flag, Key.of(key));
    if (group != NULL) {
      groups.forEachTrack(group, any -> true, action);
    }
  }

  /** Visits at least the tracks that may overlap the newcomer, but for those of settled holders. */
  public void forEachRival(int flag, String key, SettledHolders settled, LongConsumer action) {
    long group = upToDate(null, flag, Key.of(key));
    if (!mayHaveEnoughHolders(group, flag)) {
      return;
    }
    enterInTracks(group);
    BitSet done = settled.timelines;
    if (!settled.cover(groups, group)) {
      succession.forEachRival(group, timeline -> !done.get(timeline), action);
    }
  }

  /** How many wanted processes may have held the key beside the newcomer, if fewer than enough. */
  public int countRivals(int flag, String key, Predicate<Timeline> wanted, int enough) {
    var rivals = new LongArrayList();
    forEachRival(flag, key, new SettledHolders(), rivals::addLong);
    int count = 0;
    for (int i = 0; i < rivals.size() && count < enough; i++) {
      long track = rivals.getLong(i);
      if (wanted.test(tracks.timeline(track)) && newcomer.mayOverlap(track)) {
        count++;
      } else {
        succession.visitedInVain(track);
      }
    }
    return count;
  }

  /** At least the processes on whose shelves the flag may overlap the newcomer, with any key. */
  public List<Timeline> rivalsOfAnyKey(int flag) {
    return tracks.holdersOf(flag, newcomer).rivals();
  }

  /** It has every change of the process up to this time. */
  public long through(Timeline process) {
    return indexedThrough.applyAsLong(process);
  }

  Thresholds thresholds() {
    return thresholds;
  }

  WallLimits limits() {
    return limits;
  }

  public Outages outages() {
    return outages;
  }

  /** Intervals that had ended by this time may have been freed. */
  long floor(Timeline timeline) {
    return origin.floor(timeline);
  }

  /** For a pattern with gauges. */
  public void showValuesBy(BiFunction<List<Literal>, Long, Map<String, Long>> finder) {
    values = finder;
  }

  /** Those of the gauges in the interval of a part that has this start. */
  public Map<String, Long> valuesOf(List<Literal> part, long start) {
    return values.apply(part, start);
  }

  public KeyCollector collector() {
    return collector;
  }

  public Numbering numbering() {
    return numbering;
  }

  public Tracks tracks() {
    return tracks;
  }

  public Newcomer newcomer() {
    return newcomer;
  }

  public LastMiss lastMiss() {
    return lastMiss;
  }

  public Succession succession() {
    return succession;
  }

  public int flagOf(long track) {
    return groups.flag(tracks.group(track));
  }

  public String keyOf(long track) {
    return groups.key(tracks.group(track));
  }

  public void save(Saver out) {
    groups.save(out);
    counted.save(out);
    tracks.save(out);
    clearings.save(out);
    lastMiss.save(out);
    collector.save(out);
  }

  public void load(Loader in) {
    groups.load(in);
    counted.load(in);
    tracks.load(in);
    clearings.load(in);
    lastMiss.load(in);
    collector.load(in);
  }
}
