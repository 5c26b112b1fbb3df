package io.cutwatch.properties;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.OnceOracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Term;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.KeyParts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** The scenarios of {@link Crossings}, with ONCE before some terms, and around others. */
final class WithOnce {
  private static final int TRIES = 8;
  private static final int MAX_TERMS = 5;

  private final Random random;
  private final Scenario scenario;
  private final List<FlagId> flags;

  private WithOnce(Scenario scenario, long seed) {
    this.scenario = scenario;
    random = Seeds.random(seed + 1);
    flags = flagsOf(scenario).stream().filter(flag -> !flag.isGauge()).toList();
  }

  static Scenario generate(long seed) {
    Scenario plain = Crossings.generate(seed);
    var maker = new WithOnce(plain, seed);
    return new Scenario(
        plain.steps(),
        plain.watches().stream()
            .filter(
                watch ->
                    !watch.hasHolds()
                        && !watch.comparesProcesses()
                        && watch.terms().size() <= MAX_TERMS)
            .flatMap(
                watch ->
                    IntStream.range(0, TRIES)
                        .mapToObj(any -> maker.vary(watch))
                        .filter(
                            varied -> varied.isValidFor(plain.roster()) && isTaken(varied, plain))
                        .limit(1))
            .toList());
  }

  /** Whether it has ONCE, in no combination that is refused, and waits for no key's shape. */
  static boolean isTaken(Watch watch, Scenario scenario) {
    try {
      Condition condition = ConditionParser.parse(watch.condition());
      return condition.hasOnce()
          && condition.terms().stream()
              .filter(term -> term.negated() && term.key() instanceof KeyParts)
              .allMatch(
                  term ->
                      flagsOf(scenario).stream()
                          .filter(flag -> flag.name().equals(term.flag()) && flag.key() != null)
                          .allMatch(
                              flag ->
                                  KeyParts.split(flag.key()).size()
                                      == KeyParts.partsOf(term.key()).size()));
    } catch (BadInputException refused) {
      return false;
    }
  }

  private static List<FlagId> flagsOf(Scenario scenario) {
    return scenario.steps().stream()
        .filter(step -> step.op() instanceof Step.SetFlag)
        .map(step -> ((Step.SetFlag) step.op()).flag())
        .toList();
  }

  /** As {@link OnceOracle#instanceOf}. */
  static Set<String> instanceOf(Watch watch, Detection found) {
    Map<String, String> values = new HashMap<>();
    found.bindings().forEach((variable, value) -> values.put("$" + variable, nameOf(value, found)));
    return OnceOracle.instanceOf(watch, values);
  }

  private static String nameOf(String value, Detection found) {
    return found.cut().stream()
        .filter(entry -> entry.process().equals(value))
        .map(CutEntry::processName)
        .findAny()
        .orElse(value);
  }

  private Watch vary(Watch watch) {
    int plainOneIn = random.nextInt(1, 5);
    List<Term> terms = new ArrayList<>();
    for (Term term : watch.terms()) {
      terms.add(term.atLeast() > 0 || !oneIn(plainOneIn) ? term.withOnce() : term);
    }
    for (int more = flags.isEmpty() ? 0 : random.nextInt(3); more > 0; more--) {
      terms.add(random.nextInt(terms.size() + 1), another(terms));
    }
    Watch varied = watch.withTerms(terms.stream().distinct().toList());
    return oneIn(2) ? varied : withGroup(oneIn(2) ? varied : watch);
  }

  /** The oracle takes a variable's terms in the order in which the watch spells them. */
  private Watch withGroup(Watch watch) {
    List<Term> terms =
        watch.terms().stream()
            .map(
                term ->
                    oneIn(3) || watch.withTerms(List.of(term)).hasGauges() ? term : term.grouped())
            .sorted(Comparator.comparing(Term::inGroup))
            .toList();
    Long within = watch.forMicros() == null ? watch.withinMicros() : Long.valueOf(0);
    return watch.withTerms(terms).withLimits(within, null, false, watch.sinceMicros());
  }

  /** It mostly shares its key or its process with a term that is there. */
  private Term another(List<Term> terms) {
    FlagId flag = pick(flags);
    Term like = pick(terms);
    String key = flag.key() != null && like.key() != null && !oneIn(4) ? like.key() : flag.key();
    boolean negated = !oneIn(3);
    String glob = pick(List.of("*", "*", "w-*"));
    boolean isSingle = !like.all() && like.atLeast() == 0;
    Term term =
        switch (random.nextInt(8)) {
          case 0 -> new Term(true, negated, flag.name(), key, glob);
          case 1 ->
              new Term(
                  false, random.nextInt(1, 4), !negated, flag.name(), key, glob, Term.Count.FEWER);
          case 2 -> new Term(false, random.nextInt(1, 4), false, flag.name(), key, glob);
          case 3, 4 -> new Term(false, negated, flag.name(), key, pick(scenario.roster()));
          default -> new Term(false, negated, flag.name(), key, isSingle ? like.process() : "$z");
        };
    return term.withOnce();
  }

  private boolean oneIn(int odds) {
    return random.nextInt(odds) == 0;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
