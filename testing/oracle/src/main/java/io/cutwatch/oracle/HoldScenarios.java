package io.cutwatch.oracle;

import io.cutwatch.oracle.Watch.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Gives a scenario's flags holders, and its watches the forms that count. */
record HoldScenarios(Random random) {

  /** Most falls end a hold that is open, or else few flags would ever fall. */
  Scenario withHolders(Scenario plain) {
    int holders = random.nextInt(1, 5);
    int oddsOfAnother = random.nextInt(1, 8);
    Map<List<?>, List<Long>> open = new HashMap<>();
    List<Step> steps = new ArrayList<>();
    for (Step step : plain.steps()) {
      Step.Op op = step.op();
      if (op instanceof Step.SetFlag set && !set.flag().isGauge()) {
        List<Long> own =
            open.computeIfAbsent(List.of(step.process(), set.flag()), first -> new ArrayList<>());
        Long holder =
            own.isEmpty() || (set.value() && random.nextInt(oddsOfAnother) == 0)
                ? Long.valueOf(random.nextLong(holders))
                : pick(own);
        own.remove(holder);
        if (set.value()) {
          own.add(holder);
        }
        op = new Step.SetFlag(set.flag(), set.value(), holder);
      }
      steps.add(new Step(step.process(), op, step.wallMicros()));
    }
    return new Scenario(steps, plain.watches());
  }

  /**
   * Each watch keeps its clauses, and may get terms on named processes, and comparisons of gauges.
   */
  Scenario withHoldWatches(Scenario plain) {
    List<FlagId> flags =
        plain.steps().stream()
            .flatMap(
                step ->
                    step.op() instanceof Step.SetFlag set && !set.flag().isGauge()
                        ? Stream.of(set.flag())
                        : Stream.empty())
            .filter(HoldScenarios::hasPlainKey)
            .toList();
    List<Step> values =
        plain.steps().stream()
            .filter(
                step ->
                    step.op() instanceof Step.SetFlag set
                        && set.flag().isGauge()
                        && set.value()
                        && hasPlainKey(set.flag()))
            .toList();
    return flags.isEmpty()
        ? plain
        : new Scenario(
            plain.steps(),
            plain.watches().stream()
                .map(watch -> counting(watch, flags, values, plain.roster()))
                .toList());
  }

  private static boolean hasPlainKey(FlagId flag) {
    return flag.key() == null || flag.key().matches("[^$*]*");
  }

  private Watch counting(Watch plain, List<FlagId> flags, List<Step> values, List<String> roster) {
    Term lead = holds(pick(flags), roster, true);
    boolean hasKey = Holding.KEY.equals(lead.key());
    List<Term> terms = new ArrayList<>(List.of(lead));
    Term second = holds(pick(flags), roster, hasKey);
    if (random.nextInt(6) == 0 && !second.flag().equals(lead.flag())) {
      terms.add(second);
    }
    for (int more = Math.max(0, random.nextInt(-2, 3)); more > 0; more--) {
      FlagId flag = pick(flags);
      boolean all = random.nextInt(6) == 0;
      // Outages are left to the watches that name their processes.
      boolean negated = plain.forMicros() == null && random.nextBoolean();
      terms.add(
          new Term(
              all,
              negated,
              flag.name(),
              hasKey && flag.key() != null && random.nextBoolean() ? Holding.KEY : flag.key(),
              all ? "*" : pick(roster)));
    }
    for (int more = values.isEmpty() ? 0 : random.nextInt(3); more > 0; more--) {
      terms.add(comparison(pick(values), hasKey, plain.forMicros() == null));
    }
    Watch watch =
        plain
            .withTerms(terms.stream().distinct().toList())
            .withConstraints(
                hasKey && random.nextInt(8) == 0
                    ? List.of(new Watch.Constraint(Holding.KEY, "!=", "1", 0))
                    : List.of());
    return terms.stream().anyMatch(term -> term.count() == Term.Count.TWICE)
        ? watch.withLimits(null, null, false, plain.sinceMicros())
        : watch;
  }

  /** Compares the step's gauge with the value that it is given there. */
  private Term comparison(Step step, boolean hasKey, boolean mayNegate) {
    var set = (Step.SetFlag) step.op();
    FlagId gauge = set.flag();
    var test =
        new GaugeTest(
            GaugeTest.Role.LOCAL,
            gauge.name(),
            pick(GaugeScenarios.RELATIONS),
            null,
            null,
            set.number());
    boolean all = random.nextInt(8) == 0;
    return new Term(
        all,
        mayNegate && random.nextInt(3) == 0,
        test.name(),
        hasKey && gauge.key() != null && random.nextBoolean() ? Holding.KEY : gauge.key(),
        all ? "*" : step.process());
  }

  private Term holds(FlagId flag, List<String> roster, boolean mayHaveVariable) {
    String key =
        flag.key() == null
            ? null
            : pick(
                mayHaveVariable
                    ? List.of(Holding.KEY, Holding.KEY, Holding.ALL_KEYS, flag.key())
                    : List.of(Holding.ALL_KEYS, flag.key()));
    String process = pick(roster);
    String glob =
        pick(
            List.of(
                "*", "*", process, process.substring(0, process.offsetByCodePoints(0, 1)) + "*"));
    return random.nextInt(4) == 0
        ? new Term(false, 2, false, flag.name(), key, glob, Term.Count.TWICE)
        : new Term(
            false,
            pick(List.of(1, 2, 2, 2, 3, 3, 4, 5)),
            false,
            flag.name(),
            key,
            glob,
            Term.Count.HOLDS);
  }

  /** Says AT LEAST by AT MOST, wherever the watch stays valid. */
  static Scenario withAtMost(Scenario counting) {
    List<Watch> watches = new ArrayList<>();
    for (Watch watch : counting.watches()) {
      Watch turned =
          watch.withTerms(
              watch.terms().stream()
                  .map(term -> atMost(term, term.processesIn(counting.roster()).size()))
                  .toList());
      watches.add(turned.isValidFor(counting.roster()) ? turned : watch);
    }
    return new Scenario(counting.steps(), watches);
  }

  private static Term atMost(Term term, int processes) {
    return term.atLeast() == 0 || term.atLeast() > processes
        ? term
        : new Term(
            false,
            processes - term.atLeast() + 1,
            !term.negated(),
            term.flag(),
            term.key(),
            term.process(),
            Term.Count.FEWER);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
