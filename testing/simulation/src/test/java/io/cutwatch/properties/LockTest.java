package io.cutwatch.properties;

import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Locks that are nearly always handed on properly, for which the checker has its shortcuts. */
@Tag("slow")
class LockTest {
  private static final FlagId BUSY = new FlagId("busy", null);
  private static final Watch.Term BUSY_A = term("busy", null, "$a");
  private static final Watch.Term BUSY_B = term("busy", null, "$b");
  private static final List<Watch> TWO_HOLDERS =
      List.of(
          twoHolders("plain"),
          twoHolders("idle", not(BUSY_A)),
          twoHolders("without-p0", not(term("lock", "$k", "p0"))),
          twoHolders("without-key-0", not(term("lock", "0", "$b"))),
          twoHolders("three", term("lock", "$k", "$c")));

  /** One handoff in {@code slipOdds} has no message. */
  private record Traffic(int processes, int keys, int turns, int slipOdds) {}

  @ParameterizedTest
  @EnumSource
  void turnsWithSlipsAndRestarts(StampKind kind) {
    agree(kind, 40, new Traffic(4, 3, 150, 30), TWO_HOLDERS);
  }

  @ParameterizedTest
  @EnumSource
  void aSleeperOverlapsOneOfThousandsOfTurns(StampKind kind) {
    agree(kind, 6, new Traffic(4, 1, 2_500, Integer.MAX_VALUE), TWO_HOLDERS);
  }

  @ParameterizedTest
  @EnumSource
  void aSpoolFillsDuringATurn(StampKind kind) {
    Set<Fault> faults = Set.of(Fault.SPOOL_FULL, Fault.SPOOL_FREED);
    Seeds.check(
        40,
        seed -> Timed.of(generate(seed, new Traffic(4, 2, 100, 30), TWO_HOLDERS)),
        (scenario, seed) ->
            DamageTest.survives(scenario, kind, new RandomFaults(seed, faults, 300), seed));
  }

  /** Some turns are taken with another flag, and the watches are for one against the other. */
  @ParameterizedTest
  @EnumSource
  void turnsOfTwoFlags(StampKind kind) {
    Watch.Term audit = term("audit", "$k", "$a");
    Watch.Term lock = term("lock", "$k", "$b");
    List<Watch> watches =
        List.of(
            new Watch("across", List.of(audit, lock), null, null),
            new Watch("both", List.of(audit, lock, term("lock", "$k", "$c")), null, null),
            new Watch("idle", List.of(audit, lock, not(BUSY_A)), null, null));
    Seeds.check(
        30,
        seed -> withAudits(generate(seed, new Traffic(4, 2, 150, 30), watches), seed),
        (scenario, seed) -> WholeHistoryTest.agreesWithOracle(scenario, kind, seed));
  }

  /** Some turns become audits, and some holders audit their own key. */
  private static Scenario withAudits(Scenario scenario, long seed) {
    Random random = Seeds.random(seed);
    List<Step> steps = new ArrayList<>();
    for (Step step : scenario.steps()) {
      if (!(step.op() instanceof Step.SetFlag set) || !set.flag().name().equals("lock")) {
        steps.add(step);
        continue;
      }
      int kind = set.value() ? random.nextInt(8) : 0;
      if (kind != 1 && kind != 2) {
        steps.add(step);
      }
      if (kind <= 2) {
        var audit = new Step.SetFlag(new FlagId("audit", set.flag().key()), set.value());
        steps.add(new Step(step.process(), audit, null));
      }
    }
    return new Scenario(steps, scenario.watches());
  }

  /** A rise of the third flag is tried only with the locks that have overlapped. */
  @ParameterizedTest
  @EnumSource
  void termsThatShareNoVariable(StampKind kind) {
    List<Watch> watches =
        List.of(
            twoHolders("anyone", term("busy", null, "$c")),
            twoHolders("named", term("busy", null, "p0")),
            twoHolders("lopsided", not(BUSY_A), term("busy", null, "$c")),
            twoHolders("keyed", term("lock", "$j", "$c")),
            twoHolders("two-more", term("busy", null, "p0"), term("busy", null, "$c")),
            twoHolders("two-gates", term("lock", "$j", "$c"), term("busy", null, "$c")));
    agree(kind, 20, new Traffic(6, 2, 200, 100), watches);
  }

  /** The same pairs overlap again and again, and are passed over once they have been reported. */
  @ParameterizedTest
  @EnumSource
  void pairsAmongManyHolders(StampKind kind) {
    List<Watch> watches =
        List.of(
            twoHolders("locks"),
            new Watch("busy", List.of(BUSY_A, BUSY_B), null, null),
            new Watch("mixed", List.of(term("lock", "0", "$a"), BUSY_B), null, null));
    agree(kind, 2, new Traffic(40, 2, 2_000, 100), watches);
  }

  private static void agree(StampKind kind, int seeds, Traffic traffic, List<Watch> watches) {
    Seeds.check(
        seeds,
        seed -> generate(seed, traffic, watches),
        (scenario, seed) -> WholeHistoryTest.agreesWithOracle(scenario, kind, seed));
  }

  private static Scenario generate(long seed, Traffic traffic, List<Watch> watches) {
    Random random = Seeds.random(seed);
    List<Step> steps = new ArrayList<>();
    int[] holders = new int[traffic.keys];
    for (int turn = 0; turn < traffic.turns; turn++) {
      int key = random.nextInt(traffic.keys);
      String from = "p" + holders[key];
      holders[key] = random.nextInt(traffic.processes);
      String to = "p" + holders[key];
      boolean dies = random.nextInt(traffic.slipOdds) == 0;
      steps.add(new Step(from, dies ? new Step.Restart() : lock(key, false), null));
      steps.add(new Step(from, new Step.Send("m" + turn), null));
      if (random.nextInt(traffic.slipOdds) > 0) {
        steps.add(new Step(to, new Step.Receive("m" + turn), null));
      }
      steps.add(new Step(to, lock(key, true), null));
      Step.Op busy = new Step.SetFlag(BUSY, random.nextInt(8) == 0);
      steps.add(new Step(random.nextBoolean() ? from : to, busy, null));
    }
    // Its own events put the sleeper's lock last in Lamport order, however old its news.
    for (int i = 0; i < 4 * traffic.turns; i++) {
      steps.add(new Step("sleeper", new Step.SetFlag(new FlagId("dream", null), i % 2 == 0), null));
    }
    steps.add(new Step("sleeper", new Step.Receive("m" + random.nextInt(traffic.turns)), null));
    steps.add(new Step("sleeper", lock(0, true), null));
    return new Scenario(steps, watches);
  }

  private static Step.Op lock(int key, boolean held) {
    return new Step.SetFlag(new FlagId("lock", Integer.toString(key)), held);
  }

  private static Watch twoHolders(String name, Watch.Term... more) {
    List<Watch.Term> terms = new ArrayList<>();
    terms.add(term("lock", "$k", "$a"));
    terms.add(term("lock", "$k", "$b"));
    terms.addAll(List.of(more));
    return new Watch(name, terms, null, null);
  }

  private static Watch.Term term(String flag, String key, String process) {
    return new Watch.Term(false, false, flag, key, process);
  }

  private static Watch.Term not(Watch.Term term) {
    return new Watch.Term(false, true, term.flag(), term.key(), term.process());
  }
}
