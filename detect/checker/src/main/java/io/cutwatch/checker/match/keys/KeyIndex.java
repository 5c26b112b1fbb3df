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
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.SemiSpaces;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The on-disk index of a pattern with variables: who held which key, and when. */
public final class KeyIndex {
  /** Keeps intervals that the index has not been told of. */
  public interface Backlog {
    /** Must {@link #addInterval} those of this key, on this process or else on all. */
    void enter(@Nullable Timeline process, int flag, Key key);
  }

  private static final BitSet NO_FLAGS = new BitSet();
  private static final int MAX_PREFETCHED_FLAGS = 16;

  private final Groups groups;
  private final Tracks tracks;
  private final LastMiss lastMiss;
  private final Newcomer newcomer;
  private final Succession succession;
  private final Deadlines deadlines;
  private final Clearings clearings;
  private final Turns turns;
  private final HoldLog log;
  private final SharedHolds shared;
  private final Prefetch prefetch;
  private final Prefetch notes;
  private final Origin origin;
  private final Outages outages;
  private final WallLimits limits;
  private final ToLongFunction<Timeline> indexedThrough;
  private final KeyCollector collector;
  private final Numbering numbering;
  private final Thresholds thresholds;
  private List<Change> prefetched = List.of();
  private int nextPrefetched;
  private BiFunction<List<Literal>, Long, Map<String, Long>> values = (part, start) -> Map.of();
  private Backlog backlog = (process, flag, key) -> {};

  /** The flags whose holders are looked up by key. */
  private final BitSet contested = new BitSet();

  /** By flag, for those whose intervals can stay out of tracks. */
  private final Int2ObjectHashMap<Rivalry> rivalries = new Int2ObjectHashMap<>();

  /** Those flags, and all that they must overlap. */
  private final BitSet inRivalries = new BitSet();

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
    groups = new Groups(shard.scratch(), spaces, watch.limits().setDeadlines());
    prefetch = new Prefetch(shard.scratch());
    notes = new Prefetch(shard.scratch());

    needsShelves = plan.choosesKeys();
    tracks = new Tracks(shard, spaces, groups, this::shelvesLowered);
    lastMiss = new LastMiss(shard.run(), groups);
    newcomer = new Newcomer(watch, tracks, lastMiss, shard.absentees());
    deadlines = new Deadlines(shard.scratch(), watch.limits(), newcomer);
    clearings = new Clearings(shard.run());
    succession = new Succession(shard, groups, tracks, deadlines, newcomer);
    var tracking = new Tracking(spaces, groups, tracks, succession, deadlines, clearings, newcomer);
    turns = new Turns(shard, tracking);
    log = new HoldLog(watch, tracking);
    var parts = new KeyCollector.Parts(spaces, groups, tracks, turns, log, succession, lastMiss);
    collector = new KeyCollector(parts, negated, origin::floor);
    contested.or(plan.contestedFlags());
    BitSet outOfTracks = new BitSet();
    for (int flag : plan.isLong() ? new int[0] : contested.stream().toArray()) {
      Rivalry rivalry = gated && !plan.hasOnlyVariableKeys(flag) ? null : Rivalry.of(flag, plan);
      if (rivalry != null) {
        rivalries.put(flag, rivalry);
        outOfTracks.set(flag);
        rivalry.otherFlags().forEach(inRivalries::set);
      }
    }
    inRivalries.or(outOfTracks);
    shared = new SharedHolds(shard, plan, outOfTracks, tracking, log);
  }

  /** Whether, in a correct program, no {@link #raise} of the flag need return a track. */
  public boolean expectsTurns(int flag) {
    return rivalries.containsKey(flag);
  }

  private boolean shelvesLowered(long group) {
    return needsShelves && (groups.isCrowded(group) || !rivalries.containsKey(groups.flag(group)));
  }

  /** Loads what these changes will need into the processor's cache, many misses at a time. */
  public void prefetch(List<Change> changes) {
    prefetched = changes;
    nextPrefetched = 0;
    prefetch.clear();
    int keyWords = 0;
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      prefetch.add(change.key().hash(change.flag()));
      keyWords = Math.max(keyWords, change.key().wordCount());
    }
    // A rise also looks up its key under the watch's other flags.
    int rivalFlags = contested.cardinality();
    BitSet others = rivalFlags > 1 && rivalFlags <= MAX_PREFETCHED_FLAGS ? contested : NO_FLAGS;
    for (int flag = others.nextSetBit(0); flag >= 0; flag = others.nextSetBit(flag + 1)) {
      for (int i = 0; i < changes.size(); i++) {
        Change change = changes.get(i);
        if (change.flag() != flag && change.raises()) {
          prefetch.add(change.key().hash(flag));
        }
      }
    }
    groups.lookUp(prefetch, keyWords);
    for (int i = 0; i < changes.size(); i++) {
      long note = changes.get(i).raises() ? turns.predictNote(prefetch.address(i)) : NULL;
      if (note != NULL) {
        notes.add(note);
      }
    }
    notes.load(1);
    notes.clear();
    shared.prefetch(prefetch);
  }

  private long groupOf(Change change) {
    int count = Math.min(prefetched.size(), prefetch.size());
    while (nextPrefetched < count && prefetched.get(nextPrefetched).time() != change.time()) {
      nextPrefetched++;
    }
    long likely = nextPrefetched < count ? prefetch.address(nextPrefetched++) : NULL;
    return groups.find(change.flag(), change.key(), likely);
  }

  /** Makes this rise the newcomer. Returns its track, or NULL if it can complete no match. */
  public long raise(Change rise) {
    int flag = rise.flag();
    newcomer.arrive(rise);
    long group = groupOf(rise);
    group = group == NULL ? groups.create(flag, rise.key()) : group;
    if (isRepeat(rise, group)) {
      return NULL;
    }
    Rivalry rivalry = rivalries.get(flag);
    long track;
    if (rivalry == null || shelvesLowered(group)) {
      track = raiseInTrack(rise, group, rivalry);
    } else if (selectLogWithRoom(group, flag)) {
      track = raiseInLog(rise, group, rivalry);
    } else {
      track = raiseInTurn(rise, group, rivalry);
    }
    if (track != NULL && inRivalries.get(flag)) {
      groups.markCrowded(group);
      if (needsShelves) {
        inRivalries.stream().forEach(each -> shelveRivals(groups.find(each, rise.key())));
      }
    }
    return track;
  }

  /** A further thread's hold repeats the raise, and so does a probe that has forgotten the key. */
  private boolean isRepeat(Change rise, long group) {
    int holder = rise.timeline();
    boolean hasLog = log.select(group);
    if (hasLog ? log.isHeldBy(holder) : turns.isHeldBy(group, holder)) {
      return true;
    }
    // Only its track has it if the key is about to get a log, or if it has expired, as under FOR.
    boolean mayBeInTrack =
        (!hasLog && shared.suits(rise.flag()))
            || newcomer.isPast(newcomer.deadlineOfLife(newcomer.point()));
    return mayBeInTrack && tracks.isUp(groups.track(group, holder));
  }

  private long raiseInTurn(Change rise, long group, Rivalry rivalry) {
    boolean inTurn = turns.isNext(group, rivalry.withItself);
    shared.countRise(rise.flag(), !inTurn);
    if (inTurn && followsEach(rivalry.otherRivals, rise.key())) {
      turns.begin(group);
      return NULL;
    }
    turns.enterInTracks(group);
    return raiseInTrack(rise, group, rivalry);
  }

  private long raiseInTrack(Change rise, long group, @Nullable Rivalry rivalry) {
    long track = tracks.findOrCreate(group, rise.timeline());
    if (tracks.isUp(track)) {
      return NULL;
    }
    tracks.raise(track, rise.time());
    if (contested.get(rise.flag())) {
      succession.admit(track);
    }
    if (rivalry != null && followsAny(rivalry.otherTwins, rise.key())) {
      // Such as a reader, among other readers, that follows the last writer.
      succession.advance(track);
      return NULL;
    }
    return track;
  }

  /** Of a match's intervals on one key, the last to rise overlaps the others, and comes here. */
  private void shelveRivals(long group) {
    if (group == NULL || !rivalries.containsKey(groups.flag(group))) {
      return;
    }
    if (log.select(group)) {
      log.discard();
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

  /** False if the group has no {@link HoldLog}, and is to get none. */
  private boolean selectLogWithRoom(long group, int flag) {
    if (log.select(group)) {
      if (log.hasRoom()) {
        return true;
      }
      log.discard();
    }
    if (!shared.suits(flag)) {
      return false;
    }
    turns.enterInTracks(group);
    return log.create(group, shared.isCounted(flag));
  }

  private long raiseInLog(Change rise, long group, Rivalry rivalry) {
    boolean followsWriters = followsAny(rivalry.otherTwins, rise.key());
    log.select(group);
    if (shared.add(group, rise.flag()) || followsWriters) {
      return NULL;
    }
    log.enterInTracks();
    return groups.track(group, rise.timeline());
  }

  private void enterInTracks(long group) {
    if (group != NULL && log.select(group)) {
      log.enterInTracks();
    } else {
      turns.enterInTracks(group);
    }
  }

  /** Whether the newcomer, which is of another flag, follows the ends of all other holders. */
  private boolean followsHolders(int flag, Key key) {
    long group = groups.find(flag, key);
    return group == NULL
        || (log.select(group) ? shared.areAllFollowed(group) : turns.followsOthers(group));
  }

  private boolean followsAny(int[] flags, Key key) {
    for (int flag : flags) {
      if (followsHolders(flag, key)) {
        return true;
      }
    }
    return false;
  }

  private boolean followsEach(int[] flags, Key key) {
    for (int flag : flags) {
      if (!followsHolders(flag, key)) {
        return false;
      }
    }
    return true;
  }

  /** Tells {@code fell} of the track, if it was up. */
  public void lower(Change fall, LongConsumer fell) {
    int process = fall.timeline();
    long group = groupOf(fall);
    if (group == NULL) {
      return;
    }
    long time = fall.time();
    long deadline = deadlines.end(group, fall.wall());
    if (!(log.select(group) ? log.end(process, time, deadline) : turns.end(group, process, time))) {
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
    Rivalry rivalry = rivalries.get(flag);
    return group != NULL
        && (rivalry == null || !rivalry.isOnlyWithItself() || groups.isCrowded(group));
  }

  /** Whether a rise may be compared with the flag's other holders, so that none can be put off. */
  public boolean comparesHoldersOf(int flag) {
    return inRivalries.get(flag);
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
    long group = groups.find(flag, key);
    long track =
        tracks.findOrCreate(
            group == NULL ? groups.create(flag, key) : group, PackedPoint.timeline(start));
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
    if (!settled.cover(groups, group) && !shared.forEachRival(group, done, action)) {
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

  Outages outages() {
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
    log.save(out);
    tracks.save(out);
    clearings.save(out);
    lastMiss.save(out);
    collector.save(out);
  }

  public void load(Loader in) {
    groups.load(in);
    log.load(in);
    tracks.load(in);
    clearings.load(in);
    lastMiss.load(in);
    collector.load(in);
  }
}
