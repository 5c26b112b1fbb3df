package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Outages;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.JoinPlan;
import io.cutwatch.checker.match.retention.Origin;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.SemiSpaces;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;

/** The on-disk index of a pattern with variables: who held which key, and when. */
public final class KeyIndex {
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
  private final ToLongFunction<Timeline> indexedThrough;
  private final KeyCollector collector;
  private final Numbering numbering;

  /** The flags whose holders are looked up by key. */
  private final BitSet contested = new BitSet();

  /** A flag here is in no match unless it overlaps one of these, on its key and another process. */
  private final Int2ObjectHashMap<BitSet> rivals = new Int2ObjectHashMap<>();

  /** A flag here is in no match unless it overlaps each of these, in the same way. */
  private final Int2ObjectHashMap<BitSet> otherTwins = new Int2ObjectHashMap<>();

  /**
   * {@code negated} are the flags under NOT. {@code gated}: a {@code Gate} needs to see every rise.
   */
  public KeyIndex(
      WatchContext watch,
      JoinPlan plan,
      BitSet negated,
      boolean gated,
      ToLongFunction<Timeline> indexedThrough) {
    this.indexedThrough = indexedThrough;
    outages = watch.outages();
    Shard shard = watch.shard();
    origin = watch.origin();
    numbering = new Numbering(shard.effort());
    var spaces = new SemiSpaces(shard.scratch());
    groups = new Groups(shard.scratch(), spaces, watch.limits().setDeadlines());
    prefetch = new Prefetch(shard.scratch());
    notes = new Prefetch(shard.scratch());

    tracks = new Tracks(shard, spaces, groups, plan.choosesKeys());
    lastMiss = new LastMiss(shard.run(), groups);
    newcomer = new Newcomer(watch, tracks, lastMiss);
    deadlines = new Deadlines(shard.scratch(), watch.limits(), newcomer);
    clearings = new Clearings(shard.run());
    succession = new Succession(shard.scratch(), groups, tracks, deadlines, newcomer);
    var tracking = new Tracking(spaces, groups, tracks, succession, deadlines, clearings, newcomer);
    turns = new Turns(shard, tracking);
    log = new HoldLog(shard, tracking);
    var parts = new KeyCollector.Parts(spaces, groups, tracks, turns, log, succession, lastMiss);
    collector = new KeyCollector(parts, negated, origin::floor);
    contested.or(plan.contestedFlags());
    boolean timesSuffice = !plan.choosesKeys() && !gated && !plan.isLong();
    shared = new SharedHolds(shard, plan, timesSuffice ? contested : NO_FLAGS, tracking, log);
    if (timesSuffice) {
      contested.stream().forEach(flag -> rivals.put(flag, plan.rivalsOf(flag)));
      contested.stream().forEach(flag -> otherTwins.put(flag, plan.otherTwinsOf(flag)));
      rivals.values().removeIf(BitSet::isEmpty);
      otherTwins.values().removeIf(BitSet::isEmpty);
    }
  }

  /** Loads what these changes will need into the processor's cache, many misses at a time. */
  public void prefetch(List<Change> changes) {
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
    prefetch.clear();
  }

  /** Makes this rise the newcomer. Returns its track, or NULL if it can complete no match. */
  public long raise(Change rise) {
    int process = rise.timeline();
    int flag = rise.flag();
    long time = rise.time();
    newcomer.arrive(rise);
    long group = groups.find(flag, rise.key());
    group = group == NULL ? groups.create(flag, rise.key()) : group;
    if (selectLogWithRoom(group, flag)) {
      return raiseInLog(rise, group);
    }
    BitSet against = rivals.get(flag);
    if (against != null) {
      boolean inTurn = turns.isNext(group, against.get(flag));
      shared.countRise(flag, !inTurn);
      if (inTurn && followsOtherRivals(rise, against)) {
        turns.begin(group);
        return NULL;
      }
    }
    if (turns.enterInTracks(group) && against != null && !against.get(flag)) {
      succession.turnsInterrupted(group);
    }
    long track = tracks.findOrCreate(group, process);
    if (tracks.isUp(track)) {
      return NULL;
    }
    tracks.raise(track, time);
    if (contested.get(flag)) {
      succession.admit(track);
    }
    if (followsAnOtherTwin(rise)) {
      // Such as a reader, among other readers, that follows the last writer.
      succession.advance(track);
      return NULL;
    }
    return track;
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
    return log.create(group);
  }

  private long raiseInLog(Change rise, long group) {
    boolean followsWriters = followsAnOtherTwin(rise);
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
  private boolean followsHolders(long group) {
    return log.select(group) ? shared.areAllFollowed(group) : turns.followsOthers(group);
  }

  private boolean followsAnOtherTwin(Change rise) {
    BitSet twins = otherTwins.getOrDefault(rise.flag(), NO_FLAGS);
    for (int flag = twins.nextSetBit(0); flag >= 0; flag = twins.nextSetBit(flag + 1)) {
      long group = groups.find(flag, rise.key());
      if (group == NULL || followsHolders(group)) {
        return true;
      }
    }
    return false;
  }

  private boolean followsOtherRivals(Change rise, BitSet against) {
    for (int flag = against.nextSetBit(0); flag >= 0; flag = against.nextSetBit(flag + 1)) {
      long group = flag == rise.flag() ? NULL : groups.find(flag, rise.key());
      if (group != NULL && !followsHolders(group)) {
        return false;
      }
    }
    return true;
  }

  /** Tells {@code fell} of the track, if it was up. */
  public void lower(Change fall, LongConsumer fell) {
    int process = fall.timeline();
    long group = groups.find(fall.flag(), fall.key());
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

  /** NULL if the process has never raised it. */
  public long track(Timeline process, int flag, String key) {
    return groups.track(upToDateGroup(flag, key), process.number());
  }

  /** {@code done} has timelines that hold the key, but need no visit. */
  public void forEachRival(int flag, String key, BitSet done, LongConsumer action) {
    long group = upToDateGroup(flag, key);
    if (group != NULL
        && done.cardinality() < groups.holders(group)
        && !shared.forEachRival(group, done, action)) {
      succession.forEachRival(group, timeline -> !done.get(timeline), action);
    }
  }

  private long upToDateGroup(int flag, String key) {
    long group = groups.find(flag, Key.of(key));
    enterInTracks(group);
    return group;
  }

  /** It has every change of the process up to this time. */
  long through(Timeline process) {
    return indexedThrough.applyAsLong(process);
  }

  Outages outages() {
    return outages;
  }

  /** Intervals that had ended by this time may have been freed. */
  long floor(Timeline timeline) {
    return origin.floor(timeline);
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

  public String keyOf(long track) {
    return groups.key(tracks.group(track));
  }

  public void save(Saver out) {
    groups.save(out);
    tracks.save(out);
    clearings.save(out);
    lastMiss.save(out);
    collector.save(out);
  }

  public void load(Loader in) {
    groups.load(in);
    tracks.load(in);
    clearings.load(in);
    lastMiss.load(in);
    collector.load(in);
  }
}
