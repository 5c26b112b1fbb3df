package io.cutwatch.checker.match;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import java.util.BitSet;
import java.util.function.LongConsumer;

/** The on-disk index of a pattern with variables: who held which key, and when. */
final class KeyIndex {
  private final Groups groups;
  private final Tracks tracks;
  private final Newcomer newcomer;
  private final Succession succession;

  KeyIndex(WatchContext watch, JoinPlan plan) {
    RunIndex run = watch.run();
    groups = new Groups(run.scratch());
    tracks = new Tracks(run, groups, plan.choosesKeys());
    newcomer = new Newcomer(watch, tracks);
    succession = new Succession(run.scratch(), groups, tracks, newcomer);
  }

  Tracks tracks() {
    return tracks;
  }

  Newcomer newcomer() {
    return newcomer;
  }

  Succession succession() {
    return succession;
  }

  String keyOf(long track) {
    return groups.key(tracks.group(track));
  }

  /** {@code done} has timelines that hold the key, but need no visit. */
  void forEachRival(int flag, String key, BitSet done, LongConsumer action) {
    long group = groups.find(flag, key);
    if (group != Scratch.NULL && done.cardinality() < groups.holders(group)) {
      succession.forEachRival(group, timeline -> !done.get(timeline), action);
    }
  }

  void save(Saver out) {
    groups.save(out);
    tracks.save(out);
  }

  void load(Loader in) {
    groups.load(in);
    tracks.load(in);
  }
}
