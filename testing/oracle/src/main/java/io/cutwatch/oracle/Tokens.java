package io.cutwatch.oracle;

import static io.cutwatch.oracle.Vocabulary.pick;
import static io.cutwatch.oracle.Vocabulary.pickRate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Gives the keys of an execution a second part: a whole number that mostly grows, as tokens do. */
final class Tokens {
  private static final List<String> AWKWARD =
      List.of("01", "-1", "-0", "" + Long.MAX_VALUE, "" + Long.MIN_VALUE, "1,1");

  private record Held(String process, FlagId flag) {}

  private final Random random;
  private final Map<String, Integer> latest = new HashMap<>();
  private final Map<Held, FlagId> raised = new HashMap<>();
  private final double newRate;
  private final double staleRate;
  private final double awkwardRate;
  private final double stayRate;

  Tokens(Random random) {
    this.random = random;
    newRate = pickRate(random, 0.02, 0.3, 1);
    staleRate = pickRate(random, 0, 0.05, 0.5);
    awkwardRate = pickRate(random, 0, 0, 0.1);
    stayRate = pickRate(random, 0, 0, 0.05, 1);
  }

  List<Step> addTo(List<Step> steps) {
    List<Step> changed = new ArrayList<>();
    for (Step step : steps) {
      Step.Op op = step.op() instanceof Step.SetFlag set ? change(step.process(), set) : step.op();
      changed.add(new Step(step.process(), op, step.wallMicros()));
    }
    return changed;
  }

  private Step.SetFlag change(String process, Step.SetFlag set) {
    FlagId flag = set.flag();
    String account = flag.key();
    if (account == null) {
      return set;
    }
    var held = new Held(process, flag);
    FlagId whole =
        raised.computeIfAbsent(held, any -> new FlagId(flag.name(), account + "," + next(account)));
    if (!set.value()) {
      raised.remove(held);
    }
    return new Step.SetFlag(
        whole, set.value() || (!flag.name().equals("lock") && chance(stayRate)));
  }

  private String next(String account) {
    int token = latest.merge(account, chance(newRate) ? 1 : 0, Integer::sum);
    return chance(awkwardRate)
        ? pick(random, AWKWARD)
        : "" + (chance(staleRate) ? random.nextInt(token + 1) : token);
  }

  private boolean chance(double rate) {
    return random.nextDouble() < rate;
  }
}
