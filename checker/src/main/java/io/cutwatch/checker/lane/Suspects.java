package io.cutwatch.checker.lane;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.causality.Forecast.Handoff;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The rises that may overlap another holder's interval. It does for all of them at once the
 * searching that deciding and proving would do for each.
 */
final class Suspects {
  /** A lane keeps so many cones. Any further suspects are searched one by one. */
  static final int CONES = 512;

  private record Pair(Handoff handoff, Cone riserPast, Cone holderPast) {
    boolean isCleared() {
      return handoff.end() > 0 && riserPast.reached(handoff.holder()) >= handoff.end();
    }

    /** A proof needs the last that each had heard from the other. */
    long floor(Cone past) {
      Timeline other = past == riserPast ? handoff.holder() : handoff.riser();
      return isCleared() ? Long.MAX_VALUE : past.reached(other);
    }

    LongStream points() {
      int riser = handoff.riser().number();
      int holder = handoff.holder().number();
      return LongStream.of(
          Heard.of(riser, handoff.rise()),
          Heard.of(riser, holderPast.reached(handoff.riser())),
          Heard.of(holder, handoff.start()),
          Heard.of(holder, riserPast.reached(handoff.holder())));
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

  void add(Handoff handoff) {
    if (2 * pairs.size() < CONES) {
      Cone riserPast = cones.of(handoff.riser(), handoff.rise());
      Pair pair = new Pair(handoff, riserPast, cones.of(handoff.holder(), handoff.start()));
      pairs.add(pair);
      pairsByCone.computeIfAbsent(pair.riserPast, any -> new ArrayList<>()).add(pair);
      pairsByCone.computeIfAbsent(pair.holderPast, any -> new ArrayList<>()).add(pair);
    }
  }

  void search() {
    Cones.searchSideBySide(pairsByCone.keySet(), this::floor);
    run.expectBlocks(
        pairs.stream().filter(pair -> !pair.isCleared()).flatMapToLong(Pair::points).toArray());
    pairs.clear();
    pairsByCone.clear();
  }

  private long floor(Cone past) {
    List<Pair> own = pairsByCone.getOrDefault(past, List.of());
    return own.stream().mapToLong(pair -> pair.floor(past)).min().orElseThrow();
  }
}
