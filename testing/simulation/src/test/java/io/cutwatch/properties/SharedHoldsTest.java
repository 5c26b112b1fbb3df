package io.cutwatch.properties;

import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keys that several processes rightly hold at once, from a server that now and then slips. */
@Tag("slow")
class SharedHoldsTest {
  private static final Watch.Term WRITER = term("write", "$w");
  private static final Watch.Term READER = term("read", "$a");
  private static final Watch.Term SECOND = term("read", "$b");
  private static final Watch.Term THIRD = term("read", "$c");
  private static final List<Watch> READ_AND_WRITE =
      List.of(
          watch("dirty", WRITER, READER),
          watch("over-two", WRITER, READER, SECOND),
          watch("not-upgraded", WRITER, READER, new Watch.Term(false, true, "read", "$k", "$w")),
          watch("not-p0", WRITER, READER, new Watch.Term(false, true, "read", "$k", "p0")));
  private static final List<Watch> PERMITS =
      List.of(
          watch("three", READER, SECOND, THIRD),
          watch("four", READER, SECOND, THIRD, term("read", "$d")),
          watch("three-and-p0", READER, SECOND, THIRD, term("read", "p0")));

  /**
   * At most so many read at once, or so many write. One grant in {@code slipOdds} waits for none.
   */
  record Rules(int processes, int keys, int readers, int writers, int steps, int slipOdds) {}

  @ParameterizedTest
  @EnumSource
  void readersAndAWriter(StampKind kind) {
    agree(kind, 30, new Rules(8, 3, 5, 1, 1_500, 60), READ_AND_WRITE);
  }

  @ParameterizedTest
  @EnumSource
  void twoKindsOfHolderThatEachShare(StampKind kind) {
    agree(kind, 20, new Rules(8, 2, 4, 4, 1_500, 100), READ_AND_WRITE);
  }

  @ParameterizedTest
  @EnumSource
  void permits(StampKind kind) {
    agree(kind, 30, new Rules(7, 2, 2, 0, 1_500, 40), PERMITS);
    agree(kind, 15, new Rules(7, 1, 3, 0, 1_500, 60), PERMITS);
  }

  /** A holder's second thread repeats the raise, as it begins and as it ends. */
  @ParameterizedTest
  @EnumSource
  void holdersWithTwoThreads(StampKind kind) {
    Seeds.check(
        40,
        seed ->
            withSecondThreads(
                seed % 2 == 0
                    ? generate(seed, new Rules(7, 1, 2, 0, 1_500, 60), PERMITS)
                    : generate(seed, new Rules(8, 2, 5, 1, 1_500, 60), READ_AND_WRITE),
                Seeds.random(seed)),
        (scenario, seed) -> WholeHistoryTest.agreesWithOracle(scenario, kind, seed));
  }

  private static Scenario withSecondThreads(Scenario scenario, Random random) {
    List<Step> steps = new ArrayList<>();
    for (Step step : scenario.steps()) {
      steps.add(step);
      if (step.op() instanceof Step.SetFlag set && set.value() && random.nextInt(20) == 0) {
        steps.add(new Step(step.process(), new Step.SetFlag(set.flag(), true, 1), null));
        steps.add(new Step(step.process(), new Step.SetFlag(set.flag(), false, 1), null));
      }
    }
    return new Scenario(steps, scenario.watches());
  }

  /** The log fills, and is entered in the tracks, before the first writer comes. */
  @ParameterizedTest
  @EnumSource
  void thousandsOfReads(StampKind kind) {
    List<Watch> watches = List.of(READ_AND_WRITE.get(0), PERMITS.get(0));
    Seeds.check(
        1,
        seed -> {
          List<Step> steps = new Server(seed, new Rules(4, 1, 2, 0, 60_000, 1 << 30)).play();
          steps.add(new Step("late", new Step.Receive("release-4000"), null));
          steps.add(new Step("late", new Step.SetFlag(new FlagId("write", "0"), true), null));
          steps.add(new Step("late", new Step.SetFlag(new FlagId("read", "0"), true), null));
          return new Scenario(steps, watches);
        },
        (scenario, seed) -> WholeHistoryTest.agreesWithOracle(scenario, kind, seed));
  }

  @ParameterizedTest
  @EnumSource
  void aSpoolFillsDuringAHold(StampKind kind) {
    Set<Fault> faults = Set.of(Fault.SPOOL_FULL, Fault.SPOOL_FREED);
    List<Watch> watches = List.of(READ_AND_WRITE.get(0), PERMITS.get(0));
    Seeds.check(
        30,
        seed -> Timed.of(generate(seed, new Rules(6, 2, 2, 1, 800, 60), watches)),
        (scenario, seed) ->
            DamageTest.survives(scenario, kind, new RandomFaults(seed, faults, 400), seed));
  }

  /** For the tests of trimming. */
  static Scenario mixed(long seed) {
    List<Watch> watches = List.of(READ_AND_WRITE.get(0), READ_AND_WRITE.get(2), PERMITS.get(0));
    return generate(seed, new Rules(7, 3, 2, 1, 2_000, 80), watches);
  }

  private static void agree(StampKind kind, int seeds, Rules rules, List<Watch> watches) {
    Seeds.check(
        seeds,
        seed -> generate(seed, rules, watches),
        (scenario, seed) -> WholeHistoryTest.agreesWithOracle(scenario, kind, seed));
  }

  static Scenario generate(long seed, Rules rules, List<Watch> watches) {
    return new Scenario(new Server(seed, rules).play(), watches);
  }

  /** Grants, holds and releases each wait for their turn, which comes at random. */
  private static final class Server {
    private final Random random;
    private final Rules rules;
    private final List<Step> steps = new ArrayList<>();
    private final List<Runnable> waiting = new ArrayList<>();

    private record Grant(String process, FlagId flag) {}

    private final Set<Grant> unanswered = new HashSet<>();
    private int grants;

    Server(long seed, Rules rules) {
      random = Seeds.random(seed);
      this.rules = rules;
    }

    List<Step> play() {
      for (int step = 0; step < rules.steps; step++) {
        if (waiting.isEmpty() || random.nextInt(3) == 0) {
          offer();
        } else {
          waiting.remove(random.nextInt(waiting.size())).run();
        }
      }
      return steps;
    }

    private void offer() {
      boolean writes = rules.writers > 0 && random.nextInt(rules.writers > 1 ? 2 : 3) == 0;
      var flag = new FlagId(writes ? "write" : "read", "" + random.nextInt(rules.keys));
      var grant = new Grant("p" + random.nextInt(rules.processes), flag);
      List<Grant> others =
          unanswered.stream().filter(g -> g.flag.key().equals(flag.key())).toList();
      // A process may read what it writes.
      boolean allowed =
          others.stream().allMatch(g -> g.flag.equals(flag) || g.process.equals(grant.process))
              && others.stream().filter(g -> g.flag.equals(flag)).count()
                  < (writes ? rules.writers : rules.readers);
      if ((allowed || random.nextInt(rules.slipOdds) == 0) && unanswered.add(grant)) {
        int number = grants++;
        add("server", new Step.Send("grant-" + number));
        waiting.add(() -> hold(grant, number));
      }
    }

    private void hold(Grant grant, int number) {
      add(grant.process, new Step.Receive("grant-" + number));
      // Events of its own put a holder after later ones in Lamport order.
      for (int left = random.nextInt(8) == 0 ? 2 * random.nextInt(10) : 0; left > 0; left--) {
        add(grant.process, new Step.SetFlag(new FlagId("tick", null), left % 2 == 0));
      }
      add(grant.process, new Step.SetFlag(grant.flag, true));
      waiting.add(() -> release(grant, number));
    }

    private void release(Grant grant, int number) {
      boolean dies = random.nextInt(rules.slipOdds) == 0;
      add(grant.process, dies ? new Step.Restart() : new Step.SetFlag(grant.flag, false));
      add(grant.process, new Step.Send("release-" + number));
      waiting.add(
          () -> {
            unanswered.remove(grant);
            if (random.nextInt(rules.slipOdds) > 0) {
              add("server", new Step.Receive("release-" + number));
            }
          });
    }

    private void add(String process, Step.Op op) {
      steps.add(new Step(process, op, null));
    }
  }

  private static Watch watch(String name, Watch.Term... terms) {
    return new Watch(name, List.of(terms), null, null);
  }

  private static Watch.Term term(String flag, String process) {
    return new Watch.Term(false, false, flag, "$k", process);
  }
}
