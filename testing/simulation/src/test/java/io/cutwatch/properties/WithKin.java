package io.cutwatch.properties;

import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives a scenario many watches that differ only in their processes, keys and clauses. */
final class WithKin {
  private static final int ORIGINALS = 2;
  private static final List<String> GLOBS = List.of("*", "w-*", "*1", "a", "b", "w-1");
  private static final List<Long> MICROS = List.of(0L, 10L, 30L, 100L, 500_000L);

  private final Random random;
  private final Scenario scenario;
  private final List<String> roster;
  private final List<String> keys;

  private WithKin(Scenario scenario, long seed) {
    this.scenario = scenario;
    random = Seeds.random(seed);
    roster = scenario.roster();
    keys =
        scenario.steps().stream()
            .flatMap(
                step ->
                    Stream.ofNullable(
                        step.op() instanceof Step.SetFlag set ? set.flag().key() : null))
            .toList();
  }

  static Scenario of(Scenario scenario, long seed) {
    var maker = new WithKin(scenario, seed);
    List<Watch> watches = new ArrayList<>(scenario.watches());
    Collections.shuffle(watches, maker.random);
    watches.sort(Comparator.comparing(watch -> !watch.condition().contains("$")));
    return new Scenario(
        scenario.steps(), watches.stream().limit(ORIGINALS).flatMap(maker::kinOf).toList());
  }

  private Stream<Watch> kinOf(Watch watch) {
    Stream<Watch> others =
        IntStream.range(0, random.nextInt(2, 9))
            .mapToObj(i -> withClauses(withOperands(watch)).withName(watch.name() + "-" + i));
    return Stream.concat(Stream.of(watch), others).filter(each -> each.isValidFor(roster));
  }

  private Watch withOperands(Watch watch) {
    Map<String, String> given = new HashMap<>();
    List<Watch.Constraint> constraints = new ArrayList<>(watch.constraints());
    int form = random.nextInt(5);
    for (Watch.Term term : watch.terms()) {
      if (form == 0 && !term.all() && term.atLeast() == 0) {
        given.put(term.process(), pick(roster));
      } else if (form == 1 && term.key() != null && !keys.isEmpty()) {
        given.put(term.key(), pick(keys));
      } else if (term.process().startsWith("$") && random.nextBoolean()) {
        constraints.add(new Watch.Constraint(term.process(), pick(GLOBS)));
      }
    }
    return watch
        .withConstraints(constraints)
        .withTerms(
            watch.terms().stream()
                .map(
                    t ->
                        new Watch.Term(
                            t.all(),
                            t.atLeast(),
                            t.negated(),
                            t.flag(),
                            given.getOrDefault(t.key(), t.key()),
                            given.getOrDefault(t.process(), t.process())))
                .toList());
  }

  private Watch withClauses(Watch watch) {
    if (scenario.steps().get(0).wallMicros() == null || random.nextBoolean()) {
      return watch;
    }
    return watch.withLimits(
        random.nextInt(3) == 0 ? pick(MICROS) : null,
        random.nextInt(4) == 0 ? pick(MICROS) : null,
        random.nextInt(3) == 0,
        random.nextInt(4) == 0 ? pick(scenario.steps()).wallMicros() : null);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
