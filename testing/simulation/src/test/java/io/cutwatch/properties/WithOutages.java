package io.cutwatch.properties;

import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** Turns scenarios into ones whose processes are often down, and whose watches look for that. */
final class WithOutages {
  private WithOutages() {}

  /** Each step has a time of its own, as in {@link Timed}. */
  static Scenario of(Scenario plain, long seed) {
    return watching(Timed.of(withShortLives(plain, seed)), seed, 10);
  }

  /** Processes open late, restart after a silence, and end early. */
  static Scenario withShortLives(Scenario plain, long seed) {
    Random random = Seeds.random(seed);
    int count = plain.steps().size();
    Map<String, Integer> silentUntil = new HashMap<>();
    Set<String> killed = new HashSet<>();
    Set<String> ended = new HashSet<>();
    Set<String> sent = new HashSet<>();
    List<Step> steps = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Step step = plain.steps().get(i);
      String process = step.process();
      silentUntil.computeIfAbsent(process, first -> random.nextInt(-count, count / 2 + 1));
      if (ended.contains(process)
          || (i < silentUntil.get(process) && !(step.op() instanceof Step.End))
          || (step.op() instanceof Step.Receive receive && !sent.contains(receive.message()))) {
        continue;
      }
      Step.Op op = step.op();
      if (killed.remove(process) && !(op instanceof Step.End)) {
        op = new Step.Restart();
      } else if (random.nextInt(count) < 2) {
        op = new Step.End();
      }
      steps.add(new Step(process, op, step.wallMicros()));
      if (op instanceof Step.Send send) {
        sent.add(send.message());
      } else if (op instanceof Step.End) {
        ended.add(process);
      }
      if (random.nextInt(count) < 6) {
        killed.add(process);
        silentUntil.put(process, i + random.nextInt(count / 4 + 1));
      }
    }
    var scenario = new Scenario(steps, List.of());
    return new Scenario(
        steps, plain.watches().stream().filter(w -> w.isValidFor(scenario.roster())).toList());
  }

  /** Every watch has FOR, and as many terms with NOT as it may. */
  static Scenario watching(Scenario scenario, long seed, long tickMicros) {
    Random random = Seeds.random(~seed);
    List<Watch> watches = new ArrayList<>();
    for (Watch watch : scenario.watches()) {
      for (int i = 0; i < watch.terms().size(); i++) {
        Watch negated = negate(watch, i);
        watch = random.nextInt(5) > 0 && negated.isValidFor(scenario.roster()) ? negated : watch;
      }
      long ticks = random.nextInt(1 + scenario.steps().size() / (1 + random.nextInt(8)));
      watches.add(watch.withLimits(null, ticks * tickMicros, false, watch.sinceMicros()));
    }
    return new Scenario(scenario.steps(), watches);
  }

  static Watch negate(Watch watch, int index) {
    List<Term> terms = new ArrayList<>(watch.terms());
    Term term = terms.get(index);
    terms.set(
        index, new Term(term.all(), term.atLeast(), true, term.flag(), term.key(), term.process()));
    return watch.withTerms(terms);
  }
}
