package io.cutwatch.oracle;

import static io.cutwatch.oracle.GaugeTest.REVERSED_KEY;
import static io.cutwatch.oracle.GaugeTest.SAME_KEY;
import static io.cutwatch.oracle.Vocabulary.pick;

import io.cutwatch.oracle.GaugeTest.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Gives a scenario a few gauges, and watches that spell one comparison in several ways, so that
 * different bindings often give the same terms.
 */
final class SynonymScenarios {
  /** The keys that are set, those of terms, and those of the gauges that terms compare with. */
  private record Keys(List<String> set, List<String> own, List<String> other) {}

  private static final List<Keys> KEYS =
      List.of(
          new Keys(List.of("1", "2"), List.of("$x", "$y", "1"), List.of(SAME_KEY, SAME_KEY, "1")),
          new Keys(
              List.of("1,2", "2,1", "1,2", "2,1", "1,1"),
              List.of("$x,$y", "$x,$y", "$y,$x", "$x,1"),
              List.of(REVERSED_KEY, REVERSED_KEY, REVERSED_KEY, SAME_KEY)));

  private static final List<String> RELATIONS = List.of("=", "!=", "=", "!=", "<", ">=");
  private static final String GAUGE = "gauge-lock";

  // The oracle tries every pair of processes, and of values.
  private static final int MAX_PROCESSES_IN_PAIRS = 8;
  private static final int MAX_STEPS_WITH_PAIRS = 400;

  private final Random random;
  private final Scenario plain;
  private final List<String> roster;
  private final Keys keys;
  private final List<String> gauges;

  SynonymScenarios(Random random, Scenario plain) {
    this.random = random;
    this.plain = plain;
    roster = plain.roster();
    keys = pick(random, KEYS);
    gauges = List.of(GAUGE, random.nextInt(3) > 0 ? GAUGE : "gauge-leader");
  }

  Scenario generate() {
    return new Scenario(
        plain.steps().stream().map(this::withGauges).toList(),
        plain.watches().stream().map(this::withSynonyms).toList());
  }

  private Step withGauges(Step step) {
    if (!(step.op() instanceof Step.SetFlag) || random.nextInt(3) == 0) {
      return step;
    }
    var gauge = new FlagId(pick(random, gauges), pick(random, keys.set));
    Step.SetFlag change =
        random.nextInt(8) > 0
            ? new Step.SetFlag(gauge, true, random.nextLong(2))
            : new Step.SetFlag(gauge, false);
    return new Step(step.process(), change, step.wallMicros());
  }

  /** It keeps its limits, its counts, and its terms that have no variable. */
  private Watch withSynonyms(Watch watch) {
    List<Watch.Term> terms = new ArrayList<>(watch.terms());
    terms.removeIf(term -> term.atLeast() == 0 && !term.variables().isEmpty());
    boolean counts = terms.stream().anyMatch(term -> term.atLeast() > 0);
    boolean inPairs = !counts && roster.size() <= MAX_PROCESSES_IN_PAIRS;
    List<String> processes = List.of("$p", inPairs ? "$q" : "$p", pick(random, roster));
    String relation = pick(random, RELATIONS);
    long added = random.nextInt(4) == 0 ? 1 : 0;
    for (int left = random.nextInt(1, 4); left > 0; left--) {
      String test = spell(relation, added).name();
      boolean negated = left > 1 && random.nextInt(6) == 0;
      terms.add(
          new Watch.Term(false, negated, test, pick(random, keys.own), pick(random, processes)));
    }
    if (inPairs && plain.steps().size() <= MAX_STEPS_WITH_PAIRS && random.nextInt(4) == 0) {
      terms.add(side(Role.LEFT, relation, "$p"));
      terms.add(side(Role.RIGHT, relation, "$q"));
    }
    Watch changed = watch.withTerms(terms).withConstraints(List.of());
    return changed.isValidFor(roster) ? changed : watch;
  }

  /** Compares the first gauge with the second, in one of four spellings. */
  private GaugeTest spell(String relation, long added) {
    boolean swapped = random.nextBoolean();
    boolean ownIsLeft = random.nextBoolean();
    String otherKey = pick(random, keys.other);
    int own = swapped == ownIsLeft ? 1 : 0;
    return new GaugeTest(
        ownIsLeft ? Role.LOCAL : Role.LOCAL_MIRRORED,
        gauges.get(own),
        swapped ? GaugeTest.mirrored(relation) : relation,
        gauges.get(1 - own),
        otherKey,
        swapped ? -added : added);
  }

  private Watch.Term side(Role role, String relation, String process) {
    String test = new GaugeTest(role, GAUGE, relation, null, null, 0).name();
    return new Watch.Term(false, false, test, pick(random, keys.own), process);
  }
}
