package io.cutwatch.checker.match;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.BitSet;
import java.util.function.LongConsumer;

/** The on-disk index of a pattern with variables: who held which key, and when. */
final class KeyIndex {
  private final Groups groups;
  private final Tracks tracks;
  private final LastMiss lastMiss;
  private final Newcomer newcomer;
  private final Succession succession;
  private final Turns turns;
  private final Numbering numbering = new Numbering();

  /** The flags whose holders are looked up by key. */
  private final BitSet contested = new BitSet();

  /** The flags that are in no match unless two holders of one key overlap. */
  private final BitSet exclusive = new BitSet();

  /** {@code gated}: a {@link Gate} needs to see every rise. */
  KeyIndex(WatchContext watch, JoinPlan plan, BitSet flags, boolean gated) {
    RunIndex run = watch.run();
    groups = new Groups(run.scratch());
    tracks = new Tracks(run, groups, plan.choosesKeys());
    lastMiss = new LastMiss(run, groups);
    newcomer = new Newcomer(watch, tracks, lastMiss);
    succession = new Succession(run.scratch(), groups, tracks, newcomer);
    turns = new Turns(run, tracks, succession, newcomer);
    flags.stream().filter(plan::choosesHolders).forEach(contested::set);
    if (watch.limits().withinMicros() == null && !plan.choosesKeys() && !gated) {
      contested.stream().filter(plan::needsTwoHolders).forEach(exclusive::set);
    }
  }

  /** Makes this rise the newcomer. Returns its track, or NULL if it can complete no match. */
  long raise(Timeline process, int flag, String key, long time, long wall) {
    newcomer.arrive(process, time);
    long group = groups.find(flag, key);
    group = group == NULL ? groups.create(flag, key) : group;
    if (exclusive.get(flag) && turns.begin(group, process, time)) {
      return NULL;
    }
    turns.enterInTracks(group);
    long track = tracks.findOrCreate(group, process.number());
    if (tracks.isUp(track)) {
      return NULL;
    }
    tracks.toggle(track, time, wall);
    if (contested.get(flag)) {
      succession.admit(track);
    }
    return track;
  }

  /** Tells {@code fell} of the track, if it was up. */
  void lower(Timeline process, int flag, String key, long time, long wall, LongConsumer fell) {
    long group = groups.find(flag, key);
    if (group != NULL && !turns.end(group, process, time)) {
      long track = groups.track(group, process.number());
      if (tracks.isUp(track)) {
        tracks.toggle(track, time, wall);
        fell.accept(track);
      }
    }
  }

  void lowerAll(Timeline process, int flag, long time, long wall, LongConsumer fell) {
    turns.enterOpen();
    for (long up = tracks.firstUp(process, flag); up != NULL; up = tracks.firstUp(process, flag)) {
      tracks.toggle(up, time, wall);
      fell.accept(up);
    }
  }

  /** NULL if the process has never raised it. */
  long track(Timeline process, int flag, String key) {
    return groups.track(upToDateGroup(flag, key), process.number());
  }

  /** {@code done} has timelines that hold the key, but need no visit. */
  void forEachRival(int flag, String key, BitSet done, LongConsumer action) {
    long group = upToDateGroup(flag, key);
    if (group != NULL && done.cardinality() < groups.holders(group)) {
      succession.forEachRival(group, timeline -> !done.get(timeline), action);
    }
  }

  private long upToDateGroup(int flag, String key) {
    long group = groups.find(flag, key);
    turns.enterInTracks(group);
    return group;
  }

  Numbering numbering() {
    return numbering;
  }

  Tracks tracks() {
    return tracks;
  }

  Newcomer newcomer() {
    return newcomer;
  }

  LastMiss lastMiss() {
    return lastMiss;
  }

  Succession succession() {
    return succession;
  }

  String keyOf(long track) {
    return groups.key(tracks.group(track));
  }

  void save(Saver out) {
    groups.save(out);
    tracks.save(out);
    turns.save(out);
    lastMiss.save(out);
  }

  void load(Loader in) {
    groups.load(in);
    tracks.load(in);
    turns.load(in);
    lastMiss.load(in);
  }
}
