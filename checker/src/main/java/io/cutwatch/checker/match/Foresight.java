package io.cutwatch.checker.match;

import io.cutwatch.checker.causality.Forecast;
import io.cutwatch.checker.causality.Forecast.Handoff;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * In a lane every question about causes is a round trip. So before a batch of changes is taken,
 * this guesses what each rise will be asked, which is whether it follows the latest holders of its
 * key, and asks all of that together. A wrong guess only costs time.
 */
final class Foresight {
  private static final int MAX_HOLDS = 4;

  /** An interval of one flag and key. Its end is 0 while it is open. */
  record Hold(Timeline holder, long start, long end) {}

  /** A key's latest holds, as far as changes have been taken. */
  interface Holds {
    List<Hold> of(int flag, Key key);
  }

  private record FlagKey(int flag, Key key) {}

  private final Handoffs handoffs;
  private final Map<FlagKey, List<Hold>> holdsByKey = new HashMap<>();
  private Forecast forecast = Forecast.NONE;

  /** The newcomer's questions. */
  private int first;

  private int end;

  Foresight(WatchContext watch) {
    handoffs = watch.handoffs();
  }

  /** {@code contested} are the flags whose holders are looked up by key. */
  void prepare(List<Change> changes, BitSet contested, Holds taken) {
    if (!handoffs.needsNotice()) {
      return;
    }
    forecast = new Forecast();
    holdsByKey.clear();
    int[] flags = contested.stream().toArray();
    for (Change change : changes) {
      for (int flag : flags) {
        if (change.raises() || flag == change.flag()) {
          play(
              change,
              flag,
              holdsByKey.computeIfAbsent(
                  new FlagKey(flag, change.key()),
                  key -> new ArrayList<>(taken.of(key.flag, key.key))));
        }
      }
    }
    handoffs.foresee(forecast);
    first = 0;
    end = 0;
  }

  private void play(Change change, int flag, List<Hold> holds) {
    Timeline process = change.process();
    if (!change.raises()) {
      holds.replaceAll(
          hold -> hold.holder == process ? new Hold(process, hold.start, change.time()) : hold);
      return;
    }
    boolean overlaps = false;
    for (Hold hold : holds) {
      if (hold.holder != process) {
        var handoff = new Handoff(process, change.time(), hold.holder, hold.start, hold.end);
        forecast.handoffs().add(handoff);
        overlaps |= handoff.overlaps();
      }
    }
    if (flag == change.flag()) {
      if (!overlaps || holds.size() >= MAX_HOLDS) {
        holds.clear();
      }
      holds.removeIf(hold -> hold.holder == process);
      holds.add(new Hold(process, change.time(), 0));
    }
  }

  /** Whether the batch's questions have been asked. */
  boolean isReady() {
    return forecast.isReady();
  }

  /** Call for each rise, in the batch's order. */
  void arrive(Timeline process, long time) {
    List<Handoff> all = forecast.handoffs();
    for (first = end; end < all.size(); end++) {
      Handoff next = all.get(end);
      if (next.riser() != process || next.rise() != time) {
        return;
      }
      if (next.heard() > 0) {
        handoffs.learn(process, time, next.holder(), next.heard());
      }
    }
  }

  /** Whether the rise is already known to follow this time of the target. */
  boolean shows(Timeline target, long least) {
    for (int i = first; i < end; i++) {
      Handoff handoff = forecast.handoffs().get(i);
      if (handoff.heard() >= least && handoff.holder() == target) {
        return true;
      }
    }
    return false;
  }
}
