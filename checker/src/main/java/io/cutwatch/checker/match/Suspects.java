package io.cutwatch.checker.match;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The rises of a batch that may overlap another holder's interval. It does for all of them at once
 * the searching that deciding and proving would do for each.
 */
final class Suspects {
  private record Pair(
      Timeline riser, long rise, Cone riserPast, Foresight.Hold hold, Cone holderPast) {
    boolean isCleared() {
      return hold.end() > 0 && riserPast.reached(hold.holder()) >= hold.end();
    }

    /** A proof needs the last that each had heard from the other. */
    long floor(Cone past) {
      boolean ofRiser = past == riserPast;
      long seen = past.reached(ofRiser ? hold.holder() : riser);
      if (ofRiser && seen >= hold.start()) {
        return hold.end() == 0 || isCleared() ? Long.MAX_VALUE : hold.end();
      }
      return isCleared() || (!ofRiser && seen >= rise) ? Long.MAX_VALUE : seen;
    }
  }

  private final RunIndex run;
  private final Cones cones;
  private final List<Pair> pairs = new ArrayList<>();
  private final Map<Cone, List<Pair>> pairsByCone = new LinkedHashMap<>();

  Suspects(RunIndex run, Cones cones) {
    this.run = run;
    this.cones = cones;
  }

  void add(Timeline riser, long rise, Foresight.Hold hold) {
    if (2 * pairs.size() < Cones.PREPARED) {
      Cone holderPast = cones.prepare(hold.holder(), hold.start());
      Pair pair = new Pair(riser, rise, cones.prepare(riser, rise), hold, holderPast);
      pairs.add(pair);
      pairsByCone.computeIfAbsent(pair.riserPast, any -> new ArrayList<>()).add(pair);
      pairsByCone.computeIfAbsent(holderPast, any -> new ArrayList<>()).add(pair);
    }
  }

  void search() {
    Cones.searchSideBySide(pairsByCone.keySet(), this::floor);
    run.expectBlocks(
        pairs.stream().filter(pair -> !pair.isCleared()).flatMapToLong(Suspects::points).toArray());
    pairs.clear();
    pairsByCone.clear();
  }

  private long floor(Cone past) {
    List<Pair> own = pairsByCone.getOrDefault(past, List.of());
    return own.stream().mapToLong(pair -> pair.floor(past)).min().orElseThrow();
  }

  private static LongStream points(Pair pair) {
    int riser = pair.riser.number();
    Timeline holder = pair.hold.holder();
    return LongStream.of(
        Heard.of(riser, pair.rise),
        Heard.of(riser, pair.holderPast.reached(pair.riser)),
        Heard.of(holder.number(), pair.hold.start()),
        Heard.of(holder.number(), pair.riserPast.reached(holder)));
  }
}
