package io.cutwatch.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Cuts a failing scenario down by removing watches, terms and runs of steps. */
public final class Shrinker {
  private final Predicate<Scenario> fails;
  private Scenario smallest;
  private int triesLeft;

  /** The smallest valid scenario found, in so many tries, that still fails. */
  public static Scenario shrink(Scenario failing, Predicate<Scenario> fails, int tries) {
    Shrinker shrinker = new Shrinker(failing, fails, tries);
    Scenario before;
    do {
      before = shrinker.smallest;
      shrinker.shrinkWatches();
      shrinker.shrinkSteps();
    } while (!before.equals(shrinker.smallest));
    return shrinker.smallest;
  }

  private Shrinker(Scenario failing, Predicate<Scenario> fails, int tries) {
    this.smallest = failing;
    this.fails = fails;
    this.triesLeft = tries;
  }

  private void shrinkWatches() {
    for (int i = smallest.watches().size() - 1; i >= 0; i--) {
      if (!adopt(new Scenario(smallest.steps(), without(smallest.watches(), i, i + 1)))) {
        simplifyWatch(i);
      }
    }
  }

  private void simplifyWatch(int index) {
    Watch watch = smallest.watches().get(index);
    List<Watch> simpler = new ArrayList<>();
    simpler.add(watch.withLimits(null, watch.forMicros(), watch.whileAlive(), watch.sinceMicros()));
    simpler.add(watch.withLimits(watch.withinMicros(), null, false, watch.sinceMicros()));
    simpler.add(
        watch.withLimits(watch.withinMicros(), watch.forMicros(), watch.whileAlive(), null));
    simpler.add(watch.withConstraints(List.of()));
    for (int i = 0; i < watch.terms().size(); i++) {
      simpler.add(watch.withTerms(without(watch.terms(), i, i + 1)));
    }
    for (Watch candidate : simpler) {
      List<Watch> watches = new ArrayList<>(smallest.watches());
      watches.set(index, candidate);
      if (!candidate.equals(watch) && adopt(new Scenario(smallest.steps(), watches))) {
        return;
      }
    }
  }

  private void shrinkSteps() {
    for (int run = smallest.steps().size() / 2; run > 0; run /= 2) {
      for (int from = smallest.steps().size() - run; from >= 0 && triesLeft > 0; from -= run) {
        adopt(
            new Scenario(
                withoutOrphans(without(smallest.steps(), from, from + run)), smallest.watches()));
      }
    }
  }

  private static List<Step> withoutOrphans(List<Step> steps) {
    Set<Step.Op> ops = steps.stream().map(Step::op).collect(Collectors.toSet());
    return steps.stream()
        .filter(
            step ->
                !(step.op() instanceof Step.Receive receive)
                    || ops.contains(new Step.Send(receive.message())))
        .toList();
  }

  private static <T> List<T> without(List<T> list, int from, int to) {
    List<T> rest = new ArrayList<>(list);
    rest.subList(from, to).clear();
    return rest;
  }

  private boolean adopt(Scenario candidate) {
    List<String> roster = candidate.roster();
    if (triesLeft <= 0
        || roster.isEmpty()
        || !candidate.watches().stream().allMatch(w -> w.isValidFor(roster))) {
      return false;
    }
    triesLeft--;
    if (!fails.test(candidate)) {
      return false;
    }
    smallest = candidate;
    return true;
  }
}
