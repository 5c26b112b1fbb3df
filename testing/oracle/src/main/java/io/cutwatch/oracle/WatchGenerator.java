package io.cutwatch.oracle;

import static io.cutwatch.oracle.Vocabulary.pick;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Makes up valid watches: the usual forms often, and any other mixture of terms too. */
final class WatchGenerator {
  /** Keeps the oracle, which tries every binding, quick. */
  private static final int MAX_BINDINGS = 20_000;

  private static final int MAX_COUNTING_BINDINGS = 40;

  private static final List<String> GLOBS = List.of("*", "w-*", "*1", "*-*", "a*", "b");
  private static final List<String> PROCESS_VARIABLES = List.of("$p", "$q", "$p", "$q", "$r");
  private static final List<String> KEY_VARIABLES = List.of("$k", "$k", "$k", "$j", "$p");
  private static final List<Long> WITHIN_MICROS = List.of(0L, 10L, 30L, 100L, 2_000L);

  private static final List<Long> FOR_MICROS = List.of(0L, 10L, 30L, 100L, 500L);
  private static final List<String> OWN_KEYS = List.of("$i", "$j", "$k");
  private static final List<String> HOLDERS = List.of("$p", "$q", "$r", "$s", "$t");

  private final Random random;
  private final Vocabulary vocabulary;
  private final List<Step> steps;

  WatchGenerator(Random random, Vocabulary vocabulary, List<Step> steps) {
    this.random = random;
    this.vocabulary = vocabulary;
    this.steps = steps;
  }

  Watch generate(String name) {
    while (true) {
      Long someTime = pick(random, steps).wallMicros();
      Watch watch =
          new Watch(
              name,
              terms(),
              someTime != null && random.nextInt(4) == 0 ? pick(random, WITHIN_MICROS) : null,
              random.nextInt(5) == 0 ? someTime : null);
      if (watch.isValidFor(vocabulary.processes()) && bindings(watch) <= MAX_BINDINGS) {
        return watch;
      }
    }
  }

  /** One with interchangeable variables, constraints, FOR or WHILE ALIVE. */
  Watch generateRefined(String name) {
    while (true) {
      Watch plain = generate(name);
      int form = random.nextInt(6);
      Watch watch = refine(form < 2 ? plain.withTerms(semaphore()) : plain);
      watch = form == 2 ? withOwnKeys(watch) : watch;
      if (watch.isValidFor(vocabulary.processes()) && bindings(watch) <= MAX_BINDINGS) {
        return watch;
      }
    }
  }

  /** One with AT LEAST. */
  Watch generateCounting(String name) {
    while (true) {
      List<Watch.Term> terms = new ArrayList<>();
      for (int left = random.nextInt(5) == 0 ? 2 : 1; left > 0; left--) {
        Watch.Term term = term(true);
        String glob = random.nextBoolean() ? "*" : pick(random, GLOBS);
        int count = random.nextInt(1, 5);
        terms.add(new Watch.Term(false, count, term.negated(), term.flag(), term.key(), glob));
      }
      for (int left = random.nextInt(-2, 3); left > 0; left--) {
        terms.add(term(random.nextBoolean()));
      }
      Collections.shuffle(terms, random);
      Watch watch = generate(name).withTerms(terms);
      watch = random.nextBoolean() ? refine(watch) : watch;
      if (watch.isValidFor(vocabulary.processes()) && bindings(watch) <= MAX_COUNTING_BINDINGS) {
        return watch;
      }
    }
  }

  private Watch refine(Watch watch) {
    List<String> variables =
        watch.terms().stream().flatMap(term -> term.variables().stream()).distinct().toList();
    List<Watch.Constraint> constraints = new ArrayList<>();
    for (int left = variables.isEmpty() ? 0 : random.nextInt(3); left > 0; left--) {
      constraints.add(
          new Watch.Constraint(
              pick(random, variables), pick(random, random.nextBoolean() ? variables : GLOBS)));
    }
    boolean timed = steps.get(0).wallMicros() != null;
    return watch
        .withConstraints(constraints)
        .withLimits(
            watch.withinMicros(),
            timed && random.nextInt(3) == 0 ? pick(random, FOR_MICROS) : null,
            timed && random.nextInt(3) == 0,
            watch.sinceMicros());
  }

  /** Three holders of keys of their own, on one process or three. The keys may have to differ. */
  private Watch withOwnKeys(Watch watch) {
    String flag = vocabulary.flag(random, true).name();
    String only = random.nextBoolean() ? "$p" : pick(random, vocabulary.processes());
    boolean spread = random.nextBoolean();
    boolean differ = random.nextInt(3) > 0;
    Watch.Term extra = term(false);
    int use = random.nextInt(4);
    List<Watch.Term> terms = new ArrayList<>(use == 0 ? List.of(extra) : List.of());
    List<Watch.Constraint> constraints = new ArrayList<>();
    for (int i = 0; i < OWN_KEYS.size(); i++) {
      String process = spread ? HOLDERS.get(i) : only;
      terms.add(new Watch.Term(false, false, flag, OWN_KEYS.get(i), process));
      if (use == 1) {
        terms.add(extra.on(process));
      }
      if (differ) {
        constraints.add(new Watch.Constraint(OWN_KEYS.get(i), OWN_KEYS.get((i + 1) % 3)));
      }
    }
    return watch.withTerms(terms).withConstraints(constraints);
  }

  /** The same part on three to five variables. */
  private List<Watch.Term> semaphore() {
    FlagId flag = vocabulary.flag(random, random.nextBoolean());
    String key = flag.key() != null && random.nextBoolean() ? "$k" : flag.key();
    List<Watch.Term> part = new ArrayList<>();
    part.add(new Watch.Term(false, false, flag.name(), key, "$p"));
    List<Watch.Term> terms = new ArrayList<>();
    Watch.Term extra = term(true);
    int use = random.nextInt(5);
    if (use < 2 && !extra.all()) {
      (use == 0 ? part : terms).add(extra);
    }
    for (String variable : HOLDERS.subList(0, random.nextInt(3, HOLDERS.size() + 1))) {
      part.forEach(term -> terms.add(term.on(variable)));
    }
    Collections.shuffle(terms, random);
    return terms;
  }

  private List<Watch.Term> terms() {
    boolean variables = random.nextInt(3) > 0;
    List<Watch.Term> terms = new ArrayList<>();
    int others = random.nextInt(1, 5);
    if (random.nextBoolean()) {
      terms.addAll(rivals(variables));
      others = Math.max(0, others - 2);
    }
    for (int i = 0; i < others; i++) {
      terms.add(term(variables));
    }
    Collections.shuffle(terms, random);
    return terms;
  }

  /** One flag on two or three processes at once. */
  private List<Watch.Term> rivals(boolean variables) {
    FlagId flag = vocabulary.flag(random, random.nextBoolean());
    String key = flag.key() != null && variables && random.nextInt(5) > 0 ? "$k" : flag.key();
    List<String> named = new ArrayList<>(vocabulary.processes());
    Collections.shuffle(named, random);
    List<Watch.Term> terms = new ArrayList<>();
    for (String variable :
        random.nextInt(5) > 0 ? List.of("$p", "$q") : List.of("$p", "$q", "$r")) {
      String process =
          variables && random.nextInt(5) > 0 ? variable : named.get(terms.size() % named.size());
      terms.add(new Watch.Term(false, false, flag.name(), key, process));
    }
    return terms;
  }

  private Watch.Term term(boolean variables) {
    FlagId flag = vocabulary.flag(random, random.nextBoolean());
    String key =
        flag.key() != null && variables && random.nextInt(4) > 0
            ? pick(random, KEY_VARIABLES)
            : flag.key();
    boolean all = random.nextInt(5) == 0;
    List<String> processes =
        variables && random.nextInt(3) > 0 ? PROCESS_VARIABLES : vocabulary.processes();
    return new Watch.Term(
        all, random.nextInt(3) == 0, flag.name(), key, pick(random, all ? GLOBS : processes));
  }

  private long bindings(Watch watch) {
    return watch.terms().stream()
        .flatMap(term -> term.variables().stream())
        .distinct()
        .mapToLong(v -> (HOLDERS.contains(v) ? vocabulary.processes() : vocabulary.keys()).size())
        .reduce(1, (a, b) -> a * b);
  }
}
