package io.cutwatch.properties;

import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.SharedHoldsTest.Rules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Locks and semaphores under limits on the wall clock. Some hand-overs are ordered by messages,
 * some only by the clocks, which differ, and some by a holder's death.
 */
@Tag("slow")
class TimedHoldsTest {
  private static final Watch.Term FIRST = term(false, 0, "read", "$a");
  private static final Watch.Term SECOND = term(false, 0, "read", "$b");
  private static final Watch.Term WRITER = term(false, 0, "write", "$w");

  private static final List<List<Watch.Term>> WITH_VARIABLES =
      List.of(
          List.of(FIRST, SECOND),
          List.of(FIRST, WRITER),
          List.of(FIRST, SECOND, tick("$a")),
          List.of(FIRST, WRITER, tick("$a")),
          List.of(FIRST, SECOND, tick("p1")),
          List.of(FIRST, SECOND, term(false, 0, "read", "$c")),
          List.of(term(false, 0, "read", "p0"), term(false, 0, "read", "p1")),
          List.of(term(false, 0, "read", "p0"), term(false, 0, "write", "p1")),
          List.of(term(true, 0, "read", "p*")));

  private static final List<List<Watch.Term>> COUNTED =
      List.of(
          List.of(term(false, 2, "read", "p*")),
          List.of(term(false, 3, "read", "p*")),
          List.of(term(false, 2, "read", "p*"), term(false, 0, "write", "p1")),
          List.of(term(false, 3, "read", "p*"), tick("p0")));

  @ParameterizedTest
  @EnumSource
  void withVariables(StampKind kind) {
    Seeds.check(
        40,
        seed -> withVariables(seed, 500),
        (scenario, seed) -> {
          WholeHistoryTest.agreesWithOracle(scenario, kind, seed);
          new RetentionTest().agreesWithOracle(scenario, kind, seed);
        });
  }

  @ParameterizedTest
  @EnumSource
  void counted(StampKind kind) {
    Seeds.check(
        25,
        seed -> generate(seed, 250, COUNTED),
        (scenario, seed) -> new AtLeastTest().requireFirstEachTime(scenario, kind, seed));
  }

  static Scenario withVariables(long seed, int steps) {
    return generate(seed, steps, WITH_VARIABLES);
  }

  private static Scenario generate(long seed, int steps, List<List<Watch.Term>> conditions) {
    Random random = Seeds.random(seed);
    List<Watch> watches = new ArrayList<>();
    for (List<Watch.Term> terms : conditions) {
      int limits = random.nextInt(6);
      Long within = limits < 3 ? Long.valueOf(40L * random.nextInt(3)) : null;
      Long lasting = limits == 3 ? Long.valueOf(60L * random.nextInt(5)) : null;
      watches.add(
          new Watch("w" + watches.size(), terms, null, null)
              .withLimits(within, lasting, limits == 0 || limits == 4, null));
    }
    var rules =
        new Rules(
            3 + random.nextInt(3),
            1 + random.nextInt(3),
            1 + random.nextInt(3),
            random.nextInt(2),
            steps,
            80);
    return new Scenario(disturbed(SharedHoldsTest.generate(seed, rules, watches), random), watches);
  }

  private static List<Step> disturbed(Scenario orderly, Random random) {
    int unstampedPercent = List.of(0, 10, 100).get(random.nextInt(3));
    int mostSkew = List.of(1, 60, 600).get(random.nextInt(3));
    int death = random.nextInt(2 * orderly.steps().size());
    Map<String, Integer> skews = new HashMap<>();
    Set<String> sent = new HashSet<>();
    List<Step> steps = new ArrayList<>();
    List.of("p0", "p1").forEach(name -> steps.add(new Step(name, new Step.Send(name), 0L)));
    for (int i = 0; i < orderly.steps().size(); i++) {
      Step step = i == death ? new Step("p0", new Step.End(), null) : orderly.steps().get(i);
      boolean unheard =
          step.op() instanceof Step.Receive receive
              && (!sent.contains(receive.message()) || random.nextInt(100) < unstampedPercent);
      if (unheard || (i > death && step.process().equals("p0"))) {
        continue;
      }
      if (step.op() instanceof Step.Send send) {
        sent.add(send.message());
      }
      long skew = skews.computeIfAbsent(step.process(), first -> random.nextInt(mostSkew));
      steps.add(new Step(step.process(), step.op(), 10L * i + skew));
    }
    // Under WHILE ALIVE, a match would wait to see an unfinished process again.
    long end = 10L * orderly.steps().size() + mostSkew;
    List.copyOf(new Scenario(steps, List.of()).unfinished())
        .forEach(name -> steps.add(new Step(name, new Step.End(), end)));
    return steps;
  }

  private static Watch.Term term(boolean all, int atLeast, String flag, String process) {
    return new Watch.Term(all, atLeast, false, flag, "$k", process);
  }

  private static Watch.Term tick(String process) {
    return new Watch.Term(false, false, "tick", null, process);
  }
}
