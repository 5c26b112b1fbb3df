package io.cutwatch.properties;

import static io.cutwatch.oracle.Scenarios.WITH_GAUGES;
import static io.cutwatch.oracle.Scenarios.WITH_HOLDERS;
import static io.cutwatch.oracle.Scenarios.WITH_HOLD_WATCHES;
import static io.cutwatch.oracle.Scenarios.WITH_SYNONYMS;
import static io.cutwatch.oracle.Scenarios.WITH_TOKENS;

import io.cutwatch.oracle.Counting;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Small scenarios in which each form of watch meets each clause, with lives of any length. */
final class Crossings {
  private static final List<Shape> SHAPES =
      List.of(new Shape(3, 24, 2, 14), new Shape(4, 60, 2, 14), new Shape(5, 120, 3, 14));

  private static final int WATCHES = 6;

  /** What {@link Scenarios} makes of flags. Each also comes with holders, and with counts. */
  private static final List<Long> FORMS =
      List.of(0L, 0L, WITH_TOKENS, WITH_GAUGES, WITH_GAUGES, WITH_SYNONYMS);

  private final Random random;

  private Crossings(long seed) {
    random = Seeds.random(seed);
  }

  static Scenario generate(long seed) {
    var maker = new Crossings(seed);
    Scenario lived = maker.withLives(maker.ofSomeForm());
    var scenario =
        new Scenario(
            lived.steps(),
            likeliest(lived).stream().map(watch -> maker.withClauses(watch, lived)).toList());
    boolean mayHaveKin =
        !scenario.watches().isEmpty()
            && scenario.watches().stream().noneMatch(w -> w.hasGauges() || counts(w));
    return mayHaveKin && maker.oneIn(3) ? WithKin.of(scenario, seed) : scenario;
  }

  /** Most random watches are far from holding, and then no clause or trim could go wrong. */
  private static List<Watch> likeliest(Scenario scenario) {
    Map<Boolean, List<Watch>> byHolding =
        scenario.watches().stream()
            .map(watch -> watch.withLimits(null, null, false, null))
            .collect(Collectors.partitioningBy(watch -> holds(watch, scenario)));
    return Stream.concat(byHolding.get(true).stream(), byHolding.get(false).stream().limit(2))
        .limit(WATCHES)
        .toList();
  }

  private static boolean holds(Watch watch, Scenario scenario) {
    return watch.hasHolds()
        ? !Oracle.answers(new Scenario(scenario.steps(), List.of(watch)))
            .get(watch.name())
            .matches()
            .isEmpty()
        : !new Counting(scenario, watch, Oracle::answers).instances().isEmpty();
  }

  static boolean counts(Watch watch) {
    return watch.terms().stream().anyMatch(term -> term.atLeast() > 0);
  }

  private Scenario ofSomeForm() {
    long seed = random.nextLong(WITH_TOKENS);
    Shape shape = pick(SHAPES);
    if (oneIn(8)) {
      Scenario locks = TimedHoldsTest.withVariables(seed, shape.steps());
      return oneIn(3) ? locks : Scenarios.withHolders(locks, random);
    }
    if (oneIn(5)) {
      return Scenarios.generate(WITH_HOLD_WATCHES + pick(List.of(0L, WITH_GAUGES)) + seed, shape);
    }
    seed += pick(FORMS) + (oneIn(3) ? WITH_HOLDERS : 0);
    return oneIn(3) ? Scenarios.generateCounting(seed, shape) : Scenarios.generate(seed, shape);
  }

  /** Mostly all processes end, since the gap of one that does not would excuse any miss. */
  private Scenario withLives(Scenario plain) {
    Scenario shortened = WithOutages.withShortLives(plain, random.nextLong());
    Scenario scenario = oneIn(3) || shortened.steps().isEmpty() ? plain : shortened;
    List<Step> steps = new ArrayList<>(scenario.steps());
    for (int crashes = oneIn(3) ? random.nextInt(1, 6) : 0; crashes > 0; crashes--) {
      int before = random.nextInt(steps.size());
      steps.add(before, new Step(steps.get(before).process(), new Step.Restart(), null));
    }
    if (!oneIn(8)) {
      scenario.unfinished().forEach(process -> steps.add(new Step(process, new Step.End(), null)));
    }
    List<Step> timed = Timed.of(new Scenario(steps, List.of())).steps();
    return new Scenario(LateWatchesTest.withOpeningTimes(timed), scenario.watches());
  }

  private Watch withClauses(Watch plain, Scenario scenario) {
    Watch watch = plain;
    for (int i = oneIn(3) ? 0 : watch.terms().size(); i < watch.terms().size(); i++) {
      Watch negated = WithOutages.negate(watch, i);
      boolean may = watch.terms().get(i).count() == Term.Count.PROCESSES;
      watch = may && !oneIn(4) && negated.isValidFor(scenario.roster()) ? negated : watch;
    }
    Long since = oneIn(5) ? pick(scenario.steps()).wallMicros() : null;
    if (watch.terms().stream().anyMatch(term -> term.count() == Term.Count.TWICE)) {
      return watch.withLimits(null, null, false, since);
    }
    return watch.withLimits(
        oneIn(4) ? duration(scenario) : null,
        oneIn(watch.equals(plain) ? 3 : 2) ? duration(scenario) : null,
        oneIn(5),
        since);
  }

  private Long duration(Scenario scenario) {
    return 5L * random.nextInt(1 + 2 * scenario.steps().size() / random.nextInt(1, 16));
  }

  private boolean oneIn(int odds) {
    return random.nextInt(odds) == 0;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
