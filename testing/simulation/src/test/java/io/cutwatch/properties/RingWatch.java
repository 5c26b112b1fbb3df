package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.CycleScenarios;
import io.cutwatch.oracle.Cycles;
import io.cutwatch.oracle.Cycles.Arc;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.watch.Rings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;

/**
 * A watch with CYCLE, as the product and the oracle each take it.
 *
 * @param forMicros null for ONCE
 * @param limit a conjunct on its variables, or nothing
 */
record RingWatch(
    String name, String glob, String limit, Long forMicros, boolean whileAlive, Long sinceMicros) {
  private static final Map<String, Predicate<Arc>> LIMITS =
      Map.of(
          "", arc -> true,
          " AND $from != $to", arc -> !arc.from().equals(arc.to()),
          " AND $to != 17", arc -> !arc.to().equals("17"),
          " AND $from IN *7", arc -> arc.from().endsWith("7"));

  /** One with ONCE, and three with FOR. */
  static List<RingWatch> draw(Random random, int steps) {
    List<String> limits = LIMITS.keySet().stream().sorted().toList();
    List<RingWatch> watches = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      watches.add(
          new RingWatch(
              "ring-" + i,
              random.nextBoolean() ? "*" : "w-*",
              random.nextInt(3) > 0 ? "" : limits.get(random.nextInt(limits.size())),
              i == 0 ? null : 5L + 5L * random.nextInt(1 + steps / (i * i)),
              i > 0 && random.nextInt(6) == 0,
              random.nextInt(5) == 0 ? 1_000_000 + 10L * random.nextInt(steps) : null));
    }
    return watches;
  }

  boolean isOnce() {
    return forMicros == null;
  }

  RingWatch since(Long micros) {
    return new RingWatch(name, glob, limit, forMicros, whileAlive, micros);
  }

  RingWatch armedLaterBy(long micros) {
    return since(sinceMicros == null ? null : sinceMicros + micros);
  }

  /** With FOR and its time made harder by so much, or easier. */
  RingWatch harderBy(long micros) {
    Long since = armedLaterBy(micros).sinceMicros;
    return isOnce() ? this : new RingWatch(name, glob, limit, forMicros + micros, false, since);
  }

  WatchSpec spec() {
    String term = CycleScenarios.FLAG + "[$from,$to]@" + glob + limit;
    String clauses = " FOR " + forMicros + "us" + (whileAlive ? " WHILE ALIVE" : "");
    return new WatchSpec(
        name, isOnce() ? "CYCLE ONCE " + term : "CYCLE " + term + clauses, sinceMicros);
  }

  Cycles oracle(Scenario truth, Faults faults) {
    return new Cycles(
        truth,
        new Cycles.Question(
            CycleScenarios.FLAG,
            process -> glob.equals("*") || faults.nameOf(process).startsWith("w-"),
            LIMITS.get(limit),
            forMicros,
            sinceMicros == null ? Long.MIN_VALUE : sinceMicros));
  }

  /**
   * The true ring that a detection stands for.
   *
   * @param seen the steps with the times that the checker saw
   */
  List<Arc> confirm(Detection found, Cycles oracle, Scenario seen, Recording recording) {
    List<Arc> ring = new ArrayList<>();
    for (CutEntry entry : Rings.arcsOf(found)) {
      String process = recording.history(HistoryIds.parse(entry.history())).process();
      List<Arc> begun =
          oracle.arcs().stream()
              .filter(arc -> arc.interval().process().equals(process))
              .filter(arc -> arc.key().equals(Rings.flagOf(entry).key()))
              .filter(
                  arc ->
                      seen.steps().get(arc.interval().startStep()).wallMicros()
                          <= entry.startMicros())
              .toList();
      assertThat(begun).as("true arcs like %s", entry).isNotEmpty();
      ring.add(begun.get(begun.size() - 1));
    }
    assertThat(ring).hasSameSizeAs(found.cut());
    assertThat(oracle.holds(ring) && oracle.isInACut(ring)).as("%s holds %s", this, found).isTrue();
    return ring;
  }
}
