package io.cutwatch.oracle;

import static io.cutwatch.oracle.Vocabulary.pick;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;

/** Turns watches of any form into ones on the keys of {@link Tokens}, with conjuncts on those. */
final class TokenWatches {
  private static final int MAX_LINKED_KEYS = 6;
  private static final int MAX_INSTANCES = 1_500;
  private static final int MAX_COUNTING_INSTANCES = 60;
  private static final List<String> TOKENS = List.of("$x", "$y", "$x", "$y", "$z", "1");
  private static final List<String> ORDERS = List.of("<", "<", ">", "<=", ">=");
  private static final List<Long> OFFSETS =
      List.of(0L, 0L, 0L, 0L, 1L, -1L, 2L, Long.MAX_VALUE, Long.MIN_VALUE);

  private final Random random;
  private final Scenario unwatched;
  private final Execution execution;

  TokenWatches(Random random, Scenario unwatched) {
    this.random = random;
    this.unwatched = unwatched;
    execution = new Execution(unwatched);
  }

  Watch generate(Supplier<Watch> plain) {
    while (true) {
      Watch watch = plain.get();
      boolean counts = watch.terms().stream().anyMatch(term -> term.atLeast() > 0);
      watch = constrain(watch.withTerms(divide(watch.terms(), counts)));
      if (watch.isValidFor(unwatched.roster())
          && watch.terms().stream().anyMatch(term -> term.key() != null)
          && linkedKeys(watch) <= MAX_LINKED_KEYS
          && Instances.areAtMost(
              counts ? MAX_COUNTING_INSTANCES : MAX_INSTANCES, execution, uncounted(watch))) {
        return watch;
      }
    }
  }

  /** The product refuses a watch with too many. */
  private static long linkedKeys(Watch watch) {
    return watch.terms().stream()
        .filter(term -> !term.negated() && term.keyParts().size() > 1)
        .map(term -> Set.copyOf(term.keyParts().stream().filter(Watch::isVariable).toList()))
        .filter(variables -> !variables.isEmpty())
        .distinct()
        .count();
  }

  private static Watch uncounted(Watch watch) {
    return watch.withTerms(
        watch.terms().stream().map(t -> t.atLeast() > 0 ? t.on("$any") : t).toList());
  }

  private List<Watch.Term> divide(List<Watch.Term> plain, boolean counts) {
    List<Watch.Term> terms = new ArrayList<>();
    boolean fences = random.nextInt(counts ? 6 : 2) == 0;
    if (fences) {
      terms.add(new Watch.Term(false, false, "lock", "$k,$x", "$p"));
      String second =
          pick(random, List.of("$q", "$q", "$q", "$p", pick(random, unwatched.roster())));
      terms.add(
          new Watch.Term(false, false, random.nextBoolean() ? "lock" : "leader", "$k,$y", second));
    }
    int kept = fences && !counts ? Math.max(0, random.nextInt(-2, 3)) : plain.size();
    for (Watch.Term t : plain.stream().limit(kept).toList()) {
      boolean whole = t.key() == null || (t.key().equals("$j") && random.nextBoolean());
      terms.add(whole ? t : t.withKey(t.key() + "," + pick(random, TOKENS)));
    }
    return terms;
  }

  private Watch constrain(Watch watch) {
    List<String> variables =
        watch.terms().stream().flatMap(term -> term.variables().stream()).distinct().toList();
    List<String> tokens = variables.stream().filter(TOKENS::contains).toList();
    List<Watch.Constraint> constraints = new ArrayList<>(watch.constraints());
    for (int i = 1; i < tokens.size(); i++) {
      int form = random.nextInt(6);
      if (form < 3) {
        constraints.add(
            new Watch.Constraint(
                tokens.get(i - 1), pick(random, ORDERS), tokens.get(i), pick(random, OFFSETS)));
      } else if (form < 5) {
        constraints.add(new Watch.Constraint(tokens.get(i - 1), tokens.get(i)));
      }
    }
    int form = tokens.isEmpty() ? -1 : random.nextInt(9);
    if (form == 0) {
      constraints.add(new Watch.Constraint(pick(random, tokens), pick(random, ORDERS), "1", 0));
    } else if (form == 1) {
      constraints.add(
          new Watch.Constraint(
              pick(random, variables), "!=", pick(random, List.of("1", "a", "17")), 0));
    } else if (form == 2) {
      constraints.add(new Watch.Constraint(pick(random, variables), "*1*"));
    }
    return watch.withConstraints(constraints);
  }
}
