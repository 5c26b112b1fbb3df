package io.cutwatch.checker.match;

import io.cutwatch.checker.causality.Handoff;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * In a lane every question about causes is a round trip. So before a batch of changes is taken,
 * this guesses what each rise will be asked, which is whether it follows the latest ends on its
 * key, and asks all of that together. A wrong guess only costs time.
 */
final class Foresight {
  /** Gives the {@link Heard points} at which a key's latest holders let go, as far as taken. */
  interface Ends {
    void forEach(int flag, Key key, LongConsumer action);
  }

  private record FlagKey(int flag, Key key) {}

  private final RunIndex run;
  private final Handoffs handoffs;
  private final List<Handoff> coming = new ArrayList<>();
  private final Map<FlagKey, Change> latest = new HashMap<>();
  private long[] found = {};

  /** The newcomer's questions. */
  private int first;

  private int end;

  Foresight(WatchContext watch) {
    run = watch.run();
    handoffs = watch.handoffs();
  }

  /** {@code contested} are the flags whose holders are looked up by key. */
  void prepare(List<Change> changes, BitSet contested, Ends ends) {
    if (!handoffs.needsNotice()) {
      return;
    }
    coming.clear();
    latest.clear();
    int[] flags = contested.stream().toArray();
    for (Change change : changes) {
      for (int i = 0; change.raises() && i < flags.length; i++) {
        Change before = latest.get(new FlagKey(flags[i], change.key()));
        if (before == null) {
          ends.forEach(flags[i], change.key(), point -> expect(change, point));
        } else if (!before.raises()) {
          expect(change, Heard.of(before.process().number(), before.time()));
        }
      }
      latest.put(new FlagKey(change.flag(), change.key()), change);
    }
    found = handoffs.foresee(coming);
    first = 0;
    end = 0;
  }

  private void expect(Change rise, long point) {
    Timeline holder = run.numbered(Heard.timeline(point));
    long time = Heard.time(point);
    if (holder != rise.process() && time > 0 && time < rise.time()) {
      coming.add(new Handoff(rise.process(), rise.time(), holder, time));
    }
  }

  /** Call for each rise, in the batch's order. */
  void arrive(Timeline process, long time) {
    for (first = end; end < found.length; end++) {
      Handoff next = coming.get(end);
      if (next.from() != process || next.time() != time) {
        return;
      }
      if (found[end] > 0) {
        handoffs.learn(process, time, next.target(), found[end]);
      }
    }
  }

  /** Whether the rise is already known to follow this time of the target. */
  boolean shows(Timeline target, long least) {
    for (int i = first; i < end; i++) {
      if (found[i] >= least && coming.get(i).target() == target) {
        return true;
      }
    }
    return false;
  }
}
