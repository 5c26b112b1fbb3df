package io.cutwatch.oracle;

import static io.cutwatch.oracle.Vocabulary.pick;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Turns most of a scenario's flags into gauges, and its terms into comparisons. */
final class GaugeScenarios {
  static final List<String> RELATIONS = List.of(">", "<", ">", "<", ">=", "<=", "=", "!=");
  private static final List<String> GAUGES = List.of("gauge-lock", "gauge-leader", "gauge-leader");

  /** The oracle tries every pair of values. */
  private static final int MAX_STEPS_WITH_PAIRS = 4_000;

  private final Random random;
  private final Scenario plain;

  /** Values lie between these two. They wander there, or else rise through the run. */
  private final long least;

  private final int span;
  private final int noise;
  private final boolean rising;

  GaugeScenarios(Random random, Scenario plain) {
    this.random = random;
    this.plain = plain;
    rising = random.nextBoolean();
    noise = pick(random, List.of(2, 4, 30));
    span = noise + (rising ? plain.steps().size() : 0);
    least = pick(random, List.of(0L, -3L, 0L, Long.MIN_VALUE, Long.MAX_VALUE - span + 1));
  }

  Scenario generate() {
    List<Step> steps = new ArrayList<>();
    for (Step step : plain.steps()) {
      steps.add(
          step.op() instanceof Step.SetFlag set && random.nextInt(3) > 0
              ? new Step(step.process(), change(set, steps.size()), step.wallMicros())
              : step);
    }
    return new Scenario(steps, plain.watches().stream().map(this::withGauges).toList());
  }

  private Step.SetFlag change(Step.SetFlag set, int index) {
    var gauge = new FlagId(FlagId.GAUGE + set.flag().name(), set.flag().key());
    return set.value() || random.nextInt(4) > 0
        ? new Step.SetFlag(gauge, true, least + random.nextInt(noise) + (rising ? index : 0))
        : new Step.SetFlag(gauge, false);
  }

  private Watch withGauges(Watch watch) {
    // Terms that were alike mostly stay so, which keeps their variables interchangeable.
    Map<List<Object>, String> tests = new HashMap<>();
    List<Watch.Term> terms = new ArrayList<>();
    for (Watch.Term term : watch.terms()) {
      boolean counted = term.all() || term.atLeast() > 0;
      List<Object> kind = List.of(term.flag(), term.key() == null, counted, random.nextInt(5) == 0);
      terms.add(
          term.withFlag(
              tests.computeIfAbsent(
                  kind,
                  first -> random.nextInt(4) == 0 ? term.flag() : local(term, counted).name())));
    }
    boolean pairs = random.nextInt(3) > 0 && plain.steps().size() <= MAX_STEPS_WITH_PAIRS;
    for (int tries = pairs ? 4 : 0; tries > 0; tries--) {
      List<Watch.Term> paired = paired(watch.terms(), terms);
      if (GaugeTest.allows(paired)) {
        return watch.withTerms(paired);
      }
    }
    return watch.withTerms(terms);
  }

  private GaugeTest local(Watch.Term term, boolean counted) {
    String gauge = FlagId.GAUGE + term.flag();
    String relation = pick(random, RELATIONS);
    if (counted || random.nextBoolean()) {
      return new GaugeTest(
          GaugeTest.Role.LOCAL, gauge, relation, null, null, least + random.nextInt(span));
    }
    String key = pick(random, List.of(GaugeTest.SAME_KEY, "", "17"));
    boolean mirrored =
        key.isEmpty() && term.key() != null && Watch.isVariable(term.key()) && random.nextBoolean();
    return new GaugeTest(
        mirrored ? GaugeTest.Role.LOCAL_MIRRORED : GaugeTest.Role.LOCAL,
        gauge,
        relation,
        key.isEmpty() ? "gauge-leader" : pick(random, GAUGES),
        key.isEmpty() ? null : key,
        offset());
  }

  private List<Watch.Term> paired(List<Watch.Term> flags, List<Watch.Term> terms) {
    List<Watch.Term> paired = new ArrayList<>(terms);
    for (GaugeTest.Role side : List.of(GaugeTest.Role.LEFT, GaugeTest.Role.RIGHT)) {
      int index = random.nextInt(flags.size());
      Watch.Term term = flags.get(index);
      var test =
          new GaugeTest(
              side, FlagId.GAUGE + term.flag(), pick(random, RELATIONS), null, null, offset());
      paired.set(index, term.withFlag(test.name()));
    }
    return paired;
  }

  private long offset() {
    return random.nextBoolean()
        ? 0
        : random.nextInt(-noise, noise + 1) * (rising ? random.nextLong(1, 9) : 1);
  }
}
